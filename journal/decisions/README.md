# Decisions

`scripts/journal-index` writes this page.

## Current

- [A large merger's heap is grown and touched between closes](a-mergers-heap.md)
- [Should a cursor that skips keep time in reserve?](a-reserve-for-the-windows-end.md)
- [What belongs in the manual, the demo and a release?](a-short-manual.md)
- [What should one slow connection cost a window?](a-slow-connection.md)
- [What widened a small node's bounds in a burst?](a-small-node-in-a-burst.md)
- [What must stop growing before a thousand nodes are run?](a-thousand-nodes.md)
- [Results as blocks of columns](blocks-of-columns.md)
- [The example bot tests a silence with a few bids](bot-tests-a-silence.md)
- [A breakdown adds up certain events by its own groups](breakdown-tables.md)
- [A budget's table has a history, made by the code that joins use](budget-tables.md)
- [Budgets are totals set against a table, in the gateway](budgets.md)
- [Changing a running job, and upgrading it](changing-a-job.md)
- [The clock ends reading](clock-ends-reading.md)
- [How many digits should an extrapolated row have?](coarse-rows.md)
- [Composing windows of panes](composing.md)
- [What uncertain cuts cost a query with `unique`](copies-in-doubt.md)
- [What mends an exact answer that turns out to be short?](corrections.md)
- [How is a table's change dated when it is copied late?](dating-a-tables-changes.md)
- [The default number of shards follows the groups](default-shards.md)
- [Who deletes old results?](deleting-what-is-saved.md)
- [The engine's shape](engine.md)
- [Do the bounds hold?](estimator.md)
- [A reader's partitions are spread evenly over its brokers](even-links.md)
- [How totals by step reach a warehouse](export-by-step.md)
- [A fetch client of Weir's own](fetch-client.md)
- [A lookup table that follows a compacted topic](followed-tables.md)
- [A year of totals, and a gateway's tables on disk](gateway-store.md)
- [A gateway sorts on all its cores, and leaves inexact windows unmerged](gateways-in-a-burst.md)
- [How does work that its owner will not read get read?](help-by-gaps.md)
- [The JSON matcher checks several values with one vector](json-matcher.md)
- [How is metadata proved on a cluster of many brokers?](jury-of-brokers.md)
- [A node's compiler thresholds, and a reader's collector](jvm-flags.md)
- [A job can run and change with no right to create topics](kafka-that-another-team-runs.md)
- [A lane that cannot keep up says so](lanes-that-fall-behind.md)
- [Queries of low priority go through their windows in lanes](lanes.md)
- [Every offset after a range is counted, searched, or charged to it](late-counters.md)
- [Fewer plans, and one object for a batch](lean-fetching.md)
- [Learned bounds for skipped blocks](learned-bounds.md)
- [Which unflagged limits stay?](limits-that-stay.md)
- [Where a live reader's time goes, and why 0.55 is not reached](live-reader.md)
- [What does it take to keep a large window whole when readers die?](losing-a-zone-at-peak.md)
- [A query of low priority is put off, and never sampled](low-priority.md)
- [The new main path: a table of rows, sorted runs, and slices](main-path.md)
- [Mergers: a fencing standby, not Kafka Streams](merger.md)
- [Merging runs: packed blocks, rows in order of arrival, and bounds by columns](merging-runs.md)
- [A moved job is the same job with one more version](moving-a-job.md)
- [Names that a newcomer can guess](names.md)
- [Can one bound, with a proof, replace the allowances for skipped input?](one-bound.md)
- [One fenced writer, and one ledger](one-fenced-writer.md)
- [One form of each record is written, and old ones are read in `migrate`](one-form-of-each-record.md)
- [One job format runs](one-format-runs.md)
- [One loop turns batches into columns, and one class judges records](one-loop-over-columns.md)
- [Merging one partial for each reader](one-partial-per-reader.md)
- [Why did two faults leave input unread, and can `--exact` mend as other nodes do?](one-way-to-mend.md)
- [When is a notice of stragglers done with?](owed-corrections.md)
- [Paging through long answers](paging.md)
- [Exact reading goes through blocks of columns into one table of rows](readers-table.md)
- [How does a job know its own topics?](recording-own-topics.md)
- [Recounts](recounts.md)
- [Regions are added by the gateway that is asked, from whole parts](regions.md)
- [Totals by replicate sums](replicate-sums.md)
- [A tail's rows come in the order of their counts](rows-in-order-of-counts.md)
- [Rows like their neighbours, and fewer copies in a close](rows-like-their-neighbours.md)
- [From a result's columns straight to a few batches](rows-to-batches.md)
- [When must a writer search for a torn commit?](ruling-out-a-power-cut.md)
- [A reader samples events only while that is seen to save time](sampling-on-trial.md)
- [What made mergers late after a zone's death?](seats-wait-for-the-close.md)
- [A record with several events is cut into values that the one decoder reads](several-events-in-a-record.md)
- [Several topics in one job](several-sources.md)
- [A source that falls silent](silent-sources.md)
- [A simulator](simulator.md)
- [How long should a reader read on, once another has skipped?](skipping-together.md)
- [When may a client give a request up?](slow-requests.md)
- [Smaller cells: a name's digits go as a number, and one event's value goes once](smaller-cells.md)
- [How should a large job start while its input flows?](starting-under-load.md)
- [A load writes the first chapter of each table's history](tables-in-a-move.md)
- [A long window stays on time when its merger is cold, or dies](taking-over-a-long-window.md)
- [Removing the tap](tap-removed.md)
- [A slow merger hands its shards to their standbys](the-slowest-merger.md)
- [What should the slowest of forty readers cost a window?](the-slowest-reader.md)
- [One judge of the tolerance, in items](tolerance.md)
- [What may be trusted of Kafka?](trusting-kafka.md)
- [A suite for twelve minutes: less CPU for each test, and admission by CPU](twelve-minute-suite.md)
- [How many replicas do partials need, and on which brokers?](two-replicas-for-partials.md)
- [How a query counts each event once](unique.md)
- [What unread input costs](unread-input.md)
- [Late and invalid events in totals and bills](unused-events.md)
- [Old windows are unverified if they could be wrong](unverified-windows.md)
- [Time that nobody watched is in doubt](unwatched-time.md)
- [An event is valid or not for each query](validity-by-query.md)
- [A result's three verdicts of exactness are held together by a test](verdicts-of-exactness.md)
- [What a close does while a broker is dead or slow](waiting-for-an-election.md)
- [How can what every node fetches stay small?](what-every-node-fetches.md)
- [When should a reader of many groups skip, and how?](when-to-skip.md)
- [How does a bill know that its input is whole?](whole-input.md)
- [When is a window closed?](window-clock.md)
- [Windows by arrival, for a topic that producers stamp](windows-by-arrival.md)
- [Reading in the leader's zone](zones.md)

## Replaced

- [Meeting a burst in time](controller.md)
- [One governor for a node](governor.md)
- [A controller with four modes](load-shedder.md)
- [What became of the open bugs that had no test](open-bugs-without-a-test.md)
- [Rescue by sampling](rescue.md)
- [Sharing a backlog within the window](sharing-a-backlog.md)
- [Shedding before the fetch](skipping-ranges.md)
- [How does any reader read any offsets, with each counted once?](slices.md)
- [A table of rows in fingerprint order, and the runs that carry it](table-and-runs.md)
- [The tap: a cache of the log, not a second sample](tap.md)
