package dev.weir.gateway.budget;

import dev.weir.gateway.row.ServedBound;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a group has spent in a period.
 *
 * @param pace as a total's; infinite if it has none
 * @param clipped whether the period began before the job, so that it lacks what came earlier
 * @param doubts what the total cannot allow for, or why there is none
 */
public record Spending(
    BudgetPeriod period, ServedBound spent, double pace, boolean clipped, List<HoldReason> doubts) {

  static Spending unknown(BudgetPeriod period, HoldReason why) {
    double open = Double.POSITIVE_INFINITY;
    return new Spending(period, new ServedBound(Double.NaN, 0, open), open, false, List.of(why));
  }

  /** With other spend of the same period. Bounds add linearly. */
  Spending plus(Spending more) {
    ServedBound other = more.spent;
    return new Spending(
        period,
        new ServedBound(
            sum(spent.estimate(), Double.isNaN(other.estimate()) ? 0 : other.estimate(), 0),
            sum(spent.low(), other.low(), -1),
            sum(spent.high(), other.high(), 1)),
        sum(pace, more.pace, 1),
        clipped || more.clipped,
        Stream.concat(doubts.stream(), more.doubts.stream()).distinct().toList());
  }

  /** In decimal, so that 0.1 and 0.2 make 0.3. If that has too many digits, it errs to one side. */
  private static double sum(double one, double other, int side) {
    if (!Double.isFinite(one + other)) {
      return one + other;
    }
    BigDecimal exact = BigDecimal.valueOf(one).add(BigDecimal.valueOf(other));
    double near = exact.doubleValue();
    boolean isRounded = BigDecimal.valueOf(near).compareTo(exact) != 0 || near >= 0x1p53;
    return isRounded ? near + side * Math.ulp(near) : near;
  }

  /**
   * Narrows a pace that was widened to hide other groups' amounts. It becomes the real one, rounded
   * up to a tenth of the way from the estimate to the limit. That says how near the group is to its
   * own limit, as {@code safe} must, and gives no amount of any other group.
   */
  Spending pacedNear(double realPace, double limit) {
    if (!(realPace < limit)) {
      return this;
    }
    double room = limit - spent.estimate();
    double tenthsLeft = Math.min(9, Math.floor(10 * (limit - realPace) / room));
    return new Spending(
        period, spent, Math.min(pace, limit - room * tenthsLeft / 10), clipped, doubts);
  }
}
