package dev.weir.lab.bench;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.TopicNames;
import dev.weir.tools.traffic.ExampleJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Starts each engine through the same command that a user would type. */
final class EngineLauncher {

  private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(20);
  private static final List<EngineKind> RUN_ANY_JOB =
      List.of(EngineKind.WEIR, EngineKind.EXACT, EngineKind.FLINK_SQL);

  private final BenchOptions options;

  EngineLauncher(BenchOptions options) {
    this.options = options;
  }

  /** Has a launcher build whatever it needs now, and not while a trial is under way. */
  void build(Contender contender) {
    EngineKind engine = contender.engine();
    if (options.example != ExampleJob.PACING && !RUN_ANY_JOB.contains(engine)) {
      throw new SetupException(
          engine + " runs only the pacing job. Use one of " + RUN_ANY_JOB + ".");
    }
    if (engine.isFlink() || engine == EngineKind.CHECKOUT) {
      Path log = options.workDir().resolve("build.log");
      ChildProcess help =
          ChildProcess.start(
              List.of(program(contender), "--help"), Map.of("WEIR_NO_BUILD", "0"), log);
      if (help.awaitExit(BUILD_TIMEOUT) != 0) {
        throw new SetupException("Cannot build " + engine + ":\n" + help.lastLines(20));
      }
    }
  }

  /** Starts the processes of a contender that publishes to the namespace's results topic. */
  List<ChildProcess> start(
      Contender contender, Workload workload, String bootstrap, TopicNames topics, Path folder)
      throws IOException {
    EngineKind engine = contender.engine();
    int processes = engine.isFlink() || engine == EngineKind.UNIFORM ? 1 : options.nodes;
    Path job = Files.createDirectories(folder).resolve("job.yaml");
    Files.writeString(
        job, jobText(contender, workload) + "\nnamespace: " + topics.namespace() + "\n");
    // It warms up on the whole machine, but must size itself for the cores that it will be held to.
    int cores = contender.cores() / (options.givesWholeCores(contender, processes) ? processes : 1);
    String jvm = CpuTime.KEEP_COMPILERS + " -XX:ActiveProcessorCount=" + cores;
    String heap = options.heap == null ? "" : " -Xmx" + options.heap;
    Map<String, String> environment =
        Map.of(
            "WEIR_JAVA_OPTS", jvm + heap + " " + options.javaOptions,
            "FLINK_JAVA_OPTS", jvm + " " + flinkMemory(contender) + " " + options.flinkJavaOptions);

    List<ChildProcess> children = new ArrayList<>();
    for (int i = 0; i < processes; i++) {
      Path data = folder.resolve("data-" + i);
      double cpus = contender.cpus() * options.shareOf(i, processes);
      List<String> command = new ArrayList<>(List.of(program(contender)));
      command.addAll(
          switch (engine) {
            case WEIR, CHECKOUT -> node(job, data, cpus);
            case EXACT -> node(job, data, cpus, "--exact");
            case UNIFORM -> List.of("bench", "uniform", "--results=" + topics.results());
            case FLINK -> flink("standard", contender, topics, data);
            case FLINK_FASTEST -> flink("fastest", contender, topics, data);
            case FLINK_SQL -> flink("sql", contender, topics, data);
          });
      command.add("--bootstrap=" + bootstrap);
      Path log = folder.resolve("node-" + i + ".log");
      children.add(ChildProcess.start(command, environment, log));
    }
    return children;
  }

  /** Another version may not know all that this one's example says. */
  private String jobText(Contender contender, Workload workload) throws IOException {
    return contender.engine() == EngineKind.CHECKOUT
        ? Files.readString(checkout(contender).resolve("examples/pacing.yaml"))
        : workload.jobText();
  }

  /** Starts a merger for the readers that {@link #start} started in the same folder. */
  ChildProcess startMerger(Contender contender, String bootstrap, Path folder, CoreSet cores) {
    List<String> command =
        List.of(
            program(contender),
            "run",
            "--roles=merger",
            "--job=" + folder.resolve("job.yaml"),
            "--data-dir=" + folder.resolve("merger"),
            "--http-port=" + FreePorts.free(),
            "--bootstrap=" + bootstrap);
    return ChildProcess.start(cores.pin(command), Map.of(), folder.resolve("merger.log"));
  }

  /** On its script's 2 GiB, a Flink of many tasks is late. It is also spared every page fault. */
  private static String flinkMemory(Contender contender) {
    int gibibytes = Math.max(2, (contender.cores() + 2) / 3);
    return "-Xms%dg -Xmx%dg -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages"
        .formatted(gibibytes, gibibytes);
  }

  private String program(Contender contender) {
    EngineKind engine = contender.engine();
    Path home = engine == EngineKind.CHECKOUT ? checkout(contender) : InstallDirectory.path();
    return home.resolve(engine.isFlink() ? "scripts/flink-baseline" : "weir").toString();
  }

  private Path checkout(Contender contender) {
    Path folder = options.checkout == null ? null : options.checkout.resolve(contender.subfolder());
    if (folder == null || !Files.isExecutable(folder.resolve("weir"))) {
      throw new SetupException(
          contender.name() + " needs --checkout DIR, with a Weir in DIR/" + contender.subfolder());
    }
    return folder.toAbsolutePath();
  }

  private List<String> node(Path job, Path data, double cpus, String... more) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "run", "--job=" + job, "--data-dir=" + data, "--http-port=" + FreePorts.free()));
    arguments.addAll(List.of(more));
    if (options.mergerApart) {
      arguments.add("--roles=reader");
    }
    if (!options.cold) {
      arguments.add("--cpus=" + cpus);
    }
    return arguments;
  }

  private List<String> flink(String variant, Contender contender, TopicNames topics, Path data) {
    return List.of(
        "--example=" + options.example.name(),
        "--variant=" + variant,
        "--parallelism=" + contender.cores(),
        "--results=" + topics.results(),
        "--data-dir=" + data);
  }
}
