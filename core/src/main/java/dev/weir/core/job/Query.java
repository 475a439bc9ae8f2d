package dev.weir.core.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One aggregate query over the job's tumbling window.
 *
 * @param target the widest arm of a bound, relative to its estimate, that is not degraded
 * @param deadlineMs how long after the window's end its result is due
 * @param aliases by field, the name in results of each group field that does not go by its own
 * @param composition present if its results are panes, which only a composer reads
 */
public record Query(
    String name,
    List<Integer> groupBy,
    Condition where,
    List<Measure> measures,
    double target,
    double confidence,
    long deadlineMs,
    Map<Integer, String> aliases,
    Optional<Composition> composition) {

  /** A query whose results are published as they are. */
  public Query(
      String name,
      List<Integer> groupBy,
      Condition where,
      List<Measure> measures,
      double target,
      double confidence,
      long deadlineMs,
      Map<Integer, String> aliases) {
    this(name, groupBy, where, measures, target, confidence, deadlineMs, aliases, Optional.empty());
  }

  /** A query with no aliases. */
  public Query(
      String name,
      List<Integer> groupBy,
      Condition where,
      List<Measure> measures,
      double target,
      double confidence,
      long deadlineMs) {
    this(name, groupBy, where, measures, target, confidence, deadlineMs, Map.of());
  }

  public Query withMeasures(List<Measure> others) {
    return new Query(
        name, groupBy, where, others, target, confidence, deadlineMs, aliases, composition);
  }
}
