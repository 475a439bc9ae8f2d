package dev.weir.core.merge;

import dev.weir.core.control.Plan;
import dev.weir.core.control.Plans;
import dev.weir.core.job.Layout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The slow control loop. From each window it learns each group's {@link Roughness}, and works out
 * the reservoirs that would give every group the same relative error. It also judges a new window's
 * sample by that earlier knowledge, because a sample's own variance is smallest just when it has
 * been unlucky.
 */
public final class Planner {

  /** No reservoir is planned for more than this many times the events that its stratum had. */
  private static final double MOST_GROWTH = 8;

  /**
   * The most by which skipping loosens a sample's aim. Smaller samples would save little, and the
   * first window after a burst still has this plan.
   */
  private static final double MOST_LEEWAY = 5;

  private static final double MOST_BOOST = 20;
  private static final int INVALID_MEMORY_WINDOWS = 3;

  /** What one stratum asks for. */
  private static final class Claim {
    final StratumSums sums;

    /** By channel, over all partitions. */
    final double[] capacities;

    double decodes;
    double decodesPerWorth;
    double boost;

    Claim(StratumSums sums, int channels) {
      this.sums = sums;
      capacities = new double[channels];
    }
  }

  private final Layout layout;
  private final int spendChannel;
  private final double unplannedCapacity;

  // By query.
  private final List<Roughness> roughness;
  private final List<PastShares> shares;

  private boolean lastSkipped;
  private int windowsSinceInvalid = INVALID_MEMORY_WINDOWS;

  public Planner(Layout layout) {
    this.layout = layout;
    spendChannel = Math.min(1, layout.channels() - 1);
    unplannedCapacity = Plans.unplannedCapacity(layout);
    roughness = layout.outputs().stream().map(Roughness::new).toList();
    shares = layout.outputs().stream().map(PastShares::new).toList();
  }

  /** What earlier windows say against this one. Changes nothing. */
  public Doubts doubts(WindowSums sums, OutlierMemory outliers) {
    List<BitSet> tooSmall = new ArrayList<>();
    List<History> histories = new ArrayList<>();
    for (int q = 0; q < layout.outputs().size(); q++) {
      Layout.Output output = layout.outputs().get(q);
      tooSmall.add(
          output.breakdown()
              ? shares.get(q).tooSmall(sums.breakdown(output))
              : roughness.get(q).tooSmall(sums.groups(output)));
      if (sums.skipsAny()) {
        List<Group> groups = sums.groups(output);
        histories.add(new History(roughness.get(q).newGroups(groups), outliers.recall(q, groups)));
      }
    }
    return new Doubts(windowsSinceInvalid < INVALID_MEMORY_WINDOWS, tooSmall, histories);
  }

  /** Remembers a published window and plans the ones after it. */
  public Plan learn(WindowSums sums) {
    long invalid = sums.counts().invalid();
    windowsSinceInvalid =
        invalid > 0 ? 0 : Math.min(windowsSinceInvalid + 1, INVALID_MEMORY_WINDOWS);
    // One group's sample may be too small to show a broken producer; all of them together are not.
    double invalidShare = invalid / Math.max(1.0, (double) sums.counts().decoded());
    // One window that skips may be a hiccup, and the plan after it must still meet the target.
    double mostLeeway = lastSkipped ? MOST_LEEWAY : 1;
    lastSkipped = sums.skipsAny();
    List<Claim> claims = new ArrayList<>(sums.strata().size());
    sums.strata().forEach(stratum -> claims.add(new Claim(stratum, layout.channels())));
    for (int q = 0; q < layout.outputs().size(); q++) {
      Layout.Output output = layout.outputs().get(q);
      roughness
          .get(q)
          .learn(sums.groups(output), invalidShare, mostLeeway, raising(claims, output));
      if (output.breakdown()) {
        shares.get(q).learn(sums.breakdown(output));
      }
    }
    rank(claims);
    List<Plan.Entry> entries = claims.stream().map(Planner::entry).toList();
    return Plan.of(sums.partitionEvents(), layout.channels(), entries);
  }

  /** A stratum claims the most that any of its groups needs, and a breakdown needs its rows. */
  private Roughness.Needs raising(List<Claim> claims, Layout.Output output) {
    return (group, source, capacity) -> {
      int channel = output.sources().get(source).channel();
      double need = output.breakdown() ? layout.job().rowsPerStratum() : capacity;
      for (StratumSums stratum : group.strata()) {
        if (group.addsTo(stratum, source)) {
          double[] claimed = claims.get(stratum.number()).capacities;
          claimed[channel] = Math.max(claimed[channel], need);
        }
      }
    };
  }

  /**
   * Ranks strata by what they are worth for each decode, which puts big spenders and cheap groups
   * first. When effort falls short, those at the front keep their reservoirs longest, and those at
   * the back still get the effort's share.
   */
  private void rank(List<Claim> claims) {
    double allSpend = 1 + claims.stream().mapToDouble(this::spend).sum();
    claims.forEach(claim -> price(claim, 1.0 / claims.size() + spend(claim) / allSpend));
    claims.sort((a, b) -> Double.compare(a.decodesPerWorth, b.decodesPerWorth));
    double allDecodes = claims.stream().mapToDouble(claim -> claim.decodes).sum();
    double decodesSoFar = 0;
    for (Claim claim : claims) {
      decodesSoFar += claim.decodes;
      claim.boost = allDecodes / decodesSoFar;
    }
  }

  private double spend(Claim claim) {
    StratumSums sums = claim.sums;
    return sums.tally(spendChannel).scannedEstimate() * sums.estimatedEvents() / sums.events();
  }

  private void price(Claim claim, double worth) {
    double events = claim.sums.events();
    double most = Math.max(unplannedCapacity, MOST_GROWTH * claim.sums.estimatedEvents());
    for (int channel = 0; channel < claim.capacities.length; channel++) {
      claim.capacities[channel] = Math.max(1, Math.min(most, claim.capacities[channel]));
    }
    double kept = Math.min(events, claim.capacities[spendChannel]);
    claim.decodes = kept * (1 + Math.log(events / kept));
    claim.decodesPerWorth = claim.decodes / worth;
  }

  private static Plan.Entry entry(Claim claim) {
    StratumSums sums = claim.sums;
    double[] needs = claim.capacities;
    float[] capacities = new float[needs.length];
    float[] meanSizes = new float[needs.length];
    for (int channel = 0; channel < needs.length; channel++) {
      double size = sums.tally(channel).size();
      capacities[channel] = (float) (needs[channel] * sums.largestShare());
      meanSizes[channel] = size == 0 ? Float.POSITIVE_INFINITY : (float) (size / sums.events());
    }
    float mostEvents = (float) sums.mostEventsInPartition();
    float boost = (float) Math.max(1, Math.min(MOST_BOOST, claim.boost));
    return new Plan.Entry(sums.stratum(), capacities, meanSizes, boost, mostEvents);
  }
}
