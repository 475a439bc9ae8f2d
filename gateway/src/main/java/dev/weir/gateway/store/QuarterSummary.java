package dev.weir.gateway.store;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.totals.RangeEvents;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import dev.weir.gateway.totals.WindowEvents;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;

/**
 * All that a total needs to know of a whole quarter of an hour, apart from its rows. It is small
 * enough for a gateway to hold a year of them.
 *
 * @param firstMs the position of its first window, as {@code lastMs} is of its last
 * @param progress how many results and recounts it has, from all shards
 * @param counts of the windows that every shard has published
 * @param counted the unused events of all its windows, and the times between which the late ones
 *     lie
 * @param firstEdges those of its first window, but with the copies in doubt of all
 * @param stragglers by position, for the few windows that tell of any
 */
record QuarterSummary(
    long firstMs,
    long lastMs,
    long progress,
    WindowCountsByCertainty counts,
    RangeEvents events,
    WindowEvents counted,
    WindowEdges firstEdges,
    WindowEdges lastEdges,
    Map<Long, Stragglers> stragglers) {

  /** How many of the groups with unused events it names. */
  private static final int MOST_GROUPS = 32;

  /** Takes each window's entries by its position. There must be one. */
  static QuarterSummary of(NavigableMap<Long, List<WindowIndexEntry>> windows, int shards) {
    List<WindowIndexEntry> all = windows.values().stream().flatMap(List::stream).toList();
    Map<Long, Stragglers> stragglers = new HashMap<>();
    windows.forEach((positionMs, entries) -> stragglers.put(positionMs, stragglersOf(entries)));
    stragglers.values().removeIf(Stragglers.NONE::equals);
    return new QuarterSummary(
        windows.firstKey(),
        windows.lastKey(),
        progressOf(windows.values()),
        QuarterHourSums.counts(windows.values(), shards),
        WindowIndexEntry.eventsOf(windows.values()),
        all.stream()
            .map(WindowIndexEntry::events)
            .reduce(WindowEvents.NONE, WindowEvents::plusUnused)
            .listingAtMost(MOST_GROUPS),
        edgesOf(windows.firstEntry().getValue()).withCopies(copiesInDoubtOf(windows.values())),
        edgesOf(windows.lastEntry().getValue()),
        Map.copyOf(stragglers));
  }

  /** A window includes no more stragglers than its least shard does. */
  private static Stragglers stragglersOf(List<WindowIndexEntry> window) {
    return new Stragglers(
        window.stream().mapToLong(entry -> entry.stragglers().before()).max().orElseThrow(),
        window.stream().mapToLong(entry -> entry.stragglers().included()).min().orElseThrow());
  }

  /** A shard that did not know the cuts says nothing of them, and has wide rows instead. */
  static WindowEdges edgesOf(List<WindowIndexEntry> window) {
    return window.stream()
        .map(WindowIndexEntry::edges)
        .filter(edges -> !edges.isSound())
        .findAny()
        .orElse(WindowEdges.SOUND);
  }

  static long progressOf(Collection<List<WindowIndexEntry>> windows) {
    return windows.stream().flatMap(List::stream).mapToLong(entry -> 1 + entry.recounts()).sum();
  }

  static long copiesInDoubtOf(Collection<List<WindowIndexEntry>> windows) {
    return windows.stream().mapToLong(window -> edgesOf(window).copies()).sum();
  }

  long copiesInDoubt() {
    return firstEdges.copies();
  }

  QuarterSummary with(WindowEvents other) {
    return new QuarterSummary(
        firstMs, lastMs, progress, counts, events, other, firstEdges, lastEdges, stragglers);
  }

  long startMs() {
    return QuarterHourSums.startOf(firstMs);
  }

  /** Whether every shard has published each window from its first to its last. */
  boolean hasNoHoles(long slideMs) {
    return counts.all() * slideMs == lastMs + slideMs - firstMs;
  }

  /** Whether every window from its first to its last has an exact result or a recount. */
  boolean isExactThroughout(long slideMs) {
    return hasNoHoles(slideMs) && counts.areAllExact();
  }

  boolean isWithin(long fromMs, long toMs) {
    return fromMs <= firstMs && lastMs < toMs;
  }

  boolean overlaps(long fromMs, long toMs) {
    return fromMs <= lastMs && firstMs < toMs;
  }

  void write(WireWriter out) {
    out.number(firstMs).number(lastMs).number(progress);
    IntStream.of(
            counts.exact(),
            counts.recounted(),
            counts.estimated(),
            counts.open(),
            counts.uncounted(),
            counts.late())
        .forEach(out::number);
    out.number(events.mostInClosed()).number(events.mostInOpen()).whole(events.missing());
    counted.write(out);
    counted.writeUnused(out);
    firstEdges.write(out);
    lastEdges.write(out);
    out.number(stragglers.size());
    stragglers.forEach((atMs, its) -> out.number(atMs).number(its.before()).number(its.included()));
  }

  static QuarterSummary read(WireReader in) {
    return new QuarterSummary(
        in.number(),
        in.number(),
        in.number(),
        new WindowCountsByCertainty(
            in.integer(), in.integer(), in.integer(), in.integer(), 0, in.integer(), in.integer()),
        new RangeEvents(in.number(), in.number(), in.whole(), 0),
        WindowEvents.read(in).readUnused(in),
        WindowEdges.read(in),
        WindowEdges.read(in),
        readStragglers(in));
  }

  private static Map<Long, Stragglers> readStragglers(WireReader in) {
    Map<Long, Stragglers> stragglers = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      stragglers.put(in.number(), new Stragglers(in.number(), in.number()));
    }
    return Map.copyOf(stragglers);
  }
}
