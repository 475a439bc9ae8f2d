package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.engine.job.JobManifest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job on a broker with ACLs, whose user has only what {@code weir topics} prints. */
class LockedDownKafkaIT {
  private static final String JOB =
      """
      topic: impressions
      fields: {campaign_id: {type: text}, cost: {type: integer, min: 0, max: 100}}
      tables:
        campaigns: {topic: campaigns, columns: {campaign_id: {type: text}, daily: {type: integer}}}
      budgets:
        daily: {query: pacing, measure: spend, table: campaigns, by: campaign_id, limit: daily, period: day, notify_at: [100%]}
      queries:
        pacing:
          target: 1%
          deadline: 2s
          sql: >
            SELECT campaign_id, SUM(cost) AS spend FROM impressions
            GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id
      """;

  @TempDir private Path folder;
  private long spent;

  @Test
  void itNamesAllThatItLacksAndThenRunsAndChangesWithNoNewTopic() throws Exception {
    try (Kafka3Broker broker = new Kafka3Broker(folder);
        Site site = new Site(folder, "30s", JOB, broker.asAdministrator());
        Admin admin = site.kafka().admin()) {
      List<String> script = scriptFor(site, broker, admin);

      ChildProcess refused = site.startNode();
      assertThat(refused.awaitExit(Site.PATIENCE)).isOne();
      for (String line : script) {
        assertThat(refused.output())
            .contains(line.replaceAll(".*?( --(topic|group|transactional-id) \\S+ ).*", "$1"));
        run(admin, List.of(line.split(" ")));
      }
      await()
          .atMost(Site.PATIENCE)
          .until(() -> admin.listTopics().names().get().contains(site.topics().alerts()));
      Set<String> made = admin.listTopics().names().get();

      send(site, "campaigns", "{\"campaign_id\":\"c\",\"daily\":5}");
      ChildProcess node = site.startNode();
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      spend(site);
      String composed = "), campaign_id HAVING COUNT(*) > 0";
      for (String next :
          List.of(
              site.jobText().replace("1%\n", "2%\n"),
              site.jobText().replace("queries:\n", "queries:\n" + secondQuery(site, composed)))) {
        Site.succeed(site.start("apply", "--job", site.write("next.yaml", next)));
        spend(site);
      }
      long changedMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
      await().atMost(Site.PATIENCE).until(() -> spend(site) > changedMs);
      site.awaitWindowsPast(System.currentTimeMillis());
      assertThat(node.output()).doesNotContain("ERROR", "uthoriz", "is lost, damaged or behind");
      node.kill();
      spend(site);
      node = site.startNode();
      long toMs = (spend(site) / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
      site.awaitWindowsPast(toMs);

      assertThat(site.results(site.topics().results()))
          .filteredOn(record -> !record.isRow())
          .map(record -> record.query() + record.windowStart())
          .doesNotHaveDuplicates();
      assertThat(site.run("bill", "--query", "pacing", "--from", fromMs, "--to", toMs))
          .contains("\"c\"," + spent);
      site.verify();
      awaitAlert(site, admin);
      ChildProcess export =
          site.start(
              "export", "--namespace", site.topics().namespace(), "--query=pacing", "--step=1h");
      String lacking = "may not create topic %s.rows.".formatted(site.topics().namespace());
      await().atMost(Site.PATIENCE).until(() -> export.output().contains(lacking));
      ChildProcess doctor = site.start("doctor", "--namespace", site.topics().namespace());
      doctor.awaitExit(Site.PATIENCE); // It may not read the brokers' settings.
      assertThat(doctor.output())
          .containsPattern("A write takes \\d+ ms, which allows a deadline of \\d+s");
      assertThat(node.output()).doesNotContain("ERROR", "uthoriz", "is lost, damaged or behind");
      assertThat(admin.listTopics().names().get()).isEqualTo(made);
    }
  }

  @Test
  void aBudgetAlertsThoughTheTopicForItsTablesHistoryIsRefused() throws Exception {
    try (Kafka3Broker broker = new Kafka3Broker(folder);
        Site site = new Site(folder, "30s", JOB, broker.asAdministrator());
        Admin admin = site.kafka().admin()) {
      for (String line : scriptFor(site, broker, admin)) {
        if (!line.contains(".table-budget-")) {
          run(admin, List.of(line.split(" ")));
        }
      }
      send(site, "campaigns", "{\"campaign_id\":\"c\",\"daily\":5000}");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      spend(site);

      send(site, "campaigns", "{\"campaign_id\":\"c\",\"daily\":5}");

      awaitAlert(site, admin);
      await().atMost(Site.PATIENCE).until(() -> node.output().contains(".table-budget-"));

      node.stop(Site.PATIENCE);
      var campaigns = new ConfigResource(ConfigResource.Type.TOPIC, "campaigns");
      var expiry =
          new AlterConfigOp(new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(campaigns, List.of(expiry))).all().get();
      var expired = Map.of(new TopicPartition("campaigns", 0), RecordsToDelete.beforeOffset(2));
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(() -> admin.deleteRecords(expired).all().get());
      site.startNode();

      await()
          .atMost(Site.PATIENCE)
          .until(() -> site.status().lines().toString().contains("may lack rows"));
    }
  }

  /** Makes the topics that the job reads, and gives the commands for the rest. */
  private List<String> scriptFor(Site site, Kafka3Broker broker, Admin admin) throws Exception {
    site.createInput(2, "LogAppendTime");
    admin
        .createTopics(
            List.of(
                new NewTopic("campaigns", 1, (short) 1)
                    .configs(
                        Map.of(
                            "cleanup.policy",
                            "compact",
                            "message.timestamp.type",
                            "LogAppendTime"))))
        .all()
        .get();
    Path login = site.write("client", Kafka3Broker.CLIENT_PROPERTIES);
    site.connectWith("--bootstrap", broker.guardedBootstrap(), "--kafka-config", login);
    return Site.succeed(site.launch("topics", "--job", folder.resolve("job.yaml")))
        .lines()
        .filter(line -> line.startsWith("kafka-"))
        .toList();
  }

  private static void awaitAlert(Site site, Admin admin) {
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                admin
                        .listOffsets(
                            Map.of(
                                new TopicPartition(site.topics().alerts(), 0), OffsetSpec.latest()))
                        .all()
                        .get()
                        .values()
                        .iterator()
                        .next()
                        .offset()
                    > 0);
  }

  private static String secondQuery(Site site, String end) {
    return "  busy: {deadline: 30s, sql: \"SELECT campaign_id, COUNT(*) AS n FROM %s GROUP BY TUMBLE(INTERVAL '2' SECOND%s\"}\n"
        .formatted(site.input(), end);
  }

  /** Gives the event's stamp. */
  private long spend(Site site) throws Exception {
    spent += 7;
    return send(site, site.input(), "{\"campaign_id\":\"c\",\"cost\":7}");
  }

  private static long send(Site site, String topic, String value) throws Exception {
    try (var producer = site.kafka().patient().producer(Map.of())) {
      byte[] key = "c".getBytes(StandardCharsets.UTF_8);
      return producer
          .send(new ProducerRecord<>(topic, key, value.getBytes(StandardCharsets.UTF_8)))
          .get()
          .timestamp();
    }
  }

  /** Does what one of Kafka's tools would, without a JVM for each line. */
  private static void run(Admin admin, List<String> words) throws Exception {
    if (words.get(0).equals("kafka-topics.sh")) {
      Map<String, String> settings = new HashMap<>();
      after("--config", words)
          .forEach(its -> settings.put(its.split("=", -1)[0], its.split("=", -1)[1]));
      int partitions = Integer.parseInt(after("--partitions", words).get(0));
      admin
          .createTopics(
              List.of(
                  new NewTopic(after("--topic", words).get(0), partitions, (short) 1)
                      .configs(settings)))
          .all()
          .get();
      return;
    }
    var pattern =
        new ResourcePattern(
            ResourceType.fromString(words.get(4).substring(2).replace('-', '_')),
            words.get(5),
            words.contains("prefixed") ? PatternType.PREFIXED : PatternType.LITERAL);
    for (String operation : after("--operation", words)) {
      var entry =
          new AccessControlEntry(
              words.get(3).replace("'", ""),
              "*",
              AclOperation.fromString(operation.replace("Configs", "_Configs")),
              AclPermissionType.ALLOW);
      admin.createAcls(List.of(new AclBinding(pattern, entry))).all().get();
    }
  }

  private static List<String> after(String option, List<String> words) {
    return IntStream.range(1, words.size())
        .filter(i -> words.get(i - 1).equals(option))
        .mapToObj(words::get)
        .toList();
  }
}
