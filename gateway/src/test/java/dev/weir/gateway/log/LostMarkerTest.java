package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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

  @Test
  void norIsOneThatItsProducerAbortedInTheSameEpoch() throws IOException {
    var parser = new ShardResultParser(Log.JOB, false, 0);
    writeLabelled(parser, 1);
    long successorOffset = offset;
    writeLabelled(parser, 2);

    assertThat(parser.commit(0))
        .extracting(result -> result.location().firstOffset())
        .containsExactly(successorOffset);
  }

  private void writeLabelled(ShardResultParser parser, long commit) throws IOException {
    byte[] label = ByteBuffer.allocate(2 * Long.BYTES).putLong(PRODUCER).putLong(commit).array();
    for (byte[] json : new Log(1).window(0, 0).row("c", "eu", commit).records()) {
      var record = new ConsumerRecord<byte[], byte[]>("results", 0, offset++, null, json);
      record.headers().add("weir.commit", label);
      parser.readUndecided(record);
    }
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
