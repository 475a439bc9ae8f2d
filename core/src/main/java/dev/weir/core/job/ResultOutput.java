package dev.weir.core.job;

import java.util.List;

/**
 * How a job publishes the rows of its results and recounts.
 *
 * @param hasJsonRows whether each row is a JSON record, besides being in a block of columns. On,
 *     because any client reads JSON. Turn it off at hundreds of thousands of groups, where it is
 *     most of a result's bytes and time. See journal/decisions/blocks-of-columns.md.
 * @param codec one of {@link #CODECS}
 */
public record ResultOutput(boolean hasJsonRows, String codec) {
  /** Kafka's own names. */
  public static final List<String> CODECS = List.of("lz4", "zstd", "gzip", "snappy", "none");

  public static final ResultOutput DEFAULT = new ResultOutput(true, "lz4");

  /**
   * The codec of rows that Kafka's own producer packs, as in an export. Its zstd does not state a
   * batch's size, without which kafka-python unpacks only 1 MiB, and every client has gzip.
   */
  public String stockCodec() {
    return codec.equals("zstd") ? "gzip" : codec;
  }
}
