# What a close does while a broker is dead or slow

Status: current.

## The problem

On real processes at peak load, three things made a broker's fault dearer than Kafka did.

1. A window was published at its cutoff with an unknown count of missing events, and so with no upper bound, a moment before it could have been whole.
2. Behind a starved broker a standby fenced a leader that was in mid-commit, and then needed seconds to claim. A result took up to 15 s.
3. A window that had just missed its deadline got a trickle of CPU for four fifths of a window. After a zone was lost it came at 9.5 s.

## The choice

1. **A window waits for an election** (`7553edcf`, `cdb98813`), if at its cutoff neither a reader nor a leader has given some partition's end. It then waits to be whole, or gives up after 5 s without an answer.
   Only the first window of an outage waits. Nor does a merger that asked late, or whose own heartbeats are slow to come back.
   With replicas the wait is [now 15 s](../bugs/kafka/stock-election-outlasts-the-wait.md).
2. **A standby fences only a leader that is silent or idle** (`23405bb1`). A heartbeat says whether its sender is at work. After 30 s of work without a result it no longer says so.
3. **A window that has just missed its deadline goes first** (`ced17828`), in the first half of the next. It gets what the live window can spare, and at least a tenth of a window, which the trickle came to.

## Runs

Three zones each had a broker, a reader of one core and a merger, with dear events at 0.8 of the readers' exact capacity. Faults came 1 s before a close.
Old is `7d8fae0a`, and new is that with only these changes and those of [the takeover](taking-over-a-long-window.md). They ran in turn on 8 EPYC cores each. The host took CPU away in the first pair,
and Kafka's cores were full whenever a broker came back, so those windows are partly the rig's.

| The worst delay, s | Old | New |
|---|---|---|
| A broker is killed: the struck window | 6.9, 3.1, 6.5 | 6.5, 3.5, 8.9 |
| It is frozen for 8 s | 4.7, 5.1, 4.3 | 3.3, 3.5, 5.4 |
| Brokers restart in turn | 6.5, 9.9, 10.4 | 7.2, 4.6, 8.4 |
| A broker runs 10 ms in 100 | 10.6, 9.4, 8.1 | 9.5, 6.0, 4.3 |
| A zone is lost | 6.4, 5.2, 5.1 | 5.4, 4.3, 4.7 |

| In all of those, for each run | Old | New |
|---|---|---|
| Windows with an unknown count (change 1) | 2, 1, 3 | 0, 1, 0 |
| Windows with a known count of missing events | 0, 5, 3 | 5, 4, 5 |
| Requests that failed for being fenced (change 2) | 8, 4, 4 | 3, 2, 1 |

No run reported a broken promise, but most were stopped before their final check. **The target, one late window that is whole within 1 s of the election, is missed.**
Unknown counts mostly became known ones, and not whole windows. The times for a killed broker did not improve, and a restart in turn still costs three or four windows.

Change 3 was not timed apart on quiet cores. On crowded ones a lost zone's window came at 9.5 s without it and 5.9 s with it, in one run each.
In the simulator, with a stall of 3.5 s, it took two cases from 2.7 and 4.3 s to 2.2 and 3.6, and left two alone. No test pins it.

## Wrong guesses

- **That the window could be published as soon as a leader had answered.** It was then written at 1.8 s with input missing, and was late as well.
- **That any unanswered partition is an election.** A merger that was held up until its cutoff has had no time for an answer. Two existing tests showed that.

## What is left

- **The claim is now the longest step,** at 2 to 3 s after an election and up to 7.6 s. In the one that was traced, nearly all was the search for a commit torn by a power cut, which follows any lost connection.
  It opens a stock consumer for each partition, in turn. It is [now skipped](ruling-out-a-power-cut.md) while some replica has stayed connected.
- A shard that has counted what is missing still publishes at 1.8 to 2.2 s, both late and incomplete. It should wait if its write cannot be on time.
- Behind a starved broker, a request that times out costs a new claim. The writer could stay patient for a while.
- After a zone was lost, the dead reader's part of the late window came only once the group had moved its partitions.
