package dev.weir.lab.sim.study;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.lab.bench.CpuQuota;
import dev.weir.lab.common.MetricsScraper;
import dev.weir.lab.plot.Axis;
import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.plot.Series;
import dev.weir.lab.plot.Series.Point;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The controller's step once more, with nothing simulated: as a real node's metrics show it. */
@Command(name = "processes", description = "Watch a real node, on a real Kafka, meet a 5x step.")
public final class RealNodeBurstStudy extends Study {

  private static final int WARM_UP_S = 45;
  private static final int BURST_S = 20;
  private static final int AFTER_S = 25;
  private static final int TWO_WINDOWS_S = 20;
  private static final int SHOWN_BEFORE_S = 10;
  private static final Duration FREE_TO_WARM_UP = Duration.ofSeconds(25);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Pattern STEP = Pattern.compile("burst_start.*?\"time\":(\\d+)");

  private record Scrape(double timeS, Map<String, Double> metrics) {
    double of(String metric) {
      return metrics.getOrDefault(metric, Double.NaN);
    }

    double keep() {
      return of("sampling") == 1 ? of("block_keep") : BurstResponseTrace.EXACT_KEEP;
    }
  }

  @Option(names = "--work-dir", required = true, description = "An empty folder with 6 GB free.")
  private Path folder;

  @Option(names = "--scale", description = "Default: ${DEFAULT-VALUE}.")
  private double scale = 0.01;

  @Option(
      names = "--share",
      description =
          "The node's CPU, as a share of what --exact uses in the burst. Default: ${DEFAULT-VALUE}.")
  private double share = 0.8;

  @Override
  void run() {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start()) {
      double exactCpus = cpusUsed(watch(kafka, "exact", Double.NaN), BURST_S / 2.0);
      List<Scrape> scrapes = watch(kafka, "sampling", share * exactCpus);
      print(
          "The burst took %.2f CPUs exactly. Given %.2f, the node used %.2f."
              .formatted(exactCpus, share * exactCpus, cpusUsed(scrapes, 0)));
      judge(scrapes);
    }
  }

  /**
   * Runs a new node through a burst, and gives its metrics by time from the step.
   *
   * @param cpus its limit, or NaN for an exact node with none
   */
  private List<Scrape> watch(LocalKafka kafka, String name, double cpus) {
    int port = FreePorts.free();
    boolean exact = Double.isNaN(cpus);
    int warmUpS = exact ? WARM_UP_S / 3 : WARM_UP_S;
    Optional<CpuQuota> quota = Optional.empty();
    try (ChildProcess node =
            start(
                kafka,
                name,
                "run",
                "--data-dir=" + folder.resolve("node"),
                exact ? "--exact" : "--cpus=" + cpus,
                "--http-port=" + port);
        ChildProcess generator =
            start(
                kafka,
                name + "-load",
                "generate",
                "--scale=" + scale,
                "--align",
                "--duration=" + (warmUpS + BURST_S + (exact ? 0 : AFTER_S)),
                "--burst-start=" + warmUpS,
                "--burst-length=" + BURST_S)) {
      if (!exact) {
        LockSupport.parkNanos(FREE_TO_WARM_UP.toNanos());
        quota = CpuQuota.impose(node.pid(), cpus);
        print(
            quota.isPresent() ? "The kernel holds the node to its CPU." : "No cgroup can be made.");
      }
      List<Scrape> scrapes = new ArrayList<>();
      while (generator.isAlive() && node.isAlive()) {
        scrapes.add(new Scrape(System.currentTimeMillis() / 1e3, MetricsScraper.scrape(port)));
        LockSupport.parkNanos(POLL.toNanos());
      }
      Matcher step = STEP.matcher(generator.output());
      if (!node.isAlive() || generator.awaitExit(PATIENCE) != 0 || !step.find()) {
        throw new IllegalStateException("The run did not finish. Its logs are in " + folder);
      }
      try (ChildProcess verify = start(kafka, name + "-verify", "verify")) {
        demand(verify.awaitExit(PATIENCE) == 0, "a promise broke");
        print(verify.output());
      }
      double stepS = Long.parseLong(step.group(1)) / 1e3;
      return scrapes.stream()
          .map(scrape -> new Scrape(scrape.timeS() - stepS, scrape.metrics()))
          .filter(scrape -> scrape.timeS() >= -SHOWN_BEFORE_S && scrape.timeS() < BURST_S + AFTER_S)
          .toList();
    } finally {
      quota.ifPresent(CpuQuota::close);
    }
  }

  private static double cpusUsed(List<Scrape> scrapes, double fromS) {
    return scrapes.stream()
        .filter(scrape -> scrape.timeS() >= fromS && scrape.timeS() < BURST_S)
        .mapToDouble(scrape -> scrape.of("cpus_used"))
        .average()
        .orElseThrow();
  }

  private ChildProcess start(LocalKafka kafka, String log, String command, String... options) {
    List<String> line =
        new ArrayList<>(InstallDirectory.weir(command, "--bootstrap=" + kafka.bootstrap()));
    line.addAll(List.of(options));
    return ChildProcess.start(line, folder.resolve(log + ".log"));
  }

  private void judge(List<Scrape> scrapes) {
    double backlogS =
        scrapes.stream().mapToDouble(s -> s.of("backlog_seconds")).max().orElseThrow();
    double late =
        scrapes.get(scrapes.size() - 1).of("results_late_total")
            - scrapes.get(0).of("results_late_total");
    List<Scrape> sampling = scrapes.stream().filter(scrape -> scrape.of("sampling") == 1).toList();
    demand(
        scrapes.stream()
            .filter(scrape -> scrape.timeS() >= BURST_S / 2.0 && scrape.timeS() < BURST_S)
            .allMatch(sampling::contains),
        "the node did not have to shed throughout; lower --share");
    demand(late == 0, "a window was late");
    demand(backlogS < 1, "the node fell a second behind");
    if (!sampling.isEmpty()) {
      List<Scrape> burst =
          scrapes.stream().filter(s -> s.timeS() >= 0 && s.timeS() < BURST_S).toList();
      int unsettled =
          BurstResponseTrace.unsettled(burst.stream().mapToDouble(Scrape::keep).toArray());
      double settledS = unsettled == burst.size() ? BURST_S : burst.get(unsettled).timeS();
      double exactAgainS = sampling.get(sampling.size() - 1).timeS() - BURST_S;
      demand(settledS <= 1, "settling took over a second");
      demand(exactAgainS < TWO_WINDOWS_S, "not exact again within two windows");
      print(
          "Settled %.1f s after the step, and exact again %.1f s after its end; backlog at most %.2f s."
              .formatted(settledS, exactAgainS, backlogS));
    }
    plot("controller-processes.svg", () -> figure(scrapes));
  }

  private Figure figure(List<Scrape> scrapes) {
    Axis time = Axis.linear("time from the step", " s", -SHOWN_BEFORE_S, BURST_S + AFTER_S);
    return new Figure(
        "One real node, from /metrics. ./weir simulate processes --scale "
            + scale
            + " --share "
            + share,
        3,
        List.of(
            new Chart(
                "Input",
                time,
                Axis.linear("thousand events a second", "", 0, 60_000 * scale),
                List.of(line("input", scrapes, "input_rate", 1e-3))),
            new Chart(
                "Budget",
                time,
                Axis.linear("", "%", 0, 100),
                List.of(
                    line("offsets read", scrapes, "block_keep", 100),
                    line("sampling", scrapes, "sampling", 100))),
            new Chart(
                "Backlog",
                time,
                Axis.linear("unread input", " s", 0, 2),
                List.of(
                    line("backlog", scrapes, "backlog_seconds", 1),
                    Series.guide("1 s", new Point(time.min(), 1), new Point(time.max(), 1))))));
  }

  private static Series line(String name, List<Scrape> scrapes, String metric, double scale) {
    return Series.line(
        name, scrapes.stream().map(s -> new Point(s.timeS(), scale * s.of(metric))).toList());
  }
}
