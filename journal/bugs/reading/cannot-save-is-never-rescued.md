# A reader that could not save its partials was never rescued (HISTORY-2)

Found by an independent test, in the outside case `history/one_link`.

**How it showed.** One of three idle nodes lost its link to one broker. Every window lacked that node's partitions, a third of the input, until the link was back.

**Cause.** A partition counted as stalled only if it was not being read. The node read on, so planners left its partitions to it.

**Fix.** Reports carry the age of the oldest unsaved partial. A node counts as dead once that is a second, and three times what most readers' saves take (`ReaderRoster`). So it is rescued, and gets no task.
The planner judges this and not the node, since a node cannot tell its own link from a broker that is slow for all.

**Cost.** Each window of such a node is read twice, until its link is back.

**Test.** `HelpPlannerTest`.
