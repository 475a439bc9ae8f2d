# A gateway sorts on all its cores, and leaves inexact windows unmerged

Status: current.

## The problem

[At full size](../runs/full-size-on-the-new-path.md) a stream had its window seconds after the commit, and after an inexact window totals took up to 10 s or were refused.
The aims are 0.3 s from the commit to a stream, 0.5 s to a bot, 1 s to an alert, and a p99 of 50 ms at 10,000 totals a second.

`weir bench gateway-burst` shows the same with no readers or mergers. It publishes 1.6 million rows in 24 shards through a merger's own writer, with recounts.
It checks every total, streamed window, budget and alert against the formula that made the rows. No run had a wrong one.

**The limit.** A row must be decoded, sorted and packed, which is about 250 ns, so 0.4 s of CPU a window. Only the sorting must wait for a shard's last row, so four cores could be done 30 ms after it.
A total must search each shard of each table that it spans, and read about 6 rows of each. With one cache miss for a search and one for a column, that is about 10 µs for an inexact window.

## What it was

- **One thread did everything.** It made three objects for each row, sorted pages, and merged them. Then it merged the window into its quarter, which for an inexact one rewrites 1.4 GB. Five seconds of that, and the gateway is `catching_up`.
- **A total merged its unmerged rows through the machinery for whole tables,** for each shard and certainty.
- **A recount merged every other inexact window again,** and began afresh if a new window came meanwhile.
- **A stream's delay was that thread's.** Writing to 1,000 subscribers takes about 50 ms.

## Each step

The gateway had four cores, and the broker, the publisher and the clients four more, on a machine with a load of 100 to 300. Each row is one run, with 500 streams and 5,000 totals a second.
Times are ms from a window's last commit to the last receipt, without a gateway's first window. In the first two rows the publisher could also use the gateway's cores.

| Build | Stream, exact | Stream, inexact | Bot | Alert | Totals refused |
|---|--:|--:|--:|--:|--:|
| `23395602`, no disk | 2,552-3,136 | 3,529-8,192 | | | 99,537 of 700,000 |
| Columns are sorted, on all cores. Merges have their own thread, and totals add their own rows (`b44e09ae`) | 881-1,071 | 1,478-2,072 | | | 0 |
| A column at a time, a guide to names, and a worker for each core (`0fb289f6`) | 332-709 | 149-183 | 309-882 | 918-1,100 | 0 |
| Fetching goes on during a sort, and budgets are screened in one walk (`fc3497bf`) | 79-277 | 117-137 | 154-514 | 472-734 | 0 |

- **Sorting.** Blocks keep their columns, and only longs of five bytes of a name and its number are sorted. Gathering a page of every column at a time was 35% of that work, and scattering a whole column at a time is 6%.
- **The wrong guess was the network.** With the sort on other threads, streams still took 0.3 to 0.7 s, which looked like 4 MB fetches from one broker. The recording showed the fetching thread parked for 0.6 s a window, at each commit marker, until that shard was sorted.
- **Inexact windows wait.** One takes 135 bytes a row, and its rollup about 700, and a recount usually replaces it. So up to eight large ones stay unmerged for up to two quarters, and no sums are saved meanwhile, for up to five minutes.
  A total adds their rows in the order of a merge, so its digits are the same. The price is about 40 µs a total for each.
- **Searches** were half of a total, and a word for every 64th name made them a third.
- **One caller had two workers,** whatever the cores. It now has one less than the cores, and at most seven.
- **Alerts.** 250,000 searches in each of 24 shards took 0.55 s. Dense names are now matched in one walk.
- **Warming up.** A new gateway of a large job answers 40,000 totals to itself, for up to 10 s, before `/readyz` passes (`307f7557`). Its gain was not measured alone, and it does not cover HTTP, reading a window or a first inexact one.
- **Sorting on half the cores,** to leave the rest to totals, was no better in one run: a p99 of 263 to 1,040 ms, against 12 to 868. It was not kept.

The tool's own clients share a process with its publisher, whose pauses and threads they then report: 80 to 87 ms in exact windows, where `firehose visitors` on a core of its own saw 12 to 23.
So the figures for totals below are from `visitors`, while the tool checks 160 a second.

## Where it stands

`weir bench gateway-burst --gateway-cpus 24-27 --past 2 --windows eeeeessee --subscribers 500 --bots 300 --reads 160`, with `-Xms4g -Xmx8g` and a disk, beside `weir firehose visitors --subscribers 0 --totals 5000` from the moment that `/readyz` passed.
Every campaign has a budget. The runs were new, old, new, so there are two of one and one of the other, and not three of each. Each figure is the slowest receipt of a window, or the p99 of ten seconds, in ms.

| | Aim | `23395602` | Now | And again |
|---|--:|--:|--:|--:|
| A stream, from the commit | 300 | 2,006-6,355 | 85-157 | 78-130 |
| A bot's `left`, while all is exact | 500 | 2,087-2,761 | 133-252 | 130-280 |
| The same once some windows are inexact | 500 | 2,730-6,606 | 333-**563** | 386-**539** |
| An alert, in exact windows | 1,000 | 2,901-3,447 | 519-702 | 534-886 |
| Totals, in the first ten seconds | 50 | 812 | 34 | **150** |
| Later, while all is exact | 50 | 22-71 | 3-9 | 4-16 |
| With one or two inexact windows | 50 | 373-430, and 26,754 refused | **254-503** | **328-484** |

The new build has a Bloom filter of each table's campaigns too (`47b2397c`), which spares most searches. This is what it gains at 10,000 totals a second, with 1,000 streams and no bots, in one run each:

| p99 of totals, ms | The first ten seconds | Exact windows | One or two inexact | Slowest stream |
|---|--:|--:|--:|--:|
| Without it | 391 | 12-23 | 529-868 | 222 |
| With it | **96** | 5-22 | **185-353** | 202 |

**So streams and alerts meet their aims, bots miss theirs by a tenth at the first inexact window, and totals miss theirs.** The slowest totals of inexact windows are about as slow as the bots, whose 300 steps share their queue, since all were one caller.
A gateway that is ready before the job's first window has nothing to warm up on. That window took 0.4 to 0.7 s to a stream, 0.8 to 1.0 s to a bot and 1.6 to 2.1 s to an alert, and totals had a p99 of 1.0 to 1.7 s.
With the default heap of 1 GB and a disk, streams took 86 to 245 ms through four inexact windows, and nothing was refused.

## What to do next

1. **Totals over inexact windows.** An inexact row lies in 15 columns, so it costs as many cache misses, and each total works out its terms and unpacks its replicates again. Keep such windows by row, and a cache of each asked campaign's sums so far.
2. Store replicates as floats, rounded at each term so that gateways still agree. That would take about a third off an inexact rollup.
3. Give a gateway with no disk one budget for all its tables, and more than a quarter of the heap.
4. Rehearse through the HTTP port, and with an inexact window.
5. `GatewayIT.twoGatewaysAgreeOnTotalsThatHoldTheTruthOfAnOverloadedLog` assumes that its starved node finishes no recount. Of four runs on a crowded machine two passed, one timed out with its broker out of reach,
   and in one a recount came between its questions to the two gateways. It was not changed. It should compare answers with equal counts of recounts.
6. Not measured: more than four unmerged windows on disk, the merge after eight, a quarter's end in a burst, budgets over an open window, and any of this on more than four cores.
