package dev.weir.query.binary;

import dev.weir.core.sample.EventBatch;
import java.nio.ByteBuffer;

  /** Each event has nothing but its offset, as a schema's id. */
  record BatchOfIds(long baseOffset, long nextOffset, long timestampMs, int events)
      implements EventBatch {

  private static final int FRAME_BYTES = 5;

    @Override
    public Events open() {
      return new Events() {
        private long offset = baseOffset - 1;

        @Override
        public boolean next() {
          return ++offset < nextOffset;
        }

        @Override
        public long offset() {
          return offset;
        }

        @Override
        public byte[] buffer() {
          return ByteBuffer.allocate(FRAME_BYTES).putInt(1, (int) offset).array();
        }

        @Override
        public int valueStart() {
          return 0;
        }

        @Override
        public int valueLength() {
          return FRAME_BYTES;
        }

        @Override
        public int keyStart() {
          return 0;
        }

        @Override
        public int keyLength() {
          return 0;
        }
      };
    }
  }
