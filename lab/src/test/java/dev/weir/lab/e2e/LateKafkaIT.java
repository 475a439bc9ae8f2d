package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateKafkaIT {

  private final int port = FreePorts.free();

  @TempDir private Path folder;

  @Test
  void aNodeThatStartsBeforeKafkaWaitsAndSaysWhatFor() throws Exception {
    try (Site site = new Site(folder);
        LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).build()) {
      site.connectWith("--bootstrap", kafka.bootstrap());
      ChildProcess node = site.startNodeOn(port);

      awaitExcuse("waiting for a Kafka broker");
      assertThat(node.output()).contains(kafka.bootstrap(), "--bootstrap").doesNotContain("\tat ");

      kafka.brokers().get(0).start();
      awaitExcuse("waiting for the input topic " + site.input());
    }
  }

  @Test
  void aMergerIsNotReadyWhileKafkaIsFrozen() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "2s", JobFile.defaultText(), kafka.settings())) {
      site.createInput(1, "LogAppendTime");
      site.startNodeOn(port, "--roles", "reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());

      kafka.brokers().get(0).process().signal("STOP");
      try {
        awaitExcuse("a result is overdue");
      } finally {
        kafka.brokers().get(0).process().signal("CONT");
      }

      await().atMost(Site.PATIENCE).until(() -> readiness().statusCode() == 200);
    }
  }

  private void awaitExcuse(String words) {
    await()
        .atMost(Site.PATIENCE)
        .ignoreException(ConnectException.class)
        .until(this::readiness, reply -> reply.statusCode() == 503 && reply.body().contains(words));
  }

  private HttpResponse<String> readiness() throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/readyz"));
    return HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
