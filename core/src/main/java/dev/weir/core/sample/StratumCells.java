package dev.weir.core.sample;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A scanner's cells, by key. They outlive partials, so that reservoirs carry on and a steady stream
 * allocates nothing. Replay starts with none, so the state that a cell carries into a partial is
 * written down as it enters.
 */
final class StratumCells {
  /**
   * Two cells can have the same name, so the order must not depend on which is older, or replay
   * would differ.
   */
  private static final Comparator<StratumCell> BY_NAME =
      (one, other) -> {
        int byName = Arrays.compareUnsigned(one.stratum.name(), other.stratum.name());
        return byName != 0 ? byName : Integer.compare(one.entry, other.entry);
      };

  /** It has the number 0, and its gate is never opened. */
  final StratumCell overflow;

  private final CompiledJob compiled;
  private final ThresholdCache gates;
  private final int leastEvents;
  private KeyIndex keys = new KeyIndex();
  private final List<StratumCell> byNumber = new ArrayList<>();

  /** Kept in the order of the last sort, so that sorting again takes one pass. */
  private final List<StratumCell> byName = new ArrayList<>();

  private final List<StratumCell> entered = new ArrayList<>();
  private final WireWriter record = new WireWriter();
  private long windowMs;
  private long earlierWindowMs;
  private double headStart;
  private boolean shrankRows;
  private SampleAllocation allocation;
  private WireReader recorded;

  /** A cell is forgotten after a window in which it had fewer than {@code leastEvents}. */
  StratumCells(CompiledJob compiled, ThresholdCache gates, int leastEvents) {
    this.compiled = compiled;
    this.gates = gates;
    this.leastEvents = leastEvents;
    overflow = new StratumCell(compiled, Stratum.OVERFLOW, 0, false);
    register(overflow);
  }

  /** Reservoirs are sized by {@code allocation}, or restored from {@code recorded} if not null. */
  void beginPartial(long windowMs, int most, SampleAllocation allocation, WireReader recorded) {
    gates.closeAll();
    entered.forEach(StratumCell::leavePartial);
    entered.clear();
    long lastWindowMs = this.windowMs;
    if (byNumber.size() > most + 1) {
      retain(cell -> false);
    } else if (windowMs > lastWindowMs) {
      retain(cell -> cell.windowMs >= lastWindowMs && cell.reservoirs[0].events() >= leastEvents);
    }
    earlierWindowMs = windowMs == lastWindowMs ? earlierWindowMs : lastWindowMs;
    headStart = 0;
    this.windowMs = windowMs;
    this.allocation = allocation;
    this.recorded = recorded;
    record.cutTo(0);
    shrankRows = false;
  }

  /** Sets the factor for {@link PpsReservoir#pad}, before any cell has entered the partial. */
  void headStart(double factor) {
    headStart = factor;
  }

  /** Drops the cells that are not wanted, if there are enough of them to justify renumbering. */
  private void retain(Predicate<StratumCell> wanted) {
    Predicate<StratumCell> stays = wanted.or(overflow::equals);
    List<StratumCell> kept = byNumber.stream().filter(stays).toList();
    if (kept.size() < byNumber.size() * 3 / 4) {
      keys = keys.retaining(number -> stays.test(byNumber.get(number)));
      byNumber.clear();
      byName.clear();
      kept.forEach(this::register);
    }
  }

  private void register(StratumCell cell) {
    cell.number = byNumber.size();
    byNumber.add(cell);
    byName.add(cell);
    gates.reserve(byNumber.size());
  }

  StratumCell get(int number) {
    return byNumber.get(number);
  }

  /** The cell for one of some keys, or null. */
  StratumCell find(PackedKeys others, int key) {
    int number = keys.find(others, key);
    return number == KeyIndex.ABSENT ? null : byNumber.get(number);
  }

  /** Takes a new cell, for one of some keys that has none. */
  void add(PackedKeys others, int key, StratumCell cell) {
    keys.add(others, key);
    register(cell);
  }

  /** Brings a cell into the partial, for a stratum that may already have plain sums. */
  void enter(StratumCell cell, int stratum, PlainSums plain) {
    for (int channel = 0; channel < compiled.channels(); channel++) {
      PpsReservoir reservoir = cell.reservoirs[channel];
      if (recorded == null) {
        if (cell.windowMs != windowMs) {
          reservoir.empty(cell.windowMs == earlierWindowMs);
        }
        reservoir.pad(headStart);
        reservoir.fill(plain.size(stratum, channel), plain.events(stratum));
        allocation.size(reservoir, cell.stratum, cell.shard, channel, cell.keyed);
      } else if (recorded.remaining() > 0) {
        reservoir.read(recorded);
      }
      reservoir.write(record);
    }
    int labels = compiled.job().labelsPerStratum();
    for (int division = 0; division < cell.rows.length; division++) {
      cell.rows[division] =
          new BreakdownRowReservoir(new BreakdownRowReservoir.Capacity(labels, rowCapacity()));
    }
    for (int extreme = 0; extreme < cell.extremes.length; extreme++) {
      cell.extremes[extreme] =
          new MinMaxTable(
              new BreakdownRowReservoir.Capacity(labels, compiled.job().rowsPerStratum()));
    }
    cell.windowMs = windowMs;
    cell.home = plain.home(stratum);
    cell.inPartial = true;
    cell.entry = stratum;
    entered.add(cell);
  }

  private int rowCapacity() {
    int rows = compiled.job().rowsPerStratum();
    if (recorded == null) {
      rows =
          Math.max(
              BreakdownRowReservoir.Capacity.LEAST.rows(), (int) (rows * allocation.rowShare()));
    } else if (recorded.remaining() > 0) {
      rows = recorded.integer();
    }
    shrankRows |= rows != compiled.job().rowsPerStratum();
    record.number(rows);
    return rows;
  }

  /** Whether the partial's reservoirs of rows are smaller than the job asks for. */
  boolean shrankRows() {
    return shrankRows;
  }

  /** The partial's cells, up to date, in the order in which they entered. */
  List<StratumCell> entered() {
    gates.closeAll();
    return entered;
  }

  /** The same in the order of their names. */
  List<StratumCell> enteredByName() {
    gates.closeAll();
    byName.sort(BY_NAME);
    return byName.stream().filter(cell -> cell.inPartial).toList();
  }

  /** Each reservoir's state when its cell entered. */
  WireWriter record() {
    return record;
  }
}
