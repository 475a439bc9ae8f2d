# Smaller cells: a name's digits go as a number, and one event's value goes once

Status: current. It replaces the bytes of [merging runs](merging-runs.md). The rest of that stands.

## The problem

At full size the close waited 1.0 to 2.4 s for brokers to save partials ([the table](../runs/full-size-after-the-tail.md)). A cell took 18.7 bytes, 11.6 of them its name. The target was half of that or less, at no more CPU on either side.

The producer does not compress partials. `Partial` applies LZ4 itself if a sample shrinks by a quarter, and the large load's runs [shrank by 12%](merging-runs.md). That rule is unchanged.

**Outcome: 6.7 bytes, or 0.36.** Readers are no slower. A merger takes 4 ns more to add a cell, and 14 ns less to fetch it.

## The limit

Bits a cell, for one shard of 24 and one second of a reader's burst: 11,224 cells, of which 26% have more than one event. Each column's entropy is taken alone, from the firehose's traffic.

| Id | Id, if sorted | Region and type | Events | Largest | Sum beyond that | Home | Events at home | All | All, sorted |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 18.5 | 6.9 | 3.0 | 1.6 | 12.6 | 3.7 | 4.9 | 0.2 | 44.5 (5.6 bytes) | 32.9 (4.1 bytes) |

What was built takes 54 bits. The rest is the price of one width for a whole block.

## What was built (`124672638`)

1. **Digits.** Each word of a name is split into a template and the number that its digits spell, in decimal or hex. No field is parsed.
2. **Shapes.** A name's templates get one code together. Only a new shape goes through the dictionaries of words.
3. **Excesses.** Every cell sends its largest event and its home. Only cells of several events send more, in two lists: up to eight events, and the rest.
4. Homes get codes, since a reader's 30 partitions may lie anywhere among 1,200.
5. Columns are packed to the bit, and high bits that do not vary are sent once.

A run's first block decides whether 1, 2 and 4 pay, from how often its words repeat. So a few long ids that come often stay in the dictionary.
**Cells keep their order,** so a merger adds up exactly what it did before, and no recorded result moved. The five steps were built together, and their gains were not measured apart.

## What it gained

A throwaway driver loaded the old and new classes into one JVM, with a node's compiler settings and JDK 25. It gave both the same events in turn, through a real scanner and real mergers.
The machine was a 2.8 GHz Xeon with more busy threads than cores. Times are the thread's CPU, and differ by a third from run to run, so only pairs mean anything.

One reader's burst window has 9.5M events of `zipf,churn,mixed-keys` with 250,000 campaigns, 24 shards, and seven partials. Mergers got forty copies.

| | Before | Now |
|---|--:|--:|
| MB a window, in 2.31M cells | 43.1 | **15.6** |
| MB in the last partial | 2.44 | **0.88** |
| A reader's ms to finish and encode them, in three windows, the first cold | 796, 647, 788 | 688, 568, 597 |
| A merger's ns to parse and add a cell, in eight passes | 88, 76, 81, 61, 64, 62, 59, 74 | 102, 79, 79, 70, 70, 65, 62, 74 |
| Its ns to fetch a cell, with a stock consumer over loopback, in five passes | 24, 25, 22, 23, 24 | 10, 10, 9, 10, 10 |

The last row fetched random records of the two sizes. It comes to 1.2 ns a byte.

`weir bench groups --readers 40 --shards 24 --events 16000000 --groups 250000 --partitions 30 --windows 3` ran once for each build. A row took 568 bytes and then 197, and 2,697 ns to add and then 2,758. An event took 114 ns to send and then 93.

Other traffic has 3M events in four partials, unless it has few groups. The last two columns are the medians of five passes, in ns a cell. Fetching is not in them.

| Traffic | Bytes a cell, before | Now | To encode | To parse and add |
|---|--:|--:|--:|--:|
| The firehose's ids | 18.5 | 6.7 | 55, then 54 | 90, then 94 |
| 63-bit numbers | 33.9 | 12.1 | 65, then 56 | 88, then 102 |
| UUIDs | 54.8 | 25.0 | 87, then 84 | 143, then 140 |
| Eight random letters | 17.9 | 13.7 | 38, then 30 | **56, then 66** |
| Eleven of base 64 | 27.1 | 23.0 | 49, then 50 | **65, then 77** |
| URLs of over 64 bytes, under LZ4 | 24.8 | 21.7 | **28, then 36** | **318, then 340** |
| Seven more measures | 46.4 | 18.4 | 55, then 56 | 185, then 194 |
| 6,560 groups, one shard | 16.1 | 7.3 | 47, then 47 | **110, then 129** |
| The same with UUIDs | 26.0 | 21.4 | | |
| 200 groups, one shard | 14.1 | 9.8 | | |
| 200 groups, 24 shards | 44.7 | 42.5 | | |
| A count of distinct values | 41.3 | 30.5 | | |
| Events are sampled | 18.3 | 7.1 | | |
| Half of the offsets are skipped | 35.0 | 20.5 | | |

**No case has more bytes, but the bold ones cost more CPU than their bytes save.** For a merger that is 5 to 18 ns a cell after fetching, or up to a twelfth.
With 200 groups in 24 shards, the first version took a reader 7 ms a window to finish, against 6. That was not timed again.

## Winning back the merger's time

Decoding went from 7 ns a cell to 16, at best. These are means of the same passes, over the old build's.

| Step | To parse and add |
|---|--:|
| Three short loops for the digits, and two words of a shape at a time (`84390cd30`) | 1.15, and 1.09 in another run |
| Hashing and comparing two words a pass, and nothing else | No gain that showed |
| That, with one product for two words, and constant columns filled by copying | 1.10, where the step before had 1.15 |
| The head's sums are loaded together | 1.06, where the step before had 1.09 |

The writer gained 9 ns from a first pass that only looks words up. Its loop that also appends makes each cell wait for the one before.

## Options that were not built

| Option | Verdict |
|---|---|
| Sorting by name, and sending differences | 1.5 bytes less by the entropy. It needs a sort in the reader, and gains UUIDs a twentieth. It would also change which strata are in the head, and the order of its sums |
| Sorting by size | The same change of order. The lists of excesses cost under 0.2 bytes more (computed) |
| Four bits for each decimal digit | Quicker to decode, but 0.9 bytes more (computed) |
| Entropy coding | At most 1.1 bytes less, for a chain of dependent steps in every cell |
| A dictionary across partials | A partial would no longer stand alone |

**The limit on a partial's size now has a margin.** It goes by the last partial, and a cell of two bytes can be followed by one of twenty. `LargeBatchTest` made a partial too large without it.

## The ticks all stay

| Partials, s before the end, besides the last | MB a window | MB due in the last second | MB in the last partial |
|---|--:|--:|--:|
| 7, 5, 3, 2, 1, 0.4, as today | 15.6 | About 3.9 | 0.88 |
| 6, 2, 1, 0.4 | 13.6 | The same | 0.88 |
| Without 0.4 | 15.3 | About 3.6 | 1.78 |
| Without 1 | 15.1 | About 3.4, of which 2.5 come 0.4 s before the end | 0.88 |

The middle column counts the partial at 1 s, and is computed from the others. No late tick costs over 3% of the bytes, and each halves what the next one carries. The early ones cost 13%, at a time when nothing waits for the brokers.

`weir simulate peak --faults zone,kill --load 0.64 --moments=-5100,-3100,-2100,-1100` ran once with each of three rules for rescues:

| Partials for a rescue | A zone dies: % skipped | One reader dies: ms to the result |
|---|---|---|
| As today | 5.9, 6.8, 5.5, 5.2 | 500, 560, 360, 470 |
| Only in the last 2.5 s | 7.9, 9.1, 5.8, 4.8 | 500, 830, 360, 470 |
| None | 9.3, 7.6, 7.1, 9.6 | 550, 560, 810, 820 |

That is one seed, but it agrees with [the sum that they come from](losing-a-zone-at-peak.md). So they buy something, and `CursorGroup` is unchanged.

## Wrong guesses, and what is left

- *That names must be sorted to halve a cell.* Most of a name's bytes were digits at eight bits each, and four codes where one would do.
- *That encoding is most of a reader's cost for a cell.* It is about a sixth. Walking the table, gathering rows and choosing shards take more.
- **A partial that skipped has only 0.58 of its bytes.** Its blocks' estimates take 14 bytes a cell, as before. Four are a count that mergers could add up from the rest, but that would move results' last digits.
- Sketches, sampled cells and names of over 64 bytes are written as before. Hex in capitals and base 64 stay whole words.
