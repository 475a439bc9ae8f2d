# Every source waited for a table that could not be read (J-38)

Found by a review of the documents against the promises.

**How it showed.** While a table's topic was down, a query of another source missed all its input.

**Cause.** Each source's decoder computed every field of the job, so one gate held all readers.

**Fix.** From format 5, a source waits only for the tables that its own queries read. Earlier formats keep the wait, so that their sampling can be replayed.

**What is left.** A query still waits with the others of its source. Input is read or missing by partition, not by query.

**Test.** `TableReadyGateTest`.

## An attempt at what is left, which failed

In b178b69bf, a reader waits only for a table that all of its source's queries join. Without any other it decodes anyway, and the join fails as it does on a bad row.
One node ran it with a table that had outgrown its heap, and one event.

| Query | Result | Bill |
|---|---|---|
| Joins nothing | Exact, after 0.09 s | Right |
| Joins the table | No rows, and `invalid_input` | Refused, with the advice to accept invalid input |

So the first is freed, and the second is worse off than today, when it is `missing_input` and is recounted. By a reading of the code, such a window is owed no recount,
one whose unjoined events are within the tolerance would be called exact, and replay would find the rows and differ. It was taken back.

A fix needs three things on the main path: a count for each query, in partials, of events that were read without rows; mergers that treat it as missing input of that query alone, and owe a recount;
and a record of those offsets for replay. Until then, a query that joins at `priority: low` holds up no other.

After that run's node was started again with 1 GB of heap, the pane was still unsettled 20 s later. That was not traced.
