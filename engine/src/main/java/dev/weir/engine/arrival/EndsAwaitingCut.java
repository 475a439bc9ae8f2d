package dev.weir.engine.arrival;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * End offsets that this node read at a boundary, and could not propose because an earlier boundary
 * was still uncut. A search by timestamps can take longer than a window lasts, so without them the
 * cuts might never reach the present again. For any thread.
 */
final class EndsAwaitingCut {
  private static final int MOST_BOUNDARIES = 1000;
  private static final long UNREAD = -1;

  private final NavigableMap<Long, long[]> byBoundary = new TreeMap<>();
  private String topicId = "";

  synchronized void add(String ofTopic, long boundaryMs, int partition, long end) {
    if (!ofTopic.equals(topicId)) {
      byBoundary.clear();
      topicId = ofTopic;
    }
    long[] ends = byBoundary.getOrDefault(boundaryMs, new long[0]);
    if (partition >= ends.length) {
      int had = ends.length;
      ends = Arrays.copyOf(ends, Math.max(partition + 1, 2 * had));
      Arrays.fill(ends, had, ends.length, UNREAD);
    }
    ends[partition] = end;
    byBoundary.put(boundaryMs, ends);
    if (byBoundary.size() > MOST_BOUNDARIES) {
      byBoundary.pollFirstEntry();
    }
  }

  synchronized OptionalLong at(String ofTopic, long boundaryMs, int partition) {
    long[] ends = ofTopic.equals(topicId) ? byBoundary.get(boundaryMs) : null;
    return ends == null || partition >= ends.length || ends[partition] == UNREAD
        ? OptionalLong.empty()
        : OptionalLong.of(ends[partition]);
  }
}
