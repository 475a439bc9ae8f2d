package dev.weir.core.compose;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What a composer has published. It is written in the same transaction as the windows, and since
 * they are published in the order in which they close, one time identifies them all.
 *
 * @param closedMs every window that closes by this time is published
 * @param lateQueries those whose window that closed at that time was marked late, for replay
 */
public record ComposerLedger(long closedMs, List<String> lateQueries) {

  private static final int VERSION = 1;

  public boolean marksLate(ComposedWindow window) {
    return lateQueries.contains(window.query());
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(closedMs);
    return out.list(lateQueries, (name, to) -> to.text(name)).seal();
  }

  public static Optional<ComposerLedger> parse(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in ->
            in.number() == VERSION
                ? in.last(new ComposerLedger(in.number(), in.list(WireReader::text)))
                : null);
  }
}
