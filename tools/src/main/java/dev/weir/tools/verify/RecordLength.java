package dev.weir.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** The contract's limit on a record, whose length is worked out from what a consumer shows. */
final class RecordLength {

  private static final int LONGEST_BYTES = 16 << 20;

  /**
   * The attributes, and the distances in time and offset from the batch's start. A consumer does
   * not show those, so a record that is far into its batch is taken for a few bytes shorter than it
   * is.
   */
  private static final int PREFIX_BYTES = 3;

  private RecordLength() {}

  static boolean isOverLimit(ConsumerRecord<byte[], byte[]> record) {
    long bytes = PREFIX_BYTES + withLength(record.key()) + withLength(record.value());
    int headers = 0;
    for (Header header : record.headers()) {
      bytes += withLength(header.key().getBytes(UTF_8)) + withLength(header.value());
      headers++;
    }
    return bytes + varintBytes(headers) > LONGEST_BYTES;
  }

  private static long withLength(byte[] bytes) {
    return bytes == null ? 1 : (long) varintBytes(bytes.length) + bytes.length;
  }

  /** Seven bits go in each byte, and one bit in all is for the sign. */
  private static int varintBytes(int count) {
    return (Integer.SIZE - Integer.numberOfLeadingZeros(count)) / 7 + 1;
  }
}
