package dev.weir.cli.watch;

import dev.weir.engine.result.ShardWindowRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Gathers results, which arrive shard by shard and in any order, into whole windows. */
public final class WindowSummarizer {

  /** A reader that joins between two shards of a window never sees that window whole. */
  private static final int MAX_OPEN = 10_000;

  /** Cumulative windows share a start, so it is the end that names a window. */
  private record Key(String query, long windowEnd) {}

  private final Map<Key, OpenWindow> open = new LinkedHashMap<>();

  /** Returns the window that this result completes, if it does. */
  public Optional<WindowSummary> add(RawResultRecord result) {
    Key key = new Key(result.query(), result.windowEnd());
    OpenWindow window = open.computeIfAbsent(key, absent -> new OpenWindow());
    if (open.size() > MAX_OPEN) {
      open.remove(open.keySet().iterator().next());
    }
    if (result.isRow()) {
      window.addRow(result);
      return Optional.empty();
    }
    Optional<ShardWindowRecord> shard = result.window();
    shard.ifPresent(counts -> window.addShard(result, counts));
    if (shard.isEmpty() || window.shards.cardinality() < shard.get().shards()) {
      return Optional.empty();
    }
    open.remove(key);
    return window.firstArms.size() == window.rows
        ? Optional.of(window.summary(result))
        : Optional.empty();
  }

  private static final class OpenWindow {
    private final BitSet shards = new BitSet();
    private final Set<String> reasons = new TreeSet<>();
    private final List<Double> firstArms = new ArrayList<>();
    private long events;
    private long eventsDecoded;
    private int rows;

    private int rowsDegraded;
    private int rowsUncertain;
    private long eventsLate;
    private double widestArm;
    private boolean late;
    private boolean cutByTimestamps;
    private long appendedMs;

    void addRow(RawResultRecord row) {
      firstArms.add(row.firstArm());
      rowsDegraded += row.reasons().isEmpty() ? 0 : 1;
      rowsUncertain += row.isUncertain() ? 1 : 0;
      reasons.addAll(row.reasons());
      widestArm = Math.max(widestArm, row.widestArm());
    }

    void addShard(RawResultRecord window, ShardWindowRecord counts) {
      shards.set(counts.shard());
      events += counts.events();
      eventsDecoded += counts.eventsDecoded();
      eventsLate += counts.eventsLate();
      rows += counts.rows();
      reasons.addAll(window.reasons());
      late |= window.isLate();
      cutByTimestamps |= window.isCutByTimestamps();
      appendedMs = Math.max(appendedMs, window.appendedMs());
    }

    WindowSummary summary(RawResultRecord window) {
      double medianArm =
          firstArms.stream().sorted().skip(firstArms.size() / 2).findFirst().orElse(0.0);
      return new WindowSummary(
          window.query(),
          window.windowStart(),
          window.windowEnd(),
          events,
          eventsDecoded,
          eventsLate,
          rows,
          rowsDegraded,
          rowsUncertain,
          Double.isFinite(medianArm) ? medianArm : null,
          Double.isFinite(widestArm) ? widestArm : null,
          List.copyOf(reasons),
          late,
          cutByTimestamps,
          appendedMs - window.windowEnd());
    }
  }
}
