package dev.weir.lab.e2e;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.query.JobFile;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryTimeLimitIT {
  @Test
  void aQueryThatIsStuckEndsWhenItsTimeIsUp(@TempDir Path folder) throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings())) {
      site.createInput(1, "LogAppendTime");
      Path log = kafka.broker(0).dataDir().resolve(site.input() + "-0/" + "0".repeat(20) + ".log");
      try (var producer = Impressions.producer(Map.of("bootstrap.servers", kafka.bootstrap()))) {
        new Impressions(site.input()).send(producer, 100, 1);
        long secondBatch = Files.size(log);
        new Impressions(site.input()).send(producer, 100, 1);
        try (var file = new RandomAccessFile(log.toFile(), "rw")) {
          file.seek(secondBatch);
          file.write(new byte[60]);
        }
      }
      MistakesIT.assertExplained(query(site), "could not be read in time");

      kafka.broker(0).kill();
      MistakesIT.assertExplained(query(site), "could not be read in time");
    }
  }

  private static ChildProcess query(Site site) {
    long nowMs = System.currentTimeMillis() / 1000 * 1000;
    List<Object> options =
        new ArrayList<>(List.of("--job", site.write("asked.yaml", site.jobText())));
    options.addAll(List.of("--from", nowMs - 600_000, "--to", nowMs + 1000, "--within", "3s"));
    options.add("SELECT COUNT(*) FROM " + site.input());
    return site.start("query", options.toArray());
  }
}
