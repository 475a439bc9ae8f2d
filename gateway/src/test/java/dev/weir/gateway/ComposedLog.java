package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stands in for the results topic of a job of two shards, all of whose queries are composed. */
final class ComposedLog {

  static final String FILE =
      """
          topic: sales
          lateness: 20s
          fields:
            shop: {type: text}
            item: {type: text}
            price: {type: integer, min: 0, max: 1000}
            sold: {type: timestamp}
          queries:
            so_far:
              sql: >
                SELECT shop, SUM(price) AS revenue, SUM(price) - 50 * COUNT(*) AS profit, MAX(price) AS dearest
                FROM sales GROUP BY CUMULATE(log_time, INTERVAL '10' SECOND, INTERVAL '1' MINUTE), shop
            by_sale_time:
              sql: >
                SELECT shop, SUM(price) AS revenue, SUM(price) - 50 * COUNT(*) AS profit, MAX(price) AS dearest
                FROM sales GROUP BY TUMBLE(sold, INTERVAL '30' SECOND), shop
            best_items:
              sql: >
                SELECT shop, item, revenue, place FROM (
                  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, shop ORDER BY revenue DESC) AS place
                  FROM (SELECT window_start, window_end, shop, item, SUM(price) AS revenue
                        FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(log_time), INTERVAL '10' SECOND))
                        GROUP BY window_start, window_end, shop, item))
                WHERE place <= 1
          """;

  static final Job JOB = JobFile.parse(FILE);

  /** The job began early enough to owe every window that ends after {@link Log#START}. */
  final ResultStore store = new ResultStore(JOB, 2, START - 50_000, Long.MAX_VALUE);

  private long nextOffset;

  ComposedLog() {
    store.loaded(ResultsCursor.start(2), 0);
  }

  /** Every window that closes up to some seconds after the start, in order. */
  ShardResult[] upTo(int seconds) {
    List<ShardResult> results = new ArrayList<>();
    for (int close = 10; close <= seconds; close += 10) {
      results.add(shops("so_far", close, 500));
      results.add(bestItems(close));
      if (close % 30 == 20 && close > 20) {
        results.add(shops("by_sale_time", close - 20, 20_500));
      }
    }
    return results.toArray(ShardResult[]::new);
  }

  /** Shop a's revenue is the window's end, in seconds from the start. Shop b's is a million. */
  ShardResult shops(String query, int endS, long delayMs) {
    return commit(query, endS, delayMs, false, List.of(shop("a", endS), shop("b", 1_000_000)));
  }

  private static Map<String, Object> shop(String name, long revenue) {
    var measures =
        Map.of("revenue", exact(revenue), "profit", exact(revenue - 500), "dearest", exact(7));
    return Map.of("group", Map.of("shop", name), "measures", measures, "basis", "exact");
  }

  /** In shop a either of two items may be the best. */
  ShardResult bestItems(int endS) {
    List<Map<String, Object>> rows =
        List.of(
            item("a", "tea", bound(50, 40, 60), true),
            item("a", "jam", bound(45, 35, 55), true),
            item("b", "oil", bound(90, 80, 99), false));
    return commit("best_items", endS, 500, false, rows);
  }

  /** It turns out to be tea. */
  ShardResult recountOfBestItems(int endS) {
    return commit(
        "best_items",
        endS,
        60_000,
        true,
        List.of(item("a", "tea", exact(52), false), item("b", "oil", exact(91), false)));
  }

  private static Map<String, Object> item(
      String shop, String item, Map<String, Object> revenue, boolean uncertain) {
    var measures =
        Map.of(
            "revenue",
            revenue,
            "place",
            uncertain ? bound(item.equals("tea") ? 1 : 2, 1, 2) : exact(1));
    return Map.of(
        "group",
        Map.of("shop", shop, "item", item),
        "measures",
        measures,
        "basis",
        "sampled",
        "uncertain",
        uncertain);
  }

  private ShardResult commit(
      String name, int endS, long delayMs, boolean recount, List<Map<String, Object>> rows) {
    Query query = JOB.queries().stream().filter(q -> q.name().equals(name)).findAny().orElseThrow();
    long endMs = START + 1000L * endS;
    long startMs = ResultSchedule.of(JOB, query).windows().startOf(endMs);
    var heading =
        Map.of(
            "query",
            name,
            "window_start",
            startMs,
            "window_end",
            endMs,
            "shard",
            0,
            "reasons",
            List.of());
    ShardResultParser parser = new ShardResultParser(JOB, recount, 0);
    rows.forEach(row -> write(parser, "row", heading, row));
    write(
        parser,
        "window",
        heading,
        Map.of(
            "rows",
            rows.size(),
            "events_missing",
            0,
            "events",
            10_000,
            "events_late",
            3,
            "unlisted",
            Map.of("revenue", exact(0))));
    nextOffset++;
    return parser.commit(endMs + delayMs).get(0);
  }

  private void write(
      ShardResultParser parser, String kind, Map<String, ?> heading, Map<String, ?> rest) {
    Map<String, Object> record = new HashMap<>(heading);
    record.putAll(rest);
    record.put("kind", kind);
    byte[] json = JsonRecords.write(record);
    try {
      parser.read(json, 0, json.length, nextOffset++);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
