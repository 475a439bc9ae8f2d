package dev.weir.lab.flink;

import dev.weir.lab.flink.SqlResultPublisher.Shape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.types.Row;

/**
 * The examples other than pacing, in plain Flink SQL: its Kafka connector, its JSON format and
 * two-phase aggregation. Each gives rows of the window's time, the group fields and the measures.
 */
enum ExampleSqlJob {
  /**
   * The lookup is a function over a map in memory, which costs less than any of Flink's lookup
   * joins. The watermark waits as long as the job's lateness does.
   */
  YAHOO(
      "ad_events",
      """
      ad_id STRING, event_type STRING, event_time BIGINT,
      ts AS TO_TIMESTAMP_LTZ(event_time, 3), WATERMARK FOR ts AS ts - INTERVAL '2' SECOND""",
      """
      SELECT window_time, campaign_id, COUNT(*) AS `views`
      FROM (SELECT *, campaign_of(ad_id) AS campaign_id
            FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)
            WHERE event_type = 'view')
      GROUP BY window_start, window_end, window_time, campaign_id""",
      2000,
      new Shape("campaign_views", 0.95, List.of("campaign_id"), List.of("views"), List.of())),

  ACCESS_LOG(
      "access_log",
      """
      request STRING, agent STRING, status INT, `bytes` BIGINT,
      ts TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', WATERMARK FOR ts AS ts - INTERVAL '0.001' SECOND""",
      """
      SELECT window_time, `section`, COUNT(*) AS requests, SUM(`bytes`) AS bytes_sent,
             COUNT(*) FILTER (WHERE REGEXP(agent, 'Mobile|Android|iPad')) AS mobile,
             COUNT(*) FILTER (WHERE REGEXP_EXTRACT(request, '[?&]utm_source=([^& ]+)', 1) <> 'direct')
               AS referred
      FROM (SELECT *, COALESCE(REGEXP_EXTRACT(request, '^[A-Z]+ /([a-z]+)', 1), 'other') AS `section`
            FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)
            WHERE status < 400 AND NOT REGEXP(LOWER(agent), 'bot|crawler|spider'))
      GROUP BY window_start, window_end, window_time, `section`""",
      0,
      new Shape(
          "sections",
          0.95,
          List.of("section"),
          List.of("requests", "bytes_sent", "mobile", "referred"),
          List.of())),

  /** The two queries are one union, so that Flink reads and parses the topic once. */
  CDN(
      "requests",
      """
      site STRING, pop STRING, `cache` STRING, status INT, `bytes` BIGINT, latency_ms INT,
      ts TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', WATERMARK FOR ts AS ts - INTERVAL '0.001' SECOND""",
      """
      SELECT window_time, site, pop, COUNT(*) AS requests, SUM(`bytes`) / 1e6 AS megabytes,
        1e2 * COUNT(*) FILTER (WHERE `cache` = 'hit') / COUNT(*) AS hit_percent,
        CAST(NULL AS DOUBLE) AS mean_latency_ms, CAST(NULL AS BIGINT) AS slow,
        CAST(NULL AS DOUBLE) AS p99_latency_ms
      FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)
      GROUP BY window_start, window_end, window_time, site, pop
      UNION ALL
      SELECT window_time, site, '', CAST(NULL AS BIGINT), CAST(NULL AS DOUBLE), CAST(NULL AS DOUBLE),
        AVG(CAST(latency_ms AS DOUBLE)), COUNT(*) FILTER (WHERE latency_ms > 1000),
        PERCENTILE(latency_ms, 0.99)
      FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)
      WHERE `cache` <> 'hit' AND status BETWEEN 200 AND 299
      GROUP BY window_start, window_end, window_time, site""",
      0,
      new Shape(
          "traffic",
          0.95,
          List.of("site", "pop"),
          List.of("requests", "megabytes"),
          List.of("hit_percent")),
      new Shape(
          "origin_latency",
          0.9,
          List.of("site"),
          List.of("slow"),
          List.of("mean_latency_ms", "p99_latency_ms")));

  /** An ad's campaign. */
  public static final class CampaignOf extends ScalarFunction {

    private static final long serialVersionUID = 1;

    private final HashMap<String, String> campaigns = new HashMap<>();

    CampaignOf(Path csv) throws IOException {
      for (String line : Files.readAllLines(csv)) {
        String[] cells = line.split(",", -1);
        campaigns.put(cells[0], cells[1]);
      }
    }

    public String eval(String ad) {
      return campaigns.get(ad);
    }
  }

  private final String topic;
  private final String columns;
  private final String query;

  @SuppressWarnings("ImmutableEnumChecker") // Its list is immutable.
  private final List<Shape> shapes;

  private final long latenessMs;

  ExampleSqlJob(String topic, String columns, String query, long latenessMs, Shape... shapes) {
    this.topic = topic;
    this.columns = columns;
    this.query = query;
    this.latenessMs = latenessMs;
    this.shapes = List.of(shapes);
  }

  String topic() {
    return topic;
  }

  SqlResultPublisher publisher(String bootstrap, String results) {
    return new SqlResultPublisher(bootstrap, results, latenessMs, shapes);
  }

  /**
   * The query's rows.
   *
   * @param options more options for the Kafka connector, in SQL
   */
  DataStream<Row> rows(StreamExecutionEnvironment environment, String options, Path examples)
      throws IOException {
    var tables = StreamTableEnvironment.create(environment);
    tables.getConfig().set("table.optimizer.agg-phase-strategy", "TWO_PHASE");
    tables.getConfig().set("table.local-time-zone", "UTC");
    tables.createTemporaryFunction(
        "campaign_of", new CampaignOf(examples.resolve("yahoo-ads.csv")));
    tables.executeSql(
        "CREATE TABLE events (%s) WITH ('connector' = 'kafka', 'format' = 'json', 'topic' = '%s', %s)"
            .formatted(columns, topic, options));
    return tables.toDataStream(tables.sqlQuery(query));
  }
}
