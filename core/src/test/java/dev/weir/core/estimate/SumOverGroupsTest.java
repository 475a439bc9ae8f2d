package dev.weir.core.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class SumOverGroupsTest {

  private static final double ARM = 100;
  private static final Bound ROW = new Bound(1000, 1000 - ARM, 1000 + ARM);
  private static final double NONE = Double.NaN;

  private final SumOverGroups total = new SumOverGroups(1);

  @Test
  void errorsFromTheSameBlocksAddLinearly() {
    for (int group = 0; group < 4; group++) {
      addGroup(inReplicate(3, 1));
    }

    assertThat(arm()).isEqualTo(4 * ARM);
  }

  @Test
  void oneSkippedBatchMayHoldSomeOfEveryGroup() {
    for (int group = 0; group < 4; group++) {
      addGroup(inReplicate(group, 1));
    }

    assertThat(arm()).isEqualTo(4 * ARM);
  }

  @Test
  void overManyWindowsErrorsThatSeemToCancelAreTakenAsNearlyIndependent() {
    addGroup(DoubleStream.generate(() -> inReplicate(0, 1)).limit(400).toArray());
    addGroup(DoubleStream.generate(() -> inReplicate(0, -1)).limit(400).toArray());

    assertThat(arm()).isBetween(1.41 * 20 * ARM, 1.45 * 20 * ARM);
  }

  @Test
  void aGroupWithoutReplicatesAddsLinearly() {
    addGroup(inReplicate(0, 1));
    addGroup(NONE);
    addGroup(NONE);

    assertThat(arm()).isEqualTo(3 * ARM);
  }

  @Test
  void aGroupsWindowsWithoutReplicatesMayStillErrTogether() {
    for (int group = 0; group < Replicates.COUNT; group++) {
      addGroup(inReplicate(group, 1), NONE);
    }

    assertThat(arm()).isBetween(Math.hypot(16, 4) * ARM, 21 * ARM);
  }

  private static double inReplicate(int place, double value) {
    double[] replicates = new double[Replicates.COUNT];
    replicates[place] = value;
    return Replicates.pack(replicates);
  }

  private void addGroup(double... byWindow) {
    double[] sums = BoundAccumulator.zero(1);
    double[] replicates = Replicates.zero(1);
    for (double packed : byWindow) {
      BoundAccumulator.add(sums, 0, ROW, BoundAccumulator.Kind.REPLICATED, ARM);
      if (!Double.isNaN(packed)) {
        Replicates.add(replicates, 0, packed, ARM);
      }
    }
    total.add(sums, replicates);
  }

  private double arm() {
    return BoundAccumulator.bound(total.sums(), 0, 0x1p53).arm();
  }
}
