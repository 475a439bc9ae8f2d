# Do the bounds hold?

**Problem.** The estimator came from a study of single groups. The product adds things that study
did not have: thresholds that climb through a window, readers at different efforts, blocks chosen in
sequence, and rows that pass three stages. Nothing had checked them together.

**Method.** `./weir simulate coverage` runs the real scanners, planner and merger over 24 windows of
each of 25 scenarios and 3 combinations, in 8 ways of shedding, at 3 confidences. Groups get a tenth
of their reference events, because small samples are the hard case and cost less. In half of the
windows each reader changes its budget every second. Exact and unbounded answers do not count.

![Coverage of every slice](../docs/images/coverage.svg)

## Result

Truth inside the bound, in percent, with thousands of answers in brackets:

| Stages that shed | 95%, flagged | 95%, unflagged | 90%, all | 99%, all |
|---|---|---|---|---|
| decode | 99.99 (192) | 100.00 (87) | 99.98 | 100.00 |
| decode, peek off | 99.88 (120) | 99.37 (0.2) | 99.68 | 99.99 |
| decode, with a filter that sizes cannot see | 99.42 (173) | 98.89 (104) | 98.19 | 99.87 |
| intake | 99.99 (909) | none | 99.94 | 100.00 |
| intake and decode | 99.99 (905) | none | 99.96 | 100.00 |
| merge | 99.34 (381) | 98.47 (89) | 97.91 | 99.91 |
| decode and merge | 99.55 (445) | 98.53 (49) | 98.56 | 99.95 |
| all three | 99.92 (478) | none | 99.68 | 99.99 |

The lowest of all slices with 10,000 answers or more, by scenario, measure, group size, stages, or
scenario and stages together:

| Stated | All answers | Flagged | Unflagged |
|---|---|---|---|
| 90% | 95.65 of 250 slices | 95.72 of 211 | 95.37 of 44 |
| 95% | 97.78 of 243 | 98.26 of 229 | 97.78 of 43 |
| 99% | 99.65 of 237 | 99.77 of 228 | 99.62 of 40 |

Every scenario, measure, size and set of stages has more than 40,000 answers in all. Some have fewer
than 10,000 *unflagged* ones: five scenarios at 95%, the counts and click rate, which are seldom
inexact unless flagged, and the peek off. Broken producers and shed blocks leave none. No smaller
slice of 100 answers or more was under its stated rate either. No exact answer was wrong, and
`unlisted` held in all 3,314 cases in which some group had no row.

With shed blocks, a window's answers share their luck, so those rows are less evidence than their
counts suggest. They cover so well because they are very wide.

**Bias.** No scenario's total spend was off by more than 2.4 standard errors under any way of
shedding. With decodes alone the largest was −0.016%. Breakdowns have too few windows in that run for
the test to be able to fail, so they got 90 more: +0.25%, +0.04% and +0.67% for merge, decode and
merge, and all three, none over 1.1 standard errors
(`--stages merge,decode-merge,all-three --confidence 95 --windows 150 --scenario broken-dear,heavy-tail,clumped`).
In that run one small slice, of 436 unflagged answers, covered 94.95%. A flood is left out: what
overflows a table is in the bound and not in the estimate.

## Found: breakdowns that met the target by luck

The first runs passed, and hid a fault. Groups of every size were mixed in a slice, and most were
nowhere near the target's edge. With a slice for one device and one size, and a target that such a
part can only just not reach, its unflagged answers covered **82%** (of 112) and **59%** (of 32). A part
that draws too many rows gets a high estimate and a tight bound together.

Flagging by the bound's low end was considered and not built: any rule on the same sample only moves
the edge. Earlier windows have other luck, so the planner now remembers each part's share of its
group. On the same seeds the lowest unflagged slice became 98.0%, and 7% fewer answers of the merge
stage went unflagged. A group that is new is now judged by the others' mean roughness, where before
it was not judged at all.

## Found: a flood took the real groups' rows

Under `flood`, with room for 2,048 strata, estimates added up to 65% less than the spend. The bounds held, but the merger had
given all its room to one-off keys from the first partition, so the real campaigns in the others had
no rows. The last quarter of the room is now kept for strata with several events. `FloodTest` finds
95% of the spend listed; the rest is the flood's own. Upper bounds still widen by all that overflowed.

## The studies can fail

`./weir simulate mutations` changes one line of the real source, compiles it, and runs a study.

| Mutation | Caught by |
|---|---|
| Intake's weight dropped | Total spend 46% low |
| Decode's weight dropped | Coverage 0% in a slice of 92 |
| Merge's weight dropped | Coverage 20% |
| A partial counted twice | The invariant "no offset is counted twice" |
| Scaling up over a lost partial | The audit: an answer that claims to be exact is wrong |
| A plain interval of two standard errors | Coverage 89.7% on rare dear events with the peek off |
