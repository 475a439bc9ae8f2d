package dev.weir.core.merge;

import dev.weir.core.estimate.LargeEventRateEstimator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What earlier windows say of one query's groups, as far as bounds over skipped offsets use it.
 * Groups are identified by their indexes in this window, so that it is small enough to record.
 *
 * @param newGroups those that had no row in the window before
 * @param outliers by {@link #place}, the residual of a block that was once an outlier
 * @param spreads by {@link #place}, what a group's largest events add to the standard deviation of
 *     each
 * @param tails by source, how often groups have had events far larger than their history predicted
 * @param newTails the same in this window alone
 * @param emptyShare the highest share of a recent window's offsets that held no event
 * @param windowsSkipped how many earlier windows have had their blocks compared
 * @param rare what earlier windows and this one show of rare events
 * @param runsHideHashing whether keys are hashed, and only runs of strays make them seem spread
 */
public record GroupHistory(
    BitSet newGroups,
    SortedMap<Long, Float> outliers,
    SortedMap<Long, Float> spreads,
    SortedMap<Integer, LargeEventRateEstimator> tails,
    SortedMap<Integer, LargeEventRateEstimator> newTails,
    float emptyShare,
    int windowsSkipped,
    RareEventHistory rare,
    boolean runsHideHashing) {

  static GroupHistory none() {
    return new GroupHistory(
        new BitSet(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        0,
        0,
        RareEventHistory.EMPTY,
        false);
  }

  static long place(int group, int source) {
    return (long) source << Integer.SIZE | group;
  }

  double outlier(int group, int source) {
    return outliers.isEmpty() ? 0 : outliers.getOrDefault(place(group, source), 0f);
  }

  double spread(int group, int source) {
    return spreads.isEmpty() ? 0 : spreads.getOrDefault(place(group, source), 0f);
  }

  void write(WireWriter out, int method) {
    out.bytes(newGroups.toByteArray());
    write(outliers, out);
    write(spreads, out);
    writeTails(tails, out);
    writeTails(newTails, out);
    out.shortReal(emptyShare).number(windowsSkipped);
    out.shortReal(rare.offsetsRead()).shortReal(rare.strayShare()).shortReal(rare.strayRun());
    write(rare.strayWorths(), out);
    if (method > MergeDecision.OLDEST_METHOD) {
      out.flag(runsHideHashing);
    }
  }

  private static void writeTails(
      SortedMap<Integer, LargeEventRateEstimator> bySource, WireWriter out) {
    out.number(bySource.size());
    bySource.forEach((source, rates) -> rates.write(out.number(source)));
  }

  private static void write(SortedMap<? extends Number, Float> byPlace, WireWriter out) {
    out.number(byPlace.size());
    byPlace.forEach((place, value) -> out.number(place.longValue()).shortReal(value));
  }

  static GroupHistory read(WireReader in, int method) {
    return new GroupHistory(
        BitSet.valueOf(in.bytes()),
        floats(in, WireReader::number),
        floats(in, WireReader::number),
        tails(in),
        tails(in),
        in.shortReal(),
        in.integer(),
        new RareEventHistory(
            in.shortReal(), in.shortReal(), in.shortReal(), floats(in, WireReader::integer)),
        method > MergeDecision.OLDEST_METHOD && in.flag());
  }

  private static <K> SortedMap<K, Float> floats(WireReader in, Function<WireReader, K> key) {
    SortedMap<K, Float> floats = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      floats.put(key.apply(in), in.shortReal());
    }
    return floats;
  }

  private static SortedMap<Integer, LargeEventRateEstimator> tails(WireReader in) {
    SortedMap<Integer, LargeEventRateEstimator> bySource = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      bySource.put(in.integer(), LargeEventRateEstimator.read(in));
    }
    return bySource;
  }
}
