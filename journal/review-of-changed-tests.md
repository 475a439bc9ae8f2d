# A review of the tests that changed after `a85f4f5d`

**Problem.** A fix may change a test only for one as strict, and its author is a poor judge of that. So someone who wrote none of them read every hunk that took a line
from a test, a study or the check of promises, up to `7fb7e91f`, including those in tests that were new. That is about 100 files. Of deleted classes, mostly only the tests' names were matched with their successors'.
Most changes were renames, or expected failures that now pass.

## Eased, and restored

| Test | What had changed | Now |
|---|---|---|
| `RescuePlannerTest.aNewOwnerThatHasNotBegunByTheCloseIsHelped` | The stall began 2 s before the close, not 0.4 s | Both are tested. The original still fails (KNOWN-30) |
| `FetchQuotaIT` | Batches were made smaller after it failed | Both are tested. The original still fails (QUOTA-1). A broker's floor is one batch, and needing five is Weir's design |
| `AvroReaderTest.aSchemaThatOverflowsTheStackIsRefused` | 999 types, not 4,000, to get under the new cap on records. In one run of the suite, that no longer overflowed | Its stack is really small. glibc could give it an ended thread's larger one |
| `WindowsByArrivalIT.aResultThatRacedWithItsCutCostsNoBill` | It [waits for an end to be read](uncertain-cuts.md#cuts-that-never-caught-up) before the kill | The wait looked needless, but without it the test failed on crowded cores: a whole window had no bill. `a85f4f5d` has the same rule. The wait stays, and the slow start is an expected failure in `AcceptedCutsTest` (CUT-1). A fix would let a first cut vouch for boundaries after the time at which it was taken |
| `CellHashTableTest.namesThatWereChosenToShareASlot…` | Deleted with its class, so nothing tested the salt | In `GroupDictionaryTest` |

## Limits that are not impossible

| Limit | The flaw in its argument | Now |
|---|---|---|
| A name of over a megabyte costs a recount | "It does not fit a record on a stock topic", but Weir sets its own topics' record size, and could publish the other rows | PACING-3, with its first test |
| A new measure in event time has no `pace` | "Its events may not be counted yet", but they are once the window closes | GATEWAY-5, with its first test |

Three others stay, with a reservation. A gateway could remember sign-outs that it handles itself, though not those at the provider. The tests that are named for `acks=1`
and for a slow remote tier show what Weir does about them, and not the limit itself.

## Changed, and accepted

- `PowerCutIT` and `LostInputIT` run `weir accept`, and bills of invalid or late events pass `--accept`. The right answer has changed, and other tests demand the refusals.
- `RestoreIT` lost its case of a quiet input, and three classes went with the code that they tested. Its new first test is quiet after the loss, and also wipes the node's disk.
- `SkippedRangeCoverageTest` calls `narrow` what it called `unflagged`, with the same thresholds. `DisturbanceStudiesIT` gained a seed, which can only make it stricter.
- `PartitionCountIT`'s silent broker has its own id, since connections are now kept by id. It still shows that no other broker answers in its place.
- `LargeResultsTest` allows a second halving to get under 10,000 rows. The rule is the same, but which groups fill the room has changed.
- `JsonDecoderTest` now asks for no allocation only on plain values, in a job of format 4. So a flood of bad values may cost more than it did. That was not measured.

## The judges of promises

| Promise | The judge was looser than the words | Now |
|---|---|---|
| P13 | Every query read `cost`, so none could be spared | `bad-fields` has bad devices and bad costs, and queries that read one, both or neither |
| P22 | It believed the doubt that Weir stated, asked for room of 1 and not of the cap for each offset, and excused the whole warm-up. No scenario by arrival had a transaction | The census counts events that producers' times put on the wrong side of each cut. Doubts, totals and bills must allow for them. `arrival-open` has transactions |
| P39, P41 | Faults in the 15 s before a doubt were pooled. So a rolling restart, or a restart of Weir soon after a broker's, excused it: the two cases that P41 rules out | Every node must be in trouble at once, and a broker then or in the next 15 s. Both cases are doctored records |
| P40, P41 | Nothing held a bill's `--accept` to the tolerance, or read its count of what it left out | Both are exact for invalid events. In event time only events with no time are counted |

The new judge of P13 first objected to three sampled windows that were flagged with no invalid event. That was its own error: the flag also tells of the query's recent windows.
