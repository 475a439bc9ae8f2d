# A dead source stayed fresh, and its budgets `safe` (CLIENT-9, OTHERS-4, K-2)

Found by independent tests, the outside cases `budgets/silent_source_that_aborts`, `others/records_without_events`, `suspected/stray_event_ends_silence`
and `suspected/new_gateway_misses_silence`.

**How it showed.** A source was never silent if its producer only aborted, or if its records had empty lists. By the default rule, it was not silent after one stray event,
if it missed a window just before it died, or for a new gateway once retention had taken some of its last six windows.

**Cause.** Any growth of offsets was taken for an event. The default looked only at the six windows that end with the last event, and took deleted windows for empty ones.

**Fix.** A gateway looks at each source four times in its limit, and at least every 5 s, and reads backwards from the partitions' ends until it finds a committed event (`EventFinder`).
A source is steady if six of its last 24 windows with events came in a row (`Steadiness`). Deleted windows that it never saw count as such a run.
Records behind an open transaction count as events if that began before the limit had passed, so a producer that commits once a minute is not silent.

| Not chosen | Why |
|---|---|
| The counts in results | They are not by source, `events` may include aborted records, and with long windows they come too late for a short limit |
| Readers report each source's last event | It adds to the path of every batch, and a restart of the readers forgets it |
| Kafka's consumer, to find an event | It allocates whatever length a record claims, so one bad record could end a gateway |
| A source that was ever steady stays so | A new gateway would have to search the job's whole life |

**Cost.** At each look a gateway opens a brief client, and fetches about 64 records of a live source. Keeping that client open broke the limit in `NodeClientsIT`. Records without events are read up to 32 MB at a look,
so a source with fewer events than that among them may be called silent. A source that is steady by day and rare at night is stale in its first 18 pauses.
A new gateway calls a rare source silent if retention has left it fewer than 19 windows with events.

**What is left.** If producers stamp the input, a new gateway dates the last event by the job's cuts. Among records without events it may then notice a silence later than a running one, by up to a window or the limit, whichever is shorter.

**Tests.** `SilenceJudgeTest`, and `SilentSourceIT.soTheyAreWhileTheirRecordsAreAbortedOrHoldNoEvent`

**After a change of windows.** An independent test of this fix added a query with shorter windows while a source was dead, and the budget was `safe` again for good. The new judge looked for six 5 s windows in a row among cuts that were 10 s apart.
A source is now steady if it was so by any length of window that the job has had (`SilenceJudgeTest.aSourceThatWasSteady…`).
