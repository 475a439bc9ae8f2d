topic: events
key: campaign_id|region|type
shards: 2
fields:
  campaign_id: {type: text}
  region: {type: text}
  type: {type: text, values: [impression, click]}
  cost_micros: {type: integer, min: 0, max: 1000000}
tables:
  owners:
    topic: owners
    columns: {campaign_id: {type: text}, advertiser: {type: text}}
queries:
  pacing:
    deadline: 4s
    sql: >
      SELECT campaign_id, region, SUM(cost_micros) AS spend,
             COUNT(*) FILTER (WHERE type = 'impression') AS impressions,
             COUNT(*) FILTER (WHERE type = 'click') AS clicks
      FROM events
      GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id, region
  by_owner:
    deadline: 4s
    sql: >
      SELECT advertiser, SUM(cost_micros) AS spend
      FROM events AS e JOIN owners AS o ON e.campaign_id = o.campaign_id
      GROUP BY TUMBLE(INTERVAL '10' SECOND), advertiser
  hourly:
    deadline: 4s
    sql: >
      SELECT campaign_id, SUM(cost_micros) AS spend FROM events
      GROUP BY TUMBLE(INTERVAL '1' HOUR), campaign_id
  once:
    unique: {field: cost_micros, within: 1m}
    sql: >
      SELECT campaign_id, COUNT(*) AS events FROM events
      GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id
