package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.SpoolUnavailableException;
import dev.weir.core.merge.SumsSpool;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class TopicBackedSpoolTest {

  private static final TopicPartition PARTIALS = new TopicPartition("partials", 0);

  private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest");
  private final KafkaSettings kafka = new KafkaSettings("unused:9092", Map.of());
  private final SumsSpool spool =
      new TopicBackedSpool(
          SumsSpool.NONE, () -> new TopicReader(kafka, consumer, Duration.ofMinutes(1)), PARTIALS);

  @Test
  void aPartialIsFetchedAgainByItsOffsetAndNoOtherIsTakenForIt() {
    Partial first = partial(1);
    Partial second = partial(2);

    assertThat(fetch(8, 8, second).orElseThrow().sumsAsBytes()).isEqualTo(second.sumsAsBytes());
    assertThat(fetch(5, 5, first).orElseThrow().sumsAsBytes()).isEqualTo(first.sumsAsBytes());
    assertThat(fetch(5, 8, second)).isEmpty();
  }

  @Test
  void aFetchThatFailsShowsALossOnlyIfTheLogEndsBeforeIt() {
    consumer.updateEndOffsets(Map.of(PARTIALS, 8L));

    assertThat(failToFetch(8)).isEmpty();
    assertThatThrownBy(() -> failToFetch(7)).isInstanceOf(SpoolUnavailableException.class);
  }

  private Optional<Partial> failToFetch(long offset) {
    consumer.setPollException(new TimeoutException("No answer"));
    return spool.leaveInTopic(offset).orElseThrow().get();
  }

  private static Partial partial(int events) {
    CompiledJob compiled =
        new CompiledJob(
            JobFile.parse(
                """
                topic: t
                fields:
                  cost: {type: integer}
                queries:
                  q:
                    sql: SELECT SUM(cost) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)
                """));
    var scanner =
        new BatchScanner(
            new BatchScanner.Setup(
                compiled, Decoders.of(compiled.job()), 1, 1, (p, at, why) -> {}));
    scanner.begin(0, 16, new LatestSamplePlans(compiled, 1));
    scanner.read(0, new TextBatch(0, Collections.nCopies(events, "k {\"cost\":1}")), true);
    var span = new OffsetSpan(0, 0, events, true, true, false);
    return scanner.finish(new Partial.Header(1, 1, 0, List.of(span))).partials().get(0);
  }

  private Optional<Partial> fetch(long offset, long nextInTopic, Partial partial) {
    var record = new ConsumerRecord<>("partials", 0, nextInTopic, new byte[0], partial.toBytes());
    consumer.schedulePollTask(() -> consumer.addRecord(record));
    return spool.leaveInTopic(offset).orElseThrow().get();
  }
}
