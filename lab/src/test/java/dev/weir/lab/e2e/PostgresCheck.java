package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the files in deploy/postgres for real. {@code scripts/test-integrations} runs this. */
class PostgresCheck {

  private static final Path RECIPE = InstallDirectory.path().resolve("deploy/postgres");

  /** Notes each row that is delivered again, and each window row that overtakes its rows. */
  private static final String WITNESS =
      """
      CREATE TABLE seen (what text);
      CREATE INDEX ON pacing_rows (window_start, shard, source);
      CREATE FUNCTION witness() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_OP = 'UPDATE' THEN
          INSERT INTO seen VALUES (CASE WHEN OLD = NEW THEN 'again' ELSE 'changed' END);
        ELSIF NEW.kind = 'window' THEN
          INSERT INTO seen SELECT 'early' FROM pacing_rows WHERE kind = 'row'
            AND (window_start, shard, source) = (NEW.window_start, NEW.shard, NEW.source)
            HAVING count(*) <> NEW.rows;
        END IF;
        RETURN NEW;
      END $$;
      CREATE TRIGGER witness BEFORE INSERT OR UPDATE ON pacing_rows
        FOR EACH ROW EXECUTE FUNCTION witness();
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  private final int connectPort = FreePorts.free();

  @Test
  void theTableHoldsEveryRecordOnceThoughEveryPartCrashes() throws Exception {
    try (Site site = new Site(folder, "2s", JobFile.defaultText() + "\nshards: 2\n");
        Postgres database = new Postgres(folder)) {
      database.sql(Files.readString(RECIPE.resolve("schema.sql")) + WITNESS);
      site.createInput(4, "LogAppendTime");
      ChildProcess starved = site.startNode("--cpus", 0.05);
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      ChildProcess load =
          site.start(
              "generate",
              "--topic=" + site.input(),
              "--rate=30000",
              "--campaigns=200",
              "--scenario=steady",
              "--duration=0",
              "--max-lag=60");

      try (ChildProcess connect = crashEachPart(site, database)) {
        load.stop(Duration.ofSeconds(30));
        long toMs = System.currentTimeMillis() / Site.WINDOW_MS * Site.WINDOW_MS + Site.WINDOW_MS;
        site.awaitWindowsPast(toMs);
        starved.kill();
        ChildProcess node = site.startNode();
        sendAwkwardNames(site);
        site.awaitWindowsPast(System.currentTimeMillis());
        site.verify("--wait-for-recounts", 110);
        node.stop(Duration.ofSeconds(30));

        List<String> published = published(site);
        await().atMost(Site.PATIENCE).until(() -> count(database) >= published.size());
        assertThat(connect.isAlive()).isTrue();
        assertThat(ExportIT.rows(site)).hasSameSizeAs(published);
        assertThat(loaded(database)).isEqualTo(published);
        assertThat(database.sql("SELECT DISTINCT what FROM seen")).containsExactly("again");
        checkViewAgainstLog(site, database, fromMs, toMs);
        System.out.println(
            database.sql("SELECT source, basis, count(*) FROM pacing_rows GROUP BY 1, 2"));
        System.out.println(database.sql("SELECT what, count(*) FROM seen GROUP BY 1"));
      }
    }
  }

  @Test
  void totalsByStepEndExactThoughWindowsWereSampledAndTheExportAndTheSinkCrash() throws Exception {
    try (Site site = new Site(folder, "2s", JobFile.defaultText() + "\nshards: 2\n");
        Postgres database = new Postgres(folder)) {
      database.sql(Files.readString(RECIPE.resolve("totals.sql")));
      site.createInput(4, "LogAppendTime");
      ChildProcess starved = site.startNode("--cpus", 0.05);
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      ChildProcess load =
          site.start(
              "generate",
              "--topic=" + site.input(),
              "--rate=30000",
              "--campaigns=200",
              "--scenario=steady",
              "--duration=0",
              "--max-lag=60");
      ChildProcess exporter = ExportIT.export(site, "--with-schema", "--step=20s");
      UnaryOperator<String> bySteps =
          sink ->
              sink.replace(".rows.pacing", ".rows.pacing.20s")
                  .replace("pacing_rows", "pacing_step_rows");
      String inexact = "SELECT count(*) FROM pacing_steps WHERE complete AND basis <> 'exact'";
      try (ChildProcess killed = connect(site, database, bySteps)) {
        await().atMost(Site.PATIENCE).until(() -> !database.sql(inexact).equals(List.of("0")));
        exporter.kill();
        killed.kill();
      }
      load.stop(Duration.ofSeconds(30));
      long toMs = System.currentTimeMillis() / 20_000 * 20_000 + 20_000;
      ExportIT.export(site, "--with-schema", "--step=20s");
      starved.kill();
      site.startNode();
      site.awaitWindowsPast(toMs);

      try (ChildProcess connect = connect(site, database, bySteps)) {
        site.verify("--wait-for-recounts", 110);
        List<String> exact =
            BillsIT.rowsOf(site.run("recount", "--from", fromMs, "--to", toMs))
                .map(line -> line.replace("\"", "").split(",", -1))
                .map(cells -> String.join("|", cells[2], cells[3], cells[4], cells[4]))
                .toList();
        String sums =
            "SELECT campaign_id, region, sum(spend_low)::bigint, sum(spend_high)::bigint FROM pacing_steps GROUP BY 1, 2";
        await()
            .atMost(Site.PATIENCE)
            .pollInterval(Duration.ofSeconds(2))
            .untilAsserted(
                () ->
                    assertThat(database.sql(sums))
                        .as(connect.lastLines(5))
                        .hasSameElementsAs(exact));
        assertThat(database.sql(inexact)).containsExactly("0");
        System.out.println(
            database.sql(
                "SELECT source, kind, basis, count(*) FROM pacing_step_rows GROUP BY 1, 2, 3"));
      }
    }
  }

  @Test
  void thePanelDrawsOnlyWholeWindowsPrefersRecountsAndNeverClosesAnOpenBound() throws Exception {
    try (Postgres database = new Postgres(folder)) {
      database.sql(Files.readString(RECIPE.resolve("schema.sql")));
      database.sql(
          """
          INSERT INTO pacing_rows
            (id, shards, window_start, window_end, shard, source, kind, campaign_id,
             spend, spend_low, spend_high)
          SELECT gen_random_uuid(), 2, w * 1000, (w + 1) * 1000, s, source, kind, c,
                 e * 1e6, l * 1e6, h * 1e6 FROM (VALUES
            (1, 0, 'result', 'row', 'a', 10, 9, 12), (1, 0, 'result', 'window', NULL, NULL, 0, 1),
            (1, 1, 'result', 'row', 'a', 20, 18, 23), (1, 1, 'result', 'window', NULL, NULL, 0, 2),
            (1, 1, 'result', 'row', 'b', 99, 99, 99), (1, 1, 'recount', 'row', 'a', 21, 21, 21),
            (2, 0, 'result', 'row', 'a', 10, 9, 12), (2, 0, 'result', 'window', NULL, NULL, 0, 0),
            (2, 1, 'result', 'window', NULL, NULL, 0, NULL),
            (3, 0, 'result', 'row', 'a', 10, 9, NULL), (3, 0, 'result', 'window', NULL, NULL, 0, NULL),
            (3, 0, 'recount', 'row', 'a', 11, 11, 11), (3, 0, 'recount', 'window', NULL, NULL, 0, 0),
            (3, 1, 'result', 'window', NULL, NULL, 0, 0),
            (4, 0, 'result', 'row', 'a', 10, 10, 10), (4, 0, 'result', 'window', NULL, NULL, 0, 0),
            (4, 0, 'recount', 'window', NULL, NULL, 0, 0), (4, 1, 'result', 'row', 'a', 5, 5, 5)
          ) AS given (w, s, source, kind, c, e, l, h)""");

      assertThat(panel(database, "a", 0, 5000))
          .containsExactly("30|27|38|", "10|9||10", "11|11|11|");
    }
  }

  @Test
  void theViewShowsAShardsRowsAsLateOnceAMarkHasFollowedThem() throws Exception {
    try (Postgres database = new Postgres(folder)) {
      database.sql(Files.readString(RECIPE.resolve("schema.sql")));
      database.sql(
          """
          INSERT INTO pacing_rows (id, shards, window_start, window_end, shard, source, kind, late)
          SELECT gen_random_uuid(), 2, 0, 1000, s, 'result', kind, kind = 'late' FROM (VALUES
            (0, 'row'), (0, 'window'), (1, 'row'), (1, 'window'), (1, 'late')) AS given (s, kind)""");

      assertThat(database.sql("SELECT shard, kind, late FROM pacing ORDER BY 1, 2"))
          .containsExactly("0|row|f", "0|window|f", "1|row|t", "1|window|t");
    }
  }

  /** The panel's columns after its time, with its variables filled in as Grafana would. */
  private static List<String> panel(Postgres database, String campaign, long fromMs, long toMs)
      throws IOException {
    String query =
        JsonRecords.read(Files.readAllBytes(RECIPE.resolve("grafana.json")), JsonNode.class)
            .at("/panels/0/targets/0/rawSql")
            .asText()
            .replace("${campaign:sqlstring}", "'" + campaign + "'")
            .replace("${__from}", Long.toString(fromMs))
            .replace("${__to}", Long.toString(toMs));
    return database.sql(query).stream().map(row -> row.substring(row.indexOf('|') + 1)).toList();
  }

  private static void checkViewAgainstLog(Site site, Postgres database, long fromMs, long toMs)
      throws IOException {
    long exact =
        site.run("recount", "--from", fromMs, "--to", toMs)
            .lines()
            .filter(line -> line.contains("\"c0001\""))
            .mapToLong(line -> Long.parseLong(line.split(",", -1)[4]))
            .sum();
    String total =
        "SELECT sum(low)::bigint, sum(high)::bigint FROM campaign_spend('c0001', %d, %d)";
    assertThat(exact).isPositive();
    assertThat(database.sql(total.formatted(fromMs, toMs))).containsExactly(exact + "|" + exact);
    assertThat(panel(database, "c0001", fromMs, toMs))
        .hasSize((int) ((toMs - fromMs) / Site.WINDOW_MS));
    assertThat(database.sql("SELECT DISTINCT source FROM pacing")).contains("recount");
    assertThat(database.sql("SELECT length(campaign_id) FROM pacing WHERE region = 'odd'"))
        .contains("3");
  }

  private static void sendAwkwardNames(Site site) {
    String incompressible =
        new Random(1)
            .ints(3000, 'a', 'z')
            .mapToObj(Character::toString)
            .collect(Collectors.joining());
    try (var producer = Impressions.producer(Map.of())) {
      for (String name : List.of("a\\u0000b", "'; --", incompressible)) {
        String event =
            "{\"type\":\"click\",\"region\":\"odd\",\"cost_micros\":1,\"campaign_id\":\"%s\"}";
        var unused = producer.send(new ProducerRecord<>(site.input(), event.formatted(name)));
      }
    }
  }

  /** Each crash comes just after rows have arrived, and must be followed by more. */
  private ChildProcess crashEachPart(Site site, Postgres database)
      throws IOException, InterruptedException {
    ChildProcess exporter = ExportIT.export(site, "--with-schema");
    ChildProcess connect = connect(site, database);
    for (int round = 0; round < 2; round++) {
      awaitMoreRows(database, connect);
      exporter.kill();
      exporter = ExportIT.export(site, "--with-schema");
      awaitMoreRows(database, connect);
      connect.kill();
      connect = connect(site, database);
      awaitMoreRows(database, connect);
      database.crash();
      site.awaitWindowsPast(System.currentTimeMillis() + 2 * Site.WINDOW_MS);
      database.start();
      restartFailedTask();
    }
    awaitMoreRows(database, connect);
    return connect;
  }

  /** The sink does not connect again by itself, so this is part of the recipe. */
  private void restartFailedTask() throws IOException, InterruptedException {
    String sink = "http://127.0.0.1:" + connectPort + "/connectors/weir-postgres/";
    HttpClient http = HttpClient.newHttpClient();
    var status = HttpRequest.newBuilder(URI.create(sink + "status")).build();
    await()
        .atMost(Site.PATIENCE)
        .until(() -> http.send(status, BodyHandlers.ofString()).body().contains("FAILED"));
    URI restart = URI.create(sink + "restart?includeTasks=true&onlyFailed=true");
    var request = HttpRequest.newBuilder(restart).POST(BodyPublishers.noBody()).build();
    assertThat(http.send(request, BodyHandlers.ofString()).statusCode()).isEqualTo(202);
  }

  private static void awaitMoreRows(Postgres database, ChildProcess connect) {
    long before = count(database);
    await()
        .atMost(Site.PATIENCE)
        .untilAsserted(
            () -> assertThat(count(database)).as(connect.lastLines(5)).isGreaterThan(before));
  }

  private static long count(Postgres database) {
    return Long.parseLong(database.sql("SELECT count(*) FROM pacing_rows").get(0));
  }

  private ChildProcess connect(Site site, Postgres database) throws IOException {
    return connect(site, database, UnaryOperator.identity());
  }

  private ChildProcess connect(Site site, Postgres database, UnaryOperator<String> editSink)
      throws IOException {
    String worker =
        """
        bootstrap.servers=%s
        listeners=http://127.0.0.1:%d
        offset.storage.file.filename=%s/connect.offsets
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        consumer.session.timeout.ms=6000
        """
            .formatted(site.kafka().bootstrap(), connectPort, folder);
    String sink =
        Files.readString(RECIPE.resolve("sink.properties"))
            .replace("weir.rows", site.topics().namespace() + ".rows")
            .replace("jdbc:postgresql://localhost:5432/weir", database.url());
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            InstallDirectory.path().resolve(".weir/tools/connect") + "/*",
            "org.apache.kafka.connect.cli.ConnectStandalone",
            site.write("worker.properties", worker).toString(),
            site.write("sink.properties", editSink.apply(sink)).toString());
    return ChildProcess.start(command, folder.resolve("connect.log"));
  }

  /** What the table should hold, taken from the results and recounts themselves. */
  private static List<String> published(Site site) {
    List<String> all = new ArrayList<>();
    for (String source : List.of("result", "recount")) {
      for (RawResultRecord record :
          site.resultsAndMarks(site.topics().namespace() + "." + source + "s")) {
        JsonNode json = record.json();
        if (json.has("unrecountable")) {
          continue;
        }
        JsonNode spend = json.at(record.isRow() ? "/measures/spend" : "/unlisted/spend");
        all.add(
            String.join(
                "|",
                source,
                json.get("window_start").asText(),
                json.get("shard").asText(),
                json.at("/group/campaign_id").asText().replace('\0', '\uFFFD'),
                json.at("/group/region").asText(),
                number(spend.path("estimate").asText("")),
                number(spend.path("low").asText("")),
                number(spend.path("high").asText(""))));
      }
    }
    return all.stream().sorted().toList();
  }

  private static List<String> loaded(Postgres database) {
    String columns =
        "source, window_start, shard, campaign_id, region, spend, spend_low, spend_high";
    List<String> all = new ArrayList<>();
    for (String row : database.sql("SELECT " + columns + " FROM pacing_rows")) {
      String[] cells = row.split("\\|", -1);
      for (int i = cells.length - 3; i < cells.length; i++) {
        cells[i] = number(cells[i]);
      }
      all.add(String.join("|", cells));
    }
    return all.stream().sorted().toList();
  }

  private static String number(String text) {
    return text.isEmpty() ? text : Double.toString(Double.parseDouble(text));
  }
}
