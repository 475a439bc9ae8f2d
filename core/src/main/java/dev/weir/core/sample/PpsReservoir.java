package dev.weir.core.sample;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * Stage 2: the threshold that decides which of a stratum's events one scanner decodes, for one
 * channel. This is Poisson sampling with probability proportional to size, or PPS (Hájek, 1964): an
 * event is kept with probability size/threshold. It is decoded at once and never evicted, so its
 * weight comes from the threshold in force when it arrived.
 *
 * <p>The threshold is the size seen so far in the window divided by the capacity. It needs no
 * forecast: however the window turns out, and even if the group stops at this very event, no event
 * was shed under a threshold too coarse for the group's total. The price is that n events take
 * about capacity·(1 + ln(n/capacity)) decodes, not capacity.
 *
 * <p>Most of those decodes come at the start of a window, which an overloaded reader cannot afford.
 * It gives the reservoir a <i>head start</i>: the threshold is set as if more of the window's
 * events had already come, and the assumed events are withdrawn as real ones replace them. Weights
 * still come from the threshold in force, so a group that falls short of its head start gets a
 * wider bound, and never a wrong one.
 *
 * <p>A textbook reservoir (Vitter, 1985) holds a fixed number of items, and evicts one to admit
 * another. This one admits events with the same falling probability, about capacity/n. But the
 * scarce resource is the decode, and evicting an event would not refund it. So it stores no events
 * and evicts none, and each one that it admits goes straight into a {@code RatioEstimator}. {@link
 * BreakdownRowReservoir} does store and evict.
 */
public final class PpsReservoir {

  private float capacity;
  private float meanSize;
  private double sizeSoFar;
  private double eventsSoFar;

  // How much of those two sums is assumed, and what they really were in the last window.
  private double assumedSize;
  private double assumedEvents;
  private double lastSize;
  private double lastEvents;

  /**
   * Sets the capacity that a plan has chosen.
   *
   * @param meanSize the size expected of an event, or infinity. It stops one very large event from
   *     raising the threshold of a scanner that sees little of the stratum.
   */
  public void resize(float capacity, float meanSize) {
    this.capacity = capacity;
    this.meanSize = meanSize;
  }

  public float capacity() {
    return capacity;
  }

  public float meanSize() {
    return meanSize;
  }

  /**
   * Whether an event is shed under a threshold. This is the only copy of the test, so that the
   * cache and the cell cannot round differently.
   */
  static boolean sheds(double size, double rank, double threshold) {
    return rank * threshold > size;
  }

  void fill(double size, double events) {
    sizeSoFar += size;
    eventsSoFar += events;
  }

  /** The threshold that was applied to the last event. */
  double threshold() {
    return threshold(sizeSoFar, eventsSoFar);
  }

  /** The threshold for the next event, which includes that event's own size. */
  double thresholdFor(double size) {
    return threshold(sizeSoFar + size, eventsSoFar + 1);
  }

  private double threshold(double size, double events) {
    double expected = events * meanSize;
    return ((expected < size ? expected : size) + 1) / capacity;
  }

  /**
   * How many more events must arrive before it has seen {@code capacities} times its capacity; 0 if
   * all sizes so far were 0.
   */
  double eventsUntil(double capacities) {
    return sizeSoFar == 0 ? 0 : Math.floor(capacities * capacity - eventsSoFar);
  }

  /** The events that it has really seen in its window. */
  double events() {
    return eventsSoFar - assumedEvents;
  }

  double typicalSize() {
    return Math.floor(sizeSoFar / Math.max(1, eventsSoFar));
  }

  /**
   * Starts a new window.
   *
   * @param followsLast whether the window that it has seen is the last that its scanner read
   */
  void empty(boolean followsLast) {
    lastSize = followsLast ? sizeSoFar - assumedSize : 0;
    lastEvents = followsLast ? eventsSoFar - assumedEvents : 0;
    sizeSoFar = eventsSoFar = assumedSize = assumedEvents = 0;
  }

  /**
   * Replaces its head start. This can lower the threshold, so it is done only between partials.
   *
   * @param factor the window is taken to have reached at least this many times what the reservoir
   *     has really seen, in this window and the last together
   */
  void pad(double factor) {
    double size = sizeSoFar - assumedSize;
    double events = eventsSoFar - assumedEvents;
    // Whole numbers, since that is how they are recorded for replay.
    sizeSoFar = Math.max(size, Math.floor(factor * (lastSize + size)));
    eventsSoFar = Math.max(events, Math.floor(factor * (lastEvents + events)));
    assumedSize = sizeSoFar - size;
    assumedEvents = eventsSoFar - events;
  }

  void write(WireWriter out) {
    out.shortReal(capacity).shortReal(meanSize).whole(sizeSoFar).whole(eventsSoFar);
  }

  void read(WireReader in) {
    resize(in.shortReal(), in.shortReal());
    sizeSoFar = in.whole();
    eventsSoFar = in.whole();
  }
}
