package dev.weir.lab.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.KafkaFutures;
import dev.weir.lab.faults.rig.SkewableHostClock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;

/** A job on a broker of its own, run by any build of Weir and at any time in the past. */
final class StoredJob implements AutoCloseable {

  static final ObjectMapper JSON = new ObjectMapper();
  static final Duration PATIENCE = Duration.ofMinutes(3);
  static final String INPUT = "events";
  static final String DISK = "kafka.tar.gz";
  static final String ANSWERS = "answers.json";

  /** A multiple of every tumbling window's length. */
  static final long STEP_MS = 10_000;

  /** What a build said of the windows from {@code fromMs} to {@code toMs}, by query. */
  record Answers(long fromMs, long toMs, long stoppedMs, Map<String, Answer> queries) {}

  /** Each is a line for each group. */
  record Answer(List<String> totals, List<String> bill) {}

  private final HttpClient http = HttpClient.newHttpClient();
  private final List<ChildProcess> children = new ArrayList<>();
  private final Random random = new Random(1);
  private final int httpPort = FreePorts.free();
  private final Path folder;
  private final Path launcher;
  private final SkewableHostClock clock;
  private final LocalKafka kafka;
  private long behindMs;

  /** The broker is not started. Every process will have a clock that is {@code behindMs} slow. */
  StoredJob(Path folder, Path launcher, long behindMs) {
    this(folder, launcher, behindMs, Map.of());
  }

  private StoredJob(Path folder, Path launcher, long behindMs, Map<String, String> ofBroker) {
    this.folder = folder;
    this.launcher = launcher;
    this.behindMs = behindMs;
    clock = new SkewableHostClock(folder.resolve("clock"));
    clock.shift(-behindMs / 1e3);
    kafka =
        LocalKafka.in(folder)
            .heap("512m")
            .flushed()
            .prefix(id -> clock.prefix())
            .configure((any, all) -> all.putAll(ofBroker))
            .build();
  }

  static Path fixture(String name) {
    return InstallDirectory.path().resolve("lab/src/test/stored").resolve(name);
  }

  static Answers answersIn(Path fixture) throws IOException {
    return JSON.readValue(fixture.resolve(ANSWERS).toFile(), Answers.class);
  }

  /** Starts a fixture's broker, at a time so long after it stopped. */
  static StoredJob open(Path folder, Path fixture, long stoppedForMs) throws IOException {
    return open(folder, fixture, stoppedForMs, Map.of());
  }

  /** The same, but nobody may create the topics of another version. */
  static StoredJob openLockedDown(Path folder, Path fixture, long stoppedForMs) throws IOException {
    var ofBroker =
        Map.of(
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "allow.everyone.if.no.acl.found", "true");
    StoredJob job = open(folder, fixture, stoppedForMs, ofBroker);
    var rules =
        List.of(
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW),
            new AccessControlEntry("User:*", "*", AclOperation.CREATE, AclPermissionType.DENY));
    var bindings =
        Stream.of(
                new ResourcePattern(
                    ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL),
                new ResourcePattern(ResourceType.TOPIC, "weir.v", PatternType.PREFIXED))
            .flatMap(resource -> rules.stream().map(rule -> new AclBinding(resource, rule)));
    try (Admin admin = job.kafka.settings().admin()) {
      KafkaFutures.await(admin.createAcls(bindings.toList()).all());
    }
    return job;
  }

  private static StoredJob open(
      Path folder, Path fixture, long stoppedForMs, Map<String, String> ofBroker)
      throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    long behindMs = System.currentTimeMillis() - answersIn(fixture).stoppedMs() - stoppedForMs;
    var job =
        new StoredJob(folder, InstallDirectory.path().resolve("bin/weir"), behindMs, ofBroker);
    job.tar("-xzf", fixture.resolve(DISK));
    job.startKafka();
    return job;
  }

  LocalKafka kafka() {
    return kafka;
  }

  long nowMs() {
    return System.currentTimeMillis() - behindMs;
  }

  /** Sets every process's clock forward. */
  void skipTo(long timeMs) {
    behindMs = System.currentTimeMillis() - timeMs;
    clock.shift(-behindMs / 1e3);
  }

  long nextBoundaryMs() {
    return (nowMs() / STEP_MS + 1) * STEP_MS;
  }

  void startKafka() {
    kafka.broker(0).start();
    kafka.awaitReady();
  }

  /** Runs {@code tar} with this mode on the broker's files. */
  void tar(String mode, Path archive) {
    succeed(start(Stream.of("tar", mode, archive, "-C", folder, "broker-0/data")));
  }

  /** Stops the broker, and makes a fixture of its files. */
  void save(Path fixture, Answers answers) throws IOException {
    kafka.broker(0).process().stop(PATIENCE);
    tar("-czf", fixture.resolve(DISK));
    JSON.writerWithDefaultPrettyPrinter().writeValue(fixture.resolve(ANSWERS).toFile(), answers);
  }

  /** Sends a few events every second. */
  void sendUntil(long timeMs) throws InterruptedException {
    while (nowMs() < timeMs) {
      send(20);
      Thread.sleep(700);
    }
  }

  ChildProcess startNode(Path jobFile, String roles) {
    return weir(
        "run",
        "--job=" + jobFile,
        "--roles=" + roles,
        "--data-dir=" + folder.resolve("node-" + children.size()),
        "--http-port=" + (roles.contains("gateway") ? httpPort : FreePorts.free()));
  }

  ChildProcess weir(String command, Object... options) {
    return start(
        Stream.of(
                clock.prefix().stream(),
                Stream.of(launcher, command),
                Stream.of(options),
                Stream.of("--bootstrap", kafka.bootstrap()))
            .flatMap(words -> words));
  }

  static String succeed(ChildProcess command) {
    assertThat(command.awaitExit(PATIENCE)).as(command::output).isZero();
    return command.output();
  }

  void send(int events) {
    send(IntStream.range(0, events).mapToObj(n -> nextEvent()));
  }

  void send(Stream<ProducerRecord<String, String>> records) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", kafka.bootstrap(), "max.in.flight.requests.per.connection", 1);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      records.map(producer::send).toList().forEach(KafkaFutures::await);
    }
  }

  Answer answer(String query, long fromMs, long toMs) {
    List<String> totals = exactTotals(query, fromMs, toMs);
    List<String> bill = bill("recount", "--query", query, "--from", fromMs, "--to", toMs);
    assertThat(bill("bill", "--query", query, "--from", fromMs, "--to", toMs)).isEqualTo(bill);
    return new Answer(totals, bill);
  }

  /** It waits until they are exact. */
  List<String> exactTotals(String query, long fromMs, long toMs) {
    JsonNode totals =
        await()
            .atMost(PATIENCE)
            .pollInterval(Duration.ofMillis(500))
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> totals(query, fromMs, toMs),
                seen ->
                    seen.path("to").asLong() == toMs
                        && seen.path("windows").asInt()
                            == seen.path("exact_windows").asInt()
                                + seen.path("recounted_windows").asInt());
    return totals.path("rows").valueStream().map(StoredJob::describe).sorted().toList();
  }

  /** The lines of CSV that a command prints. Only its messages have spaces. */
  List<String> bill(String command, Object... options) {
    return succeed(weir(command, options)).lines().filter(line -> !line.contains(" ")).toList();
  }

  @Override
  public void close() {
    children.forEach(ChildProcess::kill);
    kafka.close();
  }

  JsonNode totals(String query, long fromMs, long toMs) throws IOException, InterruptedException {
    String url = "http://127.0.0.1:%d/api/queries/%s/totals?from=%d&to=%d";
    var request = HttpRequest.newBuilder(URI.create(url.formatted(httpPort, query, fromMs, toMs)));
    return JSON.readTree(http.send(request.build(), BodyHandlers.ofString()).body());
  }

  private static String describe(JsonNode row) {
    List<String> words = new ArrayList<>();
    row.path("group").forEach(value -> words.add(value.asText()));
    row.path("measures")
        .forEachEntry(
            (name, bound) ->
                words.add(
                    "%s=%s[%s,%s]"
                        .formatted(
                            name, bound.get("estimate"), bound.get("low"), bound.get("high"))));
    return String.join(" ", words) + " degraded=" + row.get("degraded");
  }

  private ProducerRecord<String, String> nextEvent() {
    String campaign = "c" + random.nextInt(1 + random.nextInt(5));
    String region = random.nextBoolean() ? "eu" : "us";
    String type = random.nextInt(10) == 0 ? "click" : "impression";
    String value =
        "{\"campaign_id\":\"%s\",\"region\":\"%s\",\"type\":\"%s\",\"cost_micros\":%d,\"ts\":%d}"
            .formatted(campaign, region, type, random.nextInt(5000), nowMs());
    String key = random.nextBoolean() ? String.join("|", campaign, region, type) : null;
    return new ProducerRecord<>(INPUT, null, nowMs(), key, value);
  }

  private ChildProcess start(Stream<?> words) {
    Path log = folder.resolve(children.size() + ".log");
    ChildProcess child = ChildProcess.start(words.map(Object::toString).toList(), log);
    children.add(child);
    return child;
  }
}
