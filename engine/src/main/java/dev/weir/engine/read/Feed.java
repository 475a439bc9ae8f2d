package dev.weir.engine.read;

import dev.weir.core.read.Cursor;
import dev.weir.core.read.Reader;
import dev.weir.engine.InputWatch;
import dev.weir.engine.LogClock;
import dev.weir.engine.log.Batch;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Fetcher;
import dev.weir.engine.log.Locator;
import dev.weir.engine.log.Offsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a reader's live cursors, or its late ones, supplied from Kafka: finds their places and
 * fetches for them, with one exchange at a time under way on each connection.
 *
 * <p>Fetches never wait on the broker. The feed paces itself instead, which makes for few and full
 * responses, and leaves the connection free for other questions. When there is more to read, the
 * next fetch goes out before the last is scanned, so that broker and reader work at the same time.
 *
 * <p>A cursor that sheds ranges of offsets fetches only those that it draws. In place of the rest,
 * its leader is asked where the window ends.
 */
final class Feed {

  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

  private static final long PAUSE_MS = 60;

  // A fetch costs as much as some hundreds of events, so with many brokers each is asked less
  // often.
  private static final long PAUSE_FOR_EACH_LINE_MS = 6;
  private static final long LONGEST_PAUSE_MS = 180;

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

  private record Arrival(Asked asked, Fetcher.Fetched fetched) {}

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
  private final Brokers brokers;
  private final Fetcher fetcher;
  private final Locator locator;
  private final LogClock clock;
  private final InputWatch input;
  private final WindowEnds windowEnds;
  private final FetchSizes sizes = new FetchSizes();
  private final Routes routes = new Routes();
  private final Map<Integer, Line> lines = new HashMap<>();
  private final List<Arrival> arrivals = new ArrayList<>();
  private final Map<Cursor, Batch> fetchedTo = new HashMap<>();
  private final Set<Cursor> outOfRange = Collections.newSetFromMap(new WeakHashMap<>());
  private long endsAskedMs;

  Feed(Reader reader, Brokers brokers, Fetcher fetcher, LogClock clock, InputWatch input) {
    this.reader = reader;
    this.brokers = brokers;
    this.fetcher = fetcher;
    this.clock = clock;
    this.input = input;
    windowEnds = new WindowEnds(brokers, outOfRange::add);
    locator = new Locator(brokers, fetcher);
  }

  /** Asks whatever is due for these cursors, and says when something next will be. */
  long ask(List<Cursor> cursors, long nowMs) {
    Map<Node, List<Asked>> byLeader = new HashMap<>();
    List<Cursor> skipping = new ArrayList<>();
    for (Cursor cursor : cursors) {
      Optional<Brokers.Leader> leader = brokers.leaderOf(cursor.partition());
      if (leader.isPresent()) {
        follow(cursor, leader.get(), nowMs);
        Batch ahead = fetchedTo.get(cursor);
        long wanted = ALL;
        if (skips(cursor, nowMs)) {
          skipping.add(cursor);
          wanted = ahead == null ? reader.skip(cursor, nowMs) : 0;
        }
        long position = ahead == null ? cursor.position() : ahead.nextOffset();
        int lastEpoch = ahead == null ? cursor.lastEpoch() : ahead.leaderEpoch();
        byLeader
            .computeIfAbsent(leader.get().node(), node -> new ArrayList<>())
            .add(
                new Asked(
                    cursor, leader.get().epoch(), cursor.windowMs(), position, lastEpoch, wanted));
      }
    }
    Map<Node, List<Asked>> byConnection = byConnection(byLeader);
    long pauseMs =
        Math.max(
            PAUSE_MS, Math.min(LONGEST_PAUSE_MS, PAUSE_FOR_EACH_LINE_MS * byConnection.size()));
    long nextMs = askWindowEnds(skipping, 2 * pauseMs, nowMs);
    byConnection.values().forEach(asked -> asked.removeIf(each -> each.offsets() == 0));
    byConnection.values().removeIf(List::isEmpty);
    for (var entry : byConnection.entrySet()) {
      Line line = line(entry.getKey());
      if (line.busy) {
        if (nowMs - line.askedMs > SUSPECT_AFTER_MS) {
          brokers.doubt(entry.getKey());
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
        && input.mayTrustUnseen(cursor.windowMs());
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

  private void follow(Cursor cursor, Brokers.Leader leader, long nowMs) {
    if (!cursor.follows(leader.topicId(), leader.epoch(), nowMs)) {
      fetchedTo.remove(cursor);
    }
  }

  private Line line(Node connection) {
    return lines.computeIfAbsent(connection.id(), id -> new Line());
  }

  private Map<Node, List<Asked>> byConnection(Map<Node, List<Asked>> byLeader) {
    Map<Node, List<Asked>> byConnection = new HashMap<>();
    byLeader.forEach(
        (leader, all) -> {
          if (all.size() > 1) {
            routes.spread(demands(all), way -> !line(Brokers.connection(leader, way)).busy);
          }
          for (Asked each : all) {
            Node connection = Brokers.connection(leader, routes.wayOf(each.cursor().partition()));
            byConnection.computeIfAbsent(connection, node -> new ArrayList<>()).add(each);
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

  private void ask(Node broker, Line line, List<Asked> asked, long nowMs) {
    line.busy = true;
    line.moreWaits = false;
    line.askedMs = nowMs;
    List<Asked> lost =
        asked.stream()
            .filter(each -> !each.cursor().isLocated() || outOfRange.contains(each.cursor()))
            .toList();
    if (!lost.isEmpty() && line.turn++ % 2 == 0) { // By turns, so that one cannot starve the rest.
      locate(broker, line, lost);
      return;
    }
    asked.removeAll(lost);
    if (asked.isEmpty()) {
      locate(broker, line, lost);
      return;
    }
    // The broker fills the response in order, so whoever has waited longest goes first.
    asked.sort((a, b) -> Long.compare(a.cursor().readToMs(), b.cursor().readToMs()));
    fetcher.fetch(
        broker,
        asked.stream().map(this::want).toList(),
        answers -> {
          line.busy = false;
          line.progressed = false;
          for (Asked each : asked) {
            Fetcher.Fetched fetched = answers.get(each.cursor().partition());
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
            brokers.doubt(broker);
          }
        });
  }

  private void arrive(Asked asked, Fetcher.Fetched fetched, long askedMs) {
    arrivals.add(new Arrival(asked, fetched));
    if (fetched.outcome() == Fetcher.Outcome.READ) {
      asked.cursor().sawEnd(fetched.visibleEnd(), askedMs); // It may have lain unread since.
      sizes.learn(asked.cursor().partition(), fetched.batches());
    }
    if (!fetched.batches().isEmpty()) {
      fetchedTo.put(asked.cursor(), fetched.batches().get(fetched.batches().size() - 1));
    }
  }

  boolean hasArrivals() {
    return !arrivals.isEmpty();
  }

  /**
   * Hands all that has arrived to the reader.
   *
   * @param meanwhile run every few thousand events, since a whole response can take longer than a
   *     tick when code is cold or the quota small
   */
  void scan(Runnable meanwhile) {
    for (Arrival arrival : arrivals) {
      if (isCurrent(arrival.asked())) {
        take(arrival.asked().cursor(), arrival.fetched(), meanwhile);
      }
    }
    arrivals.clear();
    fetchedTo.clear();
  }

  private Fetcher.Want want(Asked asked) {
    int partition = asked.cursor().partition();
    var want =
        new Fetcher.Want(partition, asked.leaderEpoch(), asked.position(), asked.lastEpoch());
    return asked.offsets() == ALL ? want : want.upTo(sizes.bytesFor(partition, asked.offsets()));
  }

  private void take(Cursor cursor, Fetcher.Fetched fetched, Runnable meanwhile) {
    switch (fetched.outcome()) {
      case READ -> {
        long asked = cursor.position();
        if (deliver(cursor, fetched.batches(), meanwhile) && fetched.endsInCorruption()) {
          lose(cursor, fetched.resumeOffset(asked), "corrupt");
        }
      }
      case OUT_OF_RANGE -> outOfRange.add(cursor);
      case DIVERGED -> truncate(cursor, fetched.visibleEnd());
      case RETRY -> {}
    }
  }

  /** Says whether the cursor took them all. */
  private boolean deliver(Cursor cursor, List<Batch> batches, Runnable meanwhile) {
    int from = 0;
    for (int to = 1; to <= batches.size(); to++) {
      long nextOffset = batches.get(to - 1).nextOffset();
      if (to == batches.size() || nextOffset - cursor.position() >= EVENTS_AT_A_TIME) {
        reader.deliver(cursor, batches.subList(from, to), clock.nowMs());
        meanwhile.run();
        if (cursor.position() != nextOffset || !reader.owns(cursor)) {
          return false;
        }
        from = to;
      }
    }
    return true;
  }

  private void locate(Node broker, Line line, List<Asked> asked) {
    locator.locate(
        broker,
        asked.stream()
            .map(a -> new Offsets.Question(a.cursor().partition(), a.leaderEpoch(), a.windowMs()))
            .toList(),
        clock.nowMs(),
        places -> {
          line.busy = false;
          for (Asked each : asked) {
            Offsets.Place place = places.get(each.cursor().partition());
            if (place != null && isCurrent(each)) {
              line.moreWaits = true;
              place(each.cursor(), place);
            }
          }
        });
  }

  private void place(Cursor cursor, Offsets.Place place) {
    outOfRange.remove(cursor);
    if (!cursor.isLocated()) {
      // A search by time passes over gaps and over records that their producers stamped long ago.
      // So the cursor starts one record early, and sees for itself what came before its window.
      cursor.located(place.offset() - 1, place.logStart(), clock.nowMs());
      if (cursor.position() == 0 && !input.isOriginal(cursor.topicId())) {
        cursor.lost(0, clock.nowMs()); // What came before was in a topic that has been deleted.
      }
    } else if (cursor.position() < place.logStart()) {
      lose(cursor, place.logStart(), "deleted before they were read");
    } else if (cursor.position() > place.visibleEnd()) {
      truncate(cursor, place.visibleEnd());
    }
    cursor.sawEnd(place.visibleEnd(), clock.nowMs());
  }

  private void lose(Cursor cursor, long resumeAt, String why) {
    LOG.warn(
        "Offsets {} to {} of partition {} are {}; their windows will be missing input",
        cursor.position(),
        resumeAt,
        cursor.partition(),
        why);
    cursor.lost(resumeAt, clock.nowMs());
  }

  private void truncate(Cursor cursor, long keptTo) {
    LOG.warn(
        "Partition {} has lost offsets {} to {}, so their windows will be missing input."
            + " Did its brokers lose power, or was a leader elected uncleanly?",
        cursor.partition(),
        keptTo,
        cursor.position());
    cursor.truncated(keptTo, clock.nowMs());
  }

  /** A slow broker's answer may come after another's, or after the partition has moved. */
  private boolean isCurrent(Asked asked) {
    Cursor cursor = asked.cursor();
    return reader.owns(cursor)
        && cursor.position() == asked.position()
        && (cursor.isLocated() || cursor.windowMs() == asked.windowMs());
  }
}
