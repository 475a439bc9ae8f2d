package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class CircularSampleTest {

  private static final int FROM = 1000;
  private static final int RANGE = 50;

  @Property
  void everyOffsetIsReadFromAsManyStartsAsTheArcIsLong(
      @ForAll @IntRange(min = 1, max = RANGE) int length) {
    int[] timesRead = new int[RANGE];
    for (int start = 0; start < RANGE; start++) {
      CircularSample arc = new CircularSample(FROM, FROM + RANGE, length, (start + 0.5) / RANGE);
      assertThat(2 * (arc.pieceEnd() - arc.next())).isGreaterThanOrEqualTo(length);
      while (!arc.isComplete()) {
        timesRead[(int) arc.next() - FROM]++;
        arc.readTo(arc.next() + 1);
      }
      assertThat(arc.read()).isEqualTo(length);
    }

    assertThat(timesRead).containsOnly(length);
  }
}
