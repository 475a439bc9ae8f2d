package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times a new gateway's first total over a long history, through real processes. */
@Command(
    name = "gateway-start",
    description = {
      "Publish a day of results while one gateway follows them, kill it, and time new gateways from"
          + " launch to their first total of the whole day. It takes about 6.5 GB of disk.",
      "Exits 1 if any total is wrong."
    },
    showDefaultValues = true)
public final class GatewayStartupBenchCommand implements Callable<Integer> {

  private static final long QUARTER_HOUR_MS = 900_000;
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  /** One transaction for each window would take longer to write, and be no harder to read. */
  private static final int WINDOWS_PER_COMMIT = 6;

  @Spec private CommandSpec spec;

  @Option(names = "--hours", description = "The length of the history.")
  private int hours = 24;

  @Option(names = "--campaigns", description = "Each has eight rows in a window.")
  private int campaigns = 820;

  @Option(names = "--shards", description = "Partitions of the results topic.")
  private int shards = 16;

  @Option(names = "--sampled-every", description = "One window in this many is sampled.")
  private int sampledEvery = 10;

  @Option(
      names = "--starts",
      description =
          "New gateways to time. Before each, one recount and five results are published.")
  private int starts = 5;

  @Option(names = "--gateway-cpus", paramLabel = "LIST", description = "Cores to pin gateways to.")
  private String gatewayCpus;

  @Option(names = "--dir", description = "An empty folder for Kafka's data and all logs.")
  private Path folder;

  private final HttpClient http = HttpClient.newHttpClient();
  private final int port = FreePorts.free();
  private Job job;
  private long firstMs;
  private int published;
  private int wrong;

  @Override
  public Integer call() throws Exception {
    folder = folder == null ? Files.createTempDirectory("weir-") : Files.createDirectories(folder);
    String jobText = JobFile.defaultText() + "\nshards: " + shards + "\n";
    job = JobFile.parse(jobText);
    Files.writeString(folder.resolve("job.yaml"), jobText);
    long agoMs = System.currentTimeMillis() - Duration.ofHours(hours).toMillis();
    firstMs = agoMs / QUARTER_HOUR_MS * QUARTER_HOUR_MS;
    TopicNames topics = new TopicNames(job.namespace());
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start()) {
      SubscribersBenchCommand.createInput(kafka.settings(), job);
      try (ChildProcess first = launch(kafka, "first");
          var results =
              new SyntheticResults(kafka.settings(), topics.results(), shards, campaigns);
          var recounts =
              new SyntheticResults(kafka.settings(), topics.recounts(), shards, campaigns)) {
        await(first, "/readyz", answer -> answer.has("status"));
        publish(results, hours * 360 - 5 * starts - 1);
        await(first, totals(0), answer -> answer.path("windows").asInt() == published);
        Thread.sleep(5000); // A gateway looks for something to save every few seconds.
        first.kill();
        for (int nth = 0; nth < starts; nth++) {
          publish(results, 5);
          recounts.write(startMs(nth * sampledEvery), true);
          recounts.commit();
          time(kafka, nth);
        }
      }
    }
    out().printf("%d wrong. Logs are in %s%n", wrong, folder).flush();
    return wrong == 0 ? 0 : 1;
  }

  private void publish(SyntheticResults results, int windows) {
    for (int left = windows - 1; left >= 0; left--) {
      results.write(startMs(published), published % sampledEvery > 0);
      published++;
      if (left % WINDOWS_PER_COMMIT == 0) {
        results.commit();
      }
    }
  }

  private void time(LocalKafka kafka, int nth) throws Exception {
    long launchedNs = System.nanoTime();
    try (ChildProcess gateway = launch(kafka, "new-" + nth)) {
      await(gateway, "/readyz", answer -> answer.has("status"));
      long readyNs = System.nanoTime();
      check(0, nth + 1);
      long dayNs = System.nanoTime();
      check(91, -1); // The second window of a quarter of an hour, so 89 must be read again.
      out()
          .printf(
              Locale.ROOT,
              "%d windows: ready after %.1f s, the day's total after %.1f s; an odd start took %.1f s%n",
              published,
              (readyNs - launchedNs) / 1e9,
              (dayNs - launchedNs) / 1e9,
              (System.nanoTime() - dayNs) / 1e9)
          .flush();
      gateway.kill();
    }
  }

  /** Asks once, for one campaign. A negative number of recounts is not checked. */
  private void check(int from, int recounted) throws Exception {
    JsonNode answer = get(totals(from));
    double truth = 0;
    for (int nth = from; nth < published; nth++) {
      for (int region = 0; region < SyntheticResults.REGIONS; region++) {
        double spend = SyntheticResults.spend(startMs(nth), 0, region);
        truth += Math.rint(spend / 2000);
      }
    }
    if (answer.at("/rows/0/measures/impressions/high").asDouble() != truth
        || (recounted >= 0 && answer.path("recounted_windows").asInt() != recounted)) {
      wrong++;
      out().printf("Expected %.0f impressions, but got %s%n", truth, answer).flush();
    }
  }

  private long startMs(int nth) {
    return firstMs + nth * job.windowLengthMs();
  }

  private String totals(int from) {
    return "/api/queries/pacing/totals?campaign_id=%s&from=%d"
        .formatted(SyntheticResults.campaign(0), startMs(from));
  }

  private ChildProcess launch(LocalKafka kafka, String name) throws Exception {
    List<String> command = new ArrayList<>();
    if (gatewayCpus != null) {
      command.addAll(List.of("taskset", "-c", gatewayCpus));
    }
    command.addAll(
        InstallDirectory.weir("run", "--bootstrap", kafka.bootstrap(), "--roles", "gateway"));
    command.add("--job=" + folder.resolve("job.yaml"));
    command.add("--data-dir=" + folder.resolve(name));
    command.add("--http-port=" + port);
    command.add("--start=" + firstMs);
    return ChildProcess.start(command, Map.of(), folder.resolve(name + ".log"));
  }

  private void await(ChildProcess gateway, String path, Predicate<JsonNode> expected)
      throws InterruptedException {
    long untilNs = System.nanoTime() + PATIENCE.toNanos();
    while (gateway.isAlive() && System.nanoTime() < untilNs) {
      try {
        if (expected.test(get(path))) {
          return;
        }
      } catch (IOException notListening) {
        // It is still starting.
      }
      Thread.sleep(100);
    }
    throw new SetupException("Gave up waiting for " + path + ". See the logs in " + folder);
  }

  private JsonNode get(String path) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    return JsonRecords.read(
        http.send(request, HttpResponse.BodyHandlers.ofByteArray()).body(), JsonNode.class);
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
