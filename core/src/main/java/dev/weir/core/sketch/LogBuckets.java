package dev.weir.core.sketch;

/**
 * HdrHistogram's layout, for values of either sign: 64 buckets to a doubling, so a bucket's middle
 * is within 0.8% of all its values. From −128 to 127 each value has its own.
 */
final class LogBuckets {
  private static final int BITS = 6;

  private LogBuckets() {}

  static int of(long value) {
    if (value < 0) {
      return ~of(~value);
    }
    int shift = Math.max(0, Long.SIZE - 1 - BITS - Long.numberOfLeadingZeros(value));
    return (shift << BITS) + (int) (value >> shift);
  }

  static long lowest(int bucket) {
    if (bucket < 0) {
      return ~highest(~bucket);
    }
    return (long) (bucket - (shift(bucket) << BITS)) << shift(bucket);
  }

  static long highest(int bucket) {
    return bucket < 0 ? ~lowest(~bucket) : lowest(bucket) + ((1L << shift(bucket)) - 1);
  }

  private static int shift(int bucket) {
    return Math.max(0, (bucket >> BITS) - 1);
  }
}
