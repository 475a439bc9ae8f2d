package dev.weir.core.read;

import dev.weir.core.control.Decay;

/**
 * How many events a reader gets through in a millisecond of work, by the clock. So it allows for
 * fetching, cold code, the collector, a quota and a busy neighbour without telling them apart.
 */
final class Throughput {

  private static final double HALF_LIFE_MS = 500;

  /** A longer tick was a pause, which says nothing of the speed after it. */
  private static final double LONGEST_TICK_MS = 3 * Reader.TICK_MS;

  /** The recent events and working time in one way of decoding. It starts from a slow guess. */
  private static final class Meter {
    double events = 2000;
    double busyMs = 10;
    long eventsInTick;
    boolean isMeasured;

    double eventsPerMs() {
      return events / busyMs;
    }
  }

  private final Meter decodingAll = new Meter();
  private final Meter sampling = new Meter();
  private double busyShare;

  void count(int events, boolean decodesAll) {
    (decodesAll ? decodingAll : sampling).eventsInTick += events;
  }

  /** Ends a tick, of which the reader spent a share working and the rest waiting for input. */
  void tick(double elapsedMs, double shareOfTick) {
    double countedMs = Math.min(elapsedMs, LONGEST_TICK_MS);
    busyShare = Decay.toward(busyShare, shareOfTick, countedMs, HALF_LIFE_MS);
    long events = decodingAll.eventsInTick + sampling.eventsInTick;
    if (events > 0) {
      Meter main = 2 * sampling.eventsInTick > events ? sampling : decodingAll;
      double kept = Decay.kept(countedMs, HALF_LIFE_MS);
      main.isMeasured = true;
      main.events = kept * main.events + (double) events;
      main.busyMs = kept * main.busyMs + Math.max(1e-3, shareOfTick * countedMs);
    }
    decodingAll.eventsInTick = sampling.eventsInTick = 0;
  }

  double eventsPerMs(boolean decodesAll) {
    return (decodesAll || !sampling.isMeasured ? decodingAll : sampling).eventsPerMs();
  }

  /** The share of the last second or so that the reader spent working. */
  double busyShare() {
    return busyShare;
  }
}
