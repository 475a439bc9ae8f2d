package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.apache.commons.math3.stat.descriptive.rank.Percentile;

/**
 * One kind of traffic through one burst, skipped in each way by many independent draws. A quiet
 * window comes first, and the burst begins three seconds into the next.
 */
final class SkippingTrial {

  static final long BURST_MS = 13_000;

  /** How long readers take to notice the burst. */
  private static final long REACTION_MS = 300;

  /** Allows for the rounding of a ratio. */
  private static final double TOLERANCE = 1e-12;

  /** A group with fewer answers than this has no oracle. */
  private static final int ORACLE_ANSWERS = 12;

  /**
   * What all the trials of a study share.
   *
   * @param job its last query is judged
   * @param rate events a second before the burst
   * @param draws of each way of skipping
   * @param campaigns those that are judged
   */
  record Setup(
      Job job,
      int rate,
      List<SkippingPattern> overloads,
      int draws,
      Pattern campaigns,
      long seed) {}

  /** One slice of the finest kind. */
  record Kind(
      String traffic,
      SkippingPattern overload,
      String measure,
      String size,
      boolean flagged,
      boolean firstWindow) {}

  /** How many answers were too low, too high, and in all. */
  record Count(long under, long over, long answers) {
    Count plus(Count other) {
      return new Count(under + other.under, over + other.over, answers + other.answers);
    }

    double covered() {
      return 1 - (double) (under + over) / answers;
    }
  }

  /** Medians over groups, of the longer arm over the truth and over the 95% quantile of errors. */
  record Width(double ofTruth, double ofOracle) {}

  private record Series(SkippingPattern overload, int measure, List<String> group) {}

  private record Errors(DoubleStream.Builder errors, DoubleStream.Builder arms) {}

  private record Draw(SkippingPattern overload, SamplingPipeline pipeline, long seed) {}

  private final CoverageTraffic subject;
  private final Pattern campaigns;
  private final Job job;
  private final Query query;
  private final PackedBatchGenerator producers;
  private final List<Draw> draws = new ArrayList<>();
  private final Map<Kind, Count> counts = new HashMap<>();
  private final Map<Series, Errors> errors = new HashMap<>();
  private final Map<SkippingPattern, List<Width>> widths = new EnumMap<>(SkippingPattern.class);
  private final List<String> breaches = new ArrayList<>();

  SkippingTrial(CoverageTraffic subject, Setup setup) {
    this.subject = subject;
    campaigns = setup.campaigns();
    job = setup.job();
    BaseLoad load = BaseLoad.reference(0.05).withRate(setup.rate());
    query = job.queries().get(job.queries().size() - 1);
    SplittableRandom random = new SplittableRandom(setup.seed() + subject.name().hashCode());
    BurstSchedule burst = BurstSchedule.step(BURST_MS, Integer.MAX_VALUE, 5);
    producers =
        new PackedBatchGenerator(
            new Traffic(load, burst, subject.scenarios(), random.nextLong()), subject.tweak());
    for (SkippingPattern overload : setup.overloads()) {
      for (int draw = 0; draw < setup.draws(); draw++) {
        SamplingPipeline pipeline =
            new SamplingPipeline(job, load.partitions(), overload.shape(draw), random.nextLong());
        draws.add(new Draw(overload, pipeline, random.nextLong()));
      }
    }
  }

  SkippingTrial run(int burstWindows) {
    for (int index = 0; index <= burstWindows; index++) {
      WindowPopulation window = WindowPopulation.of(producers, index, job);
      for (Draw draw : draws) {
        SamplingPipeline.Budgets overloaded =
            draw.overload().budgets(window.offsets(), draw.seed());
        SamplingPipeline.Budgets budgets =
            (partition, timeMs) ->
                timeMs < SimulatedJobs.START_MS + BURST_MS + REACTION_MS
                    ? ReadBudget.EXACT
                    : overloaded.at(partition, timeMs);
        Result result = draw.pipeline().run(window, budgets).result();
        if (result.eventsUnopened() > 0) {
          judge(
              draw.overload(), result.answers().get(job.queries().size() - 1), window, index == 1);
        }
      }
    }
    draws.stream().map(Draw::overload).distinct().forEach(this::measureWidths);
    draws.clear();
    errors.clear();
    return this;
  }

  private void judge(
      SkippingPattern overload, Result.Answer answer, WindowPopulation window, boolean first) {
    Map<List<String>, ExactGroupTotals> truths = window.truth().groups(query);
    for (Result.Row row : answer.rows()) {
      if (!campaigns.matcher(row.group().get(0)).matches()) {
        continue;
      }
      ExactGroupTotals truth = truths.getOrDefault(row.group(), ExactGroupTotals.zero(query));
      if (row.basis() != Result.Basis.EXTRAPOLATED
          || row.measures().stream().anyMatch(Bound::isExact)) {
        breaches.add("a row claims too much though offsets were skipped, in " + subject.name());
      }
      // The second measure counts impressions. The filtered job has none, and goes by price.
      String size = CoverageSlices.size(truth.value(query, 1));
      for (int m = 0; m < row.measures().size(); m++) {
        Bound bound = row.measures().get(m);
        double exact = truth.value(query, m);
        if (Double.isNaN(exact) || Double.isInfinite(bound.high())) {
          continue;
        }
        String measure = query.measures().get(m).name();
        boolean flagged = row.reasons().contains(Result.Reason.ACCURACY);
        long under = exact > bound.high() * (1 + TOLERANCE) ? 1 : 0;
        long over = exact < bound.low() * (1 - TOLERANCE) ? 1 : 0;
        counts.merge(
            new Kind(subject.name(), overload, measure, size, flagged, first),
            new Count(under, over, 1),
            Count::plus);
        if (exact > 0 && !Double.isNaN(bound.estimate())) {
          note(new Series(overload, m, row.group()), bound, exact);
        }
      }
    }
  }

  private void note(Series series, Bound bound, double exact) {
    Errors its =
        errors.computeIfAbsent(
            series, first -> new Errors(DoubleStream.builder(), DoubleStream.builder()));
    its.errors().add(Math.abs(bound.estimate() - exact) / exact);
    double arm = Math.max(bound.high() - bound.estimate(), bound.estimate() - bound.low());
    its.arms().add(arm / exact);
  }

  /** A group that was mostly read in full has no error to compare with. */
  private void measureWidths(SkippingPattern overload) {
    for (int m = 0; m < query.measures().size(); m++) {
      DoubleStream.Builder ofTruth = DoubleStream.builder();
      DoubleStream.Builder ofOracle = DoubleStream.builder();
      for (var entry : errors.entrySet()) {
        if (entry.getKey().overload() == overload && entry.getKey().measure() == m) {
          double[] its = entry.getValue().errors().build().toArray();
          double arm = quantile(entry.getValue().arms().build().toArray(), 50);
          ofTruth.add(arm);
          if (its.length >= ORACLE_ANSWERS && Arrays.stream(its).allMatch(error -> error > 0)) {
            ofOracle.add(arm / quantile(its, 95));
          }
        }
      }
      widths
          .computeIfAbsent(overload, first -> new ArrayList<>())
          .add(
              new Width(
                  quantile(ofTruth.build().toArray(), 50),
                  quantile(ofOracle.build().toArray(), 50)));
    }
  }

  /** Of the kind that is unbiased in the median. */
  private static double quantile(double[] values, double percent) {
    return new Percentile()
        .withEstimationType(Percentile.EstimationType.R_8)
        .evaluate(values, percent);
  }

  CoverageTraffic subject() {
    return subject;
  }

  Map<Kind, Count> counts() {
    return counts;
  }

  Width width(SkippingPattern overload, int measure) {
    return widths.get(overload).get(measure);
  }

  List<String> breaches() {
    return breaches;
  }
}
