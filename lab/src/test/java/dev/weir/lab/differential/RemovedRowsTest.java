package dev.weir.lab.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Job;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.differential.InProcessCluster.Reading;
import dev.weir.query.JobFile;
import dev.weir.tools.verify.audit.ContractBreachKind;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verifier, on queries that have no sum or count for {@code unlisted} to bound. */
class RemovedRowsTest {

  private static final String JOB =
      """
      topic: sales
      shards: 1
      fields:
        shop: {type: text}
        qty: {type: integer, min: 0, max: 9}
      queries:
        q:
          sql: SELECT shop, %s AS x FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
      """;

  @ParameterizedTest
  @ValueSource(strings = {"AVG(qty)", "MAX(qty)", "ROUND(SUM(qty) / 7.0)"})
  void anExactResultThatHasLostItsRowsIsCaught(String column) {
    Job job = JobFile.parse(JOB.formatted(column));
    SaleLog log = new SaleLog(new Random(1), 20);
    List<byte[]> records = log.resultsOf(job, new Random(2), () -> Reading.EXACT);
    List<byte[]> emptied =
        records.stream()
            .map(record -> JsonRecords.read(record, ObjectNode.class))
            .filter(record -> record.has("rows"))
            .map(window -> JsonRecords.write(window.put("rows", 0)))
            .toList();

    assertThat(log.verify(job, records).violations()).isEmpty();
    assertThat(log.verify(job, emptied).breaches()).contains(ContractBreachKind.UNLISTED);
  }
}
