topic: events
key: campaign_id|region|type
shards: 2
lateness: 5s
fields:
  ts: {type: timestamp}
  campaign_id: {type: text}
  region: {type: text}
  type: {type: text, values: [impression, click]}
  cost_micros: {type: integer, min: 0, max: 1000000}
queries:
  pacing:
    deadline: 4s
    sql: >
      SELECT campaign_id, region, SUM(cost_micros) AS spend,
             COUNT(*) FILTER (WHERE type = 'impression') AS impressions,
             COUNT(*) FILTER (WHERE type = 'click') AS clicks,
             COUNT(*) FILTER (WHERE type = 'click') / COUNT(*) FILTER (WHERE type = 'impression') AS ctr
      FROM events
      GROUP BY TUMBLE(INTERVAL '5' SECOND), campaign_id, region
  by_event_time:
    deadline: 4s
    sql: >
      SELECT campaign_id, SUM(cost_micros) AS spend, COUNT(*) AS events FROM events
      GROUP BY TUMBLE(ts, INTERVAL '10' SECOND), campaign_id
  sliding:
    deadline: 4s
    sql: >
      SELECT campaign_id, SUM(cost_micros) AS spend, MAX(cost_micros) AS dearest FROM events
      GROUP BY HOP(INTERVAL '5' SECOND, INTERVAL '60' SECOND), campaign_id
  once:
    unique: {field: cost_micros, within: 1m}
    sql: >
      SELECT campaign_id, COUNT(*) AS events FROM events
      GROUP BY TUMBLE(INTERVAL '5' SECOND), campaign_id
