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
 * @param isCorrected whether the composed windows that hold it have been composed again too
 */
public record StragglerNotice(
    long boundaryMs, long offsets, boolean isAnswered, boolean isCorrected) {

  /** It shares a partition with {@link InputLoss}, whose versions must stay below this. */
  private static final int VERSION = 100;

  /** One of stragglers that have just been found. */
  public StragglerNotice(long boundaryMs, long offsets) {
    this(boundaryMs, offsets, false, false);
  }

  public StragglerNotice answered() {
    return new StragglerNotice(boundaryMs, offsets, true, isCorrected);
  }

  public StragglerNotice corrected() {
    return new StragglerNotice(boundaryMs, offsets, isAnswered, true);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(boundaryMs).number(offsets);
    return out.flag(isAnswered).flag(isCorrected).seal();
  }

  public static Optional<StragglerNotice> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static StragglerNotice read(WireReader in) {
    return new StragglerNotice(in.number(), in.number(), flagIfAny(in), flagIfAny(in));
  }

  private static boolean flagIfAny(WireReader in) {
    return in.remaining() > Integer.BYTES && in.flag();
  }
}
