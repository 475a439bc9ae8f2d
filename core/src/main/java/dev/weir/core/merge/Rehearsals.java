package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.PretendedSkipping;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the partials from which a merger makes throwaway drafts, to warm up the JIT. The first
 * draft takes several times as long as later ones, and so does the first that extrapolates, so it
 * gives one of each.
 *
 * <p>A long window has no time to spare, and its readers may skip only in their last partials. So
 * for those it also pretends that a reader skipped, once in each of a few windows. See
 * journal/experiments/reading/mergers-under-overload.md.
 */
final class Rehearsals {
  /** In turn. One series is thin, since code that was compiled without a branch is thrown away. */
  private static final int[] BLOCKS_PRETENDED = {12, 4, 12};

  /** A window of one partial, which may lack some offsets at the end of each partition. */
  record Window(Partial partial, int unread) {
    List<MergeDecision.Used> used() {
      return partial.spans().stream()
          .map(
              span -> {
                var extent = new PartitionWindowOffsets(span.from(), span.to() + unread, true);
                return new MergeDecision.Used(span.partition(), false, extent, true);
              })
          .toList();
    }
  }

  private final CompiledJob compiled;
  private boolean hasRehearsed;
  private boolean hasRehearsedSkipping;
  private int pretences;
  private long pretendedInWindowMs = -1;

  Rehearsals(CompiledJob compiled) {
    this.compiled = compiled;
  }

  /** What to rehearse now, given the open window's partials. */
  Optional<Window> next(List<Partial> partials, boolean isLong) {
    if (hasRehearsedSkipping) {
      return Optional.empty();
    }
    List<Partial> some = partials.stream().filter(partial -> partial.strata() > 0).toList();
    Optional<Partial> skipping =
        some.stream().filter(partial -> !partial.ranges().isEmpty()).findFirst();
    if (some.isEmpty()) {
      return Optional.empty();
    } else if (skipping.isPresent() || !hasRehearsed) {
      hasRehearsed = true;
      hasRehearsedSkipping = skipping.isPresent();
      pretendedInWindowMs = some.get(0).windowMs();
      return Optional.of(new Window(skipping.orElse(some.get(0)), isLong ? 0 : 1));
    }
    return isLong ? pretend(some.get(0)) : Optional.empty();
  }

  private Optional<Window> pretend(Partial real) {
    if (pretences == BLOCKS_PRETENDED.length || real.windowMs() == pretendedInWindowMs) {
      return Optional.empty();
    }
    pretendedInWindowMs = real.windowMs();
    Optional<Window> window;
    try {
      window =
          PretendedSkipping.of(compiled, real, BLOCKS_PRETENDED[pretences])
              .map(partial -> new Window(partial, pretences % 2));
    } catch (RuntimeException malformed) {
      throw UnreadablePartialException.blaming(real, malformed);
    }
    pretences += window.isPresent() ? 1 : 0;
    return window;
  }
}
