package dev.weir.core.aggregate;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.MinMaxBounds;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;

/** Each group's MIN or MAX over some windows. Its bounds never miss, so no error needs a rule. */
public final class ExtremeTotals implements TotalColumn {
  private static final int WIDTH = 3;

  private final Job job;
  private final Measure measure;

  /** An estimate, a low and a high for each group. All are NaN until it has had a value. */
  private double[] rows = {};

  ExtremeTotals(Job job, Measure measure) {
    this.job = job;
    this.measure = measure;
  }

  @Override
  public void reserve(int groups) {
    int before = rows.length;
    rows = FlatArrays.reserve(rows, groups * WIDTH);
    Arrays.fill(rows, before, rows.length, Double.NaN);
  }

  @Override
  public void add(int group, Bound window, BoundAccumulator.Kind error, double ofVariance) {
    combine(group, window);
  }

  private void combine(int group, Bound other) {
    Bound both = MinMaxBounds.combine(measure.numerator().kind(), bound(group), other);
    rows[group * WIDTH] = both.estimate();
    rows[group * WIDTH + 1] = both.low();
    rows[group * WIDTH + 2] = both.high();
  }

  @Override
  public void allowForUnseen(int group, double most) {
    if (most > 0) {
      combine(group, MinMaxBounds.unseen(job, measure));
    }
  }

  @Override
  public void merge(int group, TotalColumn other, int itsGroup) {
    combine(group, other.bound(itsGroup));
  }

  @Override
  public void mergeGroup(int group, TotalColumn other, int itsGroup) {
    merge(group, other, itsGroup);
  }

  @Override
  public Bound bound(int group) {
    return new Bound(rows[group * WIDTH], rows[group * WIDTH + 1], rows[group * WIDTH + 2]);
  }

  @Override
  public void write(int group, WireWriter out) {
    Arrays.stream(rows, group * WIDTH, (group + 1) * WIDTH).forEach(out::real);
  }

  @Override
  public void read(int group, WireReader in) {
    for (int at = group * WIDTH; at < (group + 1) * WIDTH; at++) {
      rows[at] = in.real();
    }
  }

  @Override
  public void retain(int[] kept) {
    FlatArrays.retain(rows, WIDTH, kept);
    Arrays.fill(rows, kept.length * WIDTH, rows.length, Double.NaN);
  }

  @Override
  public long bytes() {
    return (long) Double.BYTES * rows.length;
  }
}
