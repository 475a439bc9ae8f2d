package dev.weir.lab.firehose;

import dev.weir.core.job.SetupException;
import dev.weir.tools.generate.InputTopicSpec;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Option;

/** The load. All three commands take all of these, so that one line of flags serves for each. */
final class LoadOptions {

  /** Churn, and those that do not depend on when an event is sent, or where. */
  private static final Set<Scenario> POSSIBLE =
      EnumSet.of(
          Scenario.REFERENCE,
          Scenario.ZIPF,
          Scenario.CHURN,
          Scenario.HEAVY_TAIL,
          Scenario.MOSTLY_ZERO,
          Scenario.RARE_DEAR,
          Scenario.TWO_PRICES,
          Scenario.USER_KEYS,
          Scenario.MIXED_KEYS,
          Scenario.BROKEN,
          Scenario.BROKEN_DEAR,
          Scenario.DECOYS,
          Scenario.ESCAPES);

  @Option(names = "--topic", description = "Default: ${DEFAULT-VALUE}.")
  String topic = "impressions";

  @Option(names = "--partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int partitions = 400;

  @Option(names = "--replicas", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int replicas = 1;

  @Option(
      names = "--keep-mb",
      paramLabel = "MB",
      description = "Of each partition; 0 for no limit. Default: ${DEFAULT-VALUE}.")
  private long keepMb = 512;

  @Option(names = "--keep-seconds", paramLabel = "N", description = "Default: as the brokers do.")
  private long keepSeconds;

  @Option(
      names = "--rate",
      paramLabel = "EVENTS",
      description = "A second outside bursts, over all pumps. Default: 8000000.")
  double rate = 8_000_000;

  @Option(names = "--factor", paramLabel = "TIMES", description = "A burst's multiple. Default: 5.")
  double factor = 5;

  @Option(
      names = "--calm",
      paramLabel = "SECONDS",
      description = "Before each burst. Default: ${DEFAULT-VALUE}.")
  long calm = 45;

  @Option(names = "--burst", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  long burst = 60;

  @Option(
      names = "--rehearsal",
      paramLabel = "SECONDS",
      description =
          "A burst this long, a third of the way to the first real one, for the compilers.")
  long rehearsal;

  @Option(names = "--cycles", paramLabel = "N", description = "Of calm and burst. Default: 1.")
  int cycles = 1;

  @Option(
      names = "--tail",
      paramLabel = "SECONDS",
      description = "Calm after the last burst. Default: ${DEFAULT-VALUE}.")
  long tail = 20;

  @Option(names = "--campaigns", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int campaigns = 820;

  @Option(names = "--keys", description = "One of: ${COMPLETION-CANDIDATES}. Default: spread.")
  KeyPartitioning keys = KeyPartitioning.SPREAD;

  @Option(
      names = "--run",
      paramLabel = "EVENTS",
      description = "So many consecutive events are of one group. Default: ${DEFAULT-VALUE}.")
  int run = 1;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      description =
          "As for generate: zipf, with churn or not, and those that change only prices, keys or values.")
  private Set<Scenario> scenarios = EnumSet.of(Scenario.REFERENCE);

  @Option(
      names = "--values",
      paramLabel = "FORMAT",
      description = "One of: ${COMPLETION-CANDIDATES}. Default: json.")
  ValueFormat values = ValueFormat.JSON;

  @Option(names = "--compression", paramLabel = "CODEC", description = "Default: lz4.")
  String compression = "lz4";

  @Option(names = "--batch", paramLabel = "EVENTS", description = "Default: ${DEFAULT-VALUE}.")
  int batch = 500;

  @Option(
      names = "--pool",
      paramLabel = "BATCHES",
      description = "For each pump. Default: ${DEFAULT-VALUE}.")
  int pool = 2000;

  @Option(names = "--seed", description = "For events and their times. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--pumps",
      paramLabel = "N",
      description = "How many the judge is to hear from. Default: ${DEFAULT-VALUE}.")
  int pumps = 1;

  void check() {
    if (!DoubleStream.of(partitions, replicas, rate, factor, campaigns, run, batch, pool, pumps)
            .allMatch(number -> number > 0)
        || LongStream.of(calm, burst, cycles, tail, rehearsal).anyMatch(number -> number < 0)
        || calm + burst == 0) {
      throw new SetupException("Counts and rates must be above 0, and no time may be negative.");
    }
    if (churns() && !scenarios.contains(Scenario.ZIPF)) {
      throw new SetupException(
          "A pool of batches has churn only with zipf. Use --scenario zipf,churn.");
    }
    if (values != ValueFormat.JSON && !scenarios.equals(EnumSet.of(Scenario.REFERENCE))) {
      throw new SetupException("Only --values json can have a --scenario.");
    }
    if (!List.of("none", "gzip", "snappy", "lz4", "zstd").contains(compression)) {
      throw new SetupException("--compression is one of none, gzip, snappy, lz4 and zstd.");
    }
    if (!POSSIBLE.containsAll(scenarios)) {
      throw new SetupException("A pool of batches can have only these scenarios: " + POSSIBLE);
    }
  }

  boolean churns() {
    return scenarios.contains(Scenario.CHURN);
  }

  InputTopicSpec input() {
    return new InputTopicSpec(
        topic, partitions, 1000 * keepSeconds, (keepMb << 20) * partitions, replicas);
  }

  /** How many of a sample of the events go to each partition. */
  long[] partitionLoads() {
    long[] loads = new long[partitions];
    Arrays.fill(loads, 1);
    Traffic traffic = traffic();
    GeneratedAdEvent event = new GeneratedAdEvent();
    for (long number = 0; keys == KeyPartitioning.HASHED && number < 1_000_000; number++) {
      traffic.describe(number, number, 0, event);
      loads[event.partition()]++;
    }
    return loads;
  }

  InputTopicSpec truth() {
    return new InputTopicSpec(AckedWindowSums.topicFor(topic), 1, 0, 0, replicas);
  }

  Traffic traffic() {
    Set<Scenario> all = EnumSet.of(keys.scenario());
    all.addAll(scenarios);
    BaseLoad load = BaseLoad.reference(1).withCampaigns(campaigns).withPartitions(partitions);
    return new Traffic(load, BurstSchedule.NONE, all, seed);
  }

  long lengthMs() {
    return 1000 * ((calm + burst) * cycles + tail);
  }

  /** Events a second over all pumps, so long after the start. */
  double rateAt(double elapsedMs) {
    double seconds = elapsedMs / 1000;
    double cycle = (double) (calm + burst);
    boolean bursts = seconds < cycle * cycles && seconds % cycle >= calm;
    boolean rehearses = seconds >= calm / 3.0 && seconds - calm / 3.0 < rehearsal;
    return bursts || rehearses ? rate * factor : rate;
  }
}
