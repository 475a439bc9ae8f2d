# Run with: promtool test rules deploy/prometheus/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: one late window is forgiven, and a run of them is not
    interval: 1m
    input_series:
      - {series: 'weir_results_total{job="pacing"}', values: "0+6x20"}
      - {series: 'weir_results_late_total{job="pacing"}', values: "0 0 0 0 0 1 1 1 1 1 1+3x10"}
    alert_rule_test:
      - {eval_time: 8m, alertname: WeirResultsLate, exp_alerts: []}
      - eval_time: 20m
        alertname: WeirResultsLate
        exp_alerts:
          - exp_labels: {job: pacing, severity: page}
            exp_annotations: {summary: 50% of results are missing their deadline.}

  - name: a standby that takes over is no outage, and silence from all is one
    interval: 1m
    input_series:
      - {series: 'weir_results_total{job="pacing",instance="a"}', values: "0+6x5 30x15"}
      - {series: 'weir_results_total{job="pacing",instance="b"}', values: "0x5 6+6x5 36x9"}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeirNoResults, exp_alerts: []}
      - eval_time: 18m
        alertname: WeirNoResults
        exp_alerts:
          - exp_labels: {job: pacing, severity: page}
            exp_annotations:
              summary: pacing has published no window for minutes, not even an empty one.
