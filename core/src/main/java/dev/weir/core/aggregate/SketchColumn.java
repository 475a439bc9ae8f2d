package dev.weir.core.aggregate;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.sketch.DistinctSketch;
import dev.weir.core.sketch.PercentileSketch;
import dev.weir.core.sketch.Sketch;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Each group's sketch of its {@linkplain SketchBounds#item items}. An empty one takes no memory.
 */
public final class SketchColumn implements StateColumn {

  static final int REFERENCE_BYTES = 4;

  private final Aggregate aggregate;
  private Sketch[] sketches = {};
  private long sketchBytes;

  /** Null unless it has items of some {@linkplain #beginDraw draw}. */
  private SketchColumn drawn;

  private long draw;

  /** Null unless it {@linkplain #keepItems keeps} some group's. */
  private Map<Integer, ItemCounts> items;

  public SketchColumn(Aggregate aggregate) {
    this.aggregate = aggregate;
  }

  @Override
  public void reserve(int groups) {
    if (groups > sketches.length) {
      sketches = FlatArrays.reserve(sketches, groups);
    }
  }

  /** A group's sketch, which is left out of {@link #sketchBytes} until it has been changed. */
  private Sketch take(int group) {
    if (sketches[group] == null) {
      sketches[group] = SketchBounds.newSketch(aggregate.kind());
    } else {
      sketchBytes -= sketches[group].heapBytes();
    }
    return sketches[group];
  }

  @Override
  public void add(int group, long item) {
    take(group).add(item);
    sketchBytes += sketches[group].heapBytes();
    if (keepsItems(group)) {
      items.get(group).add(item, 1);
    }
    if (drawn != null) {
      drawnWith(group).add(group, item, 1, draw);
    }
  }

  /**
   * Makes a group that has no items yet {@link #exact}, at a cost in memory that nothing bounds.
   * Any group that is merged with it must keep its items too. They are neither written nor
   * retained.
   */
  public void keepItems(int group) {
    items = items == null ? new HashMap<>() : items;
    items.computeIfAbsent(group, any -> new ItemCounts());
  }

  private boolean keepsItems(int group) {
    return items != null && items.containsKey(group);
  }

  /** Has the items from now on be {@link #drawn} as well, as one draw of a sample. */
  public void beginDraw(long name) {
    drawnWith(0);
    draw = name;
  }

  /** A group's items of all draws, at {@linkplain Sketch#atOdds even odds}. */
  public Sketch drawn(int group) {
    return drawnWith(group).get(group);
  }

  private SketchColumn drawnWith(int group) {
    drawn = drawn == null ? new SketchColumn(aggregate) : drawn;
    drawn.reserve(group + 1);
    return drawn;
  }

  /** As {@link Sketch#add(long, double, long)}. */
  public void add(int group, long item, double odds, long range) {
    take(group).add(item, odds, range);
    sketchBytes += sketches[group].heapBytes();
  }

  @Override
  public void add(int[] groups, long[] items, int count) {
    for (int i = 0; i < count; i++) {
      add(groups[i], items[i]);
    }
  }

  @Override
  public void merge(int group, StateColumn other, int itsGroup) {
    Sketch theirs = ((SketchColumn) other).sketches[itsGroup];
    if (theirs != null) {
      merge(group, theirs);
    }
    if (other instanceof SketchColumn its && its.keepsItems(itsGroup)) {
      keepItems(group);
      items.get(group).addAll(its.items.get(itsGroup));
    }
    if (other instanceof SketchColumn its && its.drawn != null) {
      drawnWith(group).merge(group, its.drawnWith(itsGroup), itsGroup);
    }
  }

  public void merge(int group, Sketch more) {
    take(group).merge(more);
    sketchBytes += sketches[group].heapBytes();
  }

  /** It passes over the state of a group that is {@link GroupDictionary#ABSENT}. */
  @Override
  public void merge(int[] groups, int count, WireReader in) {
    for (int i = 0; i < count; i++) {
      Sketch read = in.flag() ? Sketch.read(in) : null;
      if (read != null && groups[i] != GroupDictionary.ABSENT) {
        merge(groups[i], read);
      }
    }
  }

  @Override
  public void write(int[] groups, int count, WireWriter out) {
    for (int i = 0; i < count; i++) {
      Sketch sketch = sketches[groups[i]];
      out.flag(sketch != null);
      if (sketch != null) {
        sketch.write(out);
      }
    }
  }

  /** A group's sketch, which the caller must not change. */
  public Sketch get(int group) {
    return sketches[group] == null ? SketchBounds.newSketch(aggregate.kind()) : sketches[group];
  }

  /** Only an estimate, unless the group's items are kept. */
  @Override
  public Optional<BigDecimal> exact(int group) {
    return keepsItems(group)
        ? items.get(group).valueOf(aggregate)
        : estimate(aggregate, get(group));
  }

  /** In whole units. */
  public static Optional<BigDecimal> estimate(Aggregate aggregate, Sketch sketch) {
    double anyConfidence = 0.95;
    Bound bound =
        sketch instanceof PercentileSketch values
            ? values.bound(aggregate.fraction(), anyConfidence, Long.MIN_VALUE, Long.MAX_VALUE)
            : ((DistinctSketch) sketch).bound(anyConfidence);
    return Optional.of(bound.estimate()).filter(Double::isFinite).map(BigDecimal::valueOf);
  }

  @Override
  public void retain(int[] kept) {
    FlatArrays.retain(sketches, kept);
    sketchBytes = IntStream.range(0, kept.length).mapToLong(this::bytesOf).sum();
  }

  public long bytesOf(int group) {
    return sketches[group] == null ? 0 : sketches[group].heapBytes();
  }

  /** No less than they take when written. A histogram's numbers are then a few bytes each. */
  long wireBytes() {
    return aggregate.kind() == Aggregate.Kind.PERCENTILE ? sketchBytes / 3 : sketchBytes;
  }

  /** What the sketches themselves take. */
  public long sketchBytes() {
    return sketchBytes;
  }

  @Override
  public long bytes() {
    return (long) REFERENCE_BYTES * sketches.length + sketchBytes;
  }
}
