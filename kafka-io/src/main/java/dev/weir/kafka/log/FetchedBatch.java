package dev.weir.kafka.log;

import dev.weir.core.sample.EventBatch;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.RecordKind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** A Kafka record batch as it came off the wire, still compressed. */
public final class FetchedBatch implements EventBatch {

  private final DefaultRecordBatch header;
  private final ByteBuffer records;
  private final boolean visible;
  private final RecordIterator iterator;
  private final boolean needsBrokersStamp;

  FetchedBatch(
      DefaultRecordBatch header, ByteBuffer records, boolean visible, RecordIterator iterator) {
    this(header, records, visible, iterator, true);
  }

  private FetchedBatch(
      DefaultRecordBatch header,
      ByteBuffer records,
      boolean visible,
      RecordIterator iterator,
      boolean needsBrokersStamp) {
    this.header = header;
    this.records = records;
    this.visible = visible;
    this.iterator = iterator;
    this.needsBrokersStamp = needsBrokersStamp;
  }

  /** The same batch for windows by arrival, where it can be sound whoever stamped it. */
  public FetchedBatch untimed() {
    return new FetchedBatch(header, records, visible, iterator, false);
  }

  /**
   * Of some consecutive batches that were fetched as uncommitted, those that a committed reader is
   * sure to see: those in no transaction, and those whose commit marker is among them.
   */
  public static List<FetchedBatch> settled(List<FetchedBatch> batches) {
    Deque<FetchedBatch> settled = new ArrayDeque<>();
    Set<Long> committing = new HashSet<>();
    for (int i = batches.size() - 1; i >= 0; i--) {
      FetchedBatch batch = batches.get(i);
      if (batch.isAbortMarker()) {
        committing.remove(batch.producerId());
      } else if (batch.isMarker()) {
        committing.add(batch.producerId());
      }
      if (batch.isMarker() || !batch.isTransactional() || committing.contains(batch.producerId())) {
        settled.addFirst(batch);
      }
    }
    return List.copyOf(settled);
  }

  @Override
  public long baseOffset() {
    return header.baseOffset();
  }

  @Override
  public long nextOffset() {
    return header.nextOffset();
  }

  @Override
  public long timestampMs() {
    return header.maxTimestamp();
  }

  @Override
  public int events() {
    return visible ? header.countOrNull() : 0;
  }

  @Override
  public boolean isSound() {
    return (!needsBrokersStamp || header.timestampType() == TimestampType.LOG_APPEND_TIME)
        && (isMarker() || header.countOrNull() == nextOffset() - baseOffset());
  }

  /** A broker corrects the offsets in a batch that is compressed, and in no other. */
  @Override
  public boolean claimsFalseOffset() {
    if (header.isCompressed()) {
      return false;
    }
    try (var all = header.streamingIterator(BufferSupplier.NO_CACHING)) {
      return all.hasNext() && all.next().offset() != baseOffset();
    } catch (InvalidRecordException unreadable) {
      return false; // A search fails there, and so gives no offset at all.
    }
  }

  /** Only one batch of a {@link Fetcher} can be open at a time. */
  @Override
  public Events open() {
    return iterator.open(header, records.duplicate());
  }

  /** Whether it is the commit or abort marker of a transaction. */
  public boolean isMarker() {
    return header.isControlBatch();
  }

  public boolean isAbortMarker() {
    return isMarker()
        && header.countOrNull() > 0 // Compaction can leave a marker empty.
        && ControlRecordType.parse(header.iterator().next().key()) == ControlRecordType.ABORT;
  }

  @Override
  public int bytes() {
    return header.sizeInBytes();
  }

  /** Never 0. */
  public long checksum() {
    return header.checksum() + 1;
  }

  public boolean isTransactional() {
    return header.isTransactional();
  }

  /** The {@link JobVersionHeader} of its first record. */
  public int jobVersion() {
    try (var all = header.streamingIterator(BufferSupplier.NO_CACHING)) {
      return JobVersionHeader.of(List.of(all.next().headers()));
    }
  }

  /**
   * The number in the header of the record that is open, if that is of a kind and has one. Only
   * then is the batch read a second time.
   */
  public OptionalLong numberOf(Events at, RecordKind kind) {
    if (!kind.isOf(at.buffer(), at.valueStart(), at.valueLength())) {
      return OptionalLong.empty();
    }
    try (var all = header.streamingIterator(BufferSupplier.NO_CACHING)) {
      while (all.hasNext()) {
        var record = all.next();
        if (record.offset() == at.offset()) {
          return Arrays.stream(record.headers())
              .filter(each -> each.key().equals(kind.header()) && each.value() != null)
              .map(each -> new String(each.value(), StandardCharsets.US_ASCII))
              .filter(digits -> digits.matches("\\d{1,18}"))
              .mapToLong(Long::parseLong)
              .findFirst();
        }
      }
      return OptionalLong.empty();
    }
  }

  /** Its records as a consumer of committed ones would give them. They outlive the batch. */
  List<ConsumerRecord<byte[], byte[]>> records(TopicPartition in) {
    List<ConsumerRecord<byte[], byte[]>> all = new ArrayList<>();
    if (visible) {
      header.forEach(
          each ->
              all.add(
                  new ConsumerRecord<>(
                      in.topic(),
                      in.partition(),
                      each.offset(),
                      each.timestamp(),
                      header.timestampType(),
                      each.keySize(),
                      each.valueSize(),
                      Utils.toNullableArray(each.key()),
                      Utils.toNullableArray(each.value()),
                      copyOf(each.headers()),
                      Optional.of(leaderEpoch()))));
    }
    return all;
  }

  private static Headers copyOf(Header[] headers) {
    Headers copy = new RecordHeaders();
    List.of(headers).forEach(each -> copy.add(each.key(), each.value()));
    return copy;
  }

  public long producerId() {
    return header.producerId();
  }

  @Override
  public int leaderEpoch() {
    return header.partitionLeaderEpoch();
  }
}
