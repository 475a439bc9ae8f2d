# A run of the suite on a host that stalled

`fb97f1be3` failed 12 of 6,317 tests. **Two failures were one regression, two were races in tests, and eight were waits that ran out.**

For five minutes the host was very slow. The simulator's studies do the same work each time, and then took 1.9 times their recorded
CPU (median of 8 batches), against 0.9 to 1.1 before and after. Nine failures fell in those minutes.

| Failure | Cause |
|---|---|
| `DisturbanceStudiesIT`, two tests | A regression in mending, fixed by `a4052a290`. The whole class passes on it |
| `SchemaRegistryIT` | A race. The last two results were committed but not readable after the node's stop. Most likely a late mark's transaction was left open: Kafka's data was gone. Five tests now wait for such transactions to end |
| `BlocksIT` | A race. A result missed a deadline of 30 s, and the test took its late mark for a row |
| `SourcesIT`, `WindowsByArrivalIT`, `UniqueMendingIT`, `UncertainCutsIT` | The first results did not come within two minutes. Nodes' requests to a broker on the same machine timed out |
| `FollowedTableIT` | A restarted node took 25 s to claim its shard, and its recounts' requests timed out |
| `SourcesIT`'s other test, `StoredJobsIT` | `verify` ran out of time in those minutes |
| `OtherTopicsIT` | `verify` read 44% of 520,000 events in two minutes, during an earlier stall. On a later run it read 45% in about 15 s |

## Is anything dearer?

Not by the suite's figures. After the stall, 138 batches on real processes took a median of 0.67 of their recorded CPU, and 64 of
unit tests 0.76. A first node used 7.2 and 8.7 s of CPU until it had claimed its shard, against 5.7, 6.7 and 7.4 s at `cf026fb1`.
Those few runs were on crowded cores, so a rise of a fifth is neither shown nor ruled out.

## Next

- A node that stops should abort a late mark's open transaction. Until Kafka does, after 15 s or more, later results are hidden. It [now does](../bugs/publishing/late-mark-left-open.md).
- On overloaded cores, `SourcesIT.aSourceIsAddedToARunningJobAndItsLossFlagsOnlyWhatItFeeds` failed once in another way. No node saw
  a cut at an end of its bill, so the bill was rightly refused. The test is unchanged, since accepting that would make it weaker.
- `times.json` gives `DisturbanceStudiesIT` 40 s, since `@BeforeAll` is not timed. It needs about 1,500 s of CPU, at the lowest
  priority, and its setup has a limit of 15 minutes.
