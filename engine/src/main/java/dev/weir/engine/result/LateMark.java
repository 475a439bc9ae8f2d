package dev.weir.engine.result;

import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.RecordKind;
import java.util.Optional;

/**
 * The record that follows a shard's unmarked result, if that was not readable by its deadline. It
 * changes no value.
 */
public record LateMark(
    String kind, String query, long windowStart, long windowEnd, int shard, boolean late)
    implements ResultRecord {

  public LateMark(String query, long windowStart, long windowEnd, int shard) {
    this(RecordKind.LATE.text(), query, windowStart, windowEnd, shard, true);
  }

  /** Empty for any other record. */
  public static Optional<LateMark> parse(byte[] record) {
    return Optional.ofNullable(record)
        .filter(RecordKind.LATE::isOf)
        .flatMap(json -> JsonRecords.parse(json, LateMark.class))
        .filter(mark -> mark.late && mark.query != null && mark.shard >= 0);
  }

  @Override
  public long startMs() {
    return windowStart;
  }

  @Override
  public long endMs() {
    return windowEnd;
  }

  public byte[] toBytes() {
    return JsonRecords.write(this);
  }
}
