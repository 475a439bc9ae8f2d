package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.batch.BatchSplitter;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.batch.RecordIterator;
import dev.weir.kafka.commit.FetchAnswers;
import dev.weir.kafka.commit.MarkerSearch;
import dev.weir.kafka.connect.BrokerTraffic;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;

/**
 * Fetches committed input as whole batches, without decompressing them. A transactional batch has
 * events only once its commit marker has been read.
 */
public final class Fetcher {

  private static final int PARTITION_BYTES = 2 << 20;

  private final BrokerClient brokers;
  private final InputPartitions partitions;
  private final IsolationLevel isolation;
  private final boolean isInput;
  private final LossConfirmations losses;
  private final RecordIterator iterator = new RecordIterator();
  private final Map<Node, FetchSizeLimit> limits = new HashMap<>();
  private final Map<String, FetchShare> shares = new HashMap<>();
  private final MarkerSearch.Memory markers = new MarkerSearch.Memory();
  private long usualBatchBytes;

  public Fetcher(BrokerClient brokers) {
    this(brokers, IsolationLevel.READ_COMMITTED, true);
  }

  private Fetcher(BrokerClient brokers, IsolationLevel isolation, boolean isInput) {
    this.isInput = isInput;
    this.brokers = brokers;
    partitions = brokers.partitions();
    losses = new LossConfirmations(brokers);
    this.isolation = isolation;
  }

  /** Also fetches open and aborted transactions, which the caller must judge by their markers. */
  public static Fetcher ofUncommitted(BrokerClient brokers) {
    return new Fetcher(brokers, IsolationLevel.READ_UNCOMMITTED, true);
  }

  /** The same for one of the job's own topics, whose fetches never wait for the input's. */
  public static Fetcher ofOwnTopic(BrokerClient brokers) {
    return new Fetcher(brokers, IsolationLevel.READ_UNCOMMITTED, false);
  }

  /**
   * Asks a broker for what it has now, filling the response in the order given. The handler gets
   * each partition that was answered; none if the request failed.
   */
  public void fetch(
      Node broker, List<Want> wants, Consumer<Map<Integer, Fetched<FetchedBatch>>> handler) {
    fetch(broker, wants, 0, handler);
  }

  /** The same, but a broker that has nothing may wait this long for something. */
  public void fetch(
      Node broker,
      List<Want> wants,
      int waitMs,
      Consumer<Map<Integer, Fetched<FetchedBatch>>> handler) {
    FetchSizeLimit limit = limits.computeIfAbsent(broker, b -> new FetchSizeLimit());
    Consumer<FetchTiming> sizer = timing -> limit.arrived(timing.bytes(), timing.transferMs());
    // The gate may hold it back, and the topic's id must be the one that the caller knew.
    Map<TopicPartition, FetchRequest.PartitionData> data = partitionData(wants);
    if (!isInput) {
      send(broker, request(data, waitMs, limit.bytes()), !limit.canShrink(), true, sizer, handler);
      return;
    }
    long wanted = Math.min(limit.bytes(), 1 + wants.stream().mapToLong(Want::mostBytes).sum());
    var fetch =
        new FetchGate.Fetch(addressOf(broker), (int) wanted, brokers::priority)
            .inBatchesOf(usualBatchBytes);
    Consumer<FetchTiming> meter =
        timing -> {
          sizer.accept(timing);
          brokers.gate.arrived(fetch, timing, nowMs());
          shareOf(broker)
              .fetched(timing.bytes(), brokers.gate.liveBytes(addressOf(broker), nowMs()), nowMs());
        };
    brokers.sendWhenAble(
        () -> {
          OptionalInt allowed = brokers.gate.admit(fetch, nowMs());
          allowed.ifPresent(
              bytes ->
                  send(
                      broker,
                      request(data, waitMs, Math.min(bytes, limit.bytes())),
                      !limit.canShrink(),
                      true,
                      meter,
                      handler));
          return allowed.isPresent();
        });
  }

  /**
   * How fast a broker's quota lets this fetcher go, beside the process's others. It may be
   * infinite.
   */
  public double allowedBytesPerMs(Node broker) {
    return brokers.gate.paceBytesPerMs(addressOf(broker), nowMs()) * shareOf(broker).share();
  }

  private FetchShare shareOf(Node broker) {
    return shares.computeIfAbsent(addressOf(broker), any -> new FetchShare());
  }

  private static String addressOf(Node broker) {
    return broker.host() + ":" + broker.port();
  }

  private static long nowMs() {
    return Time.SYSTEM.hiResClockMs();
  }

  /**
   * Fetches at most one batch, only to learn each partition's outcome. A fetch is the only request
   * that a broker checks against the topic's id and the last leader epoch. The batch's events must
   * not be counted, since its transaction is not followed to its marker.
   */
  public void probe(
      Node broker, List<Want> wants, Consumer<Map<Integer, Fetched<FetchedBatch>>> handler) {
    Consumer<FetchTiming> meter = timing -> brokers.gate.charge(addressOf(broker), timing, nowMs());
    send(broker, request(partitionData(wants), 0, 1), true, false, meter, handler);
  }

  private Map<TopicPartition, FetchRequest.PartitionData> partitionData(List<Want> wants) {
    Map<TopicPartition, FetchRequest.PartitionData> data = new LinkedHashMap<>();
    for (Want want : wants) {
      TopicPartition partition = partitions.at(want.partition());
      data.put(
          partition,
          new FetchRequest.PartitionData(
              brokers.topicId(partition.topic()),
              want.offset(),
              FetchRequest.INVALID_LOG_START_OFFSET,
              Math.min(
                  want.mostBytes(), wants.size() == 1 ? BrokerClient.FETCH_BYTES : PARTITION_BYTES),
              Optional.of(want.leaderEpoch()),
              want.lastEpoch()));
    }
    return data;
  }

  private FetchRequest.Builder request(
      Map<TopicPartition, FetchRequest.PartitionData> data, int waitMs, int maxBytes) {
    return FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), waitMs, 1, data)
        .isolationLevel(isolation)
        .setMaxBytes(maxBytes);
  }

  private void send(
      Node broker,
      FetchRequest.Builder request,
      boolean isPatient,
      boolean areEventsUsed,
      Consumer<FetchTiming> meter,
      Consumer<Map<Integer, Fetched<FetchedBatch>>> handler) {
    var asked = request.fetchData();
    brokers.send(
        broker,
        request,
        FetchResponse.class,
        isPatient,
        response -> {
          var parts = response.map(its -> FetchAnswers.byPartition(asked, its)).orElse(Map.of());
          Map<Integer, Fetched<FetchedBatch>> answers = new HashMap<>();
          Consumer<TopicPartition> parse =
              each ->
                  answers.put(
                      partitions.numberOf(each.topic(), each.partition()),
                      parse(asked.get(each), parts.get(each)));
          parts.keySet().forEach(parse);
          meter.accept(measure(broker, response));
          // Only these are parsed twice, so other input pays nothing for the search.
          List<TopicPartition> unproven =
              areEventsUsed && isolation == IsolationLevel.READ_COMMITTED
                  ? withTransactions(answers)
                  : List.of();
          var search = new MarkerSearch(markers);
          unproven.forEach(each -> search.add(each, asked.get(each), parts.get(each)));
          run(
              search,
              broker,
              () -> {
                unproven.forEach(parse);
                losses.screen(asked, answers);
                handler.accept(answers);
              });
        });
  }

  private List<TopicPartition> withTransactions(Map<Integer, Fetched<FetchedBatch>> answers) {
    return answers.entrySet().stream()
        .filter(each -> each.getValue().batches().stream().anyMatch(FetchedBatch::isTransactional))
        .map(each -> partitions.at(each.getKey()))
        .toList();
  }

  private void run(MarkerSearch search, Node broker, Runnable whenDone) {
    Runnable release = search.isDone() ? () -> {} : brokers.keepResponse();
    search.run(
        (request, next) ->
            brokers.send(
                broker,
                request,
                FetchResponse.class,
                response -> {
                  brokers.gate.charge(addressOf(broker), measure(broker, response), nowMs());
                  next.accept(response);
                }),
        () -> {
          release.run();
          whenDone.run();
        });
  }

  /** Counts a response as traffic, during its handler. */
  private FetchTiming measure(Node broker, Optional<FetchResponse> response) {
    long bytes = 0;
    for (var topic : response.map(its -> its.data().responses()).orElse(List.of())) {
      for (var part : topic.partitions()) {
        bytes += FetchResponse.recordsSize(part);
      }
    }
    BrokerTraffic.INPUT.add(broker.id(), isInput ? bytes : 0);
    return brokers.timing(bytes, response.map(FetchResponse::throttleTimeMs).orElse(0));
  }

  private Fetched<FetchedBatch> parse(
      FetchRequest.PartitionData asked, FetchResponseData.PartitionData data) {
    Errors error = Errors.forCode(data.errorCode());
    if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
      throw error.exception("Not authorised to read " + partitions);
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      return Fetched.failed(Outcome.OUT_OF_RANGE);
    } else if (error == Errors.CORRUPT_MESSAGE) {
      // The broker met a damaged header on its way to the offset, and says nothing of the end.
      return new Fetched<>(Outcome.READ, List.of(), asked.fetchOffset + 1, 0);
    } else if (error != Errors.NONE) {
      brokers.refresh();
      return Fetched.failed(Outcome.RETRY);
    } else if (FetchResponse.isDivergingEpoch(data)) {
      return new Fetched<>(Outcome.DIVERGED, List.of(), data.divergingEpoch().endOffset(), -1);
    }
    if (isolation == IsolationLevel.READ_UNCOMMITTED) {
      data.setLastStableOffset(data.highWatermark()); // No open transaction ends such a read.
    }
    Fetched<FetchedBatch> fetched = BatchSplitter.split(data, iterator);
    if (!fetched.batches().isEmpty()) {
      usualBatchBytes += (fetched.batches().get(0).bytes() - usualBatchBytes) / 4;
    }
    return fetched;
  }
}
