package dev.weir.lab.bench;

import dev.weir.core.job.SetupException;
import dev.weir.lab.bench.uniform.UniformShedderCommand;
import dev.weir.lab.subscribers.BurstBenchCommand;
import dev.weir.lab.subscribers.GatewayStartupBenchCommand;
import dev.weir.lab.subscribers.LongHistoryBenchCommand;
import dev.weir.lab.subscribers.SubscribersBenchCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir bench}. The method is in docs/internals/benchmarks.md. */
@Command(
    name = "bench",
    description = "Measure good answers for each CPU-second, on real processes and a fresh broker.",
    subcommands = {
      BoundsVersusCpuCommand.class,
      OneReaderCostCommand.class,
      InputCostCommand.class,
      ManyGroupsCostCommand.class,
      ManyGroupsTrialCommand.class,
      PublishingCostCommand.class,
      PlacementBenchCommand.class,
      UniformShedderCommand.class,
      SubscribersBenchCommand.class,
      GatewayStartupBenchCommand.class,
      LongHistoryBenchCommand.class,
      BurstBenchCommand.class
    })
public final class BenchCommand {

  static final String SYSTEMS =
      "ENGINE or ENGINE:CPUS, of weir, exact, checkout, uniform, flink, flink-fastest and"
          + " flink-sql. CPUS is a number; a percentage of what exact uses in the burst; or 'flink'"
          + " for what Flink uses at normal load. Without it, an engine has cores to spare.";

  @Spec private CommandSpec spec;

  @Command(
      name = "capacity",
      description = "Find good capacity in one run of two or three minutes, to compare commits on.")
  int capacity(
      @Mixin BenchOptions options,
      @Option(
              names = "--systems",
              split = ",",
              paramLabel = "SYSTEM",
              converter = Contender.Converter.class,
              defaultValue = "weir:1.1,weir:1.25,weir:1.6,exact",
              description = {SYSTEMS, "Default: ${DEFAULT-VALUE}."})
          List<Contender> systems,
      @Option(names = "--runs", paramLabel = "N", defaultValue = "1", description = "Default: 1.")
          int runs,
      @Option(
              names = "--burst-factor",
              paramLabel = "TIMES",
              defaultValue = "5",
              description = "Default: 5.")
          double factor)
      throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    options.defaultScale(0.05);
    BenchTrialScheduler bench = new BenchTrialScheduler(options, out);
    List<Contender> order = new ArrayList<>(bench.prepare(systems, options.workload(-1, factor)));
    List<ContenderMeasurement> all = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      all.addAll(bench.measure("Run " + (run + 1), order, options.workload(run, factor)));
      Collections.reverse(order); // So that nobody keeps the same cores and neighbours.
    }
    MeasurementTables.summary(all, out);
    boolean hasWeir = systems.stream().anyMatch(system -> system.engine() == EngineKind.WEIR);
    EngineKind judged = hasWeir ? EngineKind.WEIR : systems.get(0).engine();
    double capacity =
        MeasurementTables.goodCapacity(all.stream().filter(m -> m.engine() == judged).toList())
            .median();
    out.printf(Locale.ROOT, "%ngood capacity: %.0f events/cpu-s%n", capacity);
    return capacity > 0 ? 0 : 1;
  }

  @Command(
      name = "compare",
      description = "Find the good capacity of Weir, --exact, any --checkout and every Flink.")
  int compare(
      @Mixin BenchOptions options,
      @Option(names = "--runs", paramLabel = "N", defaultValue = "3", description = "Default: 3.")
          int runs)
      throws IOException, InterruptedException {
    // The first three fill one trial on 32 cores, so the ratios that matter most are within it.
    Stream<String> main = Stream.of("flink", "exact", "weir:58%");
    Stream<String> more = Stream.of("weir:50%", "weir:70%", "weir:90%", "weir:flink");
    Stream<String> other =
        options.checkout == null ? Stream.of() : Stream.of("checkout:70%", "checkout:90%");
    Stream<String> flinks = Stream.of("flink-fastest", "flink-sql");
    var systems = Stream.of(main, more, other, flinks).flatMap(all -> all).map(Contender::parse);
    return capacity(options, systems.toList(), runs, 5);
  }

  @Command(
      name = "sweep",
      description = "Draw good share, bound width and delay against load, on the same CPU for all.")
  int sweep(
      @Mixin BenchOptions options,
      @Option(
              names = "--cpus",
              paramLabel = "N",
              defaultValue = "1",
              description = "For each. Default: 1.")
          double cpus,
      @Option(
              names = "--factors",
              split = ",",
              paramLabel = "TIMES",
              defaultValue = "1,2,3,5,10,20",
              description = "Default: ${DEFAULT-VALUE}.")
          List<Double> factors,
      @Option(
              names = "--svg",
              paramLabel = "FILE",
              defaultValue = "load.svg",
              description = "Default: ${DEFAULT-VALUE}.")
          Path svg)
      throws IOException, InterruptedException {
    if (new TreeSet<>(factors).size() < 2) {
      throw new SetupException("A curve needs at least two --factors.");
    }
    PrintWriter out = spec.commandLine().getOut();
    options.defaultScale(0.02);
    BenchTrialScheduler bench = new BenchTrialScheduler(options, out);
    Workload normal = options.workload(0, 1);
    var systems =
        Stream.of("weir", "exact", "uniform", "flink").map(e -> Contender.parse(e + ":" + cpus));
    List<Contender> contenders = bench.prepare(systems.toList(), normal);
    String caption =
        String.format(
            Locale.ROOT,
            "Each on %s CPU. Normal load is %,.0f events/s, and a burst lasts %d s.",
            cpus,
            normal.load().eventsPerSecond(),
            options.burstSeconds);

    NavigableMap<Double, List<ContenderMeasurement>> byFactor = new TreeMap<>();
    for (double factor : factors) {
      Workload workload = options.workload(byFactor.size(), factor);
      byFactor.put(factor, bench.measure(factor + "x", contenders, workload));
      if (byFactor.size() > 1) { // Drawn as it goes, in case the highest load is too much.
        new LoadCurvePlot(byFactor).figure(caption).write(svg);
      }
    }
    out.println("Drew " + svg);
    return 0;
  }
}
