package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Schedule;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Doubts;
import dev.weir.core.merge.Ledger;
import dev.weir.engine.kafka.Topics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The window ends at 10 s, and its deadline is at 12 s. */
class PublisherTest {

  private static final Schedule SCHEDULE = new Schedule(10_000, 2000);
  private static final Topics TOPICS = new Topics("weir");

  private final Log log = new Log();
  private long clockMs = 10_300;
  private long logAheadMs;
  private long writingMs = 20;
  private final Publisher publisher = new Publisher(log, TOPICS, 0, () -> clockMs);

  @BeforeEach
  void claim() {
    publisher.claim("node");
  }

  @Test
  void aResultThatIsWrittenInTimeIsCommittedUnmarked() {
    clockMs = 11_800;
    assertThat(publishUntilCommitted()).containsExactly("on time");
  }

  @Test
  void aPauseBeforeTheCommitAbortsTheResultAndItIsPublishedAgainMarkedLate() {
    writingMs = 3000;
    assertThat(publishUntilCommitted()).containsExactly("late");
  }

  @Test
  void aSuspendedMachineWhoseClockStoodStillGoesByTheLogsStamp() {
    logAheadMs = 21_000;
    assertThat(publishUntilCommitted()).containsExactly("late");
  }

  @Test
  void aCommitThatWouldBeAsSlowAsTheWritingAndSoMissTheDeadlineIsMarkedLate() {
    clockMs = 11_400;
    writingMs = 350;
    assertThat(publishUntilCommitted()).containsExactly("late");
  }

  @Test
  void slowWritingLongBeforeTheDeadlineMarksNothing() {
    writingMs = 1000;
    assertThat(publishUntilCommitted()).containsExactly("on time");
  }

  @Test
  void aStampFromAWrongClockIsForgottenWithItsResult() {
    logAheadMs = 3_600_000;
    publishUntilCommitted();
    assertThat(publisher.judgedMs()).isEqualTo(clockMs);
  }

  /** Does as a seat would, and gives the results that a client can see. */
  private List<String> publishUntilCommitted() {
    Decision decision = new Decision(0, 0, List.of(), 0, new Doubts(false, List.of()), List.of());
    boolean committed = false;
    for (int attempt = 0; attempt < 2 && !committed; attempt++) {
      boolean late = SCHEDULE.isLate(0, publisher.judgedMs());
      committed =
          publisher.publish(
              List.of((late ? "late" : "on time").getBytes(UTF_8)),
              decision,
              Ledger.startingAt(10_000),
              judgedMs -> SCHEDULE.isLate(0, judgedMs) == late);
    }
    return log.history().stream()
        .filter(record -> record.topic().equals(TOPICS.results()))
        .map(record -> new String(record.value(), UTF_8))
        .toList();
  }

  /** Stamps records by its own clock, and takes time over a flush. */
  private final class Log extends MockProducer<byte[], byte[]> {
    Log() {
      super(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The mock's own has no stamp.
    public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
      super.send(record);
      var partition = new TopicPartition(record.topic(), record.partition());
      return CompletableFuture.completedFuture(
          new RecordMetadata(partition, 0, 0, clockMs + logAheadMs, 0, 0));
    }

    @Override
    public synchronized void flush() {
      clockMs += writingMs;
    }

    @Override
    public void commitTransaction() {
      long beforeMs = clockMs;
      super.commitTransaction();
      clockMs = beforeMs; // The mock flushes again.
    }
  }
}
