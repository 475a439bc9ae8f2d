package dev.weir.cli.author;

import java.util.List;

/**
 * Some of a topic's latest records.
 *
 * @param takenMs when they were read
 */
public record TopicSample(String topic, List<Entry> entries, long takenMs) {

  /** A record's value, which is empty if it has none, and its timestamp. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  public record Entry(byte[] value, long timestampMs) {}
}
