package dev.weir.core.control;

/**
 * What an event that is read has lately cost a node's readers, in CPU nanoseconds. An event in a
 * range that is shed costs nothing. Each figure is a ratio of fading sums, so a busy second
 * outweighs any number of idle ones, and the few events that cold code gets through are soon
 * outweighed.
 */
final class CostModel {

  /** What a decode adds to a scan, until it is measured and once that is forgotten. */
  private static final double DECODE_OVER_SCAN = 0.8;

  /** Exact reading is not measured while sampling, so its guess counts for many events. */
  private static final double EXACT_GUESS_EVENTS = 50_000;

  private static final double GUESS_EVENTS = 500;

  /** All that is not scanning: requests, sockets, checksums and partials. */
  private final Mean fetch = new Mean();

  private final Mean exact = new Mean();
  private final Mean scan = new Mean();
  private final Mean decodes = new Mean();
  private final Mean decodesAtFullEffort = new Mean();

  // Of scans with no help from digests.
  private final Mean logScan = new Mean();
  private final Mean logDecodes = new Mean();

  /** Fetching an event and decoding it. */
  double exactNs() {
    double guess = logScan.or(250) * (1 + DECODE_OVER_SCAN * (1 - logDecodes.or(0)));
    return fetchNs() + exact.or(guess, EXACT_GUESS_EVENTS);
  }

  /** Fetching it, counting it, peeking at it, and its share of the decodes at some effort. */
  double sampledNs(double effort) {
    double moreDecodes = Math.min(1, effort * decodesWanted()) - decodes.or(0);
    return fetchNs() + Math.max(scanNs() / 2, scanNs() + moreDecodes * decodeNs());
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
    return fetch.or(40, 10 * GUESS_EVENTS);
  }

  private double scanNs() {
    return scan.or(250);
  }

  /** The floor is for when a scan decodes nearly all, and the two costs cannot be told apart. */
  private double decodeNs() {
    double ns = exactNs() - fetchNs();
    return Math.min(ns, Math.max(ns / 3, (ns - scanNs()) / Math.max(0.1, 1 - decodes.or(0))));
  }

  /** The share of events that full effort would decode, were it in proportion to the effort. */
  private double decodesWanted() {
    return decodesAtFullEffort.or(0.05);
  }

  /** Takes in a tick's work, after fading all that is older to a share of its weight. */
  void learn(Usage usage, double kept) {
    long scanned = usage.logScans.events + usage.digestScans.events;
    fetch.add(kept, usage.fetching.events, usage.fetching.cpuNs);
    exact.add(kept, usage.exact.events, usage.exact.cpuNs);
    scan.add(kept, scanned, usage.logScans.cpuNs + usage.digestScans.cpuNs);
    decodes.add(kept, scanned, usage.decodes);
    decodesAtFullEffort.add(kept, usage.sampledEvents, usage.decodesAtFullEffort);
    logScan.add(kept, usage.logScans.events, usage.logScans.cpuNs);
    logDecodes.add(kept, usage.logScans.events, usage.logDecodes);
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
      return or(guess, GUESS_EVENTS);
    }

    double or(double guess, double guessEvents) {
      return (total + guessEvents * guess) / (events + guessEvents);
    }
  }
}
