package dev.weir.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionTest {

  private final Event event = new Event(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aComparisonWithNullIsFalseEvenWhenNegated(boolean negated) {
    assertThat(new Condition.TextIn(0, List.of("a"), negated).test(event)).isFalse();
    assertThat(new Condition.Between(0, -1, 1, negated).test(event)).isFalse();
    assertThat(new Condition.Present(0, negated).test(event)).isEqualTo(negated);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "3,true", "5,true", "6,false"})
  void aRangeIncludesBothEnds(long value, boolean inside) {
    event.setNumber(0, value);

    assertThat(new Condition.Between(0, 3, 5, false).test(event)).isEqualTo(inside);
    assertThat(new Condition.Between(0, 3, 5, true).test(event)).isEqualTo(!inside);
  }

  @Test
  void textMatchesOnlyItselfInAnyScript() {
    List<String> texts = List.of("t", "tv", "tvs", "TV", "é", "Ã©", "té", "tè", "東京", "🌊");
    for (String text : texts) {
      byte[] bytes = ("[" + text + "]").getBytes(UTF_8);
      event.setText(0, bytes, 1, bytes.length - 2);

      assertThat(texts)
          .filteredOn(value -> new Condition.TextIn(0, List.of(value), false).test(event))
          .containsExactly(text);
    }
  }
}
