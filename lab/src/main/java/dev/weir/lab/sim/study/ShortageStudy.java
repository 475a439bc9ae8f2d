package dev.weir.lab.sim.study;

import static dev.weir.lab.sim.model.SimulatedJobs.WINDOW_MS;

import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.cluster.SimulatedNodeSpec;
import dev.weir.lab.sim.cluster.SimulationAuditor.Intake;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.network.LinkSpec;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Readers of a long tail are short of CPU, through a burst or for a moment. A total's variance is
 * in proportion to the mean odds of a skip, so those judge how much is skipped and how evenly.
 */
@Command(
    name = "shortage",
    showDefaultValues = true,
    description = "See how much readers of many groups skip when they are short of CPU.")
public final class ShortageStudy extends Study {
  private static final double PEAK_OF_A_READER = 25_000;
  private static final int BURST_FACTOR = 5;
  private static final int CALM_WINDOWS = 3;

  // A theft begins at most so long before a close, and ends so long after it.
  private static final long STOLEN_FROM_MS = 3000;
  private static final long STOLEN_UNTIL_MS = 2000;

  /** What an event costs a reader that skips nothing, its share of the partials included. */
  private static final double EVENT_NS = 700;

  private record Case(double load, long seed) {}

  @Option(names = "--loads", split = ",", description = "The CPU that exact reading would take.")
  private List<Double> loads = List.of(0.95, 1.02, 1.05, 1.1, 1.25, 1.6, 2.5);

  @Option(names = "--readers", description = "All alike.")
  private int readers = 1;

  @Option(names = "--windows", description = "Of the burst.")
  private int windows = 3;

  @Option(names = "--runs", description = "For each load, from --seed on.")
  private int runs = 2;

  @Option(names = "--dearer", description = "By how much, an event of a range that skips.")
  private double dearer = 0.25;

  @Option(names = "--pause", description = "All readers stop for so many ms in each window.")
  private long pauseMs;

  @Option(names = "--pause-at", description = "In ms before the window's end.")
  private long pauseAtMs = 1000;

  @Option(
      names = "--stolen",
      description = "The share of its CPU that one reader loses, in spells, around each close.")
  private double stolen;

  @Option(
      names = "--connection",
      description = "The share of one reader's events that each connection to one broker carries.")
  private double connection = Double.POSITIVE_INFINITY;

  @Option(names = "--decode-ns", description = "What sampling an event's decode saves, of 600.")
  private long decodeNs;

  @Option(names = "--row-us", description = "What a row costs a merger. 200 makes a close slow.")
  private long rowUs = 3;

  @Option(names = "--cold", description = "Readers start in the burst, and slowly.")
  private boolean cold;

  @Option(names = "--far", description = "Links are slower to answer, and pause now and then.")
  private boolean far;

  @Override
  void run() {
    List<Case> cases = new ArrayList<>();
    for (double load : loads) {
      LongStream.range(seed(), seed() + runs).forEach(seed -> cases.add(new Case(load, seed)));
    }
    List<List<Intake>> outcomes = inParallel(cases, this::play);
    var table =
        new MarkdownTable(
            List.of(
                "load",
                "whole",
                "skipped",
                "mean odds",
                "worst",
                "largest chance",
                "median ms",
                "latest ms",
                "missing"));
    for (int i = 0; i < loads.size(); i++) {
      List<Intake> all =
          outcomes.subList(i * runs, (i + 1) * runs).stream().flatMap(List::stream).toList();
      Intake worst = all.stream().reduce(Intake::worst).orElseThrow();
      demand(!worst.missesInput(), "input was missing at a load of " + loads.get(i));
      table.add(
          loads.get(i),
          all.stream().filter(each -> each.shareSkipped() == 0).count() + " of " + all.size(),
          percent(mean(all, Intake::shareSkipped), 1),
          "%.3f".formatted(mean(all, Intake::meanOdds)),
          "%.3f".formatted(worst.meanOdds()),
          percent(worst.largestChance(), 0),
          all.stream().map(Intake::delayMs).sorted().toList().get(all.size() / 2),
          worst.delayMs(),
          all.stream().filter(Intake::missesInput).count());
    }
    print(table);
  }

  private static double mean(List<Intake> windows, ToDoubleFunction<Intake> figure) {
    return windows.stream().mapToDouble(figure).average().orElseThrow();
  }

  private List<Intake> play(Case one) {
    SimulatedCluster cluster = new SimulatedCluster(blueprint(one));
    cluster.limitConnections(0, connection * PEAK_OF_A_READER);
    int first = cold ? 0 : CALM_WINDOWS;
    for (long ms = 0; cold && ms < WINDOW_MS / 2; ms += 100) {
      cluster.slowReadersTo(Math.min(1, 0.1 * Math.pow(2, (double) ms / 700)));
      cluster.runUntil(ms + 100);
    }
    for (int window = first; pauseMs > 0 && window < first + windows; window++) {
      cluster.runUntil((window + 1) * WINDOW_MS - pauseAtMs);
      cluster.pauseReadersFor(pauseMs);
    }
    SplittableRandom random = new SplittableRandom(one.seed());
    for (int window = first; stolen > 0 && window < first + windows; window++) {
      long endMs = (window + 1) * WINDOW_MS;
      cluster.runUntil(endMs - random.nextLong(STOLEN_FROM_MS));
      cluster.stealFrom(random.nextInt(readers), stolen, endMs + STOLEN_UNTIL_MS, random);
    }
    finish(cluster, first + windows, one.seed());
    return IntStream.range(first, first + windows).mapToObj(cluster.witness()::intake).toList();
  }

  private SimulationConfig blueprint(Case one) {
    var traffic =
        new Traffic(
            new BaseLoad(readers * PEAK_OF_A_READER / BURST_FACTOR, 1, 6000, 8 * readers),
            BurstSchedule.step(
                cold ? 0 : CALM_WINDOWS * WINDOW_MS, Integer.MAX_VALUE, BURST_FACTOR),
            Set.of(Scenario.ZIPF, Scenario.NO_KEYS),
            one.seed());
    double cores = PEAK_OF_A_READER * EVENT_NS / 1e9 / one.load();
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(
            Collections.nCopies(readers, new SimulatedNodeSpec(cores, 26_000, true, false)));
    machines.add(new SimulatedNodeSpec(2, 1 << 19, false, true));
    var costs =
        new CpuCosts(
            35, 600 - decodeNs, decodeNs, 200, 2, 1000 * rowUs, (long) (dearer * EVENT_NS));
    SimulationConfig config =
        SimulationConfig.of(
            SimulatedJobs.pacing(95),
            new PackedBatchGenerator(traffic),
            machines,
            2,
            costs,
            one.seed());
    LinkSpec near = config.hardware();
    var slow = new LinkSpec(3, near.bytesPerSecond(), near.writeBytesPerSecond(), 2, 3000, 200);
    return config.on(far ? slow : near).keepingLog();
  }
}
