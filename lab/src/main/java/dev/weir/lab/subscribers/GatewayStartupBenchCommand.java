package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.Job;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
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
      try (var first = new GatewayProcess(kafka, folder, "first", gatewayCpus, firstMs);
          var results =
              new SyntheticResults(kafka.settings(), topics.results(), shards, campaigns);
          var recounts =
              new SyntheticResults(kafka.settings(), topics.recounts(), shards, campaigns)) {
        first.awaitReady();
        publish(results, hours * 360 - 5 * starts - 1);
        first.await(totals(0), answer -> answer.path("windows").asInt() == published);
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
    try (var gateway = new GatewayProcess(kafka, folder, "new-" + nth, gatewayCpus, firstMs)) {
      gateway.awaitReady();
      long readyNs = System.nanoTime();
      check(gateway, 0, nth + 1);
      long dayNs = System.nanoTime();
      check(
          gateway, 91, -1); // The second window of a quarter of an hour, so 89 must be read again.
      out()
          .printf(
              Locale.ROOT,
              "%d windows: ready after %.1f s, the day's total after %.1f s; an odd start took %.1f s%n",
              published,
              (readyNs - launchedNs) / 1e9,
              (dayNs - launchedNs) / 1e9,
              (System.nanoTime() - dayNs) / 1e9)
          .flush();
    }
  }

  /** Asks once, for one campaign. A negative number of recounts is not checked. */
  private void check(GatewayProcess gateway, int from, int recounted) throws Exception {
    JsonNode answer = gateway.get(totals(from));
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

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
