package dev.weir.lab.bench;

import static java.util.stream.Collectors.joining;

import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.Job;
import dev.weir.lab.firehose.KeyPartitioning;
import dev.weir.query.JobFile;
import dev.weir.tools.generate.InputTopicSpec;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.ExampleJob;
import dev.weir.tools.traffic.Scenario;
import java.util.ArrayList;
import java.util.List;

/** The traffic of one trial, as commands for the generator. */
record Workload(
    BaseLoad load, List<Scenario> scenarios, double burstFactor, long seed, ExampleJob example) {

  /** What the generator and the broker together get through on one core. */
  private static final int EVENTS_PER_LOAD_CORE = 200_000;

  /** The same for a pump and the broker. */
  private static final int EVENTS_PER_FIREHOSE_CORE = 1_000_000;

  private static final int EVENTS_PER_THREAD = 250_000;

  /** A cold generator and a cold broker may fall behind, as long as they catch up. */
  private static final long WARM_UP_LAG_MS = 15_000;

  /** About how many pacing events cost Weir as much as one line of the access log. */
  private static final int ACCESS_LOG_COST = 4;

  static final long LAG_MS = 3000;

  /** Any more, and a slow engine would still be behind when the real burst began. */
  private static final double REHEARSAL_FACTOR = 5;

  Workload withoutBurst() {
    return new Workload(load, scenarios, 1, seed, example);
  }

  /** A topic for it that deletes nothing. */
  InputTopicSpec topic() {
    return new InputTopicSpec(example.topic(), load.partitions(), 0, 0);
  }

  /** The text of its job, with no namespace. */
  String jobText() {
    return JobFile.read(InstallDirectory.path().resolve("examples/" + example + ".yaml"))
        .replaceFirst("(?m)^namespace:.*$", "");
  }

  Job job() {
    return JobFile.parse(jobText());
  }

  /** How long after its end a window closes. */
  long latenessMs() {
    return job().queries().get(0).composition().map(query -> query.closeMs(0)).orElse(0L);
  }

  /** Enough cores for an engine to be exact through the burst. */
  int ampleCores(EngineKind engine) {
    boolean isDearer = example == ExampleJob.ACCESS_LOG && !engine.isFlink();
    return engine.ampleCores(peakRate() * (isDearer ? ACCESS_LOG_COST : 1));
  }

  double peakRate() {
    return load.eventsPerSecond() * burstFactor;
  }

  /** The fewest cores on which the generator and the broker keep to the schedule. */
  int loadCores(boolean firehose) {
    int perCore = firehose ? EVENTS_PER_FIREHOSE_CORE : EVENTS_PER_LOAD_CORE;
    return Math.max(1, (int) Math.ceil(peakRate() / perCore));
  }

  int threads() {
    return (int) Math.ceil(peakRate() / EVENTS_PER_THREAD);
  }

  List<String> warmUp(String bootstrap, TrialSchedule schedule, long rehearsalMs) {
    long lengthMs = schedule.warmMs() - schedule.startMs();
    Workload gentle =
        new Workload(load, scenarios, Math.min(burstFactor, REHEARSAL_FACTOR), seed, example);
    return gentle.generate(
        bootstrap,
        seed + 1,
        schedule.startMs(),
        lengthMs,
        lengthMs / 2,
        rehearsalMs,
        WARM_UP_LAG_MS);
  }

  /**
   * Warm-up and burst from one process. A stock producer's CPU is measured, and one that is seconds
   * old spends the start of a burst in cold code, and falls behind.
   */
  List<String> unbroken(String bootstrap, TrialSchedule schedule, int rehearsalSeconds) {
    List<String> command = new ArrayList<>(measured(bootstrap, schedule, schedule.startMs()));
    command.add("--rehearsal=" + rehearsalSeconds);
    return command;
  }

  List<String> measured(String bootstrap, TrialSchedule schedule, long startMs) {
    long burstMs = schedule.burstEndMs() - schedule.burstStartMs();
    return generate(
        bootstrap,
        seed,
        startMs,
        schedule.endMs() - startMs,
        schedule.burstStartMs() - startMs,
        burstMs,
        LAG_MS);
  }

  /** Warm-up and burst from one of the firehose's pumps. */
  List<String> pump(String bootstrap, TrialSchedule schedule, int rehearsalSeconds) {
    KeyPartitioning keys = KeyPartitioning.of(scenarios);
    List<Scenario> others = new ArrayList<>(List.of(Scenario.REFERENCE));
    scenarios.stream().filter(scenario -> scenario != keys.scenario()).forEach(others::add);
    long startSeconds = schedule.startMs() / 1000;
    return InstallDirectory.weir(
        "firehose",
        "pump",
        "--bootstrap=" + bootstrap,
        "--seed=" + seed,
        "--keys=" + keys,
        "--scenario=" + others.stream().map(Scenario::toString).collect(joining(",")),
        "--rate=" + load.eventsPerSecond(),
        "--factor=" + burstFactor,
        "--campaigns=" + load.campaigns(),
        "--partitions=" + load.partitions(),
        "--start=" + startSeconds,
        "--rehearsal=" + rehearsalSeconds,
        "--calm=" + (schedule.burstStartMs() / 1000 - startSeconds),
        "--burst=" + (schedule.burstEndMs() - schedule.burstStartMs()) / 1000,
        "--tail=" + (schedule.endMs() - schedule.burstEndMs()) / 1000);
  }

  private List<String> generate(
      String bootstrap,
      long seed,
      long startMs,
      long lengthMs,
      long burstAfterMs,
      long burstMs,
      long lagMs) {
    return InstallDirectory.weir(
        "generate",
        "--bootstrap=" + bootstrap,
        "--seed=" + seed,
        "--example=" + example,
        "--scenario=" + scenarioNames(),
        "--rate=" + load.eventsPerSecond(),
        "--campaigns=" + load.campaigns(),
        "--partitions=" + load.partitions(),
        "--start-at=" + startMs,
        "--duration=" + lengthMs / 1000.0,
        "--burst-start=" + burstAfterMs / 1000.0,
        "--burst-length=" + burstMs / 1000.0,
        "--burst-factor=" + (burstMs == 0 ? 1 : burstFactor),
        "--threads=" + threads(),
        "--max-lag=" + lagMs / 1000.0);
  }

  String scenarioNames() {
    return scenarios.stream().map(Scenario::toString).collect(joining(","));
  }

  @Override
  public String toString() {
    return "%s, %,.0f to %,.0f events/s, %s, %d partitions, seed %d"
        .formatted(
            scenarioNames(),
            load.eventsPerSecond(),
            peakRate(),
            example == ExampleJob.PACING ? load.campaigns() + " campaigns" : example,
            load.partitions(),
            seed);
  }
}
