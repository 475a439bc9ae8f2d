package dev.weir.lab.faults.slowness;

import static dev.weir.lab.firehose.WindowReport.DEADLINE_MS;
import static dev.weir.lab.firehose.WindowReport.WINDOW_MS;

import dev.weir.core.job.SetupException;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.lab.firehose.WindowReport;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;

/** Runs one load on fewer and fewer one-core readers. */
final class ShrinkingClusterExperiment {

  /** The ends of the ladder, as shares of the CPU that exact answers need. */
  static final double LOWEST = 0.25;

  static final double HIGHEST = 2;

  private static final int WINDOWS_PER_RUNG = 4;
  private static final long MEASURING_MS = 2 * WINDOW_MS;

  private final OverloadedCluster cluster;
  private final long warmUpMs;

  ShrinkingClusterExperiment(OverloadedCluster cluster, long warmUpMs) {
    this.cluster = cluster;
    this.warmUpMs = warmUpMs;
  }

  /** How many readers each rung has, from the top. The ends are rounded outwards. */
  static List<Integer> rungs(double exactCores, int mostReaders) {
    return DoubleStream.of(
            Math.ceil(HIGHEST * exactCores),
            Math.rint(1.4 * exactCores),
            Math.rint(exactCores),
            Math.rint(0.7 * exactCores),
            Math.rint(0.5 * exactCores),
            Math.rint(0.35 * exactCores),
            Math.floor(LOWEST * exactCores))
        .mapToObj(cores -> (int) Math.max(1, Math.min(mostReaders, cores)))
        .distinct()
        .toList();
  }

  /** The cores that all the readers use with {@code --exact}. They are then started as usual. */
  double measureExactCores() {
    restartReaders(true);
    long fromMs = System.currentTimeMillis();
    Duration before = readersCpu();
    Wait.millis(MEASURING_MS);
    long toMs = System.currentTimeMillis();
    double cores = (double) readersCpu().minus(before).toMillis() / (double) (toMs - fromMs);
    cluster.awaitReports(toMs);
    if (!cluster.reports().stream()
        .filter(r -> r.endMs() > fromMs)
        .allMatch(WindowReport::onTime)) {
      throw new SetupException(
          "With --exact the readers were late, so their need is unknown. Lower --peak, or add cores.");
    }
    restartReaders(false);
    return cores;
  }

  /** Half at a time, so that the others keep the job going. */
  private void restartReaders(boolean exact) {
    cluster.startReadersExact(exact);
    List<FaultableHost> all = cluster.readers();
    int half = all.size() / 2;
    for (List<FaultableHost> some : List.of(all.subList(0, half), all.subList(half, all.size()))) {
      some.parallelStream().forEach(FaultableHost::stop);
      some.forEach(FaultableHost::start);
      cluster.awaitBack(some, System.currentTimeMillis());
    }
    Wait.millis(warmUpMs);
  }

  private Duration readersCpu() {
    return cluster.readers().stream()
        .map(FaultableHost::cpuTime)
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** Stops readers rung by rung. Each rung is measured from the second window that starts on it. */
  void descend(double exactCores, Consumer<DisturbanceEpisode> log) {
    List<FaultableHost> all = cluster.readers();
    for (int readers : rungs(exactCores, all.size())) {
      all.stream().skip(readers).filter(FaultableHost::isAlive).toList().parallelStream()
          .forEach(FaultableHost::stop);
      cluster.awaitBack(all.subList(0, readers), System.currentTimeMillis());
      long startMs = DisturbanceInjector.afterQuietWindow() - DEADLINE_MS;
      long endMs = startMs + WINDOWS_PER_RUNG * WINDOW_MS + DEADLINE_MS;
      Wait.untilTime(endMs);
      long running = all.stream().filter(FaultableHost::isAlive).count();
      String evidence =
          String.format(
              Locale.ROOT, "%d readers, %.2f of exact's need", running, running / exactCores);
      log.accept(
          new DisturbanceEpisode(
              DisturbanceEpisode.Kind.RUNG, startMs, endMs, running == readers, evidence, readers));
    }
  }
}
