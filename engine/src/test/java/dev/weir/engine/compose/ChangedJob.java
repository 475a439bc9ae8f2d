package dev.weir.engine.compose;

import dev.weir.core.compose.JobVersions;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The versions of a job with a query {@code q}, beside one that keeps its panes short. */
final class ChangedJob implements JobVersions {

  /** A midnight, at which the job begins. */
  static final long START_MS = 1_728_000_000_000L;

  private final NavigableMap<Long, CompiledJob> versions = new TreeMap<>();

  ChangedJob(Job first) {
    versions.put(START_MS, new CompiledJob(first));
  }

  static String tumble(String columns, String time, int seconds) {
    return "SELECT g, %s FROM t GROUP BY TUMBLE(%s, INTERVAL '%d' SECOND), g"
        .formatted(columns, time, seconds);
  }

  /** Without {@code q} if its SQL is empty. */
  static Job job(String sql, String... moreFields) {
    String limits = sql.contains("made") ? "lateness: 5s\nearliness: 5s" : "";
    return JobFile.parse(file(sql, limits, 5, moreFields));
  }

  static String file(String sql, String limits, int paneSeconds, String... moreFields) {
    return """
        topic: t
        %s
        fields:
          g: {type: text}
          cost: {type: integer, min: 0, max: 1000}
          made: {type: timestamp}
          %s
        queries:
          live: {sql: "%s"}
          %s
        """
        .formatted(
            limits,
            String.join("\n  ", moreFields),
            tumble("COUNT(*) AS n", "log_time", paneSeconds),
            sql.isEmpty() ? "" : "q: {sql: \"" + sql + "\"}");
  }

  ChangedJob then(int second, Job next) {
    versions.put(START_MS + second * 1000L, new CompiledJob(next));
    return this;
  }

  @Override
  public Version at(long timeMs) {
    Map.Entry<Long, CompiledJob> entry = versions.floorEntry(Math.max(START_MS, timeMs));
    long endMs = Objects.requireNonNullElse(versions.higherKey(entry.getKey()), Long.MAX_VALUE);
    return new Version(entry.getKey(), endMs, entry.getValue());
  }
}
