# What should one slow connection cost a window?

Status: current. It corrects change 4 of [the slowest reader](the-slowest-reader.md), and adds to its change 1.

**Problem.** At full size, with 40 readers that were 60% busy, the last reader was done at 0.42 to 1.03 s, and four of twelve windows of bursts skipped 0.006 to 0.06%.
The slowest was mostly one reader with half a core to spare, and 15 partitions on one broker.

**Outcome.** The simulator shows the same, and with these changes it is whole and 0.8 s sooner. **None of them has run on real processes, and the aim of a last partial by 0.4 s is not shown.**

## What the reports showed

- **A connection was the limit, more than the broker.** In one window that reader finished the broker's partitions at 1,029 ms, and four other readers finished theirs at 59 to 82.
  Over 13 closes, readers with one or two partitions there took 28 to 294 ms, those with five 42 to 611, and the one with fifteen 213 to 1,029.
  A connection passed a partition on only above 250,000 events/s, whatever it could carry. That is eight partitions of this load.
- **A reader with CPU to spare never lent.** The lender waited until its reader sampled decodes, which only one that is short of CPU begins to do. That also held back change 4 of the earlier entry.
  No study showed it, since decodes are free in `simulate shortage`, and such a reader has nothing to wait for. That this was the cause at full size is read from the code, since no log says what was lent.
- **A loan after the close is dear.** In one window, that reader was done at 0.27 s, and eleven others of its zone saved partials at 0.67 to 1.01 s, though their own partitions were done by 0.38 s.
  They were probably its helpers. A loan takes a save, a report, an order, a fetch from the same slow broker and another save.
- **The skips came after lending had ended,** or from a cursor that was out of turns. A lag of over 0.6 s was enough, even if no other reader would skip. This too is read from the code.

## The changes

1. **A reader lends without first sampling its decodes,** if it waits for input or has a long tail.
2. **A slow connection shares its partitions evenly with the lightest,** of at most four to a broker. It is slow if two responses in a row, of over 100 KB each, took over 0.1 s, and the reader was idle for 15% of that time.
   So a reader that is short of CPU, or under a quota, opens none. They go back to one connection once the broker is quiet, and has not been slow for 30 s.
3. **While the cluster has room and mergers wait, a first skip must save a whole deadline,** where it had to save 0.6 s. It would be all that spoils the window.
   **The price:** a cursor that is up to 2 s behind, and that nobody helped in time, makes its window late and whole, where it was sampled and perhaps on time.

`./weir simulate shortage --readers 2 --loads 0.5 --row-us 12 --windows 3 --runs 1 --connection 0.3 --decode-ns 100`, one run each:

| Build | Whole, of 3 | Skipped | Median and latest result, ms |
|---|--:|--:|--:|
| Before | 2 | 0.5% | 1,670 and 1,740 |
| 1 | 3 | 0 | 1,160 and 1,170 |
| 1 and 2 | 3 | 0 | **840 and 1,130** |
| All three | 3 | 0 | The same, so 3 is shown only by `FirstSkipTest` |

With free decodes (`--readers 4 --loads 0.6 --row-us 12 --windows 3 --runs 2`) every build was whole, and the old one lent in time:

| `--connection` | Before, and with 1 | With 2, and with 3 |
|---|--:|--:|
| No limit | 1,140 and 1,150 (before) | Not run |
| 0.32 | 1,180 and 1,190 | 1,180 and 1,190 |
| 0.26 | 1,170 and 1,230 | 1,150 and 1,180 |
| 0.15 | 1,170 and 1,180 | 1,180 and **1,320, which is worse** |

| Other studies, one run each, with `--row-us 12 --runs 1` | Before | All three |
|---|--:|--:|
| `--readers 3 --loads 0.7 --stolen 0.65 --windows 4 --decode-ns 100`, all whole | 1,190 and 1,400 | 1,070 and 1,180 |
| `--loads 1.25,2.5 --far --windows 2`: skipped, and the latest result | 37.7% by 990, and 75.2% by 900 | The same |

## What was not built

- **A second fetch in flight on one connection.** A broker answers a connection's requests one at a time, so it would hide only a round trip.
- **A least size of a skip,** as a share of the window. A reader does not know the window's size, and one skip lets its other cursors skip too. Room in the cluster stands in for it.

## What remains

1. Measure all three at full size. If the broker's whole host is the limit, neither helpers nor connections gain anything.
2. A reader counts as starved only after lagging by 0.35 s for 0.4 s. A link that slows in a window's last second is still lent late, or not at all.
3. A starved reader lends the rest of every partition, also those on quick brokers.
