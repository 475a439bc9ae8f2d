package dev.weir.lab.sim.study;

import dev.weir.core.sample.SamplingRecord;
import dev.weir.lab.plot.Axis;
import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Series;
import dev.weir.lab.plot.Series.Point;
import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.cluster.SimulatedCluster.Reading;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.verify.audit.AuditReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.stat.StatUtils;

/**
 * What a fleet of readers did through a burst, sampled ten times a second.
 *
 * <p>A threshold climbs through each window by design, so the keep probability that should settle
 * is that of offsets. It is taken over the second up to each sample.
 *
 * @param unsteadiness how many times the variance of the least steady reader's ranges in the burst
 *     exceeds that of a sample with the same size and a level keep probability
 */
record BurstResponseTrace(
    BurstSchedule bursts, List<List<Reading>> samples, double unsteadiness, AuditReport report) {

  private static final long SAMPLE_MS = 100;

  /** Stands for an exact budget, which is not within 10% of any other. */
  static final double EXACT_KEEP = 2;

  private static final int SAMPLES_PER_SECOND = 10;
  private static final double BAND = 0.1;

  static BurstResponseTrace of(
      SimulationConfig config, int windows, Consumer<SimulatedCluster> atEachSample) {
    SimulatedCluster cluster = new SimulatedCluster(config);
    List<List<Reading>> samples = new ArrayList<>();
    BurstSchedule bursts = config.producers().traffic().bursts();
    double unsteadiness = 1;
    while (cluster.elapsedMs() < windows * SimulatedJobs.WINDOW_MS + 2_000) {
      samples.add(cluster.readers());
      cluster.runUntil(cluster.elapsedMs() + SAMPLE_MS);
      atEachSample.accept(cluster);
      if (cluster.elapsedMs() <= bursts.startMs() + bursts.lengthMs()) {
        var ranges = cluster.witness().sampledRanges();
        unsteadiness =
            ranges.stream().mapToDouble(BurstResponseTrace::unsteadiness).max().orElse(1);
      }
    }
    return new BurstResponseTrace(bursts, samples, unsteadiness, cluster.witness().report(windows));
  }

  AuditReport.Summary summary() {
    return report.queries().get(0);
  }

  /** Windows that were late, or on time only by leaving input out. */
  long windowsMissed() {
    return report.windows().stream()
        .filter(
            w -> w.timing() != AuditReport.Timing.ON_TIME || w.reasons().contains("missing_input"))
        .count();
  }

  /** Of any reader, from the first burst on. */
  double worstLagS() {
    return samples.subList(sampleAt(bursts.startMs()), samples.size()).stream()
        .mapToDouble(BurstResponseTrace::worstLagS)
        .max()
        .orElseThrow();
  }

  static double worstLagS(List<Reading> readers) {
    return readers.stream().mapToDouble(Reading::lagS).max().orElse(0);
  }

  /**
   * How long the slowest reader took to come within 10% of its settled keep probability, and stay
   * there to the burst's end. So any ringing counts as not yet settled.
   */
  double settlingS() {
    return readersInBurst().mapToDouble(BurstResponseTrace::settlingS).max().orElseThrow();
  }

  private static double unsteadiness(List<SamplingRecord.EndOfRange> ranges) {
    double offsets = 0;
    double read = 0;
    double weighted = 0;
    for (SamplingRecord.EndOfRange range : ranges) {
      double length = (double) (range.read() + range.skipped());
      offsets += length;
      read += (double) range.read();
      weighted += length * length / (double) range.read();
    }
    return read * weighted / (offsets * offsets);
  }

  private static double blockKeep(Reading before, Reading after) {
    long events = after.stats().events() - before.stats().events();
    return events == 0 ? 1 : (double) (after.stats().opened() - before.stats().opened()) / events;
  }

  private Stream<List<Reading>> readersInBurst() {
    return readersIn(samples.subList(sampleAt(bursts.startMs()), sampleAt(endMs())));
  }

  private static Stream<List<Reading>> readersIn(List<List<Reading>> some) {
    return IntStream.range(0, some.get(0).size())
        .mapToObj(reader -> some.stream().map(sample -> sample.get(reader)).toList());
  }

  private static double settlingS(List<Reading> readings) {
    double[] keeps = new double[readings.size()];
    for (int s = 0; s < keeps.length; s++) {
      Reading now = readings.get(s);
      double kept = blockKeep(readings.get(Math.max(0, s - SAMPLES_PER_SECOND)), now);
      keeps[s] = isExact(now) ? EXACT_KEEP : now.stats().skips() ? kept : 1;
    }
    return unsettled(keeps) * SAMPLE_MS / 1e3;
  }

  /** How many of these come before they stay within 10% of their second half's median. */
  static int unsettled(double[] keeps) {
    double settled = StatUtils.percentile(keeps, keeps.length / 2, (keeps.length + 1) / 2, 50);
    int from = keeps.length;
    while (from > 0 && Math.abs(keeps[from - 1] / settled - 1) <= BAND) {
      from--;
    }
    return from;
  }

  /** How many times the most restless reader went from exact to sampling. */
  long mostSwitches() {
    List<List<Reading>> later = samples.subList(sampleAt(bursts.startMs()), samples.size());
    return IntStream.range(0, later.get(0).size())
        .mapToLong(
            r ->
                IntStream.range(1, later.size())
                    .filter(s -> isExact(later.get(s - 1).get(r)) && !isExact(later.get(s).get(r)))
                    .count())
        .max()
        .orElseThrow();
  }

  /** Of the windows that end after the burst does, how many were not exact. */
  long windowsUntilExact() {
    return report.windows().stream()
        .filter(w -> w.windowStart() - SimulatedJobs.START_MS + SimulatedJobs.WINDOW_MS > endMs())
        .filter(w -> w.eventsDecoded() < w.events())
        .count();
  }

  /** The fleet's mean keep probability, and its worst lag. */
  List<Chart> charts(String title) {
    Axis time = Axis.linear("time", " s", 10, (samples.size() - 1) * SAMPLE_MS / 1e3);
    return List.of(
        new Chart(
            title,
            time,
            Axis.linear("mean over readers", "%", 0, 100),
            List.of(
                line("offsets read", 100, this::meanBlockKeep),
                line("readers sampling", 100, s -> mean(s, r -> isExact(r) ? 0 : 1)))),
        new Chart(
            "",
            time,
            Axis.linear("lag of the worst reader", " s", 0, Math.max(2, Math.ceil(worstLagS()))),
            List.of(
                line("lag", 1, s -> worstLagS(samples.get(s))),
                Series.guide("1 s", new Point(time.min(), 1), new Point(time.max(), 1)))));
  }

  private Series line(String name, double scale, IntToDoubleFunction ofSample) {
    return Series.line(
        name,
        IntStream.range(sampleAt(SimulatedJobs.WINDOW_MS), samples.size())
            .mapToObj(s -> new Point(s * SAMPLE_MS / 1e3, scale * ofSample.applyAsDouble(s)))
            .toList());
  }

  private double mean(int sample, ToDoubleFunction<Reading> value) {
    return samples.get(sample).stream().mapToDouble(value).average().orElseThrow();
  }

  private double meanBlockKeep(int sample) {
    List<Reading> before = samples.get(sample - SAMPLES_PER_SECOND);
    return IntStream.range(0, before.size())
        .mapToDouble(r -> blockKeep(before.get(r), samples.get(sample).get(r)))
        .average()
        .orElseThrow();
  }

  private static boolean isExact(Reading reader) {
    return reader.stats().decodesAll();
  }

  private long endMs() {
    return bursts.startMs() + bursts.lengthMs();
  }

  private static int sampleAt(long elapsedMs) {
    return (int) (elapsedMs / SAMPLE_MS);
  }
}
