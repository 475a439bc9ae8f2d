package dev.weir.engine.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RangeQueueTest {

  private final List<Integer> ranges = IntStream.range(0, 1000).boxed().toList();
  private final RangeQueue<Integer> queue = new RangeQueue<>(ranges.size());

  private List<Integer> takeAll() {
    return Stream.generate(queue::take).takeWhile(Optional::isPresent).map(Optional::get).toList();
  }

  @Test
  void threadsWaitForRangesThatAreStillToComeAndTakeEachOnceInOrder() {
    var shares = CompletableFuture.supplyAsync(() -> queue.run(4, this::takeAll));
    ranges.forEach(queue::add);

    assertThat(shares.join()).hasSizeBetween(2, 4).allSatisfy(own -> assertThat(own).isSorted());
    assertThat(shares.join().stream().flatMap(List::stream).sorted()).isEqualTo(ranges);
  }

  @Test
  void aThreadsFailureReachesTheCallerAsItWasAndStopsTheOthers() {
    var failure = new OutOfMemoryError();
    queue.add(0);

    assertThatThrownBy(
            () ->
                queue.run(
                    2,
                    () ->
                        queue
                            .take()
                            .map(
                                range -> {
                                  throw failure;
                                })))
        .isSameAs(failure);
    queue.add(1);
    assertThat(queue.take()).isEmpty();
  }
}
