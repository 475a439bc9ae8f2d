package dev.weir.engine.loss;

import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Holds a node's results back while a doubt is only likely. Silent replicas may be frozen or dead,
 * and readers can reach them again before the watch does. Nothing waits until a merger is about to
 * give an upper bound for that time. Results then wait for the watch, and are flagged if it takes
 * too long. For any thread.
 */
public final class ResultHold {
  private final Duration patience;
  private final LongSupplier nanoClock;

  private InputGaps gaps = InputGaps.ALL_IN_DOUBT;
  private Optional<InputDoubt> likely = Optional.empty();
  private OptionalLong heldSinceNs = OptionalLong.empty();

  ResultHold(Duration patience, LongSupplier nanoClock) {
    this.patience = patience;
    this.nanoClock = nanoClock;
  }

  synchronized void update(InputGaps known, Optional<InputDoubt> onlyLikely) {
    gaps = known;
    likely = onlyLikely;
    if (likely.isEmpty()) {
      heldSinceNs = OptionalLong.empty();
    }
  }

  /** What a draft must allow for. Empty while results are held. */
  public synchronized Optional<InputGaps> gaps() {
    if (heldSinceNs.isEmpty()) {
      return Optional.of(gaps);
    }
    return nanoClock.getAsLong() - heldSinceNs.getAsLong() < patience.toNanos()
        ? Optional.empty()
        : likely.map(doubt -> gaps.plus(new InputGaps(Set.of(), List.of(doubt))));
  }

  /**
   * Whether a window's result may be committed with an upper bound. If not, it must be drafted
   * again, and a doubt that is only likely begins the hold.
   */
  public synchronized boolean admitsBound(long startMs, long endMs) {
    if (gaps.isInDoubt(startMs, endMs)) {
      return false;
    }
    boolean awaitsLook = likely.filter(doubt -> doubt.touches(startMs, endMs)).isPresent();
    if (awaitsLook && heldSinceNs.isEmpty()) {
      heldSinceNs = OptionalLong.of(nanoClock.getAsLong());
    }
    return !awaitsLook;
  }
}
