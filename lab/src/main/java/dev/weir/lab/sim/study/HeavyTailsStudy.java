package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.study.SkewedTraffic.Groups;
import dev.weir.lab.sim.study.SkewedTraffic.Kind;
import dev.weir.lab.sim.study.SkewedTraffic.Mix;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Whether learned bounds hold on heavy-tailed values that the job has not met before, and how wide
 * averages are on light-tailed ones. Each run is a new job, with some calm windows and then a few
 * that skip.
 */
@Command(name = "tails", description = "Check learned bounds on heavy tails, and on averages.")
public final class HeavyTailsStudy extends Study {

  /** A slice with this many answers must reach its rate. */
  private static final int FULL = 500;

  private static final double LEAST_BY_ROW = 0.95;
  private static final double LEAST_BY_AMOUNT = 0.9;
  private static final double MOST_WIDTH_OF_AVERAGE = 3;
  private static final Job JOB = SimulatedJobs.sizes(95);

  @Option(names = "--runs", description = "Of each traffic. Default: ${DEFAULT-VALUE}.")
  private int runs = 40;

  @Option(names = "--calm", description = "Exact windows first. Default: ${DEFAULT-VALUE}.")
  private int calm = 6;

  @Option(names = "--windows", description = "Windows that skip. Default: ${DEFAULT-VALUE}.")
  private int windows = 4;

  @Option(names = "--scale", description = "Of the events in all. Default: ${DEFAULT-VALUE}.")
  private double scale = 1;

  @Option(
      names = "--growth",
      description = "Of the events in those that skip. Default: ${DEFAULT-VALUE}.")
  private double growth = 1;

  @Option(names = "--read", split = ",", description = "In percent. Default: ${DEFAULT-VALUE}.")
  private List<Integer> percentsRead = List.of(5, 20, 60);

  @Option(
      names = "--unread",
      paramLabel = "PERCENT",
      description = "Leave so much of the end of every other partition unread as well.")
  private int percentUnread;

  @Option(names = "--traffic", paramLabel = "REGEX", description = "Only traffic of such a name.")
  private String traffic = ".*";

  /** The answers for one traffic and share read. */
  private static final class Cell {
    final CoverageCount rows = new CoverageCount();
    final CoverageCount unflagged = new CoverageCount();
    final CoverageCount amount = new CoverageCount();
    final CoverageCount averages = new CoverageCount();
    final BoundExcessWidth ofSums = new BoundExcessWidth();
    final BoundExcessWidth ofAverages = new BoundExcessWidth();
  }

  @Override
  void run() {
    List<Kind> kinds = kinds().stream().filter(kind -> kind.toString().matches(traffic)).toList();
    demand(!kinds.isEmpty(), "no traffic has such a name");
    List<List<Cell>> cells = inParallel(kinds, this::runs);
    MarkdownTable table =
        new MarkdownTable(
            "traffic", "read", "rows", "held", "unflagged", "by amount", "width", "AVG", "width");
    for (int k = 0; k < kinds.size(); k++) {
      for (int nth = 0; nth < percentsRead.size(); nth++) {
        report(kinds.get(k), percentsRead.get(nth), cells.get(k).get(nth), table);
      }
    }
    print(table);
    print("A width is the median group's longer arm over the 95% quantile of its errors.");
  }

  private static List<Kind> kinds() {
    List<Kind> kinds = new ArrayList<>();
    for (boolean spread : List.of(false, true)) {
      for (Mix mix : Mix.values()) {
        kinds.add(new Kind(PiecewisePowerLaw.HEAVY, Groups.FEW, mix, spread));
        kinds.add(new Kind(PiecewisePowerLaw.EXTREME, Groups.MANY, mix, spread));
      }
      kinds.add(new Kind(PiecewisePowerLaw.EXTREME, Groups.FEW, Mix.ALIKE, spread));
      for (Mix mix : List.of(Mix.ALIKE, Mix.RUNS)) {
        kinds.add(new Kind(PiecewisePowerLaw.PRICES, Groups.FEW, mix, spread));
        kinds.add(new Kind(PiecewisePowerLaw.PRICES, Groups.MANY, mix, spread));
      }
    }
    return kinds;
  }

  private List<Cell> runs(Kind kind) {
    List<Cell> cells = percentsRead.stream().map(percent -> new Cell()).toList();
    SplittableRandom random = new SplittableRandom(seed() + kind.toString().hashCode());
    long groupsSeed = random.nextLong();
    for (int run = 0; run < runs; run++) {
      SkewedTraffic events = new SkewedTraffic(kind, groupsSeed, random.nextLong());
      List<SamplingPipeline> pipelines =
          cells.stream()
              .map(cell -> new SamplingPipeline(JOB, events.partitions(), random.nextLong()))
              .toList();
      for (int index = 0; index < calm; index++) {
        WindowPopulation window = events.next(index, JOB, scale, false);
        pipelines.forEach(pipeline -> pipeline.run(window, ReadBudget.EXACT));
      }
      for (int index = calm; index < calm + windows; index++) {
        WindowPopulation window = events.next(index, JOB, scale * growth, true);
        for (int nth = 0; nth < cells.size(); nth++) {
          var budgets =
              SkippingPattern.keeping(percentsRead.get(nth) / 100.0, false, window.offsets());
          judge(pipelines.get(nth).run(window, cutShort(budgets)).result(), window, cells.get(nth));
        }
      }
    }
    return cells;
  }

  private SamplingPipeline.Budgets cutShort(SamplingPipeline.Budgets budgets) {
    long stopMs = SimulatedJobs.WINDOW_MS * (100 - percentUnread) / 100;
    return (partition, timeMs) ->
        partition % 2 == 0 && timeMs % SimulatedJobs.WINDOW_MS >= stopMs
            ? ReadBudget.STOPPED
            : budgets.at(partition, timeMs);
  }

  private void judge(Result result, WindowPopulation window, Cell cell) {
    demand(
        result.eventsMissing().orElse(-1) == result.eventsUnread(), "unread input was not counted");
    for (Result.Answer answer : result.answers()) {
      boolean isSum = answer.query().equals(JOB.queries().get(0));
      for (Result.Row row : answer.rows()) {
        ExactGroupTotals truth =
            window
                .truth()
                .groups(answer.query())
                .getOrDefault(row.group(), ExactGroupTotals.zero(answer.query()));
        double exact = truth.value(answer.query(), 0);
        if (Double.isNaN(exact)) {
          continue; // The group was expected, and had no event.
        }
        Bound bound = row.measures().get(0);
        boolean holds = bound.low() <= exact && exact <= bound.high();
        (isSum ? cell.rows : cell.averages).add(holds, 1);
        (isSum ? cell.ofSums : cell.ofAverages)
            .add(row.group(), bound.estimate(), bound.low(), bound.high(), exact);
        if (isSum) {
          cell.amount.add(holds, exact);
        }
        if (isSum && row.reasons().isEmpty()) {
          cell.unflagged.add(holds, 1);
        }
      }
    }
  }

  private void report(Kind kind, int percentRead, Cell cell, MarkdownTable table) {
    double ofAverages = BoundExcessWidth.quantile(cell.ofAverages.overNeed().toArray(), 50);
    table.add(
        kind,
        percentRead + "%",
        cell.rows.answers(),
        cell.rows,
        "%s of %d".formatted(cell.unflagged, cell.unflagged.answers()),
        cell.amount,
        "%.1f".formatted(BoundExcessWidth.quantile(cell.ofSums.overNeed().toArray(), 50)),
        cell.averages,
        "%.1f".formatted(ofAverages));
    String where = " in %s with %d%% read".formatted(kind, percentRead);
    demandHeld(cell.rows, LEAST_BY_ROW, "sums" + where);
    demandHeld(cell.unflagged, LEAST_BY_ROW, "unflagged sums" + where);
    demandHeld(cell.amount, LEAST_BY_AMOUNT, "sums by amount" + where);
    demandHeld(cell.averages, LEAST_BY_ROW, "averages" + where);
    demand(
        kind.shape() != PiecewisePowerLaw.PRICES
            || kind.mix() == Mix.RUNS
            || ofAverages <= MOST_WIDTH_OF_AVERAGE,
        "averages are %.1f times as wide as needed%s".formatted(ofAverages, where));
  }

  private void demandHeld(CoverageCount held, double least, String what) {
    demand(held.answers() < FULL || held.share() >= least, "%s held of %s".formatted(held, what));
  }
}
