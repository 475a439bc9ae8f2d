# Spend and click rate for each campaign and region. This is the job that runs without --job.
topic: impressions

# Optional, record by record. A well-formed key is the authority for these fields.
key: campaign_id|region|type

fields:
  campaign_id: {type: text}
  region: {type: text}
  type: {type: text, values: [impression, click]}
  cost_micros: {type: integer, min: 0, max: 1000000}

queries:
  pacing:
    target: 1%
    confidence: 95%
    deadline: 2s
    sql: >
      SELECT campaign_id, region,
             SUM(cost_micros) AS spend,
             COUNT(*) FILTER (WHERE type = 'impression') AS impressions,
             COUNT(*) FILTER (WHERE type = 'click') AS clicks,
             COUNT(*) FILTER (WHERE type = 'click')
               / COUNT(*) FILTER (WHERE type = 'impression') AS ctr
      FROM impressions
      GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id, region
