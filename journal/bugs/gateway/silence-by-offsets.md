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

**Tests.** `SilenceJudgeTest`, and `SilentSourceIT.soTheyAreWhileTheirRecordsAreAbortedOrHoldNoEvent`

**After a change of windows.** An independent test of this fix added a query with shorter windows while a source was dead, and the budget was `safe` again for good. The new judge looked for six 5 s windows in a row among cuts that were 10 s apart.
A source is now steady if it was so by any length of window that the job has had (`SilenceJudgeTest.aSourceThatWasSteady…`).

## A new gateway noticed a silence late (SILENCE-1)

Found by a reading of the code. If producers stamp the input, a new gateway knows only the window of the last event. It took the latest time in that window, which among records without events is the present. So it said `safe` for up to a limit longer than one that kept running.

**Fix.** Until a judge has seen an event for itself, it also counts from the earliest time that the last one can have had. That is a *suspicion*, which makes totals `stale` but is no trouble.
Nodes report the silences that they are sure of, so `weir status`, which is always a new judge, names a suspected source if a gateway has seen it fall silent.

| Not chosen | Why |
|---|---|
| Date the last event by its own stamp | A fast clock would hide a silence, and a mirror that lags would seem silent |
| Report a suspicion as a trouble | `weir status` would raise an alarm for every live source whose `max_silence` is shorter than its windows |

**Cost.** Where `max_silence` is shorter than a window, totals can be `stale` from a gateway's start, or a change of the job, until the source's next event.

**What is left.** With no gateway, `weir status` can still name such a silence up to a window late. No `safe` rests on that.

**Tests.** `SilenceJudgeTest.aNewJudgeFindsASilence…`, `aJudgeThatStartsAtAnyMoment…` and `aSuspicionEnds…`, and `SilentSourceIT.aNewGatewayAndTheStatus…`.
