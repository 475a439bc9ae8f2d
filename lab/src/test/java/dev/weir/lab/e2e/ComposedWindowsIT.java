package dev.weir.lab.e2e;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.kafka.KafkaFutures;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hopping and event-time windows on real Kafka, against the sums of what was sent. */
class ComposedWindowsIT {

  private static final long LATENESS_MS = 2000;
  private static final String CLAIMED = "Composing results from here";

  private static final String JOB =
      """
      topic: impressions
      shards: 2
      lateness: 2s
      earliness: 2s
      fields:
        shop: {type: text}
        price: {type: integer, min: 0, max: 1000}
        sold: {type: timestamp}
      queries:
        hopping:
          deadline: 2s
          sql: >
            SELECT shop, SUM(price) AS revenue FROM impressions
            GROUP BY HOP(log_time, INTERVAL '2' SECOND, INTERVAL '8' SECOND), shop
        timed:
          deadline: 2s
          sql: >
            SELECT shop, SUM(price) AS revenue FROM impressions
            GROUP BY TUMBLE(sold, INTERVAL '4' SECOND), shop
      """;

  private static final String ANOTHER_QUERY =
      """
      queries:
        plain:
          deadline: 30s
          sql: SELECT SUM(price) AS revenue FROM %s GROUP BY TUMBLE(INTERVAL '1' SECOND)
      """;

  private record Sale(long arrivedMs, long soldMs, String shop, long price) {}

  @TempDir private Path folder;

  private final Random random = new Random(20);
  private final List<Sale> sales = new ArrayList<>();

  /** A broker that stalls for a second at a window's end rightly has it flagged. */
  @Test
  @Tag("real-deadline")
  void eachWindowIsPublishedOnceThroughAPauseAChangeAndAKillAndIsReplayed() throws Exception {
    try (Site site = new Site(folder, "30s", JOB);
        Admin admin = site.kafka().admin();
        var producer = Impressions.producer(Map.of("linger.ms", 0))) {
      site.createInput(2, "LogAppendTime");
      List<ChildProcess> nodes = List.of(site.startNode("--exact"), site.startNode("--exact"));
      site.awaitWindows(windows -> !windows.isEmpty());
      sellUntilAnotherWindow(site, producer);

      ChildProcess paused = publisherAmong(nodes);
      paused.signal("STOP");
      sellUntilAnotherWindow(site, producer);
      paused.signal("CONT");
      String changed = site.jobText().replace("queries:\n", ANOTHER_QUERY.formatted(site.input()));
      ChildProcess apply = site.start("apply", "--job", site.write("changed.yaml", changed));
      sellUntil(site, producer, () -> !windows(site, site.topics().results(), "plain").isEmpty());
      Site.succeed(apply);
      nodes.forEach(ChildProcess::kill);
      admin.deleteTopics(List.of(site.topics().composerLedger())).all().get();
      ChildProcess successor =
          site.start(
              "run",
              "--job",
              folder.resolve("changed.yaml"),
              "--exact",
              "--http-port",
              0,
              "--data-dir",
              folder.resolve("successor"));
      sellUntilAnotherWindow(site, producer);
      successor.stop(Duration.ofSeconds(30));

      assertEveryWindowIsThereOnceAndExact(site, "hopping", 2000);
      assertEveryWindowIsThereOnceAndExact(site, "timed", 4000);
      site.run("replay", "--into", site.input() + "_again");
      assertThat(texts(site, site.input() + "_again"))
          .isEqualTo(texts(site, site.topics().results()));
    }
  }

  @Test
  void windowsThatMissedInputAreRecountedByNodesAndByTheCommand() throws Exception {
    try (Site site = new Site(folder, "2s", JOB);
        var producer =
            Impressions.producer(Map.of("transactional.id", site.input(), "linger.ms", 0))) {
      site.createInput(2, "LogAppendTime");
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      producer.initTransactions();
      missInput(site, producer);
      String results = site.topics().results();

      for (String query : List.of("hopping", "timed")) {
        RawResultRecord open = missingInput(windows(site, results, query)).get(0);
        String recounts = site.topics().recounts();
        await().atMost(Site.PATIENCE).until(() -> isRecounted(site, open));
        assertThat(revenues(site.results(recounts), open)).isEqualTo(truth(open));

        String range =
            Instant.ofEpochMilli(open.windowStart()) + "," + Instant.ofEpochMilli(open.windowEnd());
        String csv =
            site.run(
                "recount",
                "--accept=late_input",
                "--query",
                query,
                "--from",
                open.windowStart(),
                "--to",
                open.windowStart() + 1);
        assertThat(BillsIT.rowsOf(csv))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(
                truth(open).entrySet().stream()
                    .map(shop -> "%s,\"%s\",%d".formatted(range, shop.getKey(), shop.getValue()))
                    .toList());
      }
    }
  }

  @Test
  void recountsAreWrittenAgainIfTheirTopicIsDeleted() throws Exception {
    try (Site site = new Site(folder, "2s", JOB);
        Admin admin = site.kafka().admin();
        var producer =
            Impressions.producer(Map.of("transactional.id", site.input(), "linger.ms", 0))) {
      site.createInput(2, "LogAppendTime");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      producer.initTransactions();
      RawResultRecord first = missInput(site, producer);
      await().atMost(Site.PATIENCE).until(() -> isRecounted(site, first));

      node.stop(Duration.ofSeconds(30));
      admin.deleteTopics(List.of(site.topics().recounts())).all().get();
      node = site.startNode();
      long restartedMs = System.currentTimeMillis();
      site.awaitWindows(
          windows -> windows.stream().anyMatch(each -> each.windowEnd() > restartedMs));
      RawResultRecord later = missInput(site, producer);
      await().atMost(Site.PATIENCE).until(() -> isRecounted(site, later)); // They come in order.

      assertThat(isRecounted(site, first)).isTrue();

      // Then again, with the ledger that names the topic.
      node.stop(Duration.ofSeconds(30));
      var both = List.of(site.topics().recounts(), site.topics().composerLedger());
      admin.deleteTopics(both).all().get();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> admin.listTopics().names().get().stream().noneMatch(both::contains));
      site.startNode();
      await().atMost(Site.PATIENCE).until(() -> admin.listTopics().names().get().containsAll(both));
      await().atMost(Site.PATIENCE).until(() -> isRecounted(site, first));
    }
  }

  /** Keeps a transaction open at a close, and gives a new window that missed input for that. */
  private RawResultRecord missInput(Site site, KafkaProducer<String, String> producer) {
    long nowMs = System.currentTimeMillis();
    Supplier<Optional<RawResultRecord>> open =
        () ->
            missingInput(windows(site, site.topics().results(), "timed")).stream()
                .filter(window -> window.windowEnd() + LATENESS_MS > nowMs)
                .findFirst();
    producer.beginTransaction();
    sellUntil(site, producer, () -> open.get().isPresent());
    producer.commitTransaction();
    return open.get().orElseThrow();
  }

  private static boolean isRecounted(Site site, RawResultRecord window) {
    return windows(site, site.topics().recounts(), window.query()).stream()
        .anyMatch(each -> each.windowEnd() == window.windowEnd());
  }

  @Test
  void aPlainQueryBesideComposedOnesBeginsWithTheWindowInWhichTheJobWasStarted() throws Exception {
    String mixed = JOB.replace("queries:\n", ANOTHER_QUERY.formatted("impressions"));
    try (Site site = new Site(folder, "30s", mixed)) {
      site.createInput(2, "LogAppendTime");
      long startMs = System.currentTimeMillis();
      site.startNode("--start", startMs);

      site.awaitWindows(windows -> windows.stream().anyMatch(w -> w.query().equals("hopping")));

      assertThat(windows(site, site.topics().results(), "plain"))
          .isNotEmpty()
          .allMatch(window -> window.windowEnd() > startMs);
    }
  }

  @Test
  void aNodeWhoseHeapCannotHoldItsComposersSaysSoAndExits() throws Exception {
    try (Site site = new Site(folder, "30s", JOB)) {
      site.createInput(2, "LogAppendTime");
      site.limitHeap("1500m");

      ChildProcess node = site.startNode();

      assertThat(node.awaitExit(Site.PATIENCE)).isNotZero();
      assertThat(node.output()).contains("needs a heap of at least", "-Xmx2560m");
    }
  }

  private List<RawResultRecord> missingInput(List<RawResultRecord> windows) {
    return windows.stream()
        .filter(window -> window.reasons().contains("missing_input") && !truth(window).isEmpty())
        .toList();
  }

  /** Each line of a log begins with its time. */
  private static ChildProcess publisherAmong(List<ChildProcess> nodes) {
    return nodes.stream()
        .max(
            Comparator.comparing(
                node ->
                    node.output()
                        .lines()
                        .filter(line -> line.contains(CLAIMED))
                        .reduce("", (a, b) -> b)))
        .orElseThrow();
  }

  private void sellUntilAnotherWindow(Site site, KafkaProducer<String, String> producer) {
    long nowMs = System.currentTimeMillis();
    sellUntil(
        site,
        producer,
        () ->
            windows(site, site.topics().results(), "timed").stream()
                .anyMatch(window -> window.windowEnd() > nowMs));
  }

  private void sellUntil(Site site, KafkaProducer<String, String> producer, BooleanSupplier done) {
    await()
        .atMost(Site.PATIENCE)
        .pollInSameThread()
        .until(
            () -> {
              for (int i = 0; i < 10; i++) {
                sell(site, producer);
              }
              return done.getAsBoolean();
            });
  }

  /** Some are sent too late for their window. */
  private void sell(Site site, KafkaProducer<String, String> producer) {
    String shop = "s" + random.nextInt(6);
    int price = random.nextInt(1000);
    long soldMs = System.currentTimeMillis() - random.nextInt(4000);
    String json = "{\"shop\":\"%s\",\"price\":%d,\"sold\":%d}".formatted(shop, price, soldMs);
    var saved =
        KafkaFutures.await(
            producer.send(new ProducerRecord<>(site.input(), price % 2, null, json)));
    sales.add(new Sale(saved.timestamp(), soldMs, shop, price));
  }

  private Map<String, Long> truth(RawResultRecord window) {
    boolean isTimed = window.query().equals("timed");
    return sales.stream()
        .filter(sale -> sale.arrivedMs < window.windowEnd() + LATENESS_MS)
        .filter(
            sale -> {
              long timeMs = isTimed ? sale.soldMs : sale.arrivedMs;
              return window.windowStart() <= timeMs && timeMs < window.windowEnd();
            })
        .collect(groupingBy(Sale::shop, summingLong(Sale::price)));
  }

  private void assertEveryWindowIsThereOnceAndExact(Site site, String query, long slideMs) {
    List<RawResultRecord> all = site.results(site.topics().results());
    List<RawResultRecord> windows = windows(site, site.topics().results(), query);
    for (int i = 0; i < windows.size(); i++) {
      RawResultRecord window = windows.get(i);
      assertThat(window.windowEnd()).isEqualTo(windows.get(0).windowEnd() + i * slideMs);
      assertThat(window.reasons()).as(window.text()).isEmpty();
      assertThat(revenues(all, window)).as(window.text()).isEqualTo(truth(window));
    }
  }

  private static Map<String, Long> revenues(List<RawResultRecord> all, RawResultRecord window) {
    return all.stream()
        .filter(row -> row.isRow() && row.query().equals(window.query()))
        .filter(row -> row.windowEnd() == window.windowEnd())
        .collect(
            toMap(
                row -> row.json().at("/group/shop").asText(),
                row -> row.json().at("/measures/revenue/high").asLong()));
  }

  private static List<RawResultRecord> windows(Site site, String topic, String query) {
    return site.results(topic).stream().filter(r -> !r.isRow() && r.query().equals(query)).toList();
  }

  private static List<String> texts(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).sorted().toList();
  }
}
