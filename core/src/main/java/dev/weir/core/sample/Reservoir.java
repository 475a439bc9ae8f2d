package dev.weir.core.sample;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * Stage 2: the threshold that decides which events of one stratum, channel and partition are
 * decoded. An event is kept with probability size/threshold, and is decoded at once and never
 * evicted, so its weight comes from the threshold in force when it arrived.
 *
 * <p>The threshold is the size seen so far in the window divided by the capacity. It needs no
 * forecast: however the window turns out, and even if the group stops at this very event, no event
 * was shed under a threshold too coarse for the group's total. The price is that n events take
 * about capacity·(1 + ln(n/capacity)) decodes, not capacity.
 */
public final class Reservoir {

  private float capacity;
  private float meanSize;
  private float boost;
  private double sizeSoFar;
  private double eventsSoFar;

  /**
   * Takes a plan's word.
   *
   * @param meanSize the size expected of an event, or infinity. It stops one very dear event from
   *     raising the threshold of a partition that sees little of the stratum.
   * @param boost at least 1: the reservoir keeps its capacity until effort falls under 1/boost
   */
  public void resize(float capacity, float meanSize, float boost) {
    this.boost = boost;
    this.capacity = capacity;
    this.meanSize = meanSize;
  }

  /** Whether an event is shed under a threshold. All who decide that must round alike. */
  static boolean sheds(double size, double rank, double threshold) {
    return rank * threshold > size;
  }

  void fill(double size, double events) {
    sizeSoFar += size;
    eventsSoFar += events;
  }

  /** The threshold that the last event met. */
  double threshold(double effort) {
    return threshold(sizeSoFar, eventsSoFar, effort);
  }

  /** The threshold that the next event meets, which counts its own size. */
  double thresholdFor(double size, double effort) {
    return threshold(sizeSoFar + size, eventsSoFar + 1, effort);
  }

  private double threshold(double size, double events, double effort) {
    double expected = events * meanSize;
    double share = effort * boost;
    return ((expected < size ? expected : size) + 1) / (capacity * (share < 1 ? share : 1));
  }

  double typicalSize() {
    return Math.floor(sizeSoFar / Math.max(1, eventsSoFar));
  }

  void empty() {
    sizeSoFar = 0;
    eventsSoFar = 0;
  }

  void write(Out out) {
    out.shortReal(capacity).shortReal(meanSize).shortReal(boost);
    out.number((long) sizeSoFar).number((long) eventsSoFar);
  }

  void read(In in) {
    resize(in.shortReal(), in.shortReal(), in.shortReal());
    sizeSoFar = (double) in.number();
    eventsSoFar = (double) in.number();
  }
}
