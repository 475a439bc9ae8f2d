package dev.weir.engine.read;

/**
 * Says how long a thread must sleep to stay within a share of a core. At a close it may borrow CPU
 * time, and repays that slowly in the next window. Without the loan, a rescue that takes 0.1 s of
 * CPU would take a second at a tenth of a core, and miss the cutoff.
 */
final class CpuTokenBucket {

  /** What was earned in this much time and not used may be spent at once. */
  private static final double MOST_CREDIT_NS = 100e6;

  /** A close may borrow what is earned in this much time. */
  private static final double MOST_DEBT_NS = 1000e6;

  /** This share of what is earned goes to repay a debt. */
  private static final double REPAID_SHARE = 0.15;

  private double creditNs;
  private double debtNs;

  /**
   * Accounts for the time since the last sleep ended, and gives the length of the next.
   *
   * @param spentNs the CPU time that the thread used in {@code elapsedNs}
   */
  long restMs(long elapsedNs, long spentNs, double cores, boolean mayBorrow) {
    double repaidShare = mayBorrow || debtNs <= 0 ? 0 : REPAID_SHARE;
    earn((double) elapsedNs * cores, repaidShare);
    creditNs = Math.min(MOST_CREDIT_NS * cores, creditNs - (double) spentNs);
    if (mayBorrow) {
      double borrowedNs = Math.max(0, Math.min(-creditNs, MOST_DEBT_NS * cores - debtNs));
      debtNs += borrowedNs;
      creditNs += borrowedNs;
    }
    long restMs = (long) (Math.max(0, -creditNs) / (cores * (1 - repaidShare)) / 1e6);
    earn(1e6 * (double) restMs * cores, repaidShare);
    return restMs;
  }

  private void earn(double earnedNs, double repaidShare) {
    double repaidNs = Math.min(debtNs, repaidShare * earnedNs);
    debtNs -= repaidNs;
    creditNs += earnedNs - repaidNs;
  }
}
