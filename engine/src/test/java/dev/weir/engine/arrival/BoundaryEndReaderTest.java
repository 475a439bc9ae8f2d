package dev.weir.engine.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.junit.jupiter.api.Test;

class BoundaryEndReaderTest {
  private static final int UNANSWERED = -1;

  @Test
  void aStableOffsetThatHasReachedTheEarlierEndNeedsNoOtherQuestion() {
    assertThat(read(answers(100), answers(100))).containsExactly(100L, 100L);
  }

  @Test
  void anOpenTransactionHoldsBackAllUpToTheEndAfterTheBoundary() {
    assertThat(read(answers(40, 40), answers(100, 130))).containsExactly(40L, 130L);
  }

  @Test
  void aTransactionThatEndsJustAfterTheBoundaryHoldsNothingBack() {
    assertThat(read(answers(40, 120), answers(100, 130))).containsExactly(120L, 120L);
  }

  @Test
  void aGrowingLogIsNotTakenForATransactionIfTheLookAheadIsUnanswered() {
    assertThat(read(answers(100, 120), answers(UNANSWERED, 110))).containsExactly(120L, 120L);
  }

  /** The cut, and the log's end. */
  private static List<Long> read(BoundaryEndReader.Lookup stable, BoundaryEndReader.Lookup ends) {
    var reader = new BoundaryEndReader(stable, ends);
    reader.lookAhead(List.of(0));
    reader.begin(List.of(0));
    Map<Integer, BoundaryEndReader.Reading> read = new HashMap<>();
    while (!reader.isDone()) {
      read.putAll(reader.poll());
    }
    return List.of(read.get(0).stable().offset(), read.get(0).logEnd());
  }

  private static BoundaryEndReader.Lookup answers(Integer... offsets) {
    Queue<Integer> left = new ArrayDeque<>(List.of(offsets));
    return partitions -> {
      var answer = new CompletableFuture<ListOffsetsResultInfo>();
      int offset = left.remove();
      if (offset != UNANSWERED) {
        answer.complete(new ListOffsetsResultInfo(offset, -1, Optional.of(0)));
      }
      return Map.of(0, answer);
    };
  }
}
