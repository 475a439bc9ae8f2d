package dev.weir.kafka.probe;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.KafkaInternalRules;
import dev.weir.kafka.log.StubBroker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Three brokers, each with its own belief. Clients start from the first leader. */
@Timeout(120)
public abstract class ThreeStubBrokers {
  protected static final String TOPIC = "owners";
  static final Duration LONG = Duration.ofMinutes(1);

  record Belief(Errors error, int partitions, int leader, int epoch, List<Integer> inSync) {
    static Belief ledBy(int leader, int epoch, Integer... inSync) {
      return new Belief(Errors.NONE, 1, leader, epoch, List.of(inSync));
    }

    static Belief refusing(Errors error) {
      return new Belief(error, 0, -1, -1, List.of());
    }
  }

  static final Belief FIRST = Belief.ledBy(0, 1, 0, 1, 2);
  static final Belief SECOND = Belief.ledBy(1, 2, 1, 2);
  static final Belief ABSENT = Belief.refusing(Errors.UNKNOWN_TOPIC_OR_PARTITION);

  final List<Broker> brokers = new CopyOnWriteArrayList<>();
  final CompletableFuture<Void> testEnded = new CompletableFuture<>();
  protected KafkaSettings kafka;

  /** The controllers. At first the three brokers are those too. */
  volatile List<Integer> voters = List.of(0, 1, 2);

  /** Whether a controller tells of every broker, and not only of the one that asks it. */
  volatile boolean tellsOfAll;

  @BeforeEach
  void start() throws IOException {
    addBrokers(3);
    kafka = new KafkaSettings(KafkaInternalRules.address(brokers.get(0).node), Map.of());
  }

  void addBrokers(int count) throws IOException {
    for (int added = 0; added < count; added++) {
      var broker = new Broker(brokers.size());
      brokers.add(broker);
      StubBroker.accept(broker.server, 0, broker::answer);
    }
  }

  @AfterEach
  void stop() throws IOException {
    testEnded.complete(null);
    for (Broker broker : brokers) {
      broker.server.close();
    }
  }

  void othersElectASuccessor() {
    for (Broker other : brokers.subList(1, 3)) {
      other.logEnd = 12;
      other.watermark = 12;
      other.belief = SECOND;
    }
  }

  /** It goes on naming itself as every coordinator, but can record nothing. */
  protected void othersDropTheFirstLeader() {
    othersElectASuccessor();
    brokers.subList(1, 3).forEach(other -> other.dropped = Set.of(0));
  }

  final class Broker {
    final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    final Node node;
    final AtomicInteger descriptions = new AtomicInteger();

    /** Those of its descriptions for which any topic was asked. */
    final AtomicInteger listings = new AtomicInteger();

    /** Its answers about a few partitions only. */
    final AtomicInteger pages = new AtomicInteger();

    final AtomicInteger commits = new AtomicInteger();
    volatile boolean isCaughtUp;
    volatile Set<Integer> dropped = Set.of();
    volatile String cleanupPolicy = "delete";
    volatile Errors controllersError = Errors.NONE;
    volatile long controllerAloneMs;
    volatile Belief belief = FIRST;
    volatile Errors fetchError = Errors.OFFSET_OUT_OF_RANGE;
    volatile Uuid topicId = new Uuid(1, 2);
    volatile long logEnd = 10;
    volatile long watermark = 10;
    volatile Runnable beforeDescribing = () -> {};
    volatile Runnable beforeListing = () -> {};
    volatile Runnable beforeFencing = () -> {};
    volatile Runnable beforeNamingBrokers = () -> {};

    Broker(int id) throws IOException {
      node = new Node(id, server.getInetAddress().getHostAddress(), server.getLocalPort());
    }

    ApiMessage answer(ApiMessage request) {
      if (request instanceof FetchRequestData) {
        var refusal =
            new FetchResponseData.PartitionData()
                .setErrorCode(fetchError.code())
                .setHighWatermark(watermark)
                .setLastStableOffset(watermark - 1)
                .setRecords(MemoryRecords.EMPTY);
        var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(topicId);
        return new FetchResponseData().setResponses(List.of(topic.setPartitions(List.of(refusal))));
      }
      if (request instanceof FindCoordinatorRequestData asked) {
        Node leader = brokers.get(belief.leader()).node;
        var named =
            new FindCoordinatorResponseData.Coordinator().setKey(asked.coordinatorKeys().get(0));
        named.setNodeId(leader.id()).setHost(leader.host()).setPort(leader.port());
        return new FindCoordinatorResponseData().setCoordinators(List.of(named));
      }
      if (request instanceof InitProducerIdRequestData) {
        beforeFencing.run();
        return new InitProducerIdResponseData().setProducerId(1).setErrorCode(coordinatorError());
      }
      if (request instanceof AddOffsetsToTxnRequestData) {
        return new AddOffsetsToTxnResponseData().setErrorCode(coordinatorError());
      }
      if (request instanceof TxnOffsetCommitRequestData) {
        var topic = new TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic().setName(TOPIC);
        topic.partitions().add(new TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition());
        return new TxnOffsetCommitResponseData().setTopics(List.of(topic.setTopicId(topicId)));
      }
      if (request instanceof DescribeQuorumRequestData) {
        return controllers();
      }
      if (request instanceof DescribeTopicPartitionsRequestData asked) {
        return page(asked);
      }
      if (request instanceof DescribeClusterRequestData) {
        beforeNamingBrokers.run();
        var told = new DescribeClusterResponseData();
        var own = new DescribeClusterResponseData.DescribeClusterBroker().setBrokerId(node.id());
        told.brokers().add(own.setHost(node.host()).setPort(node.port()));
        return told;
      }
      if (request instanceof DescribeConfigsRequestData) {
        return settings();
      }
      if (request instanceof OffsetFetchRequestData asked) {
        return groupOffsets(asked.groups().get(0).groupId());
      }
      if (request instanceof OffsetCommitRequestData) {
        commits.incrementAndGet();
        return new OffsetCommitResponseData();
      }
      if (request instanceof ListOffsetsRequestData asked) {
        return watermarks(asked);
      }
      return request instanceof OffsetForLeaderEpochRequestData asked
          ? logEnds(asked)
          : describe((MetadataRequestData) request);
    }

    private ApiMessage page(DescribeTopicPartitionsRequestData asked) {
      Belief now = belief;
      var topic = new DescribeTopicPartitionsResponseTopic().setName(TOPIC).setTopicId(topicId);
      IntStream.range(asked.cursor().partitionIndex(), now.partitions())
          .limit(asked.responsePartitionLimit())
          .mapToObj(p -> new DescribeTopicPartitionsResponsePartition().setPartitionIndex(p))
          .forEach(each -> topic.partitions().add(each.setLeaderEpoch(now.epoch())));
      pages.incrementAndGet();
      var data = new DescribeTopicPartitionsResponseData();
      data.topics().add(topic.setErrorCode(now.error().code()));
      return data;
    }

    private short coordinatorError() {
      boolean isDropped = brokers.stream().anyMatch(other -> other.dropped.contains(node.id()));
      return (isDropped ? Errors.REQUEST_TIMED_OUT : Errors.NONE).code();
    }

    private ApiMessage controllers() {
      if (controllersError != Errors.NONE) {
        return new DescribeQuorumResponseData().setErrorCode(controllersError.code());
      }
      List<ReplicaState> observers =
          (tellsOfAll ? brokers : List.of(this)).stream().map(Broker::progress).toList();
      var log =
          new DescribeQuorumResponseData.PartitionData()
              .setHighWatermark(100)
              .setCurrentVoters(
                  voters.stream().map(id -> new ReplicaState().setReplicaId(id)).toList())
              .setObservers(observers);
      log.currentVoters().get(0).setLastFetchTimestamp(controllerAloneMs);
      return new DescribeQuorumResponseData()
          .setTopics(
              List.of(new DescribeQuorumResponseData.TopicData().setPartitions(List.of(log))));
    }

    private ReplicaState progress() {
      return new ReplicaState().setReplicaId(node.id()).setLogEndOffset(isCaughtUp ? 100 : 90);
    }

    private ApiMessage settings() {
      var policy =
          new DescribeConfigsResponseData.DescribeConfigsResourceResult()
              .setName("cleanup.policy")
              .setValue(cleanupPolicy)
              .setConfigSource(DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id());
      var topic =
          new DescribeConfigsResponseData.DescribeConfigsResult()
              .setResourceType(ConfigResource.Type.TOPIC.id())
              .setResourceName(TOPIC)
              .setConfigs(List.of(policy));
      return new DescribeConfigsResponseData().setResults(List.of(topic));
    }

    /** The group has read all that this broker has. */
    private ApiMessage groupOffsets(String name) {
      var read =
          new OffsetFetchResponseData.OffsetFetchResponsePartitions().setCommittedOffset(watermark);
      var topic =
          new OffsetFetchResponseData.OffsetFetchResponseTopics()
              .setName(TOPIC)
              .setPartitions(List.of(read));
      var group =
          new OffsetFetchResponseData.OffsetFetchResponseGroup()
              .setGroupId(name)
              .setTopics(List.of(topic));
      return new OffsetFetchResponseData().setGroups(List.of(group));
    }

    private short errorIn(int epoch) {
      if (epoch != belief.epoch()) {
        return Errors.FENCED_LEADER_EPOCH.code();
      }
      return (belief.leader() == node.id() ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER).code();
    }

    private ApiMessage watermarks(ListOffsetsRequestData request) {
      beforeListing.run();
      var topic = new ListOffsetsTopicResponse().setName(TOPIC);
      for (var asked : request.topics().get(0).partitions()) {
        var end = new ListOffsetsPartitionResponse().setPartitionIndex(asked.partitionIndex());
        end.setOffset(watermark).setErrorCode(errorIn(asked.currentLeaderEpoch()));
        topic.partitions().add(end.setLeaderEpoch(asked.timestamp() < 0 ? belief.epoch() : 0));
      }
      return new ListOffsetsResponseData().setTopics(List.of(topic));
    }

    private ApiMessage logEnds(OffsetForLeaderEpochRequestData request) {
      var topic = new OffsetForLeaderTopicResult().setTopic(TOPIC);
      for (var asked : request.topics().find(TOPIC).partitions()) {
        var end = new EpochEndOffset().setPartition(asked.partition()).setEndOffset(logEnd);
        topic.partitions().add(end.setErrorCode(errorIn(asked.currentLeaderEpoch())));
      }
      var data = new OffsetForLeaderEpochResponseData();
      data.topics().add(topic);
      return data;
    }

    private ApiMessage describe(MetadataRequestData request) {
      beforeDescribing.run();
      descriptions.incrementAndGet();
      listings.addAndGet(request.topics() != null && request.topics().isEmpty() ? 0 : 1);
      Belief now = belief;
      var data = new MetadataResponseData().setClusterId("c");
      for (Broker each :
          brokers.stream().filter(any -> !dropped.contains(any.node.id())).toList()) {
        var told = new MetadataResponseBroker().setNodeId(each.node.id());
        data.brokers().add(told.setHost(each.node.host()).setPort(each.node.port()));
      }
      var topic = new MetadataResponseTopic().setName(TOPIC).setErrorCode(now.error().code());
      for (int p = 0; p < now.partitions(); p++) {
        var partition = new MetadataResponsePartition().setPartitionIndex(p);
        partition.setLeaderId(now.leader()).setLeaderEpoch(now.epoch()).setIsrNodes(now.inSync());
        partition.setReplicaNodes(FIRST.inSync());
        topic.setTopicId(topicId).partitions().add(partition);
      }
      if (request.topics() != null || now.partitions() > 0) {
        data.topics().add(topic);
      }
      return data;
    }
  }
}
