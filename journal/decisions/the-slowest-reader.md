# What should the slowest of forty readers cost a window?

Status: current. It replaces rule 6 of [when to skip](when-to-skip.md), and item 1 of what remained after [losing a zone](losing-a-zone-at-peak.md). [A later entry](a-slow-connection.md) corrects changes 1 and 4.

**Problem.** In [the sixth run at full size](../runs/full-size-on-the-new-path.md), readers were 50 to 80% busy. Yet six of sixteen windows of bursts skipped under 0.1%, two missed input, and every shard waited 0.8 s for the last partial.

**Outcome.** In the seventh run, with changes 1 to 3, a whole burst was exact and on time. Its brokers were set up better too, so that does not isolate them. **Changes 4 and 5 were not in that run, and the gain of 5 is computed, not measured.**

## What the timetable showed

- **The readers that skipped were done by 0.5 to 0.6 s,** with 0.3 s or more to spare. So the fault was in a forecast, and not in a time limit.
- The last reader was done by 0.43 to 0.72 s in most windows of a burst, skipping or not. That is the lender's own aim: it lent only what it could not read by 0.5 s.
- From read to saved took 0.14 s in calm and 0.42 s in a burst, for all readers alike. A last partial has about 1.4 and 4.3 MB then, as scaled from one machine, at 18 bytes a stratum. **So it is about 95 ms for each MB:** forty readers send 170 MB at once to twelve brokers, with three replicas.
  On one machine, a last partial of 2 MB took 24 to 75 ms to encode, 8 to 28 ms for its sampling record, and 48 to 139 ms to save.

The full-size logs do not say why a reader skipped. A trace of each first skip in the simulator, on links that pause, gave three causes:

1. "Out of turns" went by a cursor's last two turns, one of which had read 27 offsets where 450 is usual. It overrode every other rule, and even the hope of help.
2. A helper skipped part of a task of 24 to 235 offsets at the very moment when lending ended.
3. A cursor that had skipped in one window skipped again 0.3 s into the next, on a lag of 0.3 s.

## The changes

1. **A first skip must save time** (`FirstSkipLimit.savesTime`, `888a7407`). With a long tail, no forecast may start one unless the reader's steady speed, or the cursor's lag, says that the window would end after 1.2 s (0.9 s before mergers have said that they wait).
   If mergers wait for as long as it takes, the rest must also need over 0.6 s, which is what the slower close costs.
2. **A slow close waits to be whole** (`CloseTimes`, `3be1a5a9`). If a close takes over 150 ms, the window is not cut off, and is given up only after five quiet seconds. The later windows of an outage do not wait.
   Before, a shard whose closes took 250 to 400 ms gave readers no grace, and one such shard decided for all. **The price:** if no helper can finish a long window, it is now 6 s late with input missing, where a close of 150 to 300 ms could have been on time with it missing.
   That is judged no weaker than at `cf026fb1`, whose closes were slower, by reasoning and not by a run.
3. **Recounts give way** (`ReadersFirst`, `a2cd0e7d`) while any help is ordered, or while readers that gain nothing by sampling need over 45% of the node. After three minutes of that, they give way only within 2 s of a close.
   The speed that a reader reports leaves out the time for which a recount had its core.
4. **A reader of a long tail lends what it cannot read by 0.1 s** (`b57b759e`, `1c18c5fa`), until a loan could no longer be back before 0.5 s.
5. **One more partial goes 0.4 s before the close** (`ed60f6a4`, `5ab95ffd`), if it has 100,000 strata, the reader hardly lags, and the one before is saved. The last then has a little over half the bytes, which should save 0.2 s.
   After the close, a merger adds a young partial only once its reader has ended the window. Otherwise a death at -0.3 s would make it begin again.

## What each gains

`./weir simulate shortage --readers 3 --loads 0.9 --far --row-us 12 --windows 6 --runs 3`, for changes 1 and 2:

| Rule | Whole, of 18 | Skipped | Mean odds | In the worst window | Median and latest, ms |
|---|--:|--:|--:|--:|--:|
| Before | 1 | 5.2% | 0.199 | 0.81 | 1,650 and 2,140 |
| Read any backlog of under 0.6 s, unless the cursor skipped lately (lost) | 4 | 4.9% | 0.196 | 0.81 | 1,720 and 2,660 |
| Chosen | **10** | 3.0% | 0.140 | 0.47 | **1,870 and 2,750, which is worse** |

A reader that hopes for longer and must skip after all is later than before. At a load of 0.88, whole windows went from 17 to 18, with the same delays.

| Change | Seen in | Before | After |
|---|---|---|---|
| 1, in deep overload | `shortage --runs 1 --row-us 12`, loads of 1.1 to 2.5 | On time | The same figures |
| 1, in mild overload | The same at 1.02 and 1.05: mean odds | 0.35, 0.49 | 0.31, 0.43 |
| 1 | A lone reader loses 240 of every 330 ms around a close | 2.5% skipped, at 1,490 ms | Whole, at 1,660 |
| 2 | A last partial takes 2.5 s to save | Input missing | Whole, and late |
| 3 | Only unit tests. No run made a busy reader recount | | |
| 4 | `shortage --readers 4 --loads 0.8 --stolen 0.65 --row-us 1 --windows 8 --runs 3`: median and latest, where 940 ms is the least | 1,260 and 1,600 | 1,200 and 1,520 |
| 5 | `LastPartialTest`: strata in the last partial, if no two events share one | 200,000 | Under 90,000 |

### Real processes

`scripts/large-load-trial --readers 3 --merger-cores 1 --set 'results: blocks' --set 'recounts: degraded' --load rate=160000 --load calm=20 --load burst=80 --load tail=0 --load pool=400000 --reader-java=-XX:TieredStopAtLevel=1`, on eight cores of a crowded machine.
The flag keeps readers 75% busy. With `--at`, one reader was stopped for 60% of the time, in spells of about 0.1 s, from 0.3 to 2.5 s before each of seven closes until 1.5 s after it.

| Build | Exact, of 7 | The others | Last commit: median and worst, ms |
|---|--:|---|--:|
| Without the five changes | 5 | 0.2% skipped; 0.17% missing | 1,333 and 3,939 |
| `ed60f6a4` | 7 | | 1,591 and 2,095 |
| The same again | 6 | 0.9% skipped | 1,274 and 3,363 |

**This is weak evidence, and shows no gain in time.** The old build ran once, and last, since a mistake made its first run a second one of the new. Its two first skips were by cursors with 1,440 and 4,472 offsets left, at 0.83 and 0.10 s.
The second was "out of turns", as in the simulator. These partials are too small for change 5.

## Wrong guesses

- **That stolen CPU alone makes a reader skip.** With room in the cluster and steady links, the old rules skipped nothing in the simulator at any theft tried. It takes a slow link as well, or no room.
- The first three studies of theft stole nothing, since they mixed two clocks. Identical figures for two builds showed that.
- **That encoding is most of the 0.42 s.** It is about 70 ms, as scaled from one machine. A run is already packed to the bit, but for its names.

## What remains

1. Measure changes 4 and 5 at full size. In the seventh run, read to saved took 0.4 to 0.9 s. Above 0.6 s the extra partial is not sent, so only fewer bytes or more brokers help.
2. A sampling record is saved before its partials, which costs a trip to one broker, behind other readers' partials. It could travel in them.
3. Names take 8 bytes for each new word in every partial. A window's later partials could refer to its first.
4. The slower close is a constant of 0.6 s. Mergers could measure it.
5. The forecasts from a cursor's turns still exist, behind the new rule, since jobs with few groups use them. Nothing was deleted.
