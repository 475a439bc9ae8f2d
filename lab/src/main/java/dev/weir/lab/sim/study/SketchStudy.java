package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.DoubleList;
import dev.weir.core.sketch.DistinctSketch;
import dev.weir.core.sketch.PercentileSketch;
import dev.weir.core.sketch.Sketch;
import dev.weir.core.sketch.SkippedRuns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The sketches alone, with no reader or merger. Each group has a partition of its own, so its
 * number of events is known, and all of the error is in which events were read.
 */
@Command(name = "sketches", description = "Measure the bounds on percentiles and distinct counts.")
public final class SketchStudy extends Study {

  private static final double STATED = 0.95;
  private static final int[] PERCENTS = {50, 95, 99};

  /** 4 KB and a header. */
  private static final int MOST_BYTES = 4096 + 8;

  @Option(names = "--rows", description = "For each line. Default: ${DEFAULT-VALUE}.")
  private int rows = 1000;

  @Option(names = "--groups", description = "In a window. Default: ${DEFAULT-VALUE}.")
  private int groups = 20;

  @Option(names = "--ranges", description = "Of a group's window. Default: ${DEFAULT-VALUE}.")
  private int ranges = 50;

  @Option(names = "--events", split = ",", description = "Of a row. Default: ${DEFAULT-VALUE}.")
  private List<Integer> sizes = List.of(2_000, 20_000);

  @Option(names = "--keep", split = ",", description = "Default: ${DEFAULT-VALUE}.")
  private List<Double> keeps = List.of(1.0, 0.9, 0.6, 0.3, 0.1);

  @Option(names = "--traffic", paramLabel = "REGEX", description = "Default: all.")
  private String traffic = ".*";

  private record Trial(SketchTraffic traffic, int events, double keep, long seed) {}

  private static final class Score {
    final CoverageCount held = new CoverageCount();
    final DoubleList below = new DoubleList();
    final DoubleList above = new DoubleList();
    final DoubleList arms = new DoubleList();
    int bytes;

    void add(Bound bound, double truth, int itsBytes) {
      double size = Math.max(1, Math.abs(truth));
      held.add(bound.low() <= truth && truth <= bound.high(), 1);
      below.add((truth - bound.low()) / size);
      above.add((bound.high() - truth) / size);
      arms.add(bound.arm() / size);
      bytes = Math.max(bytes, itsBytes);
    }
  }

  @Override
  void run() {
    List<Trial> trials = new ArrayList<>();
    SplittableRandom seeds = new SplittableRandom(seed());
    for (SketchTraffic kind :
        Stream.concat(SketchTraffic.LATENCIES.stream(), SketchTraffic.USERS.stream()).toList()) {
      for (int events : sizes) {
        keeps.forEach(keep -> trials.add(new Trial(kind, events, keep, seeds.nextLong())));
      }
    }
    trials.removeIf(trial -> !trial.traffic.name().matches(traffic));
    demand(!trials.isEmpty(), "no traffic has such a name");
    List<Map<String, Score>> scores = inParallel(trials, this::scoresOf);
    MarkdownTable table =
        new MarkdownTable(
            "traffic", "events", "keep", "measure", "held", "arm", "below", "above", "bytes");
    for (int i = 0; i < trials.size(); i++) {
      Trial trial = trials.get(i);
      scores.get(i).forEach((measure, score) -> report(trial, measure, score, table));
    }
    print(table);
    print("Medians: the longer arm, and how far each end is from the truth. Bytes are the most.");
  }

  private void report(Trial trial, String measure, Score score, MarkdownTable table) {
    table.add(
        trial.traffic.name(),
        trial.events,
        trial.keep,
        measure,
        score.held,
        shown(score.arms),
        shown(score.below),
        shown(score.above),
        score.bytes);
    String name =
        "%s of %s, %d events, keep %s"
            .formatted(measure, trial.traffic.name(), trial.events, trial.keep);
    demand(score.held.isAbout(STATED), "too few rows held in " + name);
    demand(score.bytes <= MOST_BYTES, "a sketch was too large in " + name);
    if (trial.traffic.equals(SketchTraffic.LOG_NORMAL) && measure.equals("p95")) {
      aimFor(trial.events < 20_000 || trial.keep < 0.3 || median(score.arms) <= 0.045, name);
    }
  }

  private Map<String, Score> scoresOf(Trial trial) {
    SplittableRandom random = new SplittableRandom(trial.seed);
    boolean countsUsers = SketchTraffic.USERS.contains(trial.traffic);
    Map<String, Score> scores = new LinkedHashMap<>();
    for (int done = 0; done < rows; done += groups) {
      List<long[]> items = new ArrayList<>();
      List<Sketch> sketches = new ArrayList<>();
      for (int group = 0; group < groups; group++) {
        long[] values = trial.traffic.values().of(trial.events, random);
        if (countsUsers) {
          long firstId = random.nextLong();
          Arrays.setAll(values, i -> DistinctSketch.hash(firstId + values[i]));
        }
        items.add(values);
        sketches.add(countsUsers ? new DistinctSketch() : new PercentileSketch());
        read(values, trial.keep, random, sketches.get(group));
      }
      if (trial.keep < 1) {
        SkippedRuns runs = new SkippedRuns(sketches, (1 - trial.keep) * trial.events / ranges);
        sketches.forEach(sketch -> runs.allowFor(sketch, Bound.exact(trial.events), size -> 0));
      }
      for (int group = 0; group < groups; group++) {
        judge(sketches.get(group), items.get(group), scores);
      }
    }
    return scores;
  }

  /** Takes a circular sample of each range, as a reader does. */
  private void read(long[] items, double keep, SplittableRandom random, Sketch sketch) {
    for (long range = 0; range < ranges; range++) {
      int first = (int) (range * items.length / ranges);
      int length = (int) ((range + 1) * items.length / ranges) - first;
      int read = (int) Math.min(length, Math.max(1, Math.round(keep * length)));
      int start = random.nextInt(Math.max(1, length));
      long draw = random.nextLong();
      for (int i = 0; i < read; i++) {
        sketch.add(items[first + (start + i) % length], (double) (length - read) / read, draw);
      }
    }
  }

  private static void judge(Sketch sketch, long[] items, Map<String, Score> scores) {
    int bytes = sketch.toBytes().length;
    Arrays.sort(items);
    if (sketch instanceof DistinctSketch users) {
      long truth = 1;
      for (int i = 1; i < items.length; i++) {
        truth += items[i] == items[i - 1] ? 0 : 1;
      }
      scores
          .computeIfAbsent("distinct", name -> new Score())
          .add(users.bound(STATED), (double) truth, bytes);
    } else if (sketch instanceof PercentileSketch values) {
      for (int percent : PERCENTS) {
        double position = percent / 100.0 * (items.length - 1);
        double before = (double) items[(int) position];
        double after = (double) items[(int) Math.ceil(position)];
        Bound bound = values.bound(percent / 100.0, STATED, Long.MIN_VALUE, Long.MAX_VALUE);
        scores
            .computeIfAbsent("p" + percent, name -> new Score())
            .add(bound, before + position % 1 * (after - before), bytes);
      }
    }
  }

  private static double median(DoubleList shares) {
    return BoundExcessWidth.quantile(shares.sorted(), 50);
  }

  private static String shown(DoubleList shares) {
    return median(shares) < 1e9 ? percent(median(shares), 1) : "open";
  }
}
