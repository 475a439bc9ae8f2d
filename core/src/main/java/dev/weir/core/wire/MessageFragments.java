package dev.weir.core.wire;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Carries a message of any length in consecutive records. An instance joins the records of one
 * partition, and passes over whatever is not a whole message.
 */
public final class MessageFragments {

  private static final int MOST_BYTES = 512 << 10;

  /** How much is given of a message that is too long to join. */
  private static final int BEGINNING_BYTES = 256;

  private final long longestBytes;
  private ByteArrayOutputStream joined = new ByteArrayOutputStream();
  private boolean isCutShort;
  private int expected;
  private long firstOffset;

  public MessageFragments() {
    this(Long.MAX_VALUE);
  }

  /** One that gives only the beginning of any message that is longer than this. */
  public MessageFragments(long longestBytes) {
    this.longestBytes = longestBytes;
  }

  public static List<byte[]> split(byte[] message) {
    List<byte[]> fragments = new ArrayList<>();
    for (int start = 0; start < message.length; start += MOST_BYTES) {
      int length = Math.min(MOST_BYTES, message.length - start);
      WireWriter out = new WireWriter(length + 32).number(fragments.size());
      fragments.add(
          out.flag(start + length == message.length).bytes(message, start, length).seal());
    }
    return fragments;
  }

  /** Takes the next record, and gives the message that it completes. */
  public Optional<byte[]> join(byte[] record, long offset) {
    return WireReader.parse(
        record, in -> join(in.integer(), in.flag(), in.last(in.bytes()), offset));
  }

  private byte[] join(int index, boolean isLast, byte[] bytes, long offset) {
    if (index == 0) {
      joined.reset();
      isCutShort = false;
      firstOffset = offset;
    } else if (index != expected) {
      return null;
    }
    if (!isCutShort) {
      append(bytes);
    }
    expected = isLast ? 0 : index + 1;
    if (!isLast) {
      return null;
    }
    byte[] message = joined.toByteArray();
    joined = new ByteArrayOutputStream();
    return message;
  }

  private void append(byte[] bytes) {
    joined.writeBytes(bytes);
    isCutShort = joined.size() > longestBytes;
    if (isCutShort) {
      byte[] soFar = joined.toByteArray();
      joined = new ByteArrayOutputStream();
      joined.write(soFar, 0, Math.min(soFar.length, BEGINNING_BYTES));
    }
  }

  /** Whether it gave only the beginning of the latest message. */
  public boolean isCutShort() {
    return isCutShort;
  }

  public boolean isInsideMessage() {
    return expected > 0;
  }

  /** Where the latest message began. */
  public long firstOffset() {
    return firstOffset;
  }
}
