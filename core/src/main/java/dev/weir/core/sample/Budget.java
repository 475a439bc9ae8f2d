package dev.weir.core.sample;

/**
 * How much a reader may do with the next block. This is the only input to sampling that depends on
 * timing, and it is recorded against offsets.
 *
 * @param blockKeep the probability of opening a block
 * @param effort up to 1, the share of its planned capacity that a reservoir gets, where 1 meets the
 *     target; or infinity, to decode everything
 */
public record Budget(double blockKeep, double effort) {

  public static final Budget EXACT = new Budget(1, Double.POSITIVE_INFINITY);
  public static final Budget ON_TARGET = new Budget(1, 1);

  public Budget {
    if (!(blockKeep > 0 && blockKeep <= 1 && effort > 0)) {
      throw new IllegalArgumentException("A keep probability must be above 0 and at most 1");
    }
  }

  public boolean decodesAll() {
    return effort == Double.POSITIVE_INFINITY;
  }
}
