package dev.weir.core.sample;

import dev.weir.core.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Where a partial's sums are. */
sealed interface HeldSums {
  HeldSums NONE = of(new byte[0]);

  static HeldSums of(byte[] sums) {
    return new InMemory(ByteBuffer.wrap(sums), false);
  }

  WireReader read();

  int heapBytes();

  /** The same, in a copy of whatever bytes it holds. */
  HeldSums copiedBy(UnaryOperator<ByteBuffer> copier);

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
    public HeldSums copiedBy(UnaryOperator<ByteBuffer> copier) {
      return new InMemory(copier.apply(bytes), isCompressed);
    }
  }

  /** Outside the heap. */
  record Stored(Supplier<byte[]> store) implements HeldSums {
    @Override
    public WireReader read() {
      return new WireReader(store.get());
    }

    @Override
    public int heapBytes() {
      return 0;
    }

    @Override
    public HeldSums copiedBy(UnaryOperator<ByteBuffer> copier) {
      return this;
    }
  }
}
