package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/** What the groups for which a slice had no room may have had, by measure. */
final class DroppedGroups {

  private final PaneColumns columns;
  private final double[] together;
  private final double[] ofAnyOne;

  DroppedGroups(PaneColumns columns) {
    this.columns = columns;
    together = new double[columns.measures()];
    ofAnyOne = new double[columns.measures()];
  }

  boolean isEmpty() {
    return !(together[0] > 0);
  }

  /** Takes what was refused. It may be of the same group as anything that was refused before. */
  void refuse(List<Bound> row) {
    AbsentGroupAllowance most = AbsentGroupAllowance.upTo(columns, row, false);
    Arrays.setAll(together, measure -> together[measure] + most.most(measure));
    Arrays.setAll(ofAnyOne, measure -> together[measure]);
  }

  /** Takes a group that was held, and whose total says what it may have lost before that. */
  void evict(GroupTotalOverPanes total) {
    AbsentGroupAllowance own =
        AbsentGroupAllowance.upTo(columns, total.boundsOfHeld(MissingEvents.NONE), false);
    for (int measure : columns.sums) {
      together[measure] += own.most(measure);
      ofAnyOne[measure] = Math.max(ofAnyOne[measure], own.most(measure) + total.lost(measure));
    }
  }

  /** Adds those of another stretch of time. */
  void add(DroppedGroups other) {
    Arrays.setAll(together, measure -> together[measure] + other.together[measure]);
    Arrays.setAll(ofAnyOne, measure -> ofAnyOne[measure] + other.ofAnyOne[measure]);
  }

  /** Adds the total that stands for a group which is not held, and may be among these. */
  void addStandIn(GroupTotalOverPanes standIn, GroupTotalOverPanes to) {
    if (isEmpty()) {
      to.add(standIn);
    } else if (columns.keepsLargest) {
      to.add(standIn);
      to.mayHaveLost(measure -> ofAnyOne[measure]);
    } else {
      GroupTotalOverPanes wider = standIn.copy();
      wider.allowFor(new AbsentGroupAllowance(columns, this::together, false));
      to.add(wider);
    }
  }

  /** A limit on what they add up to, which may go into the bounds of other groups. */
  double together(int measure) {
    return columns.disclosable(together[0], measure, together[measure]);
  }

  void widen(double factor) {
    Arrays.setAll(together, measure -> factor * together[measure]);
    Arrays.setAll(ofAnyOne, measure -> factor * ofAnyOne[measure]);
  }

  void write(WireWriter out) {
    Arrays.stream(together).forEach(out::real);
    if (columns.keepsLargest) {
      Arrays.stream(ofAnyOne).forEach(out::sparseReal);
    }
  }

  void read(WireReader in, boolean isCompact) {
    Arrays.setAll(together, measure -> in.real());
    Arrays.setAll(ofAnyOne, measure -> isCompact ? in.sparseReal() : together[measure]);
  }
}
