# Each lost spilled partial cost a pass over its window

Found by an independent test: mergers of 200 MB with `--exact`, a full temporary folder, windows of 60 s, and a power cut that took the last 16 s of the partials topic.

**How it showed.** The leader logged a corrupt partial every 3 to 7 s, and the window came 28 to 68 s late. Then the leader ran out of memory, in three runs of three. No answer was wrong.

**Cause.** A spilled partial was found to be gone only when it was added. That one was discarded, and the window was added up again as far as the next.
Any failure of a fetch was also taken for damage, so a timeout discarded a sound partial.

**Fix.** At the first spilled partial that is unreadable, a merger looks for the window's others, and discards all that have gone (`PartialMemory.lostWith`).
A fetch that fails shows a loss only if the log now ends before the partial. Otherwise the partial is kept, and the failure is that of any other request: a leader resigns, and the window is added again later (`SpoolUnavailableException`).

**Cost.** One more reading of the window's spilled partials, only after a loss. A window whose partials are out of reach is late, where it used to miss input after 30 s for each.

**Tests.** `SpilledWindowTest`, `TopicBackedSpoolTest`.
