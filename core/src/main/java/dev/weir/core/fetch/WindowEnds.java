package dev.weir.core.fetch;

import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Reach;
import dev.weir.core.read.Cursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Asks leaders where cursors' windows end so far, for cursors that pass offsets without fetching
 * them. One question at a time is under way at each broker.
 */
public final class WindowEnds {

  /** A cursor as it stood when its leader was asked. */
  private record Asked(Cursor cursor, Leader leader, long windowMs, long position) {}

  private final InputLog log;
  private final Consumer<Cursor> onBeyondEnd;
  private final Map<Integer, Long> busySinceMs = new HashMap<>();
  private final Map<Integer, Long> trustedMs = new HashMap<>();

  /**
   * Has asked nothing yet.
   *
   * @param onBeyondEnd hears of a cursor that has read further than its log now goes
   */
  public WindowEnds(InputLog log, Consumer<Cursor> onBeyondEnd) {
    this.log = log;
    this.onBeyondEnd = onBeyondEnd;
  }

  /** Tells each cursor its answer when it comes. */
  public void ask(List<Cursor> cursors, long nowMs) {
    Map<Integer, List<Asked>> byLeader = new HashMap<>();
    for (Cursor cursor : cursors) {
      log.leaderOf(cursor.partition())
          .ifPresent(
              leader ->
                  byLeader
                      .computeIfAbsent(leader.broker(), id -> new ArrayList<>())
                      .add(new Asked(cursor, leader, cursor.windowMs(), cursor.position())));
    }
    for (int broker : byLeader.keySet()) {
      if (nowMs - busySinceMs.getOrDefault(broker, nowMs) > FetchScheduler.SUSPECT_AFTER_MS) {
        log.doubt(broker);
      }
    }
    byLeader.keySet().removeAll(busySinceMs.keySet());
    byLeader.forEach((broker, asked) -> ask(broker, asked, nowMs));
  }

  private void ask(int broker, List<Asked> asked, long nowMs) {
    busySinceMs.put(broker, nowMs);
    log.reach(
        broker,
        asked.stream()
            .map(
                a ->
                    new Question(
                        a.cursor().partition(), a.leader().epoch(), a.cursor().windowEndMs()))
            .toList(),
        reaches -> {
          busySinceMs.remove(broker);
          asked.forEach(each -> hear(each, reaches.get(each.cursor().partition()), nowMs));
          if (asked.stream().anyMatch(each -> each.cursor().backlog() > 0)) {
            trustedMs.put(broker, nowMs);
          } else if (nowMs - trustedMs.getOrDefault(broker, 0L)
              > FetchScheduler.SUSPECT_SILENCE_MS) {
            trustedMs.put(broker, nowMs);
            log.doubt(broker);
          }
        });
  }

  private void hear(Asked asked, Reach reach, long askedMs) {
    Cursor cursor = asked.cursor();
    boolean current =
        log.leaderOf(cursor.partition())
            .filter(now -> now.epoch() == asked.leader().epoch())
            .filter(now -> now.topicId().equals(asked.leader().topicId()))
            .isPresent();
    if (reach == null || !current) {
      return;
    }
    if (reach.visibleEnd() < asked.position()) {
      onBeyondEnd.accept(cursor);
    } else {
      cursor.sawEnd(reach.visibleEnd(), askedMs);
      cursor.vouch(asked.windowMs(), reach.offset(), reach.visibleEnd());
    }
  }
}
