package dev.weir.lab.subscribers;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A gateway in a process of its own, for the job file in a benchmark's folder. */
final class GatewayProcess implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofMinutes(30);

  private final HttpClient http = HttpClient.newHttpClient();
  private final int port = FreePorts.free();
  private final Path log;
  private final ChildProcess process;

  /** If the cores are not null, it is pinned to them. */
  GatewayProcess(LocalKafka kafka, Path folder, String name, String cores, long firstMs) {
    this(kafka, folder, name, cores, firstMs, List.of());
  }

  GatewayProcess(
      LocalKafka kafka, Path folder, String name, String cores, long firstMs, List<String> flags) {
    List<String> command =
        pinnedTo(
            cores,
            InstallDirectory.weir("run", "--bootstrap", kafka.bootstrap(), "--roles", "gateway"));
    command.add("--job=" + folder.resolve("job.yaml"));
    command.add("--data-dir=" + folder.resolve(name));
    command.add("--http-port=" + port);
    command.add("--start=" + firstMs);
    command.addAll(flags);
    log = folder.resolve(name + ".log");
    process = ChildProcess.start(command, Map.of(), log);
  }

  static List<String> pinnedTo(String cores, List<String> command) {
    List<String> pinned =
        new ArrayList<>(cores == null ? List.of() : List.of("taskset", "-c", cores));
    pinned.addAll(command);
    return pinned;
  }

  int port() {
    return port;
  }

  void awaitReady() throws InterruptedException {
    await("/readyz", answer -> answer.has("status"));
  }

  void await(String path, Predicate<JsonNode> expected) throws InterruptedException {
    long untilNs = System.nanoTime() + PATIENCE.toNanos();
    while (process.isAlive() && System.nanoTime() < untilNs) {
      try {
        if (expected.test(get(path))) {
          return;
        }
      } catch (IOException notListening) {
        // It is still starting.
      }
      Thread.sleep(100);
    }
    throw new SetupException("Gave up waiting for " + path + ". See " + log);
  }

  JsonNode get(String path) throws IOException, InterruptedException {
    return JsonRecords.read(text(path).getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  String text(String path) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  void kill() {
    process.kill();
  }

  @Override
  public void close() {
    kill();
  }
}
