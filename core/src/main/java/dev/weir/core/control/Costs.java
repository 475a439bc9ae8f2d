package dev.weir.core.control;

/**
 * What an event has lately cost a node's readers, in CPU nanoseconds. Each figure is a ratio of
 * fading sums, so a busy second outweighs any number of idle ones.
 */
final class Costs {

  /** Decoding fewer events than this would cost accuracy and save next to no time. */
  static final double CHEAP_DECODE_SHARE = 0.03;

  private static final double HALF_LIFE_MS = 700;

  /** Rehearsals are few, so what they show must be kept longer. */
  private static final double SCAN_HALF_LIFE_EVENTS = 200_000;

  /** A slow reader would take many seconds to see that many events. */
  private static final double SCAN_HALF_LIFE_MS = 300;

  /** Of a geometric mean, in which a moment at a hundred times the cost hardly shows. */
  private static final double USUAL_HALF_LIFE_MS = 4000;

  /** Longer than a window's start goes without digests. After it, the taps are taken for dead. */
  private static final long DIGESTS_GONE_MS = 1500;

  /** The most that decoding everything is taken to cost, in scans, once its own figure is stale. */
  private static final double EXACT_OVER_SCAN = 2.5;

  private final Ratio fetch = new Ratio(40, 5000);
  private final Ratio exact = new Ratio(700, 1000);
  private final Ratio scan = new Ratio(250, 200);
  private final Ratio logScan = new Ratio(250, 5000); // A scan with no help from digests.
  private final Ratio logDecodes = new Ratio(CHEAP_DECODE_SHARE, 5000);
  private final Ratio decodesWanted = new Ratio(1, 200);
  private final Ratio decodesMade = new Ratio(0, 200);
  private double usualScanNs = scan.value();
  private double usualWithDigestsNs = scan.value();
  private long withoutDigestsMs = Integer.MAX_VALUE;
  private boolean exactIsStale;

  /** Getting an event here, whether or not its block is opened. */
  double fetchNs() {
    return fetch.value();
  }

  /** Fetching, opening and decoding it. */
  double wholeExactNs() {
    return fetchNs() + exactNs();
  }

  /**
   * Opening and decoding it. While sampling this cannot be measured, only remembered or guessed.
   */
  double exactNs() {
    // With taps the log is scanned only while reservoirs are empty, which is nearly an exact read.
    double overScan = Math.min(EXACT_OVER_SCAN, 1 / logDecodes.value());
    return exactIsStale ? Math.min(exact.value(), overScan * logScan.value()) : exact.value();
  }

  /** Says whether the exact cost was measured too long ago, or on code too cold, to be believed. */
  void doubtExact(boolean stale) {
    if (exactIsStale && !stale) {
      exact.startFrom(exactNs());
    }
    exactIsStale = stale;
  }

  /** Opening it, counting it, peeking at it, and its share of the sample's decodes. */
  double scanNs() {
    return scan.value();
  }

  /** Fetching and scanning it, at the effort of the moment. */
  double sampledNs() {
    return fetchNs() + scanNs();
  }

  /** The same, once every decode that is worth cutting has been cut. */
  double leanNs() {
    double cut = Math.max(0, decodedShare() - CHEAP_DECODE_SHARE);
    return sampledNs() - Math.min(scanNs() / 2, cut * decodeNs());
  }

  /** The same, if whatever is dearer than usual is only cold. */
  double warmNs() {
    double usualNs = hasDigests() ? usualWithDigestsNs : usualScanNs;
    return Math.min(leanNs(), Math.min(fetchNs(), usualNs) + usualNs);
  }

  boolean hasDigests() {
    return withoutDigestsMs < DIGESTS_GONE_MS;
  }

  /** About what one decode adds to a scan. The floor is for when a scan decodes nearly all. */
  double decodeNs() {
    return Math.max(exactNs() - scanNs(), exactNs() / 2);
  }

  /** About the share of scanned events that full effort would decode just now. */
  double decodeShare() {
    return decodesWanted.value();
  }

  /** The share of scanned events that were decoded, and so are paid for in {@link #scanNs}. */
  double decodedShare() {
    return decodesMade.value();
  }

  void learn(Usage usage) {
    fetch.add(usage.fetching);
    exact.add(usage.exact);
    fadeLogScans(keptAfter(usage.logScans.events));
    logScan.add(usage.logScans);
    logDecodes.add(usage.logScans.events, (double) usage.logDecodes);
    learnScans(usage.logScans);
    learnScans(usage.digestScans);
    if (usage.digestScans.events > 0) {
      // A sample does not grow with the rate, so a burst makes each event cheaper.
      usualWithDigestsNs = Math.min(usualWithDigestsNs, scan.value());
      withoutDigestsMs = 0;
    }
    decodesWanted.fade(keptAfter(usage.sampledEvents));
    decodesWanted.add(usage.sampledEvents, usage.decodesAtFullEffort);
    decodesMade.add(0, (double) usage.decodes);
  }

  private void learnScans(Usage.Spent scans) {
    scan.fade(keptAfter(scans.events));
    scan.add(scans);
    decodesMade.fade(keptAfter(scans.events));
    decodesMade.add(scans.events, 0);
  }

  private void fadeLogScans(double kept) {
    logScan.fade(kept);
    logDecodes.fade(kept);
  }

  private static double keptAfter(long events) {
    return Math.pow(0.5, (double) events / SCAN_HALF_LIFE_EVENTS);
  }

  void pass(long elapsedMs, boolean decodingAll) {
    double kept = Math.pow(0.5, elapsedMs / HALF_LIFE_MS);
    fetch.fade(kept);
    double learnt = 1 - Math.pow(0.5, elapsedMs / USUAL_HALF_LIFE_MS);
    if (hasDigests()) {
      usualWithDigestsNs *= Math.pow(scanNs() / usualWithDigestsNs, learnt);
      fadeLogScans(1 - learnt); // They are too few now to displace those of cold code.
    } else {
      usualScanNs *= Math.pow(scanNs() / usualScanNs, learnt);
    }
    withoutDigestsMs += elapsedMs;
    if (decodingAll) {
      exact.fade(kept);
    } else {
      double scanKept = Math.pow(0.5, elapsedMs / SCAN_HALF_LIFE_MS);
      scan.fade(scanKept);
      decodesWanted.fade(scanKept);
      decodesMade.fade(scanKept);
    }
  }

  /** Starts from a guess that counts for so many events, and never quite forgets it. */
  private static final class Ratio {
    private final double guess;
    private final double guessEvents;
    private double events;
    private double total;

    Ratio(double guess, double guessEvents) {
      this.guess = guess;
      this.guessEvents = guessEvents;
    }

    void add(Usage.Spent spent) {
      add(spent.events, (double) spent.cpuNs);
    }

    void add(long moreEvents, double more) {
      events += (double) moreEvents;
      total += more;
    }

    void startFrom(double each) {
      total = events * each;
    }

    void fade(double kept) {
      events *= kept;
      total *= kept;
    }

    double value() {
      return (total + guessEvents * guess) / (events + guessEvents);
    }
  }
}
