package dev.weir.tools.verify.truth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExactGroupTotalsTest {

  @Test
  void aSumPastTheLargestLongIsAddedAndSavedExactly() {
    Job job =
        JobFile.parse(
            """
            topic: t
            fields: {n: {type: integer, min: 0}}
            queries: {q: {sql: "SELECT SUM(n) FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)"}}""");
    Query query = job.queries().get(0);
    ExactGroupTotals totals = ExactGroupTotals.zero(query);
    for (int i = 0; i < 3; i++) {
      totals.add(job, query, List.of(8_000_000_000_000_000_001L), 1);
    }

    totals.absorb(
        JsonRecords.parse(JsonRecords.write(totals), ExactGroupTotals.class).orElseThrow());

    assertThat(totals.decimal(query, 0).orElseThrow()).isEqualByComparingTo("48000000000000000006");
  }
}
