package dev.weir.query.format;

import dev.weir.core.job.Decoder;

/**
 * Room for one field's text, reused from event to event. Only a small array is kept, since every
 * field of every thread has its own, and each could be sent one huge value.
 */
public final class TextBuffer {

  private static final int MOST_KEPT_BYTES = 64 * 1024;

  private byte[] kept = new byte[2 * Decoder.PADDING];

  /** An array for so many bytes and a decoder's padding. Its content is arbitrary. */
  public byte[] withRoomFor(int bytes) {
    int room = bytes + Decoder.PADDING;
    if (room > MOST_KEPT_BYTES) {
      return new byte[room];
    }
    if (kept.length < room) {
      kept = new byte[Math.min(2 * room, MOST_KEPT_BYTES)];
    }
    return kept;
  }
}
