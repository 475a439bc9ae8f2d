package dev.weir.engine.read;

import dev.weir.core.fetch.FetchScheduler;
import dev.weir.core.fetch.InputFeed;
import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.WindowEnds;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Digests;
import dev.weir.core.read.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stands before a {@link FetchScheduler} for cursors that have digests. In place of fetching, it
 * asks the log only where their windows end so far; it lets the feed have a cursor when digests
 * will not do.
 */
final class DigestFeed implements InputFeed.Supply {

  private final Reader reader;
  private final DigestFollower follower;
  private final Digests digests;
  private final InputLog log;
  private final WindowEnds windowEnds;
  private final Map<Integer, Integer> leaderEpochs = new HashMap<>();

  private long askedMs;

  DigestFeed(Reader reader, DigestFollower follower, InputLog log, long roomBytes) {
    this.reader = reader;
    this.follower = follower;
    this.log = log;
    // An answer that does not fit is left for the feed, which gets any cursor that hears nothing.
    windowEnds = new WindowEnds(log, cursor -> {});
    digests = reader.digests();
    digests.room(roomBytes);
  }

  @Override
  public long serve(List<Cursor> cursors, FetchScheduler feed, long nowMs) {
    follower.tell(nowMs);
    boolean mustLook = digests.isEmpty() || !log.mayTrustUnseen(cursors.get(0).windowMs());
    long nextMs = mustLook ? feed.ask(cursors, nowMs) : follow(feed, nowMs);
    return Math.min(nextMs, follower.ask(nowMs)); // Now that cursors have made room.
  }

  private long follow(FetchScheduler feed, long nowMs) {
    for (Cursor cursor : reader.liveCursors()) {
      log.leaderOf(cursor.partition()).ifPresent(leader -> notice(cursor, leader, nowMs));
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

  private void notice(Cursor cursor, Leader leader, long nowMs) {
    Integer before = leaderEpochs.put(cursor.partition(), leader.epoch());
    boolean sameTopic = cursor.follows(leader.topicId(), leader.epoch(), nowMs);
    if (!sameTopic || (before != null && before != leader.epoch())) {
      digests.distrust(cursor.partition(), nowMs);
    }
  }
}
