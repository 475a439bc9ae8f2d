package dev.weir.query.json;

/** Reads a JSON number as a whole number of a decimal's units, without rounding or allocating. */
final class DecimalParser {

  /** The number has more digits after its point than the scale allows, or does not fit 64 bits. */
  static final long ILLEGAL = Long.MIN_VALUE;

  /** No number with a larger exponent is short enough for a record and still fits. */
  private static final long MOST_EXPONENT = 1_000_000_000;

  private DecimalParser() {}

  /** The units of the well-formed number from {@code start} to {@code end}, or ILLEGAL. */
  static long units(byte[] buffer, int start, int end, int scale) {
    boolean negative = buffer[start] == '-';
    long digits = 0;
    long power = scale; // The value is digits × 10^(zeros + power) units.
    int zeros = 0;
    boolean inFraction = false;
    int at = negative ? start + 1 : start;
    for (; at < end && (buffer[at] | ' ') != 'e'; at++) {
      if (buffer[at] == '.') {
        inFraction = true;
        continue;
      }
      power -= inFraction ? 1 : 0;
      if (buffer[at] == '0') {
        // Zeros are counted and not yet applied, since trailing ones may lie beyond the scale.
        zeros++;
        continue;
      }
      digits = shifted(digits, zeros + 1L);
      if (digits == ILLEGAL || (digits += buffer[at] - '0') < 0) {
        return ILLEGAL;
      }
      zeros = 0;
    }
    long units = shifted(digits, zeros + power + (at < end ? exponent(buffer, at + 1, end) : 0));
    return negative && units != ILLEGAL ? -units : units;
  }

  private static long exponent(byte[] buffer, int start, int end) {
    long exponent = 0;
    for (int at = buffer[start] < '0' ? start + 1 : start; at < end; at++) {
      exponent = Math.min(MOST_EXPONENT, 10 * exponent + buffer[at] - '0');
    }
    return buffer[start] == '-' ? -exponent : exponent;
  }

  /** Digits that do not end in a zero, times a power of ten, if that is whole and fits. */
  private static long shifted(long digits, long power) {
    long value = digits;
    for (long i = 0; value != 0 && i < power; i++) {
      if (value > Long.MAX_VALUE / 10) {
        return ILLEGAL;
      }
      value *= 10;
    }
    return value != 0 && power < 0 ? ILLEGAL : value;
  }
}
