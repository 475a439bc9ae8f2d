package dev.weir.gateway.totals;

import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.Map;

/**
 * What one shard's result says of the number of events in its window.
 *
 * @param missing those that might belong to the shard and were not read
 * @param lateFromMs the times of the late events that it counts are from this until {@code
 *     lateToMs}
 */
public record WindowEvents(long missing, UnusedEvents unused, long lateFromMs, long lateToMs) {

  private static final long NO_COUNT = -1;

  public static final WindowEvents NONE = new WindowEvents(0, 0);

  /** For sums that were saved by a build which did not keep all these counts. */
  public static final WindowEvents UNKNOWN = new WindowEvents(NO_COUNT, NO_COUNT);

  private WindowEvents(long all, long missing) {
    this(missing, new UnusedEvents(all, 0, 0, 0, 0, Map.of()), 0, 0);
  }

  public static WindowEvents of(ShardWindowRecord window) {
    Long missing = window.eventsMissing();
    boolean lacksTimes = window.eventsLate() > 0 && window.lateToMs() == 0;
    return new WindowEvents(
        missing == null ? NO_COUNT : missing,
        UnusedEvents.of(window),
        window.lateFromMs(),
        lacksTimes ? window.startMs() : window.lateToMs());
  }

  /** The unused events of both, with times that span those of all the late ones. */
  public WindowEvents plusUnused(WindowEvents other) {
    long fromMs =
        lateToMs == 0
            ? other.lateFromMs
            : other.lateToMs == 0 ? lateFromMs : Math.min(lateFromMs, other.lateFromMs);
    return new WindowEvents(
        0, unused.plus(other.unused), fromMs, Math.max(lateToMs, other.lateToMs));
  }

  WindowEvents withNoneMissing() {
    return new WindowEvents(0, unused, lateFromMs, lateToMs);
  }

  /** Those that the log holds, which only shard 0 gives. */
  public long all() {
    return unused.all();
  }

  public boolean isKnown() {
    return all() >= 0;
  }

  public boolean countsMissing() {
    return missing >= 0;
  }

  public boolean mayHaveLateEventsOf(long fromMs, long toMs) {
    return lateFromMs < toMs && fromMs < lateToMs;
  }

  public void write(WireWriter out) {
    out.number(all() + 1).number(missing + 1);
  }

  public static WindowEvents read(WireReader in) {
    return new WindowEvents(in.number() - 1, in.number() - 1);
  }

  public void writeUnused(WireWriter out) {
    out.number(unused.invalid())
        .number(unused.late())
        .number(unused.wild())
        .number(unused.lateError());
    out.number(lateFromMs).number(lateToMs);
  }

  /** Owners are saved after the counts by source, so those are then saved too. */
  public boolean isBySource() {
    return hasOwners() || !unused.bySource().isEmpty();
  }

  public void writeBySource(WireWriter out) {
    SubsetCounts.writeAll(unused.bySource(), out);
  }

  public WindowEvents readBySource(WireReader in) {
    return with(unused.with(SubsetCounts.readAll(in)));
  }

  public WindowEvents readUnused(WireReader in) {
    var read =
        new UnusedEvents(all(), in.number(), in.number(), in.number(), in.number(), Map.of());
    return new WindowEvents(missing, read, in.number(), in.number());
  }

  /** Whether it knows more of its events' owners than that they were its records. */
  public boolean hasOwners() {
    return !unused.owners().equals(EventOwners.of(all()));
  }

  public void writeOwners(WireWriter out) {
    unused.owners().write(out);
  }

  public WindowEvents readOwners(WireReader in) {
    return with(EventOwners.read(in));
  }

  public WindowEvents listingAtMost(int groups) {
    return with(unused.owners().listingAtMost(groups));
  }

  WindowEvents with(UnusedEvents others) {
    return new WindowEvents(missing, others, lateFromMs, lateToMs);
  }

  private WindowEvents with(EventOwners owners) {
    return with(unused.with(owners));
  }
}
