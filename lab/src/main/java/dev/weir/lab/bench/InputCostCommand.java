package dev.weir.lab.bench;

import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.SetupException;
import dev.weir.lab.bench.InputCostTrial.Cost;
import dev.weir.lab.common.Quantiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir bench inputs}. The method is in docs/internals/benchmarks.md. */
@Command(
    name = "inputs",
    description = {
      "Measure a whole node's CPU for an event, on each kind of input.",
      "Exits with 0 if every answer kept its promises, and with 1 if not."
    })
final class InputCostCommand implements Callable<Integer> {
  /** One for a node, and the rest for its pump and broker. */
  private static final int CORES_FOR_A_TRIAL = 3;

  /** A trial has its full load for under half of its time, so lanes start one after another. */
  private static final long STAGGER_MS = 8000;

  private record Row(InputKind input, List<Cost> own, List<Cost> other) {}

  @Spec private CommandSpec spec;

  @Option(
      names = "--inputs",
      split = ",",
      paramLabel = "NAME",
      description = "Any of: ${COMPLETION-CANDIDATES}. Default: all.")
  private List<InputKind> inputs = List.of(InputKind.values());

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description = "An older Weir, already built, that takes turns with this one.")
  private Path checkout;

  @Option(names = "--runs", paramLabel = "N", defaultValue = "3", description = "Default: 3.")
  private int runs;

  @Option(
      names = "--windows",
      paramLabel = "N",
      defaultValue = "3",
      description = "Measured in each run. Default: 3.")
  private int windows;

  @Option(
      names = "--load",
      paramLabel = "TIMES",
      defaultValue = "1",
      description = "Multiplies every rate, for a faster or slower core. Default: 1.")
  private double load;

  @Option(
      names = "--java-opts",
      paramLabel = "FLAGS",
      defaultValue = "",
      description = "For the nodes, such as a profiler's.")
  private String javaOptions;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "For output and Kafka's log, up to 5 GB for each trial. Default: .weir/bench.")
  private Path workDir = InstallDirectory.path().resolve(".weir/bench");

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    CoreSet cores = CoreSet.allowed();
    if (runs < 1 || windows < 1 || !(load > 0) || cores.count() < CORES_FOR_A_TRIAL) {
      throw new SetupException("It needs 3 cores, and --runs, --windows and --load above 0.");
    }
    PrintWriter out = spec.commandLine().getOut();
    Path folder =
        Files.createTempDirectory(Files.createDirectories(workDir.toAbsolutePath()), "inputs-");
    out.println("Output of every process is in " + folder);
    int lanes = Math.min(inputs.size(), cores.count() / CORES_FOR_A_TRIAL);
    BlockingQueue<CoreSet> free = new LinkedBlockingQueue<>();
    List<Integer> others = new ArrayList<>(cores.ids());
    for (int lane = 0; lane < lanes; lane++) { // Neighbours may be two threads of one core.
      free.add(cores.skip(2 * lane).first(1));
      others.remove(cores.ids().get(2 * lane));
    }
    ExecutorService threads = Executors.newFixedThreadPool(lanes);
    List<Row> rows = new ArrayList<>();
    try {
      List<Callable<Row>> work = new ArrayList<>();
      inputs.forEach(input -> work.add(() -> measure(input, free, new CoreSet(others), folder)));
      for (Future<Row> row : threads.invokeAll(work)) {
        rows.add(row.get());
      }
    } finally {
      threads.shutdownNow();
    }
    return print(rows, out) ? 0 : 1;
  }

  private Row measure(InputKind input, BlockingQueue<CoreSet> free, CoreSet forLoad, Path folder)
      throws IOException, InterruptedException {
    Row row = new Row(input, new ArrayList<>(), new ArrayList<>());
    CoreSet core = free.take();
    try {
      Thread.sleep(STAGGER_MS * CoreSet.allowed().ids().indexOf(core.ids().get(0)) / 2);
      for (int run = 1; run <= runs; run++) {
        if (checkout != null) {
          Path files = folder.resolve(input + "-checkout-" + run);
          Path weir = checkout.toAbsolutePath();
          var trial = new InputCostTrial(input, weir, load * input.olderRate, windows, files);
          row.other.add(trial.run(core, forLoad, javaOptions));
        }
        Path files = folder.resolve(input + "-" + run);
        Path weir = InstallDirectory.path();
        var trial = new InputCostTrial(input, weir, load * input.rate, windows, files);
        row.own.add(trial.run(core, forLoad, javaOptions));
      }
    } finally {
      free.add(core);
    }
    return row;
  }

  private static boolean print(List<Row> rows, PrintWriter out) {
    out.println("CPU ns an event: median (least-most), core used, decoded, good groups at worst");
    List<String> problems = new ArrayList<>();
    for (Row row : rows) {
      out.printf("%-13s %s", row.input, describe(row.own));
      if (!row.other.isEmpty()) {
        double ratio = nanos(row.own).median() / nanos(row.other).median();
        out.printf(Locale.ROOT, " | checkout %s | ratio %.2f", describe(row.other), ratio);
      }
      out.println();
      Stream.concat(
              row.own.stream().flatMap(cost -> cost.problems().stream()),
              row.other.stream()
                  .flatMap(cost -> cost.problems().stream())
                  .map("checkout: "::concat))
          .forEach(problem -> problems.add(row.input + ": " + problem));
    }
    problems.forEach(problem -> out.println("FAIL " + problem));
    return problems.isEmpty();
  }

  private static String describe(List<Cost> runs) {
    return String.format(
        Locale.ROOT,
        "%4.0f (%4.0f-%4.0f) %3.0f%% %3.0f%% %3.0f%%",
        nanos(runs).median(),
        runs.stream().mapToDouble(Cost::nanos).min().orElseThrow(),
        nanos(runs).max(),
        100 * Quantiles.of(runs, Cost::busy).median(),
        100 * Quantiles.of(runs, Cost::decoded).median(),
        Math.floor(100 * runs.stream().mapToDouble(Cost::good).min().orElseThrow()));
  }

  private static Quantiles nanos(List<Cost> runs) {
    return Quantiles.of(runs, Cost::nanos);
  }
}
