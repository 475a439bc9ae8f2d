package dev.weir.lab.differential;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Compares the records of a results topic with DuckDB's answers. What claims to be exact must be
 * equal. Every other claim is scored, under its kind of measure and under its kind of window.
 */
public final class Comparison {

  /** DuckDB rounds a quotient more than once. */
  private static final double ROUNDING = 1e-11;

  /** How many claims were exact, how many were not, and how many of the latter were wrong. */
  public static final class Score {
    long exact;
    long estimated;
    long missed;

    double covered() {
      return 1 - (double) missed / (double) estimated;
    }

    @Override
    public String toString() {
      return "%,8d equal, %,8d estimated".formatted(exact, estimated)
          + (estimated == 0 ? "" : ", %6.2f%% held".formatted(100 * covered()));
    }
  }

  private final Map<String, Score> scores = new TreeMap<>();
  private final List<String> wrong = new ArrayList<>();

  public Map<String, Score> scores() {
    return scores;
  }

  /**
   * Compares all of a job's results, and fails if one that is owed is absent or an exact one
   * differs.
   *
   * @param startedMs the job owes the windows that end after this
   * @param allExact whether every event was decoded, so that nothing may be an estimate
   */
  public void compare(
      RandomJob job,
      List<JsonNode> records,
      Database database,
      Database.Panes panes,
      long startedMs,
      boolean allExact)
      throws SQLException {
    wrong.clear();
    var published =
        records.stream()
            .collect(
                groupingBy(each -> each.path("query").asText() + "@" + each.path("window_end")));
    for (RandomQuery query : job.queries) {
      database
          .answers(job, query, panes, startedMs)
          .forEach(
              (endMs, answer) -> {
                String name = query.name() + "@" + endMs;
                if (endMs > startedMs || published.containsKey(name)) {
                  new Window(name, query, query.kinds(panes.lengthMs()), answer, allExact)
                      .compare(published.getOrDefault(name, List.of()));
                }
              });
    }
    assertThat(wrong.stream().limit(5)).as("%d differences", wrong.size()).isEmpty();
  }

  /** The comparison of one window. */
  private final class Window {
    private final String name;
    private final RandomQuery query;
    private final List<String> kinds;
    private final Database.Answer truth;
    private final boolean allExact;
    private final long limit;

    Window(
        String name,
        RandomQuery query,
        List<String> kinds,
        Database.Answer truth,
        boolean allExact) {
      this.name = name;
      this.query = query;
      this.kinds = kinds;
      this.truth = truth;
      this.allExact = allExact;
      limit = query.top().map(top -> (long) top.limit()).orElse(Long.MAX_VALUE);
    }

    void compare(List<JsonNode> records) {
      List<JsonNode> closings = records.stream().filter(each -> each.has("shards")).toList();
      if (closings.isEmpty() || closings.size() != closings.get(0).path("shards").asInt()) {
        require(false, "has window records", closings);
        return;
      }
      require(
          records.stream().allMatch(each -> each.path("window_start").asLong() == truth.startMs()),
          "should start at",
          truth.startMs());
      Set<List<String>> listed = new HashSet<>();
      for (JsonNode row : records.stream().filter(each -> each.has("group")).toList()) {
        List<String> group =
            query.groupBy().stream()
                .map(field -> row.path("group").path(field).asText(null))
                .toList();
        require(listed.add(group), "repeats", group);
        require(truth.rows().containsKey(group) || !allExact, "invents", row);
        if (truth.rows().containsKey(group)) {
          compare(row, truth.rows().get(group));
        }
      }
      compareAbsent(listed, closings);
      if (allExact && query.window().isInEventTime()) {
        JsonNode closing = closings.get(0);
        boolean equal =
            closing.path("events_late").asLong() == truth.late()
                && closing.path("events_wild").asLong() == truth.wild();
        claim(
            List.of("late and wild events"),
            true,
            equal,
            List.of(closing, truth.late(), truth.wild()));
      }
    }

    private void compare(JsonNode row, Database.Row exact) {
      for (int column = 0; column < query.columns().size(); column++) {
        JsonNode bound = row.path("measures").path("m" + column);
        Double value = exact.values().get(column);
        String kind = query.columns().get(column).kind();
        boolean isExact = isExact(bound);
        boolean held =
            value == null ? !isExact || bound.path("low").isNull() : holds(bound, value, value);
        List<String> under = new ArrayList<>(kinds);
        under.add(kind);
        if (!isExact && isNarrow(bound)) {
          under.add("any bound within 20%");
        }
        List<Object> details = List.of(query.columns().get(column).sql(), exact, row);
        if (isExact || value != null) {
          claim(under, isExact, held, details);
        }
        require(held || !kind.equals("min or max"), "misses an extreme", details);

        require(isExact || !allExact, "is not exact", details);
      }
      if (query.top().isPresent() && exact.passes()) {
        JsonNode place = row.path("measures").path("place");
        claim(
            List.of("rank"),
            isExact(place),
            holds(place, (double) exact.firstPlace(), (double) exact.lastPlace()),
            List.of(exact, row));
      }
      if (query.isSelective() && !row.path("uncertain").asBoolean()) {
        claim(
            List.of("a certain row belongs"),
            allExact,
            exact.passes() && exact.firstPlace() <= limit,
            List.of(exact, row));
      }
      require(!allExact || !row.has("uncertain"), "is needlessly uncertain", row);
    }

    /**
     * A group that belongs has a row, or else was never seen and is as small as the window says.
     */
    private void compareAbsent(Set<List<String>> listed, List<JsonNode> closings) {
      Map<Object, Long> rowsByPartition = new HashMap<>();
      truth
          .rows()
          .forEach(
              (group, row) -> {
                if (row.passes()) {
                  boolean byRegion = query.top().filter(RandomQuery.Top::byRegion).isPresent();
                  rowsByPartition.merge(
                      byRegion ? group.get(query.groupBy().indexOf("region")) : "", 1L, Long::sum);
                }
                if (row.passes()
                    && row.lastPlace() <= limit
                    && (query.isSelective() || !listed.contains(group))) {
                  boolean held =
                      listed.contains(group)
                          || (!allExact
                              && closings.stream().anyMatch(each -> isUnlisted(each, row)));
                  claim(
                      List.of(query.isSelective() ? "a group that belongs has a row" : "unlisted"),
                      allExact,
                      held,
                      List.of(group, row, closings));
                }
              });
      long rows =
          rowsByPartition.values().stream().mapToLong(count -> Math.min(count, limit)).sum();
      require(!allExact || rows == listed.size(), "should have this many rows:", rows);
    }

    private boolean isUnlisted(JsonNode closing, Database.Row row) {
      for (int column = 0; column < row.values().size(); column++) {
        JsonNode bound = closing.path("unlisted").path("m" + column);
        Double value = row.values().get(column);
        if (bound.isObject() && value != null && !holds(bound, value, value)) {
          return false;
        }
      }
      return true;
    }

    private void claim(List<String> under, boolean isExact, boolean held, Object details) {
      require(held || !isExact, "is exact and wrong in " + under, details);
      for (String kind : under) {
        Score score = scores.computeIfAbsent(kind, first -> new Score());
        score.exact += isExact ? 1 : 0;
        score.estimated += isExact ? 0 : 1;
        score.missed += held ? 0 : 1;
      }
    }

    private void require(boolean condition, String otherwise, Object details) {
      if (!condition) {
        wrong.add(name + " " + otherwise + " " + details);
      }
    }
  }

  /** Wide bounds hold easily, and would hide a fault in the others. */
  private static boolean isNarrow(JsonNode bound) {
    return bound.path("high").isNumber()
        && bound.path("high").asDouble() - bound.path("low").asDouble()
            < 0.4 * Math.abs(bound.path("estimate").asDouble());
  }

  private static boolean isExact(JsonNode bound) {
    return bound.isObject() && bound.path("low").equals(bound.path("high"));
  }

  /** Whether a bound has some value between two. */
  private static boolean holds(JsonNode bound, double least, double most) {
    double slack = ROUNDING * Math.abs(least);
    return bound.path("low").isNumber()
        && bound.path("low").asDouble() <= most + slack
        && (bound.path("high").isNull() || bound.path("high").asDouble() >= least - slack);
  }
}
