# A web server's access log, where the groups and the filters come from regular expressions:
#   {"request":"GET /cart/17?lang=en&utm_source=social&session=9f... HTTP/1.1","status":200,
#    "bytes":2113,"agent":"Mozilla/5.0 (X11; Linux x86_64; rv:133.0) Gecko/20100101 Firefox/133.4"}
# `weir generate --example access-log` sends such events.
topic: access_log
namespace: access-log

fields:
  request: {type: text}
  agent: {type: text}
  status: {type: integer, min: 100, max: 599}
  bytes: {type: integer, min: 0, max: 1000000}

queries:
  sections:
    target: 5%
    sql: >
      SELECT COALESCE(REGEXP_EXTRACT(request, '^[A-Z]+ /([a-z]+)', 1), 'other') AS section,
             COUNT(*) AS requests,
             SUM(bytes) AS bytes_sent,
             COUNT(*) FILTER (WHERE REGEXP(agent, 'Mobile|Android|iPad')) AS mobile,
             COUNT(*) FILTER (WHERE REGEXP_EXTRACT(request, '[?&]utm_source=([^& ]+)', 1) <> 'direct')
               AS referred
      FROM access_log
      WHERE status < 400 AND NOT REGEXP(LOWER(agent), 'bot|crawler|spider')
      GROUP BY TUMBLE(INTERVAL '10' SECOND), section
