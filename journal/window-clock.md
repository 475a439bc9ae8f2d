# When is a window closed?

**Problem.** An exact count is wrong if one record is stamped before the close and read after it.
That happens whenever replication is slow, and a quiet partition looks just the same. Yet with a
third of the partitions idle, or no input at all, results must still be on time and not degraded.

## Options

| Option | Verdict |
|---|---|
| A timer, or an idle timeout | Wrong under any stall. Other engines' issue trackers are full of it. Not built |
| Wait for a record stamped after the close | Sound, and free on a busy partition. An idle one never closes |
| Write markers into the input | Sound, but Weir must never write to the input |
| Read the broker's clock, then its log's end | Chosen for idle partitions, beside the second |

The last has three steps. A write to a partition pinned to each broker reads its clock. Then
`OffsetsForLeaderEpoch` gives the leader's log end, which unlike the high watermark includes records
still replicating. Then the cursor must have read exactly that far. With no input at all, results
were committed 52 to 77 ms after the close.

## Three holes in the first proof

- **The next leader's clock.** A replica whose clock is behind could be elected and stamp a record
  inside a window that was just closed. So every in-sync replica's clock must have passed the close.
  The price is that a frozen follower holds up idle partitions until it leaves the in-sync set, as it
  does busy ones anyway.
- **A deposed leader.** Cut off from the controller, it answers both questions happily while its
  successor takes writes. So the other in-sync replicas are asked in the same leader epoch, and must
  answer "not the leader" rather than "that epoch is over".
- **A stalled append.** A broker stamps a batch, and only later extends the log. My first answer was
  to read the clock twice, 50 ms apart. Review showed that this proves only that the *process* ran:
  one handler thread can stall for longer, rolling a segment. Both steps happen under the partition's
  log lock, and `DescribeProducers` takes that lock (checked in Kafka 4.4's bytecode). It now goes
  first on the same connection, as a barrier, and the 50 ms went away. This leans on a broker
  internal, which is why a record that does slip through is counted in `weir_events_stragglers_total`
  and logged as an error.

## What is still assumed

A broker's clock does not step *back* over a close that it has passed, and a replica with a slow
clock does not join the in-sync set and get elected within its own skew. Either would show as
stragglers. Busy partitions need neither assumption.

## Nodes have no clock

A node whose clock is five seconds fast would publish windows before they end. So a node takes the
median of the brokers' clocks from the same probes, and carries it forward with the monotonic clock.
At first, readings with a round trip over 100 ms were thrown away, which left a node on a slow link
with its own clock. A stamp was made during the round trip however long that took, so each reading
now just clamps the offset to that interval. Only [fresh readings](late-margin.md) can move it.

## New partitions

A partition added just before a close is input that nobody has been told to read. The merger asks
for the partition count after each close, while it waits for partials anyway, so it costs no time.
