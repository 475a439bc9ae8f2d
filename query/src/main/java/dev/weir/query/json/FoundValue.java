package dev.weir.query.json;

/**
 * What a match has found of a member's value, as one long: where it begins, and how many of its
 * bytes one {@link ShapeStep} matched. In a string, all of those after the quote are plain ASCII.
 */
final class FoundValue {
  private FoundValue() {}

  static long of(int start, int matched) {
    return (long) start << Integer.SIZE | matched;
  }

  /** Negative if there is no value. */
  static int start(long found) {
    return (int) (found >> Integer.SIZE);
  }

  /** 0 if that is not known. */
  static int matched(long found) {
    return (int) found;
  }
}
