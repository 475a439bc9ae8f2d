package dev.weir.tools.verify.audit;

import java.util.HashMap;
import java.util.Map;
import org.apache.commons.math3.special.Beta;

/**
 * Tests whether one slice of answers misses the truth more often than a rate α allows.
 *
 * <p>Answers in one window can share their luck: when blocks of the log are skipped, one draw moves
 * every group at once. Counting those as separate trials would raise false alarms, and counting
 * every window as one trial would let a short run get away with almost anything. So there are three
 * tests, and the result is the smallest p-value times three:
 *
 * <ol>
 *   <li>Each window's share of misses is one trial between 0 and 1 with mean at most α. Hoeffding's
 *       bound, exp(-n KL(mean ‖ α)), holds whatever the correlation inside a window.
 *   <li>Answers that the caller knows to be independent get an exact binomial test.
 *   <li>So do those of each window alone, so that one bad window cannot hide in a long run.
 * </ol>
 */
final class MissRateCheck {

  private static final int TESTS = 3;

  private static final class Trials {
    long answers;
    long misses;
    long independent;
    long independentMisses;
  }

  private final double allowed;
  private final Map<Long, Trials> byWindow = new HashMap<>();

  MissRateCheck(double confidence) {
    allowed = 1 - confidence;
  }

  void add(long windowStartMs, boolean missed, boolean independent) {
    Trials trials = byWindow.computeIfAbsent(windowStartMs, start -> new Trials());
    trials.answers++;
    trials.misses += missed ? 1 : 0;
    trials.independent += independent ? 1 : 0;
    trials.independentMisses += independent && missed ? 1 : 0;
  }

  long answers() {
    return byWindow.values().stream().mapToLong(trials -> trials.answers).sum();
  }

  long misses() {
    return byWindow.values().stream().mapToLong(trials -> trials.misses).sum();
  }

  AuditReport.Slice report(String query, String measure, String kind) {
    return new AuditReport.Slice(
        query, measure, kind, answers(), 1 - (double) misses() / answers(), pValue());
  }

  /** At least the chance that honest bounds would look this bad. */
  double pValue() {
    double shares = 0;
    long independent = 0;
    long independentMisses = 0;
    double worstWindow = 1;
    for (Trials trials : byWindow.values()) {
      shares += (double) trials.misses / trials.answers;
      independent += trials.independent;
      independentMisses += trials.independentMisses;
      worstWindow =
          Math.min(worstWindow, binomialTail(trials.independent, trials.independentMisses));
    }
    int windows = byWindow.size();
    double overall =
        Math.min(
            hoeffdingTail(windows, shares / windows), binomialTail(independent, independentMisses));
    return Math.min(1, TESTS * Math.min(overall, windows * worstWindow));
  }

  private double binomialTail(long trials, long misses) {
    return misses == 0 ? 1 : Beta.regularizedBeta(allowed, (double) misses, trials - misses + 1.0);
  }

  private double hoeffdingTail(int trials, double mean) {
    if (mean <= allowed) {
      return 1;
    }
    return Math.exp(-trials * (entropyTerm(mean, allowed) + entropyTerm(1 - mean, 1 - allowed)));
  }

  private static double entropyTerm(double seen, double expected) {
    return seen <= 0 ? 0 : seen * Math.log(seen / expected);
  }
}
