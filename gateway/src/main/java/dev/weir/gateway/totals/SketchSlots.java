package dev.weir.gateway.totals;

import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.sketch.Sketch;
import dev.weir.gateway.row.ServedBound;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The slots of a query's percentiles and distinct counts. Such a total is the merge of its rows'
 * sketches. The slot's own sum takes nothing from rows, and counts the events that no row has:
 * those of unlisted groups, unused events and missing windows. So every rule that widens a count
 * widens a sketch too.
 */
public final class SketchSlots {

  /** About what a large sketch takes in the heap. */
  private static final int SKETCH_BYTES = 6 << 10;

  private final Job job;
  private final double confidence;
  private final List<Measure> measures;

  /** By slot, its sketch's number, or -1 for a sum. Percentiles of one value share a sketch. */
  private final int[] sketchOfSlot;

  /** For each sketch, the first slot that has it. */
  private final int[] slotOfSketch;

  SketchSlots(Job job, double confidence, List<Measure> bySlot) {
    this.job = job;
    this.confidence = confidence;
    measures = bySlot;
    List<Aggregate> states = bySlot.stream().map(each -> each.numerator().state()).toList();
    List<Aggregate> sketches = states.stream().filter(Aggregate::isSketch).distinct().toList();
    sketchOfSlot = states.stream().mapToInt(sketches::indexOf).toArray();
    slotOfSketch = sketches.stream().mapToInt(states::indexOf).toArray();
  }

  /** How many sketches a row has. */
  public int size() {
    return slotOfSketch.length;
  }

  boolean has(int slot) {
    return sketchOfSlot[slot] >= 0;
  }

  public int numberOf(int slot) {
    return sketchOfSlot[slot];
  }

  long bytesPerTotal() {
    return (long) SKETCH_BYTES * size();
  }

  Sketch unknown(int slot) {
    Sketch unknown = empty(slot);
    unknown.allowForMissing(Double.POSITIVE_INFINITY);
    return unknown;
  }

  private Sketch empty(int slot) {
    return SketchBounds.newSketch(measures.get(slot).numerator().kind());
  }

  public Merged none() {
    return new Merged();
  }

  /** The sketches of one total. */
  public final class Merged {
    private final Sketch[] sketches = new Sketch[size()];

    private Merged() {
      for (int number = 0; number < sketches.length; number++) {
        sketches[number] = empty(slotOfSketch[number]);
      }
    }

    public void add(ShardContribution piece, int row) {
      add(slot -> piece.sketch(row, slot));
    }

    /** The same, and raises a group's hidden runs, one for each sketch, to those of the row. */
    void add(ShardContribution piece, int row, double[] hidden, int first) {
      add(
          slot -> {
            Optional<Sketch> its = piece.sketch(row, slot);
            int at = first + sketchOfSlot[slot];
            hidden[at] = Math.max(hidden[at], its.map(Sketch::hiddenAllowance).orElse(0.0));
            return its;
          });
    }

    /** Takes those runs added up over its groups, once it has all of them. */
    void allowForHiddenInEachGroup(double[] events) {
      for (int number = 0; number < sketches.length; number++) {
        sketches[number].allowForHiddenInEachGroup(events[number]);
      }
    }

    void add(IntFunction<Optional<Sketch>> bySlot) {
      for (int number = 0; number < sketches.length; number++) {
        bySlot.apply(slotOfSketch[number]).ifPresent(sketches[number]::merge);
      }
    }

    void add(Merged other) {
      for (int number = 0; number < sketches.length; number++) {
        sketches[number].merge(other.sketches[number]);
      }
    }

    public byte[] toBytes(int number) {
      return sketches[number].toBytes();
    }

    long heapBytes() {
      return Stream.of(sketches).mapToLong(Sketch::heapBytes).sum();
    }

    /** In the units of its slot. */
    double estimate(int slot) {
      Measure measure = measures.get(slot);
      return SketchBounds.bare(sketches[sketchOfSlot[slot]], job, measure, confidence).estimate()
          / measure.scale();
    }

    boolean areComplete() {
      return Stream.of(sketches).allMatch(Sketch::isComplete);
    }

    ServedBound bound(int slot, Measure measure, double eventsWithoutRow) {
      Sketch all = sketches[sketchOfSlot[slot]].copy();
      all.allowForMissing(eventsWithoutRow);
      return ServedBound.of(SketchBounds.bare(all, job, measure, confidence));
    }
  }
}
