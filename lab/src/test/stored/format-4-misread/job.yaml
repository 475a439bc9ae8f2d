topic: events
shards: 1
fields:
  campaign_id: {type: text}
  cost_micros: {type: integer, min: 0, max: 1000000}
queries:
  rounded:
    deadline: 4s
    sql: >
      SELECT campaign_id, SUM(cost_micros / 7000000.0) AS spend FROM events
      GROUP BY TUMBLE(INTERVAL '5' SECOND), campaign_id
  sound:
    deadline: 4s
    sql: >
      SELECT campaign_id, SUM(cost_micros) AS spend FROM events
      GROUP BY TUMBLE(INTERVAL '5' SECOND), campaign_id
