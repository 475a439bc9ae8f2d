package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownServerException;
import org.junit.jupiter.api.Test;

/**
 * The partition has a thousand batches of one record each. The one at offset n is stamped n
 * seconds.
 */
class OffsetsByTimeTest {
  private static final TopicPartition RESULTS = new TopicPartition("results", 0);
  private static final long END = 1000;
  private static final long DAMAGED_ON_THE_LEADER = 4;

  private final OffsetsByTime offsets = new OffsetsByTime(admin(), RESULTS.topic(), 1);

  @Test
  void aSearchThatLandsOnASoundBatchGivesItsOffset() {
    assertThat(offsets.at(2500)).containsExactly(3);
  }

  @Test
  void aSearchThatLandsOnADamagedBatchStartsNoLaterThanThatBatch() {
    assertThat(offsets.at(3500)[0]).isBetween(0L, DAMAGED_ON_THE_LEADER);
  }

  @Test
  void itStepsBackOnlyAsFarAsItMust() {
    assertThat(offsets.at(504_000)).containsExactly(444);
  }

  private static Admin admin() {
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (proxy, method, arguments) -> {
              var spec = (OffsetSpec) ((Map<?, ?>) arguments[0]).get(RESULTS);
              return new ListOffsetsResult(Map.of(RESULTS, answer(spec)));
            });
  }

  private static KafkaFuture<ListOffsetsResultInfo> answer(OffsetSpec spec)
      throws ReflectiveOperationException {
    if (!(spec instanceof OffsetSpec.TimestampSpec)) {
      return found(spec instanceof OffsetSpec.EarliestSpec ? 0 : END);
    }
    var timeMs = OffsetSpec.TimestampSpec.class.getDeclaredMethod("timestamp");
    timeMs.setAccessible(true); // Kafka has no public way to read it.
    long offset = ((long) timeMs.invoke(spec) + 999) / 1000;
    return found(offset)
        .thenApply(
            first -> {
              if (offset % 500 == DAMAGED_ON_THE_LEADER) {
                throw new UnknownServerException("The broker cannot decompress the batch");
              }
              return first;
            });
  }

  private static KafkaFuture<ListOffsetsResultInfo> found(long offset) {
    return KafkaFuture.completedFuture(
        new ListOffsetsResultInfo(offset, 1000 * offset, Optional.empty()));
  }
}
