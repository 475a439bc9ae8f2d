package dev.weir.lab.bench;

import dev.weir.cli.local.CleanupOnExit;
import dev.weir.cli.local.LocalKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A pinned broker that keeps every event while a trial lasts, and none afterwards. */
final class TrialBroker implements AutoCloseable {

  private final Path log;
  private final CleanupOnExit cleanUp;
  private final LocalKafka kafka;

  TrialBroker(Path folder, CoreSet cores) throws IOException {
    this(folder, cores, builder -> builder);
  }

  TrialBroker(Path folder, CoreSet cores, UnaryOperator<LocalKafka.Builder> change)
      throws IOException {
    log = Files.createDirectories(folder.resolve("kafka"));
    cleanUp = CleanupOnExit.of("sleep 1; rm -rf \"$1\"", log.toString());
    kafka =
        change
            .apply(
                LocalKafka.in(log)
                    .prefix(id -> cores.pin(List.of()))
                    .jvmFlag(CpuTime.KEEP_COMPILERS)
                    .set("log.retention.bytes", -1))
            .start();
  }

  LocalKafka kafka() {
    return kafka;
  }

  @Override
  public void close() throws IOException {
    kafka.close();
    try (Stream<Path> files = Files.walk(log)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
    cleanUp.revoke();
  }
}
