package dev.weir.core.control;

/**
 * What an event that is read has lately cost a node's readers, in CPU nanoseconds. An event in a
 * range that is shed costs nothing. Each figure is a ratio of fading sums, so a busy second
 * outweighs any number of idle ones, and the few events that cold code gets through are soon
 * outweighed.
 */
final class CostModel {

  /** How many scans it costs to decode an event, until that is measured. */
  private static final double EXACT_OVER_SCAN = 1.6;

  /**
   * The ratio is taken to be no less, since it cannot be measured while scans decode nearly all.
   */
  private static final double LEAST_EXACT_OVER_SCAN = 1.3;

  private static final double TRUST_PER_EXACT_MS = 4;
  private static final double LONGEST_TRUST_MS = 60_000;

  /** A guess counts for this many events. */
  private static final double GUESS_EVENTS = 500;

  /** All that is not scanning: requests, sockets, checksums and partials. */
  private final Mean fetch = new Mean();

  private final Mean exact = new Mean();

  private final Mean scan = new Mean();
  private final Mean decodes = new Mean();
  private final Mean decodesAtFullEffort = new Mean();

  private double exactOverScan = EXACT_OVER_SCAN;
  private double lastExactNs = Double.POSITIVE_INFINITY;
  private long exactMs;
  private boolean isSampling;

  /**
   * Fetching an event and decoding it. While sampling this cannot be measured, so it is the last
   * figure, or less if scans have become cheaper since.
   */
  double exactNs() {
    double inferred = bareScanNs() * exactOverScan;
    return fetchNs() + (isSampling ? Math.min(inferred, lastExactNs) : exact.or(inferred));
  }

  /** Fetching it, counting it, peeking at it, and its share of the decodes at some effort. */
  double sampledNs(double effort) {
    double moreDecodes = Math.min(1, effort * decodesWanted()) - decodes.or(0);
    return fetchNs() + Math.max(scanNs() / exactOverScan, scanNs() + moreDecodes * decodeNs());
  }

  /** The effort at which an event would cost so much. It may be below 0 or above 1. */
  double effortCosting(double eventNs) {
    return (decodes.or(0) + (eventNs - fetchNs() - scanNs()) / decodeNs()) / decodesWanted();
  }

  /** The effort at which decodes would take a share of the CPU. It may be above 1. */
  double effortSpending(double cpuShare) {
    return cpuShare / (1 - cpuShare) * sampledNs(0) / decodeNs() / decodesWanted();
  }

  private double fetchNs() {
    return fetch.or(40);
  }

  private double scanNs() {
    return scan.or(250);
  }

  /** A scan that decodes nothing. */
  private double bareScanNs() {
    return scanNs() / (1 + decodes.or(0) * (exactOverScan - 1));
  }

  private double decodeNs() {
    return bareScanNs() * (exactOverScan - 1);
  }

  /** The share of events that full effort would decode, were it in proportion to the effort. */
  private double decodesWanted() {
    return decodesAtFullEffort.or(0.05);
  }

  /** Takes in a tick's work. */
  void learn(Usage usage, long elapsedMs, double halfLifeMs) {
    double kept = Decay.kept((double) elapsedMs, halfLifeMs);
    long scanned = usage.scans.events;
    isSampling = usage.exact.events == 0 && (isSampling || usage.sampledEvents > 0);
    fetch.add(kept, usage.fetching.events, usage.fetching.cpuNs);
    exact.add(isSampling ? 0 : kept, usage.exact.events, usage.exact.cpuNs);
    scan.add(kept, scanned, usage.scans.cpuNs);
    decodes.add(kept, scanned, usage.decodes);
    decodesAtFullEffort.add(kept, usage.sampledEvents, usage.decodesAtFullEffort);
    if (isSampling) {
      // A ratio is believed in proportion to how long it was measured. So one from cold code is
      // soon tried
      // again, and each try that fails makes the next wait longer.
      double trustMs = Math.min(LONGEST_TRUST_MS, 1 + TRUST_PER_EXACT_MS * (double) exactMs);
      exactOverScan = Decay.toward(exactOverScan, EXACT_OVER_SCAN, (double) elapsedMs, trustMs);
    } else if (usage.exact.events > 0) {
      exactMs += elapsedMs;
      lastExactNs = exactNs() - fetchNs();
      exactOverScan = Math.max(LEAST_EXACT_OVER_SCAN, lastExactNs / bareScanNs());
    }
  }

  /** A mean over events, which tends to a guess as they fade. */
  private static final class Mean {
    private double events;
    private double total;

    void add(double kept, long moreEvents, long more) {
      add(kept, moreEvents, (double) more);
    }

    void add(double kept, long moreEvents, double more) {
      events = kept * events + (double) moreEvents;
      total = kept * total + more;
    }

    double or(double guess) {
      return (total + GUESS_EVENTS * guess) / (events + GUESS_EVENTS);
    }
  }
}
