package dev.weir.gateway.table;

import java.nio.ByteBuffer;

/** Where a table's pages are kept. A page is freed once nothing refers to it. Thread safe. */
public interface PageSpace {

  PageSpace HEAP = ByteBuffer::wrap;

  /** Gives a buffer with exactly these bytes. The caller must not change either. */
  ByteBuffer keep(byte[] page);

  /** Whether the next page will be outside the heap, where its size does not matter. */
  default boolean isMapped() {
    return false;
  }
}
