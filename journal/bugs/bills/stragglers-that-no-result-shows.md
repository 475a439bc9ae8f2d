# A bill lacked stragglers that no result had shown (OPS-5, OPS-6)

Found by an independent test, the outside cases `bill_lacks_last_stragglers` and `restore_drops_stragglers`.

**How it showed.** The node was killed, a broker's clock stepped back, and 500 events were stamped into the last window. `weir bill` exited 0 with 1,000, and `weir recount` with 1,500.

**Cause.** Only the next result shows stragglers, and the bill believed a window that had none after it.

**Fix.** A bill compares the offsets at which its last exact window closed with the log's index, as a save already did. Both now follow stragglers back through each window in which their partition was idle. The bill reads those windows from the input, and a copy keeps them open.

**A first plan.** To search only if no later result exists. But stragglers pass through idle windows, so a range that ends well before the last result can lack them too.

**Cost.** Each bill reads one window's decisions, and asks for two offsets in each partition. If it cannot, it warns and goes on, since a bill must outlive its input.

**After a save.** A copy carries its closing offsets, and a load onto the same topic searches from them. It cannot read those windows again, so it warns and keeps them open.

**Tests.** `AbsentNodeIT.aBillHasTheStragglers…` and `aLoadOntoTheSameTopic…`
