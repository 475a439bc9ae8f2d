package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * Tells from two letters of a string which of up to 64 names it may spell, if it has no escapes.
 * Each letter's low five bits index a table of names, which fits in one vector once the names are
 * folded into eight buckets, as in Hyperscan's Teddy.
 */
final class NameFilter {
  static final int MOST_NAMES = Long.SIZE;

  // From the opening quote. Neighbouring letters would say less, since they go together.
  static final int FIRST = 1;
  static final int SECOND = 4;

  static final byte INDEX_BITS = 31;

  private static final int WIDEST_VECTOR = 64;

  final byte[] firstBuckets = new byte[WIDEST_VECTOR];
  final byte[] secondBuckets = new byte[WIDEST_VECTOR];
  private final long[] firstNames = new long[INDEX_BITS + 1];
  private final long[] secondNames = new long[INDEX_BITS + 1];

  NameFilter(List<String> names) {
    for (int name = 0; name < names.size(); name++) {
      byte[] quoted = ('"' + names.get(name) + '"').getBytes(UTF_8);
      enter(name, quoted, FIRST, firstNames, firstBuckets);
      enter(name, quoted, SECOND, secondNames, secondBuckets);
    }
  }

  private static void enter(int name, byte[] quoted, int place, long[] names, byte[] buckets) {
    for (int index = 0; index <= INDEX_BITS; index++) {
      if (place >= quoted.length || (quoted[place] & INDEX_BITS) == index) {
        names[index] |= 1L << name;
        buckets[index] |= (byte) (1 << (name % Byte.SIZE));
      }
    }
  }

  /** A bit for each name that the string at an opening quote may spell. */
  long namesAt(byte[] buffer, int quote) {
    return firstNames[buffer[quote + FIRST] & INDEX_BITS]
        & secondNames[buffer[quote + SECOND] & INDEX_BITS];
  }
}
