# Why did two faults leave input unread, and can `--exact` mend as other nodes do?

Status: current. It follows [losing a zone at peak](losing-a-zone-at-peak.md), and settles items 2, 4 and 5 of what remained there.

**Problem.** `./weir simulate peak --runs 400` missed input on four seeds (HELP-1). Under `--exact`, one slow reader made all forty read a window again (HELP-2).
A job that started under the large load took 16 to 70 s over its first window (START-9). Figures are simulated unless they say otherwise.

## Two faults

Each seed was traced, with every report, order, partial and gap.

| Seeds | Cause | Change | What it gains |
|---|---|---|---|
| 113, 172 | A calm reader froze up to 0.3 s after saving a partial, and before its next report. Rescuers began before that partial and successors after it, so no choice of partials covered the window | A node reports as soon as it has saved anything. A successor leaves the window to its rescuers wherever they began | Both are whole, and skip nothing |
| 113 | A second reading of 2,000 offsets was taken for 93 | A tail's size is counted from its start to the last known checkpoint, and by the rate after that | Not measured alone |
| 258, 330 | Both mergers of shard 0 died, so nobody planned, and shard 1 published with input missing | The mergers of shard 1 plan too, and send only the orders that nobody else has sent for 0.2 s (`OrderSender`) | 258 missed input with all the other changes, and is whole with this. Shard 0 is late in any case |
| None | A lone survivor has "no room", since it cannot lend, and so waited for the close | It rescues if it has time | A unit test |
| 316, found later | A reader with a tenth of its core went on reporting half its speed, and was given ranges | One that has lent in the last second counts as half a window busier | It skips 0.1%, and misses nothing |

| Build | Seeds | Skipped | Missed input |
|---|--:|--:|--:|
| Before | 1 to 400 | 21 | 4 |
| The first, second and fourth rows | 1 to 300 | 13 | 1 (258) |
| All but the last | 301 to 700 | 15 | 1 (316) |
| All | 701 to 1,400 | 21 | 0 |
| All, with `--exact` | 1 to 150 | 0 | 0 |

No offset counted twice, and replay was identical. **That is 1,400 seeds, and not thousands,** and the first 700 were not run again on the last build. About 3% still skip a little, nearly all after two faults.

### Forty readers

`peak --readers 40 --partitions 30 --faults zone` has them 60% busy, so the 27 that are left are 89% busy. Before, a zone's death 3.1 s before the close missed input, and took 1,350 ms. After the first four rows it skipped 0.6% in 1,090 ms.
**If partials take 0.3 s to save, as at full size, it still misses input** at four of six moments (`--save-ms 300`: -7, -3.1, -0.3 and +0.1 s, but not -1.1 and -0.8). That was not traced. Helpers aim to be done by 0.9 s, and some take until 1.1, whatever a save takes.
A shard of the large load now waits for them instead, which the simulated job of few groups does not. HELP-1 now names this case.

At full size, on the build with the first four rows, a reader's death at -0.3 s left the window exact and on time. A zone's left it exact, and committed at 2.9 to 4.5 s.
Its rescues were ordered at +0.13 s, which is soon enough that no shard should have had to add again. Their partials were saved by 1.9 s, and at 1.7 s the five mergers that were left were given the dead ones' seats. Catching up on those is the likely cause of the rest.

With nine readers and partials that take 0.3 s to save, a single death was read whole at five moments, in 460 to 1,150 ms. A zone's skipped 0 to 1.7%, and missed nothing.
**A zone's death early in a window is at the limit:** at -7 s the survivors have 7.5 s of work for 7.9 s. Twelve readers then lent each other some hundred ranges at a time, and skipped 4.9%.

At full size, the window after a reader's death had missed input. The logs show another cause: nine readers had read it by 0.55 s, and saved their partials at 1.9 to 2.8 s.

### Options that lost, and wrong guesses

| Option | Verdict |
|---|---|
| A reserve of at most 0.2 s before lending, in place of a tenth of the time left | Tried on those twelve readers: 4.0 and 2.2% skipped at -7 and -5 s, against 4.9 and 1.5. The guess was that they lent for want of a margin, and they were simply short |
| Rivals of different owners in different partials | **Not built.** The cover is found without it, so it would only save a shard from adding again, when a reader dies while a partial is being saved. It would cost each rescuer of a zone up to 13 partials for one |
| Four planners that all send at once | Not built. Every node reads all orders, which are largest when a zone is lost |
| A second reading at 0.9 s of whatever is owed, even if it does not fit | Not built. Its thin sample could beat the owner's whole partial |

## `--exact`

Such nodes now run the planner, in a mode that only mends what shards lack. Nothing is lent, rescued or hedged, since nothing is urgent. `RereadTimer`, its two callers and the longer wait at a handover are gone.

- A slow reader's tails are its own to send, so nobody else reads them. `ExactMendingTest` holds one at a twentieth of its core for 25 s, and no event is read twice.
- A merger that waits for all also reports offsets that could not be decoded, since their schema may come. It reports nothing of a window whose partials it has yet to read again.
- A gap is tried three times in any 20 s. That is longer than other mergers wait, so they give up as before.
- A window's last choice of partials is tried first in the next, so that a gap which has been filled stays so.

No run with real processes has aimed at this mending. The trial with a late schema ([EXACT-1](../bugs/publishing/slow-rereads.md)) was not run again, and neither was `--exact` at full size.

## A start under load

This is **still open.** The logs of five starts at full size show three causes.

1. **The first readers to join are given everything.** Three had 400 partitions each, cold, with 7 s of backlog, and skipped at once. Others joined within 2.5 s, but a partition is not handed over in the last 4 s before a close. In two starts 96% of the first window was skipped.
   The brokers had `group.initial.rebalance.delay.ms=0`, as `weir doctor` advises. Kafka's default would have waited for the others, which was not tried.
2. **A window that has ended before its readers join is read as a late one.** Each owner has 8 s for it, and a handover starts that again. That would explain the 25 s of one start.
3. **The longest waits were Kafka's.** In two starts the input was deleted before it was read, and in two others one broker's partitions stood still or input stayed missing. Claims took 2 to 8 s, and one 21 s, while seats moved with each merger that joined.

`StartUnderLoadTest` shows the first with twelve readers that join over 3 s. Letting a reader that skips hand over until 1 s before the close was tried there, and **not kept:**

| The first reader starts, in its window | Skipped of that window | With the early handover | Its cost |
|---|--:|--:|---|
| At 4 s | 30% | 13% | None |
| At 5 s | 69% | 46% | The next skips 0.2% |
| At 7 s | 96% | 83% | The next skips 0.02% |
| At 5 s, a window after the job's first | 72% | 52% | It takes 2,670 ms, against 630 |

The window is useless for ±1% either way. A cure must keep cold readers from skipping until the group has settled, and let the first window be late.

## What remains

1. **Helpers should aim earlier by the time that their saves take** (HELP-1), and new seats should wait until a close is over.
2. START-9, as just said. A new reader still takes 16 s or more to warm up.
3. **A calm reader that dies while it saves a partial.** Mergers wait 0.7 s to hear of a rescue, and a calm reader's comes only at the close. On real processes one such death, at -0.8 s, took 1.15 s from the last partial to merged, against 0.6.
   That shards added the window again is a guess. A node could promise a report in every round while it saves.
4. Readers that nearly all stop at a close still leave its end unread (J-57).
5. `--exact` could lend too, which would let a partition outgrow a core.
