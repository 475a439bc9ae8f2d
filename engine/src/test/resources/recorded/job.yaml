topic: sales
key: shop|kind
labels_per_stratum: 2
rows_per_stratum: 16
fields:
  shop: {type: text}
  kind: {type: text, values: [sale, refund]}
  price: {type: integer, min: 0, max: 5000}
  device: {type: text}
queries:
  totals:
    target: 20%
    sql: >
      SELECT shop, COUNT(*) AS events, SUM(price) AS revenue, AVG(price) AS mean_price,
             SUM(price) FILTER (WHERE device = 'tv') AS on_tv
      FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
  by_device:
    target: 20%
    sql: >
      SELECT kind, device, SUM(price) AS revenue
      FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), kind, device
