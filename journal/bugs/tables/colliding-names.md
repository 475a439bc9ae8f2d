# Campaign ids with one hash code stopped all results (PACING-1)

Found by the independent review of `b3d01f95`.

**How it showed.** One window of 30,000 valid ids built of `Aa` and `BB` had no result a minute later, nor had any window after it,
and `/healthz` gave 200. As many other ids took 0.9 s. With the mergers mended, the gateway took 10.5 s, and a bill did not end.

**Cause.** Tables of names went by `String.hashCode` or its like, which anyone can make collide. A `HashMap` keeps colliding keys in a
tree only if they are of one comparable class, which lists and buffers are not. `WeakHashMap` and `Set.copyOf` never do.

**Fix.** Every table of names from the input in a node or a bill is now a tree where names collide, or has a seed that no producer knows.

| Table | Now |
|---|---|
| Groups, strata and a breakdown's labels | `GroupKey`, `Stratum` and `BreakdownLabel` are comparable. Their hash codes are unchanged, since the ledger stores one |
| Maps by lists, in breakdowns, the composer and bills | `GroupMap`, which makes each key a `GroupKey` |
| A bill's groups | A comparable key |
| The gateway's `GroupInterner` | A 64-bit hash with a random seed |
| A reader's `CellHashTable` | The job's seed, in recounts too, and a mix that folds the whole product. With the low half alone, a flipped top bit can be undone by the next word under any seed |

`weir verify` was left with plain maps at first. It now uses `GroupKey` and `GroupMap` too, which only hold names and compute nothing.
An audit of six windows of 20,000 such names was stopped after 120 s, and now takes no longer than one of other names: 21 s on crowded cores.

**Cost.** Each mix of a reader's hash has one more multiplication. No format changed.

**Tests.** `ExtremeInputTest`, `GroupInternerTest`, `CellHashTableTest` and `AuditTest.judgesNamesWithOneHashCode`.

**Found later.** Callers choose names too. Streams share a rendered event by their filter, so thousands of filters with one hash code
were searched one by one for every window. `GroupFilter` is now comparable, which `GroupFilterTest` shows. Its hash code takes no seed,
since it decides where a long total is cut, and two gateways must round alike.
