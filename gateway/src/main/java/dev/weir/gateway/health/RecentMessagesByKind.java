package dev.weir.gateway.health;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The latest of each kind of message, with a count, so that a flood hides nothing. Thread safe. */
public final class RecentMessagesByKind<T> {

  private static final int MOST_KINDS = 50;

  /** The latest message of a kind, and how many came without a break of ten minutes. */
  public record Entry<T>(T latest, long count, long firstMs, long lastMs) {}

  private final Map<String, Entry<T>> oldestFirst = new LinkedHashMap<>();

  public synchronized void add(String kind, T message, long timeMs) {
    Entry<T> before = oldestFirst.remove(kind);
    oldestFirst.put(
        kind,
        before == null || timeMs - before.lastMs() > ClusterState.TIMELINE_MS
            ? new Entry<>(message, 1, timeMs, timeMs)
            : new Entry<>(message, before.count() + 1, before.firstMs(), timeMs));
    if (oldestFirst.size() > MOST_KINDS) {
      oldestFirst.remove(oldestFirst.keySet().iterator().next());
    }
  }

  /** Those of the last ten minutes, the most recent first. */
  public synchronized List<Entry<T>> recent(long nowMs) {
    List<Entry<T>> entries = new ArrayList<>(oldestFirst.values());
    entries.removeIf(entry -> nowMs - entry.lastMs() > ClusterState.TIMELINE_MS);
    Collections.reverse(entries);
    return entries;
  }
}
