package dev.weir.gateway.budget;

import dev.weir.gateway.row.ServedBound;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one region has spent of a budget's row.
 *
 * @param isSinceJobsStart whether its period begins with the region's job, as each region's does at
 *     a time of its own
 */
public record RegionSpending(Spending spending, boolean isSinceJobsStart, double ratePerS) {

  public static RegionSpending of(Standing row, BudgetView view) {
    BudgetPeriod period = row.spending().period();
    boolean isSinceStart = !period.ends() && period.startMs() == view.store().firstWindowMs();
    return new RegionSpending(row.spending(), isSinceStart, row.ratePerS());
  }

  /** With another region's, which is null if its table has no such row. Bounds add linearly. */
  public RegionSpending plus(RegionSpending other) {
    if (other == null
        || !(spending.period().equals(other.spending.period())
            || (isSinceJobsStart && other.isSinceJobsStart))) {
      return lacking(HoldReason.REGIONS_DIFFER);
    }
    return plus(other.spending, other.ratePerS);
  }

  /** With a region of whose spend nothing is known. */
  public RegionSpending lacking(HoldReason why) {
    return plus(Spending.unknown(spending.period(), why), 0);
  }

  private RegionSpending plus(Spending more, double moreRate) {
    ServedBound one = spending.spent();
    ServedBound other = more.spent();
    var spent =
        new ServedBound(
            sum(one.estimate(), Double.isNaN(other.estimate()) ? 0 : other.estimate(), 0),
            sum(one.low(), other.low(), -1),
            sum(one.high(), other.high(), 1));
    List<HoldReason> doubts =
        Stream.concat(spending.doubts().stream(), more.doubts().stream()).distinct().toList();
    return new RegionSpending(
        new Spending(
            spending.period(),
            spent,
            sum(spending.pace(), more.pace(), 1),
            spending.clipped() || more.clipped(),
            doubts),
        isSinceJobsStart,
        ratePerS + moreRate);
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

  /** This spending against a row's limit. */
  public Standing against(Standing row, long toMs) {
    var terms = new Allotment.Terms(row.group(), row.limit(), null, null, false);
    return Standing.of(terms, spending, ratePerS, toMs);
  }
}
