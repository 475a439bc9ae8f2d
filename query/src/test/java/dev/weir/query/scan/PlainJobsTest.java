package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.Result;
import dev.weir.query.JobFile;
import dev.weir.query.scan.Sale.Form;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that lack something which the code could take for granted. */
class PlainJobsTest {

  private static final String JOB =
      """
      topic: sales
      %s
      fields:
        shop: {type: text}
        price: {type: integer, min: 0, max: 1000}
      queries:
        plain:
          sql: SELECT %s AS total FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND)
      """;

  private final Random random = new Random(1);
  private final List<Sale> sales =
      Stream.generate(() -> Sale.random(random, 3, Form.UNKEYED)).limit(20_000).toList();

  @ParameterizedTest
  @ValueSource(strings = {"", "peek: false", "strata: [shop]"})
  void aJobWithNoKeyAndNoGroupsHasOneRow(String setting) {
    assertAnswered(setting, "SUM(price)", sales.stream().mapToLong(Sale::price).sum());
  }

  @Test
  void aJobThatSumsNothingStillCounts() {
    assertAnswered("", "COUNT(*)", sales.size());
    assertAnswered(
        "",
        "COUNT(*) FILTER (WHERE price < 100)",
        sales.stream().filter(s -> s.price() < 100).count());
  }

  @Test
  void aPlanSpendsFewerDecodesWhereSizesPredictValues() {
    long peeking = decodesOnceSettled("");
    long blind = decodesOnceSettled("peek: false");

    assertThat(peeking).isLessThan(sales.size() / 4).isLessThan(blind / 3);
  }

  @Test
  void aSumTooLargeForADoubleIsNotCalledExact() {
    long price = 999_999_999_999L;
    int events = 10_001;
    String job = JOB.formatted("", "SUM(price)").replace("max: 1000", "max: " + price);
    List<Sale> dear =
        Collections.nCopies(events, new Sale("s", 0, false, price, null, null, Form.UNKEYED));

    Bound total =
        total(
            new Pipeline(new CompiledJob(JobFile.parse(job)), random)
                .window(dear, () -> Budget.EXACT));

    assertThat(price * events).isBetween((long) total.low(), (long) total.high());
    assertThat(total.isWithin(1e-6)).isTrue();
  }

  /** Exactly when nothing is shed, and then closely from a sample that was planned from that. */
  private void assertAnswered(String setting, String measure, long truth) {
    Pipeline pipeline = pipeline(setting, measure);

    assertThat(total(pipeline.window(sales, () -> Budget.EXACT)))
        .isEqualTo(Bound.exact((double) truth));
    Bound sampled = total(pipeline.window(sales, () -> Budget.ON_TARGET));
    assertThat(sampled.estimate()).isCloseTo((double) truth, withinPercentage(1));
    assertThat(sampled.isWithin(0.01)).as("%s is on target", sampled).isTrue();
  }

  private long decodesOnceSettled(String setting) {
    Pipeline pipeline = pipeline(setting, "SUM(price)");
    pipeline.window(sales, () -> Budget.ON_TARGET);
    return pipeline.window(sales, () -> Budget.ON_TARGET).get(0).eventsDecoded();
  }

  private Pipeline pipeline(String setting, String measure) {
    return new Pipeline(new CompiledJob(JobFile.parse(JOB.formatted(setting, measure))), random);
  }

  private static Bound total(List<Result> results) {
    List<Result.Row> rows =
        results.stream().flatMap(result -> result.answers().get(0).rows().stream()).toList();
    assertThat(rows).hasSize(1);
    return rows.get(0).measures().get(0);
  }
}
