package dev.weir.engine.compose;

import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One version of a job's query {@code q}, beside a query that sets the length of the panes.
 *
 * @param windows a window function, with a place for its time; empty if there is no such query
 * @param leastCost the query takes only the events that cost as much
 */
public record RandomQuery(
    String windows,
    String time,
    String columns,
    int leastCost,
    int paneSeconds,
    int latenessSeconds,
    int earlinessSeconds) {

  private static final List<String> WINDOWS =
      List.of(
          "",
          function("TUMBLE", 10),
          function("TUMBLE", 20),
          function("TUMBLE", 30),
          function("TUMBLE", 20, 10),
          function("HOP", 10, 30),
          function("HOP", 20, 40),
          function("CUMULATE", 10, 40),
          function("CUMULATE", 20, 60));

  private static final List<String> COLUMNS =
      List.of(
          "COUNT(*) AS n, SUM(cost) AS spend",
          "SUM(cost) AS spend, COUNT(*) AS n",
          "MAX(cost) AS most, SUM(cost) AS spend",
          "SUM(cost) AS spend, SUM(cost) FILTER (WHERE cost >= 300) AS dear",
          "SUM(cost) FILTER (WHERE cost >= 700) AS dear, SUM(cost) AS spend, COUNT(*) AS n");

  private static final int PARTS = 7;
  private static final Map<String, Job> PARSED = new HashMap<>();

  private static String function(String name, int... seconds) {
    StringBuilder text = new StringBuilder(name + "(TABLE t, DESCRIPTOR(%s)");
    for (int each : seconds) {
      text.append(", INTERVAL '").append(each).append("' SECOND");
    }
    return text + ")";
  }

  static RandomQuery any(SplittableRandom random) {
    return new RandomQuery(
        WINDOWS.get(random.nextInt(WINDOWS.size())),
        random.nextInt(3) == 0 ? "log_time" : "made",
        COLUMNS.get(random.nextInt(COLUMNS.size())),
        random.nextInt(4) == 0 ? 500 : 0,
        5 * random.nextInt(1, 3),
        10 * random.nextInt(1, 4),
        10 * random.nextInt(1, 3));
  }

  /** The same with one or two of its parts drawn again. */
  RandomQuery edited(SplittableRandom random) {
    RandomQuery other = any(random);
    List<Integer> parts = List.of(random.nextInt(PARTS), random.nextInt(2 * PARTS));
    return new RandomQuery(
        (parts.contains(0) || isAbsent() ? other : this).windows,
        (parts.contains(1) ? other : this).time,
        (parts.contains(2) ? other : this).columns,
        (parts.contains(3) ? other : this).leastCost,
        (parts.contains(4) ? other : this).paneSeconds,
        (parts.contains(5) ? other : this).latenessSeconds,
        (parts.contains(6) ? other : this).earlinessSeconds);
  }

  boolean isAbsent() {
    return windows.isEmpty();
  }

  public boolean isInEventTime() {
    return !isAbsent() && time.equals("made");
  }

  /** What an event that it takes adds to one of its sums and counts. */
  public int term(String measure, int cost) {
    return switch (measure) {
      case "n" -> 1;
      case "dear" -> cost >= (columns.contains("700") ? 700 : 300) ? cost : 0;
      default -> cost;
    };
  }

  public Job job() {
    String sql =
        "SELECT g, %s FROM TABLE(%s) %s GROUP BY window_start, window_end, g"
            .formatted(
                columns,
                windows.formatted(time),
                leastCost > 0 ? "WHERE cost >= " + leastCost : "");
    String limits = "lateness: %ds\nearliness: %ds".formatted(latenessSeconds, earlinessSeconds);
    String file =
        ChangedJob.file(isAbsent() ? "" : sql, isInEventTime() ? limits : "", paneSeconds);
    return PARSED.computeIfAbsent(file, JobFile::parse);
  }
}
