# One job format runs

Status: current. It replaces the section on formats in [changing a job](changing-a-job.md).

## The problem

A job kept the format in which it began until an operator raised it, so that old and new nodes could share a window. Every build
therefore had to write all earlier formats. A review counted about 130 files that knew of older builds, and over 30 that asked
`isBeforeFormat4`. Partials, plans, decisions and the estimator were about to be replaced, and each would have had to run twice.
It also kept bugs alive: a job that nobody raised went on hiding uncertain cuts.

## The choice

The first new reader or merger adds a version in the newest format, from the end of the newest published window. That is the
ordinary change of a job: one transaction that writes the manifest and seals the old ledgers. So it needed no new protocol, and a
kill leaves all or nothing. Every release already exits when the next version has a format that it cannot read.

Windows that an old version still owes (a backlog, a shard that was behind, a change that had not begun) are published by new
nodes under that version's number. Its partials and plans get another id (`JobManifest.idIn`), and its checkpoints another form,
so the old ones are passed over like another job's, and the input is read again.

## Options that lost

These were judged from the code, and none was built.

| Option | Why not |
|---|---|
| A command, `weir migrate`, with all nodes stopped | An operator who follows the old docs and replaces nodes in turn would get nodes that refuse to start |
| New nodes wait until no old node runs | One forgotten old node then carries the whole job for ever. A rolling update that waits for a node to work never ends |
| New nodes wait until they outnumber the old | It halves the worst shortage of CPU, but needs a node that is ready and idle, and has the same trap for scripts |
| The new version begins at the *oldest* unpublished window, and inherits the ledgers | This was the first plan, since no old version would ever run. But windows after that point would belong to two versions, shard by shard. The composer takes only panes of the version that holds at their time, and gateways file results by the writer's version. Both would have lost those windows |
| Rewrite each stored text into today's dialect | A job file cannot say "one validity for all queries" or "count UTF-16 units", and adding such settings for users is worse than hiding them |

The price of upgrading at once is that, in a rolling upgrade, one new node has all the work until the others are replaced.
A node that is only a gateway starts no upgrade, since it would stop every reader and replace none.

## What it cost under load

`scripts/upgrade-trial` replaced three nodes of `cf026fb1`, of 0.3 CPU each, at 8,000 events/s with bursts to about 100,000. The
machine was shared and crowded. One old node was frozen through the upgrade, and one left running.

| | |
|---|---|
| From the commit until the running old node gave up | 35 ms |
| Windows, over the whole run | 51, none absent or repeated. The bill across the upgrade was that of the log |
| The window that was open at the upgrade | Published 2.3 s after its end, marked late. One cold node decoded 19% of it, and its median bound was ±520% until its recount |
| The next window | On time, with an exact median row |

A second run, in event time (`--example yahoo`), had 73 windows, none absent. The one that was open at the upgrade came after 10.7 s.
Its bills were the old build's. One check failed: a past total's `events_late` rose from 25,154 to 62,493 in the minutes after it
was noted, while a recount still found 25,154. That figure is an upper bound from results' rough ages, so later windows may
simply have added to it. Whether the old gateway would have said the same by then was not tried.

## Stored texts

`JobFileRules` was an ordered enum of formats. It is now a set of `JobTrait`s, each of which names one behaviour, and only
`StoredFormats` knows which format has which. Of the old branches:

- About 25 existed only so that old nodes could read a record, or replay could repeat an old result. They are gone.
- Those that are the job's *meaning* pass to the upgraded version, in its manifest.
- Those that are *bugs*, such as a quotient rounded in each event, stay only on the old version, so that its sums still open.
- A text is first read with today's checks. Only if they refuse it is it `UNCHECKED`, so a new check needs no new format.

The hope was to delete the parser's old branches too. That failed: a stored text must still give the sums under which its rollups
were saved, and a recount of an old window must give its old bill. The parser also still notes the constructs that earlier builds
misread. Finding those from the text alone would have flagged right bills, such as any with both `IS NULL` and a division.

So this change by itself made the product longer, by about 350 lines: 760 went, and the upgrade and the traits took 1,120. The
saving is in what it lets others delete, such as old slices, old methods and the search for misread rows.

## What else went

- The composer changed its transactional id between panes, since format 3 used another. Now a starting node fences the former ids.
- The ledger of a job of format 2 was rebuilt by reading its results back. The upgrade now only checks that, and refuses.

## What went wrong

The first build read the job topic straight after its commit, before the marker had arrived, and took that for a rival's attempt.
It rested for up to 10 s, with all old nodes already gone. The rest now begins at half a second.

## Format 7

The first upgrade from format 6 needed three things that earlier ones had not. A version of format 6 may have kept traits, which its format does not imply.
Its checkpoints have the same form as today's, so they are told apart by the id that its partials have too (`JobManifest.workId`).
And it may run where nodes can create no topic, so [an upgrade can share topics](../bugs/moves/upgrade-with-printed-topics.md).
`format-6-day` and `format-6-backlog` were recorded by `62c35477`.
