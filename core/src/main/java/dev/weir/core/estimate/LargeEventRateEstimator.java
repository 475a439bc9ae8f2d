package dev.weir.core.estimate;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;

/**
 * How often, among all the groups of one sum, an event is far larger than anything that its own
 * group's history predicted. Such an event is a <i>surprise</i>.
 *
 * <p>Only each group's largest event in a window is known. A surprise of some size could have been
 * seen only among the events of groups that had nothing larger and were predicted to have nothing
 * larger, so its rate is taken over those. This is the Nelson-Aalen estimator (Aalen, 1978) for
 * censored data, run from large values to small ones. Light-tailed values have no surprises,
 * however much groups' prices differ.
 *
 * <p>Sizes are kept in bins, two for each doubling.
 */
public final class LargeEventRateEstimator {

  /** Weights below this have faded, and are dropped. */
  private static final double FADED = 0.01;

  /** The share of the stated miss rate that surprises too rare to allow for may take. */
  private static final double SHARE_OF_MISSES = 0.3;

  /** Surprises may be this much more common in one group than among all. */
  private static final double UNEVENNESS = 1.5;

  /** Sizes are rounded up, so one surprise can seem to be more than the whole amount. */
  private static final double MOST_SHARE_OF_ONE = 0.9;

  /**
   * What one bin has seen.
   *
   * @param events those of the groups whose largest event, seen or foretold, was in the bin
   */
  private record Bin(float surprises, float events) {
    Bin plus(Bin other) {
      return new Bin(surprises + other.surprises, events + other.events);
    }
  }

  private final NavigableMap<Integer, Bin> bins = new TreeMap<>();

  /** What all the events in the bins were worth. */
  private float amount;

  /** Adds what one group had in one window. */
  public void add(double events, double worth, double largest, double foretold) {
    Bin bin = new Bin(largest > foretold ? 1 : 0, (float) events);
    bins.merge(binOf(Math.max(largest, foretold)), bin, Bin::plus);
    amount += (float) worth;
  }

  /**
   * Adds chances of a surprise that are not single events, or the surprises that came of them.
   *
   * @param size of the surprises, or the most that the trials could have had without one
   */
  public void addTrials(double trials, double surprises, double size) {
    if (trials > 0 || surprises > 0) {
      bins.merge(binOf(size), new Bin((float) surprises, (float) trials), Bin::plus);
    }
  }

  /**
   * What the surprises of one trial may add up to, if each is hidden with some chance. It is the
   * mean and spread of a compound Poisson sum, plus one surprise as large as all but the rarest.
   */
  public double sumOfSurprises(double chanceHidden, double statedConfidence) {
    double rare = SHARE_OF_MISSES * (1 - statedConfidence);
    double atRisk = events();
    double single = 0;
    double rate = 0;
    double mean = 0;
    double variance = 0;
    for (Map.Entry<Integer, Bin> entry : bins.descendingMap().entrySet()) {
      rate += UNEVENNESS * chanceHidden * entry.getValue().surprises / Math.max(1, atRisk);
      atRisk -= entry.getValue().events;
      if (single > 0 || rate > rare) {
        double size = upperEdge(entry.getKey());
        single = Math.max(single, size);
        mean += rate * size;
        variance += rate * size * size;
        rate = 0;
      }
    }
    double z = ConfidenceConstants.stated(statedConfidence).z();
    return mean + Math.sqrt(z * z * variance + single * single);
  }

  private static int binOf(double size) {
    return Math.getExponent(Math.max(1, size * size));
  }

  private static double upperEdge(int bin) {
    return Math.sqrt(Math.scalb(1.0, bin + 1));
  }

  /** A copy in which all that was seen has less weight. */
  public LargeEventRateEstimator faded(double weight) {
    LargeEventRateEstimator copy = new LargeEventRateEstimator();
    copy.amount = (float) (weight * amount);
    bins.forEach(
        (number, bin) -> {
          float surprises = weight * bin.surprises < FADED ? 0 : (float) (weight * bin.surprises);
          if (surprises > 0 || weight * bin.events >= FADED) {
            copy.bins.put(number, new Bin(surprises, (float) (weight * bin.events)));
          }
        });
    return copy;
  }

  public boolean hasSurprises() {
    return bins.values().stream().anyMatch(bin -> bin.surprises > 0);
  }

  /** A function from a rate for each event to the size that surprises exceed at that rate. */
  public DoubleUnaryOperator sizeByRate() {
    return sizeBy(size -> 1, Math::sqrt);
  }

  /**
   * A function from a share of the whole amount to the size above which surprises make up that
   * share.
   */
  public DoubleUnaryOperator sizeByShareOfAmount() {
    double meanEvent = amount / events();
    return sizeBy(size -> size / meanEvent, excess -> excess);
  }

  /**
   * The same for a tail that is too heavy to have a variance; 0 unless one surprise alone was more
   * than the share. If the largest of n events is a share s of their amount, the tail's index is
   * about α = ln n / ln(n·s), and the amount above a size falls only with its power α − 1.
   */
  public DoubleUnaryOperator sizeByShareIfHeavier() {
    double largest =
        bins.entrySet().stream()
            .filter(entry -> entry.getValue().surprises > 0)
            .mapToDouble(
                entry -> upperEdge(entry.getKey()) * Math.min(1, entry.getValue().surprises))
            .max()
            .orElse(0);
    double share = Math.min(MOST_SHARE_OF_ONE, largest / Math.max(1, amount));
    double power = StrictMath.log(events() * share) / -StrictMath.log(share);
    return allowed -> share > allowed ? largest * StrictMath.pow(share / allowed, power) : 0;
  }

  private double events() {
    return bins.values().stream().mapToDouble(Bin::events).sum();
  }

  /**
   * Past the largest surprise, a tail is taken to fall with the square of the size. That is the
   * heaviest that still has a variance. The amount above a size then falls only with the size.
   *
   * @param growth the factor on the largest size, from its weight over the weight that is allowed
   */
  private DoubleUnaryOperator sizeBy(DoubleUnaryOperator weightOfSize, DoubleUnaryOperator growth) {
    NavigableMap<Double, Double> sizeByWeightAbove = new TreeMap<>();
    double atRisk = events();
    double weight = 0;
    for (Map.Entry<Integer, Bin> entry : bins.descendingMap().entrySet()) {
      Bin bin = entry.getValue();
      if (bin.surprises > 0) {
        double size = upperEdge(entry.getKey());
        weight += weightOfSize.applyAsDouble(size) * bin.surprises / Math.max(bin.events, atRisk);
        sizeByWeightAbove.put(weight, size);
      }
      atRisk -= bin.events;
    }
    if (sizeByWeightAbove.isEmpty()) {
      return allowed -> 0;
    }
    return allowed -> {
      Map.Entry<Double, Double> first = sizeByWeightAbove.higherEntry(allowed);
      if (first == null) {
        return 0;
      }
      boolean isLargest = first.getKey().equals(sizeByWeightAbove.firstKey());
      return first.getValue() * (isLargest ? growth.applyAsDouble(first.getKey() / allowed) : 1);
    };
  }

  public void write(WireWriter out) {
    out.shortReal(amount).number(bins.size());
    bins.forEach(
        (number, bin) -> out.number(number).shortReal(bin.surprises).shortReal(bin.events));
  }

  public static LargeEventRateEstimator read(WireReader in) {
    LargeEventRateEstimator rates = new LargeEventRateEstimator();
    rates.amount = in.shortReal();
    for (int left = in.count(); left > 0; left--) {
      rates.bins.put(in.integer(), new Bin(in.shortReal(), in.shortReal()));
    }
    return rates;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LargeEventRateEstimator that
        && Float.compare(amount, that.amount) == 0
        && bins.equals(that.bins);
  }

  @Override
  public int hashCode() {
    return bins.hashCode();
  }
}
