package dev.weir.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir bench producers}. */
@Command(
    name = "producers",
    description = "Find what taps add to stock producers' CPU, with both kinds running at once.")
final class ProducerBench implements Callable<Integer> {

  @Spec private CommandSpec spec;
  @Mixin private BenchOptions options = new BenchOptions();

  @Option(
      names = "--cpus",
      paramLabel = "N",
      description = "For the node that the taps serve, and too few to be exact on. Default: 0.4.")
  private double cpus = 0.4;

  @Option(names = "--runs", paramLabel = "N", description = "Default: 1.")
  private int runs = 1;

  @Option(
      names = "--least",
      description = "In place of taps, do only the work that no tap could do without.")
  void least(boolean least) {
    options.producers.least = least;
  }

  ProducerBench() {
    options.warmUpSeconds = 25;
    options.burstSeconds = 20;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    options.defaultScale(0.0125);
    options.producers.stock = true;
    Path folder = Files.createTempDirectory(Files.createDirectories(options.workDir()), "run-");
    out.println("Output of every process is in " + folder);
    List<SideBySide.Result> results = new ArrayList<>();
    for (int run = 1; run <= runs; run++) {
      Workload workload = options.workload(run - 1, 5);
      out.printf("%nRun %d: %s%n", run, workload);
      var result = new SideBySide(options, workload, folder.resolve("trial-" + run)).run(cpus);
      out.printf(
          Locale.ROOT,
          "Producers took %.0f ns an event with taps and %.0f without: %+.1f%%.%n"
              + "Digests added %.1f%% to the log, and the node took %.1f%% of its events from them.%n",
          result.tappedNs(),
          result.stockNs(),
          100 * result.growth(),
          100 * result.bytesShare(),
          100 * result.digestedShare());
      results.add(result);
    }
    double growth = Spread.of(results, SideBySide.Result::growth).median();
    out.printf(Locale.ROOT, "%nTaps added %.1f%% to the producers' CPU.%n", 100 * growth);
    return 0;
  }
}
