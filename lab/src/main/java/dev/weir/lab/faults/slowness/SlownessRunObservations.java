package dev.weir.lab.faults.slowness;

import dev.weir.lab.firehose.KeyPartitioning;
import dev.weir.lab.firehose.WindowReport;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All that one run saw, as it is saved for pooling with others.
 *
 * @param peakRate the events a second that the pumps were told to send
 * @param exactCores what the readers used to be exact at that rate; 0 if there was no ladder
 * @param kafkaCores how busy they were. If they had no time to spare, the rig itself was slow.
 * @param problems crashes, nodes that did not come back, and the judge's stray findings
 */
record SlownessRunObservations(
    long seed,
    KeyPartitioning keys,
    double peakRate,
    double exactCores,
    CpuCoreTicks.Use readerCores,
    CpuCoreTicks.Use kafkaCores,
    List<DisturbanceEpisode> episodes,
    List<WindowReport> windows,
    List<String> problems) {

  /** The episodes of an experiment that fired. */
  Stream<DisturbanceEpisode> fired(ExperimentKind experiment) {
    return episodes.stream().filter(e -> e.fired() && e.kind().experiment == experiment);
  }

  List<WindowReport> windows(Predicate<WindowReport> test) {
    return windows.stream().filter(test).toList();
  }

  /** Whether nothing was done to the cluster in a window's time. */
  boolean isQuiet(WindowReport window) {
    return episodes.stream().noneMatch(episode -> episode.touches(window));
  }
}
