package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Jobs that are not the pacing example: other types, expressions, and files that {@code init}
 * wrote.
 */
class OtherTopicsIT {

  private static final String ORDERS =
      """
      topic: impressions
      fields:
        country: {type: text, path: shop.country}
        paid: {type: boolean}
        rate: {type: decimal, scale: 2, min: 0}
        price: {type: decimal, scale: 2, min: 0}
        at: {type: timestamp}
      tables:
        countries:
          columns: {code: {type: text}, zone: {type: text}, fee: {type: decimal, scale: 2}}
          rows: [[c0, north, 0.25], [c1, south, -1.5]]
      queries:
        sales:
          deadline: 2s
          sql: >
            SELECT country, paid, rate, SUM(price) AS revenue, AVG(price) AS mean
            FROM impressions WHERE price > 0.50
            GROUP BY TUMBLE(INTERVAL '10' SECOND), country, paid, rate
        taxes:
          sql: >
            SELECT UPPER(country) AS country, HOUR(at), SUM(price * rate) AS tax,
                   SUM(CAST(1 / rate AS INT)) FILTER (WHERE rate > 0) AS inverse,
                   SUM(price - 150) AS surplus, AVG(price - 150) AS mean_surplus
            FROM impressions WHERE REGEXP(country, '[12]$')
            GROUP BY TUMBLE(INTERVAL '10' SECOND), UPPER(country), HOUR(at)
        zones:
          sql: >
            SELECT zone, SUM(fee) AS fees, MAX(price + fee) AS dearest, MAX(at) AS latest,
                   MIN(price) FILTER (WHERE paid) AS cheapest
            FROM impressions JOIN countries ON country = code
            GROUP BY TUMBLE(INTERVAL '10' SECOND), zone
      """;

  @TempDir private Path folder;

  private final Random random = new Random(3);
  private long cents;

  @Test
  void aJobThatInitWroteAddsUpPricesToTheCent() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(2, "LogAppendTime");
      long fromMs = System.currentTimeMillis();
      send(site, producer, 500);
      Path job = site.write("drafted.yaml", site.run("init", "--topic", site.input()));

      assertThat(Site.succeed(site.launch("check", "--job", job))).contains("a sum of price");
      site.start("run", "--job", job, "--start=earliest", "--http-port=0", "--data-dir", folder);
      site.awaitWindows(windows -> windows.stream().mapToLong(WindowSummary::events).sum() == 500);

      BigDecimal total =
          site.results(site.topics().results()).stream()
              .filter(RawResultRecord::isRow)
              .map(row -> row.json().at("/measures/total_price/estimate").decimalValue())
              .reduce(BigDecimal.ZERO, BigDecimal::add);
      assertThat(total).isEqualByComparingTo(BigDecimal.valueOf(cents, 2));
      long toMs =
          site.results(site.topics().results()).stream()
              .mapToLong(RawResultRecord::windowEnd)
              .max()
              .orElseThrow();
      assertThat(site.run("recount", "--from", fromMs - 10_000, "--to", toMs).lines()).hasSize(4);
    }
  }

  @Test
  void aDeadLetterNamesTheFieldTheRuleAndTheValue() throws Exception {
    try (Site site = new Site(folder, "2s", ORDERS);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      String order =
          "{\"shop\":{\"country\":\"c1\"},\"paid\":true,\"at\":0,\"rate\":%s,\"price\":%s}";
      producer.send(new ProducerRecord<>(site.input(), order.formatted("1", "-12.5"))).get();
      producer.send(new ProducerRecord<>(site.input(), order.formatted("1e9", "1e9"))).get();
      site.startNode("--start=earliest");
      site.awaitWindows(all -> all.stream().anyMatch(w -> w.reasons().contains("invalid_input")));

      await().atMost(Site.PATIENCE).until(() -> deadLetters(site).size() >= 2);
      assertThat(deadLetters(site))
          .anyMatch(letter -> letter.contains("scale 2, at least 0.00\",\"value\":\"-12.5\""))
          .anyMatch(
              letter ->
                  letter.matches(".*price . rate cannot be computed.*rate = 1000000000.00.*"));
    }
  }

  @Test
  void tombstonesCountForNothingAndASerializedKeyGetsALetterAndNoGroup() throws Exception {
    String job =
        """
        topic: impressions
        key: g
        fields: {g: {type: text}}
        queries:
          counts:
            deadline: 2s
            sql: SELECT g, COUNT(*) AS n FROM impressions GROUP BY TUMBLE(INTERVAL '10' SECOND), g
        """;
    try (Site site = new Site(folder, "60s", job);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      producer.send(new ProducerRecord<>(site.input(), "a", null)).get();
      producer.send(new ProducerRecord<>(site.input(), "Struct{g=a}", "{\"g\":\"a\"}")).get();
      site.startNode("--exact", "--start=earliest");
      site.awaitWindows(all -> all.stream().mapToLong(WindowSummary::events).sum() == 2);

      assertThat(site.results(site.topics().results()))
          .filteredOn(RawResultRecord::isRow)
          .map(
              row ->
                  row.json().at("/group/g").asText()
                      + row.json().at("/measures/n/high")
                      + row.reasons())
          .containsExactly("a1[]");
      await()
          .atMost(Site.PATIENCE)
          .until(() -> deadLetters(site).toString().contains("Struct{g=a}"));
    }
  }

  @Test
  void headersAreReadAlikeByCheckReadersAndVerify() throws Exception {
    String job =
        """
        topic: impressions
        fields:
          dc: {type: text, header: x-dc}
          cost: {type: integer, min: 0, max: 9, header: cost, optional: true}
        queries:
          costs:
            deadline: 2s
            sql: SELECT dc, SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '10' SECOND), dc
        """;
    try (Site site = new Site(folder, "60s", job);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      var event = new ProducerRecord<String, String>(site.input(), "{\"cost\":\"other\"}");
      event.headers().add("x-dc", "us".getBytes(UTF_8)).add("trace", null);
      event.headers().add("cost", "7".getBytes(UTF_8)).add("x-dc", "eu".getBytes(UTF_8));
      producer.send(event).get();

      assertThat(
              Site.succeed(site.start("check", "--job", site.write("right.yaml", site.jobText()))))
          .containsPattern("dc .* eu");
      var wrong =
          site.start(
              "check", "--job", site.write("wrong.yaml", site.jobText().replace("x-dc", "dc")));
      assertThat(wrong.awaitExit(Site.PATIENCE)).isOne();
      assertThat(wrong.output()).contains("dc is never found");

      site.startNode("--exact", "--start=earliest");
      site.awaitWindows(windows -> windows.stream().anyMatch(window -> window.events() > 0));
      site.awaitWindowsPast(System.currentTimeMillis());

      assertThat(site.results(site.topics().results()))
          .filteredOn(RawResultRecord::isRow)
          .map(row -> row.json().at("/group/dc").asText() + row.json().at("/measures/spend/high"))
          .containsExactly("eu7");
      site.verify();
    }
  }

  private static List<String> deadLetters(Site site) {
    List<String> letters = new ArrayList<>();
    try (CommittedRecordReader<String> feed =
        new CommittedRecordReader<>(
            site.kafka(),
            site.topics().deadLetters(),
            0,
            (value, timeMs) -> Optional.of(new String(value, UTF_8)))) {
      while (!feed.isCaughtUp()) {
        letters.addAll(feed.poll());
      }
    }
    return letters;
  }

  @Test
  @Tag("real-deadline")
  void sampledWindowsAreVerifiedRecountedAndReplayed() throws Exception {
    try (Site site = new Site(folder, "2s", ORDERS);
        var producer = Impressions.producer(Map.of("batch.size", 1 << 16))) {
      site.createInput(4, "LogAppendTime");
      ChildProcess starved = site.startNode("--cpus", 0.05);
      site.awaitWindows(windows -> !windows.isEmpty());
      site.awaitWindows(
          windows -> {
            send(site, producer, 40_000);
            return windows.stream().anyMatch(OtherTopicsIT::wasSampled);
          });
      site.awaitWindowsPast(System.currentTimeMillis());
      starved.stop(Duration.ofSeconds(30));
      ChildProcess ample = site.startNode();

      assertThat(site.verify("--wait-for-recounts", 100)).containsPattern("Recounts: [1-9]");
      ample.stop(Duration.ofSeconds(30));
      site.run("replay", "--into", site.input() + "_again");
      List<String> results = records(site, site.topics().results());
      assertThat(records(site, site.input() + "_again")).isEqualTo(results);
      assertThat(results)
          .anyMatch(row -> row.contains("{\"country\":\"c1\",\"paid\":true,\"rate\":0.10}"))
          .anyMatch(row -> row.matches(".*\"zone\":\"south\".*\"dearest\":[^}]*\"high\":null.*"))
          .anyMatch(row -> row.contains("{\"country\":\"C1\",\"EXPR$1\":8}"));
    }
  }

  private void send(Site site, KafkaProducer<String, String> producer, int events) {
    for (int i = 0; i < events; i++) {
      int price = random.nextInt(20_000);
      cents += price;
      String value =
          """
          {"shop":{"country":"c%d"},"paid":%b,"rate":0.%d,"price":%s,"at":"2027-01-15T08:00:00Z"}"""
              .formatted(i % 3, random.nextBoolean(), i % 2, BigDecimal.valueOf(price, 2));
      var unused = producer.send(new ProducerRecord<>(site.input(), value));
    }
    producer.flush();
  }

  private static boolean wasSampled(WindowSummary window) {
    return 0 < window.eventsDecoded() && window.eventsDecoded() < window.events();
  }

  private static List<String> records(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).sorted().toList();
  }
}
