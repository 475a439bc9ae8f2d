package dev.weir.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir bench overload}. The method is in docs/benchmarks.md. */
@Command(
    name = "overload",
    description = "Measure the width of bounds as the CPU falls below what exact answers need.")
final class OverloadCommand implements Callable<Integer> {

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    options.defaultScale(0.05);
    Bench bench = new Bench(options, out);
    List<Contender> order = new ArrayList<>(bench.prepare(systems, options.workload(-1, factor)));
    List<Measurement> all = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      List<Measurement> found =
          bench.measure("Run " + (run + 1), order, options.workload(run, factor));
      Tables.bounds(found, out);
      all.addAll(found);
      Collections.reverse(order);
    }
    return all.stream().allMatch(measurement -> measurement.violations().isEmpty()) ? 0 : 1;
  }
}
