package dev.weir.kafka.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.junit.jupiter.api.Test;

class ZeroedFetchTest {

  private static final TopicPartition PARTITION = new TopicPartition("t", 0);

  /** Like Kafka's, it keeps a fetch that it cannot parse for as long as it has the partition. */
  private static final class HoldingZeros extends MockConsumer<byte[], byte[]> {
    private boolean holdsZeros = true;

    HoldingZeros() {
      super("earliest");
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration wait) {
      if (holdsZeros) {
        throw new CorruptRecordException("Record size 0 is less than the minimum record overhead");
      }
      return super.poll(wait);
    }

    @Override
    public synchronized void unsubscribe() {
      holdsZeros = false;
      super.unsubscribe();
    }
  }

  @Test
  void aFetchOfZerosFailsOneStepAndIsMadeAgain() {
    var reader = new TopicReader(null, new HoldingZeros(), Duration.ZERO);
    RecordSink sink = RecordSink.of(record -> {});
    reader.readFrom(PARTITION, 40);

    assertThatThrownBy(() -> reader.step(sink, Duration.ZERO))
        .isInstanceOf(CorruptRecordException.class);

    assertThat(reader.step(sink, Duration.ZERO)).isZero();
    assertThat(reader.position(PARTITION)).isEqualTo(40);
  }
}
