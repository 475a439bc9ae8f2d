package dev.weir.core.job;

import java.util.List;

/**
 * Says that each record of a source holds several events, which are its <i>items</i>. The record
 * stays the unit that is sampled, counted and missed.
 *
 * @param path the steps that lead to an item, with {@link #ITEM} at each list. It is empty for JSON
 *     Lines
 * @param maxItems a record with more is invalid
 */
public record Each(List<String> path, int maxItems) {
  /** The step of a path that leads from a list to the item in hand. No member can be so named. */
  public static final String ITEM = "[]";

  /** The highest that a job may set {@code maxItems}. */
  public static final int MOST_ITEMS = 100_000;

  public static final List<String> OF_LINES = List.of();
  public static final List<String> OF_ARRAY = List.of(ITEM);

  public Each {
    path = List.copyOf(path);
  }

  /** Whether fields' paths begin at the item, as they do for a line, and not at the record. */
  public boolean hasOnlyItems() {
    return path.equals(OF_LINES) || path.equals(OF_ARRAY);
  }
}
