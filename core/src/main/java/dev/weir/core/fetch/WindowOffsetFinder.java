package dev.weir.core.fetch;

import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.SearchedEdgeChecker.Edge;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.PartitionWindowOffsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Asks leaders where a window lies in their partitions, so that a merger can count what a slow or
 * dead reader left unread without that reader's help. Each broker is asked by itself, and mostly
 * for offsets alone, so one that is slow to send records holds up no other and still answers.
 *
 * <p>A window ends at the first record that is stamped at or after its end. If there is none, it
 * ends where the log does, on the same proof as in {@link IdleWindowCloser}: every in-sync
 * replica's clock has passed the end, and then they all agree on who leads.
 *
 * <p>An old record that its producer stamped in the future misleads a search by time. It then finds
 * an offset before the window's start, which shows if that start is known. So when a start has to
 * be looked up too, the batch there must be one that a broker stamped.
 *
 * <p>A record with a false offset misleads it too, so a {@link SearchedEdgeChecker} confirms each
 * edge or has it withdrawn. The broker may be too slow to send records in time. Until it does, an
 * end is given together with the log's, which the window cannot pass, and a start is not given.
 *
 * <p>One thread owns an instance.
 */
public final class WindowOffsetFinder {

  private static final long RETRY_MS = 50;

  /** Another attempt begins after this long, which helps if the leader has changed meanwhile. */
  private static final long GIVE_UP_MS = 300;

  /** A search that nobody has asked about for this long is dropped. */
  private static final long FORGET_MS = 2000;

  private record Key(long windowMs, int partition) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      int byWindow = Long.compare(windowMs, other.windowMs);
      return byWindow != 0 ? byWindow : Integer.compare(partition, other.partition);
    }
  }

  /** What is wanted and known of one partition in one window. */
  private static final class Search {
    final Key key;
    long wantedMs;
    boolean needsStart;
    LeaderWindowOffsets edges;
    long nextAttemptMs;

    // The latest checks; null before the first.
    Edge start;
    Edge end;

    /** The leader that has yet to answer, if any. */
    Leader asked;

    Search(Key key, long nowMs) {
      this.key = key;
      wantedMs = nowMs;
    }

    boolean lacksStart() {
      return needsStart && (edges == null || edges.from() == PartitionWindowOffsets.UNKNOWN_START);
    }

    boolean isDone() {
      return anyCheck(Edge::isFalse)
          || (edges != null && edges.isStable() && !lacksStart() && !anyCheck(Edge::isAbandoned));
    }

    boolean anyCheck(Predicate<Edge> test) {
      return (start != null && test.test(start)) || (end != null && test.test(end));
    }

    /** Its edges, as far as the checks bear them out. */
    LeaderWindowOffsets answer() {
      if (anyCheck(Edge::isFalse)) {
        return LeaderWindowOffsets.WITHDRAWN;
      }
      return new LeaderWindowOffsets(
          start != null && start.isConfirmedAsStart()
              ? edges.from()
              : PartitionWindowOffsets.UNKNOWN_START,
          edges.to(),
          edges.logStart(),
          edges.isStable(),
          end.isConfirmed() ? 0 : Math.max(edges.to(), end.place().logEnd()));
    }
  }

  /** One attempt at a search, in one leader epoch. */
  private final class Attempt {
    final Search search;
    final Leader leader;

    /** Where the window ends so far. It is proven only once it is in the search's edges. */
    Place end;

    long stableEnd;
    int replicasAwaited;
    boolean refuted;

    Attempt(Search search, Leader leader) {
      this.search = search;
      this.leader = leader;
    }

    int partition() {
      return search.key.partition();
    }

    long startMs() {
      return search.key.windowMs();
    }

    long endMs() {
      return startMs() + windowLengthMs;
    }

    /** Ends it, whether or not it found anything. */
    void finish() {
      if (leader.equals(search.asked)) {
        search.asked = null;
        search.nextAttemptMs = log.nowMs() + RETRY_MS;
      }
    }
  }

  /** A request that asks a broker about several partitions. */
  private interface Asking<T> {
    void ask(int broker, List<Question> questions, Consumer<Map<Integer, T>> handler);
  }

  private final InputLog log;
  private final long windowLengthMs;
  private final Runnable onNewWork;
  private final SearchedEdgeChecker checker;
  private final Map<Key, Search> searches = new TreeMap<>();

  /** {@code onNewWork} must arrange for {@link #step} to be called soon. */
  public WindowOffsetFinder(InputLog log, long windowLengthMs, Runnable onNewWork) {
    this.log = log;
    this.windowLengthMs = windowLengthMs;
    this.onNewWork = onNewWork;
    checker = new SearchedEdgeChecker(log);
  }

  /** Notes what is wanted, and gives what has been found of it so far, by partition. */
  public Map<Integer, LeaderWindowOffsets> find(LeaderWindowOffsets.Request request) {
    long nowMs = log.nowMs();
    Map<Integer, LeaderWindowOffsets> found = new HashMap<>();
    boolean isNew = false;
    for (int partition : request.partitions()) {
      Key key = new Key(request.windowMs(), partition);
      isNew |= !searches.containsKey(key);
      Search search = searches.computeIfAbsent(key, k -> new Search(k, nowMs));
      search.wantedMs = nowMs;
      if (request.lackingStart().contains(partition)) {
        search.needsStart = true;
      }
      if (search.edges != null) {
        found.put(partition, search.answer());
      }
    }
    if (isNew) {
      onNewWork.run();
    }
    return found;
  }

  /** Begins the attempts that are due, and says whether any search is unfinished. */
  public boolean step() {
    long nowMs = log.nowMs();
    searches.values().removeIf(search -> nowMs - search.wantedMs > FORGET_MS);
    // A request names a partition only once, so each window has its own.
    Map<Long, List<Attempt>> byWindow = new TreeMap<>();
    boolean unfinished = false;
    for (Search search : searches.values()) {
      unfinished |= !search.isDone();
      if (!search.isDone() && nowMs >= search.nextAttemptMs) {
        begin(search, nowMs)
            .ifPresent(a -> byWindow.computeIfAbsent(a.startMs(), w -> new ArrayList<>()).add(a));
      }
    }
    for (List<Attempt> attempts : byWindow.values()) {
      Map<Integer, List<Attempt>> byLeader = new TreeMap<>();
      attempts.forEach(
          a -> byLeader.computeIfAbsent(a.leader.broker(), b -> new ArrayList<>()).add(a));
      byLeader.forEach(this::findCommittedEnds);
    }
    return unfinished;
  }

  private Optional<Attempt> begin(Search search, long nowMs) {
    Optional<Leader> leader = log.leaderOf(search.key.partition());
    if (leader.isEmpty() || !log.mayTrustUnseen(search.key.partition(), search.key.windowMs())) {
      return Optional.empty();
    }
    search.nextAttemptMs = nowMs + GIVE_UP_MS;
    if (leader.get().equals(search.asked)) {
      log.doubt(search.asked.broker()); // Asking again would only queue behind the last time.
      return Optional.empty();
    }
    search.asked = leader.get();
    return Optional.of(new Attempt(search, leader.get()));
  }

  /** Asks one broker about some attempts, each of which hears its answer or null. */
  private <T> void ask(
      int broker,
      List<Attempt> attempts,
      Asking<T> request,
      ToLongFunction<Attempt> timeMs,
      BiConsumer<Attempt, T> each,
      Runnable afterwards) {
    if (attempts.isEmpty()) {
      return;
    }
    request.ask(
        broker,
        attempts.stream()
            .map(a -> new Question(a.partition(), a.leader.epoch(), timeMs.applyAsLong(a)))
            .toList(),
        answers -> {
          attempts.forEach(attempt -> each.accept(attempt, answers.get(attempt.partition())));
          afterwards.run();
        });
  }

  /** The usual case takes this one step: a later record has been committed. */
  private void findCommittedEnds(int broker, List<Attempt> attempts) {
    List<Attempt> proven = new ArrayList<>();
    List<Attempt> open = new ArrayList<>();
    this.<Place>ask(
        broker,
        attempts,
        log::search,
        Attempt::endMs,
        (attempt, place) -> {
          if (isUsable(attempt, place)) {
            attempt.end = place;
            attempt.stableEnd = Math.max(place.offset(), place.visibleEnd());
            (place.stampMs() >= 0 ? proven : open).add(attempt);
          }
        },
        () -> {
          findStarts(broker, proven);
          findUncommittedEnds(broker, open);
        });
  }

  private void findUncommittedEnds(int broker, List<Attempt> attempts) {
    List<Attempt> proven = new ArrayList<>();
    List<Attempt> idle = new ArrayList<>();
    this.<Place>ask(
        broker,
        attempts,
        log::locateUncommitted,
        Attempt::endMs,
        (attempt, place) -> {
          if (isUsable(attempt, place)) {
            attempt.end = place;
            (place.stampMs() >= 0 ? proven : idle).add(attempt);
          }
        },
        () -> {
          findStarts(broker, proven);
          proveIdle(broker, idle);
        });
  }

  /**
   * If the place is the log's start, the records just before it were deleted, and may have been in
   * the window.
   */
  private boolean isUsable(Attempt attempt, Place place) {
    boolean isUsable =
        place != null
            && (place.isRecorded() || place.logStart() == 0 || place.offset() > place.logStart());
    if (!isUsable) {
      attempt.finish();
    }
    return isUsable;
  }

  private void proveIdle(int broker, List<Attempt> attempts) {
    Map<Integer, List<Attempt>> byReplica = new TreeMap<>();
    for (Attempt attempt : attempts) {
      List<Integer> inSync = attempt.leader.inSync();
      if (inSync.stream().allMatch(replica -> log.passedMs(replica) >= attempt.endMs())) {
        attempt.replicasAwaited = inSync.size();
        inSync.forEach(n -> byReplica.computeIfAbsent(n, r -> new ArrayList<>()).add(attempt));
      } else {
        log.refresh(); // A replica that it is waiting for may have left the in-sync set.
        attempt.finish();
      }
    }
    byReplica.forEach(
        (replica, asked) -> {
          List<Attempt> proven = new ArrayList<>();
          this.<Long>ask(
              replica,
              asked,
              log::logEnds,
              attempt -> 0,
              (attempt, logEnd) -> hear(attempt, replica, logEnd, proven),
              () -> findStarts(broker, proven));
        });
  }

  private void hear(Attempt attempt, int replica, Long logEnd, List<Attempt> proven) {
    long expected = replica == attempt.leader.broker() ? attempt.end.offset() : InputLog.FOLLOWER;
    attempt.refuted |= logEnd == null || logEnd != expected;
    if (--attempt.replicasAwaited == 0 && attempt.refuted) {
      log.refresh();
      attempt.finish();
    } else if (attempt.replicasAwaited == 0) {
      proven.add(attempt);
    }
  }

  /** Takes attempts whose ends are proven. */
  private void findStarts(int broker, List<Attempt> attempts) {
    List<Attempt> lacking = new ArrayList<>();
    for (Attempt attempt : attempts) {
      LeaderWindowOffsets known = attempt.search.edges;
      record(attempt, known == null ? PartitionWindowOffsets.UNKNOWN_START : known.from());
      Search search = attempt.search;
      search.end = check(attempt, search.end, attempt.end, attempt.endMs());
      if (search.lacksStart() || (search.start != null && search.start.isAbandoned())) {
        lacking.add(attempt);
      } else {
        attempt.finish();
      }
    }
    this.<Place>ask(
        broker, lacking, log::locateUncommitted, Attempt::startMs, this::hearStart, () -> {});
  }

  /** Begins a check of a place, unless the last one was of that place and may still succeed. */
  private Edge check(Attempt attempt, Edge last, Place place, long timeMs) {
    if (last != null
        && (last.isFalse() || (last.place().offset() == place.offset() && !last.isAbandoned()))) {
      return last;
    }
    Search search = attempt.search;
    Edge edge =
        new Edge(
            place,
            timeMs,
            () -> !search.anyCheck(Edge::isFalse) && log.nowMs() - search.wantedMs < GIVE_UP_MS);
    checker.check(edge, attempt.leader, attempt.partition(), attempt.stableEnd);
    return edge;
  }

  private void hearStart(Attempt attempt, Place place) {
    if (!isUsable(attempt, place)) {
      return;
    }
    attempt.search.start = check(attempt, attempt.search.start, place, attempt.startMs());
    // In a topic that has replaced another, offset 0 says nothing of where a window began.
    boolean isStart = place.offset() > 0 || log.isOriginal(attempt.leader.topicId());
    boolean isEmpty = place.offset() == attempt.end.offset();
    if (place.isRecorded() || (isStart && (place.stampMs() >= 0 || isEmpty))) {
      record(attempt, place.offset());
    }
    attempt.finish();
  }

  /** Offsets are asked for by the topic's name, so it must still be the same topic. */
  private void record(Attempt attempt, long start) {
    String topicId = log.leaderOf(attempt.partition()).orElse(attempt.leader).topicId();
    if (topicId.equals(attempt.leader.topicId())) {
      long end = attempt.end.offset();
      attempt.search.edges =
          new LeaderWindowOffsets(start, end, attempt.end.logStart(), attempt.stableEnd >= end);
    }
  }
}
