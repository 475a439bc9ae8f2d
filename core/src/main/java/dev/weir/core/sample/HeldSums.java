package dev.weir.core.sample;

import dev.weir.core.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Where a partial's sums are. */
sealed interface HeldSums {
  HeldSums NONE = of(new byte[0]);

  static HeldSums of(byte[] sums) {
    return new InMemory(ByteBuffer.wrap(sums), false);
  }

  WireReader read();

  int heapBytes();

  /** The same in some other memory, if that has room for so many bytes. */
  HeldSums movedTo(IntFunction<Optional<ByteBuffer>> memory);

  /** If compressed, they are unpacked for each reading. */
  record InMemory(ByteBuffer bytes, boolean isCompressed) implements HeldSums {
    @Override
    public WireReader read() {
      WireReader in = new WireReader(bytes);
      return isCompressed ? new WireReader(in.compressed()) : in;
    }

    @Override
    public int heapBytes() {
      return bytes.remaining();
    }

    @Override
    public HeldSums movedTo(IntFunction<Optional<ByteBuffer>> memory) {
      return memory
          .apply(bytes.remaining())
          .map(room -> new InMemory(room.put(bytes.duplicate()).flip(), isCompressed))
          .orElse(this);
    }
  }

  /**
   * Sums that will be read many times, and so are unpacked once: straight into the memory to which
   * they are moved, or else when they are first read.
   */
  final class UnpackedOnce implements HeldSums {
    private final int length;
    private InMemory held;

    UnpackedOnce(ByteBuffer packed) {
      length = new WireReader(packed).unpackedLength();
      held = new InMemory(packed, true);
    }

    @Override
    public WireReader read() {
      if (held.isCompressed()) {
        held = unpackTo(ByteBuffer.allocate(length));
      }
      return held.read();
    }

    private InMemory unpackTo(ByteBuffer room) {
      new WireReader(held.bytes()).unpackTo(room);
      return new InMemory(room, false);
    }

    @Override
    public int heapBytes() {
      return length;
    }

    @Override
    public HeldSums movedTo(IntFunction<Optional<ByteBuffer>> memory) {
      if (!held.isCompressed()) {
        return held.movedTo(memory);
      }
      try {
        return memory.apply(length).<HeldSums>map(this::unpackTo).orElse(this);
      } catch (RuntimeException malformed) {
        return this; // Whoever adds them finds that out, and discards the partial.
      }
    }
  }

  /** Outside the heap, apart from so many bytes that a merger copies back at the close. */
  record Stored(Supplier<byte[]> store, int heapBytes) implements HeldSums {
    @Override
    public WireReader read() {
      return new WireReader(store.get());
    }

    @Override
    public HeldSums movedTo(IntFunction<Optional<ByteBuffer>> memory) {
      return this;
    }
  }
}
