package dev.weir.core.merge;

import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.DoubleList;
import dev.weir.core.job.CompiledJob;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a shard knows of events that are too rare for each window's sample to show one: the strays
 * that it has seen, and how long it has looked for things that it has never seen. Immutable.
 *
 * @param offsetsRead since the job began. Of a window that skipped, only those count that stand for
 *     the skipped ones.
 * @param strayShare the highest share of a recent window's events that were strays
 * @param strayRun the most strays that came together in a recent window
 * @param strayWorths what a stray may be worth, by {@link LargestEventsReport#sum}; or by source,
 *     in the history {@link #of} one query
 * @param flush strays that are in none of the first figures, unless a window {@linkplain #in lacks
 *     them}
 */
public record RareEventHistory(
    float offsetsRead,
    float strayShare,
    float strayRun,
    SortedMap<Integer, Float> strayWorths,
    StrayFlushHistory flush) {

  static final RareEventHistory EMPTY = new RareEventHistory(0, 0, 0, new TreeMap<>());

  /** The weight that the share of strays keeps after each window. It halves in 23 windows. */
  static final double SHARE_KEPT = 0.97;

  /** Dear strays, or runs, may be far rarer than others, so these halve in only 120 windows. */
  private static final double WORTH_KEPT = 0.9942;

  /** A stray's worth is one that those of all but this share of the groups do not exceed. */
  private static final double FEW_GROUPS = 0.01;

  /** The rule of three: what was never seen in n offsets may well be in 3 of the next n. */
  private static final double UNSEEN_AT_MOST = 3;

  // The keys of the single figures among the entries, where those of sums are never negative. An
  // older build saves all entries again under -1, so the history is then forgotten as a whole.
  private static final int OFFSETS_READ = -2;
  private static final int STRAY_SHARE = -3;
  private static final int STRAY_RUN = -4;
  private static final int FLUSH_STRATA = -5;
  private static final int FLUSH_SHARE = -6;
  private static final int FLUSH_RUN = -7;
  private static final int FLUSH_CHANCE = -8;

  /** What bounds use, and so what a decision records. */
  RareEventHistory(
      float offsetsRead, float strayShare, float strayRun, SortedMap<Integer, Float> strayWorths) {
    this(offsetsRead, strayShare, strayRun, strayWorths, StrayFlushHistory.NONE);
  }

  /** The history with one more window. */
  RareEventHistory after(CompiledJob compiled, WindowSums sums) {
    double read =
        sums.skipsAny()
            ? Math.min(
                (double) sums.counts().eventsRead(),
                (double) sums.unopened().events() / sums.samples().exposure())
            : (double) sums.counts().events();
    StrayRuns before = StratumHomeHistory.runsBefore(sums);
    double share = Math.max(sums.homes().strayShare(), before.share());
    double run = Math.max(sums.homes().strayRun(), before.length());
    SortedMap<Integer, Float> worths = new TreeMap<>();
    strayWorths.forEach((sum, worth) -> worths.put(sum, (float) (WORTH_KEPT * worth)));
    boolean hasStrays = share > 0 || StrayFlushHistory.showsIn(sums);
    for (int query = 0; hasStrays && query < compiled.outputs().size(); query++) {
      CompiledJob.Output output = compiled.outputs().get(query);
      for (int source = 0; source < output.sources().size(); source++) {
        float worth = (float) strayWorth(sums, sums.groups(output), source);
        worths.merge(LargestEventsReport.sum(query, source), worth, Math::max);
      }
    }
    worths.values().removeIf(worth -> worth < Float.MIN_NORMAL);
    return new RareEventHistory(
        (float) (offsetsRead + read),
        (float) Math.max(share, SHARE_KEPT * strayShare),
        (float) Math.max(run, WORTH_KEPT * strayRun),
        worths,
        flush.after(sums));
  }

  /** The history as a window that skips must take it, with any flush that its sample lacks. */
  RareEventHistory in(WindowSums sums) {
    return flush.isMissedBy(sums)
        ? new RareEventHistory(
            offsetsRead,
            Math.max(strayShare, flush.share()),
            Math.max(strayRun, flush.run()),
            strayWorths)
        : this;
  }

  /**
   * Whether a window's keys are hashed, and only runs of strays or a flush make them seem spread.
   */
  boolean runsHideHashing(WindowSums sums) {
    return !sums.homes().areKeysHashed()
        && (flush.isMissedBy(sums)
            || (strayRun >= StrayRuns.LONG && StratumHomeHistory.areManyAtHome(sums)));
  }

  /** Partials do not say what a stray was worth, so it is taken to be its group's largest event. */
  private static double strayWorth(WindowSums sums, List<GroupSums> groups, int source) {
    DoubleList largest = new DoubleList();
    for (GroupSums group : groups) {
      if (sums.homes().strays(group, source) > 0) {
        largest.add(group.estimator(source).largest());
      }
    }
    double[] sorted = largest.sorted();
    double standsFor = sums.skipsAny() ? 1 + sums.samples().exposure() : 1;
    int exceeding = (int) (FEW_GROUPS * groups.size() / standsFor);
    return sorted.length == 0 ? 0 : sorted[Math.max(0, sorted.length - 1 - exceeding)];
  }

  /** The part that one query's bounds use. */
  RareEventHistory of(int query) {
    int first = LargestEventsReport.sum(query, 0);
    SortedMap<Integer, Float> bySource = new TreeMap<>();
    strayWorths
        .subMap(first, LargestEventsReport.sum(query + 1, 0))
        .forEach((sum, worth) -> bySource.put(sum - first, worth));
    return new RareEventHistory(offsetsRead, strayShare, strayRun, bySource);
  }

  /** How many events of a kind that was never seen may be among a window's skipped offsets. */
  double neverSeenAmong(long skipped) {
    return UNSEEN_AT_MOST * (double) skipped / Math.max(1, offsetsRead);
  }

  /** How many of a window's skipped offsets may be runs of strays that its sample missed. */
  double missedRuns(WindowSums sums, ConfidenceConstants confidence) {
    double escaping = confidence.phantoms() * Math.max(1, sums.samples().exposure());
    double inRuns = Math.min(strayShare * (double) sums.counts().events(), strayRun * escaping);
    return Math.max(inRuns, sums.homes().areKeysHashed() ? missedBatch(sums) : 0);
  }

  /**
   * The strays that a window lacks, by the share that others had. They may have come together in
   * one skipped range, and no sample can tell that from their not having come.
   */
  double missedBatch(WindowSums sums) {
    double lacking = (strayShare - sums.homes().strayShare()) * (double) sums.counts().events();
    return Math.max(0, Math.min(lacking, sums.unopened().reach()));
  }

  /** All of it as positive values, which is how it is saved. */
  SortedMap<Integer, Float> entries() {
    SortedMap<Integer, Float> entries = new TreeMap<>(strayWorths);
    entries.put(OFFSETS_READ, offsetsRead);
    entries.put(STRAY_SHARE, strayShare);
    entries.put(STRAY_RUN, strayRun);
    entries.put(FLUSH_STRATA, flush.strata());
    entries.put(FLUSH_SHARE, flush.share());
    entries.put(FLUSH_RUN, flush.run());
    entries.put(FLUSH_CHANCE, flush.chance());
    entries.values().removeIf(value -> value == 0);
    return entries;
  }

  static RareEventHistory from(SortedMap<Integer, Float> entries) {
    return new RareEventHistory(
        entries.getOrDefault(OFFSETS_READ, 0f),
        entries.getOrDefault(STRAY_SHARE, 0f),
        entries.getOrDefault(STRAY_RUN, 0f),
        new TreeMap<>(entries.tailMap(0)),
        new StrayFlushHistory(
            entries.getOrDefault(FLUSH_STRATA, 0f),
            entries.getOrDefault(FLUSH_SHARE, 0f),
            entries.getOrDefault(FLUSH_RUN, 0f),
            entries.getOrDefault(FLUSH_CHANCE, 0f)));
  }
}
