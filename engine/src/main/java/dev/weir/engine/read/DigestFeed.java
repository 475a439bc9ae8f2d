package dev.weir.engine.read;

import dev.weir.core.read.Cursor;
import dev.weir.core.read.Digests;
import dev.weir.core.read.Reader;
import dev.weir.engine.Context;
import dev.weir.engine.InputWatch;
import dev.weir.engine.log.Brokers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stands before a {@link Feed} for cursors that have digests. In place of fetching, it asks the log
 * only where their windows end so far; it lets the feed have a cursor when digests will not do.
 */
final class DigestFeed {

  private final Reader reader;
  private final DigestFollower follower;
  private final Digests digests;
  private final Brokers brokers;
  private final WindowEnds windowEnds;
  private final InputWatch input;
  private final Map<Integer, Integer> leaderEpochs = new HashMap<>();

  private long askedMs;

  DigestFeed(
      Reader reader, DigestFollower follower, Brokers brokers, Context context, long roomBytes) {
    this.reader = reader;
    this.follower = follower;
    this.brokers = brokers;

    input = context.input();
    // An answer that does not fit is left for the feed, which gets any cursor that hears nothing.
    windowEnds = new WindowEnds(brokers, cursor -> {});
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
      windowEnds.ask(following, nowMs);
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
}
