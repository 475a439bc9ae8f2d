package dev.weir.lab.differential;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sales in DuckDB, which answers each random query with none of Weir's code. Windows are rows
 * of a table, which the sales are joined with.
 */
public final class Database implements AutoCloseable {

  /**
   * One group of a window, whether or not it qualifies.
   *
   * @param firstPlace with {@code lastPlace}, the places that it shares with the rows that tie
   */
  record Row(List<Double> values, boolean passes, long firstPlace, long lastPlace) {}

  /**
   * A window, with the sales that came too late or with a wild time since the one before it closed.
   */
  record Answer(long startMs, Map<List<String>, Row> rows, long late, long wild) {}

  /** The panes that a job has read. */
  public record Panes(long fromMs, long toMs, long lengthMs) {}

  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");

  public Database(List<RandomSale> sales, Path folder) throws SQLException, IOException {
    Path csv =
        Files.write(folder.resolve("sales.csv"), sales.stream().map(RandomSale::csv).toList());
    execute("SET threads = 2");
    execute(
        "CREATE TABLE sales (shop TEXT, region TEXT, paid BOOLEAN, qty BIGINT, price DECIMAL(12, 2), delta BIGINT, tip BIGINT, sold BIGINT, log_time BIGINT)");
    execute("COPY sales FROM '" + csv + "' (HEADER false, NULLSTR 'null')");
    execute("CREATE TABLE shops (id TEXT, city TEXT, tax DECIMAL(4, 2))");
    execute(
        "INSERT INTO shops VALUES " + RandomJob.SHOPS.stream().collect(joining("), (", "(", ")")));
  }

  /** By its end, each window all of whose sales arrive in some panes. */
  Map<Long, Answer> answers(RandomJob job, RandomQuery query, Panes panes, long startedMs)
      throws SQLException {
    RandomQuery.Window window = query.window();
    long latenessMs = window.isInEventTime() ? 1000L * job.latenessS : 0;
    long earlinessMs = window.isInEventTime() ? 1000L * job.earlinessS : 0;
    createWindows(window, panes.fromMs() + earlinessMs, panes.toMs() - latenessMs);
    String wild =
        "(%s IS NULL OR %1$s >= (log_time // %d + 1) * %2$d + %d)"
            .formatted(window.time(), panes.lengthMs(), earlinessMs);
    String reportedFrom =
        "CASE WHEN w.end_ms - %d <= %d THEN (w.start_ms - %d) // %d * %4$d ELSE w.end_ms + %d - %1$d END"
            .formatted(
                1000L * window.slideS(), startedMs, earlinessMs, panes.lengthMs(), latenessMs);
    Map<Long, Answer> answers = windows(query, wild, reportedFrom, latenessMs);
    String taken =
        "%s >= w.start_ms AND %1$s < w.end_ms AND log_time < w.end_ms + %d AND NOT %s"
            .formatted(window.time(), latenessMs, wild);
    try (Statement statement = duck.createStatement();
        ResultSet result = statement.executeQuery(select(query, taken))) {
      while (result.next()) {
        List<String> group = new ArrayList<>();
        for (String field : query.groupBy()) {
          group.add(result.getString(field));
        }
        answers.get(result.getLong("end_ms")).rows().put(group, row(query, result));
      }
    }
    return answers;
  }

  /** As Flink defines them: a start at each slide, or for CUMULATE an end at each step. */
  private void createWindows(RandomQuery.Window window, long fromMs, long toMs)
      throws SQLException {
    long sizeMs = 1000L * window.sizeS();
    long slideMs = 1000L * window.slideS();
    boolean cumulates = window.function().equals("CUMULATE");
    execute(
        """
        CREATE OR REPLACE TABLE windows AS
        SELECT start_ms, start_ms + length_ms AS end_ms
        FROM generate_series(%d, %d, 1000) starts(start_ms), generate_series(%d, %d, %d) lengths(length_ms)
        WHERE (start_ms - %d) %% %d = 0 AND start_ms >= %d AND end_ms <= %2$d"""
            .formatted(
                fromMs / 1000 * 1000,
                toMs,
                cumulates ? slideMs : sizeMs,
                sizeMs,
                slideMs,
                1000L * window.offsetS(),
                cumulates ? sizeMs : slideMs,
                fromMs));
  }

  /** A sale is late if a window that ends after its time had closed when it came. */
  private Map<Long, Answer> windows(
      RandomQuery query, String wild, String reportedFrom, long latenessMs) throws SQLException {
    String sql =
        """
        SELECT w.start_ms, w.end_ms,
               COUNT(log_time) FILTER (WHERE NOT %1$s AND %2$s < w.end_ms
                 AND w.end_ms - (w.end_ms - %2$s - 1) // %3$d * %3$d + %6$d <= log_time),
               COUNT(log_time) FILTER (WHERE %1$s)
        FROM windows w LEFT JOIN (SELECT s.* FROM sales s%4$s WHERE %5$s)
          ON log_time >= %7$s AND log_time < w.end_ms + %6$d
        GROUP BY ALL"""
            .formatted(
                wild,
                query.window().time(),
                1000L * query.window().slideS(),
                query.lookup(),
                query.where(),
                latenessMs,
                reportedFrom);
    Map<Long, Answer> answers = new TreeMap<>();
    try (Statement statement = duck.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        answers.put(
            result.getLong(2),
            new Answer(result.getLong(1), new HashMap<>(), result.getLong(3), result.getLong(4)));
      }
    }
    return answers;
  }

  /** It rounds what it ranks by, since DuckDB can give equal deviations a different last digit. */
  private static String select(RandomQuery query, String taken) {
    String over =
        query
            .top()
            .map(
                top ->
                    "PARTITION BY end_ms, passes%s %s"
                        .formatted(
                            top.byRegion() ? ", region" : "",
                            top.orderBy("ROUND(m" + top.column() + "::DOUBLE, 9)")))
            .orElse("");
    return """
        SELECT *, RANK() OVER places AS first_place, COUNT(*) OVER places AS last_place
        FROM (SELECT end_ms%s%s, (%s) IS TRUE AS passes
              FROM sales s%s JOIN windows w ON %s WHERE %s GROUP BY end_ms%1$s)
        WINDOW places AS (%s)"""
        .formatted(
            query.groups(),
            query.measures(),
            query.having().orElse("TRUE"),
            query.lookup(),
            taken,
            query.where(),
            over);
  }

  private static Row row(RandomQuery query, ResultSet result) throws SQLException {
    List<Double> values = new ArrayList<>();
    for (int column = 0; column < query.columns().size(); column++) {
      String value = result.getString("m" + column);
      values.add(value == null ? null : Double.valueOf(value));
    }
    return new Row(
        values,
        result.getBoolean("passes"),
        result.getLong("first_place"),
        result.getLong("last_place"));
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = duck.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
