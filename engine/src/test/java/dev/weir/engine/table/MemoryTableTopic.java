package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.probe.LogEndsProbe.LogEnd;
import dev.weir.kafka.probe.TopicEnds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Utils;

/** A table's topic with no broker. Tests do the work of Kafka's cleaner and of its retention. */
final class MemoryTableTopic implements TableTopic {

  static final long TOMBSTONE_LIFE_MS = 60_000;

  static final ToIntFunction<String> MURMUR2 =
      key -> Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8)));

  private static final class Log {
    final TreeMap<Long, ConsumerRecord<byte[], byte[]>> records = new TreeMap<>();
    long start;
    long end;
    int epoch;
    final TreeMap<Integer, Long> epochStarts = new TreeMap<>();
  }

  private List<Log> logs = new ArrayList<>(List.of(new Log()));
  ToIntFunction<String> hash = String::hashCode;
  TimestampType stamps = TimestampType.LOG_APPEND_TIME;
  private int id;
  private boolean isDenied;

  /** Null unless a transaction is open. */
  private List<Long> stableEnds;

  int partitions() {
    return logs.size();
  }

  void addPartition() {
    logs.add(new Log());
  }

  void makeAgain() {
    logs = new ArrayList<>(List.of(new Log()));
    id++;
    stableEnds = null;
    isDenied = false;
  }

  /** Whether brokers say that there is no such topic. */
  void setDenied(boolean denied) {
    isDenied = denied;
  }

  void write(String key, String value, long stampMs) {
    int partition = key == null ? 0 : Math.floorMod(hash.applyAsInt(key), logs.size());
    Log log = logs.get(partition);
    var record =
        new ConsumerRecord<>(
            "t",
            partition,
            log.end,
            stampMs,
            stamps,
            0,
            0,
            bytes(key),
            bytes(value),
            new RecordHeaders(),
            Optional.of(log.epoch));
    log.records.put(log.end++, record);
  }

  /** While some producer's transaction is open, readers get nothing that others write. */
  void setTransactionOpen(boolean isOpen) {
    stableEnds = isOpen ? askForEnds().join().offsets() : null;
  }

  void electLeaders() {
    logs.forEach(log -> log.epochStarts.put(++log.epoch, log.end));
  }

  /** Takes the last records of each partition, and leaves its leader epoch as it is. */
  void cutBack(int records) {
    for (Log log : logs) {
      log.end = Math.max(log.start, log.end - records);
      log.records.tailMap(log.end).clear();
      log.epochStarts.replaceAll((epoch, start) -> Math.min(start, log.end));
    }
  }

  /** As a {@code LogEndsProbe} would. The quorum still gives the epoch of a dead leader. */
  List<LogEnd> logEnds(boolean leadersAnswer) {
    List<LogEnd> ends = new ArrayList<>();
    for (int partition = 0; partition < logs.size(); partition++) {
      Log log = logs.get(partition);
      ends.add(new LogEnd("id" + id, partition, log.epoch, LogEnd.UNKNOWN));
      if (leadersAnswer) {
        ends.add(new LogEnd("id" + id, partition, log.epoch, log.end));
      }
    }
    return ends;
  }

  private static byte[] bytes(String text) {
    return text == null ? null : text.replace('\'', '"').getBytes(UTF_8);
  }

  void compact(long nowMs) {
    for (Log log : logs) {
      Set<ByteBuffer> later = new HashSet<>();
      log.records
          .descendingMap()
          .values()
          .removeIf(
              record ->
                  !later.add(ByteBuffer.wrap(record.key()))
                      || (record.value() == null
                          && nowMs - record.timestamp() > TOMBSTONE_LIFE_MS));
    }
  }

  void trim(long beforeMs) {
    IntStream.range(0, logs.size()).forEach(partition -> trim(partition, beforeMs));
  }

  void trim(int partition, long beforeMs) {
    Log log = logs.get(partition);
    while (!log.records.isEmpty() && log.records.firstEntry().getValue().timestamp() < beforeMs) {
      log.start = log.records.pollFirstEntry().getKey() + 1;
    }
  }

  @Override
  public CompletableFuture<TopicEnds> askForEnds() {
    List<Long> ends = logs.stream().map(log -> log.end).toList();
    List<Node> leaders = logs.stream().map(any -> Node.noNode()).toList();
    return isDenied
        ? CompletableFuture.failedFuture(new UnknownTopicOrPartitionException())
        : CompletableFuture.completedFuture(
            new TopicEnds(
                "id" + id,
                leaders,
                logs.stream().map(log -> log.epoch).toList(),
                stableEnds == null ? ends : stableEnds,
                ends));
  }

  @Override
  public CompletableFuture<Long> askForEpochEnd(TopicEnds ends, int partition, int epoch) {
    return CompletableFuture.completedFuture(
        logs.get(partition).epochStarts.higherEntry(epoch).getValue());
  }

  @Override
  public Records open(List<Node> leaders, long[] from) {
    return new Reading(List.copyOf(logs), from.clone());
  }

  @Override
  public long tombstoneLifeMs() {
    return TOMBSTONE_LIFE_MS;
  }

  @Override
  public void close() {}

  private static final class Reading implements Records {
    private final List<Log> logs;
    private final long[] positions;
    private boolean hasMetDeletion;

    Reading(List<Log> logs, long[] positions) {
      this.logs = logs;
      this.positions = positions;
    }

    @Override
    public Optional<ConsumerRecord<byte[], byte[]>> peek(List<Long> ends) {
      ConsumerRecord<byte[], byte[]> oldest = null;
      for (int p = 0; p < Math.min(logs.size(), positions.length); p++) {
        var head = logs.get(p).records.ceilingEntry(positions[p]);
        positions[p] = head == null ? Math.max(positions[p], logs.get(p).end) : head.getKey();
        if (head != null
            && positions[p] < ends.get(p)
            && (oldest == null || head.getValue().timestamp() < oldest.timestamp())) {
          oldest = head.getValue();
        }
      }
      return Optional.ofNullable(oldest);
    }

    @Override
    public void remove(ConsumerRecord<byte[], byte[]> record) {
      positions[record.partition()] = record.offset() + 1;
    }

    @Override
    public long position(int partition) {
      return positions[partition];
    }

    @Override
    public boolean mayHaveHadRecord(int partition, long from, long to, long end) {
      hasMetDeletion |= from < to && from < logs.get(partition).start;
      return from < to;
    }

    @Override
    public boolean hasMetDeletion() {
      return hasMetDeletion;
    }

    @Override
    public boolean isTrimmed(int partition) {
      return logs.get(partition).start > 0;
    }

    @Override
    public void close() {}
  }
}
