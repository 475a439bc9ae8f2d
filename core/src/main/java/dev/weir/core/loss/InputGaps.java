package dev.weir.core.loss;

import java.util.List;
import java.util.Set;

/** Where the input has lost events, and where it may have and nobody has accepted that. */
public record InputGaps(Set<InputLoss> losses, List<InputDoubt> doubts) {

  public static final InputGaps NONE = new InputGaps(Set.of(), List.of());

  /** Whether a window that has no result yet may have had any of the lost events. */
  public boolean isLost(long startMs, long endMs) {
    return losses.stream().anyMatch(loss -> loss.touches(startMs, endMs, false));
  }

  /** Whether a published window's recount must wait. No acceptance can help one that is lost. */
  public boolean awaitsAcceptance(long startMs, long endMs) {
    return isInDoubt(startMs, endMs)
        && losses.stream().noneMatch(loss -> loss.touches(startMs, endMs, true));
  }

  public boolean isInDoubt(long startMs, long endMs) {
    return doubts.stream().anyMatch(doubt -> doubt.touches(startMs, endMs));
  }
}
