package dev.weir.kafka.log;

import static java.util.stream.Collectors.toMap;

import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.TimeSearch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Questions to a broker about where things are in the log. Unanswered partitions are left out. */
public final class OffsetRequests {

  /** A broker's search by time fails, every time, if it stops at a malformed batch. */
  static final long SEARCH_FAILED = Long.MIN_VALUE;

  /** A {@link Place} without the log's start offset, which would take a third request. */
  private record Reach(long offset, long stampMs, long visibleEnd) {}

  private final BrokerClient brokers;
  private final InputPartitions partitions;
  private final IsolationLevel isolation;

  public OffsetRequests(BrokerClient brokers) {
    this(brokers, brokers.partitions(), IsolationLevel.READ_COMMITTED);
  }

  public OffsetRequests(BrokerClient brokers, String topicName) {
    this(brokers, InputPartitions.of(topicName), IsolationLevel.READ_COMMITTED);
  }

  private OffsetRequests(
      BrokerClient brokers, InputPartitions partitions, IsolationLevel isolation) {
    this.brokers = brokers;
    this.partitions = partitions;
    this.isolation = isolation;
  }

  /** Also sees what lies behind an open transaction. */
  public static OffsetRequests ofUncommitted(BrokerClient brokers) {
    return new OffsetRequests(brokers, brokers.partitions(), IsolationLevel.READ_UNCOMMITTED);
  }

  /** The same in another topic. */
  public static OffsetRequests ofUncommitted(BrokerClient brokers, String topicName) {
    return new OffsetRequests(
        brokers, InputPartitions.of(topicName), IsolationLevel.READ_UNCOMMITTED);
  }

  /** How far each partition can be read. */
  public void ends(Node broker, List<Question> questions, Consumer<Map<Integer, Long>> handler) {
    offsetsAt(ListOffsetsRequest.LATEST_TIMESTAMP, broker, questions, handler);
  }

  /** The first offset that each partition still holds. */
  public void starts(Node broker, List<Question> questions, Consumer<Map<Integer, Long>> handler) {
    offsetsAt(ListOffsetsRequest.EARLIEST_TIMESTAMP, broker, questions, handler);
  }

  /**
   * The offset that each question's time stands for, as an admin client would give it.
   *
   * @param onError first hears of each partition that was answered with an error
   */
  public void offsets(
      Node broker,
      List<Question> questions,
      BiConsumer<Integer, ApiException> onError,
      Consumer<Map<Integer, ListOffsetsResultInfo>> handler) {
    list(
        broker,
        questions,
        onError,
        found ->
            handler.accept(
                found.keySet().stream().collect(toMap(p -> p, p -> infoOf(found.get(p))))));
  }

  private static ListOffsetsResultInfo infoOf(ListOffsetsPartitionResponse found) {
    var epoch = Optional.of(found.leaderEpoch()).filter(number -> number >= 0);
    return new ListOffsetsResultInfo(found.offset(), found.timestamp(), epoch);
  }

  private void offsetsAt(
      long timeMs, Node broker, List<Question> questions, Consumer<Map<Integer, Long>> handler) {
    list(
        broker,
        at(questions, timeMs),
        found ->
            handler.accept(
                found.keySet().stream().collect(toMap(p -> p, p -> found.get(p).offset()))));
  }

  /**
   * Asks for the visible end and then searches by time. In that order, an empty search proves that
   * no such record lies before that end.
   */
  private void reach(Node broker, List<Question> questions, Consumer<Map<Integer, Reach>> handler) {
    Map<Integer, Long> ends = new HashMap<>();
    ends(broker, questions, ends::putAll);
    list(
        broker,
        questions,
        found -> {
          Map<Integer, Reach> reaches = new HashMap<>();
          ends.forEach(
              (partition, end) -> {
                ListOffsetsPartitionResponse first = found.get(partition);
                if (first != null) {
                  long offset = first.offset() < 0 ? end : first.offset();
                  reaches.put(partition, new Reach(offset, first.timestamp(), end));
                } else {
                  reaches.put(partition, new Reach(SEARCH_FAILED, -1, end));
                }
              });
          handler.accept(reaches);
        });
  }

  /**
   * The same, and then asks for the log's start, so that a deletion during the search is noticed.
   * An empty answer may be false if the time is not after every record that was deleted.
   */
  public void search(Node broker, List<Question> questions, Consumer<Map<Integer, Place>> handler) {
    tryToSearch(broker, questions, withoutFailures(handler));
  }

  private static Consumer<Map<Integer, Place>> withoutFailures(
      Consumer<Map<Integer, Place>> handler) {
    return places -> {
      places.values().removeIf(place -> place.offset() == SEARCH_FAILED);
      handler.accept(places);
    };
  }

  private void tryToSearch(
      Node broker, List<Question> questions, Consumer<Map<Integer, Place>> handler) {
    Map<Integer, Reach> reaches = new HashMap<>();
    reach(broker, questions, reaches::putAll);
    starts(
        broker,
        questions,
        starts -> {
          Map<Integer, Place> places = new HashMap<>();
          starts.forEach(
              (partition, start) -> {
                Reach reach = reaches.get(partition);
                if (reach != null) {
                  places.put(
                      partition,
                      new Place(reach.offset(), reach.stampMs(), start, reach.visibleEnd()));
                }
              });
          handler.accept(places);
        });
  }

  /**
   * A {@link #search} whose empty answers are checked, since Kafka may have looked only among
   * deleted records (see {@link TimeSearch}). The place is then the log's start.
   */
  public void locate(Node broker, List<Question> questions, Consumer<Map<Integer, Place>> handler) {
    tryToLocate(broker, questions, withoutFailures(handler));
  }

  /** The same, but a place's offset is {@link #SEARCH_FAILED} if only the search failed. */
  void tryToLocate(Node broker, List<Question> questions, Consumer<Map<Integer, Place>> handler) {
    tryToSearch(
        broker,
        questions,
        places -> {
          List<Question> doubted =
              questions.stream().filter(q -> mayBeMisled(places.get(q.partition()))).toList();
          if (doubted.isEmpty()) {
            handler.accept(places);
          } else {
            new OffsetRequests(brokers, partitions, IsolationLevel.READ_UNCOMMITTED)
                .searchAgain(broker, doubted, places, handler);
          }
        });
  }

  private static boolean mayBeMisled(Place place) {
    return place != null
        && place.offset() != SEARCH_FAILED
        && place.stampMs() < 0
        && place.logStart() > 0
        && place.logStart() < place.visibleEnd();
  }

  /** A search was misled if it finds nothing although a late enough record was there before it. */
  private void searchAgain(
      Node broker,
      List<Question> doubted,
      Map<Integer, Place> places,
      Consumer<Map<Integer, Place>> handler) {
    Map<Integer, ListOffsetsPartitionResponse> newest = new HashMap<>();
    list(broker, at(doubted, ListOffsetsRequest.MAX_TIMESTAMP), newest::putAll);
    list(
        broker,
        doubted,
        found -> {
          for (Question question : doubted) {
            int p = question.partition();
            long start = places.get(p).logStart();
            long end = places.get(p).visibleEnd();
            // The newest record is not given while it is being replicated, so that proves nothing.
            if (!newest.containsKey(p) || newest.get(p).offset() < 0 || !found.containsKey(p)) {
              places.put(p, new Place(SEARCH_FAILED, -1, start, end));
            } else if (found.get(p).offset() < 0
                && newest.get(p).timestamp() >= question.timeMs()) {
              places.put(p, new Place(start, question.timeMs(), start, end));
            }
          }
          handler.accept(places);
        });
  }

  private static List<Question> at(List<Question> questions, long timeMs) {
    return questions.stream()
        .map(q -> new Question(q.partition(), q.leaderEpoch(), timeMs))
        .toList();
  }

  private void list(
      Node broker,
      List<Question> questions,
      Consumer<Map<Integer, ListOffsetsPartitionResponse>> handler) {
    list(broker, questions, (partition, error) -> {}, handler);
  }

  private void list(
      Node broker,
      List<Question> questions,
      BiConsumer<Integer, ApiException> onError,
      Consumer<Map<Integer, ListOffsetsPartitionResponse>> handler) {
    List<ListOffsetsTopic> topics = new ArrayList<>();
    partitions
        .byTopic(
            questions,
            Question::partition,
            (question, index) ->
                new ListOffsetsPartition()
                    .setPartitionIndex(index)
                    .setCurrentLeaderEpoch(question.leaderEpoch())
                    .setTimestamp(question.timeMs()))
        .forEach(
            (name, parts) -> topics.add(new ListOffsetsTopic().setName(name).setPartitions(parts)));
    brokers.send(
        broker,
        ListOffsetsRequest.Builder.forConsumer(true, isolation).setTargetTimes(topics),
        ListOffsetsResponse.class,
        response -> {
          Map<Integer, ListOffsetsPartitionResponse> offsets = new HashMap<>();
          for (var answered : response.map(ListOffsetsResponse::topics).orElse(List.of())) {
            for (var part : answered.partitions()) {
              int number = partitions.numberOf(answered.name(), part.partitionIndex());
              if (part.errorCode() == Errors.NONE.code()) {
                offsets.put(number, part);
              } else {
                onError.accept(number, Errors.forCode(part.errorCode()).exception());
                brokers.refresh();
              }
            }
          }
          handler.accept(offsets);
        });
  }

  /**
   * Asks a replica where the current leader epoch ends. For the leader that is the very end of its
   * log, with every record that it has stamped so far, even those still replicating; another
   * replica gives {@link InputLog#FOLLOWER}.
   *
   * <p>A broker stamps a batch and extends the log under one lock, and may stall in between, say to
   * roll a segment. The epoch's end is read without that lock. Listing a partition's producers
   * takes it, so that request goes first, only to wait out any append that has begun.
   */
  public void logEnds(Node broker, List<Question> questions, Consumer<Map<Integer, Long>> handler) {
    DescribeProducersRequest.Builder barrier =
        new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
    partitions
        .byTopic(questions, Question::partition, (question, index) -> index)
        .forEach((name, indexes) -> barrier.addTopic(name).setPartitionIndexes(indexes));
    Set<Integer> waitedOut = new HashSet<>();
    brokers.send(
        broker,
        barrier,
        DescribeProducersResponse.class,
        response -> {
          for (var topic : response.map(r -> r.data().topics()).orElse(List.of())) {
            topic.partitions().stream()
                .filter(part -> part.errorCode() == Errors.NONE.code())
                .forEach(
                    part ->
                        waitedOut.add(partitions.numberOf(topic.name(), part.partitionIndex())));
          }
        });
    epochEnds(
        broker,
        questions,
        Question::leaderEpoch,
        ends -> {
          ends.entrySet()
              .removeIf(
                  end -> end.getValue() != InputLog.FOLLOWER && !waitedOut.contains(end.getKey()));
          handler.accept(ends);
        });
  }

  /**
   * Asks a leader for the offset after its last record of an epoch, or of any before that. Another
   * replica gives {@link InputLog#FOLLOWER}.
   */
  public void epochEnds(
      Node broker,
      List<Question> questions,
      ToIntFunction<Question> epochOf,
      Consumer<Map<Integer, Long>> handler) {
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    partitions
        .byTopic(
            questions,
            Question::partition,
            (question, index) ->
                new OffsetForLeaderPartition()
                    .setPartition(index)
                    .setCurrentLeaderEpoch(question.leaderEpoch())
                    .setLeaderEpoch(epochOf.applyAsInt(question)))
        .forEach(
            (name, parts) ->
                topics.add(new OffsetForLeaderTopic().setTopic(name).setPartitions(parts)));
    brokers.send(
        broker,
        OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
        OffsetsForLeaderEpochResponse.class,
        response -> {
          Map<Integer, Long> ends = new HashMap<>();
          response.ifPresent(
              r ->
                  r.data()
                      .topics()
                      .forEach(
                          topic -> {
                            for (var part : topic.partitions()) {
                              int number = partitions.numberOf(topic.topic(), part.partition());
                              if (part.errorCode() == Errors.NONE.code() && part.endOffset() >= 0) {
                                ends.put(number, part.endOffset());
                              } else if (part.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code()) {
                                ends.put(number, InputLog.FOLLOWER);
                              }
                            }
                          }));
          handler.accept(ends);
        });
  }
}
