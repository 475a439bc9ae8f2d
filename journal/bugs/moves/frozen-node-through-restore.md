# A frozen node published into the job that had replaced its own (OPS-1)

Found by an independent test, the outside case `frozen_node_through_restore`.

**How it showed.** A node slept through `weir remove` and `weir totals load`. In the second before it exited, it wrote the input's ends, so the move's doubt never existed. In four runs of five it also committed windows, which then came twice.

| Cause | Fix |
|---|---|
| The node's follower of the job topic took the load's version for its own job's next, and the node began to run it | A history may never change its first version. A follower that would is fatal |
| Its writers kept their claims | `weir remove` fences every transactional id of the job that Kafka lists |
| After a pause it looked at the input, but not at whose topics it wrote to | It saves no ends until `RestoreWatcher` has checked, and publishes nothing for up to 5 s. A new id of the ends' topic makes that check read the job topic |

**A wrong guess.** The last two fixes came first, as the test's author had read the cause. The case still broke. The old node's log then showed "Running version 2 of the job".

**Not chosen.** The job's id on each record of ends: the node had adopted the new id, so that would not have helped. Reading the job topic after every slow step: that adds work when Kafka is slow.

**Cost.** After a pause of 5 s, a merger waits for one more round trip.

**Test.** `AbsentNodeIT.aNodeThatSleptThroughARestore…`
