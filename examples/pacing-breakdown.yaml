# The pacing job, with spend broken down by device and by publisher. The demo runs this.
topic: impressions

# Optional, record by record. A well-formed key is the authority for these fields.
key: campaign_id|region|type

fields:
  campaign_id: {type: text}
  region: {type: text}
  type: {type: text, values: [impression, click]}
  cost_micros: {type: integer, min: 0, max: 1000000}
  device: {type: text, optional: true}
  publisher: {type: text, optional: true}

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

  # These group by a field that is not in the key, which only a decode reveals. They are exact while
  # every event is decoded, and have wider bounds than the query above when it is not.
  pacing_by_device:
    target: 25%
    sql: >
      SELECT campaign_id, region, device,
             SUM(cost_micros) AS spend,
             COUNT(*) FILTER (WHERE type = 'impression') AS impressions
      FROM impressions
      GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id, region, device

  pacing_by_publisher:
    target: 25%
    sql: >
      SELECT campaign_id, region, publisher,
             SUM(cost_micros) AS spend,
             COUNT(*) FILTER (WHERE type = 'impression') AS impressions
      FROM impressions
      GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id, region, publisher
