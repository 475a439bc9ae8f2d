package dev.weir.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CsvFormatTest {

  @Test
  void noTwoNamesArePrintedAlike() {
    assertThat(Stream.of("-5", "'-5", "''-5", "'s").map(n -> CsvFormat.cell(Field.text("g"), n)))
        .containsExactly("\"'-5\"", "\"''-5\"", "\"'''-5\"", "\"'s\"");
  }

  @Test
  void aHeadingIsQuotedOnlyIfItMustBe() {
    assertThat(CsvFormat.heading("events, all")).isEqualTo("\"events, all\"");
    assertThat(CsvFormat.heading("spend")).isEqualTo("spend");
  }

  @Test
  void aSumOfAmountsIsMoney() {
    assertThat(isMoney("SUM(qty * cost_micros)")).isTrue();
    assertThat(isMoney("SUM(cost_micros) / COUNT(*)")).isTrue();
    assertThat(isMoney("SUM(qty)")).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: GATEWAY-41, money is told by an expression's text, not by its unit",
      withExceptions = AssertionError.class)
  void anAmountTimesAQuantityIsMoney() {
    assertThat(isMoney("SUM(cost_micros * qty)")).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: GATEWAY-41, money is told by an expression's text, not by its unit",
      withExceptions = AssertionError.class)
  void anAmountOverACountWhoseConditionNamesAnAmountIsMoney() {
    assertThat(isMoney("SUM(cost_micros) / SUM(CASE WHEN cost_micros > 0 THEN 1 ELSE 0 END)"))
        .isTrue();
  }

  private static boolean isMoney(String column) {
    Job job =
        JobFile.parse(
            """
            topic: t
            fields:
              cost_micros: {type: integer, min: 0, max: 1000}
              qty: {type: integer, min: 0, max: 10}
            queries:
              q:
                sql: SELECT %s AS v FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)
            """
                .formatted(column));
    return CsvFormat.Money.of(job, job.queries().get(0), Optional.empty()).measures().contains("v");
  }
}
