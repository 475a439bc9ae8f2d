package dev.weir.query.table;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Unicode spells an accented letter as one code point or as two, and programs differ in which they
 * save. A join that finds no row under an event's own spelling tries the other.
 */
public final class UnicodeSpellings {

  /** No character before this has another spelling. */
  private static final char FIRST_ACCENTED = 0xC0;

  private UnicodeSpellings() {}

  /** A join key with its texts composed and decomposed, where that changes it. */
  public static List<Object[]> othersOf(Object[] key) {
    if (!mayHaveOthers(key)) {
      return List.of();
    }
    return Stream.of(Normalizer.Form.NFC, Normalizer.Form.NFD)
        .map(
            form ->
                Stream.of(key)
                    .map(
                        part ->
                            part instanceof String text ? Normalizer.normalize(text, form) : part)
                    .toArray())
        .filter(other -> !Arrays.equals(other, key))
        .toList();
  }

  /** Some texts or nulls in the one form that all their spellings share. */
  public static String[] composed(String[] key) {
    return Stream.of(key)
        .map(text -> text == null ? null : Normalizer.normalize(text, Normalizer.Form.NFC))
        .toArray(String[]::new);
  }

  /** Whether some texts or nulls are neither all composed nor all decomposed. */
  public static boolean isOdd(String[] key) {
    return mayHaveOthers(key)
        && !areAllIn(Normalizer.Form.NFC, key)
        && !areAllIn(Normalizer.Form.NFD, key);
  }

  private static boolean areAllIn(Normalizer.Form form, String[] key) {
    return Stream.of(key).allMatch(text -> text == null || Normalizer.isNormalized(text, form));
  }

  /** Whether some UTF-8 has only one spelling for certain. */
  public static boolean isAscii(byte[] buffer, int start, int length) {
    int all = 0;
    for (int at = start; at < start + length; at++) {
      all |= buffer[at];
    }
    return all >= 0;
  }

  private static boolean mayHaveOthers(Object[] key) {
    for (Object part : key) {
      if (part instanceof String text) {
        for (int at = 0; at < text.length(); at++) {
          if (text.charAt(at) >= FIRST_ACCENTED) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
