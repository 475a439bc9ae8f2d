package dev.weir.core.fetch;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Gaps;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Block;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/**
 * Finds for {@link Gaps} where an unfinished window begins and ends. It asks as an uncommitted
 * reader, whom an open transaction does not hold up.
 *
 * <p>An edge needs the same proof as a close. A search by time suggests an offset, and either the
 * batch there was stamped by a broker at or after that time, or {@link IdleProofs} has shown that
 * the log ends there.
 */
final class WindowEdges {

  private static final long RETRY_MS = 50;
  private static final int EDGE_BYTES = 256 << 10;

  /** A cursor as it stood when its leader was asked. */
  private record Asked(Cursor cursor, Leader leader, long windowMs, long windowEndMs) {}

  private record LogEnd(long offset, long clockMs) {}

  private final Reader reader;
  private final InputLog log;
  private final Map<Cursor, LogEnd> provenEnds = new WeakHashMap<>();
  private final Map<Cursor, Long> nextAttemptMs = new WeakHashMap<>();

  WindowEdges(Reader reader, InputLog log) {
    this.reader = reader;
    this.log = log;
  }

  /** Notes that nothing from an offset on is stamped before a time. */
  void provenEnd(Cursor cursor, long offset, long clockMs) {
    provenEnds.put(cursor, new LogEnd(offset, clockMs));
  }

  /** Asks about each cursor that is due. */
  void attempt(long nowMs) {
    Map<Integer, List<Asked>> byLeader = new HashMap<>();
    for (Cursor cursor : reader.toCount(nowMs)) {
      Optional<Leader> leader = log.leaderOf(cursor.partition());
      if (leader.isPresent() && nowMs >= nextAttemptMs.getOrDefault(cursor, 0L)) {
        nextAttemptMs.put(cursor, Long.MAX_VALUE);
        byLeader
            .computeIfAbsent(leader.get().broker(), broker -> new ArrayList<>())
            .add(new Asked(cursor, leader.get(), cursor.windowMs(), cursor.windowEndMs()));
      }
    }
    byLeader.forEach(this::ask);
  }

  /** A broker answers in order, so the starts are known by the time that the ends are. */
  private void ask(int broker, List<Asked> asked) {
    Map<Asked, Long> starts = new HashMap<>();
    find(
        broker,
        asked.stream().filter(each -> Gaps.lacksStart(each.cursor())).toList(),
        Asked::windowMs,
        (each, start) -> start.ifPresent(offset -> starts.put(each, offset)));
    find(
        broker,
        asked,
        Asked::windowEndMs,
        (each, end) -> {
          nextAttemptMs.put(each.cursor(), log.nowMs() + RETRY_MS);
          end.ifPresent(offset -> count(each, Optional.ofNullable(starts.get(each)), offset));
        });
  }

  /** Tells the handler once for each cursor what is proven to be the first offset from a time. */
  private void find(
      int broker,
      List<Asked> asked,
      ToLongFunction<Asked> timeMs,
      BiConsumer<Asked, Optional<Long>> handler) {
    if (asked.isEmpty()) {
      return;
    }
    log.locateUncommitted(
        broker,
        asked.stream()
            .map(
                a ->
                    new Question(a.cursor().partition(), a.leader().epoch(), timeMs.applyAsLong(a)))
            .toList(),
        places -> {
          // In the order asked. A cursor's hash differs from run to run, and a simulation must not.
          Map<Asked, Long> found = new LinkedHashMap<>();
          for (Asked each : asked) {
            Place place = places.get(each.cursor().partition());
            // What came just before the log's start is gone, and may have been stamped later.
            if (place == null || (place.logStart() > 0 && place.offset() <= place.logStart())) {
              handler.accept(each, Optional.empty());
            } else {
              found.put(each, place.offset());
            }
          }
          confirm(broker, found, timeMs, handler);
        });
  }

  /** A broker always sends a request's first batch whole, so larger ones come one at each try. */
  private void confirm(
      int broker,
      Map<Asked, Long> found,
      ToLongFunction<Asked> timeMs,
      BiConsumer<Asked, Optional<Long>> handler) {
    if (found.isEmpty()) {
      return;
    }
    log.fetchUncommitted(
        broker,
        found.keySet().stream().map(each -> want(each, found.get(each)).upTo(EDGE_BYTES)).toList(),
        answers ->
            found.forEach(
                (each, offset) -> {
                  boolean proven =
                      isEdge(each, offset, timeMs.applyAsLong(each), batches(each, answers));
                  handler.accept(each, Optional.of(offset).filter(edge -> proven));
                }));
  }

  private boolean isEdge(Asked asked, long offset, long timeMs, List<? extends Block> fromThere) {
    LogEnd end = provenEnds.get(asked.cursor());
    return fromThere.stream()
        .findFirst()
        .map(
            first ->
                first.isSound() && first.baseOffset() == offset && first.timestampMs() >= timeMs)
        .orElse(end != null && end.offset() == offset && end.clockMs() >= timeMs);
  }

  private void count(Asked asked, Optional<Long> start, long end) {
    Cursor cursor = asked.cursor();
    boolean lacksStart = Gaps.lacksStart(cursor);
    boolean trusted =
        log.mayTrustUnseen(asked.windowMs())
            && asked.leader().topicId().equals(cursor.topicId())
            && (!lacksStart
                || start.filter(s -> s > 0 || log.isOriginal(cursor.topicId())).isPresent());
    if (trusted && isCurrent(asked)) {
      reader
          .gaps()
          .count(cursor, start.filter(s -> lacksStart), end, log.nowMs())
          .ifPresent(from -> readPast(asked, from, end));
    }
  }

  private void readPast(Asked asked, long from, long end) {
    log.fetchSettled(
        asked.leader().broker(),
        want(asked, from),
        batches -> {
          List<Block> settled = new ArrayList<>(batches);
          settled.removeIf(batch -> batch.baseOffset() < from || batch.baseOffset() >= end);
          if (isCurrent(asked)) {
            reader.gaps().readPast(asked.cursor(), settled, log.nowMs());
          }
        });
  }

  private static Want want(Asked asked, long offset) {
    return new Want(asked.cursor().partition(), asked.leader().epoch(), offset, Optional.empty());
  }

  private static List<? extends Block> batches(
      Asked asked, Map<Integer, ? extends Fetched<?>> answers) {
    Fetched<?> fetched = answers.get(asked.cursor().partition());
    return fetched == null ? List.of() : fetched.batches();
  }

  private boolean isCurrent(Asked asked) {
    return reader.owns(asked.cursor()) && asked.cursor().windowMs() == asked.windowMs();
  }
}
