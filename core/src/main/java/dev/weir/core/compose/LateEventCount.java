package dev.weir.core.compose;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.LateAge;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.UnusedByGroup;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Turns a {@link LateCounter}'s answers for one pane into a window that has counts and no rows. It
 * keeps nothing from one pane to the next.
 */
record LateEventCount(PaneColumns columns, LateCounter counter) {
  static List<LateEventCount> allOf(CompiledJob compiled) {
    List<LateCounter> counters = compiled.job().lateCounters();
    List<CompiledJob.Output> outputs = compiled.outputs();
    int first = outputs.size() - counters.size();
    return IntStream.range(0, counters.size())
        .mapToObj(
            i ->
                new LateEventCount(
                    new PaneColumns(compiled, outputs.get(first + i)), counters.get(i)))
        .toList();
  }

  /** Takes every shard's result for a pane, and gives its window if that is wanted. */
  Optional<ComposedWindow> of(
      long paneMs,
      List<PaneResult> ofAllShards,
      UnaryOperator<PaneResult> withRows,
      Composer.Demand demand) {
    List<PaneResult> panes =
        ofAllShards.stream()
            .filter(pane -> columns.compiled.mayHaveGroups(pane.result().shard()))
            .toList();
    PaneInputCounts counts = PaneInputCounts.of(columns, panes);
    long endMs = paneMs + columns.job.windowLengthMs();
    if (!demand.wants(endMs, counts.recounted || counts.missing > 0)) {
      return Optional.empty();
    }
    var byGroup = new UnusedByGroup.Tally();
    ShardPaneAnswer.forEach(columns, panes, withRows, answer -> add(answer, counts, byGroup));
    counts.lateByGroup = byGroup.result();
    return Optional.of(window(paneMs, counts));
  }

  /** A row's first measure counts all of its events, and the others those of each age. */
  private void add(ShardPaneAnswer answer, PaneInputCounts counts, UnusedByGroup.Tally byGroup) {
    counts.doubtLateCounts(answer.mostEventsWithoutARow());
    ResultRows rows = answer.rows();
    for (int row = 0; row < rows.size(); row++) {
      double events = rows.estimate(row, 0);
      counts.late += events;
      counts.doubtLateCounts(rows.bound(row, 0).arm());
      int measure = 1;
      for (LateAge age : LateAge.values()) {
        counts.lateAges |= rows.estimate(row, measure++) > 0 ? LateAge.bitOf(age.slot()) : 0;
      }
      if (events > 0 && !columns.query.groupBy().isEmpty()) {
        byGroup.add(rows.names().values(row), new UnusedByGroup.Counts(0, Math.round(events), 0));
      }
    }
  }

  private ComposedWindow window(long paneMs, PaneInputCounts counts) {
    Query stated = columns.composition.stated();
    Map<String, Result.Unlisted> unlisted = new LinkedHashMap<>();
    for (Measure age : stated.measures()) {
      unlisted.put(age.name(), new Result.Unlisted(counts.unlisted[0], counts.unlisted[0]));
    }
    var result =
        new Result(
                paneMs,
                0,
                counts.events,
                counts.decoded,
                counts.unopened,
                Double.isFinite(counts.missing)
                    ? OptionalLong.of((long) counts.missing)
                    : OptionalLong.empty(),
                counts.unread,
                0,
                List.of(new Result.Answer(stated, List.of(), unlisted, counts.reasons)))
            .withInvalid(counts.invalid);
    long closedToMs = paneMs - counter.latenessMs();
    return new ComposedWindow(
        columns.composition,
        paneMs + columns.job.windowLengthMs(),
        result,
        new BitSet(),
        Map.of(),
        Math.round(counts.late),
        0,
        counts.lateError(),
        LateAge.timesOf(counts.lateAges, closedToMs, closedToMs),
        Map.of(),
        counts.lateByGroup,
        InvalidNearby.NONE,
        columns.limits,
        counts.obstacle.filter(why -> why != UnrecountableReason.AFTER_STRAGGLERS));
  }
}
