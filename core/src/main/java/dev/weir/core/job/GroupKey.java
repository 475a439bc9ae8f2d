package dev.weir.core.job;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.RandomAccess;

/**
 * A value, or null, for each GROUP BY field. It is a list like any other, but one that a map finds
 * without visiting its strings. It is comparable, so that a map keeps keys whose hash codes collide
 * in a tree.
 */
public final class GroupKey extends AbstractList<String>
    implements RandomAccess, Comparable<GroupKey> {

  private static final Comparator<String> NULLS_FIRST = Comparator.nullsFirst(String::compareTo);

  private final String[] values;
  private final int hash;

  /** Takes ownership of the array. */
  public GroupKey(String[] values) {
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
  public int compareTo(GroupKey other) {
    return Arrays.compare(values, other.values, NULLS_FIRST);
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
