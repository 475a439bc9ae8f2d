package dev.weir.core.merge;

import dev.weir.core.control.Plan;
import dev.weir.core.control.Plans;
import dev.weir.core.estimate.Confidence;
import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.WindowSums.Group;
import dev.weir.core.sample.Counts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The slow control loop. From each window it learns how rough each group is, meaning how badly
 * sizes predict values, and works out the reservoirs that would give every group the same relative
 * error. It also judges a new window's sample by that earlier knowledge, because a sample's own
 * variance is smallest just when it has been unlucky.
 */
public final class Planner {

  /** The weight of a new window in remembered roughness, when it is smoother than before. */
  private static final double FORGETTING = 0.2;

  /** Thresholds climb through a window, so the variance is about half that of their last value. */
  private static final double VARIANCE_SHARE = 0.6;

  /** The arm of a ratio is made of two, which only rarely point the same way in full. */
  private static final double AIM_IN_RATIO = 0.7;

  /** No reservoir is planned for more than this many times the events that its stratum had. */
  private static final double MOST_GROWTH = 8;

  private static final double MOST_BOOST = 20;
  private static final int INVALID_MEMORY_WINDOWS = 3;

  /** A source that some measure reads, with the arm that it must keep to. */
  private record Demand(int source, Confidence confidence, double aim) {}

  private final Layout layout;

  /** For each query, each group's roughness by source. Holds the last window's groups only. */
  private final List<Map<List<String>, double[]>> roughness = new ArrayList<>();

  private final List<PastShares> shares;

  private int windowsSinceInvalid = INVALID_MEMORY_WINDOWS;

  public Planner(Layout layout) {
    this.layout = layout;
    layout.outputs().forEach(output -> roughness.add(Map.of()));
    shares = layout.outputs().stream().map(PastShares::new).toList();
  }

  /** What earlier windows say against this one. Changes nothing. */
  public Doubts doubts(WindowSums sums) {
    List<BitSet> tooSmall = new ArrayList<>();
    for (int q = 0; q < layout.outputs().size(); q++) {
      Layout.Output output = layout.outputs().get(q);
      tooSmall.add(
          output.breakdown()
              ? shares.get(q).tooSmall(sums.breakdown(output))
              : tooSmall(output, sums.groups(output), roughness.get(q)));
    }
    return new Doubts(windowsSinceInvalid < INVALID_MEMORY_WINDOWS, tooSmall);
  }

  private static BitSet tooSmall(
      Layout.Output output, List<Group> groups, Map<List<String>, double[]> known) {
    double[] typical = new double[output.sources().size()]; // Stands in for a new group's.
    for (double[] rough : known.values()) {
      Arrays.setAll(typical, source -> typical[source] + rough[source] / known.size());
    }
    Confidence confidence = Confidence.stated(output.query().confidence());
    List<Demand> demands = demands(output);
    BitSet flagged = new BitSet();
    for (int i = 0; i < groups.size(); i++) {
      double[] rough = known.getOrDefault(groups.get(i).key(), typical);
      for (Demand demand : demands) {
        Tally tally = groups.get(i).tallies().get(demand.source());
        double allowed = output.query().target() * tally.scannedEstimate();
        if (tally.plannedArm(confidence, rough[demand.source()]) > allowed) {
          flagged.set(i);
        }
      }
    }
    return flagged;
  }

  /** Remembers a published window and plans the ones after it. */
  public Plan learn(WindowSums sums) {
    long invalid = sums.counts().invalid();
    windowsSinceInvalid =
        invalid > 0 ? 0 : Math.min(windowsSinceInvalid + 1, INVALID_MEMORY_WINDOWS);
    // One group's sample may be too small to show a broken producer; all of them together are not.
    double invalidShare = invalid / Math.max(1.0, (double) sums.counts().decoded());
    Map<StratumSums, double[]> needs = new LinkedHashMap<>();
    sums.strata().forEach(stratum -> needs.put(stratum, new double[layout.channels()]));
    for (int q = 0; q < layout.outputs().size(); q++) {
      Layout.Output output = layout.outputs().get(q);
      List<Demand> demands = demands(output);
      Map<List<String>, double[]> learned = new HashMap<>();
      for (Group group : sums.groups(output)) {
        double[] rough = blend(roughness.get(q).get(group.key()), group, invalidShare);
        learned.put(group.key(), rough);
        for (Demand demand : demands) {
          int source = demand.source();
          int channel = output.sources().get(source).channel();
          double need =
              output.breakdown()
                  ? layout.job().rowsPerStratum()
                  : need(group.tallies().get(source), rough[source], demand);
          for (StratumSums stratum : group.strata().get(source)) {
            needs.get(stratum)[channel] = Math.max(needs.get(stratum)[channel], need);
          }
        }
      }
      roughness.set(q, learned);
      if (output.breakdown() && sums.unopened().events() == 0) {
        shares.get(q).learn(sums.breakdown(output));
      }
    }
    return Plan.of(sums.partitionEvents(), layout.channels(), entries(needs, sums.counts()));
  }

  private static List<Demand> demands(Layout.Output output) {
    Query query = output.query();
    double aim = Plans.AIM * query.target();
    List<Demand> demands = new ArrayList<>();
    for (Measure measure : query.measures()) {
      int top = output.sourceOf().get(measure.numerator());
      if (measure.denominator().isEmpty()) {
        demands.add(new Demand(top, Confidence.stated(query.confidence()), aim));
      } else {
        Confidence each = Confidence.statedForPair(query.confidence());
        int bottom = output.sourceOf().get(measure.denominator().get());
        demands.add(new Demand(top, each, aim * AIM_IN_RATIO));
        demands.add(new Demand(bottom, each, aim * AIM_IN_RATIO));
      }
    }
    return demands;
  }

  /** Quick to believe that a group has become rough, and slow to believe that it has not. */
  private static double[] blend(double[] before, Group group, double invalidShare) {
    double[] rough = new double[group.tallies().size()];
    for (int source = 0; source < rough.length; source++) {
      Tally tally = group.tallies().get(source);
      double seen = Math.max(tally.roughness(), invalidShare * tally.ratio() * tally.ratio());
      double old = before == null ? seen : before[source];
      rough[source] = Math.max(seen, old + FORGETTING * (seen - old));
    }
    return rough;
  }

  /**
   * The capacity n, over all partitions, at which the arm meets the aim. Relative to the total
   * size, the arm's square is z²·roughness/n from variance, plus (phantoms/n)² from phantoms.
   */
  private static double need(Tally tally, double roughness, Demand demand) {
    double ratio = tally.size() == 0 ? 1 : tally.scannedEstimate() / tally.size();
    double allowed = demand.aim() * ratio;
    double z = demand.confidence().z();
    double linear = z * z * VARIANCE_SHARE * roughness;
    double phantoms = demand.confidence().phantoms() * Math.max(ratio, 1 - ratio);
    double root = Math.sqrt(linear * linear + 4 * allowed * allowed * phantoms * phantoms);
    return allowed == 0 ? Double.POSITIVE_INFINITY : (linear + root) / (2 * allowed * allowed);
  }

  /**
   * Ranks strata by what they are worth for each decode, which puts big spenders and cheap groups
   * first. When effort falls short, those at the front keep their reservoirs longest, and those at
   * the back still get the effort's share.
   */
  private List<Plan.Entry> entries(Map<StratumSums, double[]> needs, Counts counts) {
    record Claim(StratumSums sums, double decodes, double worth) {}
    int spend = Math.min(1, layout.channels() - 1);
    double allSpend =
        1 + needs.keySet().stream().mapToDouble(s -> s.tally(spend).scannedEstimate()).sum();
    double unplanned = Plans.unplannedCapacity(layout);
    List<Claim> claims = new ArrayList<>();
    needs.forEach(
        (sums, need) -> {
          double most = Math.max(unplanned, MOST_GROWTH * sums.events());
          Arrays.setAll(need, c -> Math.max(1, Math.min(most, need[c])));
          double kept = Math.min(sums.events(), need[spend]);
          double decodes = kept * (1 + Math.log(sums.events() / kept));
          double worth = 1.0 / needs.size() + sums.tally(spend).scannedEstimate() / allSpend;
          claims.add(new Claim(sums, decodes, worth));
        });
    claims.sort(Comparator.comparingDouble(claim -> claim.decodes() / claim.worth()));
    double allDecodes = claims.stream().mapToDouble(Claim::decodes).sum();
    double decodesSoFar = 0;
    List<Plan.Entry> entries = new ArrayList<>();
    for (Claim claim : claims) {
      decodesSoFar += claim.decodes();
      double boost = Math.max(1, Math.min(MOST_BOOST, allDecodes / decodesSoFar));
      entries.add(entry(claim.sums(), needs.get(claim.sums()), boost, counts));
    }
    return entries;
  }

  private static Plan.Entry entry(StratumSums sums, double[] needs, double boost, Counts counts) {
    float[] capacities = new float[needs.length];
    float[] meanSizes = new float[needs.length];
    for (int channel = 0; channel < needs.length; channel++) {
      double size = sums.tally(channel).size();
      capacities[channel] = (float) (needs[channel] * sums.largestShare());
      meanSizes[channel] = size == 0 ? Float.POSITIVE_INFINITY : (float) (size / sums.events());
    }
    double openedShare = 1 - (double) counts.unopened().events() / (double) counts.events();
    float mostEvents = (float) (sums.events() * sums.largestShare() / openedShare);
    return new Plan.Entry(sums.stratum(), capacities, meanSizes, (float) boost, mostEvents);
  }
}
