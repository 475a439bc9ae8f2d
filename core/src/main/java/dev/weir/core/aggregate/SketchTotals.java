package dev.weir.core.aggregate;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.sketch.Sketch;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;

/**
 * Each group's percentile or distinct count over some windows, from the sketches that their bounds
 * carry. Groups share no state, so different threads may change them at once.
 */
public final class SketchTotals implements TotalColumn {

  private final Job job;
  private final Measure measure;
  private final double confidence;

  /** Null for a group that surely has no value. */
  private Sketch[] sketches = {};

  SketchTotals(Job job, Measure measure, double confidence) {
    this.job = job;
    this.measure = measure;
    this.confidence = confidence;
  }

  @Override
  public void reserve(int groups) {
    sketches = FlatArrays.reserve(sketches, groups);
  }

  private Sketch newSketch() {
    return SketchBounds.newSketch(measure.numerator().kind());
  }

  private Sketch sketchOf(int group) {
    if (sketches[group] == null) {
      sketches[group] = newSketch();
    }
    return sketches[group];
  }

  /** A bound without its sketch says nothing of a longer time. */
  @Override
  public void add(int group, Bound window, BoundAccumulator.Kind error, double ofVariance) {
    if (window.sketch() == null) {
      allowForUnseen(group, Double.POSITIVE_INFINITY);
    } else {
      sketchOf(group).merge(Sketch.fromBytes(window.sketch().bytes()));
    }
  }

  @Override
  public void allowForUnseen(int group, double events) {
    if (events > 0) {
      sketchOf(group).allowForMissing(events);
    }
  }

  @Override
  public void allowForSkipped(int group, double events) {
    if (events > 0) {
      sketchOf(group).allowForHidden(events);
    }
  }

  @Override
  public void merge(int group, TotalColumn other, int itsGroup) {
    Sketch theirs = ((SketchTotals) other).sketches[itsGroup];
    if (theirs != null) {
      sketchOf(group).merge(theirs);
    }
  }

  @Override
  public void mergeGroup(int group, TotalColumn other, int itsGroup) {
    merge(group, other, itsGroup);
  }

  @Override
  public Bound bound(int group) {
    return SketchBounds.of(
        sketches[group] == null ? newSketch() : sketches[group], job, measure, confidence);
  }

  @Override
  public void write(int group, WireWriter out) {
    out.flag(sketches[group] != null);
    if (sketches[group] != null) {
      sketches[group].write(out);
    }
  }

  @Override
  public void read(int group, WireReader in) {
    sketches[group] = in.flag() ? Sketch.read(in) : null;
  }

  @Override
  public void retain(int[] kept) {
    FlatArrays.retain(sketches, kept);
  }

  @Override
  public long ownBytes(int group) {
    return sketches[group] == null ? 0 : sketches[group].heapBytes();
  }

  @Override
  public long ownBytes() {
    return Arrays.stream(sketches).filter(Objects::nonNull).mapToLong(Sketch::heapBytes).sum();
  }

  @Override
  public long bytes() {
    return (long) SketchColumn.REFERENCE_BYTES * sketches.length + ownBytes();
  }
}
