package dev.weir.lab.alternatives;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * A peek for one name that tests every byte, eight at a time, for the name's first letter between
 * quotes and for a backslash that could disguise it. It lost to {@code MemberNameSearch}, which
 * looks at a third of the bytes and is not put off by escapes elsewhere in the event.
 */
final class WordScanPeek {

  /** The name is absent, repeated or perhaps disguised, so the structure has to be walked. */
  static final int UNSURE = -1;

  private static final long ONES = 0x0101010101010101L;
  private static final long QUOTES = ONES * '"';

  private final byte[] quoted;
  private final long firstLetters;

  WordScanPeek(String name) {
    quoted = ('"' + name + '"').getBytes(US_ASCII);
    firstLetters = ONES * quoted[1];
  }

  /** Where the value of the only member with the name begins, or {@link #UNSURE}. */
  int valueStart(byte[] buffer, int start, int end) {
    int found = UNSURE;
    long backslashes = 0;
    for (int at = start; at < end - quoted.length; at += Long.BYTES) {
      long word = StructureWalkPeek.word(buffer, at);
      backslashes |= StructureWalkPeek.zeros(word ^ (ONES * '\\'));
      long misses =
          (word ^ QUOTES)
              | (StructureWalkPeek.word(buffer, at + 1) ^ firstLetters)
              | (StructureWalkPeek.word(buffer, at + quoted.length - 1) ^ QUOTES);
      for (long marks = StructureWalkPeek.zeros(misses); marks != 0; marks &= marks - 1) {
        int quote = at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
        int after = quote + quoted.length;
        if (after < end && Arrays.equals(quoted, 0, quoted.length, buffer, quote, after)) {
          if (found != UNSURE) {
            return UNSURE;
          }
          found =
              StructureWalkPeek.skipSpace(
                  buffer, StructureWalkPeek.skipSpace(buffer, after, end) + 1, end);
        }
      }
    }
    return backslashes == 0 ? found : UNSURE;
  }
}
