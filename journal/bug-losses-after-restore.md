# A node that ran through a restore left time that could never be billed (OPERATOR-5)

Found by an independent trial of the operator's tools.

**How it showed.** After `weir accept`, 40 s that had lost nothing were still `input_lost`.

**Cause.** Readers noticed the shorter log some seconds before `RestoreWatcher` ended the node. They took every window until then for lossy, and that reached the restored Kafka as proof.

**Fix.** No partial or result that shows a loss is written unless a restore was ruled out in the last 3 s. If Kafka gives no answer, they go ahead after 30 s.
That alone changed nothing: the exiting node also committed its old checkpoints, in which the next node found the same loss. It now commits none while it suspects a restore.

**Cost.** While the input-ends topic has no leader, a real loss can hold a reader's partials up for that long.

**Test.** `RestoreIT.theOutageOfANodeThatRanThroughItIsBilledOnceAccepted`.
