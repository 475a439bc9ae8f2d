package dev.weir.gateway.row;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The values of a query's group fields, in the query's order. An absent value is null. */
public final class GroupKeyValues implements Comparable<GroupKeyValues> {

  static final Comparator<String> VALUE_ORDER = GroupKeyValues::compareValues;

  private final String[] values;
  private final int hash;

  public GroupKeyValues(String... values) {
    this.values = values.clone();
    this.hash = Arrays.hashCode(values);
  }

  public String value(int position) {
    return values[position];
  }

  public List<String> asList() {
    return Collections.unmodifiableList(Arrays.asList(values));
  }

  public String[] toArray() {
    return values.clone();
  }

  public int size() {
    return values.length;
  }

  /** The coarser group that has only the values at some positions. */
  public GroupKeyValues project(int[] positions) {
    String[] kept = new String[positions.length];
    Arrays.setAll(kept, i -> values[positions[i]]);
    return new GroupKeyValues(kept);
  }

  /**
   * Roughly the heap that a value takes. A string takes two bytes a character unless all are
   * Latin-1.
   */
  public static long bytesOf(String value) {
    return value == null
        ? 4
        : 48L + value.length() * (value.chars().allMatch(c -> c < 256) ? 1L : 2L);
  }

  @Override
  public int compareTo(GroupKeyValues other) {
    int order = 0;
    for (int position = 0; order == 0 && this != other && position < values.length; position++) {
      order = compareValues(values[position], other.values[position]);
    }
    return order;
  }

  /** Absent values come first. */
  static int compareValues(String one, String other) {
    return one == null || other == null
        ? Boolean.compare(one != null, other != null)
        : one.compareTo(other);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GroupKeyValues group && Arrays.equals(values, group.values);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
