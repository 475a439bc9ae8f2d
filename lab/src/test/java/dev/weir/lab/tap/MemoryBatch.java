package dev.weir.lab.tap;

import dev.weir.core.job.Decoder;
import dev.weir.core.sample.Block;
import java.nio.ByteBuffer;
import java.util.List;

/** A record batch in memory. */
record MemoryBatch(long baseOffset, long timestampMs, List<Sent> sent) implements Block {

  /** The key, the value, and the padding that a decoder needs. */
  @SuppressWarnings("ArrayRecordComponent")
  record Sent(byte[] bytes, int keyLength, int valueLength) {
    static Sent of(byte[] keyOrNull, byte[] valueOrNull) {
      byte[] key = keyOrNull == null ? new byte[0] : keyOrNull;
      byte[] value = valueOrNull == null ? new byte[0] : valueOrNull;
      ByteBuffer bytes = ByteBuffer.allocate(key.length + value.length + Decoder.PADDING);
      return new Sent(bytes.put(key).put(value).array(), key.length, value.length);
    }
  }

  @Override
  public long nextOffset() {
    return baseOffset + sent.size();
  }

  @Override
  public int events() {
    return sent.size();
  }

  @Override
  public Events open() {
    return new Events() {
      private int index = -1;

      @Override
      public boolean next() {
        return ++index < sent.size();
      }

      @Override
      public long offset() {
        return baseOffset + index;
      }

      @Override
      public byte[] buffer() {
        return sent.get(index).bytes();
      }

      @Override
      public int keyStart() {
        return 0;
      }

      @Override
      public int keyLength() {
        return sent.get(index).keyLength();
      }

      @Override
      public int valueStart() {
        return keyLength();
      }

      @Override
      public int valueLength() {
        return sent.get(index).valueLength();
      }
    };
  }
}
