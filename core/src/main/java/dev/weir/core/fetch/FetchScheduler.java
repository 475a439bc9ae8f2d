package dev.weir.core.fetch;

import dev.weir.core.fetch.InputFeed.Loss;
import dev.weir.core.fetch.InputLog.Connection;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Block;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Keeps one kind of a reader's cursors supplied from the log: finds their places and fetches for
 * them, with one exchange at a time under way on each connection.
 *
 * <p>Fetches never wait on the broker. The scheduler paces itself instead, which makes for few and
 * full responses, and leaves the connection free for other questions. When there is more to read,
 * the next fetch goes out before the last is scanned, so that broker and reader work at the same
 * time.
 *
 * <p>A cursor that sheds ranges of offsets fetches only those that it draws. In place of the rest,
 * its leader is asked where the window ends.
 */
public final class FetchScheduler {

  private static final long PAUSE_AT_CLOSE_MS = 10;
  private static final long CLOSE_LASTS_MS = 300;

  /** A broker this slow may be frozen, and someone else may lead its partitions by now. */
  static final long SUSPECT_AFTER_MS = 300;

  /** A leader that was deposed without knowing it goes on answering, with nothing new. */
  static final long SUSPECT_SILENCE_MS = 400;

  private static final int EVENTS_AT_A_TIME = 3000;

  private static final long ALL = Long.MAX_VALUE;

  /**
   * A cursor as it stood when a broker was asked about it.
   *
   * @param offsets how many it wants from its position on, or {@link #ALL}
   */
  private record Asked(
      Cursor cursor, int leaderEpoch, long windowMs, long position, int lastEpoch, long offsets) {}

  private record Arrival(Asked asked, Fetched<?> fetched) {}

  /** The exchange on one connection. */
  private static final class Line {
    boolean busy;
    boolean moreWaits;
    boolean progressed = true;
    long askedMs;
    long trustedMs;
    int turn;
  }

  private final Reader reader;
  private final InputLog log;
  private final InputFeed.LossListener losses;
  private final WindowEnds windowEnds;
  private final FetchSizes sizes = new FetchSizes();
  private final FetchPace pace = new FetchPace();
  private final Routes routes = new Routes();
  private final Map<Connection, Line> lines = new HashMap<>();
  private final List<Arrival> arrivals = new ArrayList<>();
  private final Map<Cursor, Block> fetchedTo = new HashMap<>();
  private final Set<Cursor> outOfRange = Collections.newSetFromMap(new WeakHashMap<>());
  private long endsAskedMs;
  private long scanUntilMs;

  FetchScheduler(Reader reader, InputLog log, InputFeed.LossListener losses) {
    this.losses = losses;
    this.reader = reader;
    this.log = log;
    windowEnds = new WindowEnds(log, outOfRange::add);
  }

  /** Asks whatever is due for these cursors, and says when something next will be. */
  public long ask(List<Cursor> cursors, long nowMs) {
    Map<Integer, List<Asked>> byLeader = new HashMap<>();
    List<Cursor> skipping = new ArrayList<>();
    for (Cursor cursor : cursors) {
      Optional<Leader> leader = log.leaderOf(cursor.partition());
      if (leader.isPresent()) {
        follow(cursor, leader.get(), nowMs);
        Block ahead = fetchedTo.get(cursor);
        long wanted = ALL;
        if (skips(cursor, nowMs)) {
          skipping.add(cursor);
          wanted = ahead == null ? reader.skip(cursor, nowMs) : 0;
        }
        long position = ahead == null ? cursor.position() : ahead.nextOffset();
        int lastEpoch = ahead == null ? cursor.lastEpoch() : ahead.leaderEpoch();
        byLeader
            .computeIfAbsent(leader.get().broker(), broker -> new ArrayList<>())
            .add(
                new Asked(
                    cursor, leader.get().epoch(), cursor.windowMs(), position, lastEpoch, wanted));
      }
    }
    Map<Connection, List<Asked>> byConnection = byConnection(byLeader);
    long pauseMs = pace.pauseMs(cursors, byConnection.size(), reader.decodesAll(), nowMs);
    long nextMs = askWindowEnds(skipping, 2 * pauseMs, nowMs);
    byConnection.values().forEach(asked -> asked.removeIf(each -> each.offsets() == 0));
    byConnection.values().removeIf(List::isEmpty);
    for (var entry : byConnection.entrySet()) {
      Line line = line(entry.getKey());
      if (line.busy) {
        if (nowMs - line.askedMs > SUSPECT_AFTER_MS) {
          log.doubt(entry.getKey().broker());
        }
        continue;
      }
      long dueMs = dueMs(line, entry.getValue(), pauseMs, nowMs);
      if (dueMs <= nowMs) {
        ask(entry.getKey(), line, entry.getValue(), nowMs);
      } else {
        nextMs = Math.min(nextMs, dueMs);
      }
    }
    return nextMs;
  }

  private boolean skips(Cursor cursor, long nowMs) {
    return reader.skips(cursor, nowMs)
        && !outOfRange.contains(cursor)
        && log.mayTrustUnseen(cursor.windowMs());
  }

  private long askWindowEnds(List<Cursor> skipping, long pauseMs, long nowMs) {
    if (skipping.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long dueMs = Math.min(endsAskedMs, nowMs) + pauseMs;
    for (Cursor cursor : skipping) {
      boolean isUrgent = !cursor.knowsWindowEnd();
      dueMs = Math.min(dueMs, isUrgent ? dueAtCloseMs(cursor, endsAskedMs) : dueMs);
    }
    if (dueMs > nowMs) {
      return dueMs;
    }
    endsAskedMs = nowMs;
    windowEnds.ask(skipping, nowMs);
    return nowMs + pauseMs;
  }

  private void follow(Cursor cursor, Leader leader, long nowMs) {
    if (!cursor.follows(leader.topicId(), leader.epoch(), nowMs)) {
      fetchedTo.remove(cursor);
    }
  }

  private Line line(Connection connection) {
    return lines.computeIfAbsent(connection, c -> new Line());
  }

  private Map<Connection, List<Asked>> byConnection(Map<Integer, List<Asked>> byLeader) {
    Map<Connection, List<Asked>> byConnection = new HashMap<>();
    byLeader.forEach(
        (leader, all) -> {
          if (all.size() > 1) {
            routes.spread(demands(all), way -> !line(new Connection(leader, way)).busy);
          }
          for (Asked each : all) {
            Connection connection = new Connection(leader, routes.wayOf(each.cursor().partition()));
            byConnection.computeIfAbsent(connection, c -> new ArrayList<>()).add(each);
          }
        });
    return byConnection;
  }

  private static Map<Integer, Double> demands(List<Asked> asked) {
    Map<Integer, Double> demands = new HashMap<>();
    for (Asked each : asked) {
      Cursor cursor = each.cursor();
      demands.put(cursor.partition(), cursor.eventsPerSecond() + (double) cursor.backlog());
    }
    return demands;
  }

  private static long dueMs(Line line, List<Asked> asked, long pauseMs, long nowMs) {
    long dueMs = line.moreWaits ? nowMs : Math.min(line.askedMs, nowMs) + pauseMs;
    for (Asked each : asked) {
      boolean rangeWaits = each.offsets() != ALL && each.cursor().backlog() > 0 && line.progressed;
      dueMs = Math.min(dueMs, rangeWaits ? nowMs : dueAtCloseMs(each.cursor(), line.askedMs));
    }
    return dueMs;
  }

  /** For a moment after a window's end, its partitions are asked more often. */
  private static long dueAtCloseMs(Cursor cursor, long askedMs) {
    long endMs = cursor.windowEndMs();
    return askedMs < endMs + CLOSE_LASTS_MS
        ? Math.max(endMs, askedMs) + PAUSE_AT_CLOSE_MS
        : Long.MAX_VALUE;
  }

  private void ask(Connection connection, Line line, List<Asked> asked, long nowMs) {
    line.busy = true;
    line.moreWaits = false;
    line.askedMs = nowMs;
    List<Asked> lost =
        asked.stream()
            .filter(each -> !each.cursor().isLocated() || outOfRange.contains(each.cursor()))
            .toList();
    if (!lost.isEmpty() && line.turn++ % 2 == 0) { // By turns, so that one cannot starve the rest.
      locate(connection, line, lost);
      return;
    }
    asked.removeAll(lost);
    if (asked.isEmpty()) {
      locate(connection, line, lost);
      return;
    }
    // The broker fills the response in order, so whoever has waited longest goes first.
    asked.sort((a, b) -> Long.compare(a.cursor().readToMs(), b.cursor().readToMs()));
    log.fetch(
        connection,
        asked.stream().map(this::want).toList(),
        answers -> {
          line.busy = false;
          line.progressed = false;
          for (Asked each : asked) {
            Fetched<?> fetched = answers.get(each.cursor().partition());
            if (fetched != null) {
              line.progressed |= !fetched.batches().isEmpty();
              line.moreWaits |=
                  each.offsets() == ALL
                      && fetched.nextOffset(each.position()) < fetched.visibleEnd();
              arrive(each, fetched, nowMs);
            }
          }
          line.moreWaits &= line.progressed;
          if (line.progressed) {
            line.trustedMs = nowMs;
          } else if (nowMs - line.trustedMs > SUSPECT_SILENCE_MS) {
            line.trustedMs = nowMs;
            log.doubt(connection.broker());
          }
        });
  }

  private void arrive(Asked asked, Fetched<?> fetched, long askedMs) {
    arrivals.add(new Arrival(asked, fetched));
    if (fetched.outcome() == Outcome.READ) {
      asked.cursor().sawEnd(fetched.visibleEnd(), askedMs); // It may have lain unread since.
      sizes.learn(asked.cursor().partition(), fetched.batches());
    }
    if (!fetched.batches().isEmpty()) {
      fetchedTo.put(asked.cursor(), fetched.batches().get(fetched.batches().size() - 1));
    }
  }

  boolean isUnhurried() {
    return pace.isUnhurried();
  }

  public boolean hasArrivals() {
    return !arrivals.isEmpty();
  }

  /**
   * Hands all that has arrived to the reader.
   *
   * @param meanwhile run every few thousand events, since a whole response can take longer than a
   *     tick when code is cold or the quota small
   * @param longestMs what is left after this long is dropped, and fetched again
   */
  void scan(Runnable meanwhile, long longestMs) {
    scanUntilMs = log.nowMs() + longestMs;
    for (Arrival arrival : arrivals) {
      if (isCurrent(arrival.asked()) && log.nowMs() <= scanUntilMs) {
        take(arrival.asked().cursor(), arrival.fetched(), meanwhile);
      }
    }
    arrivals.clear();
    fetchedTo.clear();
  }

  private Want want(Asked asked) {
    int partition = asked.cursor().partition();
    var want = new Want(partition, asked.leaderEpoch(), asked.position(), asked.lastEpoch());
    return asked.offsets() == ALL ? want : want.upTo(sizes.bytesFor(partition, asked.offsets()));
  }

  private void take(Cursor cursor, Fetched<?> fetched, Runnable meanwhile) {
    switch (fetched.outcome()) {
      case READ -> {
        long asked = cursor.position();
        if (deliver(cursor, fetched.batches(), meanwhile) && fetched.endsInCorruption()) {
          lose(cursor, fetched.resumeOffset(asked), Loss.CORRUPT);
        }
      }
      case OUT_OF_RANGE -> outOfRange.add(cursor);
      case DIVERGED -> truncate(cursor, fetched.visibleEnd());
      case RETRY -> {}
    }
  }

  /** Says whether the cursor took them all. */
  private boolean deliver(Cursor cursor, List<? extends Block> batches, Runnable meanwhile) {
    int from = 0;
    for (int to = 1; to <= batches.size(); to++) {
      long nextOffset = batches.get(to - 1).nextOffset();
      if (to == batches.size() || nextOffset - cursor.position() >= EVENTS_AT_A_TIME) {
        reader.deliver(cursor, batches.subList(from, to), log.nowMs());
        meanwhile.run();
        if (cursor.position() != nextOffset
            || !reader.owns(cursor)
            || (to < batches.size() && log.nowMs() > scanUntilMs)) {
          return false;
        }
        from = to;
      }
    }
    return true;
  }

  private void locate(Connection connection, Line line, List<Asked> asked) {
    log.locate(
        connection,
        asked.stream()
            .map(a -> new Question(a.cursor().partition(), a.leaderEpoch(), a.windowMs()))
            .toList(),
        places -> {
          line.busy = false;
          for (Asked each : asked) {
            Place place = places.get(each.cursor().partition());
            if (place != null && isCurrent(each)) {
              line.moreWaits = true;
              place(each.cursor(), place);
            }
          }
        });
  }

  private void place(Cursor cursor, Place place) {
    outOfRange.remove(cursor);
    if (!cursor.isLocated()) {
      // A search by time passes over gaps and over records that their producers stamped long ago.
      // So the cursor starts one record early, and sees for itself what came before its window.
      cursor.located(place.offset() - 1, place.logStart(), log.nowMs());
      if (cursor.position() == 0 && !log.isOriginal(cursor.topicId())) {
        cursor.lost(0, log.nowMs()); // What came before was in a topic that has been deleted.
      }
    } else if (cursor.position() < place.logStart()) {
      lose(cursor, place.logStart(), Loss.DELETED);
    } else if (cursor.position() > place.visibleEnd()) {
      truncate(cursor, place.visibleEnd());
    }
    cursor.sawEnd(place.visibleEnd(), log.nowMs());
  }

  private void lose(Cursor cursor, long resumeAt, Loss why) {
    losses.lost(cursor.partition(), cursor.position(), resumeAt, why);
    cursor.lost(resumeAt, log.nowMs());
  }

  private void truncate(Cursor cursor, long keptTo) {
    losses.lost(cursor.partition(), keptTo, cursor.position(), Loss.TRUNCATED);
    cursor.truncated(keptTo, log.nowMs());
  }

  /** A slow broker's answer may come after another's, or after the partition has moved. */
  private boolean isCurrent(Asked asked) {
    Cursor cursor = asked.cursor();
    return reader.owns(cursor)
        && cursor.position() == asked.position()
        && (cursor.isLocated() || cursor.windowMs() == asked.windowMs());
  }
}
