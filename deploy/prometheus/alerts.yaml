# Alert rules for Weir, with one Prometheus job for each Weir job. What to do about each is in
# docs/how-to/monitor.md. Sampling is not an alert: it is what Weir is for.
groups:
  - name: weir
    rules:
      # These name a cause, as the dashboard does. Gateways work it out, so scrape at least one.
      - alert: WeirKafkaInTrouble
        expr: max by (job, subject) (weir_trouble{cause="kafka",severity="alarm"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Kafka is failing {{ $labels.job }}: {{ $labels.subject }}. Mend Kafka, and leave Weir's nodes alone."

      - alert: WeirBrokerDown
        # Only if no gateway reaches it.
        expr: max by (job, broker) (weir_kafka_broker_up) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Kafka broker {{ $labels.broker }} is down. Restart it before another fails."

      - alert: WeirNodeInTrouble
        expr: max by (job, subject) (weir_trouble{cause="node",subject!="this gateway"}) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Weir is short of a working node: {{ $labels.subject }}. Kafka is well. Restart or replace it."

      - alert: WeirNoInput
        # Give a source that is often quiet a longer max_silence in the job file.
        expr: max by (job, subject) (weir_trouble{cause="no_input"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Nothing is being written to {{ $labels.subject }}. Check the producers."

      - alert: WeirInputHeldBack
        expr: max by (job, subject) (weir_trouble{cause="bad_input",severity="alarm"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A producer's open transaction holds back {{ $labels.subject }}. End or abort it."

      - alert: WeirInvalidInput
        expr: max by (job, subject) (max_over_time(weir_trouble{cause="bad_input",severity="warning"}[5m]))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Bad input keeps coming, in {{ $labels.subject }}. 'weir status' says what it is, and how to find it."

      - alert: WeirEventsLeftOut
        expr: max by (job, subject) (weir_trouble{cause="unused_input",severity="alarm"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Late or invalid events degrade the totals of {{ $labels.subject }}. weir status names the likely cause."

      - alert: WeirTimeInDoubt
        expr: max by (job) (weir_trouble{subject="time in doubt"}) == 1
        labels: {severity: page}
        annotations:
          summary: "Kafka may have lost input of {{ $labels.job }} unseen. weir status names the command that accepts it."

      - alert: WeirRollupsUnsaved
        expr: max by (job) (weir_trouble{subject="unsaved rollups"}) == 1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Results of {{ $labels.job }} are not being rolled up. weir status says when they expire."

      # These say what clients see, whatever the cause.
      - alert: WeirNoResults
        # This suits windows of up to a minute. Widen the range for longer ones.
        expr: sum by (job) (increase(weir_results_total[2m])) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} has published no window for minutes, not even an empty one."

      - alert: WeirNoMergers
        expr: absent(weir_results_total)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No merger can be scraped.

      - alert: WeirNoGateways
        expr: absent(weir_gateway_current == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No gateway is serving results, or none can be scraped.

      - alert: WeirResultsLate
        # One late window is what a broker's failure may cost. Several mean that something lasts.
        expr: |
          sum by (job) (rate(weir_results_late_total[5m]))
            / sum by (job) (rate(weir_results_total[5m])) > 0.1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of results are missing their deadline."

      - alert: WeirMissingInput
        expr: |
          sum by (job) (rate(weir_results_degraded_total{reason="missing_input"}[5m]))
            / sum by (job) (rate(weir_results_total[5m])) > 0.1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of results lack some of their input."

      - alert: WeirTopicUnfit
        expr: max by (job) (weir_topics_unfit) > 0
        labels: {severity: page}
        annotations:
          summary: A topic has a setting that the job cannot work with. Run weir doctor.

      - alert: WeirPartitionsMisplaced
        expr: max by (job) (weir_partitions_misplaced) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: A split between brokers could hold results up. A node's log says which partitions to move.

      - alert: WeirClockWentBack
        expr: increase(weir_events_stragglers_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: Events were stamped inside a window that was already closed.

      - alert: WeirSheddingBlocks
        expr: weir_block_keep < 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot count every event, so bounds are wide. Add CPU."

      - alert: WeirBehind
        expr: weir_backlog_seconds > 5
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the log."

      - alert: WeirRecountsMayExpire
        expr: max by (job) (weir_recount_retention_used) > 0.5
        labels: {severity: ticket}
        annotations:
          summary: Input may be deleted before it is recounted. Add CPU, or keep the input longer.

      - alert: WeirLowPriorityBehind
        expr: max by (job) (weir_unique_behind_seconds) > 3600
        labels: {severity: ticket}
        annotations:
          summary: Queries with unique or of low priority are an hour behind. Add CPU to the mergers.

      - alert: WeirRecountsImpossible
        expr: sum by (job) (increase(weir_recounts_total{outcome="unrecountable"}[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Some windows cannot be recounted, so their totals will stay estimates.

      - alert: WeirNoStandby
        expr: sum by (job) (weir_shards_seated) < 2 * sum by (job) (weir_shards_publishing)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A shard has no standby merger, so losing one node would make results late.

      - alert: WeirRebalancing
        expr: increase(weir_rebalances_total[10m]) > 20
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps being given new assignments."

      - alert: WeirGatewayBehind
        expr: weir_gateway_current == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with the results, and refuses requests."

      - alert: WeirBoundsTooNarrow
        # The gateway makes the test, since it needs each window's own share: see journal/experiments/recounts/self-audit.md.
        expr: max by (job, query, basis) (weir_audit_alarm{basis!="exact"} == 1)
        labels: {severity: page}
        annotations:
          summary: "Recounts show that {{ $labels.basis }} bounds of {{ $labels.query }} miss more often than chance allows."

      - alert: WeirMeasureBoundsTooNarrow
        expr: max by (job, query, measure, slice) (weir_audit_measure_alarm == 1)
        labels: {severity: page}
        annotations:
          summary: "Recounts show that bounds on {{ $labels.measure }} of {{ $labels.query }} miss more often than chance allows ({{ $labels.slice }})."

      - alert: WeirExactAnswerDiffered
        expr: max by (job, query) (weir_audit_alarm{basis="exact"} == 1)
        labels: {severity: page}
        annotations:
          summary: "An exact answer of {{ $labels.query }} differed from its recount."
