# A result that turned late was written twice (J-39)

Found in [the large load](../../runs/large-load.md).

**How it showed.** A result with many groups passed its deadline while it was written. It was aborted and written again, so a miss of 0.2 s became one of 2 s.
With slow brokers, small results were written twice too, on a guess that their commit would be as slow as their write.

**Cause.** Every row says whether it is `late`, so that is decided before the write, whose length is not yet known.

| Option | Verdict |
|---|---|
| Never write again, and leave it to the [late mark](late-mark.md) | The least code. But the contract says that `late` is true if the commit was requested late |
| That for results of over 5,000 rows | Built (`5f06c170`), with the checks eased (`b48ee6b2`), and **taken back**: it was the same breach |
| Mark by a pessimistic forecast | It marks punctual results. A write that begins at 1.2 s may miss, and one that begins at 1.8 s may not |
| Say it only in the `window` record, which is written last | Rows have the field too, and `weir verify` demands it of each |
| **Mark by an optimistic forecast, and write again if that was wrong** | Chosen |

**Fix** (`6214f9d4`, `bee1b2ac`). A write is expected to take as long as the shorter of the last two, and at least two of the heartbeats' round trips. A result that turns late all the same
is written again, whatever its size. One that was marked needlessly is written again only if there is time for that. No guess is made about the commit itself.

**What it costs.** Nothing for a punctual result, unless the two writes before it were too slow for its start. The first result behind a sudden delay is still written twice, and it is late either way.
At full size, before the round trips were used, that befell six shards of one starved merger at once, for 0.8 to 1.9 s each. With a broker starved and a zone lost, a run had 3, 4 and 2 second writes
without the round trips, and 1, 2 and 2 with them and [the other changes](../../decisions/waiting-for-an-election.md).

**Checks.** P19's judge and `weir verify` are as at `cf026fb1` again (`6b423964`). `OverdueResultIT` and `MergerReplicaTest` demand the mark of a large result.
`OverloadedMergerTest` demands that every slow result is marked, and is written once from the third on. Two cases stay as `5f06c170` left them, since they pinned a guess and no promise:
a write that ends at 1.75 s is committed unmarked, and the incomplete result that turns late ends its write at 1.92 s.

## At full size

[The sixth run](../../runs/full-size-on-the-new-path.md) had 63 second writes. Their first writes took 0.53 to 1.7 s, and the median one had a fifth of its time left when the margin passed.

A result cannot be both never written twice and always marked, since its rows carry the mark and leave before the write's length is known. So the mark stays, and a second write is made rarer and cheaper.

| Option | Verdict |
|---|---|
| **Make an extrapolated result nearly as quick to write as an exact one,** from which its forecast comes | [Built](../../decisions/rows-in-order-of-counts.md). It has 0.38 of the bytes. If time follows bytes, three or four of the 63 remain. That is computed |
| **Stop between two batches once the margin has passed** | Built. It helps a shard of over four batches, or a merger that is short of CPU. It was not timed. A result that was cut short cannot be committed, even if the clock steps back (`OverdueResultIT`) |
| Withdraw the batches that the producer already has | It saves a fifth of a write on a window that is late anyway. An abort's timeout is also shorter than a flush's, which a slow link would meet |
| Forecast by the median write, and not the shorter | A needless mark loses a punctual window, and a second write only delays a late one |
| Patch the mark into the first write's bytes | `true` is shorter than `false`, so every record's length changes. Encoding is only 30 to 50 ms of a write |

## An attempt that failed

Only the forecast can make the open test pass, so every long result was forecast to take 1.6 s, which is that test's delay. It then passed, and three others of `OverloadedMergerTest` failed:
results that were committed 0.5 and 1.8 s after their window's end were marked late. It was not kept.

No other forecast can do better. Until the write begins, that test's run is the same as one whose write takes 0.1 s. One must be marked and the other must not, and both have chosen by then.
So a first result that is written once needs the mark out of the rows, which is a change of the contract.
