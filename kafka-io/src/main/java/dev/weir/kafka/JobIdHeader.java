package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * The record header that says which job, in which version, a record belongs to. A topic's name does
 * not: a node may outlive its job, and write to the topics of the next one in that namespace.
 */
public final class JobIdHeader {

  public static final String NAME = "weir.job.id";

  private JobIdHeader() {}

  /** Adds the header to a record, and returns that record. */
  public static ProducerRecord<byte[], byte[]> mark(
      ProducerRecord<byte[], byte[]> record, String jobId) {
    record.headers().add(NAME, jobId.getBytes(US_ASCII));
    return record;
  }

  public static Optional<String> of(ConsumerRecord<byte[], byte[]> record) {
    return Optional.ofNullable(record.headers().lastHeader(NAME))
        .map(Header::value)
        .map(id -> new String(id, US_ASCII));
  }

  /** False for a record without the header, since older builds write none. */
  public static boolean isForeign(ConsumerRecord<byte[], byte[]> record, String jobId) {
    return !of(record).orElse(jobId).equals(jobId);
  }
}
