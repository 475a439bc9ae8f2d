package dev.weir.query.format;

import java.util.regex.Pattern;

/**
 * A step of a field's path names an object's member. If it is a number, it is an array's item too.
 */
public final class FieldPaths {
  public static final int NO_INDEX = -1;

  private static final Pattern INDEX = Pattern.compile("0|[1-9]\\d{0,8}");

  private FieldPaths() {}

  /** The item that a step stands for, counted from 0, or {@link #NO_INDEX}. */
  public static int indexIn(String step) {
    return INDEX.matcher(step).matches() ? Integer.parseInt(step) : NO_INDEX;
  }
}
