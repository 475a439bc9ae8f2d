package dev.weir.lab.sim.study;

import dev.weir.lab.plot.Figure;
import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.verify.audit.AuditReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What all studies share: a seed, tables, a plot, and demands that decide the exit code. */
abstract class Study implements Callable<Integer> {

  private static final long PATIENCE_MS = 60_000;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", description = "Decides everything. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--plots", paramLabel = "DIR", description = "Where to draw, as docs/images.")
  private Path plots;

  private final Set<String> failures = new LinkedHashSet<>();

  abstract void run();

  @Override
  public final Integer call() {
    run();
    failures.forEach(this::print);
    print(failures.isEmpty() ? "Passed." : "The study's seed was " + seed + ".");
    return failures.isEmpty() ? 0 : 1;
  }

  final long seed() {
    return seed;
  }

  final synchronized void demand(boolean met, String failure) {
    if (!met) {
      failures.add("FAILED: " + failure);
    }
  }

  /** A goal for the width of bounds. Missing it fails the study too, but breaks no promise. */
  final synchronized void aimFor(boolean met, String miss) {
    if (!met) {
      failures.add("TOO WIDE: " + miss);
    }
  }

  /** Runs until the first so many windows have their results, and has them audited. */
  final List<AuditReport.Window> finish(SimulatedCluster cluster, int windows, long seed) {
    for (long ms = 1000; !cluster.witness().hasAll(windows) && ms < PATIENCE_MS; ms += 1000) {
      cluster.runUntil(windows * SimulatedJobs.WINDOW_MS + ms);
    }
    AuditReport report = cluster.witness().report(windows);
    demand(report.passed(), "seed " + seed + " broke a promise: " + report.violations());
    return report.windows();
  }

  final void print(Object text) {
    spec.commandLine().getOut().println(text);
  }

  final void plot(String file, Supplier<Figure> figure) {
    try {
      if (plots != null) {
        figure.get().write(plots.resolve(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each trial must be independent of the others. The results are in order. */
  static <T, R> List<R> inParallel(List<T> trials, Function<T, R> trial) {
    return inParallel(trials, 1, trial);
  }

  /** The same, with no more at once than the heap has room for. */
  static <T, R> List<R> inParallel(List<T> trials, long bytesEach, Function<T, R> trial) {
    Runtime runtime = Runtime.getRuntime();
    long threads = Math.min(runtime.availableProcessors(), runtime.maxMemory() / bytesEach);
    ForkJoinPool pool = new ForkJoinPool((int) Math.max(1, threads));
    try {
      List<ForkJoinTask<R>> tasks =
          trials.stream().map(each -> pool.submit(() -> trial.apply(each))).toList();
      return tasks.stream().map(ForkJoinTask::join).toList();
    } finally {
      pool.shutdownNow();
    }
  }

  static String percent(double share, int decimals) {
    return ("%." + decimals + "f%%").formatted(100 * share);
  }
}
