package dev.weir.core.control;

/**
 * What an event has lately cost a reader, in CPU nanoseconds. Each figure is a ratio of fading
 * sums, so a busy second outweighs any number of idle ones.
 */
public final class Costs {

  private static final double HALF_LIFE_MS = 700;

  /** Rehearsals are few, so what they show must be kept longer. */
  private static final double SCAN_HALF_LIFE_EVENTS = 200_000;

  private final Ratio fetch = new Ratio(40);
  private final Ratio exact = new Ratio(700);
  private final Ratio scan = new Ratio(250);

  /** Getting an event here, whether or not its block is opened. */
  public double fetchNs() {
    return fetch.value();
  }

  /** Opening and decoding it. While sampling, the last figure that was measured. */
  public double exactNs() {
    return exact.value();
  }

  /** Opening it, counting it, peeking at it, and its share of the sample's decodes. */
  public double scanNs() {
    return scan.value();
  }

  public void fetched(long events, long cpuNs) {
    fetch.add(events, cpuNs);
  }

  public void decodedAll(long events, long cpuNs) {
    exact.add(events, cpuNs);
  }

  public void sampled(long events, long cpuNs) {
    scan.fade(Math.pow(0.5, events / SCAN_HALF_LIFE_EVENTS));
    scan.add(events, cpuNs);
  }

  void pass(long elapsedMs, boolean decodingAll) {
    double kept = Math.pow(0.5, elapsedMs / HALF_LIFE_MS);
    fetch.fade(kept);
    if (decodingAll) {
      exact.fade(kept);
    }
  }

  /** Starts from a guess that counts for a few thousand events, and never quite forgets it. */
  private static final class Ratio {
    private static final double GUESS_EVENTS = 5000;

    private final double guessNs;
    private double events;
    private double cpuNs;

    Ratio(double guessNs) {
      this.guessNs = guessNs;
    }

    void add(long moreEvents, long moreCpuNs) {
      events += (double) moreEvents;
      cpuNs += (double) moreCpuNs;
    }

    void fade(double kept) {
      events *= kept;
      cpuNs *= kept;
    }

    double value() {
      return (cpuNs + GUESS_EVENTS * guessNs) / (events + GUESS_EVENTS);
    }
  }
}
