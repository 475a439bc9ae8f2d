package dev.weir.engine.log;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Reuses a few direct buffers for responses. Kafka's default allocates and zeroes a heap buffer for
 * each one, and the JDK then copies into it from a direct buffer of its own.
 */
final class FetchBuffers implements MemoryPool {

  private static final int CAPACITY = Brokers.FETCH_BYTES + (256 << 10);
  private static final int SMALLEST_POOLED = 8 << 10;
  private static final int MOST_BUFFERS = 6;

  private final ArrayDeque<ByteBuffer> free = new ArrayDeque<>();
  private int made;

  @Override
  public ByteBuffer tryAllocate(int bytes) {
    if (bytes < SMALLEST_POOLED || bytes > CAPACITY || (free.isEmpty() && made == MOST_BUFFERS)) {
      return ByteBuffer.allocate(bytes);
    }
    if (free.isEmpty()) {
      made++;
      free.push(ByteBuffer.allocateDirect(CAPACITY));
    }
    return free.pop().clear().limit(bytes);
  }

  @Override
  public void release(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      free.push(buffer);
    }
  }

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
