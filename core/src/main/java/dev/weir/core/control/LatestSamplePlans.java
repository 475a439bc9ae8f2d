package dev.weir.core.control;

import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.PpsReservoir;
import dev.weir.core.sample.SampleAllocation;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest plan of each shard, as a reader holds them. Immutable. A stratum that is in no plan
 * gets a reservoir big enough to meet the target from this reader alone.
 */
public final class LatestSamplePlans implements SampleAllocation {

  /**
   * Samples are sized for this share of the target. Sized for the target itself, only those that
   * happened to understate their error would meet it.
   */
  public static final double AIM = 0.75;

  /**
   * Events with a key are counted without being decoded. A few are decoded anyway, so that invalid
   * input is noticed.
   */
  private static final float KEYED_COUNT_SHARE = 1 / 64f;

  private final CompiledJob compiled;
  private final int shards;
  private final Map<Integer, SamplePlan> byShard;

  /** These may be newer than the plans. */
  private final Map<Integer, PlanSummary> summaries;

  private final float unplannedCapacity;
  private final float keyedCountShare;
  private final boolean keysAreHashed;
  private final long graceMs;

  public LatestSamplePlans(CompiledJob compiled, int shards) {
    this(compiled, shards, Map.of(), Map.of());
  }

  private LatestSamplePlans(
      CompiledJob compiled,
      int shards,
      Map<Integer, SamplePlan> byShard,
      Map<Integer, PlanSummary> summaries) {
    this.compiled = compiled;
    this.shards = shards;
    this.byShard = byShard;
    this.summaries = summaries;
    unplannedCapacity = (float) unplannedCapacity(compiled);
    keyedCountShare = keyedCountShare(compiled);
    keysAreHashed =
        summaries.values().stream().mapToLong(PlanSummary::votesForHashedKeys).sum() > 0;
    graceMs =
        summaries.size() < shards
            ? 0
            : summaries.values().stream().mapToLong(PlanSummary::graceMs).min().orElse(0);
  }

  /** The share of its planned capacity that the count of keyed events gets. */
  public static float keyedCountShare(CompiledJob compiled) {
    return compiled.countsNeedDecodes() ? 1 : KEYED_COUNT_SHARE;
  }

  /**
   * The capacity that the strictest query would need if peeked sizes predicted values perfectly.
   */
  public static double unplannedCapacity(CompiledJob compiled) {
    return compiled.job().queries().stream()
        .mapToDouble(
            q -> ConfidenceConstants.statedForPair(q.confidence()).phantoms() / (AIM * q.target()))
        .max()
        .orElseThrow();
  }

  /** A copy with one shard's new plan. A plan that was made for another job is ignored. */
  public LatestSamplePlans with(int shard, SamplePlan plan) {
    if (plan.channels() != compiled.channels()) {
      return this;
    }
    Map<Integer, SamplePlan> updated = new HashMap<>(byShard);
    updated.put(shard, plan);
    return new LatestSamplePlans(compiled, shards, updated, summaries).with(plan.summary(shard));
  }

  /** A copy with a shard's news, and the sample sizes that it had. */
  public LatestSamplePlans with(PlanSummary summary) {
    Map<Integer, PlanSummary> updated = new HashMap<>(summaries);
    updated.put(summary.shard(), summary);
    return new LatestSamplePlans(compiled, shards, byShard, updated);
  }

  /** How readers size their reservoirs. */
  public SampleAllocation allocation() {
    return this;
  }

  @Override
  public void size(PpsReservoir reservoir, Stratum stratum, int shard, int channel, boolean keyed) {
    float share = channel == 0 && keyed ? keyedCountShare : 1;
    SamplePlan plan = byShard.get(shard);
    if (plan == null || !plan.size(reservoir, stratum, channel, share)) {
      reservoir.resize(unplannedCapacity * share, Float.POSITIVE_INFINITY);
    }
  }

  @Override
  public boolean hasPlan(int shard) {
    return byShard.containsKey(shard);
  }

  @Override
  public boolean areKeysHashed() {
    return keysAreHashed;
  }

  @Override
  public long graceMs() {
    return graceMs;
  }

  /** Every shard has published every window that starts before this; 0 if that is not known. */
  public long settledBeforeMs() {
    return summaries.size() < shards
        ? 0
        : summaries.values().stream().mapToLong(PlanSummary::settledBeforeMs).min().orElseThrow();
  }

  /** A recent window's events in each partition; empty until there is a plan. */
  public long[] partitionEvents() {
    PlanSummary first = summaries.get(0);
    return first == null
        ? new long[0]
        : first.partitionEvents().stream().mapToLong(Long::longValue).toArray();
  }
}
