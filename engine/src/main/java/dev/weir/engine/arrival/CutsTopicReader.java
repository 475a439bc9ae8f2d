package dev.weir.engine.arrival;

import dev.weir.core.cut.CutsFromDecisions;
import dev.weir.core.cut.WindowBoundaryCut;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Reads the proposals in the cuts topic, in order. One thread at a time. */
final class CutsTopicReader implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);

  private final TopicReader topic;
  private final TopicPartition partition;
  private long endAtStart;

  /**
   * Whether it began part of the way into the topic and is still at its first boundary, whose
   * winning cut it may therefore have missed.
   */
  private boolean mayHaveMissedWinner;

  private long firstBoundaryMs;
  private volatile long firstTakenAtMs;

  CutsTopicReader(TopicReader topic, TopicPartition partition) {
    this.topic = topic;
    this.partition = partition;
  }

  /** Begins at most this many records before the topic's end. */
  void start(long records) {
    long start = topic.start(partition);
    endAtStart = topic.end(partition);
    long from = Math.max(start, endAtStart - records);
    mayHaveMissedWinner = from > 0;
    firstBoundaryMs = Long.MAX_VALUE;
    firstTakenAtMs = from == 0 ? Long.MAX_VALUE : 0;
    topic.begin(List.of(partition), any -> from);
  }

  /**
   * When the topic's first cut was made: the end of time until there is one, and 0 if it began to
   * read after that cut. For any thread.
   */
  long firstTakenAtMs() {
    return firstTakenAtMs;
  }

  /** Whether it has read all that the topic held at its start. */
  boolean hasCaughtUp() {
    return topic.hasReached(Map.of(partition, endAtStart));
  }

  List<WindowBoundaryCut> poll() {
    List<WindowBoundaryCut> cuts = new ArrayList<>();
    topic.step(
        RecordSink.of(it -> CutJson.parse(it.value()).filter(this::counts).ifPresent(cuts::add))
            .onDamage(RecordSink.Damage.MEND_OR_FAIL),
        POLL);
    return cuts;
  }

  private boolean counts(WindowBoundaryCut cut) {
    if (firstTakenAtMs == Long.MAX_VALUE) {
      firstTakenAtMs = cut.takenAtMs();
    }
    firstBoundaryMs = Math.min(firstBoundaryMs, cut.boundaryMs());
    mayHaveMissedWinner &= cut.boundaryMs() == firstBoundaryMs;
    return !mayHaveMissedWinner || cut.node().equals(CutsFromDecisions.WRITER);
  }

  @Override
  public void close() {
    topic.close();
  }
}
