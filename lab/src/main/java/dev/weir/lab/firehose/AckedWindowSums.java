package dev.weir.lab.firehose;

import dev.weir.core.job.WindowArithmetic;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What the log acknowledged with a stamp in one window, to one pump or to several.
 *
 * @param pumps how many pumps' words are added up here
 * @param unsure whether a send's outcome is unknown, so that the log may hold more
 * @param last whether the load ends with this window
 * @param behindMs the furthest that a partition fell behind its schedule
 * @param sums laid out as {@link SumsArrayLayout} says
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record AckedWindowSums(
    long windowMs,
    int pumps,
    long events,
    boolean unsure,
    boolean last,
    long behindMs,
    long[] sums) {

  static final long WINDOW_MS = 10_000;

  private static final int HEAD_BYTES = 3 * Long.BYTES + 2;

  static String topicFor(String inputTopic) {
    return inputTopic + "-truth";
  }

  static long windowOf(long timeMs) {
    return WindowArithmetic.floor(timeMs, WINDOW_MS);
  }

  int groups() {
    return sums.length / SumsArrayLayout.PER_GROUP;
  }

  AckedWindowSums plus(AckedWindowSums other) {
    long[] both = sums.clone();
    Arrays.setAll(both, at -> sums[at] + other.sums[at]);
    return new AckedWindowSums(
        windowMs,
        pumps + other.pumps,
        events + other.events,
        unsure || other.unsure,
        last || other.last,
        Math.max(behindMs, other.behindMs),
        both);
  }

  /** One pump's word, for the topic. */
  byte[] toBytes() {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + Long.BYTES * sums.length);
    out.putLong(windowMs).putLong(events).put((byte) (unsure ? 1 : 0)).put((byte) (last ? 1 : 0));
    out.putLong(behindMs).asLongBuffer().put(sums);
    return out.array();
  }

  static AckedWindowSums parse(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    long[] sums = new long[(bytes.length - HEAD_BYTES) / Long.BYTES];
    in.duplicate().position(HEAD_BYTES).asLongBuffer().get(sums);
    return new AckedWindowSums(
        in.getLong(), 1, in.getLong(), in.get() == 1, in.get() == 1, in.getLong(), sums);
  }
}
