# Bugs

`scripts/journal-index` writes this page.

- [Open bugs, by id](open.md)

## Bills

- [`weir accept` failed once a source's topic was deleted (OPERATOR-10)](bills/accept-deleted-source.md)
- [`weir accept --late-input` accepted losses that had yet to happen (OPS-7)](bills/accepted-by-a-fast-clock.md)
- [A bill across a change of its query (COMPOSE-1, 6, 8 and 18)](bills/bill-across-changes.md)
- [A bill read all results of a job that began in the past (J-43)](bills/bill-read-the-whole-backlog.md)
- [A breakdown had no row for a part that lost every event (TOLERANCE-2)](bills/breakdown-lacks-a-lost-part.md)
- [A breakdown with many values had no recount (STRESS-5)](bills/breakdown-too-large.md)
- [`TIMESTAMPDIFF` from a `DATE` gave 91 billion days, and a `TIME` hid its milliseconds](bills/dates-among-times.md)
- [Other events hid a bill's invalid ones](bills/diluted-tolerance.md)
- [A bill could miss a doubt just after its topic was made again](bills/ends-before-doubts.md)
- [What exact answers still cannot show (J-18 to J-78)](bills/exactness-left-open.md)
- [An export kept a short recount after stragglers](bills/export-corrections.md)
- [An export left out damaged recounts, corrections and late marks (J-16)](bills/export-of-damaged-recounts.md)
- [A bill of only MAX left out groups](bills/extremes-without-rows.md)
- [Recounting a flood of names ended a small node, and ignored `--cpus`](bills/flood-ends-a-small-node.md)
- [Totals, bills and queries disagreed about what is whole](bills/four-tolerances.md)
- [A removed query's last windows in event time were never recounted (CHANGE-1)](bills/last-windows-of-a-query.md)
- [A bill passed over later input that Kafka lost, or may have (LATE-9)](bills/later-input-in-doubt.md)
- [`weir recount` said that a whole source had lost input (OPERATOR-11)](bills/light-source-recount.md)
- [A few long records were most of the spend, and the bill exited 0](bills/long-records-pass-tolerance.md)
- [A damaged or deleted doubt no longer stopped a bill (J-6)](bills/lost-findings.md)
- [Totals and bills believed results whose SQL had been misread (STORED-1, STORED-2)](bills/misread-results.md)
- [In event time, other windows' events dilute a bill's tolerance (TOLERANCE-4)](bills/neighbours-dilute-tolerance.md)
- [A bill ignored an uncertain cut in an upgraded job](bills/old-format-cut-in-bill.md)
- [One source's loss stopped every query's recount (J-60)](bills/one-lost-source.md)
- [Other windows' events diluted a bill's tolerance (TOLERANCE-4)](bills/other-windows-dilute.md)
- [Recounts that were owed were never made once recounts were turned off](bills/owed-recounts.md)
- [Totals miscounted a query's own events, and so disagreed with `weir recount`](bills/own-events-miscounted.md)
- [Running gateways took in recounts ever later (QUORUM-31)](bills/proofs-starved-recounts.md)
- [`weir query` took an added source's remade topic for an empty one](bills/query-of-a-remade-added-source.md)
- [`weir query` took a topic that was made again for an empty one](bills/query-of-a-remade-topic.md)
- [weir query overran --within (J-44)](bills/query-overruns.md)
- [`weir query` was "exact" after part of its search for late events (TOLERANCE-3)](bills/query-search-cut-short.md)
- [A recount that one gateway passed over was used by none (STRESS-6)](bills/recount-passed-over.md)
- [One odd name, a flood of names or spread keys took the recount from every group (PACING-3, PACING-4)](bills/recount-too-large.md)
- [Nodes that always shed finished no recounts (J-62)](bills/recounts-at-the-edge.md)
- [Recounts and bills that never came (KNOWN-27)](bills/recounts-that-never-come.md)
- [Turning recounts on gave open windows up as too large](bills/recounts-turned-on.md)
- [One value past 2^53 cost its whole query the recount](bills/rounding-cost-the-recount.md)
- [Bills and totals had rows that no event had](bills/rows-that-no-event-had.md)
- [A bad event that WHERE rules out refused a bill (TOLERANCE-1)](bills/ruled-out-event-refuses.md)
- [No recount came while one broker's clock was far behind (INPUT-16)](bills/slow-clock-no-recount.md)
- [A bill lacked stragglers that no result had shown (OPS-5, OPS-6)](bills/stragglers-that-no-result-shows.md)
- [Events stamped inside a final window](bills/stragglers.md)
- [A quiet tiered partition blocked a bill](bills/tiered-bill.md)
- [Events whose row was unknown were left out of exact bills (TOLERANCE-6)](bills/unknown-row-passed-for-unselected.md)
- [A recount's partial in another layout ended the node](bills/unreadable-recount-partial.md)
- [A young job forgot a doubt whose topic was deleted (DOUBT-1)](bills/young-job-forgets-doubt.md)

## Bounds

- [SAMPLING-3: percentiles missed when slow requests came in one batch](bounds/batch-of-slow-requests.md)
- [SAMPLING-8 and 9: bounds missed until a sample had met a batch, and averages always](bounds/batches-not-yet-met.md)
- [A bill chose its rows by a sketch's estimate (J-15)](bounds/bill-chosen-by-sketch.md)
- [SAMPLING-4: a campaign's total missed when its burst was skipped](bounds/burst-without-a-row.md)
- [An empty breakdown over skipped ranges had no flag (COMPOSE-16, KNOWN-25)](bounds/empty-breakdown-unflagged.md)
- [A topic's first abort was counted as events if it was all skipped (KNOWN-22)](bounds/first-abort.md)
- [KNOWN-9: dear events of a kind never seen can all be skipped](bounds/first-dear-events.md)
- [SAMPLING-6: the first window that skipped missed a lump that every window had](bounds/first-window-that-skips.md)
- [An estimated `events_late` looked like a count, and a change lost `cut_by` (KNOWN-25)](bounds/late-events-without-a-bound.md)
- [SAMPLING-1: a sampled `weir query` left out a light topic](bounds/light-topic-left-out.md)
- [Runs of strays that outnumber their group were missed (BOUNDS-11)](bounds/long-runs-of-strays.md)
- [BOUNDS-20: the few rows that just meet the target miss more often](bounds/lucky-rows.md)
- [A nested member placed a sampled event (QUERY-5)](bounds/nested-time.md)
- [Tumbling windows overlapped at a change of their offset (CHANGE-2)](bounds/overlap-at-a-change.md)
- [SAMPLING-10: averages missed when each group flushed on its own timer](bounds/own-flush-timers.md)
- [A composed window's percentile of a decimal missed by its last digit (J-21)](bounds/percentile-scaled-twice.md)
- [Events too rare for a sample to show (BOUNDS-1, BOUNDS-8, KNOWN-9, KNOWN-22)](bounds/rare-events.md)
- [J-63: replay declined the windows that an older build had sampled](bounds/replay-after-an-upgrade.md)
- [SAMPLING-5: rows that were chosen for being large missed their bounds](bounds/rows-chosen-by-luck.md)
- [Strays that come in runs were missed (BOUNDS-1)](bounds/runs-of-strays.md)
- [J-12: a sampled `weir query` missed one short burst](bounds/short-burst-in-a-query.md)
- [A false offset moved the end of a window that was skipped (INPUT-5)](bounds/skipped-end.md)
- [Bounds over skipped ranges missed too often (BOUNDS-1 and 6 to 9, KNOWN-9, KNOWN-22)](bounds/skipped-range-coverage.md)
- [Very small nodes left input unread where they should have skipped (AUDIT-11)](bounds/small-nodes-never-skipped.md)
- [KNOWN-22: a first abort was flagged, but outside the bound](bounds/unanswered-abort-check.md)

## Composer

- [A composed breakdown put other campaigns' amounts into a row's `high`](composer/amounts-in-composed-bounds.md)
- [A composed row had no room for the events that its window missed](composer/composed-row-tight-over-missing.md)
- [A composed window could be taken for a plain one of the version before](composer/composed-window-taken-for-plain.md)
- [The composer waited for ever for an old version's panes (COMPOSE-2)](composer/composer-waits-for-old-panes.md)
- [Two composers fenced each other for ever (COMPOSE-3)](composer/composers-fence-each-other.md)
- [Replay gave other composed bounds after a change of job in mid-upgrade](composer/composers-method.md)
- [The first windows of a new or changed query were never recounted (COMPOSE-6, COMPOSE-8, AUDIT-9, KNOWN-16)](composer/first-windows-never-recounted.md)
- [What had no row was not allowed for (QUERY-3, COMPOSE-10)](composer/groups-without-a-row.md)
- [A power cut in a composer's last transaction hid all later results](composer/idle-composer.md)
- [Three ways in which a job outgrew its nodes' heaps (COMPOSE-9, COMPOSE-12, KNOWN-10)](composer/job-outgrows-heap.md)
- [A window that took events by two latenesses (KNOWN-18)](composer/lateness-shortened.md)
- [A long hopping window held only a few hundred groups (COMPOSE-13)](composer/long-hop.md)
- [Windows were never recounted once their panes were deleted](composer/lost-panes-never-recounted.md)
- [One source's loss stopped every composed query's recount (J-60)](composer/lost-source-stops-composed.md)
- [A window that spanned an upgrade kept misread panes, and was exact (STORED-3)](composer/misread-panes.md)
- [`--start earliest` lost old events beside a composed query (START-2)](composer/old-events-in-the-lead-in.md)
- [Shards were raised without their partitions of panes (COMPOSE-22)](composer/panes-of-new-shards.md)
- [The panes of many shards outgrew the composer (STRESS-2)](composer/panes-outgrow-composer.md)
- [An open window took on a confidence that its bounds did not have (COMPOSE-17)](composer/raised-confidence.md)
- [Composed recounts were not written again if the composers' ledger was deleted with them](composer/recounts-and-ledger-deleted.md)
- [COMPOSE-21: replay declined a crowded window whose composer's heap had changed](composer/replay-after-a-change-of-heap.md)
- [Replay gave other rows for a window that had lost a pane](composer/replay-without-a-pane.md)
- [`weir check` overstated the room for groups (STRESS-9)](composer/room-of-a-window.md)
- [A standby could not tell a slow composer from a dead one (COMPOSE-19)](composer/slow-or-dead-composer.md)

## Export

- [An export by step of a breakdown lost all that was over an hour old (CLIENT-2)](export/breakdown-step-stopped.md)
- [A restarted export turned to another query, or refused its own](export/export-changes-query.md)
- [An export left rows out or repeated them, if a power cut came with a damaged batch](export/export-damage-and-power-cut.md)
- [A restarted export gave a damaged window as whole](export/export-damage-forgotten.md)
- [A restarted export repeated rows if its own last batch was damaged](export/export-damaged-output.md)
- [A row that a second correction dropped stayed in the table (EXPORT-1)](export/export-dropped-row.md)
- [A new export without `--query` took over another query's](export/export-fences-another.md)
- [One long name stopped `weir export` for good](export/export-long-emoji.md)
- [An export left out results that were damaged on every replica (J-16)](export/export-of-damaged-results.md)
- [An export gave a window as whole when retention had taken most of its rows](export/export-trimmed-window.md)
- [Misread windows were still exact in hops, histories and exports (STORED-8)](export/misread-windows-served.md)
- [The PostgreSQL recipe lacked a column](export/recipe-column.md)
- [An export kept the rows of a history that a restore had undone (OPS-3, OPS-4)](export/rows-of-a-restored-job.md)
- [A short step stayed exact once its single windows were deleted (K-5)](export/short-step-stayed-exact.md)
- [An export by step kept a removed job's figures as exact (CLIENT-5)](export/steps-of-a-removed-job.md)

## Formats

- [An Avro alias was ignored if another branch of a union had that name](formats/aliases-by-branch.md)
- [An Avro schema with a hyphen in its namespace could not be read](formats/avro-names.md)
- [A backfill emptied the first of two repeated hours (K-16)](formats/backfill-in-the-repeated-hour.md)
- [Some bad values each cost an exception (J-55)](formats/bad-values-threw.md)
- [Bare Avro went unread beside a source with a registry (VALUES-6, TABLES-10)](formats/bare-avro-beside-registry.md)
- [A deeply nested Protobuf schema ended the node](formats/deep-schema.md)
- [`each` summed Debezium's mark for an array that was not sent](formats/each-sums-an-unsent-array.md)
- [An Avro union's scalar branch on the way to `each` passed for an empty list](formats/each-through-a-union.md)
- [`unique` compared ids that no producer had written (OTHERS-1, OTHERS-9)](formats/ids-that-were-not-written.md)
- [With `each`, a total allowed for `max_items` twice over](formats/items-allowed-for-twice.md)
- [A late schema was forgotten (J-9), and one that no node saw is junk (J-17, J-29)](formats/late-schema-forgotten.md)
- [Totals went on lacking events whose schema came late (KNOWN-26)](formats/late-schema-totals.md)
- [One valid record stalled its reader for minutes](formats/long-record-stalls-reader.md)
- [A window that was read by the wrong schema kept its lower bound (OPS-8)](formats/misread-window-kept-its-low.md)
- [A bill hung for ever after the schema registry moved](formats/moved-registry.md)
- [A late schema was never added once both copies of its note were lost (J-9)](formats/notes-of-schemas-lost-twice.md)
- [`null_if: [-1]` missed `-1.0` (VALUES-3)](formats/null-if-by-value.md)
- [proto2 strings that are not UTF-8 were read as the same text](formats/proto2-strings-that-are-no-text.md)
- [Protobuf schemas that a registry accepts made events invalid (QUERY-6, by reading)](formats/protobuf-editions.md)
- [The key did not supply a plain Protobuf id whose path has an index](formats/protobuf-id-in-a-list.md)
- [The new Protobuf parser refused custom options, and dropped some fields](formats/protobuf-keywords.md)
- [One Protobuf event stopped a node (QUERY-1, QUERY-13)](formats/protobuf-memory.md)
- [A Protobuf field of another wire type was read as absent](formats/protobuf-wire-types.md)
- [`weir query --within` did not end while the registry was down (CONNECTORS-1)](formats/query-waits-for-registry.md)
- [A registry's contexts, rules and old message indexes were misread](formats/registry-contexts-and-rules.md)
- [An id that was reused while the registry was silent left totals wrong for good (J-28)](formats/reused-id-in-an-outage.md)
- [A bill was 0 after a registry gave a lost schema's id to another](formats/reused-schema-id.md)
- [A field's type was not checked against the job's own schema](formats/schema-type-unchecked.md)
- [Results were unflagged while a silent registry may have reused an id (J-28)](formats/silent-registry-unflagged.md)
- [A table's records were read by a schema whose id had been reused](formats/tables-and-reused-ids.md)
- ["No such schema" was taken for ever (QUERY-6, QUERY-10, KNOWN-26)](formats/unknown-schema.md)
- [Repeated hours, JSON in text, Debezium's marks and empty messages](formats/values-that-were-not-what-they-seemed.md)
- [Values with two readings were called exact (K-15, K-9)](formats/values-with-two-readings.md)
- [`weir verify` rejected an Avro event that nodes count (AVRO-1)](formats/verify-avro-block.md)
- [`verify` failed right results over schemas that nodes could read (KNOWN-26)](formats/verify-schemas.md)

## Gateway

- [Advice that named the wrong cause or command](gateway/advice-that-misled.md)
- [Alerts went by a limit that their day never had, or never came (CLIENT-7, K-3, K-11)](gateway/alerts-by-the-wrong-limit.md)
- [A token for one campaign read what the others spent (GATEWAY-6, 20, 21, KNOWN-3)](gateway/audit-leak.md)
- [A backlog outran the rollups (ROLLUPS-2)](gateway/backlog-outran-rollups.md)
- [With a blank pick, the dashboard's charts dropped null or empty text](gateway/blank-pick-in-charts.md)
- [The project's own checks passed what was wrong (QUERY-12, GATEWAY-18)](gateway/blind-judges.md)
- [One lightly sampled window held every campaign (PLAIN-1)](gateway/budget-paced-on-hidden-amounts.md)
- [A later page of a budget was `safe` though spent, or covered another range (CLIENT-10)](gateway/budget-pages.md)
- [A budget's table lacked rows that a join of it had (OTHERS-2, OTHERS-3, OTHERS-5)](gateway/budget-rows-differ-from-a-join.md)
- [Two wrong answers of budgets](gateway/budgets-at-midnight-and-behind-a-transaction.md)
- [An open Budgets tab kept the unit of an old measure](gateway/budgets-tab-kept-an-old-unit.md)
- [Totals ran across a field's move to another header (VALUES-11)](gateway/changed-header.md)
- [Prometheus' total was clipped by a change of the job, with no sign (ROLLUPS-7)](gateway/clipped-gauges.md)
- [Cursors passed over transactions that were still open (GATEWAY-7, GATEWAY-11, KNOWN-12, AUDIT-12, AUDIT-13)](gateway/commit-order.md)
- [A page could not end with a long name, or with a value that begins with `page.` (OTHERS-8, OTHERS-11)](gateway/cursors-of-odd-names.md)
- [Budgets' figures on the dashboard misled (DASHBOARD-1)](gateway/dashboard-budgets.md)
- [The days before the first rollup were never saved (ROLLUPS-4)](gateway/days-before-the-first-rollup.md)
- [A quarter whose sums were dropped was never saved (ROLLUPS-3, STRESS-3)](gateway/dropped-sums-never-saved.md)
- [The dashboard gave empty text the figure of null (DASHBOARD-20)](gateway/empty-group-on-the-dashboard.md)
- [One request for the end of time exhausted a gateway's heap (GATEWAY-19)](gateway/end-of-time.md)
- [The example bot overspent, and hid its errors (K-46)](gateway/example-bot.md)
- [One saved quarter let a whole backlog expire (RETENTION-2)](gateway/first-rollup-hid-a-backlog.md)
- [One address's TLS handshakes could take all of a gateway's threads (J-52)](gateway/flood-of-handshakes.md)
- [A forged token stopped the API (GATEWAY-1)](gateway/forged-token.md)
- [Every request waited 5 s for a frozen peer, and one caller could keep others out (K-19)](gateway/frozen-peer-filled-the-room.md)
- [A pending change of the job ended a gateway's thread (ROLLUPS-11)](gateway/gaps-of-a-pending-version.md)
- [A gateway lost a result that was damaged on one replica](gateway/gateway-damaged-batch.md)
- [New groups, one request or one caller exhausted a gateway's heap (GATEWAY-3, GATEWAY-4)](gateway/gateway-heap.md)
- [A gateway that outlived its job barred the next one (OPERATOR-13)](gateway/gateway-outlived-its-job.md)
- [A gateway went on serving a job that had been removed (J-68)](gateway/gateway-outlives-job.md)
- [A token's grants were compared as spelt (GATEWAY-40)](gateway/grants-as-spelt.md)
- [A misread row that no event joined took the bounds from right totals (STORED-6)](gateway/harmless-misread-row.md)
- [A gateway ran out of memory after inexact windows (GATEWAY-44)](gateway/heap-after-inexact-windows.md)
- [A gateway compared each held result with every other (J-42)](gateway/held-results-in-pairs.md)
- [A restart made a budget safe on a limit that was cut long ago (CLIENT-6)](gateway/hidden-cut-safe-after-restart.md)
- [`history?recounts=true` gave wrong exact values beside an uncertain cut (HISTORY-1)](gateway/history-at-an-uncertain-cut.md)
- [In event time, totals overlooked invalid events beside a range](gateway/invalid-beside-a-window.md)
- [A large budget never alerted, and nothing said so (CLIENT-3)](gateway/large-budget-never-alerted.md)
- [The dashboard showed an exact 0 for a 64-bit id (GATEWAY-12)](gateway/large-group-id.md)
- [A node whose last save failed let its results expire](gateway/last-save-failed-unheld.md)
- [Late events from just before an upgrade hide later ones (LATE-11)](gateway/late-events-around-an-upgrade.md)
- [Totals and bills missed late events that were missing but not "unread" (ROLLUPS-30)](gateway/late-events-missing.md)
- [Very long names ended every gateway (STRESS-4)](gateway/long-names-ended-gateways.md)
- [A token for a year was accepted on its last day (J-51)](gateway/long-token-on-its-last-day.md)
- [Before Kafka 4, a gateway could serve an aborted result (MARKER-1)](gateway/lost-abort-marker.md)
- [A table whose history was refused or lost lacked expired rows, and did not say so](gateway/lost-history-lacked-rows.md)
- [Rollups that Kafka lost were not made again](gateway/lost-rollups-not-made-again.md)
- [The dashboard said more than the API did](gateway/misleading-dashboard.md)
- [A breakdown's total was exact and a third too low (GATEWAY-2)](gateway/nameless-parts.md)
- [A total in event time had no `pace` once later input was lost (GATEWAY-43)](gateway/no-pace-after-lost-later-input.md)
- [A gateway that loaded an older build's sums gave another pace (GATEWAY-23)](gateway/older-sums-pace.md)
- [J-65: one evicted group is allowed what all of them had](gateway/one-evicted-group.md)
- [Ordinary sign-ins that failed (OUTSIDE-9, OUTSIDE-10, OUTSIDE-14)](gateway/ordinary-sign-ins.md)
- [The bot spent its budget again, or overspent (GATEWAY-5, GATEWAY-16)](gateway/pace-after-change.md)
- [`pace` was below what was spent, just after a change of a query in event time (GATEWAY-5)](gateway/pace-beside-a-change.md)
- [`pace` missed a lost burst that arrived within a window's lateness](gateway/pace-in-a-late-burst.md)
- [`pace` was too low if the day's first burst was lost (KNOWN-24)](gateway/pace-in-a-lost-burst.md)
- [A breakdown's pace was 0 for a group that had spent (PACE-2)](gateway/pace-of-a-breakdown.md)
- [A paused job's last quarter was never saved (ROLLUPS-1)](gateway/paused-jobs-last-quarter.md)
- [A total that must read old rows omits a group that had only late events (GATEWAY-42)](gateway/ranking-omits-groups-without-rows.md)
- [The dashboard showed a ratio of two amounts as money, a million times too small](gateway/ratio-shown-as-money.md)
- [Rollups pointed into a recounts topic that was deleted (ROLLUPS-9)](gateway/recounts-topic-made-again.md)
- [Regions refused other topic names, and a budget's CSV and gauges lacked `clipped`](gateway/regions-and-gauges-lesser.md)
- [`regions=all` added ranges that end at different times (CLIENT-4)](gateway/regions-ranges-differ.md)
- [A replaced query's totals vanished, and a changed ranking leaked (GATEWAY-10, GATEWAY-14)](gateway/replaced-query.md)
- [Results expired unsaved, with no warning (J-59)](gateway/results-expired-unannounced.md)
- [Results expired before they were rolled up (J-59)](gateway/results-expired-unsaved.md)
- [Resuming a job lost the total of its last day (ROLLUPS-20)](gateway/resumed-day-lost.md)
- [A large rollup was never saved (J-59)](gateway/rollup-too-large-to-save.md)
- [One exception ended the saving of rollups](gateway/saver-died.md)
- [Signing out did nothing while the provider was down](gateway/sign-out-needed-the-provider.md)
- [A dead source stayed fresh, and its budgets `safe` (CLIENT-9, OTHERS-4, K-2)](gateway/silence-by-offsets.md)
- [Two forms of a total never said that they were stale (GATEWAY-17)](gateway/silent-staleness.md)
- [An older snapshot hid a rollup](gateway/snapshot-hid-a-rollup.md)
- [A breakdown's total was exact and short if another query's field was invalid (MEANING-3)](gateway/stand-in-with-other-events.md)
- [A gateway refused its own stream ids after shards were raised](gateway/stream-ids-after-more-shards.md)
- [A stream and a total beside a change of the job (P44, P47)](gateway/stream-past-a-replacement.md)
- [The dashboard lacked two flags of totals, and emptied a long breakdown](gateway/summary-lacked-flags.md)
- [After a suspension, old totals were not `stale`](gateway/suspended-machine.md)
- [A limited token got other groups from an old version's metrics, and from a peer (CLIENT-1, CLIENT-8, K-20)](gateway/token-filter-by-position.md)
- [A total ran across a change to another time field](gateway/total-across-time-fields.md)
- [A total lost its past when a field's limits changed (ROLLUPS-8)](gateway/totals-across-a-change-of-sign.md)
- [An upgrade lost the right totals of three kinds of query (STORED-5)](gateway/totals-lost-at-raise.md)
- [Totals took numbers and times in groups for text](gateway/typed-group-values.md)
- [An unverified window kept its exact values in `latest`, its gauges and streams](gateway/unverified-latest-window.md)
- [A change that cut a window (COMPOSE-5, GATEWAY-8, GATEWAY-9)](gateway/window-cut-by-change.md)
- [A stream outlived its token's key, and ID tokens could pass (GATEWAY-13, KNOWN-29)](gateway/withdrawn-key.md)
- [`last=yesterday` was always stale (ROLLUPS-10)](gateway/yesterday-stale.md)

## Jobs

- [`weir apply` said "Cannot reach Kafka" while one broker of three was frozen](jobs/apply-beside-a-frozen-broker.md)
- [`weir apply` refused the file that its job already had](jobs/apply-own-file.md)
- [`weir apply` took a file that left out every event](jobs/apply-takes-misspelt-each.md)
- [weir apply did not finish under faults with very short panes (APPLY-1)](jobs/apply-with-short-panes.md)
- [A billing job over two sources could not be changed](jobs/billing-job-cannot-change.md)
- [A row that 0.2.0 had dropped stayed dropped after the upgrade (STORED-7)](jobs/dropped-row-stays-dropped.md)
- [Results of format 5 were believed though they could be wrong (K-13)](jobs/format-5-believed.md)
- [A job with a very long CASE no longer ran after an upgrade](jobs/guards-outgrow-a-method.md)
- [Rollups expired after a week in a topic that was made by hand (RETENTION-1)](jobs/hand-made-topics-expired.md)
- [A tail that was lost during an upgrade from format 3 left no doubt (J-13)](jobs/loss-during-upgrade.md)
- [Lowering a limit narrowed the bounds of earlier time](jobs/lower-limit-narrows-old-total.md)
- [Far from Kafka, a version started late while the one before it was being finished](jobs/next-version-waited.md)
- [Retention deleted a test's record (J-79)](jobs/record-from-1970.md)
- [A stored file that is now refused went on giving wrong exact results (STORED-2)](jobs/refused-stored-file.md)
- [Removing a query in event time could stop every merger](jobs/removed-query-by-other-fields.md)
- [Partitions are renumbered in silence after Kafka truncates the job topic (NUMBERS-1)](jobs/renumbered-after-truncation.md)
- [A repaired topic passed for one that nodes created, and was deleted](jobs/repaired-topic-passed-for-own.md)
- [Replay never ended if the job was changed meanwhile (REPLAY-1)](jobs/replay-past-a-seal.md)
- [Own topics that were made or placed badly](jobs/topics-made-by-others.md)
- [Another program's topic could still pass for the job's (J-5)](jobs/topics-taken-by-name.md)
- [A topic that became another program's was still changed and deleted (J-5)](jobs/topics-taken-later.md)
- [A removed query's totals were not found](jobs/totals-of-a-removed-query.md)
- [An upgraded node refused the file that its job already had](jobs/upgrade-with-own-file.md)
- [A version that read records in another way vouched for earlier input](jobs/versions-that-read-otherwise.md)
- [A job with a very long CASE again no longer ran after an upgrade](jobs/widening-outgrows-a-method.md)

## Kafka

- [A broker that has caught up can show aborted transactions (ABORT-1)](kafka/aborted-on-a-follower.md)
- [Recounts were given up, and a change was lost, on the word of a deposed leader](kafka/absent-on-a-deposed-leader.md)
- [Admin lookups believed one broker](kafka/admin-believes-one-broker.md)
- [SAMPLING-7: a batch of a few groups was remembered as one group's share](kafka/batch-of-a-few-groups.md)
- [SAMPLING-2: totals over groups missed when one batch held some of every group](kafka/batch-of-every-group.md)
- [One batch of long names cost a window its recount (STRESS-8)](kafka/batch-of-long-names.md)
- [SAMPLING-8: `low` was above the truth when cheap events came in batches](kafka/batches-of-free-events.md)
- [After a broker's death, claims waited 5 s for that broker (K-36)](kafka/claim-waits-for-dead-broker.md)
- [A full temporary folder ended a node at its first zstd batch (STRESS-7)](kafka/codec-needs-disk.md)
- [RECORD-7: a merger took the partition count from one broker](kafka/count-from-one-broker.md)
- [FAILOVER-1, 2, 3 and 7, RECORD-1, 2 and 9: cuts believed one broker](kafka/cuts-in-a-split.md)
- [A gateway beside a deposed leader served an old window as the latest (AUDIT-5)](kafka/deposed-leader.md)
- [`weir doctor` asked for the example's topic](kafka/doctor-asked-for-the-example.md)
- [An election during a restart of Weir needed an operator](kafka/election-while-down.md)
- [While a leader was dead, nodes asked the other brokers in a tight loop](kafka/end-asked-in-a-loop.md)
- [RECORD-3 and 4: commands read to a deposed leader's end](kafka/ends-from-deposed-leader.md)
- [A result was exact a moment before its time fell into doubt](kafka/exact-before-its-doubt.md)
- [A split stopped an export for over a minute](kafka/export-waits-in-a-split.md)
- [A merger stopped for good on a fetch of zeros](kafka/fetch-of-zeros.md)
- [`weir check` ran out of memory on a busy topic of many partitions](kafka/finished-ranges-fill-the-heap.md)
- [A producer lost its first batch to a new topic (KNOWN-1)](kafka/first-batch.md)
- [A forced election left no doubt if no broker restarted (J-25)](kafka/forced-election-unwatched.md)
- [One gzip batch of 160 kB ended a node](kafka/gzip-members.md)
- [Two things about the input that Weir cannot know in time](kafka/limits-of-watching.md)
- [FAILOVER-6: a deposed leader was believed about a loss](kafka/loss-by-deposed-leader.md)
- [A node that ran through a restore left time that could never be billed (OPERATOR-5)](kafka/losses-after-restore.md)
- [Losses went unnoticed without the optional rights (J-7)](kafka/losses-without-rights.md)
- [A majority of brokers that was cut off from the controllers was believed (QUORUM-4)](kafka/majority-cut-off.md)
- [`weir status` said nothing of a misspelt zone (J-69)](kafka/misspelt-zone.md)
- [With the documented ACLs, a new broker opened every bound (OPERATIONS-2)](kafka/new-broker-under-acls.md)
- [A node that starts under a spent quota gets little of it (QUOTA-2)](kafka/new-node-under-quota.md)
- [A node exited when Kafka had fenced all its brokers for a moment](kafka/no-brokers.md)
- [A follower that had once seen one live broker stayed with it](kafka/once-the-only-broker.md)
- [A partial from before a restore cost a window its bill (RESTORE-1)](kafka/partial-outlives-restore.md)
- [No rescue plan reached any node while brokers were split](kafka/plans-stay-with-deposed-leader.md)
- [A node's partials went to a deposed leader for as long as a split lasted](kafka/producer-stays-with-deposed-leader.md)
- [An outage of the identity provider ended every node (OTHERS-6)](kafka/provider-outage.md)
- [A merger published as exact before it had read the doubts (OPS-2)](kafka/published-before-reading-doubts.md)
- [Three of seven brokers passed for a majority](kafka/quorum-of-five.md)
- [With two brokers, the loss of either stopped every result](kafka/quorum-of-two.md)
- [One batch stopped every node (INPUT-1, PACING-5)](kafka/record-length.md)
- [A recount was refused during a split (QUORUM-3)](kafka/recount-refused-in-a-split.md)
- [REGEXP_REPLACE split a character after an empty match (VALUES-20)](kafka/replace-splits-emoji.md)
- [A new column restores an older row if the newest record has expired (TABLES-26)](kafka/reread-restores-an-older-row.md)
- [A brief delay fed itself, since slow requests were sent again](kafka/resent-because-slow.md)
- [After a restore from before a change of job, every window came twice](kafka/restore-before-a-change.md)
- [A node that was away during a restore ran on](kafka/restore-missed-while-away.md)
- [After a restore from a backup, the time since the backup was an exact zero](kafka/restore-passes-for-quiet.md)
- [Compaction hid a restore from a node that was away (RESTORE-2)](kafka/restore-sign-compacted.md)
- [A backup from a node's last seconds in touch passed for no restore (RESTORE-3)](kafka/restore-to-the-last-seconds.md)
- [Settings, groups and transactions were taken from one broker](kafka/settings-from-one-broker.md)
- [Ways in which a shard stopped for good](kafka/shard-stalls.md)
- [One small batch stalled a reader for minutes, and then ended its node](kafka/slow-batch.md)
- [A slow claim or commit failed after 5 s, and a dropped connection was kept for 15 (SLOW-1)](kafka/slow-commit-given-up.md)
- [A slow fetch was repeated for ever (INPUT-8), and slow links stop results (AUDIT-10, KNOWN-19)](kafka/slow-fetch.md)
- [Slow answers to a quorum were thrown away](kafka/slow-proofs-dropped.md)
- [With stock brokers, a broker's death left a window late and incomplete](kafka/stock-election-outlasts-the-wait.md)
- [By arrival, a new process took the time from one broker](kafka/time-from-one-broker.md)
- [By arrival, one broker's time was believed without a vote (CLOCK-1)](kafka/time-without-a-vote.md)
- [Under a quota, a reader that had lost one window lost them all (QUOTA-3)](kafka/trailing-under-quota.md)
- [A node exited when its group's coordinator was cut off (QUORUM-30)](kafka/unconnected-coordinator.md)

## Low-priority

- [A query of low priority called a window exact though its input was lost](low-priority/exact-over-lost-input.md)
- [Ten lanes of short windows fell behind for good on an idle node](low-priority/many-lanes-of-short-windows.md)
- [An inexact row of low priority had the next live window recounted](low-priority/needless-recount.md)
- [An event that was invalid only at low priority had no dead letter](low-priority/no-dead-letter.md)
- [One stuck source stopped every query of low priority](low-priority/one-source-stopped-all.md)
- [A lane stayed with a table that had outgrown the heap, and waited for a deleted topic (LANE-1, LANE-2)](low-priority/outgrown-table-and-deleted-topic.md)
- [Recounts that a query of low priority was owed could be forgotten](low-priority/owed-recounts-dropped.md)
- [Some stragglers never corrected a query of low priority](low-priority/stragglers-never-corrected.md)
- [A slow write of low priority hid live results, or lost its own window](low-priority/write-hid-live-results.md)

## Moves

- [`weir accept` ended a move's doubt before any node had started (MOVE-3)](moves/accept-before-start.md)
- [Three refusals gave advice that could not be followed](moves/advice-that-could-not-be-followed.md)
- [A frozen node published into the job that had replaced its own (OPS-1)](moves/frozen-node-through-restore.md)
- [A load just after a removal timed out](moves/load-just-after-a-removal.md)
- [After a load was killed, a node began a new, empty job (MOVE-4)](moves/load-killed-early.md)
- [A load onto a restored Kafka skipped new events](moves/load-onto-restored-kafka.md)
- [A move onto a mirror lost its first events if a batch spanned the cut](moves/mirror-batch-across-the-cut.md)
- [A load cut a mirror too early among records that repeat](moves/mirror-matched-too-early.md)
- [A load onto a mirror in which it found no place went by timestamps](moves/mirror-without-its-place.md)
- [A move onto a mirror lost the events that were in flight at the save (K-12)](moves/move-onto-mirror.md)
- [A moved job read its first events by the old schema registry](moves/move-to-another-registry.md)
- [A job could not be saved before its upgrade (MOVE-6)](moves/no-backup-before-upgrade.md)
- [An older copy after a killed load left the time between them lost](moves/older-copy-after-killed-load.md)
- [Replay declined the results of a `unique` query after an acceptance](moves/replay-after-accept.md)
- [A loaded job lost the rows that only its history had (MOVE-2)](moves/restore-drops-kept-rows.md)
- [A loaded job joined old events to today's rows (MOVE-1)](moves/restore-joins-later-rows.md)
- [A copy could lack the stragglers of its last window, unflagged](moves/stragglers-in-last-window.md)
- [Two acceptances of parts of one doubt undid each other](moves/two-accepts-at-once.md)
- [An upgrade failed where nodes may not create topics (MOVE-5)](moves/upgrade-with-printed-topics.md)

## Publishing

- [Another job's partials](publishing/another-jobs-partials.md)
- [Alerts and exports ignored `results_codec` (OTHERS-10)](publishing/codecs-that-users-read.md)
- [A commit that Kafka's client sends again](publishing/commit-sent-again.md)
- [A changer that died held all results up (KNOWN-28)](publishing/dead-changer.md)
- [`--exact` gave windows up](publishing/exact-gives-up.md)
- [A slow merger took back the shards that it had been fenced from](publishing/fenced-merger-took-back.md)
- [The gateway judged transactions by a weaker rule than Kafka's](publishing/gateway-transaction-rule.md)
- [Two slow writes cost a result most of its rows (K-39)](publishing/halved-after-a-delay.md)
- [Another program's lines passed for Weir's records (OPERATOR-20)](publishing/invoices-passed-for-claims.md)
- [A large late result never crossed a slow link](publishing/large-batch-on-slow-link.md)
- [A publisher that died just after a version's last commit hid the next version's results](publishing/last-receipt-left-open.md)
- [With `--exact` on mergers only, a version's last windows could wait for ever](publishing/last-windows-wait.md)
- [A node that stopped left a late mark's transaction open (K-26)](publishing/late-mark-left-open.md)
- [A ledger that is lost, or behind](publishing/ledger-behind.md)
- [Long names ran mergers out of memory](publishing/long-names-fill-the-heap.md)
- [Damage made a losing proposal the job, and every window came twice](publishing/losing-proposal-after-damage.md)
- [Each lost spilled partial cost a pass over its window](publishing/lost-spilled-partials.md)
- [A merger blocked on its producer's metadata, and stayed ready](publishing/merger-blocked-on-metadata.md)
- [Mergers moved shards and grew their heaps in the middle of a late close](publishing/moves-in-a-late-close.md)
- [A merger of an older build published into the next job of its namespace](publishing/older-merger-outlives-job.md)
- [Blocks overlapped their buffers, against Arrow's format](publishing/overlapping-buffers.md)
- [After a power cut, a shard never published again (AUDIT-1, KNOWN-15)](publishing/power-cut-transactions.md)
- [A publisher that could not reach one broker left a window uncounted](publishing/publisher-cut-off-from-leader.md)
- [A merger was ready though nothing was published (OPERATOR-12)](publishing/ready-without-results.md)
- [Records that brokers with a cap of 1 MB refused](publishing/records-over-a-megabyte.md)
- [Replay held every decision](publishing/replay-memory.md)
- [Each closed connection made writers read the results again](publishing/results-read-again.md)
- [Segments that are smaller than a batch left a window short](publishing/segments-smaller-than-a-batch.md)
- [A shard stopped after a link had failed for three seconds](publishing/silent-admin-connection.md)
- [Far from Kafka, a claim took up to 36 s and healthy mergers fenced each other (PUBLISH-22)](publishing/slow-claims.md)
- [Under `--exact`, a run of gaps held results up for minutes (EXACT-1, J-36)](publishing/slow-rereads.md)
- [A shard stopped on a topic that takes only small batches (PUBLISH-23)](publishing/small-batches.md)
- [A sum stopped at 2⁶³ units (PUBLISH-1)](publishing/sum-stops-at-largest-long.md)
- [A node that merged many shards far from Kafka stopped publishing (PUBLISH-21)](publishing/swamped-admin-client.md)
- [Two mergers fenced each other for a minute over a torn commit](publishing/torn-commit-duel.md)
- [A power cut in a version's last commit stopped the shard for good](publishing/torn-last-commit.md)
- [An unclean election that no merger saw left no doubt](publishing/unseen-unclean-election.md)
- [A version whose ledger was lost after its last commit never finished](publishing/version-never-finished.md)
- [A zstd batch that librdkafka could not unpack](publishing/zstd-batches-too-large-to-unpack.md)

## Reading

- [J-35: added partitions went unread during a split](reading/added-partitions-unread-in-a-split.md)
- [A reader that could not save its partials was never rescued (HISTORY-2)](reading/cannot-save-is-never-rescued.md)
- [One invalid event could hold a reader for good](reading/dead-letter-wait.md)
- [Under `--exact`, a window whose start had been deleted was asked for again and again](reading/deleted-start-asked-for-again.md)
- [A start far in the past stopped results, or ran out of memory (INPUT-7)](reading/early-start.md)
- [An invalid event with no key was counted, in the simulator](reading/empty-key-in-columns.md)
- [An empty search by time was taken for an empty log](reading/empty-search.md)
- [Large escaped texts filled the heap (QUERY-9)](reading/escaped-text-memory.md)
- [A quiet partition whose events had expired made windows unbillable](reading/expired-idle-partition.md)
- [An export repeated a shard after partitions were added to its topic](reading/export-added-partitions.md)
- [A merger kept the room that it had when it started](reading/first-mergers-room.md)
- [A flush of strays to a hot partition was never learned (BOUNDS-14)](reading/flush-beside-a-hot-partition.md)
- [Added partitions were never placed if the group's sync was slow](reading/forgotten-rebalance.md)
- [Two nodes could disagree on when a partition is handed over](reading/handover-race.md)
- [The shares of the heap added up to more than the heap (KNOWN-13)](reading/heap-budget.md)
- [Helpers that got faster were taken for dead (LENDING-1)](reading/helpers-taken-for-dead.md)
- [An idle partition whose events had expired cost an outage its recounts (FAILOVER-5)](reading/idle-expired-partition.md)
- [A reader thread without partitions stopped its node's recounts (PACING-2)](reading/idle-thread-stops-recounts.md)
- [One large batch overflowed a reader's table](reading/large-batch-overflowed.md)
- [A late window took the live one's time](reading/late-window-took-the-live-ones-time.md)
- [A merger's memory followed a window's events](reading/memory-followed-events.md)
- [Polars could not open a block with a null group (BLOCKS-1)](reading/null-index-in-blocks.md)
- [One starved host made every window of a thousand nodes late](reading/one-starved-host-among-many.md)
- [A partition that was added during a split was overlooked](reading/overlooked-partition.md)
- [A partition that was added before a new source began cost windows their recounts (TABLES-17)](reading/partition-before-new-source.md)
- [A deposed leader sent a reader back to the start](reading/reader-sent-back.md)
- [A release lacked the `./weir` that its manual runs](reading/release-lacks-launcher.md)
- [A rescue missed the cutoff if partials were slow to save (HELP-1)](reading/rescue-saved-too-late.md)
- [Shards asked again for what a woken owner had saved](reading/rescues-called-off-too-soon.md)
- [Overloaded readers lent each other the end of a window (P25)](reading/room-at-a-close.md)
- [A lost tail that a reader had heard of but not read](reading/seen-tail.md)
- [A slow Kafka was taken for other faults, and answered with more work](reading/slow-kafka-taken-for-other-faults.md)
- [A URL hung a reader (QUERY-2, KNOWN-2)](reading/slow-patterns.md)
- [Readers whose turns slowed near a close left input unread (LENDING-2, J-57)](reading/slow-turns-at-a-close.md)
- [A flood of groups ended a merger with a small heap](reading/small-merger-exited.md)
- [A source that was made again with fewer partitions ended every node (TABLES-2)](reading/smaller-source-ends-nodes.md)
- [A stuck thread kept its work, and one that waited for ever was not noticed (QUERY-2)](reading/stuck-threads.md)
- [`weir tail` leaves out added shards (TAIL-1)](reading/tail-raised-shards.md)
- [Failures that were never explained (KNOWN-28, KNOWN-30)](reading/unexplained-failures.md)
- [All results waited for a new partition's number (TABLES-23)](reading/unnumbered-partition.md)
- [Bounds over unread input missed too often (BOUNDS-2 to 5, KNOWN-8)](reading/unread-input-worst-case.md)
- [A burst's first window left its tail unread](reading/unread-tail.md)

## Sql

- [`AND` did not guard a division](sql/and-does-not-guard.md)
- [`SUM(seconds / 3600.0)` rounded each event (VALUES-14)](sql/constant-divisor.md)
- [A filtered sum of a union's constant was 0 over no events (VALUES-16, TABLES-22)](sql/constant-sum-of-nothing.md)
- [OPERATOR-6: `CORRUPT_MESSAGE` was handled nowhere](sql/corrupt-message.md)
- [A CSV's `12.000` was 12, and `46085.5` a time in 1970 (VALUES-10)](sql/csv-points-and-days.md)
- [An empty `StringValue` was null (VALUES-15)](sql/empty-string-wrapper.md)
- [A badly written time made every event invalid](sql/failing-constant.md)
- [A filter on another source's key field kept invalid events out of every count (SOURCES-2)](sql/filter-past-a-key.md)
- [Functions that differed from Flink's (QUERY-7, QUERY-8)](sql/flink-functions.md)
- [A float's value depended on the JDK (VALUES-12)](sql/float-by-java.md)
- [A group that is repeated `{0}` times was extracted as empty text (REGEXP-1)](sql/group-repeated-no-times.md)
- [A huge stored expression stopped upgraded nodes (QUERY-20)](sql/huge-stored-expression.md)
- [Integers overflowed at 32 bits, and wrapped round unnoticed beside a decimal](sql/integer-overflow.md)
- [The job file was misread without a word (QUERY-11, KNOWN-23)](sql/job-file-misread.md)
- [One long event could end a node (QUERY-22)](sql/long-event-ends-node.md)
- [Raising the format cost SUM(cost / 100.0) its totals and bills (MEANING-2)](sql/lossless-quotient-raised.md)
- [Through a view, a nested field was read as a top-level one (VALUES-4)](sql/nested-name-in-view.md)
- [An expression that fails was "not null" (VALUES-22)](sql/null-test-of-a-failure.md)
- [`SQL_TSI_MICROSECOND` dropped the fraction of a second (UNITS-1)](sql/odbc-time-unit.md)
- [Keys that contradict their values, or are padded](sql/odd-keys.md)
- [A quotient inside CASE or COALESCE was rounded in each event (UNIONS-2)](sql/quotient-in-choice.md)
- [Another spelling of an expression cut an unchanged query's totals](sql/respelt-expression.md)
- [`ROUND` wrapped round near 2⁶³](sql/round-wraps.md)
- [A rounded decimal became `13.00` as text, and not `13`](sql/rounded-decimal-as-text.md)
- [One stale job file undid a change (COMPOSE-11)](sql/stale-file-wins.md)
- [Three kinds of wrong result of 0.2.0 were still believed (STORED-1)](sql/stored-more-evidence.md)
- [The fix of SQL's scopes kept some stored jobs from opening (STORED-4)](sql/stored-names-refused.md)
- [A stored job with OVERLAPS over a subquery could not be read](sql/stored-overlaps-refused.md)
- [A stored time pattern went on being misread, as exact (K-1)](sql/stored-pattern-stays-misread.md)
- [`weir tail --where` missed decimals](sql/tail-where-decimal.md)
- [TO_TIMESTAMP dropped parts, and ANTI JOIN was an inner join](sql/time-formats-and-join-words.md)
- [`TO_TIMESTAMP` gave null for `MAR` and `pm` (K-9)](sql/times-in-another-case.md)
- [A TRIM with no character crashed the parser, and escapes in a string were ignored](sql/trim-and-escapes.md)
- [A stored job with `TRY_CAST(... AS INT)` stopped every upgraded node](sql/try-cast-refused.md)
- [Two expressions that differed in the type of a `TRY_CAST` were taken for one](sql/try-casts-taken-for-one.md)
- [`WHERE` did not guard an expression in a lookup's `ON`](sql/unguarded-lookup-key.md)
- [A union's column was published under another's name (VALUES-17)](sql/union-column-name.md)
- [The group `''` vanished over a `UNION ALL` (VALUES-1)](sql/union-empty-group.md)
- [An outer guard did not reach a branch of a `UNION ALL` (VALUES-9)](sql/union-guard.md)
- [CAST(NULL AS DOUBLE) left a union's column an integer (UNIONS-3)](sql/union-null-double.md)
- [A union's column that is 0 in every branch could not be summed (UNIONS-4)](sql/union-of-zeros.md)
- [A value too large for a union's column counted as 0 (UNIONS-1)](sql/union-overflow.md)
- [WEEK and MILLISECOND were refused over a subquery (UNIONS-5)](sql/unit-over-subquery.md)
- [Events whose row was unknown counted as having none (J-20)](sql/unknown-row-in-null-group.md)
- [Accepted SQL made valid events invalid (QUERY-4)](sql/valid-events-invalid.md)
- [A view with a source's name was ignored, or seen too early (VALUES-2)](sql/view-scopes.md)
- [7 / 2 was 3.5 beside an aggregate, and 3 inside it (VALUES-19)](sql/whole-constant-quotient.md)
- [`TO_TIMESTAMP` read `BST` in the wrong zone](sql/zone-names-that-are-shared.md)

## Tables

- [Debezium's Avro delete of row 25 blanked row 2 (TABLES-13)](tables/binary-delete-hits-another-row.md)
- [Debezium's `__deleted` was ignored in Avro (TABLES-3)](tables/binary-deleted-flag.md)
- [A joined table ignored a change of its registry](tables/changed-registry-ignored.md)
- [A producer's wrong clock moved a table's change within an outage](tables/changes-dated-by-a-wrong-clock.md)
- [Campaign ids with one hash code stopped all results (PACING-1)](tables/colliding-names.md)
- [`weir apply` ran out of memory on the table that it was to narrow](tables/command-outgrew-its-heap.md)
- [A window joined an old row, since its own was compacted away in an outage (COMPACTED-1, J-1, J-2, J-3, J-4)](tables/compacted-table-row.md)
- [A table's date 20270108 was a time in 1970 (VALUES-21)](tables/csv-date-without-dashes.md)
- [Rows whose records had expired vanished after a table's topic was cut back](tables/cut-back-deletes-expired-rows.md)
- [A new column revived a deleted row (TABLES-5)](tables/deleted-row-returns.md)
- [Dropping a join while its table was unreadable left that time without recounts (TABLES-9)](tables/dropped-join-unsettled.md)
- [Rows whose records had expired vanished after a 16 s stop (TABLES-4)](tables/expired-table-rows.md)
- [One branch's field voided another source's events (VALUES-8, TABLES-19)](tables/field-of-another-branch.md)
- [Totals added two definitions of a followed column (TABLES-40)](tables/followed-column-meaning.md)
- [A job wrote into a topic that it read (OPERATOR-4)](tables/job-wrote-into-its-input.md)
- [`JOIN` ignored a view with its table's name (VALUES-5)](tables/joined-view.md)
- [One junk record without a key spoilt a table for good (J-53)](tables/keyless-junk-row.md)
- [A late first copy of new columns dated its changes too early (TABLES-51)](tables/late-first-copy-of-new-columns.md)
- [Today's rows were applied to the past after two topics were lost (OPERATOR-9)](tables/lost-copy-mark.md)
- [Another source or query changed a query's meaning (VALUES-7, TABLES-12)](tables/meaning-by-source.md)
- [Totals and bills ran across a change of a join, a zone, a unit or a null_if (MEANING-1)](tables/meaning-of-readings.md)
- [A row with a null `ON` column took another row's events (TABLES-1)](tables/null-join-column.md)
- [A pattern that ignored case never finished compiling](tables/pattern-never-compiled.md)
- [A Protobuf table whose id was only in the key no longer joined (TABLES-27)](tables/protobuf-id-in-key.md)
- [`weir query` joined rows by a slow producer's clock (K-17)](tables/query-by-a-slow-clock.md)
- [`weir query` joined rows that the job had recorded as unknown](tables/query-forgets-unknown-rows.md)
- [`weir query` took a stale row of one table if it also joined one of the job's](tables/query-one-time-for-all-tables.md)
- [`weir query` joined today's rows to the past (J-11)](tables/query-present-rows.md)
- [A query was refused for rows that none of its events joined](tables/query-refused-for-unused-rows.md)
- [`weir query` joined the wrong one of two rival rows](tables/query-rival-written-again.md)
- [`weir query` joined a row that was added long after the event](tables/query-row-added-later.md)
- [A table skipped the changes that took the offsets of lost records](tables/regrown-table-topic.md)
- [Replay ended at a window whose rows were gone (TABLES-20)](tables/replay-without-rows.md)
- [Reading a table again brought back the value before an unreadable one (TABLES-25)](tables/reread-revives-a-value.md)
- [A budget served superseded limits while its table was read again](tables/reread-serves-old-limits.md)
- [A displaced row won again in the next chapter (TABLES-15)](tables/restated-row-wins.md)
- [A row that was written again lost to the one that had displaced it (TABLES-14)](tables/rewritten-row-loses.md)
- [Another source's longer key stopped invalid events from counting (VALUES-13, TABLES-21)](tables/shorter-key.md)
- [Shorter windows began with rows that longer ones had settled (TABLES-16)](tables/shorter-windows-stale-row.md)
- [Every source waited for a table that could not be read (J-38)](tables/sources-wait-for-table.md)
- [A window saw a stale row of a table, on the word of a deposed leader (P59)](tables/stale-table-row.md)
- [Results that had joined a wrong row were still believed (STORED-1)](tables/stored-wrong-rows.md)
- [A large table kept rows that its new topic lacked (TABLES-7)](tables/sweep-across-chapters.md)
- [A small table outgrew its node while catching up (TABLES-8)](tables/table-catch-up.md)
- [A bill was refused if a table had been filled after its job began (STORED-9)](tables/table-filled-after-start.md)
- [One row decided whether a table's keys name its rows](tables/table-key-guess.md)
- [A row fell back to its record in another partition (TABLES-24, TABLES-26)](tables/table-key-in-two-partitions.md)
- [Older nodes joined stale rows where a newer one had recorded a loss](tables/table-loss-beside-older-nodes.md)
- [Old rows outlasted a topic that was filled again in an outage (TABLES-6)](tables/table-refilled-in-outage.md)
- [A node that started while a table's registry was down read nothing (TABLES-11)](tables/table-schema-not-kept.md)
- [A table's rows stayed unknown after brokers denied its topic for a moment](tables/table-topic-denied.md)
- [One unfit source kept every node from starting (TABLES-18)](tables/unfit-source-stops-start.md)
- [A table's key in NFD matched no event in NFC (J-19)](tables/unicode-join-keys.md)

## Testing

- [`weir accept` accepted more time than it was given](testing/accept-takes-whole-doubt.md)
- [Tests that could fail, or pass, by chance (KNOWN-11)](testing/chance-failures.md)
- [`weir doctor` passed a compacted input (OPERATOR-14)](testing/doctor-compacted.md)
- [Chance failures whose causes were only inferred (J-80 to J-83)](testing/inferred-chance-failures.md)
- [Why `LateEventsIT` failed by chance: a slow answer from the leader](testing/late-events-refusal.md)
- [Process tests that assumed what they should have awaited](testing/tests-that-raced.md)
- [Fixes that had no test (KNOWN-31)](testing/untested-fixes.md)
- [`weir verify` called the least decimal invalid](testing/verifier-refused-the-least-decimal.md)
- [`weir verify` failed right runs while the registry was away, and after a `HOP` was changed](testing/verify-fails-right-runs.md)
- [`weir verify` took a record over 16 MiB for valid (INPUT-1)](testing/verify-long-record.md)
- [`weir verify` passed a wrong recount if its bound was narrow](testing/verify-passed-a-narrow-miss.md)

## Time

- [By arrival, absent offsets passed for markers (INPUT-5, KNOWN-6, INPUT-6)](time/absent-offsets.md)
- [By arrival, one batch from the future drew an outage's cuts to itself (KNOWN-28)](time/batch-from-the-future.md)
- [A window whose input was deleted had a high of 31 for 100 events (CUT-2)](time/believed-cut-over-deletion.md)
- [One broker's clock was ahead for a moment](time/clock-ahead.md)
- [A node ended itself when its clock jumped](time/clock-jump-ends-node.md)
- [One refused clock topic ended a node's votes on the time](time/clock-topic-refused-for-ever.md)
- [A removed query whose time was an expression lost its upper bounds (LATE-10)](time/computed-time-dropped.md)
- [Producers' timestamps placed cuts too early](time/cut-before-what-was-read.md)
- [A node that had not heard of shorter windows cut by the old ones](time/cut-by-an-old-schedule.md)
- [RECORD-5: a node cut by its own fast clock](time/cuts-by-own-clock.md)
- [By arrival, windows whose cuts and input were both lost were recounted as exact zeros](time/cuts-remade-in-deleted-input.md)
- [A job by arrival made no cuts over a slow link (QUORUM-8)](time/cutters-on-slow-links.md)
- [One damaged batch of the job topic or the cuts stopped every start (J-45)](time/damaged-job-or-cuts.md)
- [By arrival, input that was deleted before it was cut was billed as nothing](time/deleted-while-uncut.md)
- [`--start earliest` began at the third event](time/earliest-began-late.md)
- [`--start earliest` put an old history in one window](time/earliest-with-an-old-history.md)
- [Comparing tails never ended, so a power cut went unflagged](time/endless-comparing.md)
- [Missed cuts hid events from a window in event time](time/events-before-an-uncertain-opening.md)
- [In event time, an evicted slot left a short exact row](time/evicted-slot.md)
- [Expired stragglers left earlier windows exact (K-14)](time/expired-stragglers.md)
- [By arrival, far from the brokers, no window was ever cut again](time/far-cuts.md)
- [A node went by its own clock if no broker stamped in 3 s](time/first-clock-reading.md)
- [Extrapolated rows took over twice the bytes, which made results late](time/heavy-extrapolated-rows.md)
- [A bill and a total disagreed on a source's late event that adds 0 (J-14)](time/late-event-that-adds-nothing.md)
- [A changed query's first recount counted late events again (CHANGE-3 and CHANGE-4)](time/late-events-counted-twice.md)
- [A refused bill was given once its late events had expired](time/late-events-expire-unread.md)
- [Bills and totals overlooked late events that no result counts (LATE-2 to LATE-4)](time/late-events-uncounted.md)
- [A bill missed late events that no reader had seen](time/late-events-unread.md)
- [A bill gave a limit on its late events as their number](time/late-limit-as-count.md)
- [A result was late, and nothing said so](time/late-mark.md)
- [Late marks beside damaged batches and power cuts](time/late-marks-beside-damage.md)
- [Late records hid a deletion from `weir query` (J-30)](time/late-records-hide-deletion.md)
- [A bill searches for late events by producers' timestamps (LATE-5)](time/late-search-by-stamps.md)
- [A long backlog by arrival had no upper bounds (KNOWN-27)](time/long-backlog.md)
- [By arrival, a stop that lost both the cuts and the input was billed as zero](time/lost-cuts-and-input.md)
- [By arrival, lost cuts were made afresh, and bills changed](time/lost-cuts.md)
- [By arrival, time that was lost with the input topic passed for empty](time/new-topic-by-arrival.md)
- [`weir status` said that a busy topic held no events](time/no-input-on-a-busy-topic.md)
- [After a power cut, the remains of a window were exact and billed (AUDIT-2)](time/power-cut-input.md)
- [`weir query` put events in other windows than the job](time/query-after-clock-step.md)
- [weir query --within says "Exact" though its search for late events was cut short (TOLERANCE-3)](time/query-cuts-late-search.md)
- [`weir query` was exact over events that it could not read (ADHOC-1, ADHOC-2, J-30)](time/range-not-proven-whole.md)
- [Readers read on in a window that another had skipped, and made it late](time/read-on-in-vain.md)
- [By arrival, events that replaced a lost tail were in no window (INPUT-2)](time/regrown-tail.md)
- [J-10: replicas that were cut off together vouched for each other](time/replicas-cut-off-together.md)
- [A restarted bot bid in full on a budget that was nearly gone](time/restarted-bot.md)
- [A resting thread was called stuck after steps of the clock](time/resting-thread-stuck.md)
- [Cuts restored from an earlier build's decisions got whole windows refused](time/restored-cuts-of-earlier-build.md)
- [A far node took minutes to cut its missed boundaries](time/slow-missed-cuts.md)
- [A source that was added while no node ran was cut with no doubt](time/source-added-while-stopped.md)
- [By arrival, a large abort at a missed boundary stopped the job (INPUT-3)](time/stalled-cuts.md)
- [Timestamps from before a job's first start are believed (J-31)](time/stamps-before-first-start.md)
- [TIMESTAMPDIFF in milliseconds counted whole seconds (VALUES-18)](time/subsecond-difference.md)
- [`TO_TIMESTAMP` refused times that Flink reads, and 0.50 became `.50`](time/times-and-decimals-as-text.md)
- [One pause left an `--exact` node late for good on a slow link](time/turns-under-exact.md)
- [A total with no rows hid an uncertain cut](time/uncertain-cut-without-rows.md)
- [A window waited for a full reading until it was late](time/waited-for-a-full-reading.md)
- [A result that turned late was written twice (J-39)](time/written-twice.md)
