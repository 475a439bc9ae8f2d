package dev.weir.engine.recount;

import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.engine.BrokerClock;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.FetchedBatch;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.OffsetRequests;
import dev.weir.kafka.log.WindowStartLocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Feeds a {@link CompletenessCheckedRead} from the input topic, in steps of a millisecond or two of
 * CPU, so that its caller can stop at any moment. One thread owns an instance.
 */
final class RecountInputReader implements AutoCloseable {

  private static final int EVENTS_AT_A_TIME = 2000;
  private static final long RETRY_MS = 50;

  private final BrokerClient brokers;
  private final Fetcher fetcher;
  private final OffsetRequests offsets;
  private final WindowStartLocator locator;
  private final BrokerClock clock;
  private final Predicate<String> isOriginalTopic;
  private final long patienceMs;
  private final ArrayDeque<FetchedBatch> fetched = new ArrayDeque<>();

  private CompletenessCheckedRead read;
  private String topicId;
  private int lastEpoch;
  private long stuckNs;

  /** It gives up on a read when it has tried for {@code patienceMs} without getting anywhere. */
  RecountInputReader(
      KafkaSettings kafka,
      String topic,
      BrokerClock clock,
      Predicate<String> isOriginalTopic,
      long patienceMs) {
    this.clock = clock;
    this.isOriginalTopic = isOriginalTopic;
    this.patienceMs = patienceMs;
    brokers = new BrokerClient(kafka, topic);
    fetcher = new Fetcher(brokers);
    offsets = new OffsetRequests(brokers);
    locator = new WindowStartLocator(brokers, fetcher);
  }

  void begin(CompletenessCheckedRead next) {
    read = next;
    topicId = null;
    lastEpoch = FetchedBatch.UNKNOWN_EPOCH;
    stuckNs = 0;
    fetched.clear();
  }

  /**
   * Takes the read a little further.
   *
   * @throws TimeoutException if this attempt has failed, though another may not
   */
  void step() {
    if (!fetched.isEmpty()) {
      deliver();
      return;
    }
    brokers.recycle();
    long beganNs = System.nanoTime();
    if (brokers.leaderOf(read.range().partition()).filter(this::advance).isPresent()) {
      stuckNs = 0;
      return;
    }
    brokers.poll(RETRY_MS);
    stuckNs += System.nanoTime() - beganNs;
    if (stuckNs / 1_000_000 > patienceMs) {
      throw new TimeoutException(
          "Partition %d of %s cannot be read on from offset %d. Is a broker down, or a transaction open?"
              .formatted(read.range().partition(), brokers.topic(), read.position()));
    }
  }

  private void deliver() {
    for (long until = read.position() + EVENTS_AT_A_TIME;
        read.position() < until && !read.isDone() && !fetched.isEmpty(); ) {
      FetchedBatch batch = fetched.remove();
      lastEpoch = batch.leaderEpoch();
      read.take(batch);
    }
  }

  /** Asks the leader one thing, and says whether that helped. */
  private boolean advance(BrokerClient.Leader leader) {
    if (topicId != null && !topicId.equals(leader.topicId())) {
      throw new TimeoutException("Topic " + brokers.topic() + " has just been created again");
    }
    topicId = leader.topicId();
    if (read.isLocated()) {
      return fetch(leader);
    }
    Optional<Place> place = locate(leader);
    place.ifPresent(at -> read.located(at.offset(), at.logStart(), isOriginalTopic.test(topicId)));
    return place.isPresent();
  }

  private boolean fetch(BrokerClient.Leader leader) {
    // These come first, so that the fetch shows that they were of the log that is being read.
    boolean timeHasPassed =
        leader.inSync().stream().allMatch(n -> clock.passedMs(n.id()) >= read.range().toMs());
    boolean atEnd = stuckNs > 0 && timeHasPassed && logEndsAtPosition(leader);
    var want = new Want(read.range().partition(), leader.epoch(), read.position(), lastEpoch);
    Optional<Fetched<FetchedBatch>> answer =
        ask(handler -> fetcher.fetch(leader.node(), List.of(want), handler));
    switch (answer.map(Fetched<FetchedBatch>::outcome).orElse(Outcome.RETRY)) {
      case READ -> {
        fetched.addAll(answer.get().batches());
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
  private boolean logEndsAtPosition(BrokerClient.Leader leader) {
    for (Node replica : leader.inSync()) {
      long expected = replica.id() == leader.node().id() ? read.position() : InputLog.FOLLOWER;
      Optional<Long> end = ask(handler -> offsets.logEnds(replica, question(leader), handler));
      if (!end.equals(Optional.of(expected))) {
        brokers.refresh();
        return false;
      }
    }
    return true;
  }

  private Optional<Place> locate(BrokerClient.Leader leader) {
    return ask(handler -> locator.locate(leader.node(), question(leader), clock.nowMs(), handler));
  }

  private List<Question> question(BrokerClient.Leader leader) {
    CompletenessCheckedRead.Range range = read.range();
    return List.of(new Question(range.partition(), leader.epoch(), range.fromMs()));
  }

  /** Waits for the answer about the read's partition; empty if the request failed. */
  private <T> Optional<T> ask(Consumer<Consumer<Map<Integer, T>>> request) {
    List<Map<Integer, T>> answers = new ArrayList<>();
    request.accept(answers::add);
    while (answers.isEmpty()) {
      brokers.exchange(RETRY_MS);
    }
    return Optional.ofNullable(answers.get(0).get(read.range().partition()));
  }

  @Override
  public void close() {
    brokers.close();
  }
}
