package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.Child;
import dev.weir.cli.watch.Result;
import dev.weir.tap.TapInterceptor;
import dev.weir.tap.TappedProducer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Taps in applications that know nothing of Weir's generator, against a node with too little CPU.
 */
class TapIT {

  private static final String DIGESTED = "weir_events_digested_total";
  private static final int DIGESTED_ENOUGH = 100_000;

  /** So that on any machine, a node with enough CPU to work at all has too little to be exact. */
  private static final String DEAR_TO_DECODE = "\"seen\":[" + "{\"a\":1},".repeat(200) + "{}]";

  @TempDir private Path folder;
  private final List<CompletableFuture<Void>> applications = new ArrayList<>();
  private volatile boolean stopping;

  @Test
  void everyKindOfTapSparesTheReaderAndLeavesVerifyAndReplayAsTheyWere() throws Exception {
    try (Site site = new Site(folder, "2s")) {
      site.createInput(2, "LogAppendTime");
      Child node = site.startNode("--cpus", 0.06);
      site.awaitWindows(windows -> !windows.isEmpty());

      run(site, KafkaProducer::new, Map.of("interceptor.classes", TapInterceptor.class.getName()));
      awaitMoreDigested(node);
      stop();

      run(site, TappedProducer::new, Map.of("transactional.id", site.input()));
      awaitMoreDigested(node);

      run(site, TappedProducer::new, Map.of());
      run(site, KafkaProducer::new, Map.of());
      try (var forger = site.kafka().producer(Map.of())) {
        forger.send(new ProducerRecord<>(site.topics().digests(), 0, null, new byte[99])).get();
      }
      awaitMetric(node, "weir_digests_refused_total", 1);
      awaitMoreDigested(node);

      finishAndCheck(site, node);
    }
  }

  private static void awaitMoreDigested(Child node) throws IOException {
    awaitMetric(node, DIGESTED, metric(node, DIGESTED) + DIGESTED_ENOUGH);
  }

  /** Verifies the results, and replays them with the digests gone. */
  private void finishAndCheck(Site site, Child node) throws Exception {
    stop();
    site.awaitWindowsPast(System.currentTimeMillis());
    node.stop(Duration.ofSeconds(30));
    try (Admin admin = site.kafka().admin()) {
      admin.deleteTopics(List.of(site.topics().digests(), site.topics().partials())).all().get();
    }
    site.verify();
    site.run("replay", "--into", site.input() + "_again");
    assertThat(records(site, site.input() + "_again"))
        .isEqualTo(records(site, site.topics().results()));
  }

  private void stop() {
    stopping = true;
    applications.forEach(CompletableFuture::join);
    stopping = false;
  }

  private static List<String> records(Site site, String topic) {
    return site.results(topic).stream().map(Result::text).sorted().toList();
  }

  private void run(
      Site site,
      Function<Map<String, Object>, Producer<String, String>> maker,
      Map<String, String> more) {
    Map<String, Object> config = new HashMap<>(more);
    config.put("bootstrap.servers", site.kafka().bootstrap());
    config.put("key.serializer", StringSerializer.class.getName());
    config.put("value.serializer", StringSerializer.class.getName());
    config.put("weir.namespace", site.topics().namespace());
    SplittableRandom random = new SplittableRandom(applications.size());
    var thread = Executors.newSingleThreadExecutor();
    applications.add(
        CompletableFuture.runAsync(
            () -> {
              try (Producer<String, String> producer = maker.apply(config)) {
                serveAds(producer, site.input(), more.containsKey("transactional.id"), random);
              }
            },
            thread));
    thread.shutdown();
  }

  /** Up to 40,000 events a second. Every fourth transaction reaches the log and is aborted. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void serveAds(
      Producer<String, String> producer,
      String topic,
      boolean transactional,
      SplittableRandom random) {
    long giveUpMs = System.currentTimeMillis() + Site.PATIENCE.toMillis();
    if (transactional) {
      producer.initTransactions();
    }
    for (int round = 0; !stopping && System.currentTimeMillis() < giveUpMs; round++) {
      var paced = new CompletableFuture<Void>().completeOnTimeout(null, 50, TimeUnit.MILLISECONDS);
      if (transactional) {
        producer.beginTransaction();
      }
      for (int i = 0; i < 2000; i++) {
        String campaign = "c" + random.nextInt(3);
        String value =
            "{\"type\":\"impression\",\"campaign_id\":\""
                + campaign
                + "\",\"region\":\"eu\",\"ad\":{\"cost_micros\":7},"
                + DEAR_TO_DECODE
                + ",\"cost_micros\":"
                + random.nextInt(5000)
                + "}";
        producer.send(new ProducerRecord<>(topic, campaign + "|eu|impression", value));
      }
      producer.flush();
      if (transactional && round % 4 == 3) {
        producer.abortTransaction();
      } else if (transactional) {
        producer.commitTransaction();
      }
      paced.join();
    }
  }

  private static void awaitMetric(Child node, String name, double least) {
    await()
        .atMost(Site.PATIENCE)
        .pollInterval(Duration.ofMillis(500))
        .untilAsserted(() -> assertThat(metric(node, name)).isGreaterThanOrEqualTo(least));
  }

  private static double metric(Child node, String name) throws IOException {
    URI address = URI.create(find("is running, at (\\S+)", node.output()) + "/metrics");
    try (InputStream in = address.toURL().openStream()) {
      String metrics = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      return Double.parseDouble(find("(?m)^" + name + " (\\S+)", metrics));
    }
  }

  private static String find(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().findFirst().orElseThrow().group(1);
  }
}
