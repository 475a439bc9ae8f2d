topic: impressions
key: campaign_id|region|type
fields:
  campaign_id: {type: text}
  region: {type: text}
  type: {type: text, values: [impression, click]}
  cost_micros: {type: integer, min: 0, max: 1000000}
  device: {type: text, optional: true}
queries:
  q:
    sql: >
      SELECT campaign_id, region, SUM(cost_micros) AS spend, AVG(cost_micros) AS price,
        PERCENTILE(cost_micros, 0.9) AS p90, APPROX_COUNT_DISTINCT(device) AS devices
      FROM impressions GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id, region
