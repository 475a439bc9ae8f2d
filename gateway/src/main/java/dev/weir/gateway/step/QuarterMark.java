package dev.weir.gateway.step;

import dev.weir.gateway.store.RangeTotals;
import dev.weir.gateway.totals.GroupTotal;
import java.util.function.Consumer;

/**
 * What is remembered of the quarter hours that a step lies in, if it is not whole ones itself. Its
 * single windows are deleted long before their sums are. From then on, only a change in these shows
 * that the step's bounds may no longer hold.
 *
 * @param recounts grows with each recount and correction; 0 if there has been none
 * @param flagged a digest of their totals if any is flagged for more than its accuracy, and else 0
 */
public record QuarterMark(long recounts, long flagged) {

  static final QuarterMark PLAIN = new QuarterMark(0, 0);

  /** It adds the totals up only if something could have flagged them. */
  static QuarterMark of(RangeTotals totals, Step quarters, RangeTotals.Inputs inputs) {
    var unused = inputs.unused();
    Digest digest = new Digest();
    if (inputs.counts().open() > 0
        || inputs.isMisread()
        || unused.invalid() + unused.late() + unused.wild() + unused.unsampled() > 0) {
      digest.accept(
          totals.span(quarters.query(), quarters.fromMs(), quarters.toMs()).forEachGroup(digest));
    }
    return new QuarterMark(
        inputs.counts().recounted() == 0 ? 0 : inputs.uses(), digest.isFlagged ? digest.sum : 0);
  }

  private static final class Digest implements Consumer<GroupTotal> {
    long sum;
    boolean isFlagged;

    @Override
    public void accept(GroupTotal total) {
      sum += StepTotals.digestOf(total);
      isFlagged |= total.reasons().stream().anyMatch(reason -> !reason.equals("accuracy"));
    }
  }

  /**
   * Whether it tells of something that a step's bounds did not allow for.
   *
   * @param then as of those bounds; null if an earlier release wrote them
   */
  boolean undoes(QuarterMark then) {
    return then == null
        ? flagged != 0
        : recounts != then.recounts || (flagged != 0 && flagged != then.flagged);
  }
}
