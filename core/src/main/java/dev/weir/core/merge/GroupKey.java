package dev.weir.core.merge;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;

/**
 * A value, or null, for each GROUP BY field. It is a list like any other, but one that a map finds
 * without visiting its strings.
 */
final class GroupKey extends AbstractList<String> implements RandomAccess {

  private final String[] values;
  private final int hash;

  /** Takes ownership of the array. */
  GroupKey(String[] values) {
    this.values = values;
    hash = Arrays.hashCode(values);
  }

  @Override
  public String get(int index) {
    return values[index];
  }

  @Override
  public int size() {
    return values.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GroupKey that
        ? Arrays.equals(values, that.values)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
