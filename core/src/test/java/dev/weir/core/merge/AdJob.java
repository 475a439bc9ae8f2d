package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static dev.weir.core.merge.AdTraffic.STEPS;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Takes {@link AdTraffic} through real scanners and a real merger, with readers that do as told.
 */
final class AdJob {

  /** What share of its new offsets a reader reads at a step. At 0 it lets them pile up. */
  interface Reading {
    Reading ALL = (reader, step) -> 1;

    double keep(int reader, int step);
  }

  /** How some windows' bounds did. */
  static final class Score {
    private final int[] rows = new int[4];
    private final int[] held = new int[4];
    private final List<Double> widths = new ArrayList<>();
    private double estimated;
    private double spent;

    void add(int measure, Bound bound, double truth) {
      rows[measure]++;
      held[measure] += bound.low() <= truth && truth <= bound.high() ? 1 : 0;
      if (measure == 0) {
        double arm = Math.max(bound.high() - bound.estimate(), bound.estimate() - bound.low());
        widths.add(arm / bound.estimate());
        estimated += bound.estimate();
        spent += truth;
      }
    }

    /** Of the measure that did worst. */
    double coverage() {
      return IntStream.range(0, 4)
          .filter(m -> rows[m] > 0)
          .mapToDouble(m -> (double) held[m] / rows[m])
          .min()
          .orElseThrow();
    }

    /** The wider arm of the bound on spend, relative to the estimate. */
    double medianWidth() {
      return widths.stream().sorted().toList().get(widths.size() / 2);
    }

    double bias() {
      return estimated / spent - 1;
    }
  }

  private static final int ROOM = 1 << 16;
  private static final int STEPS_IN_BLOCK = 4;
  private static final int STEPS_IN_PARTIAL = 40;

  final CompiledJob compiled;
  final Merger merger;

  /** The last window's. */
  final List<Partial> partials = new ArrayList<>();

  private final AdTraffic traffic;
  private final int readers;
  private final BatchScanner scanner;
  private final SplittableRandom random = new SplittableRandom(1);
  private int window = -1;
  private long offset;

  AdJob(AdTraffic traffic, int readers, Job.Bounds bounds) {
    this.traffic = traffic;
    this.readers = readers;
    compiled = AdTraffic.compiled(bounds);
    var decoder = new AdTraffic.NumberDecoder();
    scanner = new BatchScanner(new BatchScanner.Setup(compiled, decoder, 1, 1, (p, o, why) -> {}));
    var settings = new Merger.Settings(0, false, ROOM, Integer.MAX_VALUE);
    merger =
        new Merger(
            compiled, settings, PublicationLedger.startingAt(window(0)), traffic.partitions, 0);
  }

  /** Publishes the next window, with whatever the readers had read when it ended. */
  Merger.Draft next(Reading reading) {
    read(reading);
    return publish();
  }

  void read(Reading reading) {
    traffic.fill(++window);
    partials.clear();
    IntStream.range(0, readers).forEach(reader -> read(reader, reading));
  }

  Merger.Draft publish() {
    long endMs = window(window + 1);
    partials.forEach(partial -> merger.accept(partial, offset++, endMs));
    for (LeaderWindowOffsets.Request request : merger.edgesWanted(endMs + 1000)) {
      Map<Integer, LeaderWindowOffsets> found = new HashMap<>();
      for (int p : request.partitions()) {
        long from = request.lackingStart().contains(p) ? traffic.offset(p, 0) : -1;
        found.put(p, new LeaderWindowOffsets(from, traffic.offset(p, STEPS), 0, true));
      }
      merger.hear(request.windowMs(), found);
    }
    Merger.Draft draft = merger.draft(window(window));
    merger.settle(merger.ledgerWith(window(window)), endMs);
    return draft;
  }

  /** Scores some windows. A campaign without a row must be within what is said of those. */
  Score score(int windows, Reading reading) {
    Score score = new Score();
    for (int n = 0; n < windows; n++) {
      Result.Answer answer = next(reading).result().answers().get(0);
      Map<Integer, Result.Row> rows = new HashMap<>();
      answer.rows().forEach(row -> rows.put(Integer.valueOf(row.group().get(0)), row));
      for (int campaign = 0; campaign < traffic.campaigns; campaign++) {
        Result.Row row = rows.get(campaign);
        for (int measure = 0; measure < 4; measure++) {
          double truth = traffic.truth(campaign, measure);
          Result.Unlisted most =
              answer.unlisted().get(answer.query().measures().get(measure).name());
          if (row != null && !Double.isNaN(truth)) {
            score.add(measure, row.measures().get(measure), truth);
          } else if (most != null && truth > 0) {
            score.add(measure, new Bound(0, 0, most.each()), truth);
          }
        }
      }
    }
    return score;
  }

  private void read(int reader, Reading reading) {
    int[] own = IntStream.range(0, traffic.partitions).filter(p -> p % readers == reader).toArray();
    int sent = 0;
    int done = 0;
    scanner.begin(window(window), ROOM, new LatestSamplePlans(compiled, 1));
    for (int step = 0; step < STEPS; step++) {
      double keep = reading.keep(reader, step);
      boolean waits = step + 1 < STEPS && reading.keep(reader, step + 1) == keep;
      if (keep > 0 && ((step + 1) % STEPS_IN_BLOCK == 0 || !waits)) {
        for (int partition : own) {
          readCircularSample(
              partition,
              traffic.offset(partition, done),
              traffic.offset(partition, step + 1),
              keep);
        }
        scanner.endBlock();
        done = step + 1;
      }
      if (done > sent && (done % STEPS_IN_PARTIAL == 0 || step + 1 == STEPS)) {
        send(reader, own, sent, done);
        sent = done;
      }
    }
  }

  private void readCircularSample(int partition, long from, long to, double keep) {
    long read = (long) Math.ceil(keep * (double) (to - from));
    if (read == to - from) {
      scanner.read(partition, traffic.block(partition, from, to), true);
      return;
    }
    long start = random.nextLong(from, to);
    long wrapped = Math.max(0, start + read - to);
    scanner.readInRange(partition, traffic.block(partition, start, start + read - wrapped), true);
    scanner.readInRange(partition, traffic.block(partition, from, from + wrapped), true);
    scanner.endRange(partition, from, read, to - from - read);
  }

  private void send(int reader, int[] own, int from, int to) {
    List<OffsetSpan> spans = new ArrayList<>();
    for (int p : own) {
      spans.add(
          new OffsetSpan(
              p, traffic.offset(p, from), traffic.offset(p, to), from == 0, to == STEPS, false));
    }
    var header = new Partial.Header(random.nextLong(), reader, window(window), spans);
    partials.add(scanner.finish(header).partials().get(0));
    scanner.begin(window(window), ROOM, new LatestSamplePlans(compiled, 1));
  }
}
