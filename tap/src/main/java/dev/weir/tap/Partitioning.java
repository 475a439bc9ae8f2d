package dev.weir.tap;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.ToIntFunction;

/**
 * Says where the producer sends an event, when that is certain. Kafka tells only with the
 * acknowledgement, and knowing sooner spares a look at most of those. For any thread.
 */
final class Partitioning {

  static final int UNKNOWN = -1;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final boolean asAddressed;
  private final boolean byKey;
  private final ToIntFunction<String> partitionsOf;
  private volatile int partitions;

  /**
   * Knows nothing of keys until it {@link #learn}s.
   *
   * @param partitionsOf how many partitions the producer itself believes a topic to have
   */
  Partitioning(Settings settings, ToIntFunction<String> partitionsOf) {
    asAddressed = !settings.hasInterceptors();
    byKey = asAddressed && settings.hashesKeys();
    this.partitionsOf = partitionsOf;
  }

  void learn(String topic) {
    partitions = byKey ? partitionsOf.applyAsInt(topic) : 0;
  }

  /** Whether all that it has said since it learnt was true. A topic can only grow. */
  boolean stillHolds(String topic) {
    return !byKey || partitionsOf.applyAsInt(topic) == partitions;
  }

  /** The partition that the record names may be null. */
  int of(Integer addressed, Copy copy) {
    if (addressed != null) {
      return asAddressed ? addressed : UNKNOWN;
    }
    int count = partitions;
    boolean hashed = count > 0 && copy.key.length > 0 && !copy.isTooLong();
    return hashed ? (murmur2(copy.bytes, copy.key.length) & Integer.MAX_VALUE) % count : UNKNOWN;
  }

  /** With Kafka's seed. Its own copy is not in its public API. */
  private static int murmur2(byte[] key, int length) {
    int multiplier = 0x5bd1e995;
    int hash = 0x9747b28c ^ length;
    int whole = length & -Integer.BYTES;
    for (int at = 0; at < whole; at += Integer.BYTES) {
      int word = (int) INTS.get(key, at) * multiplier;
      hash = (hash * multiplier) ^ ((word ^ (word >>> 24)) * multiplier);
    }
    for (int at = whole; at < length; at++) {
      hash ^= Byte.toUnsignedInt(key[at]) << (Byte.SIZE * (at - whole));
    }
    hash = whole < length ? hash * multiplier : hash;
    hash = (hash ^ (hash >>> 13)) * multiplier;
    return hash ^ (hash >>> 15);
  }
}
