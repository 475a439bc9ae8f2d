# Each lost spilled partial cost a pass over its window

Found by an independent test: mergers of 200 MB with `--exact`, a full temporary folder, windows of 60 s, and a power cut that took the last 16 s of the partials topic.

**How it showed.** The leader logged a corrupt partial every 3 to 7 s, and the window came 28 to 68 s late. Then the leader ran out of memory, in three runs of three. No answer was wrong.

**Cause.** A spilled partial was found to be gone only when it was added. That one was discarded, and the window was added up again as far as the next.
Any failure of a fetch was also taken for damage, so a timeout discarded a sound partial.

**Fix.** At the first spilled partial that is unreadable, a merger looks for the window's others, and discards all that have gone (`PartialMemory.lostWith`).
A fetch that fails shows a loss only if the log now ends before the partial. Otherwise the partial is kept, and the failure is that of any other request: a leader resigns, and the window is added again later (`SpoolUnavailableException`).

**Cost.** One more reading of the window's spilled partials, only after a loss. A window whose partials are out of reach is late, where it used to miss input after 30 s for each.

**Tests.** `SpilledWindowTest`, `TopicBackedSpoolTest`.

## The exit

With that fix the window came 10 s late, and the leader still ran out of memory, half a minute into its recount. So the delay was not the cause.
Sums, partials and the recount had half of the 200 MB, and 180 to 197 MB were left after full collections. The rest was not broken down: it has the node's own objects, fetches, results in hand, and the unused ends of G1's regions.

A first guess, that the peaks of breakdowns took too much of the free heap, was wrong: the job has no breakdown.

**Fix.** Those three uses together leave 144 MiB, or two thirds of a heap under 216 MiB (`HeapBudget.merging`). The case then held in two runs of two, with at most 155 and 165 MB left after a full collection.
The window came 21 and 17 s late, on full cores, and 14 s in the finder's control. These runs did not judge the answers.

**Cost.** A node that only merges has less room for groups below 288 MiB: a third less at 200, and an eighth at 256. With breakdowns, it has less at some larger heaps too: its peaks get 256 of 400 MiB, where they had 330. The default heap is divided as before.

**Test.** `HeapBudgetTest.aSmallMergerLeavesRoomForItsOwnObjects`.
