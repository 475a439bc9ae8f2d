package dev.weir.core.sample;

import dev.weir.core.job.Aggregate;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * For one MIN or MAX, the greatest {@linkplain Aggregate#oriented oriented} value among one
 * stratum's decoded events, by label. A query that is no breakdown has one label, which is empty.
 *
 * <p>The first labels to arrive get an entry. Of all other values only the greatest is kept, as the
 * <i>spill</i>. So a label's entry is still exact if it is at least the spill.
 */
public final class MinMaxTable {

  private final Map<BreakdownLabel, long[]> greatest = new LinkedHashMap<>();
  private long room;
  private boolean spilled;
  private long spill = Long.MIN_VALUE;

  /** It has an entry for as many labels as a breakdown can have rows for. */
  public MinMaxTable(BreakdownRowReservoir.Capacity capacity) {
    shrinkTo(capacity);
  }

  /** Takes a value, and copies its label if that is kept. */
  void add(BreakdownLabel label, long value) {
    long[] known = greatest.get(label);
    if (known != null) {
      known[0] = Math.max(known[0], value);
    } else if (greatest.size() < room) {
      greatest.put(label.copy(), new long[] {value});
    } else {
      spill(value);
    }
  }

  private void spill(long value) {
    spilled = true;
    spill = Math.max(spill, value);
  }

  /** Spills the entries that no longer fit, the oldest first. */
  public void shrinkTo(BreakdownRowReservoir.Capacity capacity) {
    room = (long) capacity.labels() + capacity.rows();
    for (Iterator<long[]> entries = greatest.values().iterator(); greatest.size() > room; ) {
      spill(entries.next()[0]);
      entries.remove();
    }
  }

  public int size() {
    return greatest.size();
  }

  /** The greatest of the values that might be any label's. */
  public OptionalLong spilled() {
    return spilled ? OptionalLong.of(spill) : OptionalLong.empty();
  }

  /** Gives each label's values, as {@link BreakdownLabel#values} has them, with its entry. */
  public void forEach(BiConsumer<List<String>, Long> action) {
    greatest.forEach((label, value) -> action.accept(label.values(), value[0]));
  }

  void write(WireWriter out) {
    out.number(greatest.size());
    greatest.forEach(
        (label, value) -> {
          label.write(out);
          out.word(value[0]);
        });
    out.flag(spilled);
    if (spilled) {
      out.word(spill);
    }
  }

  /** Merges a table that {@link #write} wrote. */
  public void merge(WireReader in) {
    merge(in, null);
  }

  /** The same for only the labels that are wanted; null for all. */
  public void merge(WireReader in, Predicate<List<String>> isWanted) {
    for (int left = in.integer(); left > 0; left--) {
      BreakdownLabel label = BreakdownLabel.read(in);
      long value = in.word();
      if (isWanted == null || isWanted.test(label.values())) {
        add(label, value);
      }
    }
    if (in.flag()) {
      spill(in.word());
    }
  }
}
