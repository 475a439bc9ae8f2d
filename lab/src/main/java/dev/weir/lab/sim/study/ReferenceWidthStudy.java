package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Traffic;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The width of the bounds on spend in the reference load's burst, with three tenths of it read. */
@Command(name = "width", description = "Measure bounds on the reference load, with 30%% read.")
public final class ReferenceWidthStudy extends Study {

  private static final Job JOB = SimulatedJobs.pacing(95);
  private static final double STATED = 0.95;
  private static final int SPEND = 0;
  private static final double KEEP = 0.3;
  private static final int READERS_AT_FULL_SIZE = 10;
  private static final int BURST = 5;
  private static final int ROOM = 1 << 15;

  /** A traffic by its name, and the goal for its median arm. */
  private record Load(String traffic, boolean isHashed, double goal) {}

  private static final List<Load> LOADS =
      List.of(new Load("reference", true, 0.014), new Load("spread-keys", false, 0.026));

  @Option(names = "--scale", description = "At 1, a window takes 4 GB. Default: ${DEFAULT-VALUE}.")
  private double scale = 1;

  @Option(names = "--windows", description = "Of the burst. Default: ${DEFAULT-VALUE}.")
  private int windows = 2;

  @Override
  void run() {
    long bytes = (long) (scale * 4e9);
    List<RowScore> scores = inParallel(LOADS, bytes, this::score);
    MarkdownTable table =
        new MarkdownTable("keys", "rows", "held", "of unflagged", "median arm", "9th decile");
    for (int i = 0; i < scores.size(); i++) {
      RowScore score = scores.get(i);
      String keys = LOADS.get(i).isHashed() ? "hashed" : "spread";
      table.add(
          keys,
          score.rows.answers(),
          score.rows,
          score.unflagged,
          percent(score.arm(0.5), 2),
          percent(score.arm(0.9), 2));
      demand(score.holdsAt(STATED), "too few bounds held with " + keys + " keys");
      aimFor(score.arm(0.5) <= LOADS.get(i).goal(), "the median bound with " + keys + " keys");
    }
    print(table);
  }

  private RowScore score(Load load) {
    CoverageTraffic kind =
        SkippingStudyTraffic.tuning().stream()
            .filter(each -> each.name().equals(load.traffic()))
            .findAny()
            .orElseThrow();
    BaseLoad calm = BaseLoad.reference(scale);
    var burst = BurstSchedule.step(SimulatedJobs.WINDOW_MS, Integer.MAX_VALUE, BURST);
    var producers =
        new PackedBatchGenerator(new Traffic(calm, burst, kind.scenarios(), seed()), kind.tweak());
    int readers = (int) Math.ceil(scale * READERS_AT_FULL_SIZE);
    // Every reader meets every spread group, so their number sets how many blocks a group has.
    var shape = new SamplingPipeline.Shape(load.isHashed() ? readers : READERS_AT_FULL_SIZE, 50, 2);
    var pipeline = new SamplingPipeline(JOB, calm.partitions(), shape, seed(), ROOM);
    pipeline.run(WindowPopulation.of(producers, 0, JOB), ReadBudget.EXACT);
    RowScore score = new RowScore();
    for (int index = 1; index <= windows; index++) {
      WindowPopulation window = WindowPopulation.of(producers, index, JOB);
      double[] keeps = lightFirst(window.offsets(), readers);
      SamplingPipeline.Budgets budgets =
          (p, ms) -> new ReadBudget(load.isHashed() ? keeps[p] : KEEP, Double.POSITIVE_INFINITY);
      score.add(pipeline.run(window, budgets), window, SPEND);
    }
    return score;
  }

  /**
   * Each partition's keep probability, as a reader of hashed keys sets it: a third of the mean for
   * all, and the rest of its time in equal shares for those of ordinary size.
   */
  private static double[] lightFirst(List<Double> offsets, int readers) {
    double[] keeps = new double[offsets.size()];
    double floor = KEEP / 3;
    for (int reader = 0; reader < readers; reader++) {
      List<Integer> own =
          IntStream.iterate(reader, p -> p < keeps.length, p -> p + readers)
              .boxed()
              .sorted(Comparator.comparing(offsets::get))
              .toList();
      double spare = (KEEP - floor) * own.stream().mapToDouble(offsets::get).sum();
      double ordinary = 2 * offsets.get(own.get(own.size() / 2));
      long left = own.stream().filter(p -> offsets.get(p) <= ordinary).count();
      for (int p : own) {
        double size = Math.max(1, offsets.get(p));
        keeps[p] = Math.min(1, floor + spare / (double) Math.max(1, left--) / size);
        spare -= (keeps[p] - floor) * size;
      }
    }
    return keeps;
  }
}
