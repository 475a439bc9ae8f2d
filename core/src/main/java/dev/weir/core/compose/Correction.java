package dev.weir.core.compose;

import dev.weir.core.compose.JobVersions.Version;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.merge.Stragglers;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Composes again those windows of one query that have taken a pane without its {@link Stragglers}.
 * Composers keep nothing of a closed window, so it must be given all their panes, read from the log
 * once more.
 */
public final class Correction {

  private final Version version;
  private final String query;
  private final PaneAdder adder;
  private final NavigableMap<Long, Long> found;
  private final long firstEndMs;
  private final long untilMs;
  private long nextPaneMs;

  /**
   * The stragglers that are to be taken in.
   *
   * @param fromMs the first of the boundaries before which they were found
   * @param toMs the last
   * @param found by boundary, the offsets of all that are known, whether or not they are these
   */
  public record Scope(long fromMs, long toMs, NavigableMap<Long, Long> found) {

    /** Those of its own boundaries. */
    public NavigableMap<Long, Long> own() {
      return found.subMap(fromMs, true, toMs, true);
    }
  }

  /**
   * The windows that close after one time, and by another. Those that hold a short pane may go on
   * closing for a day, and the first are not kept waiting for the last.
   */
  public record Closing(long afterMs, long byMs) {}

  /** Takes every shard's result for a pane, and gives the windows that close with it. */
  private interface PaneAdder {
    List<ComposedWindow> add(long paneMs, List<PaneResult> panes);
  }

  private Correction(
      Version version,
      String query,
      PaneAdder adder,
      Scope scope,
      long sinceMs,
      long firstEndMs,
      long untilMs) {
    this.version = version;
    this.query = query;
    this.adder = adder;
    this.firstEndMs = firstEndMs;
    this.untilMs = untilMs;
    found = scope.found();
    nextPaneMs = sinceMs;
  }

  /** One for each query and version that needs it. Each holds slices of at most so many bytes. */
  public static List<Correction> of(
      JobVersions versions, int shards, Scope scope, Closing closing, long mostBytes) {
    List<Correction> all = new ArrayList<>();
    // The last windows of a query that was removed draw on the next version's panes.
    long sinceMs = versions.at(scope.fromMs() - 1).firstMs() - 1;
    for (Version version : versions.between(sinceMs, Long.MAX_VALUE)) {
      CompiledJob compiled = version.compiled();
      compiled.outputs().stream()
          .filter(output -> output.query().composition().isPresent())
          .map(output -> new PaneColumns(versions, version, output, Lanes.ONE))
          .forEach(
              columns ->
                  of(versions, version, columns, shards, scope, closing, mostBytes)
                      .ifPresent(all::add));
    }
    return all;
  }

  private static Optional<Correction> of(
      JobVersions versions,
      Version version,
      PaneColumns columns,
      int shards,
      Scope scope,
      Closing closing,
      long mostBytes) {
    ComposedQuery composition = columns.composition;
    WindowSpec windows = composition.windows();
    long slideMs = windows.slideMs();
    long afterMs = Math.max(closing.afterMs(), Math.max(scope.fromMs() - 1, version.firstMs()));
    long firstEndMs = windows.endAfter(afterMs - composition.closeMs(0));
    long handoverMs =
        version.endMs() == Long.MAX_VALUE || LateCounter.isName(columns.query.name())
            ? version.endMs()
            : QueryVersion.in(columns.job, columns.query.name())
                .orElseThrow()
                .handoverMs(version.endMs(), versions.at(version.endMs()).compiled().job());
    long endMs = firstEndMs;
    while (composition.openMs(endMs) < scope.toMs()
        && composition.closeMs(endMs) <= closing.byMs()
        && endMs <= handoverMs) {
      endMs += slideMs;
    }
    if (endMs == firstEndMs) {
      return Optional.empty();
    }
    return Optional.of(
        of(versions, version, columns, shards, scope, mostBytes, firstEndMs, endMs - slideMs));
  }

  /** For one window of any composed query, whether or not it has stragglers. */
  public static Correction ofWindow(
      JobVersions versions, Version version, String query, long endMs, int shards, long mostBytes) {
    CompiledJob compiled = version.compiled();
    var output =
        compiled.outputs().stream()
            .filter(each -> each.query().name().equals(query))
            .findAny()
            .orElseThrow();
    var none = new Scope(endMs, endMs, new TreeMap<>());
    return of(
        versions,
        version,
        new PaneColumns(versions, version, output, Lanes.ONE),
        shards,
        none,
        mostBytes,
        endMs,
        endMs);
  }

  private static Correction of(
      JobVersions versions,
      Version version,
      PaneColumns columns,
      int shards,
      Scope scope,
      long mostBytes,
      long firstEndMs,
      long lastEndMs) {
    ComposedQuery composition = columns.composition;
    long slideMs = composition.windows().slideMs();
    long sinceMs = columns.job.windowOf(composition.openMs(firstEndMs));
    long untilMs = composition.closeMs(lastEndMs);
    String name = columns.query.name();
    for (LateEventCount count : LateEventCount.allOf(version.compiled())) {
      if (count.counter().query().name().equals(name)) {
        PaneAdder adder =
            (paneMs, panes) ->
                count.of(paneMs, panes, pane -> pane, Composer.Demand.ALL).stream().toList();
        return new Correction(version, name, adder, scope, sinceMs, firstEndMs, untilMs);
      }
    }
    // A query's first window counts late events in another way, so it starts a window early, unless
    // that one was an earlier version's.
    long closedToMs = new Handover(versions, version, name).lastEndMs();
    long startedMs = Math.max(closedToMs, firstEndMs - 2 * slideMs);
    var query = new QueryComposer(columns, shards, mostBytes, sinceMs, startedMs).after(closedToMs);
    PaneAdder adder =
        (paneMs, panes) -> {
          query.add(paneMs, panes);
          return query.close(paneMs + columns.job.windowLengthMs(), Composer.Demand.ALL);
        };
    return new Correction(version, name, adder, scope, query.sinceMs(), firstEndMs, untilMs);
  }

  public Version version() {
    return version;
  }

  public String query() {
    return query;
  }

  public long nextPaneMs() {
    return nextPaneMs;
  }

  /** The end of the last pane that it needs. */
  public long untilMs() {
    return untilMs;
  }

  public boolean isDone() {
    return nextPaneMs >= untilMs;
  }

  /**
   * Takes every shard's result for the next pane, and gives the windows that close with it. Each
   * says how many stragglers were known, at all the boundaries after its panes together.
   */
  public List<ComposedWindow> add(List<PaneResult> panes) {
    List<ComposedWindow> closed = adder.add(nextPaneMs, panes);
    nextPaneMs += version.compiled().job().windowLengthMs();
    return closed.stream()
        .filter(window -> window.endMs() >= firstEndMs)
        .map(window -> window.withStragglers(new Stragglers(0, knownIn(window))))
        .toList();
  }

  private long knownIn(ComposedWindow window) {
    long openMs = window.composition().openMs(window.endMs());
    return found.subMap(openMs, false, window.closeMs(), true).values().stream()
        .mapToLong(offsets -> offsets)
        .sum();
  }
}
