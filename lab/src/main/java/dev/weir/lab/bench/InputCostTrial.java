package dev.weir.lab.bench;

import static dev.weir.lab.bench.TrialSchedule.WINDOW_MS;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.SetupException;
import dev.weir.lab.firehose.ResultJudge;
import dev.weir.lab.firehose.WindowReport;
import dev.weir.lab.firehose.WindowReportSummary;
import dev.weir.tools.traffic.ExampleJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One node on one core, which reads and merges a steady load of one kind from a fresh broker. */
final class InputCostTrial {
  private static final String NAMESPACE = "inputs";
  private static final String PASSWORD = "benchmark";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  // In seconds: for the pump's pool and the node's start, at a fifth of the load, and at all of it.
  private static final int START = 10;
  private static final int CALM = 20;
  private static final int SETTLING = 20;

  /**
   * What was measured.
   *
   * @param nanos the whole process's CPU for an event
   * @param busy the share of its core that the node used
   * @param good the least share of groups with a good answer in any measured window
   * @param problems the promises that were broken, and faults of the load
   */
  record Cost(double nanos, double busy, double decoded, double good, List<String> problems) {}

  private final InputKind input;
  private final Path weir;
  private final double rate;
  private final int windows;
  private final Path folder;
  private final int tlsPort = FreePorts.free();

  InputCostTrial(InputKind input, Path weir, double rate, int windows, Path folder) {
    this.input = input;
    this.weir = weir;
    this.rate = rate;
    this.windows = windows;
    this.folder = folder;
  }

  Cost run(CoreSet forNode, CoreSet forLoad, String javaOptions)
      throws IOException, InterruptedException {
    Files.createDirectories(folder);
    try (TrialBroker broker =
        new TrialBroker(
            folder, forLoad, kafka -> kafka.configure((any, settings) -> configure(settings)))) {
      String bootstrap = broker.kafka().bootstrap();
      finish(forLoad.pin(firehose("topic", bootstrap)), "topic.log");
      long startMs = ((System.currentTimeMillis() + START * 1000L) / WINDOW_MS + 1) * WINDOW_MS;
      List<String> pumping = firehose("pump", bootstrap);
      pumping.add("--start=" + startMs / 1000);
      String jvm = CpuTime.KEEP_COMPILERS + " -XX:ActiveProcessorCount=1 " + javaOptions;
      // Each launcher chooses its Java as it would for this user.
      String usersJava = System.getenv().getOrDefault("JAVA_HOME", "");
      try (ChildProcess pump =
              ChildProcess.start(forLoad.pin(pumping), folder.resolve("pump.log"));
          ChildProcess node =
              ChildProcess.start(
                  forLoad.pin(node(bootstrap)),
                  Map.of("WEIR_JAVA_OPTS", jvm, "JAVA_HOME", usersJava),
                  folder.resolve("node.log"));
          ResultJudge judge =
              new ResultJudge(
                  broker.kafka().settings(), ExampleJob.PACING.topic(), List.of(NAMESPACE), 1)) {
        long fromMs = startMs + (CALM + SETTLING) * 1000L;
        // Sharing one core with its work, a JIT needs minutes, so the node is confined only now.
        sleepUntil(fromMs - WINDOW_MS);
        forNode.confine(node.pid());
        CpuTime.Meter meter = new CpuTime.Meter(node.pid());
        sleepUntil(fromMs);
        CpuTime before = meter.read();
        sleepUntil(fromMs + windows * WINDOW_MS);
        double seconds = meter.read().minus(before).seconds();
        if (pump.awaitExit(PATIENCE) != 0) {
          throw new SetupException("The pump failed:\n" + pump.lastLines(10));
        }
        return cost(judge, fromMs, seconds);
      }
    }
  }

  private Cost cost(ResultJudge judge, long fromMs, double seconds) throws InterruptedException {
    List<WindowReport> reports = new ArrayList<>();
    while (!judge.isFinished()) {
      reports.addAll(judge.poll());
      Thread.sleep(100);
    }
    List<String> problems =
        new ArrayList<>(WindowReportSummary.of(reports, judge.strays(NAMESPACE)).breaches());
    reports.removeIf(report -> report.endMs() <= fromMs);
    List<WindowReport> measured = reports.subList(0, windows);
    if (measured.stream().anyMatch(each -> each.unsure() || each.behindMs() > Workload.LAG_MS)) {
      problems.add("the load fell behind");
    }
    return new Cost(
        1e9 * seconds / (double) measured.stream().mapToLong(WindowReport::events).sum(),
        1000 * seconds / (double) (windows * WINDOW_MS),
        measured.stream().mapToDouble(WindowReport::decoded).average().orElseThrow(),
        measured.stream().mapToDouble(each -> each.accuracy().goodGroups()).min().orElseThrow(),
        problems);
  }

  /** The pump needs a plain listener, so TLS gets one of its own. */
  private void configure(Map<String, String> broker) {
    broker.put("log.retention.check.interval.ms", "1000");
    broker.put("log.initial.task.delay.ms", "1000");
    if (input == InputKind.DEFAULTS) {
      String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
      List<String> command = new ArrayList<>(List.of(keytool, "-genkeypair", "-keyalg", "EC"));
      command.addAll(List.of("-dname", "CN=broker", "-ext", "san=ip:127.0.0.1"));
      command.addAll(List.of("-storepass", PASSWORD, "-keystore", keystore()));
      finish(command, "keytool.log");
      for (String key : List.of("listeners", "advertised.listeners")) {
        broker.merge(key, ",SSL://127.0.0.1:" + tlsPort, String::concat);
      }
      broker.put("ssl.keystore.location", keystore());
      broker.put("ssl.keystore.password", PASSWORD);
    }
  }

  private String keystore() {
    return folder.resolve("broker.p12").toString();
  }

  private List<String> firehose(String verb, String bootstrap) {
    List<String> command =
        new ArrayList<>(
            InstallDirectory.weir(
                "firehose",
                verb,
                "--bootstrap=" + bootstrap,
                "--partitions=20",
                "--keep-mb=192",
                "--pool=1000",
                "--rate=" + rate / 5,
                "--calm=" + CALM,
                "--burst=" + (SETTLING + windows * WINDOW_MS / 1000),
                "--tail=0",
                "--seed=" + Math.floorMod(folder.hashCode(), 1_000_000)));
    command.addAll(input.load());
    return command;
  }

  /** Recounts are off, since they would use whatever CPU the node has left. */
  private List<String> node(String bootstrap) throws IOException {
    String pacing = Files.readString(weir.resolve("examples/pacing.yaml"));
    Path job = folder.resolve("job.yaml");
    Files.writeString(
        job, input.values.jobText(pacing) + "\nrecounts: \"off\"\nnamespace: " + NAMESPACE + "\n");
    List<String> command =
        new ArrayList<>(
            List.of(
                weir.resolve("bin/weir").toString(),
                "run",
                "--roles=reader,merger",
                "--cpus=1",
                "--job=" + job,
                "--data-dir=" + folder.resolve("data"),
                "--http-port=" + FreePorts.free()));
    if (input == InputKind.EXACT) {
      command.add("--exact");
    }
    if (input == InputKind.DEFAULTS) {
      List<String> settings =
          List.of(
              "security.protocol=SSL",
              "ssl.truststore.location=" + keystore(),
              "ssl.truststore.password=" + PASSWORD);
      command.add("--kafka-config=" + Files.write(folder.resolve("tls.properties"), settings));
    }
    command.add(
        "--bootstrap=" + (input == InputKind.DEFAULTS ? "127.0.0.1:" + tlsPort : bootstrap));
    return command;
  }

  private void finish(List<String> command, String log) {
    ChildProcess child = ChildProcess.start(command, folder.resolve(log));
    if (child.awaitExit(PATIENCE) != 0) {
      throw new SetupException(child.lastLines(10));
    }
  }

  private static void sleepUntil(long timeMs) throws InterruptedException {
    Thread.sleep(Math.max(0, timeMs - System.currentTimeMillis()));
  }
}
