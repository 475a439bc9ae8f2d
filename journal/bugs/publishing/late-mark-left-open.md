# A node that stopped left a late mark's transaction open (K-26)

First suspected when `SchemaRegistryIT` failed [on a stalling host](../../runs/a-suite-on-a-stalling-host.md). An independent test then reproduced it, as the outside case `plain-use/stop_leaves_late_mark_open`.

**How it showed.** A broker was slow to answer a late mark's write, and the last merger got SIGTERM meanwhile. The result that it committed while stopping was hidden from `read_committed` consumers for 15.6 and 20.1 s after its exit, until Kafka aborted the mark.

**Cause.** A stop interrupts the late marker, so that a slow broker cannot delay the handover. The marker then dropped its producer with no abort. Only another merger of that shard would have fenced it.

**Fix.** A marker notes whether its last transaction ended. If not, its thread fences the markers' id as it exits, through the admin client. That runs beside the handover, and the node waits for it afterwards, for up to 3 s.

| Option, weighed on paper | |
|---|---|
| Let the marker finish | It delays the stop for as long as the broker is slow, and a limit on that brings the bug back |
| Abort through its own producer | Kafka's producer first waits for the unanswered write |
| **Fence the id** | Chosen. The coordinator aborts at once, and refuses the write if it comes later. Markers fence each other before every transaction anyway |

**Cost.** None unless a mark was cut short. Then a stop takes up to 3 s longer, and another node's mark of that moment may have to be written again. The aborted mark is written by the shard's next merger.

**What is left.** If the coordinator does not answer in those 3 s either, the transaction stays open until it times out. A stop can also leave a recount's transaction open until the next node claims. That hides no result, and the fence would not do there, since it would also end the successor's claim.

**Test.** `LateMarkIT.aNodeThatStopsWhileItWritesAMarkLeavesNoTransactionOpen`. Five tests of replay no longer wait for open transactions after a stop.
