package dev.weir.lab.tap;

import dev.weir.core.sample.Block;
import dev.weir.tap.Copy;
import java.util.List;

/** A record batch in memory. */
record MemoryBatch(long baseOffset, long timestampMs, List<Copy> copies) implements Block {

  @Override
  public long nextOffset() {
    return baseOffset + copies.size();
  }

  @Override
  public int events() {
    return copies.size();
  }

  @Override
  public Events open() {
    return new Events() {
      private int index = -1;

      @Override
      public boolean next() {
        return ++index < copies.size();
      }

      @Override
      public long offset() {
        return baseOffset + index;
      }

      @Override
      public byte[] buffer() {
        return copies.get(index).bytes();
      }

      @Override
      public int keyStart() {
        return 0;
      }

      @Override
      public int keyLength() {
        return copies.get(index).keyLength();
      }

      @Override
      public int valueStart() {
        return keyLength();
      }

      @Override
      public int valueLength() {
        return copies.get(index).valueLength();
      }
    };
  }
}
