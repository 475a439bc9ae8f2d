package dev.weir.lab.bench;

import static dev.weir.lab.bench.TrialSchedule.DEADLINE_MS;
import static dev.weir.lab.bench.TrialSchedule.WINDOW_MS;

import dev.weir.cli.local.BrokerProcess;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;

/**
 * One burst on a fresh broker. Every contender reads the same live input on cores of its own, and
 * the broker and the generator share the cores that are left.
 */
final class BurstTrial {

  /** The generator could not keep its schedule, so nothing was learnt about the contenders. */
  static final class Spoiled extends Exception {
    private static final long serialVersionUID = 1;

    Spoiled(String reason) {
      super(reason);
    }
  }

  private static final long LONGEST_START_MS = 120_000;
  private static final long READ_CPU_EVERY_MS = 25;

  private final BenchOptions options;
  private final Workload workload;
  private final Path folder;
  private final List<ContenderProcesses> entrants = new ArrayList<>();
  private final List<ChildProcess> generators = new ArrayList<>();
  private final List<ChildProcess> mergers = new ArrayList<>();
  private ProducerAndBrokerCpu upstream;
  private boolean stopped;

  BurstTrial(BenchOptions options, Workload workload, Path folder) {
    this.options = options;
    this.workload = workload;
    this.folder = folder;
  }

  List<ContenderMeasurement> run(List<Contender> contenders, CoreSet cores)
      throws IOException, InterruptedException, Spoiled {
    CoreSet spare = cores.skip(contenders.stream().mapToInt(Contender::cores).sum());
    // A machine that is too small still gives a figure, but contenders then share with the load.
    CoreSet forLoad = spare.count() < options.loadCores(workload) ? cores : spare;
    try (TrialBroker broker = new TrialBroker(folder, forLoad)) {
      LocalKafka kafka = broker.kafka();
      workload.topic().ensure(kafka.settings());
      try {
        enter(contenders, cores, forLoad, kafka.settings());
        awaitStart(kafka.settings());
        return options.firehose ? pumpAndScore(kafka, forLoad) : generateAndScore(kafka, forLoad);
      } finally {
        generators.forEach(ChildProcess::kill);
        stopContenders();
      }
    }
  }

  private List<ContenderMeasurement> generateAndScore(LocalKafka kafka, CoreSet cores)
      throws IOException, InterruptedException, Spoiled {
    TrialSchedule schedule = play(kafka, cores);
    generators.forEach(ChildProcess::kill);
    stopContenders();
    TrialScorer scorer = new TrialScorer(kafka.settings(), workload, schedule);
    return scorer.measure(entrants, scorer.readLog(entrants), e -> rerun(e, kafka.settings()));
  }

  private List<ContenderMeasurement> pumpAndScore(LocalKafka kafka, CoreSet cores)
      throws IOException, InterruptedException, Spoiled {
    try (FirehoseAudit audit = new FirehoseAudit(kafka.settings(), entrants)) {
      TrialSchedule schedule = play(kafka, cores);
      stopContenders();
      audit.finish(schedule);
      return new TrialScorer(kafka.settings(), workload, schedule)
          .measure(entrants, audit::of, entrant -> rerun(entrant, kafka.settings()));
    }
  }

  private void stopContenders() {
    if (!stopped) {
      stopped = true;
      entrants.parallelStream().forEach(ContenderProcesses::close);
      mergers.forEach(ChildProcess::kill);
    }
  }

  private void enter(
      List<Contender> contenders, CoreSet cores, CoreSet forLoad, KafkaSettings kafka)
      throws IOException {
    CoreSet free = cores;
    for (Contender contender : contenders) {
      TopicNames topics = new TopicNames(namespace(contender, entrants.size()));
      CoreSet own = free.first(contender.cores());
      free = free.skip(own.count());
      Path home = folder.resolve(topics.namespace());
      EngineLauncher launcher = new EngineLauncher(options);
      var processes = launcher.start(contender, workload, kafka.bootstrap(), topics, home);
      entrants.add(new ContenderProcesses(contender, own, processes, kafka, topics));
      if (options.mergerApart) {
        mergers.add(launcher.startMerger(contender, kafka.bootstrap(), home, forLoad));
      }
    }
  }

  /**
   * Waits until each has made its results topic. A JVM that touches its heap first can take half a
   * minute to get that far, and would lose that much of its warm-up.
   */
  private void awaitStart(KafkaSettings kafka) throws InterruptedException {
    long untilMs = System.currentTimeMillis() + LONGEST_START_MS;
    try (Admin admin = kafka.admin()) {
      while (System.currentTimeMillis() < untilMs) {
        Set<String> made = KafkaFutures.await(admin.listTopics().names());
        if (entrants.stream().allMatch(e -> !e.isAlive() || made.contains(e.topics().results()))) {
          return;
        }
        Thread.sleep(200);
      }
    }
  }

  private TrialSchedule play(LocalKafka kafka, CoreSet cores)
      throws IOException, InterruptedException, Spoiled {
    TrialSchedule schedule =
        TrialSchedule.startingAfter(
            System.currentTimeMillis() + TrialSchedule.BOOT_MS,
            options.warmUpSeconds * 1000L,
            options.burstSeconds * 1000L,
            workload.latenessMs());
    ChildProcess generator = startLoad(kafka.bootstrap(), schedule, cores);

    // Sharing one core with its work, a JIT needs minutes. So as a rule nobody is confined until
    // now.
    watch(options.cold ? 0 : schedule.warmMs(), () -> false);
    for (ContenderProcesses entrant : entrants) {
      entrant.confine(options);
    }
    BrokerProcess broker = kafka.broker(0);
    watch(schedule.burstStartMs(), () -> false);
    ProducerAndBrokerCpu before = ProducerAndBrokerCpu.read(generator.pid(), broker);
    watch(schedule.burstEndMs(), () -> false);
    upstream = ProducerAndBrokerCpu.read(generator.pid(), broker).minus(before);
    watch(schedule.burstEndMs() + schedule.latenessMs() + DEADLINE_MS, () -> false);
    watch(schedule.giveUpMs(), () -> allArrived(schedule));
    return schedule;
  }

  /** Gives the generator that will send the burst. */
  private ChildProcess startLoad(String bootstrap, TrialSchedule schedule, CoreSet cores)
      throws IOException {
    int rehearsalS = options.rehearsalSeconds;
    if (options.firehose) {
      return generate(cores.pin(workload.pump(bootstrap, schedule, rehearsalS)), "pump.log");
    } else if (options.producers.areStock()) {
      return generate(
          cores.pin(workload.unbroken(bootstrap, schedule, rehearsalS)), "generate.log");
    }
    generate(cores.pin(workload.warmUp(bootstrap, schedule, rehearsalS * 1000L)), "warm-up.log");
    var measured = workload.measured(bootstrap, schedule, schedule.warmMs());
    return generate(cores.pin(measured), "generate.log");
  }

  private ReplayComparison rerun(ContenderProcesses entrant, KafkaSettings kafka) {
    TopicNames topics = entrant.topics();
    return options.replay && entrant.contender().engine() == EngineKind.WEIR
        ? ReplayComparison.of(
            kafka, topics, folder.resolve(topics.namespace()).resolve("replay.log"))
        : ReplayComparison.NOT_TRIED;
  }

  private ChildProcess generate(List<String> command, String log) throws IOException {
    ChildProcess generator =
        ChildProcess.start(
            options.producers.applyTo(command, folder),
            options.producers.environment(workload),
            folder.resolve(log));
    generators.add(generator);
    return generator;
  }

  private static String namespace(Contender contender, int place) {
    return contender.engine() + "-" + place;
  }

  /** What producers and the broker spent during the burst. */
  ProducerAndBrokerCpu upstream() {
    return upstream;
  }

  private boolean allArrived(TrialSchedule schedule) {
    long lastMs = schedule.burstEndMs() - WINDOW_MS;
    return entrants.stream().allMatch(e -> !e.isAlive() || e.arrivals().of(lastMs).isPresent());
  }

  /** Reads everyone's CPU time until a time or a condition, and once more after it. */
  private void watch(long untilMs, BooleanSupplier done) throws InterruptedException, Spoiled {
    boolean last;
    do {
      last = System.currentTimeMillis() >= untilMs || done.getAsBoolean();
      Thread.sleep(READ_CPU_EVERY_MS);
      entrants.forEach(entrant -> entrant.readCpu(System.currentTimeMillis()));
      for (ChildProcess generator : generators) {
        if (!generator.isAlive() && generator.onExit().join() != 0) {
          throw new Spoiled(generator.lastLines(1));
        }
      }
    } while (!last);
  }
}
