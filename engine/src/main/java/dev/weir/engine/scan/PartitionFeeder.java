package dev.weir.engine.scan;

import dev.weir.core.fetch.FetchPriority;
import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.fetch.SearchedStart;
import dev.weir.core.job.Job;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.InputConnection;
import dev.weir.engine.InputSource;
import dev.weir.engine.table.RowsGoneException;
import dev.weir.query.decode.Decoders;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Feeds a {@link CompletenessCheckedRead} from the input topic, in steps of a millisecond or two of
 * CPU, so that its caller can stop at any moment. One thread owns an instance.
 */
final class PartitionFeeder implements AutoCloseable {

  private static final int EVENTS_AT_A_TIME = 2000;

  /** A few very long events can take as long as many ordinary ones. */
  private static final long LONGEST_STEP_NS = 50_000_000;

  /** A quiet partition's last record may be in a remote tier that is too slow for any fetch. */
  private static final long EARLIER_RECORD_PATIENCE_NS = 2_000_000_000;

  private static final long RETRY_MS = 50;

  /** It asks this often whether a partition with no leader still has a topic. */
  private static final long LEADERLESS_NS = 2_000_000_000;

  private final InputSource source;
  private final InputConnection input;
  private final InputLog log;

  private final ObjIntConsumer<EventBatch> forewarning;
  private final long patienceMs;
  private final ArrayDeque<EventBatch> fetched = new ArrayDeque<>();

  private CompletenessCheckedRead read;
  private Optional<SearchedStart> uncheckedStart = Optional.empty();
  private boolean hasReachedBack;
  private String topicId;
  private int lastEpoch;
  private long stuckNs;

  /** It gives up on a read when it has tried for {@code patienceMs} without getting anywhere. */
  PartitionFeeder(InputSource source, Job job, long patienceMs) {
    this.source = source;
    input = source.connect();
    input.fetchAs(FetchPriority.SPARE);
    log = input.log();

    forewarning = Decoders.forewarning(job);
    this.patienceMs = patienceMs;
  }

  void begin(CompletenessCheckedRead next) {
    read = next;
    hasReachedBack = false;
    uncheckedStart = Optional.empty();
    topicId = null;
    lastEpoch = EventBatch.UNKNOWN_EPOCH;
    stuckNs = 0;
    fetched.clear();
  }

  /**
   * Takes the read a little further.
   *
   * @throws TimeoutException if this attempt has failed, though another may not
   */
  void step() {
    if (!hasReachedBack) {
      CompletenessCheckedRead.Range range = read.range();
      hasReachedBack = input.reachBack(range.partition(), range.fromMs(), range.toMs());
      return;
    }
    if (!fetched.isEmpty()) {
      deliver();
      return;
    }
    input.recycle();
    long beganNs = System.nanoTime();
    if (log.leaderOf(read.range().partition()).filter(this::advance).isPresent()) {
      stuckNs = 0;
      return;
    }
    input.exchange(RETRY_MS);
    long asked = stuckNs / LEADERLESS_NS;
    stuckNs += System.nanoTime() - beganNs;
    if (stuckNs / LEADERLESS_NS > asked
        && log.leaderOf(read.range().partition()).isEmpty()
        && source.isDeleted(inHand().topic())) {
      throw new UnknownTopicOrPartitionException("Topic " + inHand().topic() + " has been deleted");
    }
    if (stuckNs > EARLIER_RECORD_PATIENCE_NS && read.skipToStartIfEmpty()) {
      uncheckedStart = Optional.empty();
      lastEpoch = EventBatch.UNKNOWN_EPOCH;
    } else if (stuckNs / 1_000_000 > patienceMs) {
      throw new TimeoutException(
          ("Partition %d of %s cannot be read on from offset %d. Is a broker down, or a"
                  + " transaction open? On a tiered topic, raise the brokers'"
                  + " remote.fetch.max.wait.ms. 'weir bill' needs no input where results give exact"
                  + " totals.")
              .formatted(inHand().partition(), inHand().topic(), read.position()));
    }
  }

  private TopicPartition inHand() {
    return input.at(read.range().partition());
  }

  private void deliver() {
    long untilNs = System.nanoTime() + LONGEST_STEP_NS;
    for (long until = read.position() + EVENTS_AT_A_TIME;
        read.position() < until && !read.isDone() && !fetched.isEmpty(); ) {
      EventBatch batch = fetched.remove();
      requireTimeOf(batch);
      lastEpoch = batch.leaderEpoch();
      try {
        read.take(batch);
      } catch (RowsGoneException e) {
        read.fail(UnrecountableReason.ROWS_GONE);
      }
      if (System.nanoTime() > untilNs) {
        return;
      }
    }
  }

  /**
   * Events that follow a stamp from the future belong to its window. An exact total without them
   * would hide that they are still coming, so it waits until that time.
   */
  private void requireTimeOf(EventBatch batch) {
    long timeMs = Math.max(log.nowMs(), read.range().toMs());
    if (batch.isStampedLongAfter(timeMs) && !read.isAtKnownEnd()) {
      throw new TimeoutException(
          ("A broker stamped offset %d of partition %d of %s with %s, which is in the future. All"
                  + " later events of that partition belong to that time. Wait until then, or"
                  + " delete the partition's records up to its end.")
              .formatted(
                  batch.baseOffset(),
                  inHand().partition(),
                  inHand().topic(),
                  Instant.ofEpochMilli(batch.timestampMs())));
    }
  }

  /** Asks the leader one thing, and says whether that helped. */
  private boolean advance(InputLog.Leader leader) {
    if (topicId != null && !topicId.equals(leader.topicId())) {
      throw new TimeoutException("Topic " + inHand().topic() + " has just been created again");
    }
    topicId = leader.topicId();
    if (read.isLocated()) {
      return fetch(leader);
    }
    Optional<Place> place = locate(leader);
    place.ifPresent(this::beginAt);
    return place.isPresent();
  }

  private void beginAt(Place place) {
    CompletenessCheckedRead.Range range = read.range();
    if (log.isRecordedAsLost(range.partition(), range.fromMs(), range.toMs())) {
      read.fail(UnrecountableReason.INPUT_LOST);
    } else if (place.isRecorded()) {
      read.locatedExactly(place.offset());
      read.letOverrule(boundaryMs -> log.overrulesResults(range.partition(), boundaryMs));
    } else {
      beginAt(SearchedStart.of(place));
    }
  }

  private void beginAt(SearchedStart start) {
    uncheckedStart = Optional.of(start);
    read.located(start.offset(), start.logStart(), log.isOriginal(topicId));
  }

  /** Moves the read back if its first batch shows that a search has placed it too late. */
  private boolean movesBack(List<? extends EventBatch> batches) {
    Optional<SearchedStart> earlier =
        uncheckedStart.flatMap(start -> start.correctedBy(batches, read.range().fromMs()));
    uncheckedStart = uncheckedStart.filter(start -> batches.isEmpty());
    earlier.ifPresent(this::beginAt);
    return earlier.isPresent();
  }

  private boolean fetch(InputLog.Leader leader) {
    // These are checked before the fetch, which then confirms that they were about the same log.
    boolean timeHasPassed =
        leader.inSync().stream().allMatch(n -> log.passedMs(n) >= read.range().toMs());
    boolean atEnd = stuckNs > 0 && timeHasPassed && logEndsAtPosition(leader);
    var want = new Want(read.range().partition(), leader.epoch(), read.position(), lastEpoch);
    Optional<Fetched<?>> answer =
        ask(handler -> log.fetch(connection(leader), List.of(want), handler));
    switch (answer.map(found -> found.outcome()).orElse(Outcome.RETRY)) {
      case READ -> {
        if (movesBack(answer.get().batches())) {
          return true;
        }
        fetched.addAll(answer.get().batches());
        fetched.forEach(batch -> forewarning.accept(batch, read.range().partition()));
        if (answer.get().nextOffset(want.offset()) == want.offset()) {
          deliver(); // A batch of no offsets may end the read, and is no progress otherwise.
        }
        if (fetched.isEmpty() && answer.get().endsInCorruption()) {
          read.cannotGoOn(UnrecountableReason.INPUT_LOST);
        } else if (fetched.isEmpty() && (atEnd || read.isAtKnownEnd())) {
          read.provenEnd();
        }
      }
      case OUT_OF_RANGE -> locate(leader).ifPresent(this::endOutOfRange);
      case DIVERGED -> read.fail(UnrecountableReason.INPUT_LOST);
      case RETRY -> {}
    }
    return read.isDone() || !fetched.isEmpty();
  }

  private void endOutOfRange(Place place) {
    if (read.position() < place.logStart()) {
      read.cannotGoOn(UnrecountableReason.INPUT_DELETED);
    } else {
      read.fail(UnrecountableReason.INPUT_LOST);
    }
  }

  /** As for a live reader's idle partition, the other replicas must agree on who leads. */
  private boolean logEndsAtPosition(InputLog.Leader leader) {
    for (int replica : leader.inSync()) {
      long expected = replica == leader.broker() ? read.position() : InputLog.FOLLOWER;
      Optional<Long> end = ask(handler -> log.logEnds(replica, question(leader), handler::accept));
      if (!end.equals(Optional.of(expected))) {
        log.refresh();
        return false;
      }
    }
    return true;
  }

  private Optional<Place> locate(InputLog.Leader leader) {
    return ask(handler -> log.locate(connection(leader), question(leader), handler::accept));
  }

  private static InputLog.Connection connection(InputLog.Leader leader) {
    return new InputLog.Connection(leader.broker(), 0);
  }

  private List<Question> question(InputLog.Leader leader) {
    CompletenessCheckedRead.Range range = read.range();
    return List.of(new Question(range.partition(), leader.epoch(), range.fromMs()));
  }

  private <T> Optional<T> ask(Consumer<Consumer<Map<Integer, ? extends T>>> request) {
    return input.await(read.range().partition(), request);
  }

  @Override
  public void close() {
    input.close();
  }
}
