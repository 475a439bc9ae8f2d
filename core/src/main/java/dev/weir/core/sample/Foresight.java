package dev.weir.core.sample;

import java.util.Arrays;

/**
 * A tap's guess at whether the reader will draw an event of one stratum and window. It has the
 * reader's ranks and the reader's plan, and lacks only how full the reader's reservoirs are, since
 * other producers fill them too. Guessing too empty costs bytes in a digest, and too full costs the
 * reader a fetch. Neither can change an answer.
 *
 * <p>One serves all partitions, or a tap's memory would grow with strata times partitions. So the
 * tap's own events count for certain only while they have all gone to one.
 */
public final class Foresight {

  /** How far a partition is into the window, in events. */
  public static final class Progress {
    /** Those of all producers, as offsets show. */
    public long events;

    /** Those of this tap. */
    public long ownEvents;

    /** Those of this tap in all partitions. */
    public long ownEventsAnywhere;

    /** Those of a whole window, as the plan found it; 0 if unknown. */
    public long plannedEvents;
  }

  /** For plans that differ a little from one window to the next, and for aborted events. */
  private static final double HEADROOM = 1.12;

  // How far an estimate of a count is discounted: by a share, and by standard deviations.
  private static final double TRUSTED_SHARE = 0.9;
  private static final double DEVIATIONS = 3;

  private static final int THRESHOLD = 0;
  private static final int PASSED = 1;
  private static final int PER_CHANNEL = 2;

  /** As in the {@link Sieve}: most events are shed by an old threshold, and need nothing else. */
  private final double[] gate;

  private final Reservoir[] reservoirs;
  private double events;
  private double mostEvents;
  private boolean isSpread;

  public Foresight(int channels) {
    gate = new double[channels * PER_CHANNEL];
    reservoirs = new Reservoir[channels];
    Arrays.setAll(reservoirs, channel -> new Reservoir());
  }

  /** Starts a window. A plan must be followed before the first event. */
  public void empty() {
    events = 0;
    Arrays.fill(gate, 0);
    for (Reservoir reservoir : reservoirs) {
      reservoir.empty();
      reservoir.resize(0, Float.POSITIVE_INFINITY, 1);
    }
  }

  /**
   * Allows for one more plan. The reader may hold on to an older one for a while, so both count.
   */
  public void follow(int channel, Reservoir planned) {
    reservoirs[channel].widenTo(planned);
    gate[channel * PER_CHANNEL + THRESHOLD] = 0;
  }

  /** Takes the stratum's events in its fullest partition, as the plan found them; 0 if unknown. */
  public void expect(double planned) {
    mostEvents = planned;
  }

  /** Says that its events go to more than one partition, from now on. */
  public void spread() {
    if (!isSpread) {
      isSpread = true;
      Arrays.stream(reservoirs).forEach(Reservoir::empty);
    }
  }

  /** Takes the next event, and says whether the reader might draw it. */
  public boolean mightDraw(double[] sizes, double rank, Progress in) {
    gate[PASSED]++;
    for (int channel = 1; channel < sizes.length; channel++) {
      gate[channel * PER_CHANNEL + PASSED] += sizes[channel];
    }
    if (!isSpread && isShed(sizes, rank)) { // Else the gate may be of a fuller partition.
      return false;
    }
    setGate(in);
    return !isShed(sizes, rank);
  }

  private boolean isShed(double[] sizes, double rank) {
    boolean shed = Reservoir.sheds(1, rank, gate[THRESHOLD]);
    for (int channel = 1; channel < sizes.length; channel++) {
      shed &= Reservoir.sheds(sizes[channel], rank, gate[channel * PER_CHANNEL + THRESHOLD]);
    }
    return shed;
  }

  private void setGate(Progress in) {
    double passed = gate[PASSED];
    events += passed;
    double others = fewestOthers(in);
    for (int channel = 0; channel < reservoirs.length; channel++) {
      int at = channel * PER_CHANNEL;
      if (!isSpread) {
        reservoirs[channel].fill(gate[at + PASSED], passed);
      }
      gate[at + PASSED] = 0;
      gate[at + THRESHOLD] = reservoirs[channel].thresholdAmong(others) / HEADROOM;
    }
  }

  /**
   * The plan misleads when the mix of strata has changed, and the tap's own mix misleads when it
   * sends more than its share of this one, so the lower of the two is believed.
   */
  private double fewestOthers(Progress in) {
    double ownShare =
        (events + 2 * Math.sqrt(events))
            / (double) (isSpread ? in.ownEventsAnywhere : in.ownEvents);
    double plannedShare = in.plannedEvents == 0 ? 0 : mostEvents / (double) in.plannedEvents;
    double likely = Math.min(plannedShare, ownShare) * (double) in.events;
    double fewest = TRUSTED_SHARE * likely - DEVIATIONS * Math.sqrt(likely);
    return Math.max(0, isSpread ? fewest : fewest - events);
  }
}
