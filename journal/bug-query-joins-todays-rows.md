# `weir query` joined today's rows to the past (J-11)

Found by an audit of the limits that the documents stated.

**How it showed.** After a campaign had moved, a query gave all its spend to the new advertiser, where the bill divided it.

**Cause.** The query read only the present rows of a followed table.

**Fix.** It takes each pane's rows from the history that a job in its namespace keeps of that table. In event time the panes are the query's own, as they would be in a job with that SQL.
Where there is no history it still takes the present rows, and says so. Compaction has removed the others.

**Tests.** `FollowedTableIT.aQueryJoinsTheRows…`.
