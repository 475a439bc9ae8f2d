package dev.weir.engine.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.ProducerKind;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProducerRoomTest {
  private final ProducerRoom room = new ProducerRoom();
  private final AtomicInteger wakes = new AtomicInteger();
  private final Runnable wake = wakes::incrementAndGet;

  @Test
  void recordsThatEachTakeABatchNeverOverfillTheProducerAndAWaitingThreadIsWoken() {
    int recordBytes = ProducerKind.BULK_BATCH_BYTES / 2 + 1;
    long batches = 0;
    while (room.take(recordBytes, wake)) {
      batches++;
    }
    assertThat(batches * ProducerKind.BULK_BATCH_BYTES).isLessThan(ProducerKind.BUFFER_BYTES);

    room.free(recordBytes);

    assertThat(wakes).hasValue(1);
    assertThat(room.take(recordBytes, wake)).isTrue();
  }

  @Test
  void aRecordOfAnySizeGoesIfNothingElseIsHeld() {
    assertThat(room.take(ProducerKind.BUFFER_BYTES, wake)).isTrue();
    assertThat(room.take(1, wake)).isFalse();
  }
}
