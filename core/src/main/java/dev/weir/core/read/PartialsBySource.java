package dev.weir.core.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * A cursor group's {@link OpenPartials}, apart for each of the job's sources. A partial is used
 * whole or not at all, so one that held two sources would be lost with either.
 */
final class PartialsBySource {
  private static final double MINOR_SHARE = 0.1;

  private record Part(List<PartitionCursor> cursors, OpenPartials partials) {}

  private final ScannerPool scanners;
  private final LongSupplier ids;
  private final OpenPartials.HeadStart headStart;
  private final OpenPartials.Sink sink;
  private final Map<Integer, Part> parts = new TreeMap<>();

  PartialsBySource(
      ScannerPool scanners,
      LongSupplier ids,
      OpenPartials.HeadStart headStart,
      OpenPartials.Sink sink) {
    this.scanners = scanners;
    this.ids = ids;
    this.headStart = headStart;
    this.sink = sink;
    parts.put(0, newPart(0));
  }

  private Part newPart(int source) {
    List<PartitionCursor> own = new ArrayList<>();
    OpenPartials.HeadStart ofSource =
        (windowMs, read) -> {
          double share = parts.size() == 1 ? 1 : shareOfEvents(own);
          return share * headStart.level(windowMs, (long) ((double) read / share));
        };
    return new Part(own, new OpenPartials(source, scanners, own, ids, ofSource, sink));
  }

  /** Whether a source has so few of the events that sampling it would never save much. */
  boolean isMinor(int source) {
    return parts.size() > 1
        && parts.containsKey(source)
        && shareOfEvents(parts.get(source).cursors) < MINOR_SHARE;
  }

  private double shareOfEvents(List<PartitionCursor> some) {
    double all = parts.values().stream().mapToDouble(part -> rateOf(part.cursors)).sum();
    return (1 + rateOf(some)) / (1 + all);
  }

  private static double rateOf(List<PartitionCursor> cursors) {
    return cursors.stream().mapToDouble(PartitionCursor::eventsPerSecond).sum();
  }

  void add(PartitionCursor cursor) {
    cursor.timeShare.source = scanners.sourceOf(cursor);
    Part part = parts.computeIfAbsent(cursor.timeShare.source, this::newPart);
    part.cursors.add(cursor);
    cursor.reportTo(part.partials);
  }

  void retainAll(Set<PartitionCursor> cursors) {
    parts.values().forEach(part -> part.cursors.retainAll(cursors));
  }

  void sendAll() {
    sendBefore(Long.MAX_VALUE);
  }

  void sendBefore(long limitMs) {
    parts.values().forEach(part -> part.partials.sendBefore(limitMs));
  }

  int unsentStrata() {
    return parts.values().stream().mapToInt(part -> part.partials.unsentStrata()).sum();
  }

  void sendClosed() {
    parts.values().forEach(part -> part.partials.sendClosed());
  }

  void discard() {
    parts.values().forEach(part -> part.partials.discard());
  }

  long unsentEvents(int leastForAStratum) {
    return parts.values().stream().mapToLong(p -> p.partials.unsentEvents(leastForAStratum)).sum();
  }

  boolean mustBeSent() {
    return isAny(OpenPartials::mustBeSent);
  }

  boolean isAnyFull() {
    return isAny(OpenPartials::isAnyFull);
  }

  boolean isAnyWorthSending() {
    return isAny(OpenPartials::isAnyWorthSending);
  }

  boolean wantsHeadStart() {
    return isAny(OpenPartials::wantsHeadStart);
  }

  private boolean isAny(Predicate<OpenPartials> test) {
    for (Part part : parts.values()) {
      if (test.test(part.partials)) {
        return true;
      }
    }
    return false;
  }
}
