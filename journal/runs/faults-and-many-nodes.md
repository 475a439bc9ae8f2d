# What breaks at the limits?

**A thousand nodes no longer collapse, but are mostly late. Of the other five cases, four met their target, and one did so with 12 readers and not with 24.** No judged exact value was wrong, and no judged window missed input.
Each figure is from one run, on shared hosts and a tunnelled network. The five runs took 433 core-hours, so **the round's total is 874 of 900.** No more was spent on benchmarks.

| Case | At `62c35477` | Now | Target |
|---|---|---|---|
| A thousand nodes, 8M events/s | Shards after 80 to 105 s, or never | All whole, after 0.9 to 4.9 s. 4 of 22 on time | **Missed:** all on time |
| A zone's nodes die in a burst | 4.9 to 25 s, input missing | One late, at 2.1 s. All exact | Met |
| A broker dies, with three replicas | Three of five late | One late for each of two deaths, at 2.4 and 2.3 s | Met here. [Not for a stock controller](a-dead-broker.md) |
| A job starts under load | 30 to 70 s | 8.2 s, and the second exact in 0.9 s | Met |
| 12 readers | 5.8 to 10.2 s | 1.7 to 1.8 s, flagged | Met at the commit |
| 24 readers | 8.0 to 10.5 s | 1.7 to 4.4 s, and three of four late | **Missed** |
| Low priority, 8M events/s | Falls behind in silence | Falls behind, and says so | Met in part: see the fourth run |

Small fixes followed these runs, so none ran on the very last build. Those are times of the last commit. **The third run's clients were stopped before they printed,** so it has no time for parsing, which added 0.2 to 0.4 s in other runs. With that, its windows of 12 readers would be at the deadline or just past it.

## The first run (`d2e01027d`, 67 core-hours)

**Questions,** written before it. With a third of the large load and all of its groups, where does the time go when a job starts under load, when a zone's nodes die in a burst, and when readers must skip?
Then, at 8M events/s, are 250 nodes on time, and which cost grows with their number? One machine holds neither 24 shards with their own cores nor 250 JVMs, and the earlier runs kept no profile.

Fifteen readers had 450 partitions and 14M events/s. The first window took 4.2 s, and the second was on time. A zone's death made three late, at 4.9, 3.3 and 2.3 s, as [standbys fenced late writes](../decisions/seats-wait-for-the-close.md).
Four readers that skipped 58% were parsed after 1.9 to 3.4 s, since [their rows were heavy](../decisions/coarse-rows.md).

Then 243 idle readers, 27 to a host, met the load all at once. Their compilers filled every core for half a minute, so they skipped and were rescued. Shards came up to 37 s late and missed input, and were on time again once the load had ended, after 70 s.
Warm, they took 1.5 to 4.7 s. In the profiles, choosing among partials cost a merger as much as adding them.

## The second run (`8263fb471`, 70 core-hours)

**Question,** written before it. With rivals chosen group by group, do a thousand nodes that join under 8M events/s publish every window whole and on time, and if not, which step has the time?

Most took 2 to 4 s, many missed input, and two took 25 and 27 s. [One starved host](../bugs/reading/one-starved-host-among-many.md) had the last reader of nearly every close. Choosing among partials had left the profile. No value was judged.

## The third run (`37cf18172`, 119 core-hours)

**Questions,** written before it. At full size and after the changes: is a job that starts under load on time from its second window? What does a zone's death in a burst cost? Are 24 and 12 readers on time?
A third of the load has a third of the partials, and few readers to be slow.

The nodes started 3 s into a calm load of 8M events/s. Bursts reached 33 to 37M. Thirty of the 32 windows were judged, and the truth was inside 99.8% or more of the inexact bounds.

| Readers, and what happens | The last commit, s | Decoded | Spend within ±1% |
|---|---|--:|--:|
| 40, the first two windows | **8.2,** 0.9 | 19%, 100% | 0%, 100% |
| 40, a burst | 1.8, 1.3, 1.7, 1.3 | 100% | 100% |
| 13 readers and 3 mergers die after the first window of a burst | 1.0, **2.1,** 1.6, 1.7 | 100% | 100% |
| 24, a burst | **2.6,** 1.7, **3.0, 4.4** | 100%, and 88% in the last | 100%, and 36% |
| Half of those die as the burst ends | **5.4,** 1.2 | 100% | 100% |
| 12, a burst | 1.7, 1.8, 1.7, 1.8 | 34 to 39% | 22 to 27% |

The burst with no fault was exact and committed in time throughout. It is one burst, with no gateways and no client's time, so it does not show that the main target is met.
With 24 readers, the two late exact windows were two shards' of one merger, whose host took 1.5 of its 2 cores. The first to skip was late in most shards, which waited until 1.2 s for a second reading. That wait has since been shortened, and was not run again.

Times are ms after the window's end, when half, 90% and all were done. The limits are [as before](full-size-with-smaller-partials.md#where-the-time-goes). Cores are Weir computing, Weir in the kernel, other work and the host's take, of 4, in the zone's window.

| Step | The limit | No fault | A zone has died | 12 readers | Cores | Why the last was last, after the zone's death |
|---|--:|--:|--:|--:|---|---|
| Read | 60 | 107 / 215 / 616 | 222 / 536 / 823 | 309 / 345 / 434 | 0.94 / 0.10 / 1.00 / 0.14 | Its one core was full |
| Partials saved | 80 | 224 / 373 / 742 | 349 / 679 / 881 | 591 / 666 / 741 | 0.93 / 0.10 / 1.02 / 0.14 | The same |
| Merged | 85 | 823 / 872 / 934 | 1,120 / 1,421 / 1,682 | 943 / 1,167 / 1,259 | 1.13 / 0.10 / 0.25 / 0.28 | Its host took a core, and it ran a profiler |
| Committed | 300 | 1,213 / 1,526 / 1,661 | 1,453 / 1,864 / 2,081 | 1,342 / 1,622 / 1,832 | 1.03 / 0.09 / 0.25 / 0.27 | The same |

## The fourth run (`a61340773`, 104 core-hours)

**Questions,** written before it. Does a broker's death cost one window when the input has three replicas and the job 24 shards on many brokers? Do `check` and `status` say that a query of low priority cannot keep up with 8M events/s, and is pacing on time beside it?
Are a thousand nodes whole and on time, now that starved readers give up their partitions?

**Brokers.** Twelve readers had 1.3M events/s in 450 partitions of three replicas, on 15 brokers with the timeouts of `weir kafka`. One of those was killed 0.5 s before a close, and later one of the job's nine. Each was started again after 15 s.
Those two windows were parsed after 2.6 and 2.5 s, and the other eleven by 1.4 s. None missed input. Three could not be compared with the truth, since a send had failed.

**Low priority.** Pacing was parsed by 1.5 s in all seven windows. The node warned after 40 s that the query was losing ground, in its log and in the status topic.
`weir check` printed its limit of 400,000 groups, and then **ran out of memory** on its sample of 1,200 partitions, which is since fixed and was tried on one broker. `weir status` printed nothing in the 15 s that it was given, on the same machine. `unique` was not run.

**The thousand was lost to a fault of ours.** The earlier topics were still there, and the input's 15 brokers died of a full disk. That cost about 55 core-hours, and showed two things:

- No node had any work for the first minute, though the brokers were sound for at least half of it. Mergers and readers had started together, and ten more joined each second. Probably each join restarted the rebalance before a cold leader had finished it. With the mergers 15 s ahead, as in the other runs, that did not happen.
- With 15 of 25 brokers dead, five of the job's nine ran out of their 20,000 descriptors and died too. In calm, each has up to 9,000 connections from a thousand nodes.

## The fifth run (`a61340773`, 73 core-hours)

**Question,** written before it. The fourth run's last, which a fault of ours left unanswered.

Eight mergers started first. Then 992 readers joined over two and a half minutes, 31 to a host of eight cores, under 8M events/s on 15 brokers. The last 22 windows were judged. **None missed input, and the slowest took 4.9 s.**

| Windows | Parsed after, s | Late, by their marks and commits | Why |
|---|---|--:|---|
| 15, while readers joined and just after | 2.5 to 5.2 | 15 | Hosts had no idle CPU. Cold readers on one never finished, and [others took over](../bugs/reading/one-starved-host-among-many.md) only once the window was late. Mergers then added most windows up again |
| 7, once 19 of that host's readers had given up their partitions | 1.2 to 3.4 | 3 | In one, two of those 19 were chosen as helpers. That is since fixed, but was not run. The other two were not traced |

In a good window, readers were done by 0.10 / 0.16 s (90% / all), saved by 0.36 / 0.41, and shards committed by 0.95 / 1.0.
A reader's close takes about 50 ms of CPU, so 31 on eight cores need 0.2 s or more by computation. Machines of their own would not have that.

## What stands in the way

1. **A calm reader that reports but crawls gets no rival at 0.6 s,** since only busy ones do, and a rival would be saved at about 1.1 s. Using the rule for late windows from 0.6 s is the next thing to try. It needs a run, since help that overlaps has cost more than it saved before.
2. **Adding a window up again** when one of 3,500 partials gives way. Sums cannot be taken apart.
3. **One slow host decides a close,** whether it has a reader, a merger or a broker. Slow readers and mergers give their work up, but only after some windows.

## How to repeat it

The layout is [the same as before](full-size-with-smaller-partials.md#how-to-repeat-it), without gateways. The smaller one has 15 brokers for the input and 9 for the job. Start many readers with `WEIR_JAVA_OPTS='-Xms128m -Xmx700m -Xmn48m'`, one on each host every 3.5 s.
Wait for `firehose client` to print before stopping anything, give the judge `--jobs`, and delete a topic in memory before making the next.
