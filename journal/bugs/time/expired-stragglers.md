# Expired stragglers left earlier windows exact (K-14)

Found by a reading of the code, and first listed as a limit.

**How it showed.** A clock steps back by several windows while a partition is idle, and a result notices the events, but they expire before the coordinator of recounts has looked. Only the last window lost its upper bound.

**Cause.** The search for stragglers before a window passed over a partition whose log began too late to say. The proof showed that their window cannot be known, which puts every candidate in doubt.

**Fix.** If a window is short and cannot be read, and a partition was idle in it and has since lost the records after it, the window before is short too. That goes on until the partition's last event.
The first version of this failed its test, since an idle window whose log has expired was recounted as empty. Such a recount is now given up if it finds fewer stragglers than were announced.

**Cost.** Those windows stay open for good, and there is no `accept` for them. A partition that was idle for days opens days of windows, back to the oldest decision. Results do not say which partition had the stragglers, so any that was idle and has expired counts.

**Left.** The first test let them come and expire while no node ran, and failed. They are then lost input of the outage's windows, and nothing shows that a clock stepped. To doubt earlier windows there would do so after every outage that outlasts the retention.

**Test.** `AbsentNodeIT.stragglersThatExpireBeforeTheirSearch…`
