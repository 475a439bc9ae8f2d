package dev.weir.kafka.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Reuses direct memory for responses. Kafka's default allocates and zeroes a heap buffer for each
 * one, and the JDK then copies into it from a direct buffer of its own.
 *
 * <p>One broker sends a few large responses, and fifty send many small ones, so each takes only the
 * pages that it needs. The first that fit are used, being the likeliest to be in cache.
 */
final class FetchBufferPool implements MemoryPool {

  private static final int PAGE_BYTES = 64 << 10;
  private static final int SLAB_PAGES = 2 * (BrokerClient.FETCH_BYTES / PAGE_BYTES + 4);
  private static final int MOST_SLABS = 4;
  private static final int SMALLEST_POOLED = 8 << 10;

  private record Slab(ByteBuffer memory, BitSet taken) {}

  private record Lease(Slab slab, int fromPage, int toPage) {}

  private final List<Slab> slabs = new ArrayList<>();
  private final IdentityHashMap<ByteBuffer, Lease> leases = new IdentityHashMap<>();

  @Override
  public ByteBuffer tryAllocate(int bytes) {
    int pages = (bytes - 1) / PAGE_BYTES + 1;
    for (int i = 0; i < MOST_SLABS && bytes >= SMALLEST_POOLED && pages <= SLAB_PAGES; i++) {
      if (i == slabs.size()) {
        slabs.add(new Slab(ByteBuffer.allocateDirect(SLAB_PAGES * PAGE_BYTES), new BitSet()));
      }
      Slab slab = slabs.get(i);
      int from = firstGap(slab.taken(), pages);
      if (from + pages <= SLAB_PAGES) {
        slab.taken().set(from, from + pages);
        ByteBuffer buffer = slab.memory().slice(from * PAGE_BYTES, bytes);
        leases.put(buffer, new Lease(slab, from, from + pages));
        return buffer;
      }
    }
    return ByteBuffer.allocate(bytes);
  }

  private static int firstGap(BitSet taken, int pages) {
    int from = taken.nextClearBit(0);
    for (int next; (next = taken.nextSetBit(from)) >= 0 && next - from < pages; ) {
      from = taken.nextClearBit(next);
    }
    return from;
  }

  @Override
  public void release(ByteBuffer buffer) {
    Lease lease = leases.remove(buffer);
    if (lease != null) {
      lease.slab().taken().clear(lease.fromPage(), lease.toPage());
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
