package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class CircularSampleTest {

  private static final int FROM = 1000;
  private static final int RANGE = 50;

  @Property
  void everyOffsetIsReadFromAsManyStartsAsTheSampleIsLong(
      @ForAll @IntRange(min = 1, max = RANGE) int length) {
    int[] timesRead = new int[RANGE];
    for (int start = 0; start < RANGE; start++) {
      CircularSample circularSample =
          new CircularSample(FROM, FROM + RANGE, length, (start + 0.5) / RANGE);
      assertThat(2 * (circularSample.pieceEnd() - circularSample.next()))
          .isGreaterThanOrEqualTo(length);
      while (!circularSample.isComplete()) {
        timesRead[(int) circularSample.next() - FROM]++;
        circularSample.readTo(circularSample.next() + 1);
      }
      assertThat(circularSample.read()).isEqualTo(length);
    }

    assertThat(timesRead).containsOnly(length);
  }
}
