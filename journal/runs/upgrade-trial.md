# Upgrading a running `a85f4f5d`

**Problem.** `StoredJobsIT` opens what an old build stored, and `scripts/change-trial upgrade` verifies results while nodes roll forward and back. Neither has the old build's clients, nor compares an answer from before with the same answer after.

`scripts/upgrade-trial OLD_CHECKOUT` takes the nodes, Kafka, the load, the job files, the bot and the manual's `curl` lines from the old checkout, so nothing that it compares with is of our choosing now.
It shares its processes and judges with `change-trial` (`scripts/trial`). It notes six answers and a bill for a past range, follows the changelog's steps, and asks every gateway again after each node is replaced,
and after the format is raised. Three bots, three resuming streams and an export run throughout.

## Runs

Three nodes of 0.3 cores and one broker, all on three cores of a shared machine. The second and third runs shared those cores with each other, and the fourth with fault tests.

| Flags | Load, events/s | Windows | Lost or repeated | Marked late | Past totals and bills |
|---|---|---|---|---|---|
| None, at `37af383ce` | 24,000, with bursts of 120,000 for 15 s | 24 | 0 | 1, at the old build's start | The same |
| `--stamps CreateTime` | 8,000, with bursts of 560,000 for 2 s | 44 | 0 | 1 at the start, and 2 just after the last node was stopped | The same |
| `--example yahoo` | The same. The generator lagged, so 62,038 events came too late | 32 | 0 | 3, at the start | **Changed**; see below |
| `--example yahoo`, after the fixes | The same, with no late events | 28 | 0 | 1, at the start | The same |

In all four the old job files passed the new `check`, the old bots went on bidding, `verify` passed, replay gave the same records, and the two builds exported each record once. In the two with the pacing job, the manual's calls kept every member.
The two late windows of the second run took 2.1 and 3.7 s. The first was a burst on a node that had just started. In the other a merger's commit failed while two bills were starting on the same cores. Neither was studied further.

## What it found

| Finding | Cause | Now |
|---|---|---|
| `weir bill` refused a range for 31,932 late events. Both builds' `recount` printed it, and the new one found 128 | Results before format 4 do not give late events' times, so all later ones count against the range | For a range that begins before format 4, `bill` reads the input before it refuses for that. Checked on an old node's results with 3,000 planted late events: the window before them bills as it did, and their own is refused |
| Past totals that were exact became degraded, with a larger `high`. `low` and `estimate` stayed | The same. A gateway reads no input, so it cannot know better | A [limit](../../docs/concepts/limits.md#totals), and a sentence in the changelog. The trial allows that change only in a total that is flagged for it |
| Every gateway logged a warning when the format was raised | It registered the audit's gauges again | Fixed |

Reading the input before every refusal of `bill` would be one rule in place of two. It was not chosen, since each true refusal would then cost a scan.

## Wrong guesses

The first load was meant to overload nodes of 0.3 cores, and only 2 of its 24 windows were estimates. With 0.1 cores, 12 of 30 were, but the old build recounted none in four minutes, so there was never a final total to compare.
A short burst just before a close gives some estimates and leaves CPU for recounts. How many depends on the machine, so the trial prints their number.

Not tried: several brokers, a fault during the upgrade, tokens, and invalid events.

## From format 6 to 7

The trial replaced three nodes of `62c35477` on three shared cores, with one old node frozen through the upgrade and one left running. It ran once.
None of 31 windows was absent or repeated. The two that began at the upgrade were late by 1.7 s and 0.5 s, and were estimates until their recounts.
Past totals and bills stayed as they were, the bill across the upgrade was the log's, and the two builds exported each of 2,623 records once.

The three checks of the bot failed from before the upgrade on: the trial gave that release's bot a group, where it takes a budget. The trial now leaves such a bot out.
