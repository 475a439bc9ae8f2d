package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.Result;
import dev.weir.core.signed.SignedSumAnswer;
import dev.weir.query.JobFile;
import dev.weir.query.scan.Sale.Form;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that is given as exact is the one that SQL gives. */
class ExactValuesTest {

  private static final String JOB =
      """
      topic: sales
      key: shop|tier|kind
      fields:
        shop: {type: text}
        tier: {type: integer}
        kind: {type: text}
        price: {type: integer, min: 0, max: 1000000000000}
        tip: {type: integer, min: 0, max: 100, optional: true}
      queries:
        only:
          sql: SELECT %s AS total FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
      """;

  @ParameterizedTest
  @CsvSource({
    "SUM(price) / 10.0, 6004577, 600457.7",
    "SUM(price) * 0.1, 6004577, 600457.7",
    "SUM(price) / 1e6, 5, 0.000005",
    "SUM(price) * 1.1, 3, 3.3",
    "SUM(price) * 1.0000001, 999999999999, 1000000099998.9999999",
    "100 * COUNT(*) / SUM(price), 3, 33.333333333333333333"
  })
  void aScaledValueIsRoundedOnlyOnce(String measure, long price, double value) {
    assertThat(exactly(measure, sale(price, null))).isEqualTo(Bound.exact(value));
  }

  @ParameterizedTest
  @CsvSource({
    "SUM(price / 100.0), 1250, 25",
    "SUM(price / 1e6), 5, 0.00001",
    "SUM(1e-3 * price), 7, 0.014",
    "MAX(price / 60.0), 90, 1.5",
    "AVG(price * 9 / 5.0 + 32), 21, 69.8",
    "AVG((price - 32) / -1.8), 50, -10",
    "SUM(price / 3.0 - price / 7e0), 21, 8",
    "SUM(-(price / 8.0)), 1, -0.25",
    "SUM(price / 2 / 4.0), 5, 1",
    "SUM(CAST(price AS DOUBLE) * price), 3, 18",
    "COUNT(tip / 3.0), 3, 0"
  })
  void anOperandThatIsExactButForAConstantIsAddedExactly(String measure, long price, double value) {
    assertThat(exactly(measure, sale(price, null), sale(price, null)))
        .isEqualTo(Bound.exact(value));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SUM(ROUND(10.0 / price, 2)) | 6 | 1.67",
        "SUM(ROUND(SQRT(price), 3)) | 2 | 1.414",
        "SUM(FLOOR(LOG10(price))) | 999 | 2"
      })
  void aRoundedQuotientOrDoubleNeedsNoCast(String measure, long price, double value) {
    assertThat(exactly(measure, sale(price, null))).isEqualTo(Bound.exact(value));
  }

  @Test
  void aSumThatIsScaledPastWhatADoubleHoldsIsNotCalledExact() {
    Bound total = exactly("SUM(price) * 10001", sale(999_999_999_999L, null));

    assertThat(999_999_999_999L * 10_001).isBetween((long) total.low(), (long) total.high());
    assertThat(total.isWithin(1e-6)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(tip)",
        "SUM(tip) / COUNT(*)",
        "SUM(price) FILTER (WHERE kind = 'refund')",
        "SUM(price) FILTER (WHERE price > 5)"
      })
  void aSumOfNoValuesIsNull(String measure) {
    assertThat(exactly(measure, sale(5, null), sale(5, null))).isEqualTo(Bound.UNDEFINED);
  }

  @Test
  void aSumOfZerosIsZero() {
    assertThat(exactly("SUM(tip)", sale(5, null), sale(5, 0))).isEqualTo(Bound.exact(0));
  }

  @Test
  void anInvalidEventWithAKeyAddsZeroToTheSumOfARequiredField() {
    Sale invalid = new Sale("s", 0, false, 5, null, null, Form.INVALID_KEYED);

    assertThat(exactly("SUM(price)", invalid)).isEqualTo(Bound.exact(0));
  }

  @Test
  void aSampleThatCannotTellNullFromZeroIsNotCalledExact() {
    List<Sale> sales = Collections.nCopies(5000, sale(0, null));

    Result.Row row = row("SUM(tip)", sales, new Budget(1, 0.001));

    assertThat(row.measures().get(0).isExact()).as("%s", row).isFalse();
  }

  @Test
  void anIllegalValueOfAnOptionalFieldIsFlagged() {
    List<Sale> sales = List.of(sale(5, 7), sale(5, 101));

    Result.Row row = row("SUM(tip)", sales, Budget.EXACT);

    assertThat(row.reasons()).containsExactly(Result.Reason.INVALID_INPUT);
  }

  private static Sale sale(long price, Integer tip) {
    return new Sale("s", 0, false, price, tip, null, Form.KEYED);
  }

  private static Bound exactly(String measure, Sale... sales) {
    return row(measure, List.of(sales), Budget.EXACT).measures().get(0);
  }

  private static Result.Row row(String measure, List<Sale> sales, Budget budget) {
    CompiledJob compiled = new CompiledJob(JobFile.parse(JOB.formatted(measure)));
    List<Result.Row> rows =
        new Pipeline(compiled, new Random(1))
            .window(sales, () -> budget).stream()
                .flatMap(
                    result ->
                        SignedSumAnswer.of(compiled.job(), result.answers().get(0))
                            .answer()
                            .rows()
                            .stream())
                .toList();
    assertThat(rows).hasSize(1);
    return rows.get(0);
  }
}
