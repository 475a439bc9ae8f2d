package dev.weir.core.fetch;

import dev.weir.core.fetch.InputLog.Connection;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.read.CursorGroup;
import dev.weir.core.read.CursorGroup.Fetch;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.Reader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Fetches for one cursor group. One request at a time is under way on each connection.
 *
 * <p>Fetches never wait on the broker. The scheduler waits between fetches instead, which gives few
 * and full responses, and leaves the connection free for other questions. When there is more to
 * read, the next fetch goes out before the last is scanned, so that broker and reader work at the
 * same time. No fetch asks for more than its connection has lately carried in about a round, so a
 * slow broker never holds a cursor for long. A congested connection rests while a window is
 * closing.
 */
final class FetchScheduler {

  private static final long PAUSE_AT_CLOSE_MS = 10;
  private static final long CLOSE_LASTS_MS = 300;

  /** A broker this slow may be frozen, and someone else may lead its partitions by now. */
  static final long SUSPECT_AFTER_MS = 300;

  /** A leader that was deposed without knowing it goes on answering, with nothing new. */
  private static final long SUSPECT_SILENCE_MS = 400;

  /** A cursor, and the epoch of the leader that it is to ask. */
  record Led(PartitionCursor cursor, int leaderEpoch) {}

  private record Asked(Led led, Fetch fetch) {}

  private final Reader reader;
  private final CursorGroup cursorGroup;
  private final InputLog log;
  private final IdleWindowCloser idleCloser;
  private final SeenEndChecker seenEnds;
  private final FetchSizeEstimator sizes;
  private final CursorPlacer placer;
  private final Arrivals arrivals;
  private final WindowEndLookups windowEnds;
  private final FetchInterval interval = new FetchInterval();
  private final ConnectionBalancer connectionBalancer = new ConnectionBalancer();
  private final Map<Connection, FetchConnectionState> connectionStates = new HashMap<>();
  private long endsAskedMs;

  /** See {@link #steadyUntilMs}. */
  private long steadyUntilMs;

  FetchScheduler(
      Reader reader,
      CursorGroup cursorGroup,
      InputLog log,
      FetchSizeEstimator sizes,
      InputFeed.LossListener losses) {
    this.reader = reader;
    this.cursorGroup = cursorGroup;
    this.log = log;
    idleCloser = new IdleWindowCloser(reader, cursorGroup, log);
    seenEnds = new SeenEndChecker(log, losses);
    this.sizes = sizes;
    placer = new CursorPlacer(cursorGroup, log, losses);
    arrivals = new Arrivals(cursorGroup, log, placer);
    windowEnds = new WindowEndLookups(log, placer::noteOutOfRange);
  }

  /**
   * Sends the requests that are due for the group's ready cursors, and returns when the next one
   * will be due.
   */
  long ask(long nowMs) {
    List<PartitionCursor> cursors = cursorGroup.ready();
    if (cursors.isEmpty()) {
      steadyUntilMs = Long.MAX_VALUE;
      return Long.MAX_VALUE;
    }
    idleCloser.attempt(cursors, nowMs);
    Map<Integer, List<Led>> byLeader = byLeader(cursors, nowMs);
    byLeader.forEach(this::fitUnderFetchQuota);
    Map<Connection, List<Led>> byConnection = byConnection(byLeader, nowMs);
    long pauseMs = interval.pauseMs(cursors, byConnection.size(), cursorGroup.decodesAll(), nowMs);
    long nextMs = askWindowEnds(cursors, nowMs);
    boolean isSteady = nextMs == Long.MAX_VALUE && isEachLed(cursors, byLeader);
    steadyUntilMs = isSteady ? interval.calmUntilMs() : 0;
    // Connections fall into step, so that one turn of the scheduler serves them all.
    long leewayMs =
        steadyUntilMs > nowMs && isAnyPauseOver(byConnection.keySet(), pauseMs, nowMs)
            ? pauseMs / 2
            : 0;
    for (var entry : byConnection.entrySet()) {
      FetchConnectionState state = line(entry.getKey());
      List<Led> all = entry.getValue();
      if (isFree(entry.getKey(), state, all, nowMs)) {
        if (dueMs(state, all, pauseMs - leewayMs, nowMs) <= nowMs) {
          ask(entry.getKey(), state, all, nowMs);
        } else {
          nextMs = Math.min(nextMs, dueMs(state, all, pauseMs, nowMs));
        }
      }
      steadyUntilMs = Math.min(steadyUntilMs, dueMs(state, all, pauseMs, nowMs));
    }
    return nextMs;
  }

  /**
   * Until when {@link #ask} would find nothing to do. That is in the future only while every cursor
   * keeps up with its log, far from a close, and each connection waits out its pause or an answer.
   */
  long steadyUntilMs() {
    boolean sheds = !cursorGroup.ready().isEmpty() && !cursorGroup.decodesAll();
    return cursorGroup.isAllReady() && !sheds ? steadyUntilMs : 0;
  }

  private static boolean isEachLed(List<PartitionCursor> cursors, Map<Integer, List<Led>> led) {
    int count = 0;
    for (List<Led> ofBroker : led.values()) {
      count += ofBroker.size();
    }
    return count == cursors.size();
  }

  private boolean isAnyPauseOver(Set<Connection> connections, long pauseMs, long nowMs) {
    for (Connection connection : connections) {
      if (!line(connection).busy && line(connection).askedMs + pauseMs <= nowMs) {
        return true;
      }
    }
    return false;
  }

  /** Whether a connection could be asked now. It leaves out the cursors that are to rest. */
  private boolean isFree(
      Connection connection, FetchConnectionState state, List<Led> all, long nowMs) {
    if (state.busy && nowMs - state.askedMs > SUSPECT_AFTER_MS) {
      log.doubt(connection.broker());
    } else if (!state.busy && state.isCongested(nowMs)) {
      all.removeIf(led -> reader.isOtherWindowClosing(led.cursor(), nowMs));
    }
    return !state.busy && !all.isEmpty();
  }

  private static long dueMs(FetchConnectionState state, List<Led> all, long pauseMs, long nowMs) {
    long dueMs = state.moreWaits ? nowMs : Math.min(state.askedMs, nowMs) + pauseMs;
    for (Led led : all) {
      dueMs = Math.min(dueMs, dueAtCloseMs(led.cursor(), state.askedMs));
    }
    return dueMs;
  }

  private Map<Integer, List<Led>> byLeader(List<PartitionCursor> cursors, long nowMs) {
    Map<Integer, List<Led>> byLeader = new HashMap<>();
    for (PartitionCursor cursor : cursors) {
      Optional<Leader> leader = log.leaderOf(cursor.partition());
      if (leader.isPresent()) {
        if (!cursor.follows(leader.get().topicId(), leader.get().epoch(), nowMs)) {
          arrivals.forget(cursor);
        }
        if (seenEnds.allows(cursor, leader.get(), nowMs)
            && log.recallCuts(cursor.partition(), cursor.windowMs(), cursor.windowEndMs())) {
          byLeader
              .computeIfAbsent(leader.get().broker(), broker -> new ArrayList<>())
              .add(new Led(cursor, leader.get().epoch()));
        }
      }
    }
    return byLeader;
  }

  /** A speed that is known need not be measured, which would take the shedder several rounds. */
  private void fitUnderFetchQuota(int broker, List<Led> all) {
    double allowed = log.allowedBytesPerMs(broker) * cursorGroup.roundMs();
    double wanted = 1;
    double unused = 0;
    for (Led each : Double.isFinite(allowed) ? all : List.<Led>of()) {
      wanted += sizes.bytesOf(each.cursor().partition(), cursorGroup.quota(each.cursor()));
      unused += each.cursor().backlog() > 0 ? sizes.bytesFor(each.cursor().partition(), 0) : 0;
    }
    double share = Math.min(1, Math.max(allowed / 2, allowed - unused) / wanted);
    all.forEach(each -> cursorGroup.limitSpeed(each.cursor(), share));
  }

  private Map<Connection, List<Led>> byConnection(Map<Integer, List<Led>> byLeader, long nowMs) {
    Map<Connection, List<Led>> byConnection = new HashMap<>();
    byLeader.forEach(
        (leader, all) -> {
          if (all.size() > 1) {
            connectionBalancer.spread(
                demands(all), way -> !line(new Connection(leader, way)).busy, nowMs);
          }
          for (Led each : all) {
            Connection connection =
                new Connection(leader, connectionBalancer.wayOf(each.cursor().partition()));
            byConnection.computeIfAbsent(connection, c -> new ArrayList<>()).add(each);
          }
        });
    return byConnection;
  }

  private static Map<Integer, Double> demands(List<Led> all) {
    Map<Integer, Double> demands = new HashMap<>();
    for (Led each : all) {
      PartitionCursor cursor = each.cursor();
      demands.put(cursor.partition(), cursor.eventsPerSecond() + (double) cursor.backlog());
    }
    return demands;
  }

  private FetchConnectionState line(Connection connection) {
    return connectionStates.computeIfAbsent(connection, c -> new FetchConnectionState());
  }

  /**
   * Asks leaders where windows end, since a cursor may skip only offsets that are known to be in
   * its window.
   */
  private long askWindowEnds(List<PartitionCursor> cursors, long nowMs) {
    List<PartitionCursor> behind = new ArrayList<>();
    long dueMs = Math.min(endsAskedMs, nowMs) + (long) cursorGroup.roundMs();
    for (PartitionCursor cursor : cursors) {
      if (cursorGroup.isBehind(cursor, nowMs)
          && !cursor.knowsWindowEnd()
          && log.mayTrustUnseen(cursor.partition(), cursor.windowMs())) {
        behind.add(cursor);
        dueMs = Math.min(dueMs, dueAtCloseMs(cursor, endsAskedMs));
      }
    }
    if (behind.isEmpty()) {
      return Long.MAX_VALUE;
    } else if (dueMs > nowMs) {
      return dueMs;
    }
    endsAskedMs = nowMs;
    windowEnds.ask(behind, nowMs);
    return nowMs + PAUSE_AT_CLOSE_MS;
  }

  /** For a moment after a window's end, its partitions are asked more often. So is a new task's. */
  private static long dueAtCloseMs(PartitionCursor cursor, long askedMs) {
    if (cursor.isNewTask()) {
      return askedMs + PAUSE_AT_CLOSE_MS;
    }
    long endMs = cursor.windowEndMs();
    return askedMs < endMs + CLOSE_LASTS_MS
        ? Math.max(endMs, askedMs) + PAUSE_AT_CLOSE_MS
        : Long.MAX_VALUE;
  }

  private void ask(
      Connection connection, FetchConnectionState connectionState, List<Led> all, long nowMs) {
    List<Led> lost = all.stream().filter(each -> placer.mustLocate(each.cursor())).toList();
    all.removeAll(lost);
    // Searches and fetches take turns, so that a cursor which cannot be located does not starve the
    // rest.
    if (!lost.isEmpty() && (all.isEmpty() || connectionState.turn++ % 2 == 0)) {
      begin(connectionState, nowMs);
      placer.locate(
          connection,
          lost,
          isAnyPlaced -> {
            connectionState.busy = false;
            connectionState.moreWaits = isAnyPlaced;
            steadyUntilMs = 0;
          });
      return;
    }
    // The broker fills the response in order, so whoever has waited longest goes first.
    all.sort(Comparator.comparingLong(each -> each.cursor().readToMs()));
    double wanted = 1;
    for (Led each : all) {
      wanted += sizes.bytesOf(each.cursor().partition(), cursorGroup.quota(each.cursor()));
    }
    double fit = Math.min(1, connectionState.mostBytes(cursorGroup.roundMs()) / wanted);
    List<Asked> asked = new ArrayList<>();
    for (Led each : all) {
      cursorGroup
          .next(each.cursor(), arrivals.lastBatchOf(each.cursor()), fit, nowMs)
          .ifPresent(fetch -> asked.add(new Asked(each, fetch)));
    }
    if (!asked.isEmpty()) {
      begin(connectionState, nowMs);
      log.fetch(
          connection,
          asked.stream().map(this::want).toList(),
          answers -> hear(connection, connectionState, asked, answers));
    }
  }

  private void begin(FetchConnectionState connectionState, long nowMs) {
    connectionState.idleAtAskMs = cursorGroup.idleMs();
    connectionState.busy = true;
    connectionState.moreWaits = false;
    connectionState.askedMs = nowMs;
  }

  private Want want(Asked asked) {
    int partition = asked.led().cursor().partition();
    Fetch fetch = asked.fetch();
    return new Want(partition, asked.led().leaderEpoch(), fetch.offset(), fetch.lastEpoch())
        .upTo(sizes.bytesFor(partition, fetch.offsets()));
  }

  private void hear(
      Connection connection,
      FetchConnectionState connectionState,
      List<Asked> asked,
      Map<Integer, ? extends Fetched<?>> answers) {
    connectionState.busy = false;
    double bytes = 0;
    boolean progressed = false;
    // A response may have waited to be processed. Under a quota it is the request that has waited.
    boolean wasHeldBack = asked.stream().anyMatch(each -> cursorGroup.isPaced(each.led().cursor()));
    long answeredMs = wasHeldBack ? log.nowMs() : connectionState.askedMs;
    for (Asked each : asked) {
      PartitionCursor cursor = each.led().cursor();
      Fetched<?> fetched = answers.get(cursor.partition());
      if (fetched == null || fetched.outcome() != Outcome.READ) {
        steadyUntilMs = 0; // Its leader or topic may have changed.
      }
      if (fetched == null) {
        continue;
      }
      arrivals.add(cursor, each.fetch(), fetched);
      if (fetched.outcome() == Outcome.READ) {
        cursor.sawEnd(fetched.visibleEnd(), answeredMs, log.nowMs());
        bytes += sizes.learn(cursor.partition(), fetched.batches());
      }
      progressed |= !fetched.batches().isEmpty();
      connectionState.moreWaits |=
          each.fetch().isSampled()
              || fetched.nextOffset(each.fetch().offset()) < fetched.visibleEnd();
    }
    connectionState.moreWaits &= progressed;
    steadyUntilMs = connectionState.moreWaits ? 0 : steadyUntilMs;
    if (!wasHeldBack
        && !interval.isUnhurried()
        && connectionState.provesOverloaded(bytes, cursorGroup.idleMs(), log.nowMs())) {
      asked.forEach(
          each -> connectionBalancer.wasSlow(each.led().cursor().partition(), log.nowMs()));
      steadyUntilMs = 0;
    }
    if (progressed) {
      connectionState.trustedMs = connectionState.askedMs;
      connectionState.measure(bytes, cursorGroup.roundMs(), log.nowMs());
    } else if (connectionState.askedMs - connectionState.trustedMs > SUSPECT_SILENCE_MS) {
      connectionState.trustedMs = connectionState.askedMs;
      log.doubt(connection.broker());
    }
  }

  boolean isUnhurried() {
    return cursorGroup.ready().isEmpty() || interval.isUnhurried();
  }

  /** See {@link FetchInterval#tickMs}. It sets no limit if it has no cursor to fetch for. */
  long tickMs() {
    return cursorGroup.ready().isEmpty() ? Long.MAX_VALUE : interval.tickMs();
  }

  boolean hasArrivals() {
    return !arrivals.isEmpty();
  }

  /** See {@link InputFeed#scan}. */
  void scan(Runnable meanwhile) {
    arrivals.scan(meanwhile);
  }
}
