package dev.weir.core.job;

import java.math.BigDecimal;

/**
 * The one rule for whether an answer lacks too many events to be called exact. Totals, bills and
 * queries hold to it all of a query's own events, those of each source on which a column rests, and
 * those of each group. Tombstones, and events that the query does not select, are not its own.
 */
public record Tolerance(double share) {
  /** {@code own} includes those that are lacking, or else is too low. */
  public static double shareOf(long lacking, long own) {
    return lacking / Math.max(1.0, (double) Math.max(own, lacking));
  }

  public boolean isExceededBy(long lacking, long own) {
    return shareOf(lacking, own) > share;
  }

  @Override
  public String toString() {
    return BigDecimal.valueOf(share).movePointRight(2).stripTrailingZeros().toPlainString() + "%";
  }
}
