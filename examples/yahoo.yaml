# The Yahoo Streaming Benchmark: views for each campaign, in 10 s windows of event time.
#   {"user_id":"...","page_id":"...","ad_id":"...","ad_type":"banner","event_type":"view",
#    "event_time":"1800000000000","ip_address":"1.2.3.4"}
# `weir generate --example yahoo` sends such events, with no quotes around the time.
topic: ad_events
namespace: yahoo
lateness: 2s
earliness: 2s

fields:
  ad_id: {type: text}
  event_type: {type: text, values: [view, click, purchase]}
  event_time: {type: timestamp}

tables:
  ads:
    columns: {ad_id: {type: text}, campaign_id: {type: text}}
    csv_file: yahoo-ads.csv

queries:
  campaign_views:
    target: 2%
    sql: >
      SELECT a.campaign_id, COUNT(*) AS views
      FROM TABLE(TUMBLE(TABLE ad_events, DESCRIPTOR(event_time), INTERVAL '10' SECOND)) AS e
      JOIN ads FOR SYSTEM_TIME AS OF e.proc_time AS a ON e.ad_id = a.ad_id
      WHERE e.event_type = 'view'
      GROUP BY window_start, window_end, a.campaign_id
