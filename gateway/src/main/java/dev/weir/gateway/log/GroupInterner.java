package dev.weir.gateway.log;

import dev.weir.gateway.store.GroupKeyValues;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;

/**
 * Lets all results share one object for each group, for as long as any of them is held. Without it
 * a group's names would take several times the memory of its numbers. Thread safe.
 */
public final class GroupInterner {

  private final Map<GroupKeyValues, WeakReference<GroupKeyValues>> known = new WeakHashMap<>();

  /**
   * Returns the equal group that is already in use. If there is none it returns null, and shares
   * this one from now on.
   */
  synchronized GroupKeyValues share(GroupKeyValues group) {
    WeakReference<GroupKeyValues> reference = known.get(group);
    GroupKeyValues shared = reference == null ? null : reference.get();
    if (shared == null) {
      known.put(group, new WeakReference<>(group));
    }
    return shared;
  }

  /** The object to use for a group. */
  GroupKeyValues intern(GroupKeyValues group) {
    return Objects.requireNonNullElse(share(group), group);
  }
}
