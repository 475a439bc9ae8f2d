package dev.weir.core.loss;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Optional;

/**
 * Proof that the input's log has lost its tail: it no longer has offsets that it was seen to have.
 * Whatever it acknowledged after that is gone too, though nobody saw it.
 *
 * @param fromMs no lost event is older
 * @param seenMs when a lost offset was seen
 * @param toMs by when the log had been cut back
 */
public record InputLoss(long fromMs, long seenMs, long toMs) {

  private static final int VERSION = 1;

  /**
   * Whether a window may have had any of the lost events. A result's own offsets show whether it
   * did, if it ended before the loss was seen.
   */
  public boolean touches(long startMs, long endMs, boolean hasKnownOffsets) {
    return startMs <= toMs && endMs > (hasKnownOffsets ? seenMs : fromMs);
  }

  /** One that touches all that either does. */
  public InputLoss with(InputLoss other) {
    return new InputLoss(
        Math.min(fromMs, other.fromMs), Math.min(seenMs, other.seenMs), Math.max(toMs, other.toMs));
  }

  public byte[] toBytes() {
    return new WireWriter().number(VERSION).number(fromMs).number(seenMs).number(toMs).seal();
  }

  public static Optional<InputLoss> parse(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in -> in.number() == VERSION ? new InputLoss(in.number(), in.number(), in.number()) : null);
  }
}
