package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.weir.gateway.Log;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class PartitionTransactionsTest {

  @Test
  void nothingPassesACommittedResultThatOtherThreadsAreStillReading() {
    assumeThat(Runtime.getRuntime().availableProcessors()).isGreaterThan(1);
    Log log = new Log(1);
    var slow = log.window(0, 0).written(ResultTopic.RESULTS).helped(true);
    var quick = log.window(1, 0).written(ResultTopic.RESULTS);
    var mayEnd = new CompletableFuture<Void>();
    slow.readSoon(new ConsumerRecord<>("results", 0, 1, null, new byte[1 << 20]), mayEnd::join);
    var transactions = new PartitionTransactions(true);
    try {
      transactions.parserOf(1, 0, 0, () -> Optional.of(slow));
      transactions.commit(1, 0);
      transactions.parserOf(1, 0, 2, () -> Optional.of(quick));
      transactions.commit(1, 0);

      assertThat(transactions.release()).isEmpty();
      assertThat(transactions.firstUnsettledOffset()).isZero();
      assertThat(transactions.holdsAny()).isTrue();
    } finally {
      mayEnd.complete(null);
    }

    assertThat(await().until(transactions::release, all -> !all.isEmpty()))
        .extracting(ShardResult::positionMs)
        .containsExactly(Log.START, Log.START + Log.WINDOW);
  }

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
