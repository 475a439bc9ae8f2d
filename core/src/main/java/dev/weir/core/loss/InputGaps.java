package dev.weir.core.loss;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the input has lost events, and where it may have and nobody has accepted that. */
public record InputGaps(Set<InputLoss> losses, List<InputDoubt> doubts) {

  public static final InputGaps NONE = new InputGaps(Set.of(), List.of());
  public static final InputGaps ALL_IN_DOUBT =
      new InputGaps(Set.of(), List.of(new InputDoubt(0, Long.MAX_VALUE)));

  /** Whether a window that has no result yet may have had any of the lost events. */
  public boolean isLost(long startMs, long endMs) {
    return losses.stream().anyMatch(loss -> loss.touches(startMs, endMs, false));
  }

  /** Whether a published window's recount must wait. No acceptance can help one that is lost. */
  public boolean awaitsAcceptance(long startMs, long endMs) {
    return isInDoubt(startMs, endMs) && !isLostOfPublished(startMs, endMs);
  }

  /** Whether a published window's input is lost or in doubt. */
  public boolean spoils(long startMs, long endMs) {
    return isInDoubt(startMs, endMs) || isLostOfPublished(startMs, endMs);
  }

  /** Whether a published window may have had lost events that its own offsets do not show. */
  public boolean isLostOfPublished(long startMs, long endMs) {
    return losses.stream().anyMatch(loss -> loss.touches(startMs, endMs, true));
  }

  public boolean isInDoubt(long startMs, long endMs) {
    return doubts.stream().anyMatch(doubt -> doubt.touches(startMs, endMs));
  }

  /** With all lost up to a time, as when a topic is created again. The time may be negative. */
  public InputGaps lostUntil(long timeMs) {
    return timeMs < 0 ? this : plus(new InputGaps(Set.of(new InputLoss(0, 0, timeMs)), List.of()));
  }

  /** With those of another source. */
  public InputGaps plus(InputGaps other) {
    return new InputGaps(
        Stream.concat(losses.stream(), other.losses.stream()).collect(Collectors.toSet()),
        Stream.concat(doubts.stream(), other.doubts.stream())
            .distinct()
            .sorted(Comparator.comparingLong(InputDoubt::fromMs))
            .toList());
  }
}
