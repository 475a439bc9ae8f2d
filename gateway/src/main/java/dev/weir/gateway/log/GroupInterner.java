package dev.weir.gateway.log;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.gateway.store.GroupKeyValues;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets all results share one object for each group, for as long as any of them is held. Without it
 * a group's names would take several times the memory of its numbers. Thread safe.
 *
 * <p>Groups are found by a hash with a secret seed. A {@code WeakHashMap} would search one by one
 * through names that were chosen to have the same hash code.
 */
public final class GroupInterner {

  private static final class Entry extends WeakReference<GroupKeyValues> {
    final Long hash;

    Entry(GroupKeyValues group, Long hash, ReferenceQueue<GroupKeyValues> collected) {
      super(group, collected);
      this.hash = hash;
    }
  }

  private final Hasher64 hasher = Hashing.komihash5_0(new SecureRandom().nextLong());
  private final Map<Long, Entry> known = new HashMap<>();
  private final ReferenceQueue<GroupKeyValues> collected = new ReferenceQueue<>();

  /** The equal group that is already in use or, if there is none, this one from now on. */
  synchronized GroupKeyValues intern(GroupKeyValues group) {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      known.remove(((Entry) gone).hash, gone);
    }
    Long hash = hashOf(group);
    Entry entry = known.get(hash);
    GroupKeyValues shared = entry == null ? null : entry.get();
    if (group.equals(shared)) {
      return shared;
    }
    known.put(hash, new Entry(group, hash, collected));
    return group;
  }

  private long hashOf(GroupKeyValues group) {
    HashStream64 stream = hasher.hashStream();
    for (int position = 0; position < group.size(); position++) {
      stream.putNullable(group.value(position), (value, sink) -> sink.putString(value));
    }
    return stream.getAsLong();
  }
}
