# One reader of results, and one scan of past input

**Problem.** A review of `a85f4f5d` found five classes that parsed Weir's own results, each with its own idea of a `window` record, and one that found inexact rows by searching for a run of bytes.
Three classes each drove their own read of past input, and a query over the past would have been the fourth.

## Results

| Option | Verdict |
|---|---|
| Jackson for every record | No. The gateway's [scanner](hand-written.md) takes 36 ms for a first window where Jackson takes 81 |
| The scanner for every record | No. `tail` and `export` show or copy members as they were written, whatever their names, which is what a tree is for |
| **One record type for `window` records, and one reader of rows in place** | Chosen: `ShardWindowRecord` and `ResultRecordReader`, in `engine/result` |

So a new member of a `window` record is declared once. `tail`, `status` and `export` still hold rows as trees. `weir verify` keeps its own parser, so that it shares no mistake.

## Past input

The proof that a range is whole was shared already. The copies were the loop over partitions, the threads, and what to do at an obstacle.

| Option | Verdict |
|---|---|
| One call that blocks until all is read | No. A node's worker must rest, or drop its task, between any two steps |
| **A shared list of ranges, and a scanner for each thread that goes a step at a time** | Chosen: `RangeScan` and `RangeScanner`, in `engine/scan` |

Ranges are taken in the order given, and a scan can be stopped from any thread. So a shuffled list of short ranges, stopped by the clock, gives a sample. A range is a stretch of time, and costs a search by time.
A bill that meets an obstacle now stops all its threads at once, where each used to finish its partition. A bill's search for late events stays apart, since it reads uncommitted offsets and needs no proof.

## Wrong guess

The review expected about 600 fewer lines. The change deleted about 380 and added about 680. The copies were short and shared few lines, and an interface with its comments is longer than the loop that it replaces.
No result changed, and no speed was measured.
