# The black-box cases of earlier bugs, on the rebuilt path

**No case found a wrong exact answer or lost data.** Two found stalls that the rebuilding had brought in, and both are fixed. One still breaks, as it did at `cf026fb1`: it is KNOWN-9.

Independent reviews left 284 cases, which are kept outside this repository. Each shows one earlier bug, nearly always on real processes, and judges by its own truth. Most had not been run since the main path was rebuilt.

**Method.** All ran on `23395602`, fourteen at a time on fourteen cores, in 38 minutes. Other work shared those cores, and the load average was 40 to 240. So the run says nothing about deadlines.
As they stood, 259 held. The 32 cases of the latest review also held with their triggers left out, as their controls must. The other 25 follow.

## Faults of Weir

| Case | What it showed | Outcome |
|---|---|---|
| `compose/composer_duel` | No composed window crossed a link of 2 MB/s, in two runs. `cf026fb1` held under the same load | [Fixed](../bugs/publishing/large-batch-on-slow-link.md), and it holds |
| `compose/many_versions` | It first failed by itself, since it takes the job topic's first record for a version. Mended, it showed a node with 400 versions taking six minutes to start | [Fixed](../bugs/composer/job-outgrows-heap.md). It holds, but narrowly on such cores: the start took 60 s of CPU, and the case allows 105 s. `cf026fb1` broke it there too |
| `known/skipped-one-dear-campaign` | Bounds on that campaign's spend held 83% of the time | KNOWN-9, which is open. `SimulationIT` has its expected failure |

## Outdated

Each held once a copy of it was adapted as the table says. No assertion was eased, but for the bill that is accepted.

| Case | Why it could not run | Adapted | The project's own test |
|---|---|---|---|
| `bounds/`: `dear-strays`, `paced`, `two-homes`, `tight`, `breakdown`, `storms`, `cold-start`, `new-tail`, `mostly-zero`, `aborts`, `widths` | Classes have moved to other packages | Two more imports. The worst coverage was 97.4%, in `new-tail` | `SimulationIT`, `SkippedRangeCoverageTest`, `LearnedBoundsTest`, `AbortedOffsetsTest` |
| `compose/confidence_raised` | The same | The same. None of 10,000 bounds missed | `ComposerTest.anOpenWindowIsWidenedWhenItsConfidenceIsRaised` |
| `gateway/bot-respends-after-new-where`, `gateway/pace-forgets-after-change` | The example bot now takes a budget's name | The bot of `cf026fb1`, which the changelog says still works | `ChangedJobTest`, `PaceTest` |
| `rollups/yesterday_stale` | It waits for today's total to be fresh, but its source is silent today, which now makes that stale | `max_silence: off` | `LongRangesApiTest.yesterdayIsStaleOnlyOnce…` |
| `operations/acls_and_a_new_broker` | It reads its rights from a page that has moved, as at `cf026fb1` | The table in `docs/how-to/secure.md` | `ClockPartitionAssignerTest.withoutTheRightToAdd…` |
| `query/regexp_replace_hang` | It expects a bill that the tolerance refuses, as at `cf026fb1` | `--accept invalid_input` | `LinearTimeTest` |

`gateway/bot-overspends-on-estimate` also runs the bot. It was given the old one before its turn, and is among the 259.

## Starved of CPU

| Case | What happened | Then |
|---|---|---|
| `compose/plain_held_back` | Too few results came. It writes over a slow link, so the first fault above may have had a part | It held on the same build, and after that fix |
| `publish/replay_out_of_memory` | The replay passed the case's 200 s | It held in the second run |
| `failover/split_and_start` | It printed that it had held, and was stopped at the runner's 600 s while it cleaned up | It held in the second run |
| `input/aborted_stall` | Its producer wrote 42 and then 27 MB in the 4 s that it has, of the 45 that it needs | It held with 8 s |
| `input/idle_expired` | Twice, its first write came before the new topic had a leader | It held with retries of that write |

## A second run

All 284 ran again with those adaptations on `1e4c4509`, which has the first fix and that morning's changes to readers, help and mergers. Sixteen ran at a time, for 37 minutes, at a load average of up to 345. **274 held.**

| Case | What happened | Then |
|---|---|---|
| `known/skipped-one-dear-campaign` | KNOWN-9, with the same 83% | |
| `compose/many_versions` | The second fault above | It held with its fix |
| `query/like_hang`, `query/protobuf_hang` | Later windows were whole, but the bill took over 25 s | Both held when run again |
| `stress/composer_crash_loop`, `query/nested_time` | Their events came too slowly, or too few windows were sampled | Both held when run again |
| `compose/window_dropped`, `compose/bill_gap` | Twice, `weir apply` did not end within the window | Both held at the third try, with less load |
| `stress/gateway_crash_loop` | Three times its events took more than a window to write, and a fourth try was stopped | **Not judged on this commit.** It held in the first run |
| `tables/shorter_windows_stale_row` | `weir apply` missed the boundary | **Not judged on this commit.** It held in the first run |

Three of those waited for `weir apply`. Whether it has become slower, or only had less CPU, was not measured.
`sampling/having` held in the first run with no row to judge for `HAVING`, since none was certain. No later commit has been run.

## Wrong guesses

- **That a case which cannot judge has only been starved.** `composer_duel` said "cannot judge", since one node did no better than two. Only a run of `cf026fb1` beside it showed the regression.
- **That a case which breaks on the old build too shows nothing new.** Both builds broke `many_versions`. Two stack traces showed that the new one was parsing the same files again.

## What to do next

1. Run them all on quiet cores, on the release's commit.
2. Put the adaptations above into the cases themselves.
3. Size a result's batches from the speed of the last writes, so that a slow link costs no failed write first.
4. Store each version's late counters, so that a start or a command need not parse every version.
