package dev.weir.engine;

import dev.weir.kafka.JsonRecords;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * When one node did its part in closing a window. It goes to the status topic once the deadline has
 * passed, and again if there is more to say. Times are milliseconds after the window's end.
 *
 * @param savedMs when Kafka had acknowledged its last partial after the end; null if there is none
 */
public record WindowCloseReport(
    String node, long windowEnd, List<Read> reads, Long savedMs, List<Commit> commits) {

  /** For a partition or a shard whose leader is not known. */
  public static final int NO_BROKER = -1;

  private static final int LONGEST_NAME = 200;

  /**
   * The node's partitions that one broker leads.
   *
   * @param lastPartition one that is unfinished, or else the last to be read to the window's end
   * @param doneMs when that was; null if any is unfinished
   */
  public record Read(int broker, int partitions, int unfinished, int lastPartition, Long doneMs) {}

  /**
   * A shard that the node published, through the broker that leads the shard's topics.
   *
   * @param claimMs when it began to take the shard over; null if it was already the publisher
   * @param writeMs when it had merged the partials, and began to write the result
   * @param commitMs when it asked for the commit
   */
  public record Commit(
      int shard, int broker, Long claimMs, long writeMs, long commitMs, long doneMs) {}

  /** Empty for any other record of the status topic. */
  public static Optional<WindowCloseReport> parse(byte[] json) {
    return JsonRecords.parseVersioned(json, WindowCloseReport.class)
        .filter(WindowCloseReport::isWhole);
  }

  private boolean isWhole() {
    return node != null
        && node.length() <= LONGEST_NAME
        && reads != null
        && commits != null
        && reads.stream().allMatch(Objects::nonNull)
        && commits.stream().allMatch(Objects::nonNull);
  }
}
