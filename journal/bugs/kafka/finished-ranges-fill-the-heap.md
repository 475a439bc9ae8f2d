# `weir check` ran out of memory on a busy topic of many partitions

Found by a run at the limits, with 1,200 partitions and 15 brokers.

**How it showed.** `weir check --bootstrap` filled its heap of 1 GB while it took its sample of events.

**Cause.** `TopicReader.readRanges` paused each partition that had reached its end. On a busy topic the fetch had brought up to a megabyte more, which Kafka's consumer keeps while a partition is paused.

**Fix.** A finished partition is taken from the consumer, which then drops what it has fetched of it. That serves every caller: `check`, `init`, `apply`, the choice of shards and the search for stragglers.
`DefaultShards` also let each broker send 50 MB at once. It now shares the sample's limit of 2 MB (`TopicReader.sampling`).

**Seen.** On one broker with 1,200 partitions at 300,000 events a second and `-Xmx96m`, the old build ran out of memory, and the new one ended with 42 MB in use.

**Cost.** None that was seen.

**Test.** `ManyRangesTest`.
