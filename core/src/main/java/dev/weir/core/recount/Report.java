package dev.weir.core.recount;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Optional;

/**
 * From a reader to the coordinator: a partition's partials are all saved, or cannot be had.
 *
 * @param spanId marks those partials
 */
public record Report(long requestId, int partition, long spanId, Optional<Obstacle> obstacle) {

  private static final int VERSION = 1;

  public byte[] toBytes() {
    Out out = new Out().number(VERSION).word(requestId).number(partition).word(spanId);
    return out.text(obstacle.map(Obstacle::name).orElse(null)).seal();
  }

  public static Optional<Report> parse(byte[] bytes) {
    return In.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static Report read(In in) {
    return new Report(
        in.word(), in.integer(), in.word(), Optional.ofNullable(in.text()).map(Obstacle::valueOf));
  }
}
