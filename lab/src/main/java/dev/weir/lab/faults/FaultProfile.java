package dev.weir.lab.faults;

import static dev.weir.lab.faults.model.FaultKind.ALL_NODES_DOWN;
import static dev.weir.lab.faults.model.FaultKind.BLACKOUT;
import static dev.weir.lab.faults.model.FaultKind.CLOCK_AHEAD;
import static dev.weir.lab.faults.model.FaultKind.CLOCK_BEHIND;
import static dev.weir.lab.faults.model.FaultKind.CORRUPT_PARTIALS;
import static dev.weir.lab.faults.model.FaultKind.CUT_OFF;
import static dev.weir.lab.faults.model.FaultKind.DEAF;
import static dev.weir.lab.faults.model.FaultKind.DELAY;
import static dev.weir.lab.faults.model.FaultKind.EMPTY_DISK;
import static dev.weir.lab.faults.model.FaultKind.FREEZE;
import static dev.weir.lab.faults.model.FaultKind.FROZEN_HEIR;
import static dev.weir.lab.faults.model.FaultKind.FULL_DISK;
import static dev.weir.lab.faults.model.FaultKind.KILL;
import static dev.weir.lab.faults.model.FaultKind.LOSS;
import static dev.weir.lab.faults.model.FaultKind.MUTE;
import static dev.weir.lab.faults.model.FaultKind.OLD_DISK;
import static dev.weir.lab.faults.model.FaultKind.REPEATED_BATCH;
import static dev.weir.lab.faults.model.FaultKind.REPEATED_PARTIALS;
import static dev.weir.lab.faults.model.FaultKind.RETENTION;
import static dev.weir.lab.faults.model.FaultKind.ROLLING_BROKERS;
import static dev.weir.lab.faults.model.FaultKind.ROLLING_NODES;
import static dev.weir.lab.faults.model.FaultKind.SCALE_OUT;
import static dev.weir.lab.faults.model.FaultKind.SPLIT;
import static dev.weir.lab.faults.model.FaultKind.STOP;
import static dev.weir.lab.faults.model.FaultKind.TENTH_OF_NODES_DOWN;

import dev.weir.cli.local.InstallDirectory;
import dev.weir.lab.faults.judge.PerformanceGoal;
import dev.weir.lab.faults.model.FaultKind;
import dev.weir.lab.faults.model.FaultTarget;
import dev.weir.query.JobFile;
import dev.weir.tools.generate.InputTopicSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;

/** A kind of run: its traffic, its faults, and what it must show besides the promises. */
enum FaultProfile {
  /** Five faults, for CI. It asks nothing of the machine's speed. */
  SHORT(
      Traffic.BURSTS,
      List.of(),
      FaultSequence.of(List.of(FaultTarget.PUBLISHER), KILL, FREEZE),
      FaultSequence.of(List.of(FaultTarget.CONTROLLER), KILL),
      FaultSequence.of(Targets.CLUSTER, REPEATED_PARTIALS, CORRUPT_PARTIALS)),

  /** One node at a time dies or freezes, at peak. */
  NODES(
      Traffic.PEAK,
      List.of(PerformanceGoal.SHEDS_HALF, PerformanceGoal.NODE_FAULTS_ON_TIME),
      FaultSequence.of(Targets.NODES, KILL, FREEZE)),

  /** One node at a time dies, freezes or is cut off, at peak and near a close. */
  CLOSES(
      Traffic.PEAK,
      List.of(PerformanceGoal.NODE_FAULTS_COST_NO_ANSWER),
      FaultSequence.of(Targets.NODES, KILL, FREEZE, CUT_OFF).aimedAtCloses()),

  /** A tenth of the nodes die together, at peak and near a close. */
  TENTH(
      Traffic.PEAK,
      List.of(PerformanceGoal.ON_TIME_AND_FINITE),
      FaultSequence.of(Targets.CLUSTER, TENTH_OF_NODES_DOWN).aimedAtCloses()),

  /** Each node in turn is stopped and started, at peak. */
  ROLLING(
      Traffic.PEAK,
      List.of(PerformanceGoal.NO_WINDOW_SPOILED),
      FaultSequence.of(Targets.CLUSTER, ROLLING_NODES)),

  /** One broker at a time dies, freezes, or is cut off from all or from one other, at peak. */
  BROKERS(
      Traffic.PEAK,
      List.of(PerformanceGoal.BROKER_FAULTS_COST_ONE_WINDOW),
      FaultSequence.of(Targets.BROKERS, KILL, FREEZE, CUT_OFF, SPLIT)),

  /** Two nodes and a broker are in trouble at once, in every way that one host can be. */
  MIXED(Traffic.BURSTS, List.of(PerformanceGoal.SHEDS_HALF), Targets.overlapping()),

  /** The same on a Kafka with its own default settings. */
  STOCK(Traffic.BURSTS, List.of(PerformanceGoal.SHEDS_HALF), Targets.overlapping()),

  /** The same while partitions are idle, so that windows must close on proof. */
  IDLE(
      Traffic.SILENCES,
      List.of(),
      FaultSequence.of(Targets.NODES, KILL, FREEZE, CUT_OFF)
          .and(FaultSequence.of(List.of(FaultTarget.PUBLISHER), FROZEN_HEIR)),
      FaultSequence.of(Targets.BROKERS, KILL, FREEZE, CUT_OFF, SPLIT, LOSS)),

  /** Clocks of nodes and of brokers are wrong. */
  CLOCKS(
      Traffic.BURSTS,
      List.of(),
      FaultSequence.of(Targets.NODES, CLOCK_AHEAD, CLOCK_BEHIND),
      FaultSequence.of(Targets.BROKERS, CLOCK_AHEAD, CLOCK_BEHIND)),

  /** What happens to the cluster as a whole. */
  OUTAGES(
      Traffic.SHORT_BURSTS,
      List.of(),
      FaultSequence.of(
              Targets.CLUSTER,
              SCALE_OUT,
              ROLLING_NODES,
              ROLLING_BROKERS,
              RETENTION,
              ALL_NODES_DOWN,
              BLACKOUT)
          .and(FaultSequence.of(List.of(FaultTarget.PUBLISHER, FaultTarget.STANDBY), FROZEN_HEIR))),

  /** Topics are re-created, reconfigured, truncated, grown, reassigned and compacted. */
  OPERATORS(
      Traffic.LIGHT_BURSTS,
      List.of(),
      FaultSequence.of(
          Targets.CLUSTER,
          Stream.of(FaultKind.values()).filter(FaultKind::isOperators).toArray(FaultKind[]::new))),

  /** As MIXED, but every window needs a recount and CPU is spare, so faults strike recounts. */
  RECOUNTS(Traffic.BRIEF_BURSTS, List.of(), Targets.overlapping()),

  /** Flapping load, and no fault. */
  SOAK(Traffic.FLAPPING, List.of(PerformanceGoal.STEADY));

  /** Options for {@code generate}. Bursts begin once the nodes have had time to warm up. */
  enum Traffic {
    PEAK("--burst-start 20 --burst-length 1000000"),
    BURSTS("--burst-start 20 --burst-length 40 --burst-every 65"),
    SHORT_BURSTS("--burst-start 20 --burst-length 20 --burst-every 85"),
    BRIEF_BURSTS("--burst-start 20 --burst-length 12 --burst-every 50"),
    LIGHT_BURSTS("--burst-start 20 --burst-length 20 --burst-every 85 --campaigns 41"),
    SILENCES(
        "--burst-start 20 --burst-length 25 --burst-every 42 --scenario silence,idle-partitions"),
    FLAPPING("--scenario flapping");

    final String options;

    Traffic(String options) {
      this.options = options;
    }
  }

  private static final class Targets {
    static final List<FaultTarget> CLUSTER = List.of(FaultTarget.CLUSTER);
    static final List<FaultTarget> NODES =
        List.of(FaultTarget.READER, FaultTarget.PUBLISHER, FaultTarget.STANDBY);
    static final List<FaultTarget> BROKERS =
        List.of(
            FaultTarget.BROKER,
            FaultTarget.CONTROLLER,
            FaultTarget.GROUP_COORDINATOR,
            FaultTarget.TRANSACTION_COORDINATOR);

    /** One track for brokers: with two of three gone, Kafka itself promises nothing. */
    static FaultSequence[] overlapping() {
      return new FaultSequence[] {
        FaultSequence.of(NODES, KILL, FREEZE, STOP, EMPTY_DISK, OLD_DISK, FULL_DISK),
        FaultSequence.of(NODES, FREEZE, CUT_OFF, DEAF, MUTE, SPLIT, LOSS, DELAY),
        FaultSequence.of(
            BROKERS,
            KILL,
            FREEZE,
            EMPTY_DISK,
            OLD_DISK,
            FULL_DISK,
            CUT_OFF,
            DEAF,
            MUTE,
            SPLIT,
            LOSS,
            DELAY),
        FaultSequence.of(CLUSTER, REPEATED_PARTIALS, CORRUPT_PARTIALS, REPEATED_BATCH)
      };
    }
  }

  private final Traffic traffic;

  @SuppressWarnings("ImmutableEnumChecker") // Made by List.of.
  private final List<PerformanceGoal> goals;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<FaultSequence> tracks;

  FaultProfile(Traffic traffic, List<PerformanceGoal> goals, FaultSequence... tracks) {
    this.traffic = traffic;
    this.goals = goals;
    this.tracks = List.of(tracks);
  }

  List<String> trafficOptions() {
    return List.of(traffic.options.split(" "));
  }

  /** Other runs delete their input once it is counted, whether or not it awaits a recount. */
  boolean keepsInput() {
    return this == OPERATORS || this == RECOUNTS;
  }

  /** A breakdown with room for two labels is an estimate however much CPU there is. */
  String usualJob() throws IOException {
    return this == RECOUNTS
        ? Files.readString(InstallDirectory.path().resolve("examples/pacing-breakdown.yaml"))
            + "\nlabels_per_stratum: 2\nrows_per_stratum: 16\n"
        : JobFile.defaultText();
  }

  double usualCpus() {
    return this == RECOUNTS ? 0.4 : 0.12;
  }

  /** Smaller where all the input is kept, and larger where half of a burst must be shed. */
  double usualScale() {
    return switch (this) {
      case OPERATORS -> 0.0005;
      case RECOUNTS -> 0.002;
      case MIXED, STOCK -> 0.008;
      case NODES -> 0.01;
      default -> 0.005;
    };
  }

  /** With one fault at a time, four nodes can often read everything. */
  int usualNodes() {
    return this == NODES ? 3 : 4;
  }

  /** No broker fails in NODES, so its heavier load need not be written three times. */
  int usualInputReplicas() {
    return this == NODES ? 1 : InputTopicSpec.REPLICAS;
  }

  List<PerformanceGoal> goals() {
    return goals;
  }

  List<FaultSequence> tracks() {
    return tracks;
  }
}
