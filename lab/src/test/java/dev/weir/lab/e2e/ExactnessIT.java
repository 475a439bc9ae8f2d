package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.lab.faults.rig.Wait;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded stretches of sound, invalid and late events, tombstones, long names, floods of groups,
 * outages and changes of the job. For each, totals, {@code bill}, {@code recount} and {@code query}
 * all give the truth, or all decline.
 */
class ExactnessIT {
  private static final double TOLERANCE = 0.01;
  private static final long LATENESS_MS = 6000;
  private static final String JOB =
      """
      topic: impressions
      tolerance: 1%%
      lateness: 6s
      earliness: 2s
      fields:
        shop: {type: text}
        kind: {type: text}
        price: {type: integer, min: 0, max: 100}
        sold: {type: timestamp}
      queries:
        sales:
          deadline: 2s
          sql: %s
      """;

  private enum Flaw {
    NONE,
    BAD_PRICE,
    JUNK,
    TOMBSTONE,
    LATE
  }

  /** So many like records. */
  private record Batch(String shop, String kind, Flaw flaw, int count) {}

  private record Stretch(long fromMs, long toMs, List<Batch> batches) {}

  /** More than a merger has room for in the least heap. */
  private static final int FLOOD = 150_000;

  /** So much of a flood follows the clicks. A merger evicts its newest groups, and so those. */
  private static final int SCROLLS = 35_000;

  /** In the order of sending. A slow flood must not make the clicks late. */
  private static final List<String> KINDS = List.of("", "view", "click", "scroll");

  /** A flood then comes all at once, however slowly it is made. */
  private static final Map<String, Object> LARGE_BATCHES =
      Map.of(
          "compression.type",
          "zstd",
          "linger.ms",
          60_000,
          "batch.size",
          64 << 20,
          "buffer.memory",
          256 << 20);

  private static final List<UnaryOperator<String>> CHANGES =
      List.of(
          job -> job.replace("AS paid", "AS paid, MAX(price) AS dearest"),
          job -> job.replace("deadline: 30s", "deadline: 20s"),
          job ->
              job.replaceAll(
                  "    sql: (.*)shop(.*)shop\n",
                  "$0  kinds:\n    deadline: 30s\n    sql: $1kind$2kind\n"));

  @TempDir private Path folder;
  private final int port = FreePorts.free();
  private Random random;
  private boolean inEventTime;
  private boolean onlyClicks;

  @ParameterizedTest
  @ValueSource(longs = {0, 2, 3})
  void allFourGiveTheTruthOrAllDecline(long seed) throws Exception {
    random = new Random(seed);
    inEventTime = seed % 2 == 1;
    onlyClicks = seed / 2 % 2 == 1;
    String sql =
        "SELECT shop, COUNT(*) AS n, SUM(price) AS paid FROM impressions %s GROUP BY TUMBLE(%sINTERVAL '10' SECOND), shop"
            .formatted(onlyClicks ? "WHERE kind = 'click'" : "", inEventTime ? "sold, " : "");
    try (Site site = new Site(folder, "30s", JOB.formatted(sql));
        var producer = Impressions.producer(LARGE_BATCHES)) {
      site.createInput(2, "LogAppendTime");
      try (TopicAdmin admin = new TopicAdmin(site.kafka())) {
        admin.set(site.input(), Map.of("max.message.bytes", "16000000"));
      }
      ChildProcess node = startNode(site);
      await().atMost(Site.PATIENCE).until(node::output, output -> output.contains("is running"));
      site.awaitWindows(all -> !all.isEmpty() && all.get(all.size() - 1).reasons().isEmpty());

      List<Stretch> stretches = new ArrayList<>();
      int down = random.nextInt(4);
      int changed = (down + 1 + random.nextInt(3)) % 4;
      for (List<Batch> trouble : troubles()) {
        boolean isOutage = stretches.size() == down;
        if (isOutage) {
          node.kill();
        }
        stretches.add(send(site, producer, trouble, stretches.size() == changed));
        node = isOutage ? startNode(site) : node;
      }
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());
      long lastMs = stretches.get(stretches.size() - 1).fromMs;
      if (onlyClicks) {
        assertThat(windows)
            .filteredOn(window -> window.windowStart() >= lastMs)
            .flatMap(WindowSummary::reasons)
            .contains("too_many_groups");
      }

      assertThat(stretches).map(this::isWhole).contains(true, false);
      String asked =
          sql.replace("'10'", "'" + Site.WINDOW_MS / 1000 + "'")
              .replace("impressions", '"' + site.input() + '"');
      stretches.forEach(stretch -> check(site, stretch, asked));
    }
  }

  private ChildProcess startNode(Site site) {
    site.limitHeap(inEventTime ? "2048m" : "192m");
    ChildProcess node = site.startNodeOn(port);
    site.limitHeap("512m");
    return node;
  }

  private void change(Site site) {
    String job = CHANGES.get(random.nextInt(CHANGES.size())).apply(site.jobText());
    Site.succeed(site.start("apply", "--force", "--job", site.write("changed.yaml", job)));
    JobManifest latest = JobHistory.read(site.kafka(), site.topics()).orElseThrow().latest();
    assertThat(latest.jobVersion()).isEqualTo(2);
    Wait.untilTime(latest.firstWindowMs());
  }

  private List<List<Batch>> troubles() {
    Flaw named = inEventTime ? Flaw.LATE : Flaw.BAD_PRICE;
    List<List<Batch>> all =
        new ArrayList<>(
            List.of(
                List.of(batch("small", "click", named, 2)),
                List.of(batch(null, "", Flaw.JUNK, 150), batch(null, "", Flaw.TOMBSTONE, 30_000)),
                List.of(batch("large", "click", named, 25)),
                List.of(
                    batch(null, "", Flaw.JUNK, 2),
                    batch("large", "click", named, 2),
                    batch("x".repeat(300), "click", Flaw.NONE, 3))));
    // Results date late events only roughly, so the stretch that is within the tolerance comes
    // last.
    Collections.shuffle(all.subList(0, all.size() - 1), random);
    if (onlyClicks) { // Most of a flood is not selected, so that answers stay short.
      all.add(
          IntStream.range(0, FLOOD)
              .mapToObj(i -> new Batch(i + "s".repeat(200), kindInFlood(i), Flaw.NONE, 1))
              .toList());
    }
    return all;
  }

  private static String kindInFlood(int shop) {
    return shop % 500 == 0 ? "click" : shop < SCROLLS ? "scroll" : "view";
  }

  private Batch batch(String shop, String kind, Flaw flaw, int least) {
    return new Batch(shop, kind, flaw, least + random.nextInt(1 + least / 4));
  }

  /** No two stretches share the time in which their windows are open. */
  private Stretch send(
      Site site, Producer<String, String> producer, List<Batch> trouble, boolean changes) {
    List<Batch> batches =
        new ArrayList<>(
            List.of(
                batch("large", "click", Flaw.NONE, 1000),
                batch("large", "view", Flaw.NONE, 5000),
                batch("small", "click", Flaw.NONE, 5)));
    batches.addAll(trouble);
    long fromMs = nextBoundaryMs() + (inEventTime ? 2 * Site.WINDOW_MS : 0);
    Wait.untilTime(fromMs);
    batches.stream()
        .filter(each -> each.flaw != Flaw.LATE)
        .sorted(Comparator.comparing(each -> KINDS.indexOf(each.kind)))
        .forEach(each -> send(site, producer, each, System.currentTimeMillis()));
    producer.flush();
    if (changes) {
      change(site);
      batches.add(batch("large", "click", Flaw.NONE, 100));
      send(site, producer, batches.get(batches.size() - 1), System.currentTimeMillis());
    }
    producer.flush();
    long toMs = nextBoundaryMs();
    Wait.untilTime(inEventTime ? toMs + LATENESS_MS : toMs);
    batches.stream()
        .filter(each -> each.flaw == Flaw.LATE)
        .forEach(each -> send(site, producer, each, fromMs));
    producer.flush();
    return new Stretch(fromMs, toMs, batches);
  }

  private static void send(Site site, Producer<String, String> producer, Batch batch, long timeMs) {
    String value =
        switch (batch.flaw) {
          case TOMBSTONE -> null;
          case JUNK -> "{";
          default ->
              "{\"shop\":\"%s\",\"kind\":\"%s\",\"price\":%d,\"sold\":%d}"
                  .formatted(
                      batch.shop, batch.kind, batch.flaw == Flaw.BAD_PRICE ? 101 : 7, timeMs);
        };
    for (int i = 0; i < batch.count; i++) {
      var unused = producer.send(new ProducerRecord<>(site.input(), i % 2, null, value));
    }
  }

  private static long nextBoundaryMs() {
    return (System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
  }

  private List<Batch> own(Stretch stretch) {
    return stretch.batches.stream()
        .filter(each -> each.flaw != Flaw.TOMBSTONE)
        .filter(each -> !onlyClicks || each.flaw == Flaw.JUNK || each.kind.equals("click"))
        .toList();
  }

  private boolean isWhole(Stretch stretch) {
    List<Batch> own = own(stretch);
    return isWhole(own)
        && own.stream()
            .filter(each -> each.shop != null)
            .collect(Collectors.groupingBy(Batch::shop))
            .values()
            .stream()
            .allMatch(ExactnessIT::isWhole);
  }

  private static boolean isWhole(List<Batch> events) {
    return events.stream().filter(each -> each.flaw != Flaw.NONE).mapToInt(Batch::count).sum()
        <= TOLERANCE * events.stream().mapToInt(Batch::count).sum();
  }

  private void check(Site site, Stretch stretch, String sql) {
    Map<String, Integer> truth =
        own(stretch).stream()
            .filter(each -> each.flaw == Flaw.NONE)
            .collect(Collectors.toMap(Batch::shop, Batch::count, Integer::sum));
    boolean isWhole = isWhole(stretch);
    await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              Map<String, Integer> exact = exactTotals(stretch);
              assertThat(truth.entrySet()).containsAll(exact.entrySet());
              assertThat(exact.equals(truth)).as("%s in %s", exact, stretch).isEqualTo(isWhole);
            });

    String namespace = site.topics().namespace();
    for (ChildProcess command :
        List.of(
            site.start(
                "bill", "--namespace", namespace, "--from", stretch.fromMs, "--to", stretch.toMs),
            site.start(
                "recount",
                "--namespace",
                namespace,
                "--from",
                stretch.fromMs,
                "--to",
                stretch.toMs),
            site.start(
                "query",
                "--job",
                site.write("asked.yaml", site.jobText()),
                "--from",
                stretch.fromMs,
                "--to",
                stretch.toMs,
                sql))) {

      assertThat(command.awaitExit(Site.PATIENCE))
          .as(() -> stretch + command.output())
          .isEqualTo(isWhole ? 0 : 1);
      if (isWhole) {
        assertThat(printed(command.output())).isEqualTo(truth);
      } else {
        assertThat(command.output()).contains("--accept");
      }
    }
  }

  /** Each shop's count in some CSV, which must be a seventh of its sum. */
  private static Map<String, Integer> printed(String output) {
    List<String> header =
        List.of(
            output
                .lines()
                .filter(line -> line.startsWith("from,"))
                .findFirst()
                .orElseThrow()
                .split(",", -1));
    Map<String, Integer> counts = new HashMap<>();
    for (String row : BillsIT.rowsOf(output).toList()) {
      String[] cells = row.replace("\"", "").split(",", -1);
      int count = Integer.parseInt(cells[header.indexOf("n")]);
      assertThat(Integer.parseInt(cells[header.indexOf("paid")])).isEqualTo(7 * count);
      counts.merge(cells[header.indexOf("shop")], count, Integer::sum);
    }
    return counts;
  }

  /** Each shop's count, if its total is called exact. It throws while input is missing. */
  private Map<String, Integer> exactTotals(Stretch stretch) throws IOException {
    URI uri =
        URI.create(
            "http://127.0.0.1:%d/api/queries/sales/totals?by=shop&from=%d&to=%d"
                .formatted(port, stretch.fromMs, stretch.toMs));
    Map<String, Integer> counts = new HashMap<>();
    try (var in = uri.toURL().openStream()) {
      for (JsonNode row : JsonRecords.read(in.readAllBytes(), JsonNode.class).get("rows")) {
        assertThat(row.get("reasons").toString()).doesNotContain("missing_input");
        if (row.get("basis").asText().equals("exact") && !row.get("degraded").asBoolean()) {
          counts.put(row.at("/group/shop").asText(), row.at("/measures/n/low").asInt());
        }
      }
    }
    return counts;
  }
}
