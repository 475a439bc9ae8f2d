package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Brokers whose settings stand in the way of a writer's claim. */
class TransactionSettingsIT {

  @TempDir private Path folder;

  @Test
  void writersFitTheirTransactionsToTheBrokersLimit() throws Exception {
    withBrokerSetting(
        "transaction.max.timeout.ms",
        10_000,
        (site, node) -> {
          site.awaitWindows(windows -> !windows.isEmpty());
          assertThat(node.output()).contains("transaction.max.timeout.ms is under 15000");
        });
  }

  @Test
  void aNodeExitsAndNamesALimitThatIsTooLowForAnyTransaction() throws Exception {
    withBrokerSetting(
        "transaction.max.timeout.ms",
        1000,
        (site, node) -> {
          assertThat(node.awaitExit(Site.PATIENCE)).isEqualTo(1);
          assertThat(node.output()).contains("Raise the brokers' transaction.max.timeout.ms");
        });
  }

  @Test
  void aNodeNamesTheSettingThatNeedsMoreBrokers() throws Exception {
    withBrokerSetting(
        "transaction.state.log.replication.factor",
        3,
        (site, node) ->
            await()
                .atMost(Site.PATIENCE)
                .until(() -> node.output().contains("transaction.state.log.replication.factor=3")));
  }

  private void withBrokerSetting(String name, int value, BiConsumer<Site, ChildProcess> check)
      throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).set(name, value).start();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings())) {
      site.createInput(1, "LogAppendTime");
      check.accept(site, site.startNode("--roles", "reader,merger"));
    }
  }
}
