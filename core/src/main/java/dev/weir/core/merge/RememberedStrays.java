package dev.weir.core.merge;

/** One stratum's row of a {@link StrayTable}, held against what a later window shows of it. */
final class RememberedStrays {

  /** Strays are like those remembered if they are within this factor of them. */
  private static final double ALIKE = 2;

  private final StrayTable table;
  private final int row;
  private final StratumSums stratum;
  private final StratumSplit now;

  // Of the remembered window: the events where the stratum lives now, and the others.
  private final double main;
  private final double strays;

  RememberedStrays(StrayTable table, int row, StratumSums stratum, StratumSplit now) {
    this.table = table;
    this.row = row;
    this.stratum = stratum;
    this.now = now;
    double inside = table.get(row, StrayTable.INSIDE);
    double outside = table.get(row, StrayTable.OUTSIDE);
    if (table.get(row, StrayTable.PARTITION) == now.partition()) {
      strays = now.livesInside() ? outside : inside;
    } else {
      // A flush that outnumbered the stratum's other events passed for its home.
      strays = now.livesInside() && outside > 0 ? inside : Math.min(inside, outside);
    }
    main = Math.max(1, inside + outside - strays);
  }

  /** How many to expect now. They may grow with their stratum, and need not shrink with it. */
  double expected() {
    return strays * Math.max(1, now.main().estimated() / main);
  }

  /**
   * The share of them that the sample lacks. It is about 0 if they come steadily, and 1 if they
   * come together and were skipped. What is remembered is a peak, so its luck is taken off.
   */
  double lacking() {
    double usual = Math.max(strays / 2, strays - 2 * Math.sqrt(strays));
    double shown = now.strays().estimated() * main / now.main().estimated();
    return strays == 0 ? 0 : Math.max(0, 1 - shown / usual);
  }

  double largest(int term) {
    return strays == 0 ? 0 : table.get(row, StrayTable.largest(term));
  }

  /** What each was worth, if the stratum's other events were worth what its events are now. */
  double price(int term) {
    double mean = table.get(row, StrayTable.mean(term));
    double excess = Math.max(0, mean - stratum.meanEvent(term)) * main / Math.max(1, strays);
    return Math.min(largest(term), mean + excess);
  }

  /** The most that its strays could be worth now without being a surprise. */
  double foretold(int term) {
    return ALIKE * Math.max(largest(term), expected() * price(term));
  }

  /** What those that were read were worth, as far as nothing like them has come again. */
  double unrepeated(int term, double eachStoodFor) {
    // If its cells all began with strays, the window shows only those of one partition.
    boolean canTell = now.livesInside() || table.get(row, StrayTable.PARTITION) == now.partition();
    if (canTell && ALIKE * lacking() > 1) {
      return Math.max(largest(term), strays / eachStoodFor * price(term));
    }
    return largest(term) > ALIKE * stratum.estimator(term).largest() ? largest(term) : 0;
  }

  /** Whether the window's strays are far more, or far dearer. */
  boolean areExceeded() {
    boolean exceeded = now.strays().atLeast() > ALIKE * expected();
    for (int term = 0; term < table.terms(); term++) {
      exceeded |= stratum.estimator(term).largest() > ALIKE * largest(term);
    }
    return exceeded;
  }

  /** Whether the window's strays are about as many and as dear, or more so. */
  boolean areRepeated() {
    boolean repeated = now.strays().read() > 0 && ALIKE * now.strays().estimated() >= fewer();
    for (int term = 0; term < table.terms(); term++) {
      repeated &= ALIKE * stratum.estimator(term).largest() >= largest(term);
    }
    return repeated;
  }

  /** The smaller part of the remembered window. */
  double fewer() {
    return Math.min(main, strays);
  }
}
