package dev.weir.cli.watch;

import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.ResultRows;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.result.ResultRow;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.DoubleStream;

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
    if (result.block().isPresent()) {
      window.addRows(result.block().get().published());
      return Optional.empty();
    } else if (result.isRow()) {
      result.row().ifPresent(window::addRow);
      return Optional.empty();
    }
    Optional<ShardWindowRecord> shard = result.window();
    shard.ifPresent(counts -> window.addShard(result, counts));
    if (shard.isEmpty() || window.shards.cardinality() < shard.get().shards()) {
      return Optional.empty();
    }
    open.remove(key);
    return window.rowsRead == window.rows ? Optional.of(window.summary(result)) : Optional.empty();
  }

  private static final class OpenWindow {
    private final BitSet shards = new BitSet();
    private final Set<String> reasons = new TreeSet<>();
    private final DoubleStream.Builder firstArms = DoubleStream.builder();
    private int rowsRead;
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

    void addRow(ResultRow row) {
      rowsRead++;
      rowsDegraded += row.reasons().isEmpty() ? 0 : 1;
      rowsUncertain += row.uncertain() ? 1 : 0;
      reasons.addAll(row.reasons());
      int measure = 0;
      for (Bound bound : row.measures().values()) {
        addBound(measure++, bound.estimate(), bound.low(), bound.high());
      }
    }

    private void addBound(int measure, double estimate, double low, double high) {
      double arm = RawResultRecord.arm(estimate, low, high);
      widestArm = Math.max(widestArm, arm);
      if (measure == 0) {
        firstArms.add(arm);
      }
    }

    void addRows(ResultBlock.Rows block) {
      ResultRows columns = block.columns();
      List<List<String>> reasonsByCode = block.reasonsByFlagCode();
      reasonsByCode.forEach(reasons::addAll);
      rowsRead += columns.size();
      rowsUncertain += block.uncertain().cardinality();
      for (int row = 0; row < columns.size(); row++) {
        rowsDegraded += reasonsByCode.get(columns.flagCode(row)).isEmpty() ? 0 : 1;
        for (int m = 0; m < columns.measures(); m++) {
          addBound(m, columns.estimate(row, m), columns.low(row, m), columns.high(row, m));
        }
      }
    }

    void addShard(RawResultRecord window, ShardWindowRecord counts) {
      shards.set(counts.shard());
      events += counts.events();
      eventsDecoded += counts.eventsDecoded();
      eventsLate += counts.eventsLate();
      rows += counts.rows();
      reasons.addAll(window.reasons());
      late |= window.isLate();
      cutByTimestamps |= counts.cutBy() != null;
      appendedMs = Math.max(appendedMs, window.appendedMs());
    }

    WindowSummary summary(RawResultRecord window) {
      double medianArm = firstArms.build().sorted().skip(rowsRead / 2).findFirst().orElse(0.0);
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
