# Adding up bounds

A bot paces on the upper bound of "spend today", which is thousands of rows. The gateway sees only
each row's estimate, low and high. Adding the bounds is safe, but a day is then no more certain than
a window. Adding them in squares is right for independent, unbiased errors, and the question was
whether ours are.

`CoverageTest` puts 360 windows of made-up events through the engine's own sampler and estimator,
and compares totals with the truth. Its groups have about 80 events and a 20% target, so rows pass as
on target with few decodes, where bias is largest. Below is coverage / median full width, in %, for
one campaign over an hour (120 totals in 10 seeded hours).

| Input | Linear | Squares, all rows | Squares, on-target rows | **The same + 10% linear** |
|---|---|---|---|---|
| Clean, peeked | 100 / 9.9 | 100 / 0.31 | 100 / 0.31 | 100 / 1.3 |
| 1 in 20,000 invalid | 100 / 9.9 | **85** / 0.31 | 100 / 1.2 | 100 / 2.1 |
| No peek | 100 / 14.5 | 100 / 0.46 | 100 / 0.64 | 100 / 2.1 |
| Little shed, and that cheap | 100 / 3.8 | **85** / 0.15 | 95 / 0.18 | 100 / 0.55 |
| Blocks skipped in 1 window of 10 | 100 / 116 | **76** / 11 | 100 / 108 | 100 / 109 |
| A third missing in 1 window of 10 | 100 / 154 | 100 / 14 | 100 / 146 | 100 / 146 |

The second column squares each arm as it stands. The last two use a row's wider arm on both sides,
and add degraded rows linearly. The third looked good enough until more groups were added up: for a
whole region (4,320 rows, 30 totals) it covered **73%** of the fourth input, because a small bias
outgrows a root of squares. Treating a tenth of every arm as a worst case restored 100%. That is the
rule. Its worst figure anywhere was 99.6%, for a campaign in one window.

The tenth is a judgement, made before these runs and not tuned. It is not a proof: an estimator whose
bias is steadily over a tenth of its arm would defeat it. It also puts a floor under a total's width.
On the demo, a campaign whose rows were ±0.74% in bursts had a three-minute total of ±0.13%.

`GatewayIT` makes the same check against a real log and an overloaded node, over a few windows.

## What `unlisted` adds

The first version added every shard's `unlisted` to every total. But the engine's `unlisted` is a
pure worst case (every unopened event at the cap), and a row's upper bound already allows for those
events. So it is added only in windows where the total has no row. Missing input is still counted
shard by shard.

A sampled breakdown's `unlisted` is nearly the whole shard's spend, so it cannot be used at all. A part with
no row is bounded instead by its whole group, and by the narrowest bound among its siblings. My first
try charged each campaign for every other campaign's absent parts. Coverage was 100% and hid it; the
width of 917% for a publisher with half of the spend gave it away. It is now 19%, and the test
asserts a width.

Parts that often have no row remain loose: a median of 900% with 16 rows for each stratum. In the
demo, whose publishers are all [summed](merger-rows.md), the largest was ±7% over a minute with a burst.
