package dev.weir.core.read;

import dev.weir.core.control.ExponentialDecay;

/**
 * Says whether sampling events has been seen to save no time. It compares the time that an event
 * took in busy ticks that sampled with that in the latest busy ticks that did not.
 *
 * <p>Only ticks of one overload are compared, since code and CPU may be very different by the next.
 * A compilation, a close or a neighbour can only make a tick slower, so a saving that has been seen
 * is believed until the overload ends. See {@code journal/decisions/sampling-on-trial.md}.
 */
final class SamplingTrial {

  /** Only a busy tick shows the cost of an event, and not that of waking up for a few. */
  private static final double BUSY_SHARE = 0.8;

  /** An overload has ended once no tick has been busy for this long. */
  private static final double CALM_MS = 3000;

  /** A sample is less accurate, so it must save at least this share of the time. */
  private static final double LEAST_SAVING = 0.05;

  // Both give the sampler's code time to be compiled, and its reservoirs time to fill.
  private static final double TELLING_MS = 5000;
  private static final double TELLING_EVENTS = 2_000_000;

  /** After so long without sampling, the input may have changed, and it is worth another trial. */
  private static final double FORGETS_AFTER_MS = 60_000;

  private static final double EXACT_HALF_LIFE_MS = 300;
  private static final double SAMPLED_HALF_LIFE_MS = 3000;

  // Decaying sums of time and of events.
  private double exactMs;
  private double exactEvents;
  private double sampledMs;
  private double sampledEvents;

  private double triedMs;
  private double triedEvents;
  private double sinceTriedMs;
  private double sinceBusyMs;
  private boolean hasSaved;

  /** Takes a tick, a share of which went on some events. Of those, some were read by sampling. */
  void tick(double elapsedMs, double shareOfTick, long events, long sampled) {
    boolean isBusy = shareOfTick >= BUSY_SHARE && events > 0;
    sinceBusyMs = isBusy ? 0 : sinceBusyMs + elapsedMs;
    sinceTriedMs = sampled > 0 ? 0 : sinceTriedMs + elapsedMs;
    if (sinceBusyMs > CALM_MS) {
      exactMs = exactEvents = 0;
    }
    if (sinceBusyMs > CALM_MS || sinceTriedMs > FORGETS_AFTER_MS) {
      triedMs = triedEvents = sampledMs = sampledEvents = 0;
      hasSaved = false;
    }
    if (isBusy) {
      measure(elapsedMs, shareOfTick * elapsedMs, events, sampled);
      hasSaved |= isTelling() && savesTime();
    }
  }

  private void measure(double elapsedMs, double workMs, long events, long sampled) {
    // This decays in every tick, so that one exact tick outweighs any that were long ago.
    double kept = exactEvents < 1 ? 1 : ExponentialDecay.kept(elapsedMs, EXACT_HALF_LIFE_MS);
    exactMs *= kept;
    exactEvents *= kept;
    if (sampled == 0) {
      exactMs += workMs;
      exactEvents += (double) events;
    } else if (2 * sampled > events) {
      kept = ExponentialDecay.kept(elapsedMs, SAMPLED_HALF_LIFE_MS);
      sampledMs = kept * sampledMs + workMs;
      sampledEvents = kept * sampledEvents + (double) events;
      triedMs += elapsedMs;
      triedEvents += (double) events;
    }
  }

  private boolean isTelling() {
    return triedMs >= TELLING_MS && triedEvents >= TELLING_EVENTS && exactEvents > 0;
  }

  private boolean savesTime() {
    return sampledMs / sampledEvents <= (1 - LEAST_SAVING) * exactMs / exactEvents;
  }

  boolean hasSavedNothing() {
    return isTelling() && !hasSaved;
  }
}
