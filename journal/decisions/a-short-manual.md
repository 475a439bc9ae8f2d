# What belongs in the manual, the demo and a release?

Status: current.

**Problem.** A review of `cf026fb1` found the manual hard to use for someone who knows Kafka and statistics but not Weir. Bugs, with some 70 ids, were 44% of the README.
Figures were repeated, and had drifted apart. `promises.md` cited documents that the repository lacks. The changelog was a list of commits' effects, and a release carried 700 files of journal.

## Where each thing goes

| What | Where | The option that lost |
|---|---|---|
| An open loss or wrong answer | A section of the README. There is none now | |
| Any other bug | One row of `docs/known-issues.md`: symptom, cause, remedy | A list in the README too. The two had already disagreed |
| Its id and test | [One table](../bugs/open.md) here | Ids in the manual, where nobody can look them up |
| A skipped range that hides something new (KNOWN-9, BOUNDS-1) | The limits alone | Calling its lightly skipped case a bug. [The bound that would mend it](one-bound.md) was removed, since a reader skips a tenth of a range or more. So the limit is stated for any window that skipped |
| Single runs | [An entry](../runs/seen-in-trials.md) here | |
| The promises' sources, and their "weaker versions" | Gone. One table says where promises are not kept | Mending the citations. Several weaker versions were of bugs that are fixed, and a stale one reads like an excuse |
| A release's links to the journal | `scripts/release` turns them into plain text, and `DemoIT` follows every link that is left | Addresses on the web, since the project has no fixed home. Or no such links at all, which would part figures from their runs |

The text of every promise was compared with `cf026fb1`'s. P34 and P126 to P128 have the announced change to upgrades. P19 and P96 are stricter, and P103's bot is now P169. P22's one exception is for `unique`, which is new.

| In bytes | Before | After |
|---|--:|--:|
| README | 11,397 | 7,000 |
| Changelog | 32,575 | 21,500 |
| Limits | 21,034 | 20,600 |

The limits hardly shrank. Each keeps its two histories, which are its proof, and now begins with what happens.

## Figures

`./weir simulate width --scale 0.05 --windows 20 --seed 13` now gives 97.3% and 96.5%, where the manual had 97.0% and 96.4%. These were removed, since they were of older builds and no user needs them:

- `weir query`'s widest bound, ±0.8 to 2.1% on two cores and 100 million events; 80 to 250 MB for a table of a million rows; 170 KB of rollups for each group; the CPU of `unique`.
- "Up to nearly twice the exact capacity" for the range in which a node samples events. The benchmarks had 768 ns an event for `--exact` against 589, so that no longer held.

## The demo's size

It had five campaigns, which is too few to search or to show budgets. The dashboard lists twenty, so it needs more than that. More campaigns mean smaller groups, and 400 more rows of the breakdown by publisher for each.

Each line is one run of 40,000 events/s, **at low priority on a machine with a load of 40 to 250.** Only in the first did the generator reach the burst's rate, so the lines compare roughly.

| Campaigns | CPUs a node | Normal load, after the burst | In the burst: events/s, rows on target, median bound |
|--:|--:|---|---|
| 41 | 0.3 | Sampled. No recount in four minutes | 600,000; none; ±8% |
| 41 | 0.3 | Mostly sampled | 400,000; none; ±9% |
| 5 | 0.3 | Exact | 220,000; all but in its first window; ±0.74% |
| 24 | 0.3 | Sampled | 200,000; none; ±5 to 9%, and four windows late |
| **24** | **0.4** | Exact in the window before. The starved generator then gave up | 150,000 to 200,000; all; ±0.74% |
| 24, at `--scale 0.003` | 0.4 | Exact, with the burst recounted within two minutes | 130,000 to 220,000; all in six windows of nine; ±0.7 to 3% |

My first choice was 41, the benchmarks' number. It made the demo sample even its normal load.

Budgets fall geometrically from four days of an average campaign's spend to one minute, so some run out while you watch. They are rows of the job file, since a topic would need a producer and show nothing more.
`--data-dir` gets a temporary folder inside it, because the demo deletes its folder.

## Following the manual

From an unpacked release, outside the checkout, every command of getting-started worked as written. So did those of the pages on writing and changing a job, reading results, bills, queries, exports, verifying and tokens, with the addresses changed.
Getting-started offered `weir init` in place of its job, though the later steps need that job's names and budget. That is mended. `./weir demo` ran from a fresh clone.
One more job had a followed table, `unique` and a budget, behind TLS and a token, and was moved to a second cluster. Its bills and budget were right.
OpenID Connect, PostgreSQL, an upgrade and recovery were not followed by hand.

## What remains

1. Watch the demo on a quiet machine and on two cores. With the full burst it will skip, and most of its 24 campaigns will then miss the target. On two cores the burst may now be too small to show sampling.
2. In the demo on crowded cores, nodes shed most decodes at 150,000 events/s while they reported an exact capacity of 260,000. That figure may flatter a job with breakdowns.
3. After a move, a node's log blames the time in doubt on a restart of Kafka. It should name the move.
4. The heaps that `deploy.md` advises were not measured again.
