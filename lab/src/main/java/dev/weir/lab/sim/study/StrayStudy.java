package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Coverage and width when keys are hashed, and skipped ranges may hide a second producer. */
@Command(name = "strays", description = "Check bounds when events leave their key's partition.")
public final class StrayStudy extends Study {

  private static final Job JOB = SimulatedJobs.pacing(95);
  private static final double STATED = 0.95;
  private static final int SPEND = 0;
  private static final int ROOM = 1 << 15;

  @Option(names = "--traffic", description = "A pattern for the names. Default: all.")
  private Pattern names = Pattern.compile(".*");

  @Option(names = "--runs", description = "Of each traffic. Default: ${DEFAULT-VALUE}.")
  private int runs = 10;

  @Option(names = "--windows", description = "Of each burst. Default: ${DEFAULT-VALUE}.")
  private int windows = 12;

  @Override
  void run() {
    List<StrayTraffic> kinds =
        StrayTraffic.all().stream().filter(kind -> names.matcher(kind.name()).matches()).toList();
    demand(!kinds.isEmpty(), "no traffic has such a name");
    List<RowScore> scores = inParallel(kinds, kind -> score(kind, runs, windows, seed()));
    MarkdownTable table =
        new MarkdownTable(
            "traffic", "held", "by amount", "unflagged", "held of those", "median arm");
    for (int i = 0; i < kinds.size(); i++) {
      RowScore score = scores.get(i);
      table.add(
          kinds.get(i).name(),
          score.rows,
          score.byAmount,
          percent(score.unflaggedShare(), 1),
          score.unflagged,
          percent(score.arm(0.5), 2));
      demand(score.holdsAt(STATED), "too few bounds held with " + kinds.get(i).name());
    }
    print(table);
  }

  static RowScore score(StrayTraffic kind, int runs, int windows, long seed) {
    SplittableRandom random = new SplittableRandom(31 * seed + kind.name().hashCode());
    SamplingPipeline.Budgets budgets =
        (p, ms) -> new ReadBudget(kind.keep().applyAsDouble(p), Double.POSITIVE_INFINITY);
    RowScore score = new RowScore();
    for (int run = 0; run < runs; run++) {
      var pipeline =
          new SamplingPipeline(
              JOB, StrayTraffic.PARTITIONS, SamplingPipeline.Shape.USUAL, random.nextLong(), ROOM);
      for (int number = -kind.calm(); number < windows; number++) {
        WindowPopulation window = window(kind, number, random);
        if (number < 0) {
          pipeline.run(window, ReadBudget.EXACT);
        } else {
          score.add(pipeline.run(window, budgets), window, SPEND);
        }
      }
    }
    return score;
  }

  private static WindowPopulation window(StrayTraffic kind, int number, SplittableRandom random) {
    return WindowPopulation.ofBatches(
        number + kind.calm(),
        StrayTraffic.PARTITIONS,
        JOB,
        (p, batch) ->
            kind.events(new StrayTraffic.Batch(random, kind.campaigns(), p, number, batch)));
  }
}
