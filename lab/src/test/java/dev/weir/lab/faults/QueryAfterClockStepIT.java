package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.lab.faults.rig.SkewableHostClock;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker's clock steps back across the boundaries of several windows. */
class QueryAfterClockStepIT {

  @Test
  void aQueryPutsEventsInTheWindowsThatAJobWould(@TempDir Path folder) throws Exception {
    assumeTrue(SkewableHostClock.isPossible(), "libfaketime is not installed");
    try (var job = new WatchedJob(folder, 1, true);
        var producer = job.cluster.kafka().producer(Map.of())) {
      long windowMs = job.send();
      job.broker.clock().shift(-600);
      AtomicLong sent = new AtomicLong(1);
      await()
          .atMost(WatchedJob.PATIENCE)
          .until(() -> sent.incrementAndGet() > 0 && job.send() < windowMs);
      while (sent.getAndIncrement() < 10_000) { // Several blocks, each read by itself.
        var unused = producer.send(new ProducerRecord<>(WatchedJob.INPUT, "{}".getBytes(UTF_8)));
      }
      producer.flush();

      var command =
          InstallDirectory.weir(
              "query",
              "--bootstrap",
              job.cluster.kafka().bootstrap(),
              "--from",
              windowMs - 900_000,
              "--to",
              windowMs + 900_000,
              "--within",
              "10m",
              "SELECT COUNT(*) FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND)");
      try (var query = ChildProcess.start(command, folder.resolve("query.log"))) {
        assertThat(query.awaitExit(WatchedJob.PATIENCE)).as(query::output).isZero();
        assertThat(query.output()).contains("all 10,000 events");
        assertThat(query.output().lines().filter(line -> line.matches("\\d{4}-.*Z,.*")))
            .isNotEmpty()
            .allMatch(row -> Instant.parse(row.split(",", 2)[0]).toEpochMilli() >= windowMs);
      }
    }
  }
}
