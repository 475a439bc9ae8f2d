# Traffic through a content delivery network, from access logs that have no keys:
#   {"site":"shop.example","pop":"fra","cache":"hit","status":200,"bytes":48213,"latency_ms":12}
# `weir generate --example cdn` sends such events.
topic: requests
namespace: cdn

# Counts that read only these fields need no sample of their own.
strata: [site, pop, cache]

fields:
  site: {type: text}
  pop: {type: text}
  cache: {type: text, values: [hit, miss, bypass]}
  status: {type: integer, min: 100, max: 599}
  bytes: {type: integer, min: 0, max: 2000000000}
  latency_ms: {type: integer, min: 0, max: 60000, optional: true}

queries:
  traffic:
    target: 2%
    sql: >
      SELECT site, pop,
             COUNT(*) AS requests,
             SUM(bytes) / 1e6 AS megabytes,
             100 * COUNT(*) FILTER (WHERE cache = 'hit') / COUNT(*) AS hit_percent
      FROM requests
      GROUP BY TUMBLE(INTERVAL '10' SECOND), site, pop

  origin_latency:
    target: 10%
    confidence: 90%
    sql: >
      SELECT site,
             AVG(latency_ms) AS mean_latency_ms,
             COUNT(*) FILTER (WHERE latency_ms > 1000) AS slow,
             PERCENTILE(latency_ms, 0.99) AS p99_latency_ms
      FROM requests
      WHERE cache <> 'hit' AND status BETWEEN 200 AND 299
      GROUP BY TUMBLE(INTERVAL '10' SECOND), site
