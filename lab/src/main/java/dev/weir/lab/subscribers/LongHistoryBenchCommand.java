package dev.weir.lab.subscribers;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times a gateway over a long history of many groups, through real processes. */
@Command(
    name = "history",
    description = {
      "Publish days of results for many groups while a gateway rolls them up. Then time a new gateway's start, totals and top ten, while full windows keep coming, and then a day's bill.",
      "It takes about 25 GB of disk, and exits 1 if any answer is wrong."
    },
    showDefaultValues = true)
public final class LongHistoryBenchCommand implements Callable<Integer> {

  private static final String PACING = "/api/queries/pacing/";
  private static final String OF_FIRST = "?campaign_id=" + LongHistory.campaign(0) + "&";

  @Spec private CommandSpec spec;

  @Option(names = "--groups", description = "Four for each campaign.")
  private int groups = 1_000_000;

  @Option(names = "--days", description = "The length of the history.")
  private int days = 30;

  @Option(names = "--shards", description = "Partitions of the results topic.")
  private int shards = 8;

  @Option(names = "--reads", description = "Totals a second, of today and of all the days in turn.")
  private int reads = 10_000;

  @Option(names = "--subscribers", description = "Each follows one campaign.")
  private int subscribers = 1000;

  @Option(
      names = "--rounds",
      description =
          "Of 30 s of reads each. The first includes compiling. With 0 it only publishes.")
  private int rounds = 4;

  @Option(names = "--gateway-cpus", paramLabel = "LIST", description = "Cores to pin gateways to.")
  private String gatewayCpus;

  @Option(
      names = "--dir",
      description =
          "A folder for Kafka's data and all logs. If a run with the same groups, days and shards"
              + " has ended there, its history is used again.")
  private Path folder;

  private long publishedToMs;

  @Override
  public Integer call() throws Exception {
    folder = folder == null ? Files.createTempDirectory("weir-") : Files.createDirectories(folder);
    String jobText = JobFile.defaultText() + "\nshards: " + shards + "\n";
    Job job = JobFile.parse(jobText);
    Path note = folder.resolve("history-%d-%d-%d".formatted(groups, days, shards));
    List<String> earlier = Files.exists(note) ? Files.readAllLines(note) : List.of();
    if (earlier.isEmpty() && Files.exists(folder.resolve("kafka"))) {
      throw new SetupException(folder + " has no whole history of this size. Empty it.");
    }
    Files.deleteIfExists(note); // A run that is stopped leaves windows that it would not tell of.
    Files.writeString(folder.resolve("job.yaml"), jobText);
    long liveMs =
        earlier.isEmpty()
            ? job.windowOf(System.currentTimeMillis())
            : Long.parseLong(earlier.get(0));
    long firstMs = WindowArithmetic.floor(liveMs, LongHistory.DAY_MS) - days * LongHistory.DAY_MS;
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        var history = new LongHistory(kafka.settings(), job, shards, groups, liveMs)) {
      if (earlier.isEmpty()) {
        SubscribersBenchCommand.createInput(kafka.settings(), job);
        try (var first = new GatewayProcess(kafka, folder, "first", gatewayCpus, firstMs)) {
          first.awaitReady();
          long beganNs = System.nanoTime();
          publishPast(history, first, firstMs, liveMs);
          say("Published %d days in %.0f s", days, secondsSince(beganNs));
          awaitRollups(kafka, job);
          say("Rolled them up in %.0f s", secondsSince(beganNs));
        }
      } else {
        publishedToMs = Long.parseLong(earlier.get(1));
      }
      int wrong = 0;
      if (rounds > 0) {
        long launchedNs = System.nanoTime();
        String name = "new-" + publishedToMs;
        try (var gateway = new GatewayProcess(kafka, folder, name, gatewayCpus, firstMs)) {
          wrong += time(gateway, history, liveMs, launchedNs);
        }
        // A bill also needs the window after its range. If that has no rollup, it is looked for by
        // the time of its commit, which in a history that was written just now means all of it.
        long savedToMs = WindowArithmetic.floor(liveMs, LongHistory.QUARTER_HOUR_MS);
        wrong +=
            timeBill(kafka, history, "a quarter before", savedToMs - LongHistory.QUARTER_HOUR_MS);
        wrong += timeBill(kafka, history, "with", savedToMs);
      }
      Files.writeString(note, liveMs + "\n" + publishedToMs + "\n");
      say("%d wrong. Logs are in %s", wrong, folder);
      return wrong == 0 ? 0 : 1;
    }
  }

  private void publishPast(LongHistory history, GatewayProcess gateway, long firstMs, long liveMs)
      throws InterruptedException {
    for (publishedToMs = firstMs; publishedToMs < liveMs; ) {
      long fromMs = publishedToMs;
      publishedToMs = Math.min(liveMs, fromMs + 24 * LongHistory.QUARTER_HOUR_MS);
      history.publish(fromMs, publishedToMs);
      gateway.await(
          PACING + "latest" + OF_FIRST,
          answer -> answer.path("window_end").asLong(firstMs) >= fromMs);
      if (publishedToMs % (5 * LongHistory.DAY_MS) == 0) {
        say("Published up to %s", Instant.ofEpochMilli(publishedToMs));
      }
    }
    gateway.await(
        PACING + "latest" + OF_FIRST, answer -> answer.path("window_end").asLong() == liveMs);
  }

  /** Waits until the index of rollups has stopped growing. */
  private void awaitRollups(LocalKafka kafka, Job job)
      throws InterruptedException, ExecutionException {
    var index = new TopicPartition(new TopicNames(job.namespace()).rollups(), 0);
    try (Admin admin = kafka.settings().admin()) {
      for (long before = -1, now = 0; now > before; ) {
        before = now;
        Thread.sleep(8000 + groups / 80);
        now =
            admin
                .listOffsets(Map.of(index, OffsetSpec.latest()))
                .partitionResult(index)
                .get()
                .offset();
      }
    }
  }

  /** Gives the number of wrong answers. */
  private int time(GatewayProcess gateway, LongHistory history, long liveMs, long launchedNs)
      throws Exception {
    var clients =
        new PacedTotalsClients(
            gateway.port(),
            groups / LongHistory.REGIONS,
            history::isRightTotal,
            text -> say("Wrong: %s", text));
    // A zone in which the day is nearly over, so that today is as long as it gets.
    int hours = Math.floorMod(22 - (int) (publishedToMs / 3_600_000 % 24) + 12, 24) - 12;
    String today = "last=today&tz=" + ZoneOffset.ofHours(hours).getId().replace("+", "%2B");
    List<String> ranges =
        List.of(
            today,
            "from="
                + (WindowArithmetic.floor(liveMs, LongHistory.DAY_MS) - days * LongHistory.DAY_MS));
    gateway.awaitReady();
    for (String range : ranges) {
      clients.check(0, gateway.text(PACING + "totals" + OF_FIRST + range));
      say("From an empty disk to %s: %.1f s", range, secondsSince(launchedNs));
    }
    ScheduledExecutorService live = Executors.newSingleThreadScheduledExecutor();
    AtomicInteger delivered = new AtomicInteger();
    try (var streams =
        new SseClients(List.of(gateway.port()), any -> delivered.incrementAndGet())) {
      IntStream.range(0, subscribers)
          .forEach(
              n -> streams.join(n, PACING + "stream?campaign_id=" + LongHistory.campaign(n), ""));
      var publishing =
          live.scheduleAtFixedRate(
              () -> publishWindow(history), 0, LongHistory.WINDOW_MS, TimeUnit.MILLISECONDS);
      clients.run(ranges, 50, 30); // Long ranges are merged once they have been asked about.
      for (int round = 0; round < rounds && !publishing.isDone(); round++) {
        say("Totals: %s", DeliveryChecker.percentilesOf(clients.run(ranges, reads, 30)));
        say("So far %d wrong, and refused: %s", clients.wrong(), clients.refusals());
        timeTopTen(gateway, clients, today);
      }
      say("%d streams are open, and got %d windows", streams.listening(), delivered.get());
    } finally {
      live.shutdown();
      live.awaitTermination(1, TimeUnit.MINUTES);
    }
    gateway
        .text("/metrics")
        .lines()
        .filter(line -> line.matches("weir_gateway_\\w+_bytes .*"))
        .forEach(line -> say("%s", line));
    return clients.wrong();
  }

  /** Bills the day up to a time, on the gateway's cores. Gives the number of wrong campaigns. */
  private int timeBill(LocalKafka kafka, LongHistory history, String ending, long toMs) {
    long fromMs = toMs - LongHistory.DAY_MS;
    Path output = folder.resolve("bill-" + toMs + "-" + publishedToMs + ".csv");
    List<String> command =
        InstallDirectory.weir(
            "bill", "--bootstrap=" + kafka.bootstrap(), "--from=" + fromMs, "--to=" + toMs);
    long beganNs = System.nanoTime();
    try (var bill = ChildProcess.start(GatewayProcess.pinnedTo(gatewayCpus, command), output)) {
      bill.awaitExit(Duration.ofMinutes(30));
      say("A day's bill, ending %s the last rollup: %.1f s", ending, secondsSince(beganNs));
      Map<String, Long> billed =
          bill.output()
              .lines()
              .filter(line -> line.contains(",\"c"))
              .map(line -> line.replace("\"", "").split(",", -1))
              .collect(Collectors.toMap(row -> row[2], row -> Long.valueOf(row[4]), Long::sum));
      return (int)
          IntStream.range(0, groups / LongHistory.REGIONS)
              .filter(
                  n ->
                      billed.getOrDefault(LongHistory.campaign(n), -1L)
                          != history.spend(n, fromMs, toMs))
              .count();
    }
  }

  private void publishWindow(LongHistory history) {
    history.publish(publishedToMs, publishedToMs + LongHistory.WINDOW_MS);
    publishedToMs += LongHistory.WINDOW_MS;
  }

  private void timeTopTen(GatewayProcess gateway, PacedTotalsClients clients, String range)
      throws IOException, InterruptedException {
    for (int nth = 0; nth < 2; nth++) {
      long askedNs = System.nanoTime();
      clients.check(9, gateway.text(PACING + "totals?by=campaign_id&top=10&" + range));
      say("Top ten: %.2f s", secondsSince(askedNs));
    }
  }

  private static double secondsSince(long timeNs) {
    return (System.nanoTime() - timeNs) / 1e9;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void say(String format, Object... values) {
    spec.commandLine().getOut().printf(Locale.ROOT, format + "%n", values).flush();
  }
}
