# When should a reader of many groups skip, and how?

Status: current. [A later entry](the-slowest-reader.md) replaces rule 6, and limits the first skip further.

**Problem.** With a million groups a skip of 0.4% left 33% of spend within ±1%, and made the window late. Readers still began to skip by rules made for few groups.
Those that had to skip did so unevenly. At full size, mergers cut input off at 1.3 s from results that were then late all the same.

**Outcome.** A reader reads on while it can finish, and counts what skipping costs. A shard moves its cutoff by its measured close. In the simulator the variance of an overloaded window is 11 to 62% lower.
**Twelve readers at full size were not run for this entry,** and a window that skipped still closes much later than an exact one.

## The rules

1. **The first skip waits until the window cannot be read whole** by 0.9 s, whether or not other readers have room. It was 0.7 s without room.
2. **It also waits until the sample would keep under 0.55.** Let an event of a range that skips cost k times an exact one, and let a reader be short by a share s. If it samples at p, it must do so for s/(1 − kp) of the window,
   and adds a variance of s(1 − p)/(p(1 − kp)). That is least at p = 1 − √(1 − 1/k), which is 0.55 for k = 1.25. So **even skipping is not the best** unless it is free. Reading in full first also leaves time for help, or for the burst to end.
3. **A reader that skipped much of the last window does not hope.** It used to read the first 4 s of each in full. Any other hopes for twice the best speed that it has lately had, where it hoped for three times the present one.
4. **The keep probability allows for what is to come:** the cost of ranges, and 12% for writing partials. A partial's pause no longer counts against each partition's broker, and a backlog is no longer thinned to keep it short.
5. **A reader that begins to skip late gets half of the time that it had left.** Its aim used to jump from 0.7 to 0.23 s, which was the cause of the thinnest ranges.
6. **A shard of long windows moves its cutoff** (`CloseTimes`). Let c be the time from due to committed. If 2c leaves room, the cutoff moves by that, up to 1.5 s. If 1.5c is over 0.6 s, a result cut off at 1.3 s is late anyway, so it waits until 1.8 s.
   Plans tell readers, whose last moment moves by up to 0.3 s. An owner counts on that only once its window has ended, since before then it can still skip and be on time.

The first five apply to a long tail, and the last to shards with over 5,000 strata in the tail. `HelpSchedule` has not moved.

## What they gain

`./weir simulate shortage --runs 1`: one reader, three windows of a burst, and k = 1.25 before the cost of larger partials. A total's variance follows the mean odds of a skip. This is rules 1 to 5, against `0566e733`.

| CPU needed | Skipped | Mean odds | In the worst window | Largest chance |
|---|--:|--:|--:|--:|
| 1.02 | 7%, 7% | 0.77, **0.35** | 1.50, **0.66** | 96%, 93% |
| 1.05 | 9%, 19% | 1.27, **0.49** | 1.87, **0.50** | 97%, 91% |
| 1.1 | 15%, 27% | 0.92, **0.63** | 1.30, **0.72** | 92%, 86% |
| 1.25 | 27%, 37% | 1.10, **0.88** | 1.28, **0.90** | 87%, 83% |
| 1.6 | 48%, 56% | 1.95, **1.52** | 2.05, **1.55** | 87%, 80% |
| 2.5 | 72%, 75% | 3.68, **3.27** | 3.91, **3.31** | 92%, 86% |
| 1.25, `--far` | 29%, 44% | 1.22, **1.06** | 1.50, **1.15** | 88%, 87% |
| 0.7, `--pause 900 --pause-at 500` | 3%, 4% | **0.10**, 0.13 | **0.11**, 0.15 | 67%, 74% |
| 0.9, the same | 4%, 4% | **0.23**, 0.26 | **0.24**, 0.34 | 84%, 87% |

- **More is skipped, and the variance is lower.** At 2.5, a perfectly even 75% would have odds of 2.96.
- The pauses are a little worse, since the reader hopes for longer and then skips anyway. A window that was read whole at 1.02 came at 1,670 ms, where the old one skipped and came by 1,200.
- The rules were tried in two steps, on an earlier form of the study. Rules 1, 2, 5 and the first half of 3 took the worst window's odds from 5.6 to 5.1 at a load of 2.5, and left 1.25 and 1.1 no better. The rest took the three to 3.9, 0.87 and 0.46, from 5.6, 1.2 and 0.86.
- Rule 6 is shown only by `LongTailReadingTest`, in which a reader that stops for 0.8 s at the close skips nothing.
- With `--cold`, a reader that starts at a tenth of its speed under 70 to 90% load skipped nothing before either. So nothing was added for cold readers.

On real processes, one reader had 0.38 of a core for 800,000 events/s of 40,000 campaigns, and each of two mergers had a core. It is one run each, on a crowded machine.

| Four windows of a burst | Read | Reader done, ms | Last row, ms |
|---|--:|--:|--:|
| Before | 30, 40, 41, 44% | 495, 561, 524, 366 | 1,731, 1,852, 1,621, 1,522 |
| After | **40**, 42, 42, 41% | 363, 401, 475, 291 | 1,673, 1,539, **2,480**, 1,322 |

No input was missing, and 99.8% of rows held. The late window was one merger's, which took 1.2 s to add and bound it. That load is too small for any spend to be within ±1%.

## What skipping costs

`./weir bench groups --groups 500000 --events 18000000 --readers 12 --partitions 100 --shards 12 --unkeyed 0.5 --keep 0.3`, with a node's compiler directives. These are CPU times of three warm windows in one run each, under a load that moved unchanged code by 6%.

| Change | In ns | Before | After |
|---|---|--:|--:|
| A range's events are noted and weighted a column at a time, and undecoded sizes lie apart | To scan an event | 501 to 541 | 446 to 459 |
| Lumps are sought only in series that have a lone group, and the search for odd blocks is fully compiled | To close, for each row | 5,280 to 5,760 | 2,990 to 3,450 |

Neither changes a result. A seventh of the close had gone on making an estimator for each of 1,200 partitions in each shard, only to ask it for its slots.
What is left is about 1.6 s of CPU for all shards, and writing JSON takes three times as long as for exact rows. On 16 cores that should add about 0.2 s, by calculation. On the two cores above it added 0.5 s or more.
**So the aim of 1.2 times an exact window's delay is missed.** Of the close, the head's blocks now take a half, the tail's arms a fifth, and the head's allowances a sixth.

## Wrong guesses

- **That the study's reader was slow to begin.** Its decodes were dear, so it hoped that sampling them would double its speed. The large load's readers know better from their keys, so decodes are free in the study now.
- **That pauses should be measured, and allowed for.** The measure was 0 in a burst's first window, which is the worst. A constant replaced it.
- **That a skipped event costs twice as much.** The benchmark cut each batch, which copied its texts. With whole batches, noting and weighting took a fifth of the scan.
- **That a quicker close leaves time for a later cutoff.** At full size a close of JSON rows takes 0.4 to 0.7 s, and so has none to give.

## What remains

1. **Readers that wait for a broker still skip.** At full size with these rules, every window of a burst skipped 2 to 6% and was late, on readers that were 60% busy. Each had up to 14 partitions on one broker, which could send it only about 90 MB/s.
   Such a cursor should lend. `ClusterRoom` says that there is no room once two readers starve, which is the likely reason that it does not.
2. Run twelve readers at full size, and set the share of spend beside its limit.
3. k is a constant. A reader could measure it, as `SamplingTrial` does for decodes.
4. The second after the partial at 1 s before the close is still the thinnest. The plan could set that write's time aside.
5. Each shard lays out every range of every partition, though with spread keys it needs only the readers' series.
6. The model's head could be bounded before the close, from all but the last partials.
