package dev.weir.lab.bench;

import dev.weir.cli.local.Broker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;

/** What producers and the broker have spent. A tap moves work here, and is charged for it. */
record Upstream(double producerSeconds, double brokerSeconds, long inputBytes, long digestBytes) {

  /** The totals so far. The JIT is left out, as the measured generator is only a minute old. */
  static Upstream read(long generatorPid, Broker broker) throws IOException {
    Path log = broker.dataDir();
    return new Upstream(
        seconds(generatorPid),
        seconds(broker.pid()),
        bytes(log, Trial.INPUT),
        bytes(log, ".digests"));
  }

  Upstream minus(Upstream earlier) {
    return new Upstream(
        producerSeconds - earlier.producerSeconds,
        brokerSeconds - earlier.brokerSeconds,
        inputBytes - earlier.inputBytes,
        digestBytes - earlier.digestBytes);
  }

  /** What digests added to the bytes of the input. */
  double digestShare() {
    return (double) digestBytes / (double) inputBytes;
  }

  String describe(long events) {
    return String.format(
        Locale.ROOT,
        "Producers took %.0f ns an event and the broker %.0f. Digests added %.1f%% to the log.",
        1e9 * producerSeconds / (double) events,
        1e9 * brokerSeconds / (double) events,
        100 * digestShare());
  }

  private static double seconds(long pid) {
    CpuTime time = new CpuTime.Meter(pid).read();
    return time.seconds() - time.compilerSeconds();
  }

  private static long bytes(Path log, String topicEnding) throws IOException {
    try (Stream<Path> partitions = Files.list(log)) {
      return partitions
          .filter(folder -> folder.toString().replaceAll("-\\d+$", "").endsWith(topicEnding))
          .flatMap(
              folder -> Stream.of(folder.toFile().listFiles((in, name) -> name.endsWith(".log"))))
          .mapToLong(File::length)
          .sum();
    }
  }
}
