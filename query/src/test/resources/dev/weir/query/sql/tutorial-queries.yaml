# Windowed queries of the kinds that other engines teach and benchmark, in Flink's dialect. They
# were chosen as a cross-section, and not for what Weir can do. One that Weir refuses has `refused`,
# a part of the reason that it must give.

topics:
  bids:
    fields:
      auction: {type: integer, min: 0}
      bidder: {type: integer, min: 0}
      price: {type: decimal, scale: 2, min: 0}
      supplier: {type: text}
      channel: {type: text}
      url: {type: text}
      bidtime: {type: timestamp}
  logs:
    fields:
      ip: {type: text}
      path: {type: text}
      agent: {type: text}
      status: {type: integer, min: 100, max: 599}
      bytes: {type: integer, min: 0}
      user_id: {type: text, optional: true}
      epoch_s: {type: integer}
      ts: {type: timestamp}
  orders:
    fields:
      product: {type: text}
      customer: {type: text}
      city: {type: text, path: address.city}
      quantity: {type: integer, min: 0, max: 1000}
      price: {type: decimal, scale: 2, min: 0, max: 10000}
      discount: {type: decimal, scale: 2, min: 0, max: 1, optional: true}
      refunded: {type: boolean}
      order_time: {type: timestamp}
    tables:
      products:
        columns: {id: {type: text}, category: {type: text}}
        rows: [[tea, drink], [coffee, drink], [bread, food]]
  readings:
    fields:
      sensor: {type: text}
      temperature: {type: decimal, scale: 1}
      watts: {type: integer, min: 0, max: 100000}
      taken_at: {type: timestamp}

queries:
  # In the manner of Flink's reference.
  tumbling_total:
    sql: >
      SELECT window_start, window_end, SUM(price) AS total
      FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '10' MINUTES))
      GROUP BY window_start, window_end
  hopping_total:
    sql: >
      SELECT window_start, window_end, SUM(price)
      FROM HOP(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '5' MINUTES, INTERVAL '10' MINUTES)
      GROUP BY window_start, window_end
  cumulating_total:
    sql: >
      SELECT window_start, window_end, window_time, SUM(price) AS total
      FROM TABLE(CUMULATE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '2' MINUTES, INTERVAL '10' MINUTES))
      GROUP BY window_start, window_end, window_time
  named_arguments:
    sql: >
      SELECT window_end, supplier, COUNT(*) AS bids
      FROM TABLE(HOP(DATA => TABLE bids, TIMECOL => DESCRIPTOR(bidtime),
                     SIZE => INTERVAL '10' MINUTES, SLIDE => INTERVAL '5' MINUTES))
      GROUP BY window_start, window_end, supplier
  window_with_offset:
    sql: >
      SELECT window_start, SUM(price) AS total
      FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '10' MINUTES, INTERVAL '1' MINUTES))
      GROUP BY window_start, window_end
  daily_group_window:
    sql: >
      SELECT customer, TUMBLE_START(order_time, INTERVAL '1' DAY) AS day_start, SUM(quantity)
      FROM orders GROUP BY TUMBLE(order_time, INTERVAL '1' DAY), customer
  best_suppliers:
    sql: >
      SELECT * FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY price DESC) AS place
        FROM (SELECT window_start, window_end, supplier, SUM(price) AS price, COUNT(*) AS bids
              FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '10' MINUTES))
              GROUP BY window_start, window_end, supplier))
      WHERE place <= 3
  dearest_single_bids:
    refused: any of them may be shed
    sql: >
      SELECT * FROM (
        SELECT auction, price, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY price DESC) AS place
        FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '10' MINUTES)))
      WHERE place <= 3
  subtotals:
    refused: a query for each
    sql: >
      SELECT window_start, window_end, supplier, SUM(price) AS total
      FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '10' MINUTES))
      GROUP BY window_start, window_end, GROUPING SETS ((supplier), ())
  sessions_by_supplier:
    refused: a sample has gaps
    sql: >
      SELECT window_start, window_end, supplier, SUM(price) AS total
      FROM TABLE(SESSION(TABLE bids PARTITION BY supplier, DESCRIPTOR(bidtime), INTERVAL '2' MINUTES))
      GROUP BY supplier, window_start, window_end
  windows_of_windows:
    refused: aggregates once
    sql: >
      WITH short AS (
        SELECT window_time AS t, supplier, SUM(price) AS part
        FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '5' MINUTES))
        GROUP BY supplier, window_start, window_end, window_time)
      SELECT window_end, SUM(part) AS total
      FROM TABLE(TUMBLE(TABLE short, DESCRIPTOR(t), INTERVAL '10' MINUTES))
      GROUP BY window_start, window_end

  # In the manner of Flink's cookbook.
  requests_by_arrival:
    sql: >
      SELECT TUMBLE_PROCTIME(proctime, INTERVAL '1' MINUTE) AS t, status, COUNT(*) AS requests
      FROM logs GROUP BY TUMBLE(proctime, INTERVAL '1' MINUTE), status
  distinct_addresses:
    refused: any event left out could be new
    sql: >
      SELECT window_start, COUNT(DISTINCT ip) AS addresses
      FROM TABLE(TUMBLE(TABLE logs, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end
  moving_average:
    sql: >
      SELECT window_start, window_end, channel, ROUND(AVG(price), 2) AS average
      FROM TABLE(HOP(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '30' SECONDS, INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end, channel
  errors_through_a_view:
    sql: >
      WITH failed AS (SELECT ts, SPLIT_INDEX(path, '/', 1) AS section FROM logs WHERE status >= 500)
      SELECT window_start, section, COUNT(*) AS errors
      FROM TABLE(TUMBLE(TABLE failed, DESCRIPTOR(ts), INTERVAL '30' SECONDS))
      GROUP BY window_start, window_end, section
  browsers:
    sql: >
      SELECT TUMBLE_ROWTIME(ts, INTERVAL '5' MINUTE) AS t, REGEXP_EXTRACT(agent, '[^/]+') AS browser, COUNT(*)
      FROM logs GROUP BY REGEXP_EXTRACT(agent, '[^/]+'), TUMBLE(ts, INTERVAL '5' MINUTE)
  time_in_epoch_seconds:
    sql: >
      SELECT window_start, SUM(bytes) / 1024 / 1024 AS megabytes
      FROM TABLE(TUMBLE((SELECT *, TO_TIMESTAMP_LTZ(epoch_s, 0) AS t FROM logs), DESCRIPTOR(t), INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end
  rolling_average_for_each_reading:
    refused: Use HOP for a moving sum
    sql: >
      SELECT sensor, AVG(temperature) OVER (PARTITION BY sensor ORDER BY taken_at
               RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW) AS average
      FROM readings
  sales_so_far_today:
    sql: >
      SELECT window_end, SUM(price * quantity) AS sales, COUNT(*) AS orders
      FROM TABLE(CUMULATE(TABLE orders, DESCRIPTOR(order_time), INTERVAL '10' MINUTES, INTERVAL '1' DAY))
      GROUP BY window_start, window_end
  sales_by_category:
    sql: >
      SELECT p.category, SUM(o.price * o.quantity) AS sales
      FROM orders AS o JOIN products FOR SYSTEM_TIME AS OF o.order_time AS p ON o.product = p.id
      GROUP BY TUMBLE(o.order_time, INTERVAL '1' HOUR), p.category
  best_product_of_each_city:
    sql: >
      SELECT city, product, sold FROM (
        SELECT city, product, sold,
               ROW_NUMBER() OVER (PARTITION BY window_start, window_end, city ORDER BY sold DESC) AS n
        FROM (SELECT window_start, window_end, city, product, SUM(quantity) AS sold
              FROM TABLE(HOP(TABLE orders, DESCRIPTOR(order_time), INTERVAL '1' MINUTE, INTERVAL '1' HOUR))
              GROUP BY window_start, window_end, city, product) AS sums) AS ranked
      WHERE ranked.n = 1

  # In the manner of Nexmark and the Yahoo Streaming Benchmark.
  hottest_auction_by_join:
    refused: use ROW_NUMBER()
    sql: >
      SELECT a.auction, a.n
      FROM (SELECT auction, COUNT(*) AS n, window_end AS e
            FROM TABLE(HOP(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
            GROUP BY auction, window_start, window_end) AS a
      JOIN (SELECT MAX(n) AS most, e
            FROM (SELECT COUNT(*) AS n, window_end AS e
                  FROM TABLE(HOP(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
                  GROUP BY auction, window_start, window_end)
            GROUP BY e) AS b ON a.e = b.e AND a.n >= b.most
  hottest_auction_by_rank:
    sql: >
      SELECT auction, COUNT(*) AS n
      FROM TABLE(HOP(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
      GROUP BY auction, window_start, window_end
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY n DESC) = 1
  highest_bid:
    sql: >
      SELECT MAX(price) AS highest, window_end
      FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(bidtime), INTERVAL '10' SECOND))
      GROUP BY window_start, window_end
  bids_in_a_session:
    refused: a sample has gaps
    sql: >
      SELECT bidder, COUNT(*) AS n, SESSION_END(bidtime, INTERVAL '10' SECOND)
      FROM bids GROUP BY bidder, SESSION(bidtime, INTERVAL '10' SECOND)
  bids_by_processing_time:
    sql: >
      SELECT B.bidder, COUNT(*) AS n, window_start AS since, window_end AS until
      FROM TABLE(TUMBLE((SELECT *, PROCTIME() AS p_time FROM bids), DESCRIPTOR(p_time), INTERVAL '10' SECOND)) B
      GROUP BY B.bidder, window_start, window_end
  daily_auction_report:
    sql: >
      SELECT auction, COUNT(*) AS bids,
             COUNT(*) FILTER (WHERE price < 100) AS small,
             COUNT(*) FILTER (WHERE price >= 100 AND price < 10000) AS middling,
             MIN(price) AS least, MAX(price) AS most, AVG(price) AS average, SUM(price) AS total
      FROM bids GROUP BY auction, TUMBLE(bidtime, INTERVAL '1' DAY)
  bids_in_euros_by_channel:
    sql: >
      SELECT CASE WHEN LOWER(channel) IN ('apple', 'google') THEN LOWER(channel)
                  ELSE REGEXP_EXTRACT(url, 'channel=([^&]*)', 1) END AS source,
             SUM(0.908 * price) AS euros
      FROM bids WHERE MOD(auction, 3) = 0 GROUP BY 1, TUMBLE(bidtime, INTERVAL '10' SECOND)
  events_by_looked_up_group:
    sql: >
      WITH known AS (SELECT p.category, o.order_time FROM orders o JOIN products p ON o.product = p.id
                     WHERE NOT o.refunded)
      SELECT category, window_start, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE known, DESCRIPTOR(order_time), INTERVAL '10' SECOND))
      GROUP BY category, window_start, window_end
  two_streams_in_one_window:
    refused: samples of two streams
    sql: >
      SELECT b.supplier, COUNT(*) FROM bids b JOIN auctions a ON b.auction = a.id
      GROUP BY b.supplier, TUMBLE(b.bidtime, INTERVAL '10' SECOND)

  # In the manner of ksqlDB's tutorials, whose windows are over the record's timestamp.
  suspicious_customers:
    sql: >
      SELECT customer, COUNT(*) AS attempts FROM orders
      GROUP BY TUMBLE(rowtime, INTERVAL '5' SECOND), customer HAVING COUNT(*) > 3
  views_of_known_users:
    sql: >
      SELECT user_id, COUNT(*) AS views FROM logs WHERE user_id IS NOT NULL AND path LIKE '%.html'
      GROUP BY TUMBLE(rowtime, INTERVAL '1' MINUTE), user_id EMIT FINAL
  cold_sensors:
    sql: >
      SELECT sensor, SUM(temperature) / COUNT(temperature) AS average,
             HOP_END(taken_at, INTERVAL '5' MINUTE, INTERVAL '10' MINUTE) AS until
      FROM readings GROUP BY HOP(taken_at, INTERVAL '5' MINUTE, INTERVAL '10' MINUTE), sensor
      HAVING SUM(temperature) / COUNT(temperature) < 7.5
  error_alert:
    sql: >
      SELECT status, COUNT(*) AS errors FROM logs WHERE status > 400
      GROUP BY HOP(record_time, INTERVAL '20' SECOND, INTERVAL '30' SECOND), status
      HAVING errors > 5 AND COUNT(*) IS NOT NULL
  latest_reading:
    refused: needs the values themselves
    sql: >
      SELECT sensor, LAST_VALUE(temperature) FROM readings
      GROUP BY TUMBLE(rowtime, INTERVAL '1' MINUTE), sensor
  kilobytes_by_address:
    sql: >
      SELECT ip, CAST(SUM(bytes) / 1024 AS BIGINT) AS kilobytes FROM logs
      GROUP BY TUMBLE($rowtime, INTERVAL '60' SECOND), ip
  products_of_each_customer:
    refused: needs the values themselves
    sql: >
      SELECT customer, COLLECT(product) FROM orders
      GROUP BY TUMBLE(rowtime, INTERVAL '1' HOUR), customer
  running_total_without_a_window:
    refused: final and never updated
    sql: SELECT product, SUM(quantity) FROM orders GROUP BY product

  # In the manner of RisingWave's demos.
  orders_by_two_minutes:
    sql: >
      SELECT window_start, window_end, count(product) AS n, sum(price) AS total
      FROM TUMBLE(orders, order_time, INTERVAL '2 MINUTES')
      GROUP BY window_start, window_end ORDER BY window_start ASC
  final_power:
    sql: >
      SELECT sensor, window_end, avg(watts) AS average, max(watts) - min(watts) AS spread
      FROM HOP(readings, taken_at, INTERVAL '1 minute', INTERVAL '3 minutes')
      GROUP BY sensor, window_end EMIT ON WINDOW CLOSE
  refund_rate:
    sql: >
      SELECT product, 100.0 * SUM(CASE WHEN refunded THEN 1 ELSE 0 END) / NULLIF(COUNT(*), 0) AS percent
      FROM TUMBLE(orders, order_time, INTERVAL '5' MINUTE) GROUP BY product, window_end
  trending_paths:
    sql: >
      SELECT path, COUNT(*) AS hits, window_start FROM TUMBLE(logs, ts, INTERVAL '1 day')
      GROUP BY path, window_start ORDER BY hits DESC LIMIT 10
  big_spenders:
    sql: >
      SELECT t.customer, t.spent
      FROM (SELECT customer, SUM(price * quantity * (1 - COALESCE(discount, 0))) AS spent, window_end
            FROM TUMBLE(orders, order_time, INTERVAL '5 minutes') GROUP BY customer, window_end) t
      WHERE t.spent > 5000
  change_from_the_last_window:
    refused: one group in one window
    sql: >
      SELECT sensor, total - LAG(total) OVER (PARTITION BY sensor ORDER BY window_end) AS change
      FROM (SELECT sensor, window_end, SUM(watts) AS total
            FROM TUMBLE(readings, taken_at, INTERVAL '1 minute') GROUP BY sensor, window_end)
  availability:
    sql: >
      SELECT 1 - COUNT(*) FILTER (WHERE status >= 500) / CAST(COUNT(*) AS DOUBLE) AS availability
      FROM HOP(logs, ts, INTERVAL '10 seconds', INTERVAL '5 minutes') GROUP BY window_start, window_end

  # In the manner of Spark's guide and notebooks.
  sliding_counts:
    sql: >
      SELECT agent, count(1) AS `count` FROM logs
      GROUP BY HOP(ts, INTERVAL '5' MINUTE, INTERVAL '10' MINUTE), agent
  hourly_counts_in_order:
    sql: >
      SELECT status, window_end, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE logs, DESCRIPTOR(ts), INTERVAL '1' HOUR))
      GROUP BY status, window_start, window_end ORDER BY window_end, status
  spread_of_temperature:
    sql: >
      SELECT sensor, AVG(temperature) AS mean, STDDEV(temperature) AS deviation
      FROM readings GROUP BY TUMBLE(taken_at, INTERVAL '5' MINUTE), sensor
  weighted_price:
    sql: >
      SELECT product, ROUND(SUM(price * quantity) / SUM(quantity), 4) AS weighted
      FROM orders GROUP BY TUMBLE(order_time, INTERVAL '15' MINUTE), product
  slowest_percent:
    sql: >
      SELECT path, PERCENTILE(bytes, 0.99) FROM logs GROUP BY TUMBLE(ts, INTERVAL '1' MINUTE), path
  net_sales_of_the_week:
    sql: >
      SELECT city, SUM(price) - COALESCE(SUM(price) FILTER (WHERE refunded), 0) AS net
      FROM orders GROUP BY TUMBLE(order_time, INTERVAL '7' DAY), city
