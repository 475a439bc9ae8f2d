package dev.weir.query.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The queries of a job share one computed field for all spellings of an expression. */
class SharedExpressionsTest {

  private static List<Field> computedFor(String one, String other) {
    Job job =
        JobFile.parse(
            """
            topic: t
            fields:
              id: {type: text}
              d: {type: decimal, scale: 2, min: 0, optional: true}
            queries:
              one:
                sql: SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '5' SECOND), %s
              other:
                sql: SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '5' SECOND), %s
            """
                .formatted(one, other));
    return job.fields().stream().filter(field -> field.computation().isPresent()).toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
          TRY_CAST(id AS INT) IS NULL ; TRY_CAST(id AS BIGINT) IS NULL ; 2
          TRY_CAST(id AS DOUBLE) IS NULL ; TRY_CAST(id AS DATE) IS NULL ; 2
          TRY_CAST(id AS DECIMAL(9, 1)) > 1 ; TRY_CAST(id AS DECIMAL(9, 2)) > 1 ; 2
          'p' || COALESCE(ROUND(d), 0) ; 'p' || COALESCE(ROUND(d), 0.00) ; 2
          TRY_CAST(id AS INT) IS NULL ; try_cast(t.id AS INTEGER) IS NULL ; 1
          TRY_CAST(id AS TIMESTAMP) IS NULL ; TRY_CAST(id AS TIMESTAMP(3)) IS NULL ; 1
          'p' || ROUND(d, 1) ; 'p' || round(t.d, 1) ; 1
          """)
  void onlyExpressionsThatMeanTheSameShareAField(String one, String other, int fields) {
    assertThat(computedFor(one, other)).hasSize(fields);
  }

  @Test
  void printingARoundedDecimalLeavesTheUnitsOfStoredSumsAlone() {
    String rounded = "CASE WHEN 'p' || ROUND(d) = 'p13' THEN ROUND(d, 1) END";
    Field field = computedFor(rounded, "id").get(0);

    assertThat(field.scale()).isEqualTo(2);
    assertThat(field.computation().orElseThrow().formula().evaluate(new Object[] {"", 1255L}))
        .isEqualTo(1260L);
  }
}
