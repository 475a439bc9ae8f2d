package dev.weir.engine.table;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.probe.TopicEnds;
import dev.weir.query.table.TableStep.LastRecord;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Finds whether a table's topic still has what was copied of it. After a power cut, a restore or an
 * unclean election, other records may have taken the last offsets, and its ends then show nothing.
 *
 * <p>It reads each partition's last copied record again, since a restored broker may use a leader
 * epoch's number twice. If compaction or retention has taken that record, the leader says whether
 * its epoch still reaches that far. It never waits. One thread owns an instance.
 */
final class TailCheck {

  /** No broker is stopped, restored and started again between two looks that are so close. */
  static final long UNBROKEN_WITHIN_MS = 3000;

  enum Verdict {
    PENDING,
    KEPT,
    CUT_BACK
  }

  private final TableTopic topic;
  private final TopicEnds ends;
  private final List<Long> copied;
  private final TableTopic.Records records;

  // By partition.
  private final Map<Integer, LastRecord> unmet = new HashMap<>();
  private final Map<Integer, CompletableFuture<Long>> epochEnds = new HashMap<>();

  /** The ends must be those of the same topic, and none may be before what was copied. */
  TailCheck(TableTopic topic, TopicEnds ends, long[] copied, Collection<LastRecord> last) {
    this.topic = topic;
    this.ends = ends;
    long[] from = Arrays.copyOf(copied, ends.offsets().size());
    this.copied = LongStream.of(from).boxed().toList();
    for (LastRecord each : last) {
      if (each.partition() < from.length) {
        unmet.put(each.partition(), each);
        from[each.partition()] = each.offset();
      }
    }
    records = topic.open(ends.leaders(), from);
  }

  static LastRecord traceOf(ConsumerRecord<byte[], byte[]> record) {
    long hash =
        Hashing.xxh3_64()
            .hashStream()
            .putLong(record.timestamp())
            .putByteArray(Objects.requireNonNullElse(record.key(), new byte[0]))
            .putByteArray(Objects.requireNonNullElse(record.value(), new byte[0]))
            .getAsLong();
    return new LastRecord(
        record.partition(), record.offset(), record.leaderEpoch().orElse(-1), hash);
  }

  /** The caller closes them. Once the tail is known to be kept, they go on after the copy. */
  TableTopic.Records records() {
    return records;
  }

  /** Reads what has been fetched. */
  Verdict advance() {
    for (var next = records.peek(copied); next.isPresent(); next = records.peek(copied)) {
      var record = next.get();
      if (!traceOf(record).equals(unmet.remove(record.partition()))) {
        return Verdict.CUT_BACK;
      }
      records.remove(record);
    }
    for (int partition = 0; partition < copied.size(); partition++) {
      if (records.position(partition) < copied.get(partition)) {
        return Verdict.PENDING;
      }
    }
    List<Verdict> byEpochs = unmet.values().stream().map(this::askLeader).toList();
    if (byEpochs.contains(Verdict.CUT_BACK)) {
      return Verdict.CUT_BACK;
    }
    return byEpochs.contains(Verdict.PENDING) ? Verdict.PENDING : Verdict.KEPT;
  }

  private Verdict askLeader(LastRecord gone) {
    int current = ends.leaderEpochs().get(gone.partition());
    if (gone.leaderEpoch() > current) {
      return Verdict.CUT_BACK;
    } else if (gone.leaderEpoch() == current || gone.leaderEpoch() < 0) {
      return Verdict.KEPT;
    }
    var end =
        epochEnds.computeIfAbsent(
            gone.partition(),
            partition -> topic.askForEpochEnd(ends, partition, gone.leaderEpoch()));
    if (!end.isDone()) {
      return Verdict.PENDING;
    }
    return KafkaFutures.await(end) > gone.offset() ? Verdict.KEPT : Verdict.CUT_BACK;
  }
}
