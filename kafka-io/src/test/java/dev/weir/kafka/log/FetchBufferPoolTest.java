package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FetchBufferPoolTest {

  private final FetchBufferPool buffers = new FetchBufferPool();

  @Test
  void fiftySmallResponsesAreAllInDirectMemory() {
    assertThat(Stream.generate(() -> buffers.tryAllocate(300_000)).limit(50))
        .allMatch(ByteBuffer::isDirect);
  }

  @Test
  void itFallsBackOnTheHeapUntilMemoryIsReleased() {
    List<ByteBuffer> held =
        Stream.generate(() -> buffers.tryAllocate(BrokerClient.FETCH_BYTES)).limit(10).toList();
    assertThat(held.get(9).isDirect()).isFalse();

    held.forEach(buffers::release);
    assertThat(buffers.tryAllocate(BrokerClient.FETCH_BYTES).isDirect()).isTrue();
  }

  @Test
  void buffersThatAreHeldNeverOverlap() {
    Random random = new Random(1);
    List<ByteBuffer> held = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      ByteBuffer buffer = buffers.tryAllocate(4 * (1 + random.nextInt(100_000)));
      while (buffer.hasRemaining()) {
        buffer.putInt(step);
      }
      held.add(buffer);
      if (held.size() > 40) {
        ByteBuffer old = held.remove(random.nextInt(held.size()));
        int rest = old.capacity() - 4;
        assertThat(old.slice(0, rest).mismatch(old.slice(4, rest))).isNegative();
        buffers.release(old);
      }
    }
  }
}
