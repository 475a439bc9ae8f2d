package dev.weir.core.sample;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What a partial says of lost or withdrawn input. All else in a partial can be made again, so the
 * partials' log is allowed to lose records. This cannot, so a reader first saves it beside each
 * shard's decisions. See journal/decisions/two-replicas-for-partials.md.
 *
 * @param spans only those that show a loss or void the window
 */
public record LossNote(long partialId, long windowMs, List<OffsetSpan> spans) {

  private static final int VERSION = 1;

  /** Empty for a partial that reports no loss. */
  public static Optional<LossNote> of(Partial.Header partial) {
    List<OffsetSpan> spans = partial.spans().stream().filter(OffsetSpan::reportsLoss).toList();
    return spans.isEmpty()
        ? Optional.empty()
        : Optional.of(new LossNote(partial.id(), partial.windowMs(), spans));
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).word(partialId).number(windowMs);
    return out.list(spans, OffsetSpan::write).seal();
  }

  public static Optional<LossNote> parse(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in ->
            in.number() == VERSION
                ? in.last(new LossNote(in.word(), in.number(), in.list(OffsetSpan::read)))
                : null);
  }
}
