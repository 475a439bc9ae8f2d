package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.KafkaSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenewedCertificateIT {
  @TempDir private Path folder;

  @Test
  void aRunningClientSignsInWithTheCertificateThatIsInItsFileNow() throws Exception {
    Path trusted = SharedKafka.selfSignedKeystore("trusted");
    Path own =
        Files.copy(SharedKafka.selfSignedKeystore("untrusted"), folder.resolve("client.p12"));
    String address = "127.0.0.1:" + FreePorts.free();
    Map<String, String> settings = stores(own, trusted);
    settings.put("security.protocol", "SSL");
    try (LocalKafka kafka =
            LocalKafka.in(folder)
                .heap("512m")
                .set("ssl.client.auth", "required")
                .configure(
                    (any, broker) -> {
                      broker.putAll(stores(trusted, trusted));
                      List.of("listeners", "advertised.listeners")
                          .forEach(key -> broker.merge(key, ",SSL://" + address, String::concat));
                    })
                .start();
        Admin admin = new KafkaSettings(address, settings).admin()) {
      var soon = new DescribeClusterOptions().timeoutMs(3000);
      assertThatThrownBy(() -> admin.describeCluster(soon).nodes().get())
          .hasCauseInstanceOf(KafkaException.class);

      Files.copy(trusted, own, StandardCopyOption.REPLACE_EXISTING);
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(() -> admin.describeCluster(soon).nodes().get().size() == kafka.brokers().size());
    }
  }

  private static Map<String, String> stores(Path keys, Path trusted) {
    return new HashMap<>(
        Map.of(
            "ssl.keystore.location",
            keys.toString(),
            "ssl.keystore.password",
            SharedKafka.STORE_PASSWORD,
            "ssl.truststore.location",
            trusted.toString(),
            "ssl.truststore.password",
            SharedKafka.STORE_PASSWORD));
  }
}
