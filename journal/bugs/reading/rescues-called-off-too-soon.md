# Shards asked again for what a woken owner had saved

Found in [a run at full size](../../runs/full-size-with-smaller-partials.md#the-second-run), and traced in the simulator with readers that pause near a close. That the run had this cause is likely, and not shown.

**Causes.**

1. An owner that woke during a close lent what it could not read. The planner dropped a loan that a rescue covered, so the owner's partial left a hole. It then called the other rescues off, since the owner was done. No choice of partials was whole until shards had asked again.
2. If the loan was a tail, its rescue stopped counting as one. Shards asked for it again while it was being saved, and added the owner's partial, which they later had to leave out.
3. By reading: one rival's partial could replace two slow readers. It could then be chosen over the last partial of the quicker one, which shards had added already, and they added the whole window again.

**Fix.** Once such a loan is dropped, none of that owner's rescues is called off. Before the close, the loan takes their place instead. A rescue stays one in the planner's book. Each slow reader gets rivals of its own, if there are three for each.
A merger now logs when it adds a long window again.

**Result.** Nine simulated readers were 65% busy, and one or two paused for 0.3 to 1.2 s near each close. **These cases are rare there, so the gain is small.** With saves of 0.15 s, one window of 48 was added again before, and none after.
With saves of 0.1 s, none of 144 was in either build, and the slowest took 1.90 s before and 1.84 s after. None skipped or missed input.
The third cause never showed there, since the simulator saves a partial on all shards at once.

**Not changed.** Rivals are still ordered at 0.6 s. With no window added again they cost a merger little, and an earlier time would give a tenth of all readers rivals at every close of a burst.

**Tests.** Three in `HelpPlannerTest`, from `rivalsOfTwoSlowReadersShareNoPartial` on.
