package dev.weir.engine.arrival;

import dev.weir.core.job.Decoder;
import dev.weir.core.sample.EventBatch;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Records that a consumer returned, with consecutive offsets and one leader epoch.
 *
 * @param bytes about what they take once they are decompressed
 */
record ConsumedBatch(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, int bytes, View view)
    implements EventBatch {

  @Override
  public long baseOffset() {
    return records.get(0).offset();
  }

  @Override
  public long nextOffset() {
    return baseOffset() + records.size();
  }

  /** It has no time of its own until a {@code CutInputLog} places it. */
  @Override
  public long timestampMs() {
    return 0;
  }

  @Override
  public int events() {
    return records.size();
  }

  @Override
  public int leaderEpoch() {
    return records.get(0).leaderEpoch().orElse(UNKNOWN_EPOCH);
  }

  /** Only one batch that shares a view can be open at a time. */
  @Override
  public Events open() {
    return view.over(records);
  }

  /** Copies each record into one reused buffer, since a decoder reads a little past its end. */
  static final class View implements Events {
    private static final int USUAL_BYTES = 16 << 10;

    private List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = List.of();
    private ConsumerRecord<ByteBuffer, ByteBuffer> record;
    private byte[] buffer = new byte[USUAL_BYTES];
    private int index;
    private long endOffset;
    private int keyLength;
    private int valueLength;

    private View over(List<ConsumerRecord<ByteBuffer, ByteBuffer>> next) {
      records = next;
      index = 0;
      endOffset = Long.MAX_VALUE;
      return this;
    }

    @Override
    public boolean next() {
      if (index == records.size()) {
        return false;
      }
      record = records.get(index++);
      keyLength = Math.max(0, record.serializedKeySize());
      valueLength = Math.max(0, record.serializedValueSize());
      if (keyLength + valueLength + Decoder.PADDING > buffer.length) {
        buffer = new byte[keyLength + valueLength + USUAL_BYTES];
      }
      if (keyLength > 0) {
        record.key().get(record.key().position(), buffer, 0, keyLength);
      }
      if (valueLength > 0) {
        record.value().get(record.value().position(), buffer, keyLength, valueLength);
      }
      return record.offset() < endOffset;
    }

    @Override
    public Events until(long end) {
      endOffset = end;
      return this;
    }

    @Override
    public long offset() {
      return record.offset();
    }

    @Override
    public long timestampMs() {
      return record.timestamp();
    }

    @Override
    public byte[] buffer() {
      return buffer;
    }

    @Override
    public int keyStart() {
      return 0;
    }

    @Override
    public int keyLength() {
      return keyLength;
    }

    @Override
    public int valueStart() {
      return keyLength;
    }

    @Override
    public int valueLength() {
      return valueLength;
    }
  }
}
