package dev.weir.gateway.store;

import dev.weir.core.job.Measure;
import dev.weir.core.job.QueryMeaning.Terms;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * What the rows of another version of a query say about one of this version's sums or counts.
 *
 * @param slot the other version's slot, or negative if none says anything
 * @param isSame whether that slot is the sum itself, whatever its name
 * @param multiple the sum is at most so many times that slot
 */
record SlotSource(int slot, boolean isSame, double multiple) {

  private static final SlotSource NONE = new SlotSource(-1, false, Double.POSITIVE_INFINITY);

  /** The source that says the most about a slot of the version that was asked about. */
  static SlotSource best(QueryResultHistory from, QueryResultHistory to, int slot) {
    return IntStream.range(0, from.rules().slots())
        .mapToObj(source -> of(from, source, to, slot))
        .min(
            Comparator.comparing((SlotSource each) -> !each.isSame)
                .thenComparing(SlotSource::multiple)
                .thenComparing(each -> each.slot != slot))
        .orElse(NONE);
  }

  private static SlotSource of(
      QueryResultHistory from, int source, QueryResultHistory to, int slot) {
    Measure theirs = from.rules().measure(source);
    Measure ours = to.rules().measure(slot);
    Terms known = Terms.of(from.job(), from.query(), theirs.numerator());
    Terms wanted = Terms.of(to.job(), to.query(), ours.numerator());
    if (theirs.numerator().isSketch() || ours.numerator().isSketch()) {
      boolean isSame = theirs.numerator().kind() == ours.numerator().kind() && known.equals(wanted);
      return isSame ? new SlotSource(source, true, 1) : NONE;
    }
    if (known.equals(wanted)) {
      return new SlotSource(source, true, 1);
    }
    if (from.rules().isSigned(source)
        || to.rules().isSigned(slot)
        || !known.takesEveryEventOf(wanted)) {
      return NONE;
    }
    if (known.field().equals(wanted.field())) {
      return new SlotSource(source, false, 1);
    }
    return known.field().isEmpty() ? new SlotSource(source, false, to.rules().cap(slot)) : NONE;
  }

  /**
   * The same for a version that was misread. Its sum of the same name may be in other units, and is
   * all that there is to estimate by. It counts as the same, once it is multiplied.
   */
  static SlotSource ofMisread(QueryResultHistory from, QueryResultHistory to, int slot) {
    SlotSource best = best(from, to, slot);
    Measure ours = to.rules().measure(slot);
    return IntStream.range(0, from.rules().slots())
        .filter(source -> !best.isSame && isNamesake(from.rules().measure(source), ours))
        .mapToObj(
            source ->
                new SlotSource(source, true, from.rules().measure(source).scale() / ours.scale()))
        .findAny()
        .orElse(best);
  }

  private static boolean isNamesake(Measure theirs, Measure ours) {
    return theirs.name().equals(ours.name())
        && !theirs.numerator().isSketch()
        && !ours.numerator().isSketch();
  }

  boolean exists() {
    return slot >= 0;
  }
}
