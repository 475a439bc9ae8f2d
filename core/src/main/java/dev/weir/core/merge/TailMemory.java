package dev.weir.core.merge;

import dev.weir.core.estimate.TailRates;
import dev.weir.core.merge.LargestEvents.OfGroup;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What every window, exact or not, has shown of the tails of a shard's sums. A sample that has
 * missed the large events looks more accurate than one that has not, so the allowance for them must
 * come from before the sample was drawn. Immutable.
 *
 * @param records by {@link OfGroup#key}, for the groups whose largest event stands out
 * @param rates by {@link OfGroup#sum}, what all groups together have shown
 */
public record TailMemory(Map<Integer, Largest> records, Map<Integer, TailRates> rates) {

  static final TailMemory EMPTY = new TailMemory(Map.of(), Map.of());

  /** They take twelve bytes each. The smallest are dropped. */
  private static final int MOST_RECORDS = 4096;

  /** Each window leaves this much weight to those before it: half after about 60 windows. */
  private static final double KEPT = 0.9885;

  /** An event stands out if it is this many times the mean of its group's others. */
  private static final double OVER_THE_MEAN = 16;

  /** A group's record foretells events up to this many times as large. */
  private static final double OVER_THE_RECORD = 2;

  /** The largest of so many events of one group. */
  record Largest(float size, float events) {

    /** What such events add to the standard deviation of each event. */
    double spread() {
      return size / Math.sqrt(events);
    }

    Largest faded() {
      return new Largest((float) (size * Math.sqrt(KEPT)), (float) (events * KEPT));
    }
  }

  TailMemory after(LargestEvents window) {
    Map<Integer, Largest> nextRecords = new HashMap<>(records);
    Map<Integer, TailRates> nextRates = new TreeMap<>();
    rates.forEach((sum, its) -> nextRates.put(sum, its.faded(KEPT)));
    for (OfGroup seen : window.groups()) {
      Largest old = records.get(seen.key());
      boolean hasRest = seen.events() >= 2;
      double ordinary = hasRest ? OVER_THE_MEAN * seen.meanOfTheRest() : seen.largest();
      if (hasRest) {
        double foretold = Math.max(ordinary, old == null ? 0 : OVER_THE_RECORD * old.size());
        nextRates
            .computeIfAbsent(seen.sum(), sum -> new TailRates())
            .add(seen.events(), seen.worth(), seen.largest(), foretold);
      }
      Largest record = raised(old, seen);
      if (record.size() > ordinary || (old != null && !hasRest)) {
        nextRecords.put(seen.key(), record);
      } else if (old != null) {
        nextRecords.remove(seen.key());
      }
    }
    dropSmallest(nextRecords);
    return new TailMemory(nextRecords, nextRates);
  }

  private static Largest raised(Largest old, OfGroup seen) {
    Largest faded = old == null ? new Largest(0, 0) : old.faded();
    return new Largest(Math.max(faded.size(), seen.largest()), faded.events() + seen.events());
  }

  private static void dropSmallest(Map<Integer, Largest> records) {
    if (records.size() > MOST_RECORDS) {
      List.copyOf(records.keySet()).stream()
          .sorted(
              Comparator.comparingDouble((Integer key) -> records.get(key).size())
                  .thenComparing(Comparator.naturalOrder()))
          .limit(records.size() - MOST_RECORDS)
          .forEachOrdered(records::remove);
    }
  }

  /** The {@linkplain Largest#spread spreads} of one query's groups, by {@link History#place}. */
  SortedMap<Long, Float> spreads(int query, List<Group> groups) {
    SortedMap<Long, Float> spreads = new TreeMap<>();
    for (Group group : records.isEmpty() ? List.<Group>of() : groups) {
      for (int source = 0; source < group.sources(); source++) {
        Largest record = records.get(LargestEvents.key(query, source, group));
        if (record != null) {
          spreads.put(History.place(group.number(), source), (float) record.spread());
        }
      }
    }
    return spreads;
  }

  /** By source, the rates of those of a query's sums that have had surprises. */
  SortedMap<Integer, TailRates> rates(int query, int sources) {
    SortedMap<Integer, TailRates> bySource = new TreeMap<>();
    for (int source = 0; source < sources; source++) {
      TailRates its = rates.get(LargestEvents.sum(query, source));
      if (its != null && its.hasSurprises()) {
        bySource.put(source, its);
      }
    }
    return bySource;
  }

  void write(Out out) {
    out.number(records.size());
    records.forEach(
        (key, record) -> {
          out.word((long) key << Integer.SIZE | Float.floatToIntBits(record.size()));
          out.shortReal(record.events());
        });
    out.number(rates.size());
    rates.forEach((sum, its) -> its.write(out.number(sum)));
  }

  static TailMemory read(In in) {
    TailMemory memory = new TailMemory(new HashMap<>(), new TreeMap<>());
    for (int left = in.count(); left > 0; left--) {
      long entry = in.word();
      Largest record = new Largest(Float.intBitsToFloat((int) entry), in.shortReal());
      memory.records.put((int) (entry >> Integer.SIZE), record);
    }
    for (int left = in.count(); left > 0; left--) {
      memory.rates.put(in.integer(), TailRates.read(in));
    }
    return memory;
  }
}
