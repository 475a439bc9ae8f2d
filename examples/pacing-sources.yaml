# The pacing job for an ad network that keeps impressions and clicks in topics of their own.
# Under overload the clicks are still read in full, so the click rate is as narrow as impressions.
sources:
  wins:
    topic: impressions
    key: campaign_id|region
    fields:
      campaign_id: {type: text}
      region: {type: text}
      cost_micros: {type: integer, min: 0, max: 1000000}
  clicks:
    topic: clicks
    fields:
      campaign_id: {type: text}
      region: {type: text}

queries:
  pacing:
    target: 1%
    confidence: 95%
    deadline: 2s
    sql: >
      SELECT campaign_id, region, SUM(cost_micros) AS spend, SUM(won) AS impressions,
             SUM(clicked) AS clicks, SUM(clicked) / SUM(won) AS ctr
      FROM (SELECT campaign_id, region, cost_micros, 1 AS won, 0 AS clicked FROM wins
            UNION ALL SELECT campaign_id, region, 0, 0, 1 FROM clicks)
      GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id, region
