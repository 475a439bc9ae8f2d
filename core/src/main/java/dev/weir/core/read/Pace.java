package dev.weir.core.read;

import static java.util.Comparator.comparingDouble;

import dev.weir.core.job.Schedule;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Decides how much of each partition a {@link Bundle} reads, so that its window is finished on
 * time. It is the whole of Weir's load shedder.
 *
 * <p>Cursors take turns, and a round of turns is about as much work as the reader has lately done
 * in a fifth of a second. At each turn a cursor's keep probability is what it can still read before
 * its window is due, at the speed that it has been getting, over what is left of that window. That
 * speed is measured by the clock and for each cursor, so a slow CPU, broker or link and a pause all
 * have the same effect, and only on the partitions that they touch. A wrong guess is put right at
 * the next turn, and the last turn takes whatever is left.
 *
 * <p>Before it skips any offset, a reader that is short of CPU stops decoding every event.
 */
final class Pace {

  /** What a cursor does next: it reads {@code length} of the next {@code range} offsets. */
  record Turn(long range, long length) {
    boolean skips() {
      return length < range;
    }
  }

  /** How one cursor has fared. */
  static final class History {
    /** Its part of the bundle's reading. */
    private double share = 1;

    // In recent turns: the offsets that it read, and those that its share should have given it.
    private double read;
    private double expected;

    private long turnMs;
    private long rangeEndsMs;
    private long skippedMs = Long.MIN_VALUE / 2;
    private long lastIntervalMs;
    private boolean wasBehind;
    private long readInTurn;

    void read(long offsets) {
      readInTurn += offsets;
    }
  }

  private static final double TURNS_IN_A_RANGE = 1.5;

  /** However idle a partition has been, it gets this much of an equal share. */
  private static final double LEAST_SHARE = 0.1;

  /**
   * With hashed keys, the heaviest partitions still get this share of the mean keep probability.
   */
  private static final double FLOOR_OF_MEAN_KEEP = 1 / 3.0;

  /** The weight that a cursor's earlier turns keep at each new one. */
  private static final double MEMORY = 0.75;

  /** A reader decodes everything again once that would take less than this share of its time. */
  private static final double EXACT_FITS_BELOW = 0.85;

  private final Schedule schedule;
  private final Throughput throughput;
  private final LongUnaryOperator fixedDueMs;

  private boolean decodesAll = true;
  private long skippedMs = Long.MIN_VALUE / 2;
  private double roundMs;

  /**
   * Starts by shedding nothing.
   *
   * @param fixedDueMs when a window must be finished, or null to go by its close
   */
  Pace(Schedule schedule, Throughput throughput, LongUnaryOperator fixedDueMs) {
    this.schedule = schedule;
    this.throughput = throughput;
    this.fixedDueMs = fixedDueMs;
    roundMs = (double) schedule.roundMs();
  }

  boolean decodesAll() {
    return decodesAll;
  }

  /** Whether it has skipped offsets in the last few rounds. */
  boolean isSkipping(long nowMs) {
    return nowMs - skippedMs < 5 * schedule.roundMs();
  }

  private boolean isSkipping(Cursor cursor, long nowMs) {
    return nowMs - cursor.pace.skippedMs < 10 * schedule.roundMs();
  }

  /** How long a round of turns should take now. Rounds shorten as a window comes due. */
  double roundMs() {
    return roundMs;
  }

  /**
   * Shares the next round out among the cursors that are ready.
   *
   * <p>If every stratum is spread over all partitions, its bound rests on the lowest keep
   * probability, so all get the same. If keys are hashed, a heavy partition is heavy because of a
   * few large groups, which a thin sample estimates well, while a light one is cheap to read in
   * full and then answers for all its groups within the target.
   *
   * @param longestRoundMs how long the bundle may keep the reader from other work
   */
  void share(List<Cursor> ready, boolean keysAreHashed, double longestRoundMs, long nowMs) {
    double[] needs = new double[ready.size()];
    double needed = 0;
    double soonestMs = Double.POSITIVE_INFINITY;
    for (int i = 0; i < needs.length; i++) {
      double leftMs = leftMs(ready.get(i), nowMs);
      needs[i] = (1 + ready.get(i).leftOfWindow()) / leftMs;
      needed += needs[i];
      soonestMs = Math.min(soonestMs, leftMs);
    }
    roundMs = Math.min(longestRoundMs, Math.max(schedule.roundMs() / 4.0, soonestMs / 4));
    double speed = lastingSpeed(ready.get(0));
    for (int i = 0; i < needs.length; i++) {
      ready.get(i).pace.share = Math.max(needs[i] / needed, LEAST_SHARE / needs.length);
    }
    if (keysAreHashed && needed > speed) {
      favourLight(ready, needs, speed, nowMs);
    }
  }

  /**
   * Shares a speed out in three steps. Every partition gets a floor. Then the ordinary ones, which
   * hold most of the groups, are raised together until they are read in full. What is left goes to
   * the lightest of the heavy ones. Those that have begun to skip count as heavier, so that two of
   * about the same rate do not swap places and both end up sampled.
   */
  private void favourLight(List<Cursor> ready, double[] needs, double speed, long nowMs) {
    ToDoubleFunction<Integer> weight = i -> needs[i] * (isSkipping(ready.get(i), nowMs) ? 1.2 : 1);
    List<Integer> lightestFirst =
        IntStream.range(0, needs.length).boxed().sorted(comparingDouble(weight)).toList();
    double floorKeep = FLOOR_OF_MEAN_KEEP * speed / Arrays.stream(needs).sum();
    double ordinaryUpTo = 2 * needs[lightestFirst.get(needs.length / 2)];
    long ordinaryLeft = Arrays.stream(needs).filter(need -> need <= ordinaryUpTo).count();
    double headroom = 1.5 * Math.max(1, speed / throughput.eventsPerMs(decodesAll));
    double spare = (1 - FLOOR_OF_MEAN_KEEP) * speed;
    for (int i : lightestFirst) {
      double wanted = needs[i] * (1 - floorKeep);
      double extra = Math.min(wanted, spare / (double) Math.max(1, ordinaryLeft));
      ordinaryLeft -= needs[i] <= ordinaryUpTo ? 1 : 0;
      spare -= extra;
      // One that is to be read in full gets more than it needs, and so keeps its lag small.
      double given = (needs[i] * floorKeep + extra) * (extra == wanted ? headroom : 1);
      ready.get(i).pace.share = Math.max(given / speed, LEAST_SHARE / needs.length);
    }
  }

  /** Chooses between decoding every event and a sample. Call it at each tick. */
  void chooseDecoding(List<Cursor> ready, long nowMs) {
    double needed = 0;
    boolean isBehind = false;
    double arriving = 0;
    for (Cursor cursor : ready) {
      needed += cursor.leftOfWindow() / leftMs(cursor, nowMs);
      arriving += cursor.eventsPerSecond() / 1e3;
      isBehind |= cursor.backlog() > 0 && lagMs(cursor, nowMs) > slackMs() / 2;
    }
    double load = Math.max(needed, arriving) / throughput.eventsPerMs(true);
    decodesAll = decodesAll ? !isBehind || load <= 1 : load < EXACT_FITS_BELOW;
  }

  /** How many offsets a cursor gets in one round. */
  double quota(Cursor cursor) {
    return speedOf(cursor) * roundMs;
  }

  private double speedOf(Cursor cursor) {
    return throughput.eventsPerMs(decodesAll) * cursor.pace.share;
  }

  /** Whether a cursor is so far behind that it may have to skip. */
  boolean isBehind(Cursor cursor, long nowMs) {
    return isSkipping(cursor, nowMs) || lagMs(cursor, nowMs) > slackMs();
  }

  /**
   * Plans a cursor's next range.
   *
   * @param fit the share of its quota that its connection can carry in a round
   */
  Turn plan(Cursor cursor, double fit, long nowMs) {
    double quota = Math.max(fit * quota(cursor), cursor.arrivals.blockOffsets());
    if (!isBehind(cursor, nowMs)) {
      return new Turn(1 + (long) quota, 1 + (long) quota);
    }
    long passable = cursor.passable();
    double turnsLeft = Math.max(1, leftMs(cursor, nowMs) / (TURNS_IN_A_RANGE * roundMs));
    double range = cursor.leftOfWindow() / turnsLeft;
    if (passable == 0 || range <= quota) {
      boolean isStale = nowMs - cursor.arrivals.heardMs() > 3 * schedule.roundMs();
      long length = isStale || range > quota ? 1 : 1 + (long) quota;
      return new Turn(length, length);
    }
    // The whole range is put in a seeded order. The clock decides how much of it is read.
    long chosen = 1.5 * range < (double) passable ? (long) range : passable;
    cursor.pace.rangeEndsMs =
        nowMs + (long) (TURNS_IN_A_RANGE * roundMs * Math.min(1, chosen / range));
    return new Turn(chosen, Math.max(1, chosen - 1));
  }

  /**
   * Whether a cursor's range has had its time. The rank that it reached is its keep probability.
   */
  boolean isOutOfTime(Cursor cursor, long nowMs) {
    return nowMs >= cursor.pace.rangeEndsMs;
  }

  private double lastingSpeed(Cursor cursor) {
    double readMs = (double) Math.max(schedule.roundMs(), cursor.readToMs() - cursor.windowMs());
    return throughput.lastingEventsPerMs(decodesAll, readMs / (double) schedule.windowMs());
  }

  /** Notes that a cursor is about to fetch, and learns from how its last fetch went. */
  void beginTurn(Cursor cursor, long nowMs) {
    History history = cursor.pace;
    long intervalMs = nowMs - history.turnMs;
    boolean wasPause = intervalMs > 3 * Math.max(history.lastIntervalMs, schedule.roundMs());
    if (history.wasBehind && !wasPause) {
      // Short turns count for less, so that the memory is of rounds.
      double kept = Math.pow(MEMORY, intervalMs / roundMs);
      history.read = kept * history.read + (double) history.readInTurn;
      history.expected = kept * history.expected + speedOf(cursor) * (double) intervalMs;
    }
    history.lastIntervalMs = history.turnMs == 0 ? 0 : intervalMs;
    history.turnMs = nowMs;
    history.readInTurn = 0;
    history.wasBehind = cursor.arc() != null || (double) cursor.backlog() > quota(cursor);
    if (cursor.arc() != null) {
      skippedMs = history.skippedMs = nowMs;
    }
  }

  /** Notes that a cursor must wait for others, which says nothing of its speed. */
  void holdBack(Cursor cursor) {
    cursor.pace.wasBehind = false;
  }

  /** How long the input that a cursor has yet to pass took to arrive. */
  private static double lagMs(Cursor cursor, long nowMs) {
    return 1e3 * (double) cursor.backlog() / (1 + cursor.eventsPerSecond())
        + (double) (nowMs - cursor.arrivals.heardMs());
  }

  /** A lag that may be only a hiccup. */
  private double slackMs() {
    return fixedDueMs != null ? 0 : schedule.readerLagMs() / 2.0;
  }

  /**
   * The time until a cursor's window is due. A reader that skips anyway gains nothing by finishing
   * late, since the time comes out of the next window. One that is far behind, or that may yet read
   * everything, takes all the time there is.
   */
  private double leftMs(Cursor cursor, long nowMs) {
    double dueMs;
    if (fixedDueMs != null) {
      dueMs = (double) fixedDueMs.applyAsLong(cursor.windowMs());
    } else {
      double latestMs = (double) schedule.readerLagMs();
      double wantedMs = isSkipping(cursor, nowMs) ? lagMs(cursor, nowMs) / 2 : latestMs;
      dueMs =
          (double) cursor.windowEndMs() + Math.min(latestMs, Math.max(0.4 * latestMs, wantedMs));
    }
    return Math.max(schedule.roundMs() / 4.0, dueMs - (double) nowMs);
  }
}
