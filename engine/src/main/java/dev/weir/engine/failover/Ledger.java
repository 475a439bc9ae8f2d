package dev.weir.engine.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.ThreadProgress;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partition in which a {@link FencedWriter} records its claims and its <i>state</i>: what it
 * has published. Each state is committed together with the output that it describes.
 *
 * <p>A ledger is only an index. Its topic may be deleted, damaged or cut back, and anybody may
 * write to it. So nothing that is read here is an error: junk, a tombstone or another job's record
 * is passed over, and leaves the last state <i>in doubt</i>. The writer then recovers it from the
 * copies that it keeps beside its output. One thread owns an instance.
 *
 * @param <T> the state
 */
public final class Ledger<T> {

  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

  /** As {@link dev.weir.kafka.TopicNames#keyInLedger} adds it. */
  private static final Pattern VERSION = Pattern.compile("\\.\\d+$");

  /**
   * The records of one kind of writer.
   *
   * @param progress never falls from one state to the next
   */
  public record Kind<T>(
      String claimKey,
      String stateKey,
      Function<byte[], Optional<T>> parser,
      ToLongFunction<T> progress) {}

  /** Finds the copy of a state in a record of another topic. */
  public interface CopyFinder {
    Optional<byte[]> in(ConsumerRecord<byte[], byte[]> record);

    static CopyFinder ofHeader(String name) {
      return record -> Optional.ofNullable(record.headers().lastHeader(name)).map(Header::value);
    }

    static CopyFinder ofKey(byte[] key) {
      return record ->
          Optional.ofNullable(record.value()).filter(any -> Arrays.equals(record.key(), key));
    }
  }

  private final Kind<T> kind;
  private final TopicPartition partition;
  private final String jobId;
  private final Predicate<ConsumerRecord<byte[], byte[]>> isForeign;

  private Optional<T> last = Optional.empty();
  private long furthestOffset = -1;
  private boolean wasCutBack;
  private long lastOffset = -1;
  private boolean inDoubt = true;

  /** It writes the {@code jobId} on each record, and passes over those that are foreign. */
  public Ledger(
      Kind<T> kind,
      TopicPartition partition,
      String jobId,
      Predicate<ConsumerRecord<byte[], byte[]>> isForeign) {
    this.kind = kind;
    this.partition = partition;
    this.jobId = jobId;
    this.isForeign = isForeign;
  }

  public TopicPartition partition() {
    return partition;
  }

  public ProducerRecord<byte[], byte[]> claimRecord(byte[] claimant) {
    return record(kind.claimKey, claimant);
  }

  public ProducerRecord<byte[], byte[]> stateRecord(byte[] state) {
    return record(kind.stateKey, state);
  }

  /** Any other record that its writer keeps here. */
  public ProducerRecord<byte[], byte[]> record(String key, byte[] value) {
    return recordIn(partition, key.getBytes(UTF_8), value);
  }

  /** A record of the same job for another of the writer's partitions. */
  public ProducerRecord<byte[], byte[]> recordIn(TopicPartition other, byte[] key, byte[] value) {
    return JobIdHeader.mark(
        new ProducerRecord<>(other.topic(), other.partition(), key, value), jobId);
  }

  public boolean isOwn(ConsumerRecord<byte[], byte[]> record) {
    return record.value() != null && !isForeign.test(record);
  }

  /** Whether a record is this job's, has a value, and has the given key. */
  public boolean isOwn(ConsumerRecord<byte[], byte[]> record, String key) {
    return isKeyed(record, key) && isOwn(record);
  }

  public boolean isClaim(ConsumerRecord<byte[], byte[]> record) {
    return isOwn(record, kind.claimKey);
  }

  /**
   * Whether a record is of another version of the job that shares the topic. It has a key of its
   * own, so it says nothing of this state, and cannot have replaced it.
   */
  public boolean isOfOtherVersion(ConsumerRecord<byte[], byte[]> record) {
    String key = record.key() == null ? "" : new String(record.key(), UTF_8);
    return Stream.of(kind.claimKey, kind.stateKey)
        .anyMatch(own -> !key.equals(own) && withoutVersion(key).equals(withoutVersion(own)));
  }

  private static String withoutVersion(String key) {
    return VERSION.matcher(key).replaceFirst("");
  }

  private static boolean isKeyed(ConsumerRecord<byte[], byte[]> record, String key) {
    return Arrays.equals(record.key(), key.getBytes(UTF_8));
  }

  /**
   * A sink for a reader of this ledger and its <i>feeds</i>: the partitions from which its writer
   * makes the output. The writer steps its readers on its own thread, since it must know how far it
   * has read before it acts.
   *
   * @param onOther gets any record of the ledger that is no new state
   */
  public RecordSink sink(
      Consumer<T> onState,
      Consumer<ConsumerRecord<byte[], byte[]>> onOther,
      Consumer<ConsumerRecord<byte[], byte[]>> onFeed,
      LongConsumer onDamageInFeed) {
    return RecordSink.of(
            record -> {
              if (partition.equals(TopicReader.partitionOf(record))) {
                hear(record).ifPresentOrElse(onState, () -> onOther.accept(record));
              } else {
                onFeed.accept(record);
              }
            })
        .withTombstones()
        .whenPassedOver(
            (damaged, offset) -> {
              if (damaged.equals(partition)) {
                doubt();
              } else {
                onDamageInFeed.accept(offset);
              }
            });
  }

  /**
   * Takes the offset of the writer's new claim. If its reader is already past that, the topic was
   * replaced or cut back, and is read again.
   */
  public void expectClaimAt(long offset, TopicReader reader) {
    wasCutBack |= offset <= furthestOffset;
    furthestOffset = offset;
    if (reader.position(partition) > offset) {
      doubt();
      reader.readFrom(partition, 0);
    }
  }

  /**
   * Whether its writer may go on from what it remembers. If a claim has landed on an offset that
   * was read before, then only the ledger lost its tail, or else all of Kafka was restored. In that
   * case the windows that it remembers are no longer published.
   */
  public boolean mayBeContinued(BooleanSupplier isRestoreRuledOut) {
    wasCutBack = wasCutBack && !isRestoreRuledOut.getAsBoolean();
    return !wasCutBack;
  }

  /** Takes the partition's next committed record, and gives the new state if it is one. */
  public Optional<T> hear(ConsumerRecord<byte[], byte[]> record) {
    boolean isAnothers = isForeign.test(record);
    inDoubt |= record.offset() <= lastOffset || (isAnothers && !isOfOtherVersion(record));
    lastOffset = record.offset();
    furthestOffset = Math.max(furthestOffset, lastOffset);
    if (isAnothers || !isKeyed(record, kind.stateKey)) {
      return Optional.empty();
    }
    Optional<T> read =
        Optional.ofNullable(record.value()).flatMap(kind.parser).filter(this::isNoOlder);
    inDoubt = read.isEmpty();
    if (inDoubt) {
      LOG.warn("The record at offset {} of {} is no ledger, or an old one", lastOffset, partition);
    } else {
      last = read;
    }
    return read;
  }

  private boolean isNoOlder(T state) {
    return last.isEmpty()
        || kind.progress.applyAsLong(state) >= kind.progress.applyAsLong(last.get());
  }

  /** Tells it that a record could not be read, or that some have been lost. */
  public void doubt() {
    inDoubt = true;
  }

  /** Tells it that the output is gone, so that the next state may be an earlier one. */
  public void forget() {
    last = Optional.empty();
  }

  public Optional<T> last() {
    return last;
  }

  /** Whether there is any sign that more was published than {@link #last} says. */
  public boolean isInDoubt() {
    return inDoubt;
  }

  /**
   * The last few copies of the state at the end of another partition. Call it only after a claim,
   * when no earlier writer can commit any more.
   *
   * @param isNews whether a copy says more than is known. Only if one does will it wait for other
   *     writers' open transactions, so as to give only copies that are committed.
   */
  public List<T> copiesIn(PartitionTail tail, CopyFinder finder, Predicate<T> isNews) {
    List<T> perhapsAborted = copiesIn(tail, finder, IsolationLevel.READ_UNCOMMITTED);
    return perhapsAborted.stream().anyMatch(isNews)
        ? copiesIn(tail, finder, IsolationLevel.READ_COMMITTED)
        : perhapsAborted;
  }

  /** The copy of the state in a record of another topic, if it is this job's and has one. */
  public Optional<T> copyIn(ConsumerRecord<byte[], byte[]> record, CopyFinder finder) {
    return finder.in(record).flatMap(kind.parser).filter(any -> isOwn(record));
  }

  private List<T> copiesIn(PartitionTail tail, CopyFinder finder, IsolationLevel level) {
    List<T> found = new ArrayList<>();
    tail.read(
        level,
        record -> {
          ThreadProgress.note(); // Days of records may take minutes.
          copyIn(record, finder).ifPresent(found::add);
          return !found.isEmpty();
        });
    return found;
  }
}
