package dev.weir.query.expression;

import java.util.BitSet;
import org.apache.calcite.linq4j.function.SemiStrict;
import org.apache.calcite.linq4j.function.Strict;

/**
 * Functions that measure and cut text by code points, so that an emoji is one character. Java's
 * strings and Calcite count it as two. Generated code calls them.
 */
public final class CodePointFunctions {

  private CodePointFunctions() {}

  @Strict
  public static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Places are as in {@link TextFunctions#substring}. */
  @SemiStrict
  public static String substring(String text, long place, long length) {
    int characters = length(text);
    if (characters == text.length() || length < 0) {
      return TextFunctions.substring(text, place, length);
    }
    long start = place < 0 ? characters + place : Math.max(0, place - 1);
    if (start < 0 || start >= characters) {
      return "";
    }
    int from = text.offsetByCodePoints(0, (int) start);
    return text.substring(
        from, text.offsetByCodePoints(from, (int) Math.min(length, characters - start)));
  }

  @Strict
  public static String left(String text, long length) {
    return substring(text, 1, Math.max(0, length));
  }

  @Strict
  public static String right(String text, long length) {
    return length <= 0 ? "" : substring(text, -Math.min(length, length(text)), length);
  }

  /** As {@link TextFunctions#position}. */
  @Strict
  public static int position(String sought, String text, long from, long occurrence) {
    int characters = length(text);
    long fromUnit = 0;
    if (from > 0 && from <= characters + 1L) {
      fromUnit = text.offsetByCodePoints(0, (int) from - 1) + 1L;
    } else if (from < 0 && from >= -characters) {
      fromUnit = text.offsetByCodePoints(text.length(), (int) from + 1) - 1L - text.length();
    }
    int unit = TextFunctions.position(sought, text, fromUnit, occurrence);
    return unit == 0 ? 0 : text.codePointCount(0, unit - 1) + 1;
  }

  /** Removes any of some characters from one end or both. */
  @Strict
  public static String trim(boolean leading, boolean trailing, String characters, String text) {
    BitSet unwanted = new BitSet();
    characters.codePoints().forEach(unwanted::set);
    int start = 0;
    int end = text.length();
    while (leading && start < end && unwanted.get(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trailing && start < end && unwanted.get(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }
}
