package dev.weir.lab.faults.judge;

import dev.weir.lab.faults.model.FaultKind;
import dev.weir.lab.faults.model.FaultTarget;
import java.util.Locale;

/**
 * A fault as it really happened.
 *
 * @param undoneMs when the harness ended it, for instance by starting a new process
 * @param backMs when its victim did its full share again, or {@link #NEVER}
 * @param evidence what shows that it fired, or why it did not
 */
public record InjectedFault(
    FaultKind fault,
    FaultTarget target,
    String victim,
    long startMs,
    long undoneMs,
    long backMs,
    boolean fired,
    String evidence) {

  public static final long NEVER = Long.MAX_VALUE;

  /** Whether it was in force at any time from a window's start to its deadline. */
  boolean touches(WindowOutcome window) {
    return startMs <= window.endMs() + FaultRunObservations.DEADLINE_MS
        && backMs >= window.startMs();
  }

  /** Whether it only writes records, and harms no host. */
  public boolean forges() {
    return fault == FaultKind.REPEATED_PARTIALS
        || fault == FaultKind.CORRUPT_PARTIALS
        || fault == FaultKind.REPEATED_BATCH;
  }

  public String toText() {
    long phaseMs = Math.floorMod(startMs + 8000, FaultRunObservations.WINDOW_MS) - 8000;
    return "%s of %s at %tT, close %+.2f s, for %.1f s; %s (%s)"
        .formatted(
            words(fault),
            (words(target) + " " + victim).strip(),
            startMs,
            phaseMs / 1e3,
            (undoneMs - startMs) / 1e3,
            backMs == NEVER ? "NEVER BACK" : "back in %.1f s".formatted((backMs - undoneMs) / 1e3),
            fired ? evidence : "DID NOT FIRE: " + evidence);
  }

  static String words(Enum<?> name) {
    return name.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
