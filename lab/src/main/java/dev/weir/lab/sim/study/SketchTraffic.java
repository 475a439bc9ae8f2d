package dev.weir.lab.sim.study;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;

/** One group's values in a window, in the order of the log. */
record SketchTraffic(String name, Values values) {

  /** Makes a window of so many events. */
  interface Values {
    long[] of(int events, SplittableRandom random);
  }

  static final SketchTraffic LOG_NORMAL = new SketchTraffic("log-normal", SketchTraffic::logNormal);

  static final List<SketchTraffic> LATENCIES =
      List.of(
          LOG_NORMAL,
          new SketchTraffic(
              "pareto", (n, r) -> each(n, i -> 2000 * Math.pow(1 - r.nextDouble(), -1 / 1.3))),
          new SketchTraffic(
              "zeros-and-negatives",
              (n, r) -> each(n, i -> r.nextInt(3) == 0 ? 0 : 3000 * (r.nextGaussian() - 1))),
          new SketchTraffic(
              "drift",
              (n, r) -> each(n, i -> 2000 * Math.exp(0.3 * r.nextGaussian() + 2.0 * i / n))),
          new SketchTraffic("runs", (n, r) -> runs(n, r, 1)),
          new SketchTraffic("narrow-runs", (n, r) -> withOutliers(runs(n, r, 0.05), r)),
          new SketchTraffic("stalls", (n, r) -> stalls(n, r, 1)),
          new SketchTraffic("rare-stalls", (n, r) -> stalls(n, r, 0.1)));

  static final List<SketchTraffic> USERS =
      List.of(
          new SketchTraffic("all-new", (n, r) -> each(n, i -> i)),
          new SketchTraffic("1.5-each", (n, r) -> each(n, i -> r.nextInt(n * 8 / 7))),
          new SketchTraffic("5-each", (n, r) -> each(n, i -> r.nextInt(n / 5))),
          new SketchTraffic("20-each", (n, r) -> each(n, i -> r.nextInt(n / 20))),
          new SketchTraffic("zipf", (n, r) -> each(n, i -> Math.pow(n, r.nextDouble()))),
          new SketchTraffic("sessions", (n, r) -> runNumbers(n, r, 5)),
          new SketchTraffic(
              "retries", (n, r) -> each(n, i -> i % 2 == 0 ? i : i - ((n / 100) | 1))),
          new SketchTraffic("rush", (n, r) -> rush(n, r, n / 10)),
          new SketchTraffic("short-rush", (n, r) -> rush(n, r, n / 125)),
          new SketchTraffic("rare-rush", (n, r) -> rush(n, r, r.nextInt(10) == 0 ? n / 125 : 0)));

  private static long[] each(int events, IntToDoubleFunction value) {
    long[] values = new long[events];
    Arrays.setAll(values, i -> (long) value.applyAsDouble(i));
    return values;
  }

  private static long[] logNormal(int events, SplittableRandom random) {
    return each(events, i -> 2000 * Math.exp(0.6 * random.nextGaussian()));
  }

  private static long[] runNumbers(int events, SplittableRandom random, int meanLength) {
    long[] runs = new long[events];
    for (int i = 1; i < events; i++) {
      runs[i] = runs[i - 1] + (random.nextInt(meanLength) == 0 ? 1 : 0);
    }
    return runs;
  }

  /** Runs of about 50 events share most of their value. */
  private static long[] runs(int events, SplittableRandom random, double spread) {
    long[] runs = runNumbers(events, random, 50);
    double[] levels = new double[(int) runs[events - 1] + 1];
    Arrays.setAll(levels, run -> random.nextGaussian());
    return each(
        events,
        i -> 2000 * Math.exp(spread * (levels[(int) runs[i]] + 0.3 * random.nextGaussian())));
  }

  private static long[] withOutliers(long[] values, SplittableRandom random) {
    return each(
        values.length,
        i -> random.nextInt(200) == 0 ? Math.pow(1e7, random.nextDouble()) : (double) values[i]);
  }

  /** A stall makes 0.8% of the window's events 20 times as slow. */
  private static long[] stalls(int events, SplittableRandom random, double perWindow) {
    long[] values = logNormal(events, random);
    for (double at = random.nextExponential(); at < perWindow; at += random.nextExponential()) {
      int first = (int) (at / perWindow * events);
      for (int i = first; i < Math.min(events, first + events / 125); i++) {
        values[i] *= 20;
      }
    }
    return values;
  }

  /** Regular users, but for one stretch in which every event is a new user's. */
  private static long[] rush(int events, SplittableRandom random, int length) {
    int first = random.nextInt(events - length);
    return each(
        events, i -> i >= first && i < first + length ? events + i : random.nextInt(events / 20));
  }
}
