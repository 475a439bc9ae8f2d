package dev.weir.query.scan;

/**
 * How much a test lets a scanner shed.
 *
 * @param keep the share of a block that is read
 * @param effort the share of their planned capacity that reservoirs get, or infinity to decode all
 */
record Budget(double keep, double effort) {

  static final Budget EXACT = new Budget(1, Double.POSITIVE_INFINITY);
  static final Budget ON_TARGET = new Budget(1, 1);

  boolean decodesAll() {
    return effort == Double.POSITIVE_INFINITY;
  }
}
