# Regions are added by the gateway that is asked, from whole parts

Status: current. It landed in d698694be.

## The problem

A network in several regions had to mirror every raw event to one cluster to get one figure, and a budget could not see what other regions had spent.

## The choices

The rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a peer sends | Every group that passes the filter, and the bound of a group that has no row | Its own first page: a group that is second everywhere can be first in the sum. And without that bound, a group that a sampled region never listed would look exact |
| How bounds add | Arms add linearly | In squares, as independent samples allow. A served bound mixes luck with worst cases and does not say which is which. For k equal regions the linear sum is up to √k times as wide as it need be |
| Which windows | Those that all regions have. If a peer is behind, all are asked once more, as of its latest | Each region's own latest: for a moment after each close, the sum would be of no one range |
| Counting once | A peer is asked for its part only, and asks nobody. Digests of seeds show a region that is named twice, or was loaded from another's totals | Passing questions on with a list of regions visited: more round trips, and a diamond still counts twice |
| Rights | The caller's token goes to each peer | A token of the gateway's own, with which one region could read all of another |
| A silent peer | Stale, with no upper bounds, and no budget is safe | Its last answer: that needs a cache for each question and token |
| A peer that refuses | An error | Stale: a wrong file or token would look like an outage, and never end |
| A gateway with no peers | Refuses `regions=all` | Its own figures, which would pass for the sum if a flag were forgotten |

No thread waits for a peer, so two regions that ask each other cannot block, and what waits is held to the memory of one large total.

## Trials

`RegionsTest` runs real gateways on hand-written windows. With three regions that each keep a fifth of 1,000 to 4,000 log-normal events in each of 2,000 groups,
it demands that under 5% of the sums miss. In theory 0.1% do for equal regions. `RegionsIT` runs two jobs on real processes against a seeded producer, and kills one.

On two brokers and two nodes, with a seeded stream of uneven keys, every sum and all pages equalled the producer's truth. The machine had about ten times as many runnable threads
as cores. Each figure is the median, and the range, of seven requests in milliseconds:

| Groups | `totals?c=c1` | with `regions=all` | `totals?by=c&top=100` | with `regions=all` |
|---|---|---|---|---|
| 100 | 11 (3 to 28) | 55 (29 to 76) | 72 (46 to 204) | 142 (102 to 230) |
| 28,737 | 22 (6 to 77) | 103 (37 to 172) | 785 (623 to 2,455) | 3,253 (1,836 to 6,947) |
| 196,910 | 8 (4 to 20) | 24 (16 to 29) | 6,504 (5,162 to 14,872) | **Stale**, after 21,480 (17,795 to 34,814) |

In the last case the peer needed over its 5 s, so the answer had no upper bounds. A frozen peer gave a stale answer after 5.0 s. Budgets were not timed.

## Next

- Send the accumulators, so that luck adds in squares, and sketches, so that percentiles and distinct counts add.
- For a large top-N, send estimates first, and bounds only for the leaders, as `Ranking.byEstimates` does within one region.
- Streams and alerts over all regions. Until then a bot must poll.
