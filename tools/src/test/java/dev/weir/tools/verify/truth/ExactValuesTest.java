package dev.weir.tools.verify.truth;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExactValuesTest {

  @Test
  void valuesThatComeAfterAnAnswerCountInTheNext() {
    ExactValues values = new ExactValues(new long[] {50, 90, 70, 60, 80});
    assertThat(values.percentile(0.5)).isEqualTo(70);

    values.add(10L, 1);
    assertThat(values.percentile(0.5)).isEqualTo(65);

    values.absorb(new ExactValues(new long[] {50, 20}));
    assertThat(values.distinct()).isEqualTo(7);
    assertThat(values.sorted()).containsExactly(10, 20, 50, 50, 60, 70, 80, 90);
  }
}
