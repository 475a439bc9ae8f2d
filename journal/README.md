# The journal

Each entry records one decision: the problem, the options with their numbers, the wrong guesses and
the choice. An entry describes the code as it was then, and may use [names that have changed](names.md).
For what is true now, read [the docs](../docs/internals/architecture.md).

## Sampling and bounds

- [Do the bounds hold?](estimator.md)
- [Who gets the decodes](allocation.md)
- [Learned bounds for skipped blocks](learned-bounds.md)
- [The variance of skipping, when a partial has many partitions](variance-of-skipping.md)
- [Strays are remembered by stratum](strays-by-stratum.md)
- [A normal error needs no phantom](normal-errors.md)
- [Small groups, when little is skipped](long-tail.md)
- [Totals by replicate sums](replicate-sums.md)
- [What unread input costs](unread-input.md)
- [Heavy tails, aborted offsets and averages](heavy-tails.md)
- [A breakdown's rows](merger-rows.md)
- [Exact answers that were not, and names that filled a heap](exact-values.md)

## Many groups

- [One aggregate function, over columns](aggregate-function.md)
- [Carrying sketches through the engine](sketches-in-the-engine.md)
- [Bounds on percentiles and distinct counts](sketch-bounds.md)
- [A million groups, from reader to merged rows](million-groups.md)
- [Results as blocks of columns](blocks-of-columns.md)
- [Closing many groups on time](closing-many-groups.md)
- [Raising shards, and totals across them](raising-shards.md)
- [Composing a quarter of a million groups](composed-columns.md)
- [Composing estimates, on all cores](composing-on-all-cores.md)
- [Recounts and bills with many groups](recounts-many-groups.md)

## Reading and shedding

- [The clock ends reading](clock-ends-reading.md)
- [A level keep probability](level-keep.md)
- [Saving decodes before skipping](decodes-before-skipping.md)
- [Merging one partial for each reader](one-partial-per-reader.md)
- [Placing thousands of partitions](placing-many-partitions.md)
- [Reading in the leader's zone](zones.md)
- [What an idle reader costs, and how soon a new one helps](quiet-nodes.md)
- [Handing a partition over without an overlap](handover.md)
- [Disturbing one node near a close](disturbances.md)
- [When is a window closed?](window-clock.md)
- [Windows by arrival, for a topic that producers stamp](windows-by-arrival.md)
- [When is a cut exact?](uncertain-cuts.md)
- [Numbering the partitions of several topics](partition-numbers.md)
- [Several topics in one job](several-sources.md)
- [The peek: probe for names instead of walking the event](peek.md)
- [The scan's data: a gate beside each key](scan-layout.md)
- [Validating JSON with vectors: an event in each lane](vector-json.md)
- [Matching JSON against the shapes of earlier events](shape-matching.md)
- [Scanning a block at a time, and the distance left to the floor](block-scan.md)
- [The inputs that nobody had timed](dear-inputs.md)
- [A fetch client of Weir's own](fetch-client.md)
- [Fitting under a fetch quota, and on a slow link](fetch-quotas.md)
- [Slow connections, and fewer clients](slow-connections.md)
- [Clusters that cap a topic's settings](capped-topics.md)
- [Where a node's CPU goes](speed.md)
- [What a node pays whatever the load](fixed-costs.md)
- [Closing a window with many groups](closing.md)
- [A cheaper close](cheaper-close.md)
- [A figure to size by](capacity-figure.md)
- [Scaling out on separate machines](scale.md)
- [The runs on 904 machines](904-machines.md)
- [Kestrel's whole burst](full-size.md)
- [The large load](large-load.md)
- [Merging behind forty readers](forty-readers.md)
- [Mergers under overload](mergers-under-overload.md)
- [Scanning the large load](large-load-scan.md)
- [Not skipping what could have been read](reading-it-all.md)
- [From the socket to a batch's bytes](batch-cost.md)
- [When to begin skipping, and when to stop](first-skip.md)
- [Sharing a backlog within the window](sharing-a-backlog.md)

## Failures

- [The engine's shape](engine.md)
- [Mergers: a fencing standby, not Kafka Streams](merger.md)
- [Taking over before the cutoff](takeover.md)
- [One copy of failover and fetching, for Kafka and the simulator](state-machines.md)
- [One state machine for mergers and composers](composers-leadership.md)
- [One fenced writer, and one ledger](one-fenced-writer.md)
- [Giving the composer its shard's coordinator](composers-coordinator.md)
- [Rescue by sampling](rescue.md)
- [Rescuing a reader that is heard but gets nowhere](stalled-readers.md)
- [How early must a commit be asked for?](late-margin.md)
- [A node takes work only once it is warm](warm-up.md)
- [Starting cold](cold-start.md)
- [Coming back from an outage](outages.md)
- [How much of a broker's fault is Kafka's own](broker-faults.md)
- [What each fault cost](fault-costs.md)
- [What may be trusted of Kafka?](trusting-kafka.md)
- [Time that nobody watched is in doubt](unwatched-time.md)
- [Changing a running job, and upgrading it](changing-a-job.md)
- [Upgrading a running `a85f4f5d`](upgrade-trial.md)

## Recounts

- [Recounts](recounts.md)
- [One reader of results, and one scan of past input](one-reader-one-scan.md)
- [One way to follow a topic](one-follower.md)
- [Where the pacing trial's width came from](pacing-trial-width.md)
- [Thin windows first, and why small nodes never recounted](thin-windows-first.md)
- [Where a very small node's CPU goes, and how the pacing trial came to pass](small-node-cpu.md)
- [How does a bill know that its input is whole?](whole-input.md)
- [When too many bounds have missed](self-audit.md)

## Queries and formats

- [Scalar expressions](expressions.md)
- [An event is valid or not for each query](validity-by-query.md)
- [Keys, schemas and text that were read by a guess](no-guessed-readings.md)
- [Reading values as producers write them](ordinary-values.md)
- [Drafting a job, and trying it on recent events](trying-a-job.md)
- [Placing events in event time](event-time.md)
- [Composing windows of panes](composing.md)
- [Sums of values that may be negative](signed-sums.md)
- [Avro, Protobuf and a registry that does not answer](binary-formats.md)
- [Lookups, MIN and MAX](lookups-and-extremes.md)
- [A lookup table that follows a compacted topic](followed-tables.md)
- [Several sources and followed tables, attacked](inputs-attacked.md)
- [The tolerance holds for each source](tolerance-by-source.md)
- [A job with regular expressions was eight times dearer than Flink](regular-expressions.md)
- [Ad hoc queries over the past](ad-hoc-queries.md)
- [Getting results into a database](export.md)

## The gateway

- [Adding up bounds](gateway-totals.md)
- [A day of results in a small heap](gateway-history.md)
- [2,300 subscribers](gateway-streams.md)
- [No outage from one client](gateway-fairness.md)
- [A day's sums, kept in Kafka](saved-sums.md)
- [A year of totals, and a gateway's tables on disk](gateway-store.md)
- [Three soaks with ids that never come back](soak.md)
- [The last check of 0.2.0](release-check.md)
- [Long totals under load, and the answers that were not right](long-totals-under-load.md)
- [2,000 dashboards on two cores](dashboard.md)
- [A bot that paces](pacing-bot.md)
- [Telling whoever is on call the cause](on-call.md)
- [Signing in](sign-in.md)
- [What a limited token may read, and for how long](limited-tokens.md)
- [Late and invalid events in totals and bills](unused-events.md)
- [Serving windows that overlap or select](composed-results.md)

## Testing and measuring

- [A long tail from the firehose](zipf-load.md)
- [Trying to break the rules on doubt, cuts and unused events](trying-the-three-rules.md)
- [Trying to break overloaded mergers, mixed builds and the refusal of topics](trying-overload-and-mixed-builds.md)
- [A suite that takes a quarter of an hour](suite.md)
- [Proving that what users stored still opens](stored-jobs.md)
- [Generating the reference](generated-reference.md)
- [An audit of the promises](audit.md)
- [How verify judges coverage and lateness](verifier.md)
- [Random jobs against DuckDB](differential-test.md)
- [A simulator](simulator.md)
- [What the simulator charges for](simulator-costs.md)
- [Breaking a real cluster](fault-harness.md)
- [Testing what operators do](operator-faults.md)
- [The generator's cost for each event](generator.md)
- [A load that costs less than what it measures](firehose.md)
- [Which warm-up machinery pays on a whole core](whole-cores.md)
- [The baseline](baseline.md)
- [A Flink baseline that is fair to Flink](flink-baseline.md)
- [The Yahoo job and an access log, measured](other-jobs-measured.md)
- [Regular expressions, lookups and times in text](other-jobs-faster.md)
- [What the fixes since 0.2.0 cost the main job](cost-of-the-fixes.md)
- [The benchmarks of 0.2.0](release-benchmarks.md)
- [Earlier benchmark runs](earlier-benchmarks.md)

## The project

- [A launcher that does not build, and a class list that is not committed](launcher.md)
- [The demo's size and its JIT](demo.md)
- [Removing the tap](tap-removed.md)
- [A manual by task](manual.md)
- [Names that a newcomer can guess](names.md)
- [Three hand-written parsers against their libraries](hand-written.md)

## Bugs

Each entry says how a bug showed, its cause, its fix, what that cost, and its test. [The check of promises](promises-check.md) is repeated after them. [The last runs](last-runs.md) has what else was tried before `a85f4f5d`. [A review](review-of-changed-tests.md) asks whether the fixes eased any test. [Other trials](trials-of-bills-and-reader.md) cover bills and the reader.

- [By arrival, absent offsets passed for markers (INPUT-5, KNOWN-6, INPUT-6)](bug-absent-offsets.md)
- [Recounts were given up, and a change was lost, on the word of a deposed leader](bug-absent-on-a-deposed-leader.md)
- [`weir accept` failed once a source's topic was deleted (OPERATOR-10)](bug-accept-deleted-source.md)
- [`weir accept` accepted more time than it was given](bug-accept-takes-whole-doubt.md)
- [J-35: added partitions went unread during a split](bug-added-partitions-unread-in-a-split.md)
- [Admin lookups believed one broker](bug-admin-believes-one-broker.md)
- [A composed breakdown put other campaigns' amounts into a row's `high`](bug-amounts-in-composed-bounds.md)
- [`AND` did not guard a division](bug-and-does-not-guard.md)
- [Another job's partials](bug-another-jobs-partials.md)
- [`weir apply` refused the file that its job already had](bug-apply-own-file.md)
- [weir apply did not finish under faults with very short panes (APPLY-1)](bug-apply-with-short-panes.md)
- [A token for one campaign read what the others spent (GATEWAY-6, 20, 21, KNOWN-3)](bug-audit-leak.md)
- [An Avro schema with a hyphen in its namespace could not be read](bug-avro-names.md)
- [A backlog outran the rollups (ROLLUPS-2)](bug-backlog-outran-rollups.md)
- [Some bad values each cost an exception (J-55)](bug-bad-values-threw.md)
- [Bare Avro went unread beside a source with a registry (VALUES-6, TABLES-10)](bug-bare-avro-beside-registry.md)
- [By arrival, one batch from the future drew an outage's cuts to itself (KNOWN-28)](bug-batch-from-the-future.md)
- [SAMPLING-7: a batch of a few groups was remembered as one group's share](bug-batch-of-a-few-groups.md)
- [SAMPLING-2: totals over groups missed when one batch held some of every group](bug-batch-of-every-group.md)
- [One batch of long names cost a window its recount (STRESS-8)](bug-batch-of-long-names.md)
- [SAMPLING-3: percentiles missed when slow requests came in one batch](bug-batch-of-slow-requests.md)
- [SAMPLING-8 and 9: bounds missed until a sample had met a batch, and averages always](bug-batches-not-yet-met.md)
- [SAMPLING-8: `low` was above the truth when cheap events came in batches](bug-batches-of-free-events.md)
- [A window whose input was deleted had a high of 31 for 100 events (CUT-2)](bug-believed-cut-over-deletion.md)
- [A bill across a change of its query (COMPOSE-1, 6, 8 and 18)](bug-bill-across-changes.md)
- [A bill chose its rows by a sketch's estimate (J-15)](bug-bill-chosen-by-sketch.md)
- [A bill read all results of a job that began in the past (J-43)](bug-bill-read-the-whole-backlog.md)
- [Debezium's Avro delete of row 25 blanked row 2 (TABLES-13)](bug-binary-delete-hits-another-row.md)
- [Debezium's `__deleted` was ignored in Avro (TABLES-3)](bug-binary-deleted-flag.md)
- [With a blank pick, the dashboard's charts dropped null or empty text](bug-blank-pick-in-charts.md)
- [The project's own checks passed what was wrong (QUERY-12, GATEWAY-18)](bug-blind-judges.md)
- [A breakdown had no row for a part that lost every event (TOLERANCE-2)](bug-breakdown-lacks-a-lost-part.md)
- [A breakdown with many values had no recount (STRESS-5)](bug-breakdown-too-large.md)
- [SAMPLING-4: a campaign's total missed when its burst was skipped](bug-burst-without-a-row.md)
- [Tests that could fail, or pass, by chance (KNOWN-11)](bug-chance-failures.md)
- [Totals ran across a field's move to another header (VALUES-11)](bug-changed-header.md)
- [Prometheus' total was clipped by a change of the job, with no sign (ROLLUPS-7)](bug-clipped-gauges.md)
- [One broker's clock was ahead for a moment](bug-clock-ahead.md)
- [A node ended itself when its clock jumped](bug-clock-jump-ends-node.md)
- [One refused clock topic ended a node's votes on the time](bug-clock-topic-refused-for-ever.md)
- [A full temporary folder ended a node at its first zstd batch (STRESS-7)](bug-codec-needs-disk.md)
- [Campaign ids with one hash code stopped all results (PACING-1)](bug-colliding-names.md)
- [Cursors passed over transactions that were still open (GATEWAY-7, GATEWAY-11, KNOWN-12, AUDIT-12, AUDIT-13)](bug-commit-order.md)
- [A commit that Kafka's client sends again](bug-commit-sent-again.md)
- [A window joined an old row, since its own was compacted away in an outage (COMPACTED-1, J-1, J-2, J-3, J-4)](bug-compacted-table-row.md)
- [A composed row had no room for the events that its window missed](bug-composed-row-tight-over-missing.md)
- [A composed window could be taken for a plain one of the version before](bug-composed-window-taken-for-plain.md)
- [The composer waited for ever for an old version's panes (COMPOSE-2)](bug-composer-waits-for-old-panes.md)
- [Two composers fenced each other for ever (COMPOSE-3)](bug-composers-fence-each-other.md)
- [Replay gave other composed bounds after a change of job in mid-upgrade](bug-composers-method.md)
- [`SUM(seconds / 3600.0)` rounded each event (VALUES-14)](bug-constant-divisor.md)
- [A filtered sum of a union's constant was 0 over no events (VALUES-16, TABLES-22)](bug-constant-sum-of-nothing.md)
- [OPERATOR-6: `CORRUPT_MESSAGE` was handled nowhere](bug-corrupt-message.md)
- [RECORD-7: a merger took the partition count from one broker](bug-count-from-one-broker.md)
- [A table's date 20270108 was a time in 1970 (VALUES-21)](bug-csv-date-without-dashes.md)
- [A CSV's `12.000` was 12, and `46085.5` a time in 1970 (VALUES-10)](bug-csv-points-and-days.md)
- [Producers' timestamps placed cuts too early](bug-cut-before-what-was-read.md)
- [A node that had not heard of shorter windows cut by the old ones](bug-cut-by-an-old-schedule.md)
- [RECORD-5: a node cut by its own fast clock](bug-cuts-by-own-clock.md)
- [FAILOVER-1, 2, 3 and 7, RECORD-1, 2 and 9: cuts believed one broker](bug-cuts-in-a-split.md)
- [By arrival, windows whose cuts and input were both lost were recounted as exact zeros](bug-cuts-remade-in-deleted-input.md)
- [A job by arrival made no cuts over a slow link (QUORUM-8)](bug-cutters-on-slow-links.md)
- [One damaged batch of the job topic or the cuts stopped every start (J-45)](bug-damaged-job-or-cuts.md)
- [`TIMESTAMPDIFF` from a `DATE` gave 91 billion days, and a `TIME` hid its milliseconds](bug-dates-among-times.md)
- [The days before the first rollup were never saved (ROLLUPS-4)](bug-days-before-the-first-rollup.md)
- [A changer that died held all results up (KNOWN-28)](bug-dead-changer.md)
- [One invalid event could hold a reader for good](bug-dead-letter-wait.md)
- [A deeply nested Protobuf schema ended the node](bug-deep-schema.md)
- [A new column revived a deleted row (TABLES-5)](bug-deleted-row-returns.md)
- [By arrival, input that was deleted before it was cut was billed as nothing](bug-deleted-while-uncut.md)
- [A gateway beside a deposed leader served an old window as the latest (AUDIT-5)](bug-deposed-leader.md)
- [Other events hid a bill's invalid ones](bug-diluted-tolerance.md)
- [`weir doctor` asked for the example's topic](bug-doctor-asked-for-the-example.md)
- [`weir doctor` passed a compacted input (OPERATOR-14)](bug-doctor-compacted.md)
- [Dropping a join while its table was unreadable left that time without recounts (TABLES-9)](bug-dropped-join-unsettled.md)
- [A row that 0.2.0 had dropped stayed dropped after the upgrade (STORED-7)](bug-dropped-row-stays-dropped.md)
- [A quarter whose sums were dropped was never saved (ROLLUPS-3, STRESS-3)](bug-dropped-sums-never-saved.md)
- [`--start earliest` began at the third event](bug-earliest-began-late.md)
- [A start far in the past stopped results, or ran out of memory (INPUT-7)](bug-early-start.md)
- [An election during a restart of Weir needed an operator](bug-election-while-down.md)
- [An empty breakdown over skipped ranges had no flag (COMPOSE-16, KNOWN-25)](bug-empty-breakdown-unflagged.md)
- [The dashboard gave empty text the figure of null (DASHBOARD-20)](bug-empty-group-on-the-dashboard.md)
- [An empty search by time was taken for an empty log](bug-empty-search.md)
- [An empty `StringValue` was null (VALUES-15)](bug-empty-string-wrapper.md)
- [One request for the end of time exhausted a gateway's heap (GATEWAY-19)](bug-end-of-time.md)
- [Comparing tails never ended, so a power cut went unflagged](bug-endless-comparing.md)
- [A bill could miss a doubt just after its topic was made again](bug-ends-before-doubts.md)
- [RECORD-3 and 4: commands read to a deposed leader's end](bug-ends-from-deposed-leader.md)
- [Large escaped texts filled the heap (QUERY-9)](bug-escaped-text-memory.md)
- [Missed cuts hid events from a window in event time](bug-events-before-an-uncertain-opening.md)
- [In event time, an evicted slot left a short exact row](bug-evicted-slot.md)
- [`--exact` gave windows up](bug-exact-gives-up.md)
- [What exact answers still cannot show (J-18 to J-78)](bug-exactness-left-open.md)
- [A quiet partition whose events had expired made windows unbillable](bug-expired-idle-partition.md)
- [Rows whose records had expired vanished after a 16 s stop (TABLES-4)](bug-expired-table-rows.md)
- [An export repeated a shard after partitions were added to its topic](bug-export-added-partitions.md)
- [A restarted export turned to another query, or refused its own](bug-export-changes-query.md)
- [An export kept a short recount after stragglers](bug-export-corrections.md)
- [An export left rows out or repeated them, if a power cut came with a damaged batch](bug-export-damage-and-power-cut.md)
- [A restarted export gave a damaged window as whole](bug-export-damage-forgotten.md)
- [A restarted export repeated rows if its own last batch was damaged](bug-export-damaged-output.md)
- [A row that a second correction dropped stayed in the table (EXPORT-1)](bug-export-dropped-row.md)
- [A new export without `--query` took over another query's](bug-export-fences-another.md)
- [One long name stopped `weir export` for good](bug-export-long-emoji.md)
- [An export left out damaged recounts, corrections and late marks (J-16)](bug-export-of-damaged-recounts.md)
- [An export left out results that were damaged on every replica (J-16)](bug-export-of-damaged-results.md)
- [An export gave a window as whole when retention had taken most of its rows](bug-export-trimmed-window.md)
- [A split stopped an export for over a minute](bug-export-waits-in-a-split.md)
- [A bill of only MAX left out groups](bug-extremes-without-rows.md)
- [A badly written time made every event invalid](bug-failing-constant.md)
- [By arrival, far from the brokers, no window was ever cut again](bug-far-cuts.md)
- [One branch's field voided another source's events (VALUES-8, TABLES-19)](bug-field-of-another-branch.md)
- [A filter on another source's key field kept invalid events out of every count (SOURCES-2)](bug-filter-past-a-key.md)
- [A topic's first abort was counted as events if it was all skipped (KNOWN-22)](bug-first-abort.md)
- [A producer lost its first batch to a new topic (KNOWN-1)](bug-first-batch.md)
- [A node went by its own clock if no broker stamped in 3 s](bug-first-clock-reading.md)
- [KNOWN-9: dear events of a kind never seen can all be skipped](bug-first-dear-events.md)
- [One saved quarter let a whole backlog expire (RETENTION-2)](bug-first-rollup-hid-a-backlog.md)
- [SAMPLING-6: the first window that skipped missed a lump that every window had](bug-first-window-that-skips.md)
- [The first windows of a new or changed query were never recounted (COMPOSE-6, COMPOSE-8, AUDIT-9, KNOWN-16)](bug-first-windows-never-recounted.md)
- [Functions that differed from Flink's (QUERY-7, QUERY-8)](bug-flink-functions.md)
- [A float's value depended on the JDK (VALUES-12)](bug-float-by-java.md)
- [Recounting a flood of names ended a small node, and ignored `--cpus`](bug-flood-ends-a-small-node.md)
- [One address's TLS handshakes could take all of a gateway's threads (J-52)](bug-flood-of-handshakes.md)
- [A flush of strays to a hot partition was never learned (BOUNDS-14)](bug-flush-beside-a-hot-partition.md)
- [Totals added two definitions of a followed column (TABLES-40)](bug-followed-column-meaning.md)
- [A forced election left no doubt if no broker restarted (J-25)](bug-forced-election-unwatched.md)
- [A forged token stopped the API (GATEWAY-1)](bug-forged-token.md)
- [Totals, bills and queries disagreed about what is whole](bug-four-tolerances.md)
- [A pending change of the job ended a gateway's thread (ROLLUPS-11)](bug-gaps-of-a-pending-version.md)
- [A gateway lost a result that was damaged on one replica](bug-gateway-damaged-batch.md)
- [New groups, one request or one caller exhausted a gateway's heap (GATEWAY-3, GATEWAY-4)](bug-gateway-heap.md)
- [A gateway that outlived its job barred the next one (OPERATOR-13)](bug-gateway-outlived-its-job.md)
- [A gateway went on serving a job that had been removed (J-68)](bug-gateway-outlives-job.md)
- [The gateway judged transactions by a weaker rule than Kafka's](bug-gateway-transaction-rule.md)
- [A token's grants were compared as spelt (GATEWAY-40)](bug-grants-as-spelt.md)
- [A group that is repeated `{0}` times was extracted as empty text (REGEXP-1)](bug-group-repeated-no-times.md)
- [What had no row was not allowed for (QUERY-3, COMPOSE-10)](bug-groups-without-a-row.md)
- [A job with a very long CASE no longer ran after an upgrade](bug-guards-outgrow-a-method.md)
- [One gzip batch of 160 kB ended a node](bug-gzip-members.md)
- [Rollups expired after a week in a topic that was made by hand (RETENTION-1)](bug-hand-made-topics-expired.md)
- [Two nodes could disagree on when a partition is handed over](bug-handover-race.md)
- [A misread row that no event joined took the bounds from right totals (STORED-6)](bug-harmless-misread-row.md)
- [The shares of the heap added up to more than the heap (KNOWN-13)](bug-heap-budget.md)
- [A gateway compared each held result with every other (J-42)](bug-held-results-in-pairs.md)
- [Helpers that got faster were taken for dead (LENDING-1)](bug-helpers-taken-for-dead.md)
- [A huge stored expression stopped upgraded nodes (QUERY-20)](bug-huge-stored-expression.md)
- [A power cut in a composer's last transaction hid all later results](bug-idle-composer.md)
- [An idle partition whose events had expired cost an outage its recounts (FAILOVER-5)](bug-idle-expired-partition.md)
- [A reader thread without partitions stopped its node's recounts (PACING-2)](bug-idle-thread-stops-recounts.md)
- [Chance failures whose causes were only inferred (J-80 to J-83)](bug-inferred-chance-failures.md)
- [Integers overflowed at 32 bits, and wrapped round unnoticed beside a decimal](bug-integer-overflow.md)
- [In event time, totals overlooked invalid events beside a range](bug-invalid-beside-a-window.md)
- [Another program's lines passed for Weir's records (OPERATOR-20)](bug-invoices-passed-for-claims.md)
- [The job file was misread without a word (QUERY-11, KNOWN-23)](bug-job-file-misread.md)
- [Three ways in which a job outgrew its nodes' heaps (COMPOSE-9, COMPOSE-12, KNOWN-10)](bug-job-outgrows-heap.md)
- [A job wrote into a topic that it read (OPERATOR-4)](bug-job-wrote-into-its-input.md)
- [`JOIN` ignored a view with its table's name (VALUES-5)](bug-joined-view.md)
- [One junk record without a key spoilt a table for good (J-53)](bug-keyless-junk-row.md)
- [The dashboard showed an exact 0 for a 64-bit id (GATEWAY-12)](bug-large-group-id.md)
- [A publisher that died just after a version's last commit hid the next version's results](bug-last-receipt-left-open.md)
- [A node whose last save failed let its results expire](bug-last-save-failed-unheld.md)
- [A removed query's last windows in event time were never recounted (CHANGE-1)](bug-last-windows-of-a-query.md)
- [With `--exact` on mergers only, a version's last windows could wait for ever](bug-last-windows-wait.md)
- [A bill and a total disagreed on a source's late event that adds 0 (J-14)](bug-late-event-that-adds-nothing.md)
- [A changed query's first recount counted late events again (CHANGE-3 and CHANGE-4)](bug-late-events-counted-twice.md)
- [A refused bill was given once its late events had expired](bug-late-events-expire-unread.md)
- [Totals and bills missed late events that were missing but not "unread" (ROLLUPS-30)](bug-late-events-missing.md)
- [Bills and totals overlooked late events that no result counts (LATE-2 to LATE-4)](bug-late-events-uncounted.md)
- [A bill missed late events that no reader had seen](bug-late-events-unread.md)
- [An estimated `events_late` looked like a count, and a change lost `cut_by` (KNOWN-25)](bug-late-events-without-a-bound.md)
- [A bill gave a limit on its late events as their number](bug-late-limit-as-count.md)
- [A result was late, and nothing said so](bug-late-mark.md)
- [Late marks beside damaged batches and power cuts](bug-late-marks-beside-damage.md)
- [Late records hid a deletion from `weir query` (J-30)](bug-late-records-hide-deletion.md)
- [A late schema was forgotten (J-9), and one that no node saw is junk (J-17, J-29)](bug-late-schema-forgotten.md)
- [Totals went on lacking events whose schema came late (KNOWN-26)](bug-late-schema-totals.md)
- [A bill searches for late events by producers' timestamps (LATE-5, open)](bug-late-search-by-stamps.md)
- [A window that took events by two latenesses (KNOWN-18)](bug-lateness-shortened.md)
- [A ledger that is lost, or behind](bug-ledger-behind.md)
- [`weir recount` said that a whole source had lost input (OPERATOR-11)](bug-light-source-recount.md)
- [SAMPLING-1: a sampled `weir query` left out a light topic](bug-light-topic-left-out.md)
- [Two things about the input that Weir cannot know in time](bug-limits-of-watching.md)
- [A long backlog by arrival had no upper bounds (KNOWN-27)](bug-long-backlog.md)
- [One long event could end a node (QUERY-22)](bug-long-event-ends-node.md)
- [A long hopping window held only a few hundred groups (COMPOSE-13)](bug-long-hop.md)
- [Very long names ended every gateway (STRESS-4)](bug-long-names-ended-gateways.md)
- [Runs of strays that outnumber their group were missed (BOUNDS-11)](bug-long-runs-of-strays.md)
- [A token for a year was accepted on its last day (J-51)](bug-long-token-on-its-last-day.md)
- [Damage made a losing proposal the job, and every window came twice](bug-losing-proposal-after-damage.md)
- [FAILOVER-6: a deposed leader was believed about a loss](bug-loss-by-deposed-leader.md)
- [A tail that was lost during an upgrade from format 3 left no doubt (J-13)](bug-loss-during-upgrade.md)
- [A node that ran through a restore left time that could never be billed (OPERATOR-5)](bug-losses-after-restore.md)
- [Losses went unnoticed without the optional rights (J-7)](bug-losses-without-rights.md)
- [Raising the format cost SUM(cost / 100.0) its totals and bills (MEANING-2)](bug-lossless-quotient-raised.md)
- [Before Kafka 4, a gateway could serve an aborted result (MARKER-1)](bug-lost-abort-marker.md)
- [Today's rows were applied to the past after two topics were lost (OPERATOR-9)](bug-lost-copy-mark.md)
- [By arrival, a stop that lost both the cuts and the input was billed as zero](bug-lost-cuts-and-input.md)
- [By arrival, lost cuts were made afresh, and bills changed](bug-lost-cuts.md)
- [A damaged or deleted doubt no longer stopped a bill (J-6)](bug-lost-findings.md)
- [Windows were never recounted once their panes were deleted](bug-lost-panes-never-recounted.md)
- [Rollups that Kafka lost were not made again](bug-lost-rollups-not-made-again.md)
- [One source's loss stopped every composed query's recount (J-60)](bug-lost-source-stops-composed.md)
- [BOUNDS-20: the few rows that just meet the target miss more often](bug-lucky-rows.md)
- [A majority of brokers that was cut off from the controllers was believed (QUORUM-4)](bug-majority-cut-off.md)
- [Another source or query changed a query's meaning (VALUES-7, TABLES-12)](bug-meaning-by-source.md)
- [Totals and bills ran across a change of a join, a zone, a unit or a null_if (MEANING-1)](bug-meaning-of-readings.md)
- [A merger blocked on its producer's metadata, and stayed ready](bug-merger-blocked-on-metadata.md)
- [The dashboard said more than the API did](bug-misleading-dashboard.md)
- [A window that spanned an upgrade kept misread panes, and was exact (STORED-3)](bug-misread-panes.md)
- [Totals and bills believed results whose SQL had been misread (STORED-1, STORED-2)](bug-misread-results.md)
- [Misread windows were still exact in hops, histories and exports (STORED-8)](bug-misread-windows-served.md)
- [`weir status` said nothing of a misspelt zone (J-69)](bug-misspelt-zone.md)
- [A bill hung for ever after the schema registry moved](bug-moved-registry.md)
- [A breakdown's total was exact and a third too low (GATEWAY-2)](bug-nameless-parts.md)
- [In event time, other windows' events dilute a bill's tolerance (TOLERANCE-4)](bug-neighbours-dilute-tolerance.md)
- [Through a view, a nested field was read as a top-level one (VALUES-4)](bug-nested-name-in-view.md)
- [A nested member placed a sampled event (QUERY-5)](bug-nested-time.md)
- [With the documented ACLs, a new broker opened every bound (OPERATIONS-2)](bug-new-broker-under-acls.md)
- [A node that starts under a spent quota gets little of it (QUOTA-2)](bug-new-node-under-quota.md)
- [By arrival, time that was lost with the input topic passed for empty](bug-new-topic-by-arrival.md)
- [Far from Kafka, a version started late while the one before it was being finished](bug-next-version-waited.md)
- [A node exited when Kafka had fenced all its brokers for a moment](bug-no-brokers.md)
- [`weir status` said that a busy topic held no events](bug-no-input-on-a-busy-topic.md)
- [`null_if: [-1]` missed `-1.0` (VALUES-3)](bug-null-if-by-value.md)
- [Polars could not open a block with a null group (BLOCKS-1)](bug-null-index-in-blocks.md)
- [A row with a null `ON` column took another row's events (TABLES-1)](bug-null-join-column.md)
- [An expression that fails was "not null" (VALUES-22)](bug-null-test-of-a-failure.md)
- [`SQL_TSI_MICROSECOND` dropped the fraction of a second (UNITS-1)](bug-odbc-time-unit.md)
- [Keys that contradict their values, or are padded](bug-odd-keys.md)
- [`--start earliest` lost old events beside a composed query (START-2)](bug-old-events-in-the-lead-in.md)
- [A bill ignored an uncertain cut in an upgraded job](bug-old-format-cut-in-bill.md)
- [A merger of an older build published into the next job of its namespace](bug-older-merger-outlives-job.md)
- [A gateway that loaded an older build's sums gave another pace (GATEWAY-23)](bug-older-sums-pace.md)
- [A follower that had once seen one live broker stayed with it](bug-once-the-only-broker.md)
- [J-65: one evicted group is allowed what all of them had](bug-one-evicted-group.md)
- [One source's loss stopped every query's recount (J-60)](bug-one-lost-source.md)
- [Other windows' events diluted a bill's tolerance (TOLERANCE-4)](bug-other-windows-dilute.md)
- [Tumbling windows overlapped at a change of their offset (CHANGE-2)](bug-overlap-at-a-change.md)
- [Blocks overlapped their buffers, against Arrow's format](bug-overlapping-buffers.md)
- [A partition that was added during a split was overlooked](bug-overlooked-partition.md)
- [Recounts that were owed were never made once recounts were turned off](bug-owed-recounts.md)
- [SAMPLING-10: averages missed when each group flushed on its own timer](bug-own-flush-timers.md)
- [The bot spent its budget again, or overspent (GATEWAY-5, GATEWAY-16)](bug-pace-after-change.md)
- [`pace` was below what was spent, just after a change of a query in event time (GATEWAY-5)](bug-pace-beside-a-change.md)
- [`pace` missed a lost burst that arrived within a window's lateness](bug-pace-in-a-late-burst.md)
- [`pace` was too low if the day's first burst was lost (KNOWN-24)](bug-pace-in-a-lost-burst.md)
- [A breakdown's pace was 0 for a group that had spent (PACE-2)](bug-pace-of-a-breakdown.md)
- [Shards were raised without their partitions of panes (COMPOSE-22)](bug-panes-of-new-shards.md)
- [The panes of many shards outgrew the composer (STRESS-2)](bug-panes-outgrow-composer.md)
- [A partial from before a restore cost a window its bill (RESTORE-1)](bug-partial-outlives-restore.md)
- [A partition that was added before a new source began cost windows their recounts (TABLES-17)](bug-partition-before-new-source.md)
- [A pattern that ignored case never finished compiling](bug-pattern-never-compiled.md)
- [A paused job's last quarter was never saved (ROLLUPS-1)](bug-paused-jobs-last-quarter.md)
- [A composed window's percentile of a decimal missed by its last digit (J-21)](bug-percentile-scaled-twice.md)
- [No rescue plan reached any node while brokers were split](bug-plans-stay-with-deposed-leader.md)
- [After a power cut, the remains of a window were exact and billed (AUDIT-2)](bug-power-cut-input.md)
- [After a power cut, a shard never published again (AUDIT-1, KNOWN-15)](bug-power-cut-transactions.md)
- [A node's partials went to a deposed leader for as long as a split lasted](bug-producer-stays-with-deposed-leader.md)
- [Running gateways took in recounts ever later (QUORUM-31)](bug-proofs-starved-recounts.md)
- [Protobuf schemas that a registry accepts made events invalid (QUERY-6, by reading)](bug-protobuf-editions.md)
- [The key did not supply a plain Protobuf id whose path has an index](bug-protobuf-id-in-a-list.md)
- [A Protobuf table whose id was only in the key no longer joined (TABLES-27)](bug-protobuf-id-in-key.md)
- [The new Protobuf parser refused custom options, and dropped some fields](bug-protobuf-keywords.md)
- [One Protobuf event stopped a node (QUERY-1, QUERY-13)](bug-protobuf-memory.md)
- [A publisher that could not reach one broker left a window uncounted](bug-publisher-cut-off-from-leader.md)
- [`weir query` put events in other windows than the job](bug-query-after-clock-step.md)
- [weir query --within says "Exact" though its search for late events was cut short (TOLERANCE-3)](bug-query-cuts-late-search.md)
- [`weir query` joined rows that the job had recorded as unknown](bug-query-forgets-unknown-rows.md)
- [`weir query` took an added source's remade topic for an empty one](bug-query-of-a-remade-added-source.md)
- [`weir query` took a topic that was made again for an empty one](bug-query-of-a-remade-topic.md)
- [`weir query` took a stale row of one table if it also joined one of the job's](bug-query-one-time-for-all-tables.md)
- [weir query overran --within (J-44)](bug-query-overruns.md)
- [`weir query` joined today's rows to the past (J-11)](bug-query-present-rows.md)
- [`weir query` joined the wrong one of two rival rows](bug-query-rival-written-again.md)
- [`weir query` joined a row that was added long after the event](bug-query-row-added-later.md)
- [`weir query` was "exact" after part of its search for late events (TOLERANCE-3)](bug-query-search-cut-short.md)
- [`weir query --within` did not end while the registry was down (CONNECTORS-1)](bug-query-waits-for-registry.md)
- [Three of seven brokers passed for a majority](bug-quorum-of-five.md)
- [With two brokers, the loss of either stopped every result](bug-quorum-of-two.md)
- [A quotient inside CASE or COALESCE was rounded in each event (UNIONS-2)](bug-quotient-in-choice.md)
- [An open window took on a confidence that its bounds did not have (COMPOSE-17)](bug-raised-confidence.md)
- [Events too rare for a sample to show (BOUNDS-1, BOUNDS-8, KNOWN-9, KNOWN-22)](bug-rare-events.md)
- [The dashboard showed a ratio of two amounts as money, a million times too small](bug-ratio-shown-as-money.md)
- [A deposed leader sent a reader back to the start](bug-reader-sent-back.md)
- [A merger was ready though nothing was published (OPERATOR-12)](bug-ready-without-results.md)
- [The PostgreSQL recipe lacked a column](bug-recipe-column.md)
- [Retention deleted a test's record (J-79)](bug-record-from-1970.md)
- [One batch stopped every node (INPUT-1, PACING-5)](bug-record-length.md)
- [A recount that one gateway passed over was used by none (STRESS-6)](bug-recount-passed-over.md)
- [A recount was refused during a split (QUORUM-3)](bug-recount-refused-in-a-split.md)
- [One odd name, a flood of names or spread keys took the recount from every group (PACING-3, PACING-4)](bug-recount-too-large.md)
- [Composed recounts were not written again if the composers' ledger was deleted with them](bug-recounts-and-ledger-deleted.md)
- [Nodes that always shed finished no recounts (J-62)](bug-recounts-at-the-edge.md)
- [Recounts and bills that never came (KNOWN-27)](bug-recounts-that-never-come.md)
- [Rollups pointed into a recounts topic that was deleted (ROLLUPS-9)](bug-recounts-topic-made-again.md)
- [Turning recounts on gave open windows up as too large](bug-recounts-turned-on.md)
- [A stored file that is now refused went on giving wrong exact results (STORED-2)](bug-refused-stored-file.md)
- [By arrival, events that replaced a lost tail were in no window (INPUT-2)](bug-regrown-tail.md)
- [A release lacked the `./weir` that its manual runs](bug-release-lacks-launcher.md)
- [Removing a query in event time could stop every merger](bug-removed-query-by-other-fields.md)
- [A repaired topic passed for one that nodes created, and was deleted](bug-repaired-topic-passed-for-own.md)
- [REGEXP_REPLACE split a character after an empty match (VALUES-20)](bug-replace-splits-emoji.md)
- [A replaced query's totals vanished, and a changed ranking leaked (GATEWAY-10, GATEWAY-14)](bug-replaced-query.md)
- [COMPOSE-21: replay declined a crowded window whose composer's heap had changed](bug-replay-after-a-change-of-heap.md)
- [J-63: replay declined the windows that an older build had sampled](bug-replay-after-an-upgrade.md)
- [Replay held every decision](bug-replay-memory.md)
- [Replay never ended if the job was changed meanwhile (REPLAY-1)](bug-replay-past-a-seal.md)
- [Replay gave other rows for a window that had lost a pane](bug-replay-without-a-pane.md)
- [Replay ended at a window whose rows were gone (TABLES-20)](bug-replay-without-rows.md)
- [J-10: replicas that were cut off together vouched for each other](bug-replicas-cut-off-together.md)
- [A new column restores an older row if the newest record has expired (TABLES-26)](bug-reread-restores-an-older-row.md)
- [Reading a table again brought back the value before an unreadable one (TABLES-25)](bug-reread-revives-a-value.md)
- [Another spelling of an expression cut an unchanged query's totals](bug-respelt-expression.md)
- [A restarted bot bid in full on a budget that was nearly gone](bug-restarted-bot.md)
- [A displaced row won again in the next chapter (TABLES-15)](bug-restated-row-wins.md)
- [A resting thread was called stuck after steps of the clock](bug-resting-thread-stuck.md)
- [After a restore from before a change of job, every window came twice](bug-restore-before-a-change.md)
- [A node that was away during a restore ran on](bug-restore-missed-while-away.md)
- [After a restore from a backup, the time since the backup was an exact zero](bug-restore-passes-for-quiet.md)
- [Cuts restored from an earlier build's decisions got whole windows refused](bug-restored-cuts-of-earlier-build.md)
- [Results expired unsaved, with no warning (J-59)](bug-results-expired-unannounced.md)
- [Results expired before they were rolled up (J-59)](bug-results-expired-unsaved.md)
- [Each closed connection made writers read the results again](bug-results-read-again.md)
- [Resuming a job lost the total of its last day (ROLLUPS-20)](bug-resumed-day-lost.md)
- [An id that was reused while the registry was silent left totals wrong for good (J-28)](bug-reused-id-in-an-outage.md)
- [A bill was 0 after a registry gave a lost schema's id to another](bug-reused-schema-id.md)
- [A row that was written again lost to the one that had displaced it (TABLES-14)](bug-rewritten-row-loses.md)
- [A large rollup was never saved (J-59)](bug-rollup-too-large-to-save.md)
- [Overloaded readers lent each other the end of a window (P25)](bug-room-at-a-close.md)
- [`weir check` overstated the room for groups (STRESS-9)](bug-room-of-a-window.md)
- [`ROUND` wrapped round near 2⁶³](bug-round-wraps.md)
- [A rounded decimal became `13.00` as text, and not `13`](bug-rounded-decimal-as-text.md)
- [SAMPLING-5: rows that were chosen for being large missed their bounds](bug-rows-chosen-by-luck.md)
- [A bad event that WHERE rules out refused a bill (TOLERANCE-1)](bug-ruled-out-event-refuses.md)
- [Strays that come in runs were missed (BOUNDS-1)](bug-runs-of-strays.md)
- [One exception ended the saving of rollups](bug-saver-died.md)
- [A field's type was not checked against the job's own schema](bug-schema-type-unchecked.md)
- [A lost tail that a reader had heard of but not read](bug-seen-tail.md)
- [Settings, groups and transactions were taken from one broker](bug-settings-from-one-broker.md)
- [Ways in which a shard stopped for good](bug-shard-stalls.md)
- [J-12: a sampled `weir query` missed one short burst](bug-short-burst-in-a-query.md)
- [Another source's longer key stopped invalid events from counting (VALUES-13, TABLES-21)](bug-shorter-key.md)
- [Shorter windows began with rows that longer ones had settled (TABLES-16)](bug-shorter-windows-stale-row.md)
- [Signing out did nothing while the provider was down](bug-sign-out-needed-the-provider.md)
- [A shard stopped after a link had failed for three seconds](bug-silent-admin-connection.md)
- [Two forms of a total never said that they were stale (GATEWAY-17)](bug-silent-staleness.md)
- [A false offset moved the end of a window that was skipped (INPUT-5)](bug-skipped-end.md)
- [Bounds over skipped ranges missed too often (BOUNDS-1 and 6 to 9, KNOWN-9, KNOWN-22)](bug-skipped-range-coverage.md)
- [One small batch stalled a reader for minutes, and then ended its node](bug-slow-batch.md)
- [Far from Kafka, a claim took up to 36 s and healthy mergers fenced each other (PUBLISH-22)](bug-slow-claims.md)
- [No recount came while one broker's clock was far behind (INPUT-16)](bug-slow-clock-no-recount.md)
- [A slow fetch was repeated for ever (INPUT-8), and slow links stop results (AUDIT-10, KNOWN-19)](bug-slow-fetch.md)
- [A far node took minutes to cut its missed boundaries](bug-slow-missed-cuts.md)
- [A standby could not tell a slow composer from a dead one (COMPOSE-19)](bug-slow-or-dead-composer.md)
- [A URL hung a reader (QUERY-2, KNOWN-2)](bug-slow-patterns.md)
- [Slow answers to a quorum were thrown away](bug-slow-proofs-dropped.md)
- [Under `--exact`, a run of gaps held results up for minutes (EXACT-1, J-36)](bug-slow-rereads.md)
- [Readers whose turns slowed near a close left input unread (LENDING-2, J-57)](bug-slow-turns-at-a-close.md)
- [Very small nodes left input unread where they should have skipped (AUDIT-11)](bug-small-nodes-never-skipped.md)
- [A source that was made again with fewer partitions ended every node (TABLES-2)](bug-smaller-source-ends-nodes.md)
- [An older snapshot hid a rollup](bug-snapshot-hid-a-rollup.md)
- [A source that was added while no node ran was cut with no doubt](bug-source-added-while-stopped.md)
- [Every source waited for a table that could not be read (J-38)](bug-sources-wait-for-table.md)
- [One stale job file undid a change (COMPOSE-11)](bug-stale-file-wins.md)
- [A window saw a stale row of a table, on the word of a deposed leader (P59)](bug-stale-table-row.md)
- [By arrival, a large abort at a missed boundary stopped the job (INPUT-3)](bug-stalled-cuts.md)
- [Timestamps from before a job's first start are believed (J-31)](bug-stamps-before-first-start.md)
- [A breakdown's total was exact and short if another query's field was invalid (MEANING-3)](bug-stand-in-with-other-events.md)
- [Three kinds of wrong result of 0.2.0 were still believed (STORED-1)](bug-stored-more-evidence.md)
- [The fix of SQL's scopes kept some stored jobs from opening (STORED-4)](bug-stored-names-refused.md)
- [A stored job with OVERLAPS over a subquery could not be read](bug-stored-overlaps-refused.md)
- [Results that had joined a wrong row were still believed (STORED-1)](bug-stored-wrong-rows.md)
- [Events stamped inside a final window](bug-stragglers.md)
- [A gateway refused its own stream ids after shards were raised](bug-stream-ids-after-more-shards.md)
- [A stream and a total beside a change of the job (P44, P47)](bug-stream-past-a-replacement.md)
- [A stuck thread kept its work, and one that waited for ever was not noticed (QUERY-2)](bug-stuck-threads.md)
- [TIMESTAMPDIFF in milliseconds counted whole seconds (VALUES-18)](bug-subsecond-difference.md)
- [A sum stopped at 2⁶³ units (PUBLISH-1)](bug-sum-stops-at-largest-long.md)
- [The dashboard lacked two flags of totals, and emptied a long breakdown](bug-summary-lacked-flags.md)
- [After a suspension, old totals were not `stale`](bug-suspended-machine.md)
- [A node that merged many shards far from Kafka stopped publishing (PUBLISH-21)](bug-swamped-admin-client.md)
- [A large table kept rows that its new topic lacked (TABLES-7)](bug-sweep-across-chapters.md)
- [A small table outgrew its node while catching up (TABLES-8)](bug-table-catch-up.md)
- [A bill was refused if a table had been filled after its job began (STORED-9)](bug-table-filled-after-start.md)
- [One row decided whether a table's keys name its rows](bug-table-key-guess.md)
- [A row fell back to its record in another partition (TABLES-24, TABLES-26)](bug-table-key-in-two-partitions.md)
- [Older nodes joined stale rows where a newer one had recorded a loss](bug-table-loss-beside-older-nodes.md)
- [Old rows outlasted a topic that was filled again in an outage (TABLES-6)](bug-table-refilled-in-outage.md)
- [A node that started while a table's registry was down read nothing (TABLES-11)](bug-table-schema-not-kept.md)
- [A table's rows stayed unknown after brokers denied its topic for a moment](bug-table-topic-denied.md)
- [`weir tail` leaves out added shards (TAIL-1)](bug-tail-raised-shards.md)
- [`weir tail --where` missed decimals](bug-tail-where-decimal.md)
- [Process tests that assumed what they should have awaited](bug-tests-that-raced.md)
- [A quiet tiered partition blocked a bill](bug-tiered-bill.md)
- [By arrival, a new process took the time from one broker](bug-time-from-one-broker.md)
- [`TO_TIMESTAMP` refused times that Flink reads, and 0.50 became `.50`](bug-times-and-decimals-as-text.md)
- [Own topics that were made or placed badly](bug-topics-made-by-others.md)
- [Another program's topic could still pass for the job's (J-5)](bug-topics-taken-by-name.md)
- [A topic that became another program's was still changed and deleted (J-5)](bug-topics-taken-later.md)
- [Two mergers fenced each other for a minute over a torn commit](bug-torn-commit-duel.md)
- [A power cut in a version's last commit stopped the shard for good](bug-torn-last-commit.md)
- [A total ran across a change to another time field](bug-total-across-time-fields.md)
- [A total lost its past when a field's limits changed (ROLLUPS-8)](bug-totals-across-a-change-of-sign.md)
- [An upgrade lost the right totals of three kinds of query (STORED-5)](bug-totals-lost-at-raise.md)
- [A removed query's totals were not found](bug-totals-of-a-removed-query.md)
- [Under a quota, a reader that had lost one window lost them all (QUOTA-3)](bug-trailing-under-quota.md)
- [A TRIM with no character crashed the parser, and escapes in a string were ignored](bug-trim-and-escapes.md)
- [A stored job with `TRY_CAST(... AS INT)` stopped every upgraded node](bug-try-cast-refused.md)
- [Two expressions that differed in the type of a `TRY_CAST` were taken for one](bug-try-casts-taken-for-one.md)
- [One pause left an `--exact` node late for good on a slow link](bug-turns-under-exact.md)
- [Totals took numbers and times in groups for text](bug-typed-group-values.md)
- [KNOWN-22: a first abort was flagged, but outside the bound](bug-unanswered-abort-check.md)
- [A total with no rows hid an uncertain cut](bug-uncertain-cut-without-rows.md)
- [A node exited when its group's coordinator was cut off (QUORUM-30)](bug-unconnected-coordinator.md)
- [Failures that were never explained (KNOWN-28, KNOWN-30)](bug-unexplained-failures.md)
- [One unfit source kept every node from starting (TABLES-18)](bug-unfit-source-stops-start.md)
- [`WHERE` did not guard an expression in a lookup's `ON`](bug-unguarded-lookup-key.md)
- [A table's key in NFD matched no event in NFC (J-19)](bug-unicode-join-keys.md)
- [A union's column was published under another's name (VALUES-17)](bug-union-column-name.md)
- [The group `''` vanished over a `UNION ALL` (VALUES-1)](bug-union-empty-group.md)
- [An outer guard did not reach a branch of a `UNION ALL` (VALUES-9)](bug-union-guard.md)
- [CAST(NULL AS DOUBLE) left a union's column an integer (UNIONS-3)](bug-union-null-double.md)
- [A union's column that is 0 in every branch could not be summed (UNIONS-4)](bug-union-of-zeros.md)
- [A value too large for a union's column counted as 0 (UNIONS-1)](bug-union-overflow.md)
- [WEEK and MILLISECOND were refused over a subquery (UNIONS-5)](bug-unit-over-subquery.md)
- [Events whose row was unknown counted as having none (J-20)](bug-unknown-row-in-null-group.md)
- [Events whose row was unknown were left out of exact bills (TOLERANCE-6)](bug-unknown-row-passed-for-unselected.md)
- ["No such schema" was taken for ever (QUERY-6, QUERY-10, KNOWN-26)](bug-unknown-schema.md)
- [All results waited for a new partition's number (TABLES-23)](bug-unnumbered-partition.md)
- [Bounds over unread input missed too often (BOUNDS-2 to 5, KNOWN-8)](bug-unread-input-worst-case.md)
- [A burst's first window left its tail unread](bug-unread-tail.md)
- [A recount's partial in another layout ended the node](bug-unreadable-recount-partial.md)
- [An unclean election that no merger saw left no doubt](bug-unseen-unclean-election.md)
- [Fixes that had no test (KNOWN-31)](bug-untested-fixes.md)
- [An upgraded node refused the file that its job already had](bug-upgrade-with-own-file.md)
- [Accepted SQL made valid events invalid (QUERY-4)](bug-valid-events-invalid.md)
- [`weir verify` rejected an Avro event that nodes count (AVRO-1)](bug-verify-avro-block.md)
- [`weir verify` failed right runs while the registry was away, and after a `HOP` was changed](bug-verify-fails-right-runs.md)
- [`weir verify` took a record over 16 MiB for valid (INPUT-1)](bug-verify-long-record.md)
- [`verify` failed right results over schemas that nodes could read (KNOWN-26)](bug-verify-schemas.md)
- [A version whose ledger was lost after its last commit never finished](bug-version-never-finished.md)
- [A view with a source's name was ignored, or seen too early (VALUES-2)](bug-view-scopes.md)
- [7 / 2 was 3.5 beside an aggregate, and 3 inside it (VALUES-19)](bug-whole-constant-quotient.md)
- [A job with a very long CASE again no longer ran after an upgrade](bug-widening-outgrows-a-method.md)
- [A change that cut a window (COMPOSE-5, GATEWAY-8, GATEWAY-9)](bug-window-cut-by-change.md)
- [A stream outlived its token's key, and ID tokens could pass (GATEWAY-13, KNOWN-29)](bug-withdrawn-key.md)
- [A result that turns late is written twice (J-39, open)](bug-written-twice.md)
- [`last=yesterday` was always stale (ROLLUPS-10)](bug-yesterday-stale.md)
- [A young job forgot a doubt whose topic was deleted (DOUBT-1)](bug-young-job-forgets-doubt.md)
- [Counting stragglers in the next window](stragglers-in-the-next-window.md)
- [A trial of `weir query`, `weir remove` and the dashboard](trial-of-query-and-remove.md)
- [A trial of sketches, the reader by columns, compacted tables and zones](trial-of-sketches-and-reader.md)

## Superseded

These describe designs that are gone. They are kept for their measurements.

| Entry | Replaced by |
|---|---|
| [Meeting a burst in time](controller.md) | [The clock ends reading](clock-ends-reading.md) |
| [One governor for a node](governor.md) | [The clock ends reading](clock-ends-reading.md) |
| [A controller with four modes](load-shedder.md) | [The clock ends reading](clock-ends-reading.md) |
| [Shedding before the fetch](skipping-ranges.md) | [The clock ends reading](clock-ends-reading.md) and [one partial for each reader](one-partial-per-reader.md). Readers still skip ranges, but draw and weight them differently |
| [The tap: a cache of the log, not a second sample](tap.md) | [Removing the tap](tap-removed.md) |
| [Making the tap cheaper](tap-cost.md) | [Removing the tap](tap-removed.md) |
| [The third tap: decoding in the producer](tap-decoding.md) | [Removing the tap](tap-removed.md) |
| [One slot for each key, not for each key and partition](tap-keys.md) | [Removing the tap](tap-removed.md) |
| [Closing a window that came in digests](tapped-close.md) | [Removing the tap](tap-removed.md) |
