package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.study.CoverageSlices.Cut;
import dev.weir.lab.sim.study.CoverageSlices.Flag;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** One kind of traffic, sampled window after window in every way and at every confidence. */
final class CoverageTrial {

  /**
   * A tenth of the reference events for each group, since small samples are the hard case: groups
   * have from about 150 to 300,000 events in a window.
   */
  private static final BaseLoad LOAD = BaseLoad.reference(0.05).withRate(40_000).withPartitions(8);

  private static final int MANY_PARTITIONS = 100;
  private static final Job EVERY_QUERY = SimulatedJobs.all();

  /** Allows for the rounding of a ratio. */
  private static final double TOLERANCE = 1e-12;

  private record Way(
      SheddingScenario shedding, int confidence, SamplingPipeline pipeline, long budgetSeed) {}

  private final CoverageTraffic subject;
  private final PackedBatchGenerator producers;
  private final List<Way> ways = new ArrayList<>();
  private final Map<SheddingScenario, CoverageSlices> slices =
      new EnumMap<>(SheddingScenario.class);
  private final Map<SheddingScenario, CumulativeError> drifts =
      new EnumMap<>(SheddingScenario.class);

  /** Events that overflow a table widen bounds and are in no estimate, so totals are low. */
  private final boolean overflows;

  private long wrongExact;

  CoverageTrial(
      CoverageTraffic subject,
      List<SheddingScenario> sheddings,
      List<Integer> confidences,
      long seed) {
    this.subject = subject;
    Set<Scenario> scenarios = subject.scenarios();
    overflows = scenarios.contains(Scenario.FLOOD);
    SplittableRandom random = new SplittableRandom(seed + name().hashCode());
    BaseLoad load = subject.mild() ? LOAD.withPartitions(MANY_PARTITIONS) : LOAD;
    Traffic traffic = new Traffic(load, bursts(scenarios), scenarios, random.nextLong());
    producers = new PackedBatchGenerator(traffic, subject.tweak());
    for (SheddingScenario shedding : sheddings) {
      drifts.put(shedding, new CumulativeError());
      slices.put(shedding, new CoverageSlices());
      for (int confidence : confidences) {
        var pipeline =
            new SamplingPipeline(shedding.job(confidence), load.partitions(), random.nextLong());
        ways.add(new Way(shedding, confidence, pipeline, random.nextLong()));
      }
    }
  }

  /** The scenario's own burst, over and over, starting and ending in the middle of a window. */
  private static BurstSchedule bursts(Set<Scenario> scenarios) {
    BurstSchedule own = BurstSchedule.of(scenarios, 60_000);
    long lengthMs = own.factor() > 5 ? 5_000 : 23_000;
    return own.everyMs() == BurstSchedule.ONCE
        ? new BurstSchedule(13_000, lengthMs, 71_000, own.factor(), own.rampShare())
        : own;
  }

  CoverageTrial run(int windows) {
    for (int index = 0; index < windows; index++) {
      WindowPopulation window = null;
      for (Way way : ways) {
        if (subject.mild() || way.shedding().samples(index)) {
          window = window == null ? WindowPopulation.of(producers, index, EVERY_QUERY) : window;
          SamplingPipeline.Budgets budgets =
              subject.mild()
                  ? (partition, timeMs) -> way.shedding().mildest()
                  : way.shedding().budgets(way.budgetSeed());
          List<Result.Answer> answers = way.pipeline().run(window, budgets).result().answers();
          judge(way, answers.get(answers.size() - 1), window);
        }
      }
    }
    ways.clear();
    return this;
  }

  private void judge(Way way, Result.Answer answer, WindowPopulation window) {
    WindowTruth truth = window.truth();
    Query query = answer.query();
    Map<List<String>, ExactGroupTotals> unlisted = new HashMap<>(truth.groups(query));
    if (!overflows) {
      drifts
          .get(way.shedding())
          .add(
              answer.rows().stream()
                  .mapToDouble(row -> orZero(row.measures().get(0).estimate()))
                  .sum(),
              unlisted.values().stream()
                  .mapToDouble(totals -> orZero(totals.value(query, 0)))
                  .sum());
    }
    double effort =
        subject.mild()
            ? way.shedding().mildest().effort()
            : way.shedding().effort(way.budgetSeed(), window.windowMs());
    for (Result.Row row : answer.rows()) {
      ExactGroupTotals totals = unlisted.remove(row.group());
      String alike =
          row.group().size() == 2
              ? "effort " + effort
              : row.group().get(2) + " of " + size(row, truth);
      Map<Cut, String> names =
          Map.of(
              Cut.STAGES,
              way.shedding().toString(),
              Cut.GROUP_SIZE,
              size(row, truth),
              Cut.SCENARIO,
              name(),
              Cut.BASIS,
              row.basis().name().toLowerCase(Locale.ROOT),
              Cut.SCENARIO_AND_STAGES,
              name() + ", " + way.shedding(),
              Cut.ALIKE,
              way.shedding() + ", " + alike);
      judge(way, query, row, totals == null ? ExactGroupTotals.zero(query) : totals, names);
    }
    for (int m = 0; m < query.measures().size(); m++) {
      int measure = m;
      Result.Unlisted most = answer.unlisted().get(query.measures().get(m).name());
      if (most != null && !unlisted.isEmpty()) {
        var values =
            unlisted.values().stream()
                .mapToDouble(t -> orZero(t.value(query, measure)))
                .summaryStatistics();
        boolean held = values.getSum() <= most.together() && values.getMax() <= most.each();
        count(way, Cut.UNLISTED, way.shedding().toString(), Flag.ALL, held);
      }
    }
  }

  private void judge(
      Way way, Query query, Result.Row row, ExactGroupTotals totals, Map<Cut, String> names) {
    for (int m = 0; m < row.measures().size(); m++) {
      Bound bound = row.measures().get(m);
      double exact = totals.value(query, m);
      boolean held =
          exact >= bound.low() * (1 - TOLERANCE) && exact <= bound.high() * (1 + TOLERANCE);
      if (bound.isExact()) {
        wrongExact += held || (Double.isNaN(exact) && Double.isNaN(bound.estimate())) ? 0 : 1;
      } else if (Double.isFinite(bound.high()) && !Double.isNaN(exact)) {
        String measure = query.name() + " " + query.measures().get(m).name();
        for (Flag flag :
            List.of(Flag.ALL, row.reasons().isEmpty() ? Flag.UNFLAGGED : Flag.FLAGGED)) {
          count(way, Cut.MEASURE, measure, flag, held);
          names.forEach((cut, slice) -> count(way, cut, slice, flag, held));
        }
      }
    }
  }

  /** A sum of no values is null, and adds nothing to a total. */
  private static double orZero(double sum) {
    return Double.isNaN(sum) ? 0 : sum;
  }

  private void count(Way way, Cut cut, String slice, Flag flag, boolean held) {
    slices
        .get(way.shedding())
        .add(new CoverageSlices.Key(cut, slice, way.confidence(), flag), held);
  }

  /** By the impressions that the row's group really had. */
  private static String size(Result.Row row, WindowTruth truth) {
    Query query = EVERY_QUERY.queries().get(row.group().size() == 2 ? 0 : 2);
    return CoverageSlices.size(
        truth
            .groups(query)
            .getOrDefault(row.group(), ExactGroupTotals.zero(query))
            .value(query, 1));
  }

  String name() {
    return subject.name();
  }

  CoverageTraffic subject() {
    return subject;
  }

  Map<SheddingScenario, CoverageSlices> slices() {
    return slices;
  }

  Map<SheddingScenario, CumulativeError> drifts() {
    return drifts;
  }

  /** Answers that claimed to be exact and were not. */
  long wrongExact() {
    return wrongExact;
  }
}
