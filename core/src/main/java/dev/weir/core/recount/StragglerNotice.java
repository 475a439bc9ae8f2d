package dev.weir.core.recount;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Optional;

/**
 * Tells gateways of stragglers that a recount met. Its own records cannot always do that: a pane
 * has none, and neither has a window that was recounted before.
 *
 * @param boundaryMs the start of the window that was being recounted
 * @param offsets how many lie between the previous result's end and that start
 */
public record StragglerNotice(long boundaryMs, long offsets) {

  /** It shares a partition with {@link InputLoss}, whose versions must stay below this. */
  private static final int VERSION = 100;

  public byte[] toBytes() {
    return new WireWriter().number(VERSION).number(boundaryMs).number(offsets).seal();
  }

  public static Optional<StragglerNotice> parse(byte[] bytes) {
    return WireReader.parse(
        bytes, in -> in.number() == VERSION ? new StragglerNotice(in.number(), in.number()) : null);
  }
}
