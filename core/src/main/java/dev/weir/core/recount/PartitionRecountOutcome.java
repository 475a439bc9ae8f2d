package dev.weir.core.recount;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Optional;

/**
 * From a reader to the coordinator: a partition's partials are all saved, or cannot be had.
 *
 * @param spanId marks those partials
 */
public record PartitionRecountOutcome(
    long requestId, int partition, long spanId, Optional<UnrecountableReason> obstacle) {

  private static final int VERSION = 1;

  public byte[] toBytes() {
    WireWriter out =
        new WireWriter().number(VERSION).word(requestId).number(partition).word(spanId);
    return out.text(obstacle.map(UnrecountableReason::name).orElse(null)).seal();
  }

  public static Optional<PartitionRecountOutcome> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static PartitionRecountOutcome read(WireReader in) {
    return new PartitionRecountOutcome(
        in.word(),
        in.integer(),
        in.word(),
        Optional.ofNullable(in.text()).map(UnrecountableReason::valueOf));
  }
}
