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
 * @param isAnswered whether the window before has been read again since
 */
public record StragglerNotice(long boundaryMs, long offsets, boolean isAnswered) {

  /** It shares a partition with {@link InputLoss}, whose versions must stay below this. */
  private static final int VERSION = 100;

  /** One of stragglers that have just been found. */
  public StragglerNotice(long boundaryMs, long offsets) {
    this(boundaryMs, offsets, false);
  }

  public StragglerNotice answered() {
    return new StragglerNotice(boundaryMs, offsets, true);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(boundaryMs).number(offsets);
    return (isAnswered ? out.flag(true) : out).seal();
  }

  public static Optional<StragglerNotice> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static StragglerNotice read(WireReader in) {
    return new StragglerNotice(
        in.number(), in.number(), in.remaining() > Integer.BYTES && in.flag());
  }
}
