package dev.weir.lab.bench;

import dev.weir.core.job.SetupException;
import dev.weir.tools.traffic.ExampleJob;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir bench overload}. The method is in docs/internals/benchmarks.md. */
@Command(
    name = "overload",
    description = "Measure the width of bounds as the CPU falls below what exact answers need.")
final class BoundsVersusCpuCommand implements Callable<Integer> {

  @Spec private CommandSpec spec;
  @Mixin private BenchOptions options;

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "SYSTEM",
      converter = Contender.Converter.class,
      defaultValue = "weir:60%,weir:30%,weir:15%",
      description = {BenchCommand.SYSTEMS, "Default: ${DEFAULT-VALUE}."})
  private List<Contender> systems;

  @Option(names = "--runs", paramLabel = "N", defaultValue = "1", description = "Default: 1.")
  private int runs;

  @Option(
      names = "--burst-factor",
      paramLabel = "TIMES",
      defaultValue = "5",
      description = "Default: 5.")
  private double factor;

  @Option(
      names = "--points",
      paramLabel = "FILE",
      description = "A CSV file to add each contender with a percentage to.")
  private Path points;

  @Option(
      names = "--svg",
      paramLabel = "FILE",
      description = "Draw all of --points. With --runs 0, measure nothing first.")
  private Path svg;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (svg != null && points == null) {
      throw new SetupException("--svg draws the file that --points names.");
    }
    List<ContenderMeasurement> all = runs == 0 ? List.of() : measure(spec.commandLine().getOut());
    if (svg != null) {
      new OverloadCurvePlot(points).figure().write(svg);
    }
    return all.stream().allMatch(measurement -> measurement.violations().isEmpty()) ? 0 : 1;
  }

  private List<ContenderMeasurement> measure(PrintWriter out)
      throws IOException, InterruptedException {
    options.defaultScale(0.05);
    BenchTrialScheduler bench = new BenchTrialScheduler(options, out);
    List<Contender> order = new ArrayList<>(bench.prepare(systems, options.workload(-1, factor)));
    List<ContenderMeasurement> all = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      List<ContenderMeasurement> found =
          bench.measure("Run " + (run + 1), order, options.workload(run, factor));
      MeasurementTables.bounds(found, out);
      all.addAll(found);
      for (ContenderMeasurement measurement : found) {
        record(measurement, options.workload(run, factor));
      }
      Collections.reverse(order);
    }
    return all;
  }

  private void record(ContenderMeasurement measurement, Workload workload) throws IOException {
    Contender asked = Contender.parse(measurement.name());
    if (points != null && asked.unit() == Contender.Unit.EXACT_IN_BURST) {
      String load =
          workload.example() == ExampleJob.PACING
              ? workload.scenarioNames().replace(',', ' ')
              : workload.example().toString();
      String series = asked.engine() + " " + load;
      new OverloadCurvePlot(points)
          .add(OverloadCurvePlot.Run.of(series, asked.amount(), measurement));
    }
  }
}
