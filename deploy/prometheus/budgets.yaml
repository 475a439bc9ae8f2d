# Example rules for a scrape of /api/queries/NAME/metrics. See docs/how-to/pace.md.
groups:
  - name: weir-budgets
    rules:
      # This one needs a scrape of a gateway's own /metrics.
      - alert: BudgetsUnjudged
        expr: max by (job) (weir_gateway_budgets_unjudged) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Some budgets of {{ $labels.job }} cannot be judged, so their bots hold. weir status says why."

      - alert: BudgetOverspent
        expr: max without (instance) (weir_budget_spent_low > 1.01 * weir_budget_limit)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.campaign_id }} is surely more than 1% over its {{ $labels.budget }} budget."

      - alert: BudgetRunningOut
        expr: min without (instance) (weir_budget_runs_out_timestamp_seconds) - time() < 30 * 60
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.campaign_id }} will spend its {{ $labels.budget }} budget in {{ $value | humanizeDuration }}."
