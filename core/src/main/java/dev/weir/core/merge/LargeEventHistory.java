package dev.weir.core.merge;

import dev.weir.core.estimate.LargeEventRateEstimator;
import dev.weir.core.merge.LargestEventsReport.OfGroup;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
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
 * @param records by {@link OfGroup#key}, for the groups whose largest event stands out, in the
 *     group or among all groups
 * @param rates by {@link OfGroup#sum}, what all groups together have shown
 */
public record LargeEventHistory(
    Map<Integer, Largest> records, Map<Integer, LargeEventRateEstimator> rates) {

  static final LargeEventHistory EMPTY = new LargeEventHistory(Map.of(), Map.of());

  /**
   * The most groups whose largest event is remembered, at sixteen bytes each. The smallest are
   * dropped.
   */
  private static final int MOST_RECORDS = 4096;

  /** The weight that the history keeps after each window. It halves in about 60 windows. */
  private static final double KEPT = 0.9885;

  /** An event stands out if it is this many times the mean of its group's others. */
  private static final double OVER_THE_MEAN = 16;

  /** An event is no surprise if it is at most this many times its group's largest so far. */
  private static final double OVER_THE_RECORD = 2;

  /** A large event may come with others like it, up to this many in all. */
  private static final double LONGEST_RUN = 8;

  /** A sample that lacks less, in deviations, is covered by the allowance for single events. */
  private static final double LEAST_LACKING = 0.4;

  /** Among no more events than this, a run of large ones cannot stand out from the rest. */
  private static final double FEW_EVENTS = OVER_THE_MEAN * LONGEST_RUN;

  /**
   * A group's largest event, the number of events among which it was the largest, and their total
   * value.
   */
  record Largest(float size, float events, float worth) {

    /** What such events add to the standard deviation of each event. */
    double spread() {
      return size / Math.sqrt(events);
    }

    /** The most that an ordinary event of the group is worth. One alone is not unusual. */
    double ordinary() {
      return events < 2 ? size : OVER_THE_MEAN * meanOfTheRest();
    }

    boolean standsOut() {
      return size > ordinary();
    }

    private double meanOfTheRest() {
      return Math.max(0, worth - size) / (events - 1);
    }

    /**
     * The size of a window's largest event, plus that of similar events beside it if the window's
     * sum shows that there were some.
     */
    double sizeOfRun(OfGroup seen) {
      double excess = seen.worth() - seen.events() * worth / events;
      return Math.max(seen.largest(), Math.min(excess, LONGEST_RUN * seen.largest()));
    }

    Largest plus(OfGroup seen) {
      double run = seen.largest() > ordinary() ? sizeOfRun(seen) : seen.largest();
      return new Largest(
          (float) Math.max(size * Math.sqrt(KEPT), run),
          (float) (events * KEPT + seen.events()),
          (float) (worth * KEPT + seen.worth()));
    }
  }

  LargeEventHistory after(LargestEventsReport window) {
    LargeEventHistory next = new LargeEventHistory(new HashMap<>(records), new TreeMap<>());
    rates.forEach((sum, its) -> next.rates.put(sum, its.faded(KEPT)));
    Map<Integer, Double> meanEvents = window.meanEvents();
    for (OfGroup seen : window.groups()) {
      LargeEventRateEstimator all =
          next.rates.computeIfAbsent(seen.sum(), sum -> new LargeEventRateEstimator());
      next.learn(seen, OVER_THE_MEAN * meanEvents.get(seen.sum()), all);
    }
    dropSmallest(next.records);
    return next;
  }

  /**
   * Adds one group's window to its record and to the rates of its sum.
   *
   * @param ordinaryInAny the most that an ordinary event of any group is worth
   */
  private void learn(OfGroup seen, double ordinaryInAny, LargeEventRateEstimator all) {
    Largest old = records.remove(seen.key());
    // A small group's large events hide each other, so it is judged by all groups, as one run.
    boolean isLoneRun = seen.events() <= FEW_EVENTS && seen.largest() > ordinaryInAny;
    Largest record =
        old == null ? new Largest(seen.largest(), seen.events(), seen.worth()) : old.plus(seen);
    if (old != null) {
      all.add(seen.events(), seen.worth(), record.size(), OVER_THE_RECORD * old.size());
    } else if (isLoneRun) {
      all.add(seen.events(), seen.worth(), seen.worth(), ordinaryInAny);
    } else if (seen.events() >= 2) {
      all.add(seen.events(), seen.worth(), seen.largest(), record.ordinary());
    }
    // A record that does not stand out only keeps a dear group from being a surprise again.
    boolean isLargeInAny = (old != null || isLoneRun) && record.size() > ordinaryInAny;
    if (isLargeInAny || record.standsOut()) {
      records.put(seen.key(), record);
    }
  }

  /** The rates that one window alone shows, of events that this history did not predict. */
  LargeEventHistory surprisesIn(LargestEventsReport window) {
    return new LargeEventHistory(records, Map.of()).after(window);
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

  /**
   * The {@linkplain Largest#spread spreads} of one query's groups, by {@link GroupHistory#place}.
   */
  SortedMap<Long, Float> spreads(int query, List<GroupSums> groups) {
    SortedMap<Long, Float> spreads = new TreeMap<>();
    for (GroupSums group : records.isEmpty() ? List.<GroupSums>of() : groups) {
      for (int source = 0; source < group.sources(); source++) {
        Largest record = records.get(LargestEventsReport.key(query, source, group));
        if (record != null && record.standsOut()) {
          spreads.put(GroupHistory.place(group.number(), source), (float) record.spread());
        }
      }
    }
    return spreads;
  }

  /**
   * The worth of a skipped block that would explain why a group's sample is short of the mean of
   * its past events. Only the part that is beyond chance is scaled up to the whole window.
   */
  double lumpLacking(int key, GroupSums group, int source) {
    Largest record = records.get(key);
    double read = group.events(source);
    if (record == null || !record.standsOut() || read == 0) {
      return 0;
    }
    double expected = read * record.meanOfTheRest();
    double lacking = expected - group.estimator(source).scannedEstimate();
    double mostDeviation = Math.sqrt(expected * record.size());
    if (lacking < LEAST_LACKING * mostDeviation) {
      return 0;
    }
    double beyondChance = Math.max(0, lacking - mostDeviation);
    return lacking + beyondChance * group.skippedEvents(source) / read;
  }

  /** By source, the rates of those of a query's sums that have had surprises. */
  SortedMap<Integer, LargeEventRateEstimator> rates(int query, int sources) {
    SortedMap<Integer, LargeEventRateEstimator> bySource = new TreeMap<>();
    for (int source = 0; source < sources; source++) {
      LargeEventRateEstimator its = rates.get(LargestEventsReport.sum(query, source));
      if (its != null && its.hasSurprises()) {
        bySource.put(source, its);
      }
    }
    return bySource;
  }

  void write(WireWriter out) {
    out.number(records.size());
    records.forEach(
        (key, record) -> {
          out.word((long) key << Integer.SIZE | Float.floatToIntBits(record.size()));
          out.shortReal(record.events()).shortReal(record.worth());
        });
    out.number(rates.size());
    rates.forEach((sum, its) -> its.write(out.number(sum)));
  }

  static LargeEventHistory read(WireReader in) {
    LargeEventHistory memory = new LargeEventHistory(new HashMap<>(), new TreeMap<>());
    for (int left = in.count(); left > 0; left--) {
      long entry = in.word();
      Largest record =
          new Largest(Float.intBitsToFloat((int) entry), in.shortReal(), in.shortReal());
      memory.records.put((int) (entry >> Integer.SIZE), record);
    }
    for (int left = in.count(); left > 0; left--) {
      memory.rates.put(in.integer(), LargeEventRateEstimator.read(in));
    }
    return memory;
  }
}
