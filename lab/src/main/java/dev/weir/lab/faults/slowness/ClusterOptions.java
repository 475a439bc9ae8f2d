package dev.weir.lab.faults.slowness;

import dev.weir.core.job.SetupException;
import dev.weir.lab.bench.CoreSet;
import dev.weir.lab.firehose.KeyPartitioning;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The size of the cluster and of its load. */
final class ClusterOptions {

  /** A burst's multiple of the calm rate. */
  static final int FACTOR = 5;

  private static final int READERS = 4;
  private static final int MERGERS = 2;

  /** With fewer cores than this left over, Kafka also uses the mergers', which are mostly idle. */
  private static final int FEWEST_KAFKA_CORES = 4;

  /** Where each process may run. There is a reader or a merger for each of their cores. */
  record Seating(CoreSet readers, CoreSet mergers, CoreSet kafka) {

    Seating withReaders(int count) {
      return new Seating(readers.first(count), mergers, kafka);
    }

    /** The core of the node with a number. Readers come first. */
    CoreSet ofNode(int number) {
      return number < readers.count()
          ? readers.skip(number).first(1)
          : mergers.skip(number - readers.count()).first(1);
    }
  }

  @Option(names = "--seed", description = "For the faults and the traffic. Default: 1.")
  long seed = 1;

  @Option(names = "--keys", description = "One of: ${COMPLETION-CANDIDATES}. Default: spread.")
  KeyPartitioning keys = KeyPartitioning.SPREAD;

  @Option(
      names = "--peak",
      paramLabel = "EVENTS",
      description = "A second, in the burst. Default: 2500000, which four cores of Kafka carry.")
  double peakRate = 2_500_000;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int partitions = 80;

  @Option(names = "--campaigns", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int campaigns = 820;

  @Option(names = "--batch", paramLabel = "EVENTS", description = "Default: ${DEFAULT-VALUE}.")
  int batch = 500;

  @Option(names = "--shards", paramLabel = "N", description = "Default: as the job chooses.")
  Integer shards;

  @Option(names = "--brokers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int brokers = 2;

  @Option(
      names = "--reader-cores",
      paramLabel = "LIST",
      description = "Such as 0-3. A reader runs on each. Default: the first four.")
  private String readerCores;

  @Option(
      names = "--reader-cpus",
      paramLabel = "SHARE",
      description = "Of its core, for a machine whose Kafka cannot fill whole ones. Default: 1.")
  double readerCpus = 1;

  @Option(
      names = "--merger-cores",
      paramLabel = "LIST",
      description = "A merger runs on each. Default: the next two.")
  private String mergerCores;

  @Option(
      names = "--kafka-cores",
      paramLabel = "LIST",
      description =
          "For brokers, pumps and the judge. Default: the rest, with the mergers' if that is under four.")
  private String kafkaCores;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "At peak, before the first experiment. Default: ${DEFAULT-VALUE}.")
  long warmUpSeconds = 30;

  @Option(
      names = "--keep-seconds",
      paramLabel = "N",
      description = "For how long brokers keep the input. Default: ${DEFAULT-VALUE}.")
  long keepSeconds = 20;

  @Option(
      names = "--log-dir",
      paramLabel = "DIR",
      description = "Where Kafka's log goes while the run lasts. Default: ${DEFAULT-VALUE}.")
  Path logDir = Path.of("/dev/shm");

  Seating seating() {
    CoreSet free = CoreSet.allowed();
    CoreSet readers = readerCores != null ? CoreSet.parse(readerCores) : take(READERS, free);
    free = without(free, readers);
    CoreSet mergers = mergerCores != null ? CoreSet.parse(mergerCores) : take(MERGERS, free);
    free = without(free, mergers);
    if (free.count() < FEWEST_KAFKA_CORES) {
      free = new CoreSet(Stream.concat(mergers.ids().stream(), free.ids().stream()).toList());
    }
    CoreSet kafka = kafkaCores != null ? CoreSet.parse(kafkaCores) : free;
    for (CoreSet others : List.of(mergers, kafka)) {
      if (!Collections.disjoint(readers.ids(), others.ids())) {
        throw new SetupException("Readers need whole cores. Give no other process any of theirs.");
      }
    }
    return new Seating(readers, mergers, kafka);
  }

  private static CoreSet take(int count, CoreSet free) {
    if (free.count() < count) {
      throw new SetupException("This needs eight cores, or --reader-cores and --merger-cores.");
    }
    return free.first(count);
  }

  private static CoreSet without(CoreSet all, CoreSet taken) {
    return new CoreSet(all.ids().stream().filter(id -> !taken.ids().contains(id)).toList());
  }
}
