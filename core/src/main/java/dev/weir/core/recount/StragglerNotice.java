package dev.weir.core.recount;

import dev.weir.core.loss.InputLoss;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Optional;

/**
 * Tells gateways of stragglers that a recount met. Its own records cannot always do that: a pane
 * has none, and neither has a window that was recounted before. Events whose schema came late leave
 * a window short in the same way, and each time that happens counts as one more straggler.
 *
 * @param boundaryMs the start of the window that was being recounted
 * @param offsets how many lie between the previous result's end and that start, with {@code
 *     lateSchemas}
 * @param isAnswered whether the window before has been read again since
 * @param isCorrected whether the composed windows that hold it have been composed again too
 * @param lateSchemas how often a schema has come that the window before had been read without
 * @param writtenTo identifies the topics that got those readings; empty if that is not known
 * @param isMisread whether one of those schemas had a reused id, so that the window's values may
 *     also be too high
 */
public record StragglerNotice(
    long boundaryMs,
    long offsets,
    boolean isAnswered,
    boolean isCorrected,
    long lateSchemas,
    String writtenTo,
    boolean isMisread) {

  /** It shares a partition with {@link InputLoss}, whose versions must stay below this. */
  private static final int VERSION = 100;

  /** One of stragglers that have just been found. */
  public StragglerNotice(long boundaryMs, long offsets) {
    this(boundaryMs, offsets, false, false, 0, "", false);
  }

  /** The same, unanswered, once so many offsets have been found before the boundary. */
  public StragglerNotice found(long stragglers) {
    long most = Math.max(offsets, stragglers + lateSchemas);
    return new StragglerNotice(boundaryMs, most, false, false, lateSchemas, "", isMisread);
  }

  public StragglerNotice withLateSchema(boolean isOfReusedId) {
    return new StragglerNotice(
        boundaryMs, offsets + 1, false, false, lateSchemas + 1, "", isMisread || isOfReusedId);
  }

  /** Whether it tells of more than late schemas. */
  public boolean hasStragglers() {
    return offsets > lateSchemas;
  }

  /**
   * What it still calls for in the topics with this identity. Its marks do not hold for others,
   * since an export may never have seen what was written there.
   */
  public StragglerNotice owedTo(String topics) {
    return writtenTo.equals(topics)
        ? this
        : new StragglerNotice(boundaryMs, offsets, false, false, lateSchemas, topics, isMisread);
  }

  public StragglerNotice answered() {
    return new StragglerNotice(
        boundaryMs, offsets, true, isCorrected, lateSchemas, writtenTo, isMisread);
  }

  public StragglerNotice corrected() {
    return new StragglerNotice(
        boundaryMs, offsets, isAnswered, true, lateSchemas, writtenTo, isMisread);
  }

  /** Of its record, which replaces any earlier notice of the same boundary. */
  public String key() {
    return "stragglers " + boundaryMs;
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(boundaryMs).number(offsets);
    out.flag(isAnswered).flag(isCorrected);
    if (isMisread) {
      return out.number(lateSchemas).text(writtenTo).flag(true).seal();
    } else if (!writtenTo.isEmpty()) {
      return out.number(lateSchemas).text(writtenTo).seal();
    }
    return (lateSchemas > 0 ? out.number(lateSchemas) : out).seal();
  }

  public static Optional<StragglerNotice> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static StragglerNotice read(WireReader in) {
    return new StragglerNotice(
        in.number(),
        in.number(),
        flagIfAny(in),
        flagIfAny(in),
        hasMore(in) ? in.number() : 0,
        hasMore(in) ? in.text() : "",
        flagIfAny(in));
  }

  private static boolean flagIfAny(WireReader in) {
    return hasMore(in) && in.flag();
  }

  private static boolean hasMore(WireReader in) {
    return in.remaining() > Integer.BYTES;
  }
}
