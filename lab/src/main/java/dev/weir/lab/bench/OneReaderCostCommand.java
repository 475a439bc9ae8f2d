package dev.weir.lab.bench;

import dev.weir.lab.common.Quantiles;
import dev.weir.tools.traffic.ExampleJob;
import dev.weir.tools.traffic.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir bench share}. The method is in docs/internals/benchmarks.md. */
@Command(
    name = "share",
    description = {
      "Measure one reader's share of the full load, with 41 campaigns and with 820.",
      "Exits with 0 if the cost and the time to close meet their targets, and with 1 if not."
    })
final class OneReaderCostCommand implements Callable<Integer> {

  private static final int FEW_CAMPAIGNS = 41;
  private static final int ALL_CAMPAIGNS = 820;
  private static final double MOST_TIMES_DEARER = 1.25;
  private static final long LONGEST_CLOSE_MS = 300;

  /**
   * What a reader did in one trial.
   *
   * @param readShare the bytes that it fetched, as a share of those that {@code --exact} fetched
   */
  record Cost(ContenderMeasurement measurement, double readShare) {

    /** A reader that skips uses its whole core at any cost, so only what it read can be counted. */
    double nanosPerEventRead() {
      return 1e9 / measurement.eventsPerCpuSecond() / readShare;
    }
  }

  @Spec private CommandSpec spec;
  @Mixin private BenchOptions options;

  @Option(names = "--runs", paramLabel = "N", defaultValue = "1", description = "Default: 1.")
  private int runs;

  @Option(
      names = "--exact-cores",
      paramLabel = "N",
      defaultValue = "2",
      description = "For the reader with --exact. Default: 2.")
  private int exactCores;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    options.defaultScale(0.05);
    options.firehose = true;
    options.mergerApart = true;
    List<String> names = new ArrayList<>(List.of("exact:" + exactCores, "weir:1"));
    if (options.checkout != null) {
      names.add("checkout:1");
    }
    BenchTrialScheduler bench = new BenchTrialScheduler(options, out);
    List<Contender> readers =
        bench.prepare(names.stream().map(Contender::parse).toList(), workload(0, FEW_CAMPAIGNS));
    List<Cost> few = new ArrayList<>();
    List<Cost> all = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      String title = "Run " + (run + 1);
      few.addAll(costs(bench.measure(title, readers, workload(run, FEW_CAMPAIGNS))));
      all.addAll(costs(bench.measure(title, readers, workload(run, ALL_CAMPAIGNS))));
    }
    out.printf("%n%-12s campaigns  read  ns/event read  close p50     max%n", "");
    for (String name : names) {
      print(FEW_CAMPAIGNS, named(name, few), out);
      print(ALL_CAMPAIGNS, named(name, all), out);
    }
    boolean passed = true;
    for (String name : names.subList(0, 2)) {
      passed &= judge(named(name, few), named(name, all), out);
    }
    return passed ? 0 : 1;
  }

  private Workload workload(int run, int campaigns) {
    Workload asked = options.workload(run, 5);
    List<Scenario> scenarios = new ArrayList<>(asked.scenarios());
    scenarios.add(Scenario.SPREAD_KEYS);
    return new Workload(
        asked.load().withCampaigns(campaigns),
        scenarios,
        asked.burstFactor(),
        asked.seed(),
        ExampleJob.PACING);
  }

  /** The first of a trial's measurements is that of {@code --exact}. */
  private static List<Cost> costs(List<ContenderMeasurement> found) {
    double fullRead = bytesPerEvent(found.get(0));
    return found.stream().map(m -> new Cost(m, Math.min(1, bytesPerEvent(m) / fullRead))).toList();
  }

  private static double bytesPerEvent(ContenderMeasurement measurement) {
    return measurement.burstBytes() / (double) measurement.burstEvents();
  }

  private static List<Cost> named(String name, List<Cost> costs) {
    return costs.stream().filter(cost -> cost.measurement().name().equals(name)).toList();
  }

  private static void print(int campaigns, List<Cost> runs, PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "%-12s %9d %4.0f%% %14.0f %7.0f ms %7.0f%n",
        runs.get(0).measurement().name(),
        campaigns,
        100 * Quantiles.of(runs, Cost::readShare).median(),
        nanos(runs),
        delays(runs).median(),
        delays(runs).max());
  }

  private static boolean judge(List<Cost> few, List<Cost> all, PrintWriter out) {
    double ratio = nanos(all) / nanos(few);
    boolean kept = all.stream().allMatch(cost -> cost.measurement().violations().isEmpty());
    boolean passed = kept && ratio <= MOST_TIMES_DEARER && delays(all).max() <= LONGEST_CLOSE_MS;
    out.printf(
        Locale.ROOT,
        "%s  %s: cost ratio %.2f (at most %.2f), slowest close %.0f ms (at most %d)%s%n",
        passed ? "PASS" : "FAIL",
        all.get(0).measurement().name(),
        ratio,
        MOST_TIMES_DEARER,
        delays(all).max(),
        LONGEST_CLOSE_MS,
        kept ? "" : ", and a promise broke");
    return passed;
  }

  private static double nanos(List<Cost> runs) {
    return Quantiles.of(runs, Cost::nanosPerEventRead).median();
  }

  private static Quantiles delays(List<Cost> runs) {
    return Quantiles.of(
        runs.stream().flatMap(cost -> cost.measurement().delaysMs().stream()).toList(), ms -> ms);
  }
}
