# The large load at full size, with smaller partials

**The worst window still has 0% of spend on time within ±1%, for a target of 99%.** The close no longer waits for the bytes of partials, and the last build skipped nothing in 16 windows of bursts, on two sets of machines.
But only 4 of those 16 reached a client within 2 s. On the same machines as 12 of them, `62c35477` had 3 of 8, and the new build 2 of 12. [What stands in the way](#what-stands-in-the-way) is the slowest broker's host.

No exact value was wrong in any window that was judged. The three runs took **441 core-hours**, which is the round's total. Benchmarks on the quiet machine took about 50. Each figure is from one run, on shared hosts and a tunnelled network.

## The first run

**Questions,** written before it. Do half the bytes, two replicas and even shards put every window of three bursts on time, where `62c35477` on the same machines does not?
What does an fsync add to a close? If windows are still late, which step has the time, and on which machines? One machine cannot say, since it lacks the slowest of forty readers and twelve brokers.

**The close no longer waits for brokers, but the worst window still had 0% of spend on time within ±1%.** `62c35477` ran two bursts, and then `47cba79e8` ran three, at 37 to 40M events/s.
A client had 3 of the old build's 8 windows of bursts exact within 2 s, and 6 of the new build's 12. No exact value was wrong, in all 28 windows of the new build and those 8 of the old.

| Burst | A client had the last row after, ms |
|---|---|
| Old, 1 | 2,570; 3,490; 2,337; 3,551 |
| Old, 2 | 2,439 with a skip; **1,538; 1,887; 1,470** |
| New, 1 | **1,565;** 2,647 with a skip; 2,220; **1,955** |
| New, 2 | **1,458; 1,609; 1,816; 1,465** |
| New, 3 | 2,533 and 2,833, each with a skip; 2,360; 3,121 with a skip |

The new build's skips were of 0.006 to 0.06%, and left 62 to 84% of spend within ±1%. **It skipped in four windows and the old build in one,** because of where its partitions happened to lie.

### Where the time goes

Times are ms after the window's end, when half, 90% and all of the readers or shards were done. The limits are counted as [before](full-size-on-the-new-path.md#where-the-time-goes).
Cores are a host's mean until 90% were done, in the new build's good window: Weir computing / Weir in the kernel / other work, mostly the tunnel / taken by the host. Disks took 0.01 to 0.03 of a broker's core.

| Step | The limit | Old, a bad window | Old, a good one | New, a good one | New, a bad one | Cores, of 4 | Why the last was last |
|---|--:|--:|--:|--:|--:|---|---|
| Read | 60 | 92 / 319 / 600 | 113 / 325 / 851 | 106 / 346 / 613 | 116 / 440 / 914 | 0.66 / 0.08 / 0.84 / 0.22 | Its host took 1.8 cores. In the bad one, 15 partitions shared one slow link |
| Partials saved | 80 | 1,524 / 1,758 / 1,798 | 356 / 480 / 1,117 | 190 / 479 / 691 | 185 / 687 / 1,037 | 0.64 / 0.07 / 0.85 / 0.22 | The same. In the old bad one, a broker's host took 4.3 of 8 cores |
| Merged | 85 | 1,654 / 1,879 / 2,093 | 1,080 / 1,186 / 1,264 | 767 / 806 / 855 | 1,142 / 1,386 / 1,573 | 0.93 / 0.11 / 0.28 / 0.20 | All wait for that reader. One merger's host took 1.2 to 2.0 cores throughout |
| Written | 290 | 2,235 / 2,682 / 2,952 | 1,346 / 1,547 / 1,613 | 972 / 1,149 / 1,189 | 1,477 / 2,430 / 2,659 | 0.88 / 0.10 / 0.29 / 0.19 | That merger. In the bad one it wrote again, to say `late` |
| Committed | 300 | 2,244 / 2,707 / 2,991 | 1,366 / 1,565 / 1,628 | 984 / 1,172 / 1,197 | 1,492 / 2,446 / 2,683 | The same | The same |
| Parsed | 900 | 2,588 / 3,551 / 3,551 | 1,695 / 1,887 / 1,887 | 1,396 / 1,609 / 1,609 | 1,963 / 2,833 / 2,833 | Not measured | The client's own CPU |

| In a window of a burst | Old | New |
|---|--:|--:|
| A shard's partials, MB on one replica | 55 to 61 | 22 to 24 |
| The same on all replicas | 175 | **46, or 0.26** |
| Copies among them | None | None |
| What a broker sent from -1 to 1.5 s, MB: the mean | 154 to 220 | 54 to 112 |
| From read to saved, for the median reader, ms | 210 to 1,430 | **65 to 125** |
| Cores that a reader computed for | 0.58 to 0.63 | 0.59 to 0.68 |

- **An fsync costs little here.** The job's brokers had their logs on disk, for the first time. A commit took 10 to 20 ms. These disks are virtual, and took 0.3 to 1.4 GB/s of synchronous writes.
- **The sampling record is not worth moving.** A reader's partials were appended about 20 ms after it. To send both at once, a merger would have to learn by some further message that the record is saved.
- Hosts took 0.2 to 0.4 of a reader's four cores as a mean, and 0.2 to 0.7 of a broker's eight.
- Each gateway answered 5,000 totals a second with a median under 1 ms, and a p99 of 1 to 34 ms after its first round.

So the time is now in the tail, and the six bad windows had three causes:

| Windows | Cause | What followed |
|--:|---|---|
| 4 | One reader had 15 partitions on a slow broker, and skipped with half of its core idle | [Even links](../decisions/even-links.md), and [earlier lending](../decisions/a-slow-connection.md) |
| 1, and it delayed most others | The slow merger. It also ran a profiler, as did one that was not slow, and it was last in the old build's windows too | [It gives up its shards](../decisions/the-slowest-merger.md) |
| 1 | A collection of 441 ms stopped a merger, and its standby took two shards over just before their commits | More of its heap is kept free |

## The second run

**Questions,** written before it. With even links, earlier lending, smaller rows and a slow merger's shards moved, is every window of three bursts exact and on time? Do mergers still pause for over 200 ms?

The machines that came were of the older kind, without AVX-512, on which [the eighth run](full-size-after-the-tail.md#8-older-processors) took 6.4 to 19 s and skipped. So `b08fbd8ad` ran only one burst there, of 37 to 38M events/s, and no value was judged.
**Nothing was skipped or missing, and a client had the last rows after 1,787, 2,690, 3,540 and 1,800 ms.** Readers computed for 0.74 of their core. It took 84 core-hours.

- **Slow mergers gave their shards up.** Two were last in calm windows, and had one shard between them by the burst's second close. That shard was then 0.6 s behind all others, since its merger's host took 1.7 cores.
- The longest collection took 197 ms.
- **Help that overlaps is now the largest cost.** In the second window, idle readers began at 0.63 s on what two slow ones still owed. The owners were saved by 0.86 s and their rivals by 0.82 to 1.02, and shards were merged at 1.05 to 1.55 s.
  In the third, a reader stalled for a moment 0.7 s before the close, and was rescued. All owners were saved by 0.73 s, but shards then asked for seven of its partitions again, which were saved by 1.38 s.
  Mergers used about twice their usual CPU in both. That they added the window again is a guess, since nothing logs it.

## The third run

**Question,** written before it. The second run's, on processors like the first run's.

These hosts were busy. They took 0.3 to 0.6 of a reader's four cores in a burst, and the pumps reached only 31 to 35M events/s. `62c35477` ran two bursts, and then `b08fbd8ad` ran three.
All 28 windows of the new build were judged, and five of the old build's eight in bursts. It took 162 core-hours.

| Burst | A client had the last row after, ms |
|---|---|
| Old, 1 | 2,967; **1,559; 1,892;** 4,896 with a skip |
| Old, 2 | 6,524 with a skip; 4,225; **1,964,** not judged; 2,717 |
| New, 1 | 3,519; 2,281; **1,920;** 2,663 |
| New, 2 | 2,809; 4,436; 4,335; 2,057 |
| New, 3 | **1,759;** 2,166; 2,470; 3,977 |

**Every window of the new build's bursts was exact, with all spend within ±1%, and ten of twelve were late.** So were two of its sixteen others, at up to 4.5 s, against seven of the old build's eleven.
The two builds did not meet the same hosts after all. The worst broker's host took 1.6 of its 8 cores during the old build's turn, and another's took 3.1 during the new one's.

| Step | The limit | A good window | A bad one | Cores, of 4, in the bad one | Why the last was last |
|---|--:|--:|--:|---|---|
| Read | 60 | 107 / 193 / 302 | 118 / 243 / 457 | 0.64 / 0.08 / 0.73 / 0.45 | Its host took 1.2 cores |
| Partials saved | 80 | 337 / 387 / 461 | 427 / 554 / 635 | 0.53 / 0.07 / 0.68 / 0.42 | The same. All wait for the slowest broker |
| Merged | 85 | 515 / 575 / 628 | 647 / 706 / 844 | 0.99 / 0.09 / 0.37 / 0.05 | That broker |
| Written | 290 | 743 / 999 / 1,112 | 906 / 1,738 / 2,770 | 0.65 / 0.07 / 0.27 / 0.08 | That broker. The merger was mostly idle |
| Committed | 300 | 755 / 1,021 / 1,208 | 914 / 1,798 / 2,800 | The same | The same |
| Parsed | 900 | 1,026 / 1,759 / 1,759 | 1,226 / 4,436 / 4,436 | Not measured | The client that had the same shard |

| Over the new build's run | The slow broker | The other eleven |
|---|--:|--:|
| Cores that its host took | 3.1 | 0.0 to 0.7 |
| From merged to committed, ms: the median | 677 | 236 to 433 |
| The same, 90% | 1,421 | 384 to 800 |

The higher of the others' figures are probably those of shards that it followed. The median shard was parsed by 2.02 s in every window, and by 1.6 s in eight of the twelve.
The last partial was saved by 0.46 to 1.32 s, against 0.72 to 1.88 s for the old build. A merger's longest collection took 167 ms. Readers computed for 0.47 to 0.55 of their core, against 0.53 to 0.58.

## What stands in the way

1. **One slow broker decides the close.** It leads two shards and follows four, a result waits for all three replicas, and a window is on time only if all 24 shards are. Nothing moves a shard off it.
   A job could elect another leader for its own topics, but that shard's coordinator would stay there, and so would a replica. Spreading shards evenly also means that no broker is left without any. Dedicated cores for these twelve have never been tried.
2. **The slowest reader.** It is done by 0.3 to 1.1 s on a host that takes 1 to 2 of its 4 cores. About 0.9 s more are needed from its save to the client, so anything over 1 s is late.
3. **Help that overlaps,** as in the second run. Rivals are ordered at 0.6 s and saved at about 0.9 s, which is too late to save a long window and soon enough to burden its mergers.
4. **A write that overruns is made again,** to say `late`. That turned about 2.0 s into 2.2 to 3.1.
5. **JSON.** A client needs 0.3 to 0.4 s after a commit even from a sound broker. Blocks were not run at this size.

The aim of twice the limit, committed by 0.6 s and parsed by 1.8, is missed too. The best window of a burst in any run was committed by 1.15 s.

## A tenth of the load

`scripts/large-load-trial --readers 4 --load calm=20 --load burst=40 --load tail=0`, three times in turn on a quiet machine of 32 EPYC vCPUs. Its three brokers for the job's topics have disks, and links of 2,000 Mbit/s. The new build is `05d1281c9`.

| In the four windows of the burst, ms | `62c35477` | New |
|---|---|---|
| The last commit | 946 to 1,361; 911 to 1,027; 808 to 1,036 | 770 to 940; 708 to 878; 722 to 876 |
| The last row parsed | 1,558 to 1,991; 1,524 to 1,666; 1,441 to 1,632 | 1,259 to 1,522; 1,108 to 1,443; 1,099 to 1,447 |
| Cores that a reader computed for | 0.52 to 0.71, on less input; 0.65 to 0.76; 0.67 to 0.74 | 0.65 to 0.69; 0.59 to 0.64; 0.65 to 0.73 |
| What a broker sent from -1 to 1.5 s, MB | 128 to 192 | 76 to 84 |

No window was late. The new build's were judged, and all spend was within ±1%. **The goal of 1 s is missed.** Rows are merged by 0.24 to 0.38 s. Writing them then takes 0.45 to 0.55 s, and a consumer 0.4 to 0.6 s for a shard.
Each of those three brokers takes a third of a million rows and passes them on twice, which is 2.5 times a broker's share at full size. So the links alone need about 0.3 s (computed).
As blocks, one run of `0e155ae9f` had a burst's last rows after 571 to 722 ms. Trials with 16 shards and with no cap were lost, to a busy host and to a fault of the script.

## How to repeat it

The layout is [the seventh run's](full-size-after-the-tail.md), on EPYC processors with AVX-512 and Java 25, with these changes:

- The job's twelve brokers keep their logs on disk, and have `-Xms4g -XX:+AlwaysPreTouch`. Fill every broker's page cache first, which takes 15 s with eight sparse files at once.
- Create `__transaction_state` on those twelve before any node starts, and move the truth's topic to a broker of its own.
- Start a job 40 s before its load, in a new namespace for each build.
- **Judge afterwards,** with `firehose judge --from --until` on five machines, which takes four minutes. The readers and the input's brokers can be given back first. No judge then touches a close, and every window is judged.
- `deploy/hosts/timetable` makes the table from the status topic, `usage` and the clients' output. `firehose partials` weighs the partials.

The first run took 194 core-hours. About 25 of those went on a start script that waited for its own broker. `weir prepare` takes over half a minute on some of these machines, so run it for one build only.

## After a slowdown

The outside cases `collapse/resent_partials`, `collapse/resent_plans` and `history/one_link` held on `bcf8f32a6`, once each, on nine cores. Their controls were not run.
