package dev.weir.cli.export;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  private static final Pattern LOSS = Pattern.compile("([0-9]{1,9})(?:@.*)?");
  private static final Pattern LAST_ROW = Pattern.compile("[0-9]*@([0-9]{1,18})");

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
    return new SourcePosition(saved.offset(), (int) numberIn(saved, LOSS));
  }

  /** The offset of the last row that had been written when this was saved, or -1. */
  static long lastRowOf(OffsetAndMetadata saved) {
    return numberIn(saved, LAST_ROW);
  }

  private static long numberIn(OffsetAndMetadata saved, Pattern place) {
    Matcher number = place.matcher(saved.metadata());
    return number.matches() ? Long.parseLong(number.group(1)) : -1;
  }

  /** Its metadata is as in "5@123": the rows since a loss, and the last row. Both are optional. */
  OffsetAndMetadata toGroupOffset(long lastRow) {
    String loss = rowsSinceLoss == NO_LOSS ? "" : Integer.toString(rowsSinceLoss);
    return new OffsetAndMetadata(offset, lastRow < 0 ? loss : loss + "@" + lastRow);
  }

  boolean followsLoss() {
    return rowsSinceLoss != NO_LOSS;
  }

  SourcePosition at(long other) {
    return new SourcePosition(other, rowsSinceLoss);
  }

  SourcePosition orLater(SourcePosition other) {
    return other.offset > offset ? other : this;
  }
}
