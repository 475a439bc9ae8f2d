package dev.weir.core.sketch;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * Counts distinct values, which it takes as their {@linkplain #hash hashes}.
 *
 * <p>If ranges were skipped, the bound runs from the items that were seen to the most that {@link
 * SampledItems} finds plausible. Dividing by the keep probability would be right only if no item
 * came twice.
 */
public final class DistinctSketch extends Sketch {

  /** Half of the 4 KB then goes to the sampled items, whose error is far larger anyway. */
  private static final int PRECISION_IF_SAMPLED = 11;

  private final SeenItems seen = new SeenItems();

  /** Null until an event of a sampled range is added. */
  private SampledItems sampled;

  /** How many more events than the weights say may have been skipped. */
  private long moreEvents;

  public static long hash(long value) {
    return HASHER.hashLongToLong(value);
  }

  public static long hash(byte[] text, int start, int length) {
    return HASHER.hashBytesToLong(text, start, length);
  }

  @Override
  public void add(long item) {
    seen.add(item);
  }

  @Override
  void addSampled(long item, long weight, long range) {
    sampled().add(item, weight, range);
    seen.add(item);
  }

  private SampledItems sampled() {
    if (sampled == null) {
      sampled = new SampledItems();
      seen.limitPrecision(PRECISION_IF_SAMPLED);
    }
    return sampled;
  }

  public Bound bound(double confidence) {
    ConfidenceConstants constants = ConfidenceConstants.stated(confidence);
    Bound read = seen.bound(constants);
    double unseen = 0;
    double most = hiddenEvents();
    if (sampled != null && Double.isFinite(most)) {
      unseen = Math.min(skippedEvents(), sampled.unseen(read.estimate()));
      double newShare = sampled.mostUnseen(read.high(), 0, constants) / skippedEvents();
      double otherArm = StrictMath.hypot(most, Math.min(1, newShare) * events(moreEvents));
      most = Math.max(unseen, sampled.mostUnseen(read.high(), otherArm, constants));
    }
    return new Bound(
        read.estimate() + Math.rint(unseen),
        read.low(),
        read.high() + Math.ceil(most) + missingEvents());
  }

  @Override
  double largestRun() {
    return sampled == null ? 0 : sampled.largestRun(sampledRanges());
  }

  @Override
  void allowForMoreEvents(double events) {
    super.allowForMoreEvents(events);
    moreEvents += (long) Math.ceil(Math.min(events, skippedEvents()));
  }

  @Override
  void reweigh(long weight) {
    sampled.reweigh(weight);
  }

  @Override
  void mergeItems(Sketch other) {
    DistinctSketch its = (DistinctSketch) other;
    if (its.sampled != null) {
      sampled().merge(its.sampled);
    }
    seen.merge(its.seen);
    moreEvents += its.moreEvents;
  }

  @Override
  public DistinctSketch copy() {
    DistinctSketch copy = new DistinctSketch();
    copy.merge(this);
    return copy;
  }

  @Override
  public boolean isEmpty() {
    return seen.isEmpty();
  }

  @Override
  public long heapBytes() {
    return 56 + seen.heapBytes() + (sampled == null ? 0 : 64 + sampled.heapBytes());
  }

  @Override
  void writeItems(WireWriter out) {
    seen.write(out);
    if (isSampled()) {
      sampled.write(out.number(moreEvents));
    }
  }

  @Override
  void readItems(WireReader in) {
    seen.read(in);
    if (isSampled()) {
      moreEvents = in.number();
      sampled().merge(SampledItems.read(in));
    }
  }
}
