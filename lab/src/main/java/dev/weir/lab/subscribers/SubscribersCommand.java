package dev.weir.lab.subscribers;

import dev.weir.cli.local.Child;
import dev.weir.cli.local.Home;
import dev.weir.cli.local.LocalKafka;
import dev.weir.cli.local.Ports;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.gateway.auth.Access;
import dev.weir.gateway.auth.Tokens;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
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
      "Exits 1 if any window is missed, repeated or wrong."
    },
    showDefaultValues = true)
public final class SubscribersCommand implements Callable<Integer> {

  private static final long START_PATIENCE_MS = 120_000;
  private static final long DELIVERY_PATIENCE_MS = 30_000;

  enum Kill {
    NEVER,
    BETWEEN,
    DURING
  }

  @Spec private CommandSpec spec;

  @Option(names = "--subscribers", description = "Each has a token for one campaign.")
  private int subscribers = 2300;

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

  private final Tokens.Parties parties = new Tokens.Parties(Optional.empty(), "weir");
  private final List<Child> gateways = new ArrayList<>();
  private final Queue<Audience.Receipt> unchecked = new ConcurrentLinkedQueue<>();
  private final AtomicInteger received = new AtomicInteger();
  private volatile int killAtReceipt = -1;

  @Override
  public Integer call() throws Exception {
    folder = folder == null ? Files.createTempDirectory("weir-") : Files.createDirectories(folder);
    String jobText = JobFile.defaultText() + "\nshards: " + shards + "\n";
    Job job = JobFile.parse(jobText);
    Files.writeString(folder.resolve("job.yaml"), jobText);
    Files.writeString(secret(), UUID.randomUUID().toString());
    List<Integer> ports = Stream.generate(Ports::free).limit(kill == Kill.NEVER ? 1 : 2).toList();
    Deliveries deliveries = new Deliveries(subscribers, campaigns);
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Audience audience = new Audience(ports, this::receive)) {
      createInput(kafka.settings(), job);
      for (int port : ports) {
        gateways.add(startGateway(kafka, port));
        await(() -> isReady(port), "a gateway to start");
      }
      join(audience);
      String topic = new Topics(job.namespace()).results();
      try (var results = new MadeUpResults(kafka.settings(), topic, shards, campaigns)) {
        long firstMs = job.windowOf(System.currentTimeMillis());
        for (int nth = 0; nth < warmUp + windows; nth++) {
          publish(nth, firstMs + nth * job.windowMs(), results, audience, deliveries);
        }
      }
    } finally {
      gateways.forEach(Child::kill);
    }
    return report(deliveries);
  }

  private void publish(
      int nth, long startMs, MadeUpResults results, Audience audience, Deliveries deliveries) {
    long nextMs = System.currentTimeMillis() + everyMs;
    int receivedByNext = (nth + 1) * subscribers;
    String note = nth < warmUp ? "warm-up" : "";
    boolean fatal = nth == warmUp + windows / 2;
    if (fatal && kill == Kill.DURING) {
      killAtReceipt = receivedByNext - subscribers / 2;
      note = "gateway killed while sending this";
    }
    results.write(startMs);
    deliveries.published(startMs, System.currentTimeMillis());
    results.commit();
    waitUntil(() -> received.get() >= receivedByNext, DELIVERY_PATIENCE_MS);
    check(deliveries);
    if (fatal && kill == Kill.BETWEEN) {
      gateways.get(0).kill();
    }
    if (kill != Kill.NEVER && nth < (warmUp - 2) / 2 * 2) {
      // Back and forth, so that the second gateway has served someone before it is needed.
      audience.moveAll();
      await(() -> audience.listening() == subscribers, "every subscriber to move");
    }
    waitUntil(() -> false, nextMs - System.currentTimeMillis());
    check(deliveries);
    Deliveries.Tally tally = deliveries.windows().get(nth);
    out().printf("window %2d %s   %s%n", nth, Deliveries.percentiles(List.of(tally)), note).flush();
  }

  private void receive(Audience.Receipt receipt) {
    unchecked.add(receipt);
    if (received.incrementAndGet() == killAtReceipt) {
      ProcessHandle.of(gateways.get(0).pid()).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /** Parsing waits until a window has been delivered, so that it adds nothing to the delays. */
  private void check(Deliveries deliveries) {
    while (!unchecked.isEmpty()) {
      deliveries.check(unchecked.remove());
    }
  }

  private int report(Deliveries deliveries) {
    List<Deliveries.Tally> timed = deliveries.windows().subList(warmUp, warmUp + windows);
    out().printf("timed     %s%n", Deliveries.percentiles(timed));
    out()
        .printf(
            "%d missed, %d repeated, %d wrong. Logs are in %s%n",
            deliveries.missed(), deliveries.repeated(), deliveries.wrong(), folder)
        .flush();
    return deliveries.missed() + deliveries.repeated() + deliveries.wrong() == 0 ? 0 : 1;
  }

  private void join(Audience audience) {
    for (int subscriber = 0; subscriber < subscribers; subscriber++) {
      String campaign = MadeUpResults.campaign(subscriber % campaigns);
      long expiresMs = System.currentTimeMillis() + 86_400_000;
      Access access = new Access(true, Map.of("campaign_id", Set.of(campaign)), false, expiresMs);
      audience.join(
          subscriber,
          "/api/queries/pacing/stream?campaign_id=" + campaign,
          Tokens.sign(secret(), parties, access));
    }
    await(() -> audience.listening() == subscribers, "every subscriber to connect");
  }

  private Child startGateway(LocalKafka kafka, int port) {
    List<String> command = new ArrayList<>();
    if (!gatewayCpus.isEmpty()) {
      command.addAll(
          List.of("taskset", "-c", gatewayCpus.get(gateways.size() % gatewayCpus.size())));
    }
    command.addAll(Home.weir("run", "--bootstrap", kafka.bootstrap(), "--roles", "gateway"));
    command.add("--job=" + folder.resolve("job.yaml"));
    command.add("--data-dir=" + folder.resolve("gateway-" + port));
    command.add("--http-port=" + port);
    command.add("--jwt-secret-file=" + secret());
    return Child.start(
        command, Map.of("WEIR_JAVA_OPTS", "-Xmx512m"), folder.resolve("gateway-" + port + ".log"));
  }

  private static void createInput(KafkaSettings kafka, Job job) throws Exception {
    try (Admin admin = kafka.admin()) {
      var input =
          new NewTopic(job.topic(), 1, (short) 1)
              .configs(Map.of("message.timestamp.type", "LogAppendTime"));
      admin.createTopics(List.of(input)).all().get();
    }
  }

  private static boolean isReady(int port) {
    try {
      var url = URI.create("http://127.0.0.1:" + port + "/readyz").toURL();
      return ((HttpURLConnection) url.openConnection()).getResponseCode() == 200;
    } catch (IOException e) {
      return false;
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
