package dev.weir.engine.read;

import dev.weir.core.read.Cursor;
import dev.weir.core.read.Digests;
import dev.weir.core.read.Reader;
import dev.weir.engine.Context;
import dev.weir.engine.InputWatch;
import dev.weir.engine.LogClock;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Offsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;

/**
 * Stands before a {@link Feed} for cursors that have digests. In place of fetching, it asks the log
 * only where their windows end so far; it lets the feed have a cursor when digests will not do.
 */
final class DigestFeed {

  private record Asked(Cursor cursor, int leaderEpoch, long windowMs) {}

  private final Reader reader;
  private final DigestFollower follower;
  private final Digests digests;
  private final Brokers brokers;
  private final Offsets offsets;
  private final LogClock clock;
  private final InputWatch input;
  private final Map<Integer, Integer> leaderEpochs = new HashMap<>();
  private final Set<Node> busy = new HashSet<>();
  private long askedMs;

  DigestFeed(
      Reader reader, DigestFollower follower, Brokers brokers, Context context, long roomBytes) {
    this.reader = reader;
    this.follower = follower;
    this.brokers = brokers;
    clock = context.clock();
    input = context.input();
    offsets = new Offsets(brokers);
    digests = reader.digests();
    digests.room(roomBytes);
  }

  /** Does whatever is due for these live cursors, and says when something next will be. */
  long serve(List<Cursor> cursors, Feed feed, long nowMs) {
    follower.tell(nowMs);
    boolean mustLook = digests.isEmpty() || !input.mayTrustUnseen(cursors.get(0).windowMs());
    long nextMs = mustLook ? feed.ask(cursors, nowMs) : follow(feed, nowMs);
    return Math.min(nextMs, follower.ask(nowMs)); // Now that cursors have made room.
  }

  private long follow(Feed feed, long nowMs) {
    for (Cursor cursor : reader.liveCursors()) {
      brokers.leaderOf(cursor.partition()).ifPresent(leader -> notice(cursor, leader, nowMs));
    }
    List<Cursor> needLog = new ArrayList<>();
    List<Cursor> following = new ArrayList<>();
    for (Cursor cursor : reader.followDigests(nowMs)) {
      boolean follows = reader.expectsDigests(cursor);
      if (follows) {
        following.add(cursor);
      }
      // No fetching ahead, since what has just arrived may be all that digests left wanting.
      if (!follows || (!feed.hasArrivals() && digests.needsLog(cursor, nowMs))) {
        needLog.add(cursor);
      }
    }
    long nextMs = feed.ask(needLog, nowMs);
    // In step with the fetch of digests, which then cover nothing that is not vouched for.
    if (digests.rounds().isFetchDue(askedMs, nowMs)) {
      askedMs = nowMs;
      ask(following);
    }
    return nextMs;
  }

  private void notice(Cursor cursor, Brokers.Leader leader, long nowMs) {
    Integer before = leaderEpochs.put(cursor.partition(), leader.epoch());
    boolean sameTopic = cursor.follows(leader.topicId(), leader.epoch(), nowMs);
    if (!sameTopic || (before != null && before != leader.epoch())) {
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
    offsets.reach(
        broker,
        asked.stream()
            .map(
                a ->
                    new Offsets.Question(
                        a.cursor().partition(), a.leaderEpoch(), a.cursor().windowEndMs()))
            .toList(),
        reaches -> {
          busy.remove(broker);
          asked.forEach(each -> hear(each, reaches.get(each.cursor().partition())));
        });
  }

  /** A record that seems to end a window before its time may have been stamped by its producer. */
  private boolean isEarly(Asked asked, Offsets.Reach reach) {
    return reach.offset() < reach.visibleEnd() && clock.nowMs() < asked.cursor().windowEndMs();
  }

  /** An answer that does not fit is left for the feed, which gets any cursor that hears nothing. */
  private void hear(Asked asked, Offsets.Reach reach) {
    Cursor cursor = asked.cursor();
    boolean current =
        reader.owns(cursor)
            && leaderEpochs.getOrDefault(cursor.partition(), -1) == asked.leaderEpoch();
    if (reach != null
        && current
        && cursor.position() <= reach.visibleEnd()
        && !isEarly(asked, reach)) {
      cursor.sawEnd(reach.visibleEnd(), clock.nowMs());
      digests.vouch(cursor.partition(), asked.windowMs(), reach.offset(), reach.visibleEnd());
    }
  }
}
