package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.gateway.health.Trouble;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FetchQuotaIT {

  private static final double QUOTA_BYTES_PER_SECOND = 300_000;

  @ParameterizedTest
  @ValueSource(strings = {"LogAppendTime", "CreateTime"})
  void aNodeLearnsAQuotaNamesItAndShedsToFit(String timestampType, @TempDir Path folder)
      throws Exception {
    try (Site site = new Site(folder, "8s");
        Admin admin = site.kafka().admin()) {
      ChildProcess node = learnAQuota(site, admin, timestampType, "batch.size=16384");
      long learntMs = System.currentTimeMillis();
      site.awaitWindows(
          windows ->
              windows.size() >= 5
                  && windows.subList(windows.size() - 5, windows.size()).stream()
                      .allMatch(window -> window.windowStart() > learntMs && isShedInTime(window)));

      assertThat(node.output()).contains("paces its fetches");
      assertThat(site.status().nodes().get(0).fetchQuotas().values())
          .singleElement()
          .satisfies(learnt -> assertThat(learnt / QUOTA_BYTES_PER_SECOND).isBetween(0.3, 1.3));
    }
  }

  @Test
  void aNewNodeHearsOfTheQuotaWhileItWarmsUpAndExpectsHalf(@TempDir Path folder) throws Exception {
    try (Site site = new Site(folder, "8s");
        Admin admin = site.kafka().admin()) {
      ChildProcess first = learnAQuota(site, admin, "LogAppendTime", "batch.size=16384");
      String broker = site.status().nodes().get(0).fetchQuotas().keySet().iterator().next();
      await().atMost(Site.PATIENCE).until(() -> first.output().contains("The node is warm"));

      ChildProcess second = startNode(site);

      var line = Pattern.compile(Pattern.quote(broker) + ", this node expects (\\d+) bytes/s");
      Matcher expected =
          await().atMost(Site.PATIENCE).until(() -> line.matcher(second.output()), Matcher::find);
      assertThat(Long.parseLong(expected.group(1)) / QUOTA_BYTES_PER_SECOND)
          .isStrictlyBetween(0.0, 0.65);
    }
  }

  /** The quota allows each partition under four of the generator's batches in a window. */
  @Test
  @ExpectedToFail(
      value = "Known issue: QUOTA-1, a quota of only a few batches a window cannot be shed to",
      withExceptions = AssertionError.class)
  void soDoesOneWhoseInputHasLargeBatches(@TempDir Path folder) throws Exception {
    try (Site site = new Site(folder, "8s");
        Admin admin = site.kafka().admin()) {
      var unused = learnAQuota(site, admin, "LogAppendTime", "");

      // A few in a row can be in time by luck.
      var windows = site.awaitWindowsPast(System.currentTimeMillis() + 17 * Site.WINDOW_MS);

      assertThat(windows.subList(windows.size() - 15, windows.size()))
          .allMatch(FetchQuotaIT::isShedInTime);
    }
  }

  private static ChildProcess learnAQuota(
      Site site, Admin admin, String timestampType, String producerSettings) throws Exception {
    site.createInput(2, timestampType);
    var readers = new ClientQuotaEntity(Map.of("client-id", site.input() + "-fetch"));
    var limit = new ClientQuotaAlteration.Op("consumer_byte_rate", QUOTA_BYTES_PER_SECOND);
    admin
        .alterClientQuotas(List.of(new ClientQuotaAlteration(readers, List.of(limit))))
        .all()
        .get();
    ChildProcess node = startNode(site);
    site.awaitWindowsPast(0);
    site.start(
        "generate",
        "--kafka-config=" + site.write("producer.properties", producerSettings),
        "--topic=" + site.input(),
        "--scenario=steady",
        "--campaigns=5",
        "--rate=15000",
        "--duration=0",
        "--max-lag=120");

    await()
        .atMost(Site.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(site.status().troubles())
                    .extracting(Trouble::subject)
                    .contains("fetch quota"));
    return node;
  }

  private static ChildProcess startNode(Site site) throws Exception {
    Path client = site.write("client.properties", "client.id=" + site.input());
    return site.startNode("--roles", "reader,merger", "--kafka-config", client);
  }

  private static boolean isShedInTime(WindowSummary window) {
    return !window.late()
        && !window.reasons().contains("missing_input")
        && window.eventsDecoded() < window.events();
  }
}
