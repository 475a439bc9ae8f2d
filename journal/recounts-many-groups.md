# Recounts and bills with many groups

## The problem

At 250,000 groups on 400 partitions no recount had finished in 100 s, and `weir recount` had spent 78 s of 85 in the collector at a million.
The suspects were a new table for each partition, and one thread and one transaction for all shards.

## Nodes' recounts

Measured again once readers and mergers had flat columns, recounts finished with no change of their own. One node with default flags, on four crowded
cores at 50,000 events/s, recounted all three windows that needed it, 18 to 25 s after their ends, with every row right. Each took 1 to 2 s of the
coordinator's CPU. So the guess was wrong, and a recount stays one transaction, which keeps its shards and the backlog consistent.

| Option | Result |
|---|---|
| A scan takes over the tables of the last partition | Chosen. 1,082 to 1,142 ns an event became 966 to 1,023, with partials of the same size (40 partitions of 10,000 Zipf events, three alternate runs) |
| One partial for several partitions | Not built. It is used whole or not at all, so a node that helps with one partition would void another's work |
| Seeking past the JSON rows that a block covers | Not built. A seek discards the consumer's buffer, and then waits behind its long poll of the ledger |

With that, a reader and a merger at 200,000 events/s recounted five windows in a row, each within 22 s of its end and with every row right (one run).

The coordinator still unpacked every JSON row, at 1.8 µs a row. It [no longer does](one-reader-one-scan.md#following-results-for-recounts): seeking works once results have a consumer apart from the ledger's.

## `weir recount`

With its totals in columns, it already billed a million groups on four threads in its 1 GB. But each of up to 16 threads had a table of all
groups. A thread now hands its totals over at 131,072 groups, and the heap may grow to half of the machine.
Three million events in a million groups took 32.5 s of CPU against 34.4, with the same CSV (one run each). So that is no gain in speed; it only lifts the limit on memory.
