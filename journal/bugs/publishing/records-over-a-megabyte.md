# Records that brokers with a cap of 1 MB refused

Found by [a run at the limits](../../runs/long-outages-and-long-runs.md), on a broker whose policy refuses a larger `max.message.bytes`.

## No result while readers were away

**How it showed.** A job had 6,000 groups with names of 1 kB, and its only reader was frozen for 22 s. Once a whole window was unread, every write of a result failed
with "a message larger than the max message size". Nothing was published until the reader was back.

**Cause.** A window that is mostly unread is estimated from an earlier window's rates, which its decision records with their names. They could take 4 MB, whatever the topic accepted.
The decision is in the result's transaction, and each attempt sent the same one.

**Fix.** The rates may take half of what the job's topics accept, and the decisions topic now counts among those (`Merger.limitDecisionsTo`). Larger ones are left out, as those over 4 MB always were.

**Cost.** On such brokers that window's estimates are worse, as in a job's first window. Its bounds still hold.

**Test.** `UnreadInputBoundsTest.aDecisionLeavesOutEarlierRatesThatWouldMakeItTooLargeForTheLog`.

## Partials when long names followed short ones

**How it showed.** When names grew from 5 bytes to 1 kB, Kafka refused a reader's partials, and the window missed input.

**Cause.** `PartialSizeLimit` expects a partial's size from the last one's bytes for each unit of room. A short name packs into a few bytes, and a unit of a long one takes 64.
A recount's scan uses the same class, and looked at the size only between slices of 2 MB of input. A refused partial made it give the recount up.

**Fix.** The expected size is at least that of the long names, divided among the shards. A recount's slice is at most a quarter of what the topic accepts.

**Cost.** Partials whose long names pack well may end sooner.

**Test.** `LargeRecountTest.partialsStillFitWhenLongNamesFollowShortOnes`.
