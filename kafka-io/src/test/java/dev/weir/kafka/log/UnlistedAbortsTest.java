package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Reading committed records from a broker whose lists of aborted transactions are all empty. */
@Timeout(120)
class UnlistedAbortsTest {

  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final Uuid TOPIC_ID = new Uuid(7, 7);

  /** The two ways in which Weir reads committed records. */
  enum Reader {
    FETCHER,
    CONSUMER
  }

  /** One batch at each offset. */
  private final List<MemoryRecords> log = new ArrayList<>();

  private final Map<Long, List<Long>> open = new HashMap<>();
  private final TreeSet<Long> committed = new TreeSet<>();
  private final AtomicInteger batchesSearched = new AtomicInteger();
  private final AtomicInteger searchesToRefuse = new AtomicInteger();
  private volatile int batchesPerFetch = 3;
  private volatile long stableOffset;
  private ServerSocket server;
  private KafkaSettings kafka;

  @BeforeEach
  void listen() throws IOException {
    server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    kafka = new KafkaSettings("127.0.0.1:" + server.getLocalPort(), Map.of());
  }

  @AfterEach
  void close() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "FETCHER, 1",
    "FETCHER, 7",
    "FETCHER, 1000",
    "CONSUMER, 1",
    "CONSUMER, 7",
    "CONSUMER, 1000"
  })
  void onlyCommittedRecordsAreReadWhereverFetchesEnd(Reader reader, int perFetch) {
    batchesPerFetch = perFetch;
    Random random = new Random(perFetch);
    while (log.size() < 80) {
      long producer = random.nextInt(4);
      if (random.nextInt(3) > 0) {
        write(producer);
      } else {
        end(producer, random.nextBoolean() ? ControlRecordType.ABORT : ControlRecordType.COMMIT);
      }
    }
    List.copyOf(open.keySet()).forEach(producer -> end(producer, ControlRecordType.ABORT));

    assertThat(readTo(log.size(), reader)).isNotEmpty().containsExactlyElementsOf(committed);
  }

  @ParameterizedTest
  @EnumSource(Reader.class)
  void aMarkerIsFoundBehindAnotherProducersOpenTransaction(Reader reader) {
    write(1);
    write(2);
    write(3);
    end(1, ControlRecordType.ABORT);
    end(2, ControlRecordType.COMMIT);

    assertThat(readTo(2, reader)).containsExactly(1L);
  }

  @ParameterizedTest
  @EnumSource(Reader.class)
  void aTransactionThatSpansManyFetchesIsSearchedOnce(Reader reader) {
    while (log.size() < 60) {
      write(1);
    }
    end(1, ControlRecordType.COMMIT);

    assertThat(readTo(log.size(), reader)).hasSize(60);
    assertThat(batchesSearched.get()).isBetween(1, log.size());
  }

  @ParameterizedTest
  @EnumSource(Reader.class)
  void aFetchThatHasEveryMarkerNeedsNoSearch(Reader reader) {
    batchesPerFetch = 1000;
    write(1);
    end(1, ControlRecordType.ABORT);
    write(1);
    end(1, ControlRecordType.COMMIT);

    assertThat(readTo(log.size(), reader)).containsExactly(2L);
    assertThat(batchesSearched).hasValue(0);
  }

  @ParameterizedTest
  @EnumSource(Reader.class)
  void aSearchThatFailsIsMadeAgainAndNothingCountsMeanwhile(Reader reader) {
    batchesPerFetch = 1;
    searchesToRefuse.set(2);
    write(1);
    write(2);
    end(1, ControlRecordType.ABORT);
    end(2, ControlRecordType.COMMIT);

    assertThat(readTo(log.size(), reader)).containsExactly(1L);
    assertThat(searchesToRefuse.get()).isNegative();
  }

  @Test
  void aBatchWithNoMarkerIsNeverHandedOver() {
    write(1);
    stableOffset = 1;
    StubBroker.accept(server, 0, this::answer);
    List<Object> batches = new ArrayList<>();

    try (var fetcher = new BlockingBatchFetcher(kafka, InputPartitions.of(PARTITION.topic()))) {
      assertThatThrownBy(() -> fetcher.read(0, 0, 1, Duration.ofSeconds(1), batches::add))
          .isInstanceOf(KafkaException.class);
    }
    assertThat(batches).isEmpty();
  }

  private void write(long producer) {
    long offset = log.size();
    open.computeIfAbsent(producer, any -> new ArrayList<>()).add(offset);
    log.add(
        MemoryRecords.withTransactionalRecords(
            offset, Compression.NONE, producer, (short) 0, 0, 0, new SimpleRecord(new byte[1])));
  }

  private void end(long producer, ControlRecordType type) {
    if (type == ControlRecordType.COMMIT) {
      committed.addAll(open.getOrDefault(producer, List.of()));
    }
    open.remove(producer);
    log.add(
        MemoryRecords.withEndTransactionMarker(
            log.size(), 0, 0, producer, (short) 0, new EndTransactionMarker(type, 0)));
  }

  /** The offsets of the records that are read up to the last stable offset, which this sets. */
  private List<Long> readTo(long end, Reader reader) {
    stableOffset = end;
    StubBroker.accept(server, 0, this::answer);
    List<Long> offsets = new ArrayList<>();
    if (reader == Reader.FETCHER) {
      try (var fetcher = new BlockingBatchFetcher(kafka, InputPartitions.of(PARTITION.topic()))) {
        fetcher.read(
            0,
            0,
            end,
            Duration.ofMinutes(1),
            batch -> batch.records(PARTITION).forEach(record -> offsets.add(record.offset())));
      }
    } else {
      var consumer = kafka.consumer(Map.of("enable.metrics.push", false));
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      while (consumer.position(PARTITION) < end) {
        consumer.poll(Duration.ofMillis(20)).forEach(record -> offsets.add(record.offset()));
      }
      KafkaSettings.closeNow(consumer);
    }
    return offsets;
  }

  private ApiMessage answer(ApiMessage request) {
    return request instanceof FetchRequestData fetch ? answerFetch(fetch) : describe();
  }

  private ApiMessage answerFetch(FetchRequestData fetch) {
    boolean isSearch = fetch.isolationLevel() == IsolationLevel.READ_UNCOMMITTED.id();
    int from = (int) fetch.topics().get(0).partitions().get(0).fetchOffset();
    int to = (int) Math.min(from + batchesPerFetch, isSearch ? log.size() : stableOffset);
    var part =
        new FetchResponseData.PartitionData()
            .setHighWatermark(log.size())
            .setLastStableOffset(stableOffset)
            .setAbortedTransactions(isSearch ? null : List.of())
            .setRecords(MemoryRecords.EMPTY);
    if (isSearch && searchesToRefuse.getAndDecrement() > 0) {
      part.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
    } else {
      List<MemoryRecords> batches = log.subList(from, to);
      var bytes = ByteBuffer.allocate(batches.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
      batches.forEach(batch -> bytes.put(batch.buffer()));
      part.setRecords(MemoryRecords.readableRecords(bytes.flip()));
      batchesSearched.addAndGet(isSearch ? batches.size() : 0);
    }
    var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(TOPIC_ID);
    return new FetchResponseData().setResponses(List.of(topic.setPartitions(List.of(part))));
  }

  private ApiMessage describe() {
    var data = new MetadataResponseData().setClusterId("c");
    data.brokers()
        .add(
            new MetadataResponseData.MetadataResponseBroker()
                .setNodeId(1)
                .setHost("127.0.0.1")
                .setPort(server.getLocalPort()));
    var partition =
        new MetadataResponseData.MetadataResponsePartition()
            .setLeaderId(1)
            .setLeaderEpoch(0)
            .setIsrNodes(List.of(1))
            .setReplicaNodes(List.of(1));
    data.topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName(PARTITION.topic())
                .setTopicId(TOPIC_ID)
                .setPartitions(List.of(partition)));
    return data;
  }
}
