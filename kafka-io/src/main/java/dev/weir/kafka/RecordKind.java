package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Locale;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * The records of the results topic that settle whether a result was late. Each has a header with a
 * number in decimal digits, and Weir writes the kind first, so that rows need not be parsed.
 */
public enum RecordKind {
  /** Ends a shard's result. If it is not marked late, the header has its deadline. */
  WINDOW("weir.due"),

  /**
   * Says that everything before the offset in its header has been readable. Its transaction is
   * always aborted, so that consumers of committed records never see it.
   */
  RECEIPT("weir.readable.before"),

  /** A late mark. The header has the offset of the {@code window} record that it marks. */
  LATE("weir.marks");

  private final String header;

  @SuppressWarnings("ImmutableEnumChecker") // It is never written to.
  private final byte[] prefix = ("{\"kind\":\"" + text() + '"').getBytes(US_ASCII);

  RecordKind(String header) {
    this.header = header;
  }

  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String header() {
    return header;
  }

  public boolean isOf(byte[] value) {
    return value != null
        && value.length >= prefix.length
        && Arrays.equals(value, 0, prefix.length, prefix, 0, prefix.length);
  }

  /** The number in a record's header, if the record is of this kind and has one. */
  public OptionalLong numberIn(ConsumerRecord<byte[], byte[]> record) {
    return isOf(record.value()) ? numberIn(record.headers(), header) : OptionalLong.empty();
  }

  static OptionalLong numberIn(Iterable<Header> headers, String name) {
    for (Header each : headers) {
      if (each.key().equals(name) && each.value() != null) {
        String digits = new String(each.value(), US_ASCII);
        if (digits.matches("\\d{1,18}")) {
          return OptionalLong.of(Long.parseLong(digits));
        }
      }
    }
    return OptionalLong.empty();
  }

  /** Adds this kind's header to a record, and returns that record. */
  public ProducerRecord<byte[], byte[]> mark(ProducerRecord<byte[], byte[]> record, long number) {
    record.headers().add(header, Long.toString(number).getBytes(US_ASCII));
    return record;
  }
}
