package dev.weir.lab.subscribers;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times windows from the results topic to many subscribers, through real gateway processes. */
@Command(
    name = "subscribers",
    description = {
      "Time each window from its commit to thousands of filtered streams on one gateway, which is"
          + " killed half way so that they move to a second.",
      "With --dashboards and --bots, also time and check all that those ask for, while each window"
          + " is recounted two seconds after it.",
      "Exits 1 if anything is missed, repeated, refused or wrong."
    },
    showDefaultValues = true)
public final class SubscribersBenchCommand implements Callable<Integer> {

  private static final long START_PATIENCE_MS = 120_000;
  private static final long PAST_PATIENCE_MS = 1_800_000;
  private static final long RECOUNT_AFTER_MS = 2000;
  private static final long DELIVERY_PATIENCE_MS = 30_000;

  enum Kill {
    NEVER,
    BETWEEN,
    DURING
  }

  @Spec private CommandSpec spec;

  @Option(names = "--subscribers", description = "Each has a token for one campaign.")
  private int subscribers = 2300;

  @Option(names = "--dashboards", description = "Open tabs, besides the subscribers.")
  private int dashboards;

  @Option(
      names = "--bots",
      description = "Subscribers that also ask for today's total each window.")
  private int bots;

  @Option(
      names = "--past-hours",
      description = "Hours of results to publish first. Each takes about 200 MB of disk.")
  private double pastHours;

  @Option(names = "--campaigns", description = "Each has eight rows in a window.")
  private int campaigns = 820;

  @Option(names = "--shards", description = "Partitions of the results topic.")
  private int shards = 4;

  @Option(names = "--windows", description = "Windows to time.")
  private int windows = 20;

  @Option(
      names = "--warm-up",
      description = "Windows before those, in which subscribers alternate between the gateways.")
  private int warmUp = 6;

  @Option(names = "--every-ms", description = "The time between windows.")
  private long everyMs = 10_000;

  @Option(
      names = "--kill",
      description = "never, between (two windows) or during (when half have received one).")
  private Kill kill = Kill.DURING;

  @Option(
      names = "--gateway-cpus",
      paramLabel = "LIST",
      description = "Cores to pin gateways to. Give it twice for each to have its own.")
  private List<String> gatewayCpus = List.of();

  @Option(names = "--dir", description = "An empty folder for Kafka's data and all logs.")
  private Path folder;

  private final TokenVerifier.Parties parties = new TokenVerifier.Parties(Optional.empty(), "weir");
  private final List<ChildProcess> gateways = new ArrayList<>();
  private final Queue<SseClients.Receipt> unchecked = new ConcurrentLinkedQueue<>();
  private final AtomicInteger received = new AtomicInteger();
  private volatile int killAtReceipt = Integer.MAX_VALUE;
  private volatile SseClients clients;
  private DashboardAndBotClients visitors;
  private DeliveryChecker deliveries;
  private long windowMs;
  private long firstLiveMs;

  @Override
  public Integer call() throws Exception {
    if (dashboards + bots > 0 && kill != Kill.NEVER) {
      throw new SetupException("Dashboards and bots ask one gateway. Add --kill never.");
    }
    folder = folder == null ? Files.createTempDirectory("weir-") : Files.createDirectories(folder);
    String jobText = JobFile.defaultText() + "\nshards: " + shards + "\n";
    Job job = JobFile.parse(jobText);
    Files.writeString(folder.resolve("job.yaml"), jobText);
    Files.writeString(secret(), UUID.randomUUID().toString());
    List<Integer> ports =
        Stream.generate(FreePorts::free).limit(kill == Kill.NEVER ? 1 : 2).toList();
    windowMs = job.windowLengthMs();
    firstLiveMs = job.windowOf(System.currentTimeMillis());
    long firstMs = job.windowOf(firstLiveMs - (long) (pastHours * 3_600_000));
    var published = new ExpectedSpendTotals(campaigns, windowMs, firstLiveMs);
    visitors =
        new DashboardAndBotClients(dashboards, bots, campaigns, windowMs, published, this::sign);
    deliveries = new DeliveryChecker(streams(), campaigns);
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        SseClients listening = new SseClients(ports, this::receive)) {
      clients = listening;
      createInput(kafka.settings(), job);
      for (int port : ports) {
        gateways.add(startGateway(kafka, port, firstMs));
        await(() -> get(port, "/readyz").isPresent(), "a gateway to start");
      }
      TopicNames topics = new TopicNames(job.namespace());
      try (var results =
              new SyntheticResults(kafka.settings(), topics.results(), shards, campaigns);
          var recounts =
              new SyntheticResults(kafka.settings(), topics.recounts(), shards, campaigns)) {
        publishPast(firstMs, results, published, ports);
        join();
        for (int nth = 0; nth < warmUp + windows; nth++) {
          publish(nth, results, recounts);
        }
        waitUntil(visitors::allAnswered, DELIVERY_PATIENCE_MS);
        check();
      }
    } finally {
      gateways.forEach(ChildProcess::kill);
    }
    return report();
  }

  private int streams() {
    return visitors.count() + subscribers;
  }

  private void publishPast(
      long firstMs, SyntheticResults results, ExpectedSpendTotals published, List<Integer> ports) {
    if (firstMs == firstLiveMs) {
      return;
    }
    out().printf("Publishing %d past windows.%n", (firstLiveMs - firstMs) / windowMs).flush();
    for (long startMs = firstMs; startMs < firstLiveMs; startMs += windowMs) {
      results.write(startMs, published.isExact(startMs));
      results.commit();
    }
    String last = "\"window_end\":" + firstLiveMs;
    for (int port : ports) {
      BooleanSupplier caughtUp =
          () -> get(port, "/api/queries/pacing/latest").orElse("").contains(last);
      if (!waitUntil(caughtUp, PAST_PATIENCE_MS)) {
        throw new SetupException("A gateway did not read the past. See the logs in " + folder);
      }
    }
    received.set(-streams()); // Each stream will begin with the last of these.
  }

  private void publish(int nth, SyntheticResults results, SyntheticResults recounts) {
    long startMs = firstLiveMs + nth * windowMs;
    long nextMs = System.currentTimeMillis() + everyMs;
    int receivedByNext = (nth + 1) * streams();
    String note = nth < warmUp ? "warm-up" : "";
    boolean fatal = nth == warmUp + windows / 2;
    if (fatal && kill == Kill.DURING) {
      killAtReceipt = receivedByNext - streams() / 2;
      note = "gateway killed while sending this";
    }
    results.write(startMs);
    deliveries.published(startMs, System.currentTimeMillis());
    results.commit();
    stirUntil(() -> received.get() >= receivedByNext, DELIVERY_PATIENCE_MS);
    if (visitors.count() > 0) {
      stirUntil(() -> false, RECOUNT_AFTER_MS);
      recounts.write(startMs, true);
      recounts.commit();
    }
    check();
    if (fatal && kill == Kill.BETWEEN) {
      gateways.get(0).kill();
    }
    if (kill != Kill.NEVER && nth < (warmUp - 2) / 2 * 2) {
      // Back and forth, so that the second gateway has served someone before it is needed.
      clients.moveAll();
      await(() -> clients.listening() == streams(), "every subscriber to move");
    }
    stirUntil(() -> false, nextMs - System.currentTimeMillis());
    check();
    DeliveryChecker.Tally tally = deliveries.windows().get(nth);
    out()
        .printf("window %2d %s   %s%n", nth, DeliveryChecker.percentiles(List.of(tally)), note)
        .flush();
  }

  private void stirUntil(BooleanSupplier done, long patienceMs) {
    waitUntil(
        () -> {
          visitors.stir(clients);
          return done.getAsBoolean();
        },
        patienceMs);
  }

  private void receive(SseClients.Receipt receipt) {
    unchecked.add(receipt);
    visitors.react(receipt, clients);
    if (receipt.event().equals("window") && received.incrementAndGet() == killAtReceipt) {
      ProcessHandle.of(gateways.get(0).pid()).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /** Parsing waits until a window has been delivered, so that it adds nothing to the delays. */
  private void check() {
    while (!unchecked.isEmpty()) {
      SseClients.Receipt receipt = unchecked.remove();
      switch (receipt.event()) {
        case "window" -> deliveries.check(receipt);
        case "summary" -> visitors.checkSummary(receipt, this::commitIfTimed);
        default -> out().printf("A stream was ended: %s%n", receipt.data());
      }
    }
    visitors.checkAnswers(deliveries.windows().size() > warmUp);
  }

  private Optional<Long> commitIfTimed(long startMs) {
    int nth = (int) ((startMs - firstLiveMs) / windowMs);
    return nth < warmUp ? Optional.empty() : Optional.of(deliveries.windows().get(nth).committedMs);
  }

  private int report() {
    List<DeliveryChecker.Tally> timed = deliveries.windows().subList(warmUp, warmUp + windows);
    out().printf("%-13s%s%n", "windows", DeliveryChecker.percentiles(timed));
    visitors
        .delaysMs()
        .forEach((kind, ms) -> out().printf("%-13s%s%n", kind, DeliveryChecker.percentilesOf(ms)));
    int wrong = deliveries.wrong() + visitors.wrong();
    int failed = visitors.failed(windows);
    out()
        .printf(
            "%d missed, %d repeated, %d wrong, %d failed. Logs are in %s%n",
            deliveries.missed(), deliveries.repeated(), wrong, failed, folder)
        .flush();
    return deliveries.missed() + deliveries.repeated() + wrong + failed == 0 ? 0 : 1;
  }

  private void join() {
    for (int subscriber = 0; subscriber < streams(); subscriber++) {
      if (subscriber < visitors.count()) {
        visitors.join(subscriber, clients);
      } else {
        String campaign = SyntheticResults.campaign(subscriber % campaigns);
        clients.join(
            subscriber, "/api/queries/pacing/stream?campaign_id=" + campaign, tokenFor(campaign));
      }
    }
    await(() -> clients.listening() == streams(), "every subscriber to connect");
  }

  private String tokenFor(String campaign) {
    long expiresMs = System.currentTimeMillis() + 86_400_000;
    return sign(new AccessRights(true, Map.of("campaign_id", Set.of(campaign)), false, expiresMs));
  }

  private String sign(AccessRights access) {
    return TokenVerifier.sign(secret(), parties, access);
  }

  private ChildProcess startGateway(LocalKafka kafka, int port, long firstMs) {
    List<String> command = new ArrayList<>();
    if (!gatewayCpus.isEmpty()) {
      command.addAll(
          List.of("taskset", "-c", gatewayCpus.get(gateways.size() % gatewayCpus.size())));
    }
    command.addAll(
        InstallDirectory.weir("run", "--bootstrap", kafka.bootstrap(), "--roles", "gateway"));
    command.add("--job=" + folder.resolve("job.yaml"));
    command.add("--data-dir=" + folder.resolve("gateway-" + port));
    command.add("--start=" + Instant.ofEpochMilli(firstMs));
    command.add("--http-port=" + port);
    command.add("--jwt-secret-file=" + secret());
    return ChildProcess.start(
        command, Map.of("WEIR_JAVA_OPTS", "-Xmx512m"), folder.resolve("gateway-" + port + ".log"));
  }

  static void createInput(KafkaSettings kafka, Job job) throws Exception {
    try (Admin admin = kafka.admin()) {
      var input =
          new NewTopic(job.topic(), 1, (short) 1)
              .configs(Map.of("message.timestamp.type", "LogAppendTime"));
      admin.createTopics(List.of(input)).all().get();
    }
  }

  /** Empty if the gateway refuses, or is not there. */
  private Optional<String> get(int port, String path) {
    try {
      var connection = URI.create("http://127.0.0.1:" + port + path).toURL().openConnection();
      connection.setRequestProperty(
          "Authorization", "Bearer " + tokenFor(SyntheticResults.campaign(0)));
      try (var body = connection.getInputStream()) {
        return Optional.of(new String(body.readAllBytes(), StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private void await(BooleanSupplier done, String what) {
    if (!waitUntil(done, START_PATIENCE_MS)) {
      throw new SetupException("Gave up waiting for " + what + ". See the logs in " + folder);
    }
  }

  private static boolean waitUntil(BooleanSupplier done, long patienceMs) {
    long untilMs = System.currentTimeMillis() + patienceMs;
    while (!done.getAsBoolean()) {
      if (System.currentTimeMillis() >= untilMs) {
        return false;
      }
      LockSupport.parkNanos(10_000_000);
    }
    return true;
  }

  private Path secret() {
    return folder.resolve("secret");
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
