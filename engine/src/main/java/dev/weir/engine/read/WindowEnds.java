package dev.weir.engine.read;

import dev.weir.core.read.Cursor;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Offsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;

/**
 * Asks leaders where cursors' windows end so far, for cursors that pass offsets without fetching
 * them. One question at a time is under way at each broker.
 */
final class WindowEnds {

  /** A cursor as it stood when its leader was asked. */
  private record Asked(Cursor cursor, Brokers.Leader leader, long windowMs, long position) {}

  private final Brokers brokers;
  private final Offsets offsets;
  private final Consumer<Cursor> onBeyondEnd;
  private final Map<Node, Long> busySinceMs = new HashMap<>();
  private final Map<Node, Long> trustedMs = new HashMap<>();

  /**
   * Has asked nothing yet.
   *
   * @param onBeyondEnd hears of a cursor that has read further than its log now goes
   */
  WindowEnds(Brokers brokers, Consumer<Cursor> onBeyondEnd) {
    this.brokers = brokers;
    this.onBeyondEnd = onBeyondEnd;
    offsets = new Offsets(brokers);
  }

  /** Tells each cursor its answer when it comes. */
  void ask(List<Cursor> cursors, long nowMs) {
    Map<Node, List<Asked>> byLeader = new HashMap<>();
    for (Cursor cursor : cursors) {
      brokers
          .leaderOf(cursor.partition())
          .ifPresent(
              leader ->
                  byLeader
                      .computeIfAbsent(leader.node(), node -> new ArrayList<>())
                      .add(new Asked(cursor, leader, cursor.windowMs(), cursor.position())));
    }
    if (byLeader.keySet().stream()
        .anyMatch(
            broker -> nowMs - busySinceMs.getOrDefault(broker, nowMs) > Feed.SUSPECT_AFTER_MS)) {
      brokers.refresh();
    }
    byLeader.keySet().removeAll(busySinceMs.keySet());
    byLeader.forEach((broker, asked) -> ask(broker, asked, nowMs));
  }

  private void ask(Node broker, List<Asked> asked, long nowMs) {
    busySinceMs.put(broker, nowMs);
    offsets.reach(
        broker,
        asked.stream()
            .map(
                a ->
                    new Offsets.Question(
                        a.cursor().partition(), a.leader().epoch(), a.cursor().windowEndMs()))
            .toList(),
        reaches -> {
          busySinceMs.remove(broker);
          asked.forEach(each -> hear(each, reaches.get(each.cursor().partition()), nowMs));
          if (asked.stream().anyMatch(each -> each.cursor().backlog() > 0)) {
            trustedMs.put(broker, nowMs);
          } else if (nowMs - trustedMs.getOrDefault(broker, 0L) > Feed.SUSPECT_SILENCE_MS) {
            trustedMs.put(broker, nowMs);
            brokers.doubt(broker);
          }
        });
  }

  private void hear(Asked asked, Offsets.Reach reach, long askedMs) {
    Cursor cursor = asked.cursor();
    boolean current =
        brokers
            .leaderOf(cursor.partition())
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
