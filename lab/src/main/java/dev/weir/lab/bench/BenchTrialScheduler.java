package dev.weir.lab.bench;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.bench.Contender.Unit;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Measures any number of contenders, in as few trials as the machine's cores allow. */
final class BenchTrialScheduler {

  private static final int ATTEMPTS = 3;

  private final BenchOptions options;
  private final PrintWriter out;
  private final CoreSet cores = CoreSet.allowed();
  private final Path folder;
  private final List<ContenderMeasurement> everything = new ArrayList<>();
  private int trials;
  private ProducerAndBrokerCpu lastUpstream;

  BenchTrialScheduler(BenchOptions options, PrintWriter out) throws IOException {
    this.options = options;
    this.out = out;
    this.folder = Files.createTempDirectory(Files.createDirectories(options.workDir()), "run-");
    out.println("Output of every process, and measurements.json, are in " + folder);
  }

  /** Builds the contenders and turns their budgets into CPUs, with a trial if that takes one. */
  List<Contender> prepare(List<Contender> contenders, Workload workload)
      throws IOException, InterruptedException {
    List<Contender> yardsticks = new ArrayList<>();
    if (contenders.stream().anyMatch(contender -> contender.unit() == Unit.EXACT_IN_BURST)) {
      yardsticks.add(Contender.parse("exact").inCpus(workload.ampleCores(EngineKind.EXACT)));
    }
    if (contenders.stream().anyMatch(contender -> contender.unit() == Unit.FLINK_AT_NORMAL)) {
      // With few tasks, since idle ones cost CPU too and would inflate what Flink is said to need.
      double cpus = EngineKind.FLINK.ampleCores(workload.load().eventsPerSecond());
      yardsticks.add(Contender.parse("flink").inCpus(cpus));
    }
    EngineLauncher launcher = new EngineLauncher(options);
    contenders.forEach(launcher::build);
    yardsticks.forEach(launcher::build);

    double exactCpus = 0;
    double flinkCpus = 0;
    for (Contender yardstick : yardsticks) {
      boolean flink = yardstick.engine().isFlink();
      Workload load = flink ? workload.withoutBurst() : workload;
      ContenderMeasurement found = measure("Yardstick", List.of(yardstick), load).get(0);
      if (!found.qualifies()) {
        throw new SetupException(
            yardstick.name() + " did not keep up, so its need is unknown. Give budgets in CPUs.");
      }
      // Without a burst, all of this is normal load, and by now Flink is fully warm.
      flinkCpus = flink ? found.burstCpus() : flinkCpus;
      exactCpus = flink ? exactCpus : found.burstCpus();
    }
    List<Contender> ready = new ArrayList<>();
    for (Contender contender : contenders) {
      ready.add(
          contender.inCpus(
              switch (contender.unit()) {
                case CPUS -> 1;
                case AMPLE -> workload.ampleCores(contender.engine());
                case EXACT_IN_BURST -> exactCpus;
                case FLINK_AT_NORMAL -> flinkCpus;
              }));
    }
    return ready;
  }

  /** Every contender meets the same events, also when they do not all fit into one trial. */
  List<ContenderMeasurement> measure(String title, List<Contender> contenders, Workload workload)
      throws IOException, InterruptedException {
    List<ContenderMeasurement> measurements = new ArrayList<>();
    int room = cores.count() - options.loadCores(workload);
    for (List<Contender> batch : heats(contenders, room)) {
      out.println();
      out.println(title + ": " + workload);
      List<ContenderMeasurement> found = attempt(batch, workload);
      MeasurementTables.trial(found, out);
      if (options.producers.areStock() || options.firehose) {
        out.println(lastUpstream.describe(found.get(0).burstEvents()));
      }
      measurements.addAll(found);
      everything.addAll(found);
      Files.write(folder.resolve("measurements.json"), JsonRecords.write(everything));
    }
    return measurements;
  }

  /** Puts each contender into the first heat that has cores for it, or else into a new one. */
  static List<List<Contender>> heats(List<Contender> contenders, int cores) {
    List<List<Contender>> heats = new ArrayList<>();
    for (Contender contender : contenders) {
      var room =
          heats.stream()
              .filter(
                  batch ->
                      batch.stream().mapToInt(Contender::cores).sum() + contender.cores() <= cores)
              .findFirst();
      room.ifPresentOrElse(
          batch -> batch.add(contender), () -> heats.add(new ArrayList<>(List.of(contender))));
    }
    return heats;
  }

  /** Only the generator's failure is tried again. Whatever a contender does is its result. */
  private List<ContenderMeasurement> attempt(List<Contender> batch, Workload workload)
      throws IOException, InterruptedException {
    if (batch.get(0).cores() > cores.count()) {
      throw new SetupException(
          batch.get(0).name() + " needs more cores than there are. Lower --scale.");
    }
    for (int attempt = 1; ; attempt++) {
      try {
        BurstTrial trial = new BurstTrial(options, workload, folder.resolve("trial-" + ++trials));
        List<ContenderMeasurement> found = trial.run(batch, cores);
        lastUpstream = trial.upstream();
        return found;
      } catch (BurstTrial.Spoiled e) {
        if (attempt == ATTEMPTS) {
          throw new SetupException(
              "The generator failed " + ATTEMPTS + " times. " + e.getMessage(), e);
        }
        out.println("Starting again, as the generator failed. " + e.getMessage());
      }
    }
  }
}
