package dev.weir.core.aggregate;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * One aggregate of each group, over events that were certain to be decoded. The state is the same
 * however the events are ordered, or split among columns that are then merged. Values are in their
 * field's whole units.
 */
public sealed interface StateColumn extends GroupColumn
    permits SumColumn, ExtremeColumn, SketchColumn {
  void add(int group, long units);

  /** Adds a block of events. In so short a loop their cache misses overlap. */
  void add(int[] groups, long[] units, int count);

  /** Adds a group of another column of the same function. */
  void merge(int group, StateColumn other, int itsGroup);

  /** Writes some groups' states, one after another. */
  void write(int[] groups, int count, WireWriter out);

  /** Adds each state that {@link #write} wrote to a group. */
  void merge(int[] groups, int count, WireReader in);

  /** The value to the last digit; empty if the function has none for no events. */
  Optional<BigDecimal> exact(int group);
}
