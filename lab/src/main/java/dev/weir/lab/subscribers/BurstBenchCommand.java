package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.Job;
import dev.weir.core.merge.ResultRows;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.subscribers.BurstResults.Kind;
import dev.weir.query.JobFile;
import dev.weir.tools.traffic.GeneratedAdEvent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times a gateway on the large load's results, with no readers or mergers. */
@Command(
    name = "gateway-burst",
    description = {
      "Publish exact and inexact windows of the large load, and their recounts. Time one gateway's streams and totals, and check every answer.",
      "It takes about 10 GB of disk, and exits 1 if any answer is wrong."
    },
    showDefaultValues = true)
public final class BurstBenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--campaigns", description = "Each has about 6.4 rows in a window.")
  private int campaigns = 250_000;

  @Option(names = "--shards", description = "Partitions of the results topic.")
  private int shards = 24;

  @Option(
      names = "--windows",
      description =
          "A letter for each: e is exact, s has skipped input, and o lacks input. A recount follows each e.")
  private String windows = "eeessesoeeee";

  @Option(
      names = "--past",
      description =
          "So many of those, which must be exact, are published before the gateway starts.")
  private int past;

  @Option(names = "--results", description = "As in a job file.")
  private String results = "rows";

  @Option(names = "--reads", description = "Totals a second, of a campaign's spend today.")
  private int reads = 10_000;

  @Option(names = "--subscribers", description = "Each follows one campaign.")
  private int subscribers = 1000;

  @Option(
      names = "--bots",
      description = "With any, each campaign has a budget. A bot follows ten.")
  private int bots;

  @Option(names = "--gateway-cpus", paramLabel = "LIST", description = "Cores to pin it to.")
  private String gatewayCpus;

  @Option(names = "--gateway-flag", paramLabel = "FLAG", description = "One for its 'weir run'.")
  private List<String> gatewayFlags = new ArrayList<>();

  @Option(names = "--dir", description = "An empty folder for Kafka's data and all logs.")
  private Path folder;

  private BurstTruth truth;
  private BurstBudgets budgets;
  private final Set<List<Integer>> windowsOfBots = new HashSet<>();
  private AtomicLongArray committedMs;
  private final Queue<SseClients.Receipt> receipts = new ConcurrentLinkedQueue<>();
  private int wrongEvents;

  @Override
  public Integer call() throws Exception {
    folder = folder == null ? Files.createTempDirectory("weir-") : Files.createDirectories(folder);
    String jobText =
        JobFile.defaultText()
            + "\nshards: "
            + shards
            + "\nresults: "
            + results
            + "\n"
            + (bots > 0 ? BurstBudgets.JOB_TEXT : "");
    Job job = JobFile.parse(jobText);
    Files.writeString(folder.resolve("job.yaml"), jobText);
    var topics = new TopicNames(job.namespace());
    ExecutorService threads = Executors.newCachedThreadPool();
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start()) {
      SubscribersBenchCommand.createInput(kafka.settings(), job);
      truth =
          new BurstTruth(
              job.windowOf(System.currentTimeMillis()) - past * BurstResults.WINDOW_MS,
              windows.chars().mapToObj(Kind::of).toList());
      budgets = new BurstBudgets(kafka.settings(), truth, campaigns);
      if (bots > 0) {
        budgets.writeTable();
      }
      committedMs = new AtomicLongArray(windows.length());
      if (past > 0) {
        publishPast(kafka, job, topics);
      }
      try (var gateway =
              new GatewayProcess(
                  kafka, folder, "gateway", gatewayCpus, truth.firstMs(), gatewayFlags);
          var live = new BurstResults(kafka.settings(), job, topics.results(), shards, campaigns);
          var recounts =
              new BurstResults(kafka.settings(), job, topics.recounts(), shards, campaigns);
          var streams = new SseClients(List.of(gateway.port()), receipts::add)) {
        gateway.awaitReady();
        for (int campaign = 0; campaign < subscribers; campaign++) {
          String filter = "?campaign_id=" + GeneratedAdEvent.campaignId(campaign);
          streams.join(campaign, "/api/queries/pacing/stream" + filter, "");
        }
        if (bots > 0) {
          gateway.await("/api/budgets/whole?campaign_id=none", its -> its.has("rows"));
          IntStream.range(0, bots)
              .forEach(bot -> streams.join(subscribers + bot, BurstBudgets.streamOf(bot), ""));
        }
        Future<?> publishing = threads.submit(() -> publish(live, recounts, threads));
        Future<Integer> alerts =
            threads.submit(() -> bots > 0 ? timeAlerts(topics, publishing) : 0);
        int wrong = visit(gateway, publishing) + wrongEvents + alerts.get();
        publishing.get();
        say("%d wrong. Logs are in %s", wrong, folder);
        return wrong == 0 ? 0 : 1;
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private void publishPast(LocalKafka kafka, Job job, TopicNames topics)
      throws InterruptedException {
    try (var first = new GatewayProcess(kafka, folder, "first", gatewayCpus, truth.firstMs())) {
      first.awaitReady(); // It makes the job's topics.
    }
    try (var live = new BurstResults(kafka.settings(), job, topics.results(), shards, campaigns)) {
      for (int window = 0; window < past; window++) {
        Kind kind = truth.kinds().get(window);
        live.publish(truth.startOf(window), kind, live.rowsOf(truth.startOf(window), kind));
      }
    }
  }

  private Void publish(BurstResults live, BurstResults recounts, ExecutorService threads)
      throws Exception {
    Queue<Long> inexact = new ArrayDeque<>();
    long dueMs = Math.max(System.currentTimeMillis(), truth.startOf(past + 1));
    for (int window = past; window < windows.length(); window++, dueMs += BurstResults.WINDOW_MS) {
      Kind kind = truth.kinds().get(window);
      Future<?> recounting =
          threads.submit(
              window > 0 && truth.kinds().get(window - 1) == Kind.EXACT && !inexact.isEmpty()
                  ? () -> recounts.publishRecount(inexact.remove())
                  : (Runnable) () -> {});
      List<ResultRows> rows = live.rowsOf(truth.startOf(window), kind);
      Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
      live.publish(truth.startOf(window), kind, rows);
      committedMs.set(window, System.currentTimeMillis());
      recounting.get();
      if (kind != Kind.EXACT) {
        inexact.add(truth.startOf(window));
      }
    }
    return null;
  }

  private int timeAlerts(TopicNames topics, Future<?> publishing) {
    List<List<Long>> delaysMs = new ArrayList<>();
    int wrong =
        budgets.watchAlerts(topics.alerts(), publishing::isDone, committedMs::get, delaysMs);
    sayByWindow("Alerts", delaysMs);
    return wrong;
  }

  /** Asks from the first window on, and gives the number of wrong totals. */
  private int visit(GatewayProcess gateway, Future<?> publishing) throws Exception {
    var clients =
        new PacedTotalsClients(
            gateway.port(),
            campaigns,
            GeneratedAdEvent::campaignId,
            Optional.of((campaign, answer) -> truth.isRightTotal(campaign, parse(answer))),
            text -> say("Wrong: %s", text));
    gateway.await("/api/queries/pacing/latest?campaign_id=none", its -> its.has("window_end"));
    List<Long> all = new ArrayList<>();
    for (boolean isLast = false; !isLast; ) {
      isLast = publishing.isDone();
      List<Long> delaysMs = clients.run(List.of("last=today"), reads, 10);
      all.addAll(delaysMs);
      sayStreams();
      say(
          "Totals:      %s   refused so far %s   %s",
          DeliveryChecker.percentilesOf(delaysMs), clients.refusals(), sizesOf(gateway));
    }
    say("All totals:  %s", DeliveryChecker.percentilesOf(all));
    return clients.wrong();
  }

  /** The delays from each window's last commit. */
  private void sayStreams() {
    List<List<Long>> ofWindows =
        Stream.<List<Long>>generate(ArrayList::new).limit(windows.length()).toList();
    List<List<Long>> ofBots =
        Stream.<List<Long>>generate(ArrayList::new).limit(windows.length()).toList();
    for (var receipt = receipts.poll(); receipt != null; receipt = receipts.poll()) {
      JsonNode event = parse(receipt.data());
      long endMs = event.path(event.has("to") ? "to" : "window_end").asLong();
      int window = (int) ((endMs - truth.firstMs()) / BurstResults.WINDOW_MS) - 1;
      if (receipt.event().equals("window")) {
        ofWindows.get(window).add(receipt.atMs() - committedMs.get(window));
        wrongEvents += truth.isRightWindow(receipt.subscriber(), event) ? 0 : 1;
      } else if (receipt.event().equals("budgets") && window >= 0) {
        if (windowsOfBots.add(List.of(receipt.subscriber(), window))) {
          ofBots.get(window).add(receipt.atMs() - committedMs.get(window));
        }
        event.path("rows").forEach(row -> wrongEvents += budgets.isRightRow(row, endMs) ? 0 : 1);
      }
    }
    sayByWindow("Stream", ofWindows);
    sayByWindow("Budget", ofBots);
  }

  private void sayByWindow(String what, List<List<Long>> delaysMs) {
    for (int window = past; window < delaysMs.size(); window++) {
      if (!delaysMs.get(window).isEmpty()) {
        say(
            "%s %2d %s: %s",
            what,
            window,
            windows.charAt(window),
            DeliveryChecker.percentilesOf(delaysMs.get(window)));
      }
    }
  }

  private static String sizesOf(GatewayProcess gateway) throws IOException, InterruptedException {
    return gateway
        .text("/metrics")
        .lines()
        .filter(line -> line.matches("weir_gateway_\\w+_bytes .*"))
        .map(line -> line.split("[_ ]", -1))
        .map(words -> "%s %.0f MB".formatted(words[2], Double.parseDouble(words[4]) / 1e6))
        .collect(Collectors.joining(", "));
  }

  /** It passes over any HTTP head. */
  private static JsonNode parse(String answer) {
    String body = answer.substring(answer.indexOf('{'));
    return JsonRecords.read(body.getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void say(String format, Object... values) {
    spec.commandLine().getOut().printf(Locale.ROOT, format + "%n", values).flush();
  }
}
