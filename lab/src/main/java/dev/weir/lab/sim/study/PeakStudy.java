package dev.weir.lab.sim.study;

import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.PeakFault;
import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.cluster.SimulatedNodeSpec;
import dev.weir.lab.sim.cluster.SimulationAuditor.Intake;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * What faults cost busy readers that gain nothing by sampling, as on the large load. Events are few
 * and dear, so that a run is cheap. The simulator checks each result's offsets, and replays it.
 */
@Command(name = "peak", description = "Strike busy readers, and see how much they still read.")
public final class PeakStudy extends Study {
  private static final int STRUCK = 2;
  private static final int SHARDS = 2;

  /** A fault, and when it strikes, counted from the end of a window. */
  private record Strike(PeakFault fault, long momentMs) {}

  private record Case(long seed, int readers, double load, boolean hot, List<Strike> strikes) {}

  @Option(names = "--faults", split = ",", description = "Default: ${COMPLETION-CANDIDATES}.")
  private List<PeakFault> faults = List.of(PeakFault.values());

  @Option(
      names = "--moments",
      split = ",",
      description = "In ms from a window's end. Default: ${DEFAULT-VALUE}.")
  private List<Long> moments = List.of(-7000L, -4000L, -1500L, -500L, -100L, 20L);

  @Option(names = "--readers", description = "Default: ${DEFAULT-VALUE}.")
  private int readers = 6;

  @Option(names = "--partitions", description = "Of each reader. Default: ${DEFAULT-VALUE}.")
  private int partitionsEach = 3;

  @Option(names = "--load", description = "How busy they are. Default: ${DEFAULT-VALUE}.")
  private double load = 0.6;

  @Option(names = "--rate", description = "Events a second for each. Default: ${DEFAULT-VALUE}.")
  private int rate = 1000;

  @Option(names = "--hot", description = "Send half of the input to one partition.")
  private boolean hot;

  @Option(names = "--save-ms", description = "How much longer a partial takes to save.")
  private long saveMs;

  @Option(names = "--exact", description = "Run every node with --exact.")
  private boolean exact;

  @Option(
      names = "--runs",
      description =
          "Draw so many clusters and faults instead, from --seed on. Their cores suffice.")
  private int runs;

  @Override
  void run() {
    if (runs > 0) {
      runAtRandom();
      return;
    }
    List<Case> cases = new ArrayList<>();
    for (PeakFault fault : faults) {
      moments.forEach(
          ms -> cases.add(new Case(seed(), readers, load, hot, List.of(new Strike(fault, ms)))));
    }
    List<Intake> outcomes = inParallel(cases, this::worstOf);
    List<String> header = new ArrayList<>(List.of("fault"));
    moments.forEach(ms -> header.add("%+d ms".formatted(ms)));
    MarkdownTable table = new MarkdownTable(header);
    for (int i = 0; i < faults.size(); i++) {
      List<Object> row = new ArrayList<>(List.of(faults.get(i)));
      outcomes
          .subList(i * moments.size(), (i + 1) * moments.size())
          .forEach(o -> row.add(brief(o)));
      table.add(row.toArray());
    }
    for (int i = 0; i < cases.size(); i++) {
      boolean isStall = cases.get(i).strikes().get(0).fault() == PeakFault.STALL;
      demand(isStall || !outcomes.get(i).missesInput(), cases.get(i) + " missed input");
    }
    print("The worse of the struck window and the next. A time alone means that all was read.");
    print(table);
  }

  private void runAtRandom() {
    List<Case> cases = LongStream.range(seed(), seed() + runs).mapToObj(PeakStudy::draw).toList();
    List<Intake> outcomes = inParallel(cases, this::worstOf);
    for (int i = 0; i < runs; i++) {
      if (outcomes.get(i).shareSkipped() > 0) {
        print(cases.get(i) + ": " + brief(outcomes.get(i)));
      }
      demand(!outcomes.get(i).missesInput(), cases.get(i) + " missed input");
    }
    print(
        "Of %d runs, %d skipped and %d missed input."
            .formatted(
                runs,
                outcomes.stream().filter(each -> each.shareSkipped() > 0).count(),
                outcomes.stream().filter(Intake::missesInput).count()));
  }

  /** One or two faults, of which the last strikes early enough for the others to notice. */
  private static Case draw(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<PeakFault> kinds = List.copyOf(EnumSet.range(PeakFault.KILL, PeakFault.PARTIAL_LOST));
    List<Strike> strikes = new ArrayList<>();
    for (int left = random.nextInt(1, 3); left > 0; left--) {
      PeakFault fault = kinds.get(random.nextInt(kinds.size()));
      // A stall that lasts past the cutoff leaves nobody any time.
      long latestMs = fault == PeakFault.STALL ? -2000 : 100;
      strikes.add(
          new Strike(fault, latestMs - random.nextLong(random.nextBoolean() ? 2000 : 7500)));
    }
    strikes.sort((one, other) -> Long.compare(one.momentMs(), other.momentMs()));
    double load = random.nextInt(15, 36) / 100.0;
    return new Case(seed, random.nextInt(5, 8), load, random.nextInt(4) == 0, strikes);
  }

  private Intake worstOf(Case one) {
    SimulatedCluster cluster = new SimulatedCluster(blueprint(one));
    cluster.delayPartialsBy(saveMs);
    SplittableRandom random = new SplittableRandom(one.seed());
    for (Strike strike : one.strikes()) {
      cluster.runUntil((STRUCK + 1) * SimulatedJobs.WINDOW_MS + strike.momentMs());
      strike.fault().strike(cluster, random);
    }
    finish(cluster, STRUCK + 2, one.seed());
    return IntStream.of(STRUCK, STRUCK + 1)
        .mapToObj(cluster.witness()::intake)
        .reduce(Intake::worst)
        .orElseThrow();
  }

  private SimulationConfig blueprint(Case one) {
    int partitions = partitionsEach * one.readers();
    BaseLoad base = new BaseLoad((double) rate * one.readers(), 1, 1, partitions);
    Set<Scenario> scenarios = EnumSet.of(Scenario.NO_KEYS);
    if (one.hot()) {
      scenarios.add(Scenario.HOT_PARTITION);
    }
    long eventNs = (long) (1e9 * one.load() / rate);
    CpuCosts costs = new CpuCosts(eventNs / 20, eventNs - eventNs / 20, 0, 400, 4, 10_000);
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(Collections.nCopies(one.readers(), SimulatedNodeSpec.reader(1)));
    machines.addAll(Collections.nCopies(3, SimulatedNodeSpec.merger(1)));
    var traffic = new Traffic(base, BurstSchedule.NONE, scenarios, one.seed());
    SimulationConfig config =
        SimulationConfig.of(
                SimulatedJobs.pacing(95),
                new PackedBatchGenerator(traffic),
                machines,
                SHARDS,
                costs,
                one.seed())
            .keepingLog();
    return exact ? config.exact() : config;
  }

  private static String brief(Intake intake) {
    String skips =
        intake.shareSkipped() == 0
            ? ""
            : "%s skipped, chance %s, "
                .formatted(percent(intake.shareSkipped(), 1), percent(intake.largestChance(), 0));
    return (intake.missesInput() ? "MISSING, " : "") + skips + intake.delayMs() + " ms";
  }
}
