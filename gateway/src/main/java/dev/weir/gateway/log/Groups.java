package dev.weir.gateway.log;

import dev.weir.gateway.store.Group;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;

/**
 * Lets all results share one object for each group, for as long as any of them is held. Without it
 * a group's names would take several times the memory of its numbers. Thread safe.
 */
public final class Groups {

  private final Map<Group, WeakReference<Group>> known = new WeakHashMap<>();

  /** The equal group that is already in use; or null, and this one will be shared from now on. */
  synchronized Group share(Group group) {
    WeakReference<Group> reference = known.get(group);
    Group shared = reference == null ? null : reference.get();
    if (shared == null) {
      known.put(group, new WeakReference<>(group));
    }
    return shared;
  }

  /** The object to use for a group. */
  Group intern(Group group) {
    return Objects.requireNonNullElse(share(group), group);
  }
}
