package dev.weir.gateway.store;

import java.util.IdentityHashMap;

/**
 * The memory of the groups that some tables hold. Tables share one object for each group, so each
 * counts once, and until the last table that has it is gone. Guarded by its owner.
 */
final class HeldGroups {
  /** A group's entries here and in the table through which it is shared. */
  private static final int INDEX_BYTES = 140;

  private final IdentityHashMap<GroupKeyValues, Integer> holders = new IdentityHashMap<>();
  private long bytes;

  void hold(ColumnarTable table) {
    for (int row = 0; row < table.size(); row++) {
      GroupKeyValues group = table.group(row);
      if (holders.merge(group, 1, Integer::sum) == 1) {
        bytes += INDEX_BYTES + group.bytes();
      }
    }
  }

  void release(ColumnarTable table) {
    for (int row = 0; row < table.size(); row++) {
      GroupKeyValues group = table.group(row);
      if (holders.compute(group, (same, count) -> count == 1 ? null : count - 1) == null) {
        bytes -= INDEX_BYTES + group.bytes();
      }
    }
  }

  int size() {
    return holders.size();
  }

  long bytes() {
    return bytes;
  }
}
