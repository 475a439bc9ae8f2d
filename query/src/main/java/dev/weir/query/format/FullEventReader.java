package dev.weir.query.format;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;

/** A full decode, for a format with no cheaper way to look at an event. One thread owns it. */
public interface FullEventReader {

  /** As {@link Decoder#beginBatch}. */
  default void beginBatch(long paneStartMs, Decoder.KafkaRecord inHand) {}

  /** As {@link Decoder#expect}. */
  default void expect(byte[] buffer, int[] starts, int[] lengths, int count) {}

  /** As {@link dev.weir.core.job.Decoder#decode}. */
  String decode(byte[] buffer, int start, int length, Event into);

  /** As {@link dev.weir.core.job.Decoder#illegalValue}. */
  String illegalValue();
}
