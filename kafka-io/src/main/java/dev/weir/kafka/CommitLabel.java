package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * The record header that says which transaction a record is part of. Kafka keeps that in its
 * transaction log, which a power cut can take.
 *
 * @param writer a hash of the transactional id
 * @param commit the same on all records of one transaction, and on no others
 */
public record CommitLabel(long writer, long commit) {
  private static final String NAME = "weir.commit";
  private static final String COPY = "weir.copy";
  private static final int BYTES = 2 * Long.BYTES;

  public static long writerOf(String transactionalId) {
    return UUID.nameUUIDFromBytes(transactionalId.getBytes(UTF_8)).getMostSignificantBits();
  }

  public static Optional<CommitLabel> of(ConsumerRecord<byte[], byte[]> record) {
    return Optional.ofNullable(record.headers().lastHeader(NAME))
        .map(Header::value)
        .filter(value -> value.length == BYTES)
        .map(ByteBuffer::wrap)
        .map(value -> new CommitLabel(value.getLong(), value.getLong()));
  }

  /** A record for the same partition, which stays part of the original's transaction. */
  public static ProducerRecord<byte[], byte[]> copyOf(ConsumerRecord<byte[], byte[]> record) {
    var copy =
        new ProducerRecord<>(
            record.topic(), record.partition(), record.key(), record.value(), record.headers());
    copy.headers().add(COPY, new byte[0]);
    return copy;
  }

  public static boolean isCopy(ConsumerRecord<byte[], byte[]> record) {
    return record.headers().lastHeader(COPY) != null;
  }

  /** The record with this label, unless it has one. */
  ProducerRecord<byte[], byte[]> on(ProducerRecord<byte[], byte[]> record) {
    if (record.headers().lastHeader(NAME) != null) {
      return record;
    }
    var labelled =
        new ProducerRecord<>(
            record.topic(),
            record.partition(),
            record.timestamp(),
            record.key(),
            record.value(),
            record.headers());
    labelled.headers().add(header());
    return labelled;
  }

  /** What a producer would add to each record of its open transaction. */
  public static List<Header> headersOf(Producer<?, ?> producer) {
    return producer instanceof LabellingProducer own ? List.of(own.label().header()) : List.of();
  }

  private Header header() {
    return new RecordHeader(
        NAME, ByteBuffer.allocate(BYTES).putLong(writer).putLong(commit).array());
  }
}
