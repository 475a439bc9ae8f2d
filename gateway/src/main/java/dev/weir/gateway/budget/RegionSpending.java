package dev.weir.gateway.budget;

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
    return new RegionSpending(spending.plus(more), isSinceJobsStart, ratePerS + moreRate);
  }

  /** This spending against a row's limit. */
  public Standing against(Standing row, long toMs) {
    var terms = new Allotment.Terms(row.group(), row.limit(), null, null, false);
    return Standing.of(terms, spending, ratePerS, toMs);
  }
}
