# A load writes the first chapter of each table's history

Status: current.

## The problem

A copy had no tables, so a loaded job [joined old events to today's rows](../bugs/moves/restore-joins-later-rows.md) and [lost rows whose records had expired](../bugs/moves/restore-drops-kept-rows.md). Both were called exact.
The usual move must stay exact, though: the operator fills a new topic with the same rows, and events come between the load and the nodes' start.

## Options

These were judged from the code, and only the last was built.

| Option | Why it lost or won |
|---|---|
| Mark the table as having had a history | Every pane before the nodes' first copy loses its rows, in every move. Expired rows are still lost |
| Copy the whole history topic | Nine days of chapters, for panes whose input stays behind |
| Save rows and offsets, and let nodes take a new topic for one that was made again | A topic that went unwatched makes every row unknown until the nodes' start. Taken as watched, a changed row is dated by when the operator filled the topic, which can be long after the change |
| **Save rows and offsets, and let the load compare them with a new topic** | Only rows that differ are unknown, and only until the load. Nodes need no new rule: they see a history and an outage |

## The rules

- On the same topic, the saved rows and offsets are the chapter.
- On another, a key whose row differs, or that has another value in a record stamped after the save, is unknown until the load. So are its join keys before and after.
- A saved row that the new topic lacks may have been deleted, or only not copied. Keeping it and dropping it could each bill wrongly, so it is unknown until its key is written.
- With no saved rows, brokers' stamps show which keys have no record since the save. Producers' stamps show nothing. A gap in the offsets may hide a deleted row.

A row that changed and changed back on the old cluster alone cannot be seen. That time is in doubt until the operator accepts it.
