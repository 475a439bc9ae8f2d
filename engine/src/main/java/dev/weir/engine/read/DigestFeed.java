package dev.weir.engine.read;

import dev.weir.core.digest.Digest;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Digests;
import dev.weir.core.read.Reader;
import dev.weir.engine.LogClock;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Offsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.Node;

/**
 * Stands before a {@link Feed} for cursors that have digests. In place of fetching, it asks the log
 * only where their windows end so far; it lets the feed have a cursor when digests will not do.
 */
final class DigestFeed {

  private static final long PAUSE_MS = 100;
  private static final long PAUSE_AT_CLOSE_MS = 25;
  private static final long CLOSE_LASTS_MS = 300;

  private record Asked(Cursor cursor, int leaderEpoch, long windowMs) {}

  private final Reader reader;
  private final Digests digests;
  private final Brokers brokers;
  private final Offsets offsets;
  private final LogClock clock;
  private final long roomBytes;
  private final Queue<Digest> arrived = new ConcurrentLinkedQueue<>();
  private final AtomicLong arrivedBytes = new AtomicLong();
  private final Map<Integer, Integer> leaderEpochs = new HashMap<>();
  private final Set<Node> busy = new HashSet<>();
  private long askedMs;

  DigestFeed(Reader reader, Brokers brokers, LogClock clock, long roomBytes) {
    this.reader = reader;
    this.brokers = brokers;
    this.clock = clock;
    this.roomBytes = roomBytes;
    offsets = new Offsets(brokers);
    digests = reader.digests();
    digests.room(roomBytes);
  }

  /** For any thread. Drops the digest if the lane is too far behind. */
  void offer(Digest digest) {
    if (arrivedBytes.get() + digest.bytes() <= roomBytes) {
      arrivedBytes.addAndGet(digest.bytes());
      arrived.add(digest);
    }
  }

  void shelve(long nowMs) {
    for (Digest digest = arrived.poll(); digest != null; digest = arrived.poll()) {
      arrivedBytes.addAndGet(-digest.bytes());
      reader.shelve(digest, nowMs);
    }
  }

  /** Does whatever is due for these live cursors, and says when something next will be. */
  long serve(List<Cursor> cursors, Feed feed, long nowMs) {
    List<Cursor> needLog = new ArrayList<>();
    List<Cursor> following = new ArrayList<>();
    long pauseMs = PAUSE_MS;
    for (Cursor cursor : cursors) {
      brokers.leaderOf(cursor.partition()).ifPresent(leader -> notice(cursor, leader, nowMs));
      boolean follows = reader.followDigests(cursor, nowMs);
      if (follows) {
        following.add(cursor);
        long sinceEndMs = nowMs - cursor.windowEndMs();
        pauseMs =
            sinceEndMs > -PAUSE_MS && sinceEndMs < CLOSE_LASTS_MS ? PAUSE_AT_CLOSE_MS : pauseMs;
      }
      // No fetching ahead, since what has just arrived may be all that digests left wanting.
      if (!follows || (!feed.hasArrivals() && digests.needsLog(cursor, nowMs))) {
        needLog.add(cursor);
      }
    }
    long nextMs = feed.ask(needLog, nowMs);
    if (following.isEmpty()) {
      return nextMs;
    }
    if (Math.abs(nowMs - askedMs) >= pauseMs) {
      askedMs = nowMs;
      ask(following);
    }
    return Math.min(nextMs, askedMs + pauseMs);
  }

  private void notice(Cursor cursor, Brokers.Leader leader, long nowMs) {
    Integer before = leaderEpochs.put(cursor.partition(), leader.epoch());
    if (before != null && before != leader.epoch()) {
      digests.distrust(cursor.partition(), nowMs);
    }
  }

  private void ask(List<Cursor> cursors) {
    Map<Node, List<Asked>> byLeader = new HashMap<>();
    for (Cursor cursor : cursors) {
      brokers
          .leaderOf(cursor.partition())
          .ifPresent(
              leader ->
                  byLeader
                      .computeIfAbsent(leader.node(), node -> new ArrayList<>())
                      .add(new Asked(cursor, leader.epoch(), cursor.windowMs())));
    }
    byLeader.keySet().removeAll(busy);
    byLeader.forEach(this::ask);
  }

  private void ask(Node broker, List<Asked> asked) {
    busy.add(broker);
    offsets.locate(
        broker,
        asked.stream()
            .map(
                a ->
                    new Offsets.Question(
                        a.cursor().partition(), a.leaderEpoch(), a.cursor().windowEndMs()))
            .toList(),
        places -> {
          busy.remove(broker);
          asked.forEach(each -> hear(each, places.get(each.cursor().partition())));
        });
  }

  /** An answer that does not fit is left for the feed, which gets any cursor that hears nothing. */
  private void hear(Asked asked, Offsets.Place place) {
    Cursor cursor = asked.cursor();
    if (place != null
        && reader.owns(cursor)
        && place.logStart() <= cursor.position()
        && cursor.position() <= place.visibleEnd()) {
      cursor.sawEnd(place.visibleEnd(), clock.nowMs());
      digests.vouch(cursor.partition(), asked.windowMs(), place.offset(), place.visibleEnd());
    }
  }
}
