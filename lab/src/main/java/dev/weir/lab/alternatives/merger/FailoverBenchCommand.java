package dev.weir.lab.alternatives.merger;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.CleanupOnExit;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.lab.common.Quantiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir bench mergers}. */
@Command(
    name = "mergers",
    showDefaultValues = true,
    description = {
      "Compare the fencing standby with Kafka Streams, side by side on the same traffic.",
      "Each design runs once to be killed and once to be frozen, with 4 s windows."
    })
public final class FailoverBenchCommand implements Callable<Integer> {

  private static final int WARM_UP_WINDOWS = 5;

  private static final String HEADER =
      """
      | Design and fault | Calm delay p50 / max, ms | Cores, publisher / standby | Faults with no \
      late window | Delay at a fault p50 / max, ms | Late windows | Verify and replay |
      |---|---|---|---|---|---|---|""";

  @Spec private CommandSpec spec;

  @Option(
      names = "--designs",
      split = ",",
      paramLabel = "DESIGN",
      defaultValue = "fencing,streams",
      description = "Fencing is Weir's. Classic, hasty and streams are settings of Kafka Streams.")
  private List<MergerDesign> designs;

  // Compares the designs on an untuned cluster, where fencing was on time after 20 of 20 kills and
  // Kafka Streams after none. Off because Streams deserves its best settings; turn it on to see
  // what a cluster that you cannot tune costs. See journal/merger.md.
  @Option(names = "--stock", description = "Leave Kafka's settings as they come.")
  private boolean stock;

  @Option(names = "--brokers", paramLabel = "N", description = "How many brokers.")
  private int brokers = 1;

  @Option(names = "--rate", paramLabel = "N", description = "Events a second.")
  private int rate = 5000;

  @Option(names = "--campaigns", paramLabel = "N", description = "Each has eight groups.")
  private int campaigns = 41;

  @Option(names = "--reader-cpus", paramLabel = "N", description = "Too few, and readers shed.")
  private double readerCpus = 2;

  @Option(names = "--calm", paramLabel = "N", description = "Windows to measure with no fault.")
  private int calmWindows = 10;

  @Option(names = "--faults", paramLabel = "N", description = "Of each kind, for each design.")
  private int faults = 20;

  @Option(
      names = "--phases",
      split = ",",
      paramLabel = "MS",
      defaultValue = "-1500,-1000,-500,-200,0,80,140,200,260,320",
      description = "When to strike, counted from the close. Taken in turn.")
  private List<Long> phasesMs;

  @Option(names = "--work-dir", paramLabel = "DIR", description = "Where to leave the logs.")
  private Path workDir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--port", paramLabel = "N", description = "Kafka's first port, or 0 for any.")
  private int port;

  private record Outcome(String row, boolean verified) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PrintWriter out = spec.commandLine().getOut();
    Path folder = Files.createTempDirectory(Files.createDirectories(workDir), "weir-mergers");
    out.println("Logs are in " + folder);
    List<Outcome> outcomes = compare(folder);
    out.println(HEADER);
    outcomes.forEach(outcome -> out.println(outcome.row()));
    return outcomes.stream().allMatch(Outcome::verified) ? 0 : 1;
  }

  private List<Outcome> compare(Path folder) throws InterruptedException, ExecutionException {
    CleanupOnExit.toDelete(folder.resolve("kafka"));
    var cluster = LocalKafka.in(folder.resolve("kafka")).brokers(brokers).firstPort(port);
    if (!stock) {
      MergerDesign.tune(cluster);
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try (LocalKafka kafka = cluster.stock(stock).start()) {
      ChildProcess generator = generate(kafka, folder);
      FailoverTrial.Venue venue =
          new FailoverTrial.Venue(kafka.settings(), stock, readerCpus, folder);
      // Starting and verifying are heavy, so nobody measures while another heat does either.
      CyclicBarrier together =
          new CyclicBarrier(designs.size() * FailoverTrial.Fault.values().length);
      List<Future<Outcome>> heats = new ArrayList<>();
      for (MergerDesign design : designs) {
        for (FailoverTrial.Fault fault : FailoverTrial.Fault.values()) {
          heats.add(threads.submit(() -> run(new FailoverTrial(design, fault, venue), together)));
        }
      }
      List<Outcome> outcomes = new ArrayList<>();
      for (Future<Outcome> trial : heats) {
        outcomes.add(trial.get());
      }
      generator.kill();
      return outcomes;
    } finally {
      threads.shutdownNow();
    }
  }

  private ChildProcess generate(LocalKafka kafka, Path folder) {
    return ChildProcess.start(
        InstallDirectory.weir(
            "generate",
            "--bootstrap=" + kafka.bootstrap(),
            "--scenario=steady",
            "--rate=" + rate,
            "--campaigns=" + campaigns,
            "--partitions=8",
            "--duration=86400",
            "--max-lag=60"),
        folder.resolve("generate.log"));
  }

  private Outcome run(FailoverTrial trial, CyclicBarrier together) throws Exception {
    try (trial) {
      together.await(5, TimeUnit.MINUTES);
      trial.rest(WARM_UP_WINDOWS);
      long startMs = System.currentTimeMillis();
      FailoverTrial.Calm calm = trial.rest(calmWindows);
      List<Long> worstMs = new ArrayList<>();
      for (int i = 0; i < faults; i++) {
        long phaseMs = phasesMs.get(i % phasesMs.size());
        worstMs.add(trial.strike(phaseMs));
        spec.commandLine()
            .getOut()
            .printf("%s at %+d ms: longest delay %d ms%n", trial.name(), phaseMs, worstMs.get(i));
      }
      Collection<Long> allMs = trial.delaysSince(startMs);
      together.await(faults + 1L, TimeUnit.MINUTES);
      boolean verified = trial.stopAndVerify();
      return new Outcome(
          String.format(
              Locale.ROOT,
              "| %s | %s | %.3f / %.3f | %d of %d | %s | %d of %d | %s |",
              trial.name(),
              spread(calm.delaysMs()),
              calm.publisherCpu(),
              calm.standbyCpu(),
              faults - late(worstMs),
              faults,
              spread(worstMs),
              late(allMs),
              allMs.size(),
              verified ? "pass" : "FAIL"),
          verified);
    }
  }

  private static long late(Collection<Long> delaysMs) {
    return delaysMs.stream().filter(delayMs -> delayMs > FailoverTrial.DEADLINE_MS).count();
  }

  private static String spread(List<Long> delaysMs) {
    Quantiles spread = Quantiles.of(delaysMs, Long::doubleValue);
    return delaysMs.isEmpty() ? "-" : "%.0f / %.0f".formatted(spread.median(), spread.max());
  }
}
