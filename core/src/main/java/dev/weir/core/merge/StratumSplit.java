package dev.weir.core.merge;

/**
 * How one window divides a stratum's events between one partition and all the others. The smaller
 * part, as it was read, is its <i>strays</i>. That may be either, since the partition is only the
 * best of those in which its cells happened to begin.
 */
record StratumSplit(int partition, Part inside, Part outside) {

  /** Some events that were read, and how many they stand for. */
  record Part(double read, double estimated) {

    double standsFor() {
      return read == 0 ? 1 : estimated / read;
    }

    /** The estimate less two standard errors, so that a peak is not just a lucky sample. */
    double atLeast() {
      return Math.max(read, estimated - 2 * Math.sqrt((standsFor() - 1) * estimated));
    }
  }

  static StratumSplit of(StratumSums stratum, OffsetCoverage coverage) {
    int home = stratum.tally().partition();
    double outside = stratum.eventsElsewhere();
    double inside = stratum.events() - outside;
    double each = Math.max(1, coverage.covered(home) / (double) Math.max(1, coverage.read(home)));
    double rest = outside == 0 ? 0 : stratum.estimatedEvents() - each * inside;
    if (each > 1 && outside < inside) {
      // The rest is then a small difference between two estimates, and may be mostly their error.
      rest = Math.min(rest, outside * coverage.oneReadStandsForOutside(home));
    }
    return new StratumSplit(
        home, new Part(inside, each * inside), new Part(outside, Math.max(outside, rest)));
  }

  boolean livesInside() {
    return inside.read() >= outside.read();
  }

  Part main() {
    return livesInside() ? inside : outside;
  }

  Part strays() {
    return livesInside() ? outside : inside;
  }
}
