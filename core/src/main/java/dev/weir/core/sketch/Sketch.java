package dev.weir.core.sketch;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * A summary of one group's values, with all that its bound needs. Its bytes are the same however
 * the events are ordered, or split among sketches that are then merged. So a longer window, or a
 * total over groups, is a merge and nothing more.
 *
 * <p>This class holds what is known of the events that were <i>not</i> read.
 */
public abstract sealed class Sketch permits PercentileSketch, DistinctSketch {

  /** The weight of one event. Weights are whole numbers, so that they add up in any order. */
  static final int UNIT = 256;

  /** Stored sketches hold its hashes, so it can never change. */
  static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final int PERCENTILE = 0;
  private static final int DISTINCT = 1;
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final int RANGES_PRECISION = 5;

  /** In what one range skips, since two ranges' skipped offsets may adjoin. */
  private static final double LONGEST_GAP = 1.5;

  private static final double MOST_RANGES_HIDDEN = 4;

  private long missingEvents;
  private long hiddenEvents;
  private long skippedWeight;

  /** Counts the sampled ranges that had an event. Null if none had. */
  private UltraLogLog ranges;

  /** Adds the item of an event that was certain to be read. */
  public abstract void add(long item);

  /**
   * Adds the item of an event in a sampled range.
   *
   * @param odds how many skipped events it stands for
   * @param draw names the range. Events of one range are read or skipped together.
   */
  public final void add(long item, double odds, long draw) {
    if (odds == 0) {
      add(item);
      return;
    }
    long range = HASHER.hashLongToLong(draw);
    long weight = weightOf(odds);
    if (ranges == null) {
      ranges = UltraLogLog.create(RANGES_PRECISION);
    }
    ranges.add(range);
    skippedWeight += weight;
    addSampled(item, weight, range);
  }

  /** Allows for the worst that some more events could be. Their number may be infinite. */
  public final void allowForMissing(double events) {
    missingEvents = saturatedSum(missingEvents, (long) Math.ceil(events));
  }

  /**
   * Allows for a run of events that a draw may have skipped without a trace. Weights make up for
   * such runs on average, so only the largest allowance is kept.
   */
  public final void allowForHidden(double events) {
    hiddenEvents = Math.max(hiddenEvents, (long) Math.ceil(events));
  }

  /**
   * The largest allowance that {@link #allowForHidden} gave to it, or to any that it has merged.
   */
  public final double hiddenAllowance() {
    return events(hiddenEvents);
  }

  /**
   * For a merge of several groups, given the sum of their {@link #hiddenAllowance}s. One skipped
   * batch may hold a run of each, but no more than a few whole ranges can all escape.
   */
  public final void allowForHiddenInEachGroup(double events) {
    allowForHidden(Math.min(events, MOST_RANGES_HIDDEN * skippedEvents() / sampledRanges()));
  }

  /** Adds another sketch of the same kind, which is left as it was. */
  public final void merge(Sketch other) {
    mergeItems(other);
    missingEvents = saturatedSum(missingEvents, other.missingEvents);
    hiddenEvents = Math.max(hiddenEvents, other.hiddenEvents);
    skippedWeight += other.skippedWeight;
    if (other.ranges != null) {
      ranges = ranges == null ? other.ranges.copy() : ranges.add(other.ranges);
    }
  }

  public abstract Sketch copy();

  /**
   * For a sample whose odds were not known as it was drawn. Every item must have been added at even
   * odds, and the copy has these instead.
   */
  public final Sketch atOdds(double odds) {
    Sketch copy = copy();
    if (isSampled()) {
      copy.skippedWeight = skippedWeight / UNIT * weightOf(odds);
      copy.reweigh(weightOf(odds));
    }
    return copy;
  }

  private static long weightOf(double odds) {
    return Math.max(1, Math.round(odds * UNIT));
  }

  /** Whether it has no item. It may still allow for some. */
  public abstract boolean isEmpty();

  /** Whether no event was skipped or is missing, so that reading them again would add nothing. */
  public final boolean isComplete() {
    return missingEvents == 0 && hiddenEvents == 0 && skippedWeight == 0;
  }

  /** The same of a sketch's bytes. */
  public static boolean isComplete(byte[] bytes) {
    return bytes[1] != 0;
  }

  /** About the most that a sketch with these contents takes, however its arrays have grown. */
  public abstract long heapBytes();

  public final void write(WireWriter out) {
    out.number(this instanceof PercentileSketch ? PERCENTILE : DISTINCT).flag(isComplete());
    if (!isComplete()) {
      out.number(missingEvents).number(hiddenEvents).number(skippedWeight);
    }
    if (ranges != null) {
      out.bytes(ranges.getState());
    }
    writeItems(out);
  }

  public final byte[] toBytes() {
    WireWriter out = new WireWriter();
    write(out);
    return out.toBytes();
  }

  public static Sketch read(WireReader in) {
    int kind = in.integer();
    Sketch sketch =
        switch (kind) {
          case PERCENTILE -> new PercentileSketch();
          case DISTINCT -> new DistinctSketch();
          default -> throw new IllegalArgumentException("Unknown kind of sketch: " + kind);
        };
    if (!in.flag()) {
      sketch.missingEvents = in.number();
      sketch.hiddenEvents = in.number();
      sketch.skippedWeight = in.number();
    }
    if (sketch.isSampled()) {
      sketch.ranges = UltraLogLog.wrap(in.bytes());
    }
    sketch.readItems(in);
    return sketch;
  }

  public static Sketch fromBytes(byte[] bytes) {
    return read(new WireReader(bytes));
  }

  /**
   * Adds an item of a sampled range.
   *
   * @param weight the odds, in {@link #UNIT}s
   * @param range a hash that names the range
   */
  abstract void addSampled(long item, long weight, long range);

  /** Changes the weight of every event from one {@link #UNIT} to this. */
  abstract void reweigh(long weight);

  abstract void mergeItems(Sketch other);

  abstract void writeItems(WireWriter out);

  abstract void readItems(WireReader in);

  /** How many events the largest run in its sampled ranges stands for; 0 if all could be chance. */
  abstract double largestRun();

  /**
   * Allows for the group having so many more events than the weights say. They are taken to be like
   * the sample only up to its own worth.
   */
  void allowForMoreEvents(double events) {
    allowForHidden(events - skippedEvents());
  }

  final boolean isSampled() {
    return skippedWeight > 0;
  }

  /** How many events those of its sampled ranges stand for, beside themselves. */
  public final double skippedEvents() {
    return (double) skippedWeight / UNIT;
  }

  final double sampledRanges() {
    return ranges == null ? 1 : Math.max(1, ranges.getDistinctCountEstimate());
  }

  final double missingEvents() {
    return events(missingEvents);
  }

  final double hiddenEvents() {
    return Math.max(events(hiddenEvents), hideableRun(skippedEvents() / sampledRanges()));
  }

  /** Any longer run would leave a trace in what was read. */
  final double hideableRun(double skippedInARange) {
    return Math.min(largestRun(), LONGEST_GAP * skippedInARange);
  }

  static double events(long count) {
    return count == UNKNOWN ? Double.POSITIVE_INFINITY : (double) count;
  }

  static long saturatedSum(long one, long other) {
    return one + other < 0 ? UNKNOWN : one + other;
  }
}
