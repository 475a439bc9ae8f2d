# The large load at full size, with smaller partials

**Questions,** written before the first run. Do half the bytes, two replicas and even shards put every window of three bursts on time, where `62c35477` on the same machines does not?
What does an fsync add to a close? If windows are still late, which step has the time, and on which machines? One machine cannot say, since it lacks the slowest of forty readers and twelve brokers.
