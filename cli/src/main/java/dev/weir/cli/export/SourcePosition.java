package dev.weir.cli.export;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Where an export goes on in one partition.
 *
 * @param offset the first that is not yet copied
 * @param rowsSinceLoss how many rows have come since a loss, if no window has ended since
 */
record SourcePosition(long offset, int rowsSinceLoss) {
  static final int NO_LOSS = -1;
  static final SourcePosition START = new SourcePosition(0, NO_LOSS);

  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** A header is pairs of a key and an offset. A loss is one more, with the key's complement. */
  static byte[] toHeader(Map<Long, SourcePosition> byKey) {
    long losses = byKey.values().stream().filter(at -> at.rowsSinceLoss != NO_LOSS).count();
    ByteBuffer out = ByteBuffer.allocate((byKey.size() + (int) losses) * ENTRY_BYTES);
    byKey.forEach(
        (key, at) -> {
          out.putLong(key).putLong(at.offset);
          if (at.rowsSinceLoss != NO_LOSS) {
            out.putLong(~key).putLong(at.rowsSinceLoss);
          }
        });
    return out.array();
  }

  /** What a header says of each of the sources with these keys, if anything. */
  static <S> Map<S, SourcePosition> inHeader(byte[] header, Map<S, Long> keys) {
    Map<Long, Long> entries = new HashMap<>();
    for (var in = ByteBuffer.wrap(header); in.remaining() >= ENTRY_BYTES; ) {
      entries.put(in.getLong(), in.getLong());
    }
    Map<S, SourcePosition> positions = new HashMap<>();
    keys.forEach(
        (source, key) -> {
          if (entries.containsKey(key)) {
            int rows = entries.getOrDefault(~key, (long) NO_LOSS).intValue();
            positions.put(source, new SourcePosition(entries.get(key), rows));
          }
        });
    return positions;
  }

  static SourcePosition of(OffsetAndMetadata saved) {
    boolean hasLoss = saved.metadata().matches("[0-9]{1,9}");
    return new SourcePosition(
        saved.offset(), hasLoss ? Integer.parseInt(saved.metadata()) : NO_LOSS);
  }

  OffsetAndMetadata toGroupOffset() {
    return new OffsetAndMetadata(
        offset, rowsSinceLoss == NO_LOSS ? "" : Integer.toString(rowsSinceLoss));
  }

  SourcePosition at(long other) {
    return new SourcePosition(other, rowsSinceLoss);
  }

  SourcePosition orLater(SourcePosition other) {
    return other.offset > offset ? other : this;
  }
}
