# The journal

Each entry records one decision: the problem, the options with their numbers, the wrong guesses and
the choice. An entry describes the code as it was then, and may use [names that have changed](names.md).
For what is true now, read [the docs](../docs/architecture.md).

## Sampling and bounds

- [Do the bounds hold?](estimator.md)
- [Who gets the decodes](allocation.md)
- [Learned bounds for skipped blocks](learned-bounds.md)
- [The variance of skipping, when a partial has many partitions](variance-of-skipping.md)
- [What unread input costs](unread-input.md)
- [Heavy tails, aborted offsets and averages](heavy-tails.md)
- [A breakdown's rows](merger-rows.md)
- [Exact answers that were not, and names that filled a heap](exact-values.md)

## Reading and shedding

- [The clock ends reading](clock-ends-reading.md)
- [A level keep probability](level-keep.md)
- [Saving decodes before skipping](decodes-before-skipping.md)
- [Merging one partial for each reader](one-partial-per-reader.md)
- [Handing a partition over without an overlap](handover.md)
- [Disturbing one node near a close](disturbances.md)
- [When is a window closed?](window-clock.md)
- [Windows by arrival, for a topic that producers stamp](windows-by-arrival.md)
- [The peek: probe for names instead of walking the event](peek.md)
- [The scan's data: a gate beside each key](scan-layout.md)
- [A fetch client of Weir's own](fetch-client.md)
- [Where a node's CPU goes](speed.md)
- [What a node pays whatever the load](fixed-costs.md)
- [Closing a window with many groups](closing.md)
- [A cheaper close](cheaper-close.md)
- [A figure to size by](capacity-figure.md)
- [Scaling out on separate machines](scale.md)
- [The runs on 904 machines](904-machines.md)
- [Kestrel's whole burst](full-size.md)
- [When to begin skipping, and when to stop](first-skip.md)

## Failures

- [The engine's shape](engine.md)
- [Mergers: a fencing standby, not Kafka Streams](merger.md)
- [Taking over before the cutoff](takeover.md)
- [One copy of failover and fetching, for Kafka and the simulator](state-machines.md)
- [Rescue by sampling](rescue.md)
- [How early must a commit be asked for?](late-margin.md)
- [A node takes work only once it is warm](warm-up.md)
- [Starting cold](cold-start.md)
- [Coming back from an outage](outages.md)
- [How much of a broker's fault is Kafka's own](broker-faults.md)
- [What each fault cost](fault-costs.md)
- [What may be trusted of Kafka?](trusting-kafka.md)
- [Changing a running job, and upgrading it](changing-a-job.md)

## Recounts

- [Recounts](recounts.md)
- [How does a bill know that its input is whole?](whole-input.md)
- [When too many bounds have missed](self-audit.md)

## Queries and formats

- [Scalar expressions](expressions.md)
- [Placing events in event time](event-time.md)
- [Composing windows of panes](composing.md)
- [Sums of values that may be negative](signed-sums.md)
- [Avro, Protobuf and a registry that does not answer](binary-formats.md)
- [Lookups, MIN and MAX](lookups-and-extremes.md)
- [A job with regular expressions was eight times dearer than Flink](regular-expressions.md)
- [Getting results into a database](export.md)

## The gateway

- [Adding up bounds](gateway-totals.md)
- [A day of results in a small heap](gateway-history.md)
- [2,300 subscribers](gateway-streams.md)
- [No outage from one client](gateway-fairness.md)
- [A day's sums, kept in Kafka](saved-sums.md)
- [2,000 dashboards on two cores](dashboard.md)
- [A bot that paces](pacing-bot.md)
- [Telling whoever is on call the cause](on-call.md)
- [Signing in](sign-in.md)
- [Serving windows that overlap or select](composed-results.md)

## Testing and measuring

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
- [Earlier benchmark runs](earlier-benchmarks.md)

## The project

- [A launcher that does not build, and a class list that is not committed](launcher.md)
- [The demo's size and its JIT](demo.md)
- [Removing the tap](tap-removed.md)
- [Names that a newcomer can guess](names.md)
- [Three hand-written parsers against their libraries](hand-written.md)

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
