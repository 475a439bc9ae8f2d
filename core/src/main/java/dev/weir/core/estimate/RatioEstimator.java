package dev.weir.core.estimate;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * The ratio estimator of one sum (Cochran, <i>Sampling Techniques</i>, 1977, chapter 6), with an
 * event's peeked size as the auxiliary variable. It holds only sums, so instances merge by
 * addition.
 *
 * <p>Each scanned event has a size g, seen without a decode, and a value x with 0 ≤ x ≤ g, seen
 * only if it is decoded, which happens with a known keep probability p. Decoded events count as
 * they are. Shed events count as r times their size, where r is the ratio of value to size among
 * decoded events, weighted by their odds a = 1/p − 1 of having been shed.
 *
 * <p>An arm of the bound has two parts. One is the variance of x − r·g. The other allows for
 * <i>phantoms</i>: a few events as far from r·g as their sizes permit, none of which was drawn. It
 * is that part which keeps the bound honest when the sample looks perfectly regular.
 *
 * <p>It knows only of the offsets that were read. A {@link SkippedSumEstimate} stands in for the
 * rest. {@code docs/internals/estimators.md} has the formulas.
 */
public final class RatioEstimator {

  // Flags that say which parts a serialized estimator has.
  private static final int SHORTFALL = 1;
  private static final int SHED = 2;
  private static final int DRAWN = 4;
  private static final int ROUGH = 8;
  private static final int WIDE = 16; // Its moments are too large for floats.

  private double value; // Σx over decoded events
  private double decodedSize; // Σg over decoded events
  private double shedSize; // Σg over shed events
  private double reach; // the largest reach of a shed event
  private double largest; // the largest x of a decoded event, or g of a shed one
  private double slack; // Σx(g−x)/g over decoded events, for planning

  // Over decoded events: Σa·x and Σa·g, then second moments weighted by a and by a².
  private double ax;
  private double ag;
  private double axx;
  private double axg;
  private double agg;
  private double aaxx;
  private double aaxg;
  private double aagg;

  /**
   * The reach of a shed event: how much one phantom like it adds to an arm.
   *
   * <p>If k events are each kept with probability p, the sample misses them all with probability
   * (1−p)^k, which equals e^−c at k = c / −ln(1−p). The value returned is an upper limit on
   * size·k/c that needs no logarithm. The "rule of three" is the case c = 3.
   */
  public static double reach(double size, double keep) {
    return size * (1 / keep - 0.5);
  }

  /** Adds events that were decoded with probability 1, and whose values equal their sizes. */
  public void addKnown(double known) {
    value += known;
    decodedSize += known;
  }

  /** The same where values may be less than sizes. Their slack is Σx(g − x)/g. */
  public void addCertain(double values, double sizes, double theirSlack) {
    value += values;
    decodedSize += sizes;
    slack += theirSlack;
  }

  /** Whether every event was certain to be decoded, and was worth either its size or nothing. */
  public boolean isPlain() {
    return shedSize == 0 && reach == 0 && ag == 0 && slack == 0;
  }

  /**
   * Adds events that were not decoded, given their total size and the largest reach of any of them.
   */
  public void addShed(double size, double mostReach) {
    shedSize += size;
    if (mostReach > reach) {
      reach = mostReach;
    }
  }

  public void addDecoded(double x, double size, double keep) {
    value += x;
    noteEvent(x);
    decodedSize += size;
    if (x != size) {
      slack += x * (size - x) / size;
    }
    if (keep < 1) {
      double odds = 1 / keep - 1;
      double oddsX = odds * x;
      double oddsG = odds * size;
      ax += oddsX;
      ag += oddsG;
      axx += oddsX * x;
      axg += oddsX * size;
      agg += oddsG * size;
      aaxx += oddsX * oddsX;
      aaxg += oddsX * oddsG;
      aagg += oddsG * oddsG;
    }
  }

  /** Notes the value of a single event, or its size if it was shed. */
  public void noteEvent(double amount) {
    if (amount > largest) {
      largest = amount;
    }
  }

  /** The most that any one scanned event may be worth. */
  public double largest() {
    return largest;
  }

  /** The bound for a window in which no offset was skipped. */
  public Bound bound(ConfidenceConstants confidence) {
    return shedSize == 0 ? Bound.exact(value) : arms(confidence, 1).within(value, most());
  }

  /**
   * The estimate for the offsets that were read, with the error from decoding only some of their
   * events.
   *
   * @param scale how many events each one that was scanned stands for. The variance is multiplied
   *     by it once and not twice, because the variance between blocks already includes the rest.
   */
  public ErrorMargins arms(ConfidenceConstants confidence, double scale) {
    double r = ratio();
    double below = scale * r * shedSize;
    double above = scale * (1 - r) * shedSize;
    if (ag > 0) {
      double w = shedSize / ag;
      double variance = w * w * residual(aaxx, aaxg, aagg, -r) + w * residual(axx, axg, agg, -r);
      below = Math.min(below, confidence.arm(scale * variance, scale * reach * r));
      above = Math.min(above, confidence.arm(scale * variance, scale * reach * (1 - r)));
    }
    return new ErrorMargins(value + r * shedSize, below, above);
  }

  /** The second moment of u + k·v, from those of u and v. */
  private static double residual(double uu, double uv, double vv, double k) {
    return uu + 2 * k * uv + k * k * vv;
  }

  /** The estimated ratio of value to size among the shed events. */
  public double ratio() {
    if (ag > 0) {
      return ax / ag;
    }
    return decodedSize > 0 ? value / decodedSize : 1;
  }

  /** The variance of x/g in the sample: 0 when sizes predict values perfectly. */
  public double ratioVariance() {
    if (decodedSize == 0) {
      return 0;
    }
    double mean = value / decodedSize;
    return Math.max(0, (value - slack) / decodedSize - mean * mean);
  }

  /**
   * The arm that these keep probabilities should give if x/g has the given variance. Unlike {@link
   * #arms}, it does not depend on the sample's own variance, which is smallest when the sample is
   * unlucky.
   */
  public double plannedArm(ConfidenceConstants confidence, double ratioVariance) {
    double r = ratio();
    double arm = confidence.arm(ratioVariance * (aagg + agg), reach * Math.max(r, 1 - r));
    return Math.min(arm, shedSize);
  }

  /** Whether every scanned event was decoded. */
  public boolean isWhole() {
    return shedSize == 0;
  }

  /** The point estimate for the offsets that were read. */
  public double scannedEstimate() {
    return value + ratio() * shedSize;
  }

  /** The most that the scanned events can add up to. */
  public double most() {
    return value + shedSize;
  }

  public double size() {
    return decodedSize + shedSize;
  }

  public double decodedValue() {
    return value;
  }

  public double decodedSize() {
    return decodedSize;
  }

  public double largestReach() {
    return reach;
  }

  public RatioEstimator copy() {
    RatioEstimator copy = new RatioEstimator();
    copy.add(this);
    return copy;
  }

  public void add(RatioEstimator other) {
    value += other.value;
    decodedSize += other.decodedSize;
    shedSize += other.shedSize;
    reach = Math.max(reach, other.reach);
    noteEvent(other.largest);
    slack += other.slack;
    ax += other.ax;
    ag += other.ag;
    axx += other.axx;
    axg += other.axg;
    agg += other.agg;
    aaxx += other.aaxx;
    aaxg += other.aaxg;
    aagg += other.aagg;
  }

  public void clear() {
    value = decodedSize = shedSize = reach = largest = slack = 0;
    ax = ag = axx = axg = agg = aaxx = aaxg = aagg = 0;
  }

  /**
   * Writes only the parts that are in use. Sums lose nothing, and moments are floats. An exact
   * estimator takes about six bytes. While each value drawn was its whole size, the moments of x
   * are those of g.
   */
  public void write(WireWriter out) {
    boolean rough =
        slack != 0 || ax != ag || axx != agg || axg != agg || aaxx != aagg || aaxg != aagg;
    boolean wide = Math.max(aagg, agg) > Float.MAX_VALUE;
    int parts =
        (decodedSize != value ? SHORTFALL : 0)
            | (shedSize > 0 || reach > 0 ? SHED : 0)
            | (ag > 0 ? DRAWN : 0)
            | (rough ? ROUGH : 0)
            | (wide ? WIDE : 0);
    out.number(parts).whole(value).whole(largest);
    if ((parts & SHORTFALL) != 0) {
      out.whole(decodedSize - value);
    }
    if ((parts & SHED) != 0) {
      out.whole(shedSize).shortReal((float) reach);
    }
    if ((parts & DRAWN) != 0) {
      write(out, wide, ag, agg, aagg);
    }
    if (rough) {
      write(out, wide, slack, ax, axx);
      write(out, wide, axg, aaxx, aaxg);
    }
  }

  private static void write(WireWriter out, boolean wide, double one, double two, double three) {
    if (wide) {
      out.real(one).real(two).real(three);
    } else {
      out.shortReal((float) one).shortReal((float) two).shortReal((float) three);
    }
  }

  private static double moment(WireReader in, boolean wide) {
    return wide ? in.real() : in.shortReal();
  }

  /** Adds an estimator that {@link #write} wrote. */
  public void add(WireReader in) {
    long parts = in.number();
    double decoded = in.whole();
    value += decoded;
    noteEvent(in.whole());
    decodedSize += (parts & SHORTFALL) != 0 ? decoded + in.whole() : decoded;
    if ((parts & SHED) != 0) {
      shedSize += in.whole();
      reach = Math.max(reach, in.shortReal());
    }
    if ((parts & (DRAWN | ROUGH)) != 0) {
      addMoments(in, (parts & DRAWN) != 0, (parts & ROUGH) != 0, (parts & WIDE) != 0);
    }
  }

  private void addMoments(WireReader in, boolean drawn, boolean rough, boolean wide) {
    double g = drawn ? moment(in, wide) : 0;
    double gg = drawn ? moment(in, wide) : 0;
    double ggByOdds = drawn ? moment(in, wide) : 0;
    ag += g;
    agg += gg;
    aagg += ggByOdds;
    slack += rough ? moment(in, wide) : 0;
    ax += rough ? moment(in, wide) : g;
    axx += rough ? moment(in, wide) : gg;
    axg += rough ? moment(in, wide) : gg;
    aaxx += rough ? moment(in, wide) : ggByOdds;
    aaxg += rough ? moment(in, wide) : ggByOdds;
  }
}
