# A loaded job joined old events to today's rows (MOVE-1)

Found by an independent test, the outside case `moves/restore_joins_later_rows`.

**How it showed.** A job was saved. 1,000 events came for alice's campaign, and 15 s later its row was given to bob. After a remove, a load and `weir accept`, totals and the bill gave bob exactly 1,000.

**Cause.** The copy had nothing of the table. The loaded job's first copy of the topic was taken to hold for all earlier panes, as a new job's is.

**Fix.** The copy has each followed table's rows and offsets at the save's time, and the load writes the first chapter of its history (`TableAtMove`). A row that cannot be known is unknown, so its events are invalid.
[The decision](../../decisions/tables-in-a-move.md) has the rules and the options.

**Cost.** A copy grows by the table's rows, and a save and a load need the heap for them. A load now needs each table's topic, and reads it if it is another. With a copy from 0.3.0 and a topic that producers stamp, all joined events from the save until the load are invalid.

**Tests.** `TableAtMoveTest`, and `StoredJobsIT.aCopyThatFormat6Saved…` with a copy that 0.3.0 made.
