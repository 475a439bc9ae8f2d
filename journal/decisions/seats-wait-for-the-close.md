# What made mergers late after a zone's death?

Status: current. It settles the second half of item 1 of what remained in [one way to mend](one-way-to-mend.md).

**Problem.** When a zone's nodes died in a burst of the large load, windows took 4.9 to 25 s, and some shards missed input while others did not.

## What the logs showed

One run on separate machines had all the groups and a third of the events: 15 readers, 24 shards and eight mergers of two cores. Five readers and three mergers were killed 5 s before a close.
Its windows were parsed after 4.9, 3.3 and 2.3 s. The ten readers that were left lacked the CPU, and skipped 14%.

| Time from the close | What happened |
|---|---|
| -3.4 s | The group had reassigned everything, 1.6 s after the death. Two mergers went from 6 seats to 12, since their zone had fewer mergers than the other |
| -2.8 s | Standbys had claimed the dead nodes' shards, each in under 0.2 s |
| 1.0 s | The last reader had saved its partial |
| 1.9 s | 14 shards were committed, on time |
| **2.0 s** | **Standbys began to claim shards, to even out the leaders.** They fenced leaders that were writing late results, then drafted and wrote those again. Seven shards took 2.7 to 4.7 s. The other three late ones took 2.4 to 2.9 |
| 2.5 to 7.5 s | A merger's heap grew from 0.9 to 2.2 GB in use, with a pause of 152 ms. That fits `HeapGrower`, which waited only for the deadline |

The same claims at 2.0 s made that job's first window take 4.2 s, where the shards that were left alone took at most 2.7.
In the next two windows no shard moved. They waited for readers that were done at 1.1 and 0.6 s, and then for five closes of skipped input on two cores.

## What changed

All of these waited for the deadline, and took it for the end of the close. After a fault it is not.

| Change | Seen in |
|---|---|
| A standby takes its turn to lead only once its shard owes no result, or from the middle of the window (`LeaderShare`) | The run above |
| The heap is grown only while the node owes no result (`HeapGrower`) | The same |
| A node with long windows starts no new replica, and stops none that leads, from 4 s before a close until all shards have published it (`SeatChanges`). It waits at most until the middle of the next window. A shard that has lost both replicas does not wait | [An earlier run](../runs/full-size-after-the-tail.md#7-one-whole-burst-on-time), where seats came 1.7 s into a late close |
| A replica that has timed no close waits for a long window to be whole, as its peers do (`CloseTimes`). So does one whose window is being rescued | By reading. It cut the window off at 1.3 s, which would explain why only four shards missed input in that run's successor |

No change was timed alone, and none was timed on separate machines when this was written. On one machine, three mergers and three readers had 400,000 events/s, and a zone died 0.8 s before a close.
That window was exact and committed by 0.43 s, and so were the next two. The old build was not run there, and such small shards would probably have been on time with it too.

**Costs.** After a death, a shard has no standby for up to 9 s longer. A long window whose rescue fails is published about 6 s after its end, even if its shard's closes were quick enough to be on time with input missing.

## Suspects that were cleared, and options left

- **Both replicas in one zone.** No shard had that, before the death or after it.
- **The group's speed,** and the claims after the death. See the table.
- **Both replicas in one surviving zone,** to give each merger as many seats. Not built: a standby adds between closes, when mergers have time, and the zone that died may not be the last.
- **Leaders that stay.** `EvenLeaders` starts afresh at each rebalance, so about half of the shards changed leader where a few would have done. Each claim takes 0.1 to 0.2 s between closes. Not built, since members would have to report what they lead.
