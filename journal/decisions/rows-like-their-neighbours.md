# Rows like their neighbours, and fewer copies in a close

Status: current. It adds two keys to [the order of counts](rows-in-order-of-counts.md). **It saves bytes. A gain in time is not shown,** since it ran only on a crowded machine.

## The problem

Once partials were halved, results were most of the bytes at a close. An exact row took about 70, of which 50 were JSON: 14 for the record's prefix and the row's fixed start, 12 for the names, and 22 for a sum that is written three times.
Brokers sent four copies of it before the deadline: to two followers, the client, and the recount coordinator. A profile also showed standbys drafting windows that their leaders were publishing.

## What was built

1. **A tail is ordered by its counts, then the length of its names, and then its last sum** (`TailOrder`, `a40653e6a`). So neighbours are equally long, and share a sum's first digits. The method is now 28.
2. **A match takes in what its neighbours share with its source's** (`RowText`, the same commit): a value's first bytes, the next passage if that follows there too, and nine of a prefix's ten bytes.
   A row's length is known only at its end, so the prefix is shortened then, in place. Guessing the length would have been quicker, but a wrong guess would corrupt a batch.
3. **A block has 8,000 rows at most,** where it had 8,192. A column of 8,192 reals is one byte beyond LZ4's reach, so a query with one measure sent `low` and `high` in full. That is from a reading of the code, and a test now bounds the size.
4. **The recount coordinator rests until the deadline of a long window** (`0a9a7bf3b`). It had waited only for its own node's shards, and then fetched every shard's result. It runs even with `recounts: off`.
5. **A standby doubts its leader after three of its own heartbeats, not two** (`dcbd338d0`). Both replicas beat at the same moments, so two of the standby's come in a row whenever their order flips. A claim still takes five.

## Bytes and CPU

A throwaway copy of `weir bench groups` drew one shard's groups from two million, by Zipf's law, with the head that a shard of 24 or of 8 has. It ran on JDK 25 with a node's compiler settings.

| Bytes a row, with its block | Before | The order alone | The matches alone | Both |
|---|--:|--:|--:|--:|
| 68,516 exact rows, of 80 events on average | 71.5 | 71.3 | 66.0 | **59.9** |
| The same with 1% skipped | 125.1 | | | **97.6** |
| 215,390 exact rows, of 11 events on average | 66.9 | | | **49.3** |
| The first as blocks alone | 19.6 | 19.5 | 19.6 | 19.5 |

**Writing costs about a fifth more CPU.** A row took 320, 331, 366 and 593 ns before, and 397, 398, 404 and 418 now, as each run's best window. The machine was crowded, so the ratio to blocks alone says more: 2.3 became 2.7.
That is 5 ms for a shard. The three more passes of the sort were lost in the noise: a draft took 18 to 60 ms before, and 25 to 49 now.

## On a small trial

`scripts/large-load-trial --readers 1 --merger-cores 2 --link-mbit 500 --set 'shards: 6' --load batch=500 --load pool=4000 --load rate=80000 --load campaigns=120000 --load calm=20 --load burst=50 --load tail=0 --unjudged`,
on ten cores of a machine whose load was 44 to 145. Kafka, the load and the client shared five of them. No value was judged. Times are the last shard's, in ms, as the median of a run's last four or five windows of the burst. Runs alternated.

| | Before | Changes 1 to 4 | Before, with `recounts: all` | All five, with the same |
|---|---|---|---|---|
| MB that a broker sent from -1 to 1.5 s | 19 to 22 | **13 to 15** | 19 to 22 | **12 to 15** |
| Merged | 272, 237, 214 | 324, 260 | 295, 262, 241 | 271, 276, 266 |
| Committed | 788, 820, 738 | 747, 673 | 735, 706, 740 | 874, 873, 691 |
| Parsed | 1,171, 1,378, 1,501 | 1,310, 1,122 | 1,227, 1,287, 1,234 | 1,258, 1,638, 1,498 |

**The first series was a little sooner, and the second later.** The second had the higher load. The run that merged at 324 was being profiled. Merging may be some 20 ms later, as a node's last draft competes with dearer writes.

All brokers sent about 60 MB before the deadline, and now 37. A copy fell from about 14 MB to 11, and the coordinator's copy now comes after the deadline, with those of the two late markers.

## Wrong guesses

- I took standbys' drafts for an effect of slow brokers, and had them wait for their node's own shards (`0a9a7bf3b`). A profile then still had 36 samples in standbys' drafts, beside 44 in leaders'. That led to the race of heartbeats, and the wait was removed. No profile was taken afterwards.
- I expected the order to shrink blocks. It saves 0.1 to 1 byte. On paper, twelve of a block's 19 bytes are a name, its offset and its index, none of which has four bytes that repeat.

## What was turned down, on paper

| Option | Why |
|---|---|
| Padding rows to one length | Users would see it |
| A name's closing quote as part of the next match | One byte a row, for two forms of every phrase |
| No `weir.commit` header on covered rows | It costs nothing on the wire, and perhaps 2% of a client's CPU. A torn commit is mended by that label |
| Joining the transaction during the draft | Each new partition is joined by its own first write, so the rows would wait all the same |
| One batch for a shard | 66,000 rows unpack to more than the 32 MB that librdkafka is sure to take |

## What stands in the way of 1 s

Most exact rows are now about 33 bytes of JSON, of which over 20 are the tokens and distances of LZ4's matches. So little is left with that codec.
A consumer cannot begin before the commit, and needs [2.4 µs a row](rows-in-order-of-counts.md), or 0.4 s for a shard of 160,000. Only more shards, or blocks, shorten that.
