package dev.weir.core.aggregate;

/** Something that is kept for each group, by its number in a {@link GroupDictionary}. */
public interface GroupColumn {
  /** Makes sure that the groups numbered below this have a place. A new one is empty. */
  void reserve(int groups);

  /** Follows {@link GroupDictionary#retain}: group i becomes what {@code kept[i]} was. */
  void retain(int[] kept);

  /** Empties every group, and keeps the memory. */
  default void clear() {
    retain(new int[0]);
  }

  /** The heap that it takes. */
  long bytes();

  /** The length to which an array should grow. Doubling would waste too much of a large one. */
  static int grown(int length, int needed) {
    return Math.max(needed, length + length / 2);
  }
}
