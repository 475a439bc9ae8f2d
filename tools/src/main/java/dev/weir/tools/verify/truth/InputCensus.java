package dev.weir.tools.verify.truth;

import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Everything that a full read of some partitions found. It can be saved as JSON, and those of
 * different partitions, or of consecutive spans, add up.
 *
 * @param span the windows that were read
 * @param intactFromMs retention may have deleted events from windows that start before this
 * @param windows by start; a window with no events may be left out
 */
public record InputCensus(
    Set<Integer> partitions,
    WindowRange span,
    long intactFromMs,
    NavigableMap<Long, WindowTruth> windows,
    AckOutcomeCounts acks) {

  private static final int PARTITIONS_OF_A_SOURCE = 1_000_000;

  /** For a caller that knows the truth without reading a log. */
  public static InputCensus of(WindowRange span, NavigableMap<Long, WindowTruth> windows) {
    return new InputCensus(Set.of(), span, span.fromMs(), windows, AckOutcomeCounts.NONE);
  }

  public WindowTruth window(long startMs) {
    return windows.containsKey(startMs) ? windows.get(startMs) : new WindowTruth();
  }

  /** Each group's totals over some windows. */
  public Map<List<String>, ExactGroupTotals> total(Query query, WindowRange over) {
    Map<List<String>, ExactGroupTotals> all = new GroupMap<>();
    for (WindowTruth window : windows.subMap(over.fromMs(), over.toMs()).values()) {
      window
          .groups(query)
          .forEach(
              (group, totals) ->
                  all.computeIfAbsent(group, g -> ExactGroupTotals.zero(query.stated()))
                      .absorb(totals));
    }
    return all;
  }

  /** Whether the log still holds all that it was given for a window, as far as can be told. */
  public boolean isIntact(long startMs) {
    WindowTruth truth = window(startMs);
    return startMs >= intactFromMs && (acks.lost() == 0 || truth.acknowledged() <= truth.events());
  }

  /** The same, with the windows before a time not to be judged. */
  public InputCensus intactOnlyFrom(long timeMs) {
    return new InputCensus(partitions, span, Math.max(intactFromMs, timeMs), windows, acks);
  }

  /** The same, with more acknowledged events to account for. */
  public InputCensus plus(AckOutcomeCounts more) {
    return new InputCensus(partitions, span, intactFromMs, windows, acks.plus(more));
  }

  /** The same as the census of one of a job's sources. It takes over the windows. */
  public InputCensus ofSource(Job job, int source) {
    job.queries().stream()
        .filter(query -> !Sources.has(job.sourcesOf(query), source))
        .forEach(query -> windows.values().forEach(window -> window.hideFrom(query)));
    Set<Integer> apart =
        partitions.stream()
            .map(p -> source * PARTITIONS_OF_A_SOURCE + p)
            .collect(Collectors.toSet());
    return new InputCensus(apart, span, intactFromMs, windows, acks);
  }

  /** Both together. It takes over their windows, so neither may be used again. */
  public InputCensus merge(InputCensus other) {
    if (!Collections.disjoint(partitions, other.partitions)) {
      throw new IllegalArgumentException("a partition was counted twice");
    }
    Set<Integer> both = new TreeSet<>(partitions);
    both.addAll(other.partitions);
    NavigableMap<Long, WindowTruth> merged = new TreeMap<>(windows);
    other.windows.forEach((start, truth) -> merged.merge(start, truth, WindowTruth::absorb));
    return new InputCensus(
        both,
        span.intersect(other.span),
        Math.max(intactFromMs, other.intactFromMs),
        merged,
        acks.plus(other.acks));
  }

  /** This and the same partitions' next windows. It takes over their windows too. */
  public InputCensus followedBy(InputCensus next) {
    if (!partitions.equals(next.partitions) || span.toMs() != next.span.fromMs()) {
      throw new IllegalArgumentException("a census does not go on where the last one ended");
    }
    NavigableMap<Long, WindowTruth> both = new TreeMap<>(windows);
    both.putAll(next.windows);
    return new InputCensus(
        partitions,
        new WindowRange(span.fromMs(), next.span.toMs()),
        next.intactFromMs > next.span.fromMs() ? next.intactFromMs : intactFromMs,
        both,
        acks.plus(next.acks));
  }
}
