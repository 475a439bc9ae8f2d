# Queries of low priority go through their windows in lanes

Status: current.

## The problem

One position served all queries of low priority, so [a deleted topic stopped billing on another source](../bugs/low-priority/one-source-stopped-all.md). An open transaction did so for as long as it lasted.

## The options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Keep one position, and give a query's window up once its input has been stuck for a while | The others still wait that long, and the stuck query loses a result that would have been exact |
| A position for each set of inputs, on one thread | A read blocks for up to 30 s, and the others with it |
| A publisher for each, with its own transactional id and ledger key | Several transactions are open in the results at once. An upgrade must fence the old id and hand its state to each |
| **A thread and a position for each set of sources and followed tables, behind one writer** | One id, one key and one open transaction, as before |

A lane is named by its inputs and not by its queries, so it keeps its ids when a query is added or renamed. Every commit saves all lanes' positions, and a count of commits says which copy is the latest.
A decision of an earlier release has one position, which becomes that of every lane.

## What it costs

Lanes take turns to write, though small results [share a transaction](../bugs/low-priority/many-lanes-of-short-windows.md). So a long recount of one delays the others' results. A version's lanes share the heap equally, whatever they need.
A lane whose table outgrew the heap waits until [a later version drops that table](../bugs/low-priority/outgrown-table-and-deleted-topic.md).
