package dev.weir.lab.sim.study;

import dev.weir.core.aggregate.SumTotals;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The bounds of groups with a few events each, when 2% of a window is skipped. */
@Command(name = "long-tail", description = "Measure small groups' bounds, with 2%% skipped.")
public final class LongTailStudy extends Study {

  private static final Job JOB = SimulatedJobs.pacing(95);
  private static final Query QUERY = JOB.queries().get(0);
  private static final double STATED = 0.95;
  private static final double Z = ConfidenceConstants.stated(STATED).z();
  private static final int SPEND = 0;
  private static final int IMPRESSIONS = 1;
  private static final int PARTITIONS = 8;
  private static final int MEAN_EVENTS = 16;
  private static final int MEDIAN_EVENTS = 4;
  private static final int CALM_WINDOWS = 2;
  private static final int MEAN_RUN = 4;
  private static final double PRICE = 1000;
  private static final long CAP = 1_000_000;

  /** The goal for plain traffic's median arm, over what 95% of its errors are within. */
  private static final double MOST_WIDTH = 3;

  private enum Events {
    PLAIN,
    /** Groups' prices differ a hundredfold. */
    PRICE_LEVELS,
    WILD_PRICES,
    RUNS,
    /** Each group has all its events within one second. */
    BRIEF
  }

  private enum Keys {
    SPREAD,
    HASHED
  }

  private enum Skipping {
    EVENLY,
    AT_THE_CLOSE,
    SHARPLY,
    IN_ONE_PARTITION;

    double keep(int partition, long timeMs) {
      return switch (this) {
        case EVENLY -> 0.98;
        case AT_THE_CLOSE -> timeMs % SimulatedJobs.WINDOW_MS >= 9600 ? 0.5 : 1;
        case SHARPLY -> timeMs % SimulatedJobs.WINDOW_MS >= 9800 ? 0.1 : 1;
        case IN_ONE_PARTITION -> partition == 0 ? 1 - 0.02 * PARTITIONS : 1;
      };
    }
  }

  private record Cell(Events events, Keys keys, Skipping skipping) {
    String name() {
      return (events + "." + keys + "." + skipping).toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** All but the counts are of spend. */
  private static final class Scores {
    final WidthScore rows = new WidthScore();
    final WidthScore likeTheMedian = new WidthScore();
    final WidthScore counts = new WidthScore();
    final WidthScore totals = new WidthScore();
  }

  /** One group's rows, added up. */
  private static final class Total {
    final double[] sums = BoundAccumulator.zero(1);
    double truth;
  }

  @Option(names = "--traffic", description = "A pattern for the names. Default: all.")
  private Pattern names = Pattern.compile(".*");

  @Option(
      names = "--groups",
      description = "Their sizes follow Zipf's law. Default: ${DEFAULT-VALUE}.")
  private int groups = 8000;

  @Option(names = "--windows", description = "That skip. Default: ${DEFAULT-VALUE}.")
  private int windows = 6;

  @Override
  void run() {
    List<Cell> cells = new ArrayList<>();
    for (Events events : Events.values()) {
      for (Keys keys : Keys.values()) {
        for (Skipping skipping : Skipping.values()) {
          cells.add(new Cell(events, keys, skipping));
        }
      }
    }
    cells.removeIf(cell -> !names.matcher(cell.name()).matches());
    demand(!cells.isEmpty(), "no traffic has such a name");
    List<Scores> scores = inParallel(cells, this::score);
    MarkdownTable table =
        new MarkdownTable(
            "traffic", "held", "counts", "totals", "all rows", "rows with 3 to 5 events read");
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      Scores its = scores.get(i);
      table.add(
          cell.name(),
          its.rows.held,
          its.counts.held,
          its.totals.held,
          widthOf(its.rows),
          widthOf(its.likeTheMedian));
      demand(
          Stream.of(its.rows, its.likeTheMedian, its.counts, its.totals)
              .allMatch(score -> score.held.isAbout(STATED)),
          "too few held in " + cell.name());
      aimFor(
          cell.events() != Events.PLAIN
              || its.likeTheMedian.medianArm() <= MOST_WIDTH * its.likeTheMedian.neededArm(),
          cell.name());
    }
    print(table);
    print("The last two columns are the median arm, and what 95% of the errors are within.");
  }

  private static String widthOf(WidthScore score) {
    return percent(score.medianArm(), 0) + " for " + percent(score.neededArm(), 0);
  }

  private Scores score(Cell cell) {
    SplittableRandom random = new SplittableRandom(31 * seed() + cell.name().hashCode());
    var pipeline =
        new SamplingPipeline(
            JOB, PARTITIONS, SamplingPipeline.Shape.USUAL, random.nextLong(), 4 * groups);
    SamplingPipeline.Budgets budgets =
        (p, timeMs) -> new ReadBudget(cell.skipping().keep(p, timeMs), Double.POSITIVE_INFINITY);
    Scores scores = new Scores();
    Map<List<String>, Total> totals = new HashMap<>();
    for (int index = 0; index < CALM_WINDOWS + windows; index++) {
      WindowPopulation window =
          WindowPopulation.ofBatches(
              index, PARTITIONS, JOB, (p, batch) -> events(cell, p, batch, random));
      if (index < CALM_WINDOWS) {
        pipeline.run(window, ReadBudget.EXACT);
        continue;
      }
      var truths = window.truth().groups(QUERY);
      for (Result.Row row : pipeline.run(window, budgets).result().answers().get(0).rows()) {
        var truth = truths.get(row.group());
        Bound spend = row.measures().get(SPEND);
        Bound count = row.measures().get(IMPRESSIONS);
        scores.rows.add(spend, truth.value(QUERY, SPEND));
        scores.counts.add(count, truth.value(QUERY, IMPRESSIONS));
        if (Math.abs(count.low() - MEDIAN_EVENTS) <= 1) {
          scores.likeTheMedian.add(spend, truth.value(QUERY, SPEND));
        }
        Total total = totals.computeIfAbsent(row.group(), first -> new Total());
        total.truth += truth.value(QUERY, SPEND);
        BoundAccumulator.add(
            total.sums, 0, spend, BoundAccumulator.Kind.REPLICATED, Z * spend.standardError());
      }
    }
    for (Total total : totals.values()) {
      scores.totals.add(BoundAccumulator.bound(total.sums, 0, SumTotals.EXACT_BELOW), total.truth);
    }
    return scores;
  }

  /** With hashed keys, a partition has one region of every campaign. */
  private long[] events(Cell cell, int partition, int batch, SplittableRandom random) {
    long[] events = new long[groups * MEAN_EVENTS / PARTITIONS / WindowPopulation.BATCHES];
    int campaign = 0;
    int region = 0;
    for (int i = 0; i < events.length; i++) {
      if (i == 0 || cell.events() != Events.RUNS || random.nextInt(MEAN_RUN) == 0) {
        campaign = (int) Math.pow((double) groups / PARTITIONS, random.nextDouble());
        if (cell.events() == Events.BRIEF) {
          campaign += 10 * batch / WindowPopulation.BATCHES - campaign % 10;
        }
        region = cell.keys() == Keys.HASHED ? partition : random.nextInt(PARTITIONS);
      }
      double level =
          cell.events() == Events.PRICE_LEVELS
              ? Math.pow(100, SkippingStudyTraffic.chance(0, campaign))
              : 1;
      double spread = cell.events() == Events.WILD_PRICES ? 2 : 0.6;
      long cost = Math.round(PRICE * level * Math.exp(spread * random.nextGaussian()));
      long event =
          PackedEvent.withGroup(PackedEvent.withCost(0, Math.min(CAP, cost)), campaign, region);
      events[i] = random.nextInt(100) == 0 ? PackedEvent.asClick(event) : event;
    }
    return events;
  }
}
