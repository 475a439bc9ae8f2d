package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.Log;
import dev.weir.gateway.row.ResultTopic;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PartitionTransactionsTest {

  @Test
  void manyHeldResultsAreNotComparedInPairs() {
    int results = 30_000;
    Log log = new Log(1);
    var transactions = new PartitionTransactions(true);
    for (int n = 0; n < results; n++) {
      var parser = log.window(n, 0).written(ResultTopic.RESULTS);
      transactions.parserOf(1, 0, 2L * n, () -> Optional.of(parser));
      transactions.commit(1, 0);
    }
    var threads = ManagementFactory.getThreadMXBean();
    long beforeNs = threads.getCurrentThreadCpuTime();

    assertThat(transactions.release().size()).isEqualTo(results);

    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - beforeNs))
        .isLessThan(Duration.ofSeconds(2));
  }
}
