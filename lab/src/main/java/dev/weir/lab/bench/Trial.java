package dev.weir.lab.bench;

import static dev.weir.lab.bench.Schedule.DEADLINE_MS;
import static dev.weir.lab.bench.Schedule.WINDOW_MS;

import dev.weir.cli.local.Child;
import dev.weir.cli.local.LastWill;
import dev.weir.cli.local.LocalKafka;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.lab.generate.InputTopic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * One burst on a fresh broker. Every contender reads the same live input on cores of its own, and
 * the broker and the generator share the cores that are left.
 */
final class Trial {

  /** The generator could not keep its schedule, so nothing was learnt about the contenders. */
  static final class Spoiled extends Exception {
    private static final long serialVersionUID = 1;

    Spoiled(String reason) {
      super(reason);
    }
  }

  static final String INPUT = "impressions";

  private static final long BOOT_MS = 8000;
  private static final long READ_CPU_EVERY_MS = 25;

  private final BenchOptions options;
  private final Workload workload;
  private final Path folder;
  private final List<Entrant> entrants = new ArrayList<>();
  private final List<Child> generators = new ArrayList<>();

  Trial(BenchOptions options, Workload workload, Path folder) {
    this.options = options;
    this.workload = workload;
    this.folder = folder;
  }

  List<Measurement> run(List<Contender> contenders, Cores cores)
      throws IOException, InterruptedException, Spoiled {
    Cores spare = cores.skip(contenders.stream().mapToInt(Contender::cores).sum());
    // A machine that is too small still gives a figure, but contenders then share with the load.
    Cores forLoad = spare.count() < workload.loadCores() ? cores : spare;
    Path log = Files.createDirectories(folder.resolve("kafka"));
    LastWill cleanUp = LastWill.of("sleep 1; rm -rf \"$1\"", log.toString());
    try (LocalKafka kafka =
        LocalKafka.in(log)
            .prefix(id -> forLoad.pin(List.of()))
            .set("log.retention.bytes", -1)
            .start()) {
      new InputTopic(INPUT, workload.load().partitions(), 0, 0).ensure(kafka.settings());
      Schedule schedule;
      try {
        enter(contenders, cores, kafka.settings());
        schedule = play(kafka.bootstrap(), forLoad);
      } finally {
        generators.forEach(Child::kill);
        entrants.parallelStream().forEach(Entrant::close);
      }
      return new Judge(kafka.settings(), workload, schedule).measure(entrants);
    } finally {
      try (Stream<Path> files = Files.walk(log)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
      cleanUp.revoke();
    }
  }

  private void enter(List<Contender> contenders, Cores cores, KafkaSettings kafka)
      throws IOException {
    Cores free = cores;
    for (Contender contender : contenders) {
      Topics topics = new Topics(contender.engine() + "-" + entrants.size());
      Cores own = free.first(contender.cores());
      free = free.skip(own.count());
      Path home = folder.resolve(topics.namespace());
      var processes = new Launcher(options).start(contender, kafka.bootstrap(), topics, home);
      entrants.add(new Entrant(contender, own, processes, kafka, topics.results()));
    }
  }

  private Schedule play(String bootstrap, Cores cores)
      throws IOException, InterruptedException, Spoiled {
    Schedule schedule =
        Schedule.startingAfter(
            System.currentTimeMillis() + BOOT_MS,
            options.warmUpSeconds * 1000L,
            options.burstSeconds * 1000L);
    var warmUp = workload.warmUp(bootstrap, schedule, options.rehearsalSeconds * 1000L);
    generators.add(Child.start(cores.pin(warmUp), folder.resolve("warm-up.log")));
    generators.add(
        Child.start(
            cores.pin(workload.measured(bootstrap, schedule)), folder.resolve("generate.log")));

    // Sharing one core with its work, a JIT needs minutes. So nobody is confined until now.
    watch(schedule.warmMs(), () -> false);
    for (Entrant entrant : entrants) {
      entrant.confine();
    }
    watch(schedule.burstEndMs() + DEADLINE_MS, () -> false);
    watch(schedule.giveUpMs(), () -> allArrived(schedule));
    return schedule;
  }

  private boolean allArrived(Schedule schedule) {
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
      for (Child generator : generators) {
        if (!generator.isAlive() && generator.onExit().join() != 0) {
          throw new Spoiled(generator.lastLines(1));
        }
      }
    } while (!last);
  }
}
