package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.Log;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LostMarkerTest {
  private static final long PRODUCER = 7;

  private final PartitionTransactions transactions = new PartitionTransactions(false);
  private long offset;

  @Test
  void aTransactionWhoseMarkerWasPassedOverIsNotCommittedWithItsSuccessor() throws IOException {
    writeResult(0, 1);
    long successorOffset = offset;
    writeResult(1, 2);
    transactions.commit(PRODUCER, 0);

    assertThat(transactions.release())
        .extracting(result -> result.location().firstOffset())
        .containsExactly(successorOffset);
  }

  private void writeResult(int window, int epoch) throws IOException {
    for (byte[] json : new Log(1).window(window, 0).records()) {
      transactions
          .parserOf(
              PRODUCER, epoch, offset, () -> Optional.of(new ShardResultParser(Log.JOB, false, 0)))
          .orElseThrow()
          .read(json, 0, json.length, offset++);
    }
  }
}
