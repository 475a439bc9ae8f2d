package dev.weir.kafka.probe;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;

/**
 * Where each partition of a topic ends, as a {@link TopicEndsProbe} found.
 *
 * @param leaders who gave each end
 * @param leaderEpochs in which they gave it
 * @param offsets for a reader of committed records
 * @param written for any reader, which is further on if a transaction is open
 */
public record TopicEnds(
    String topicId,
    List<Node> leaders,
    List<Integer> leaderEpochs,
    List<Long> offsets,
    List<Long> written) {

  /** Whether some partition ends before an offset that it is known to have had. */
  public boolean isBefore(List<Long> known) {
    return IntStream.range(0, Math.min(known.size(), offsets.size()))
        .anyMatch(partition -> offsets.get(partition) < known.get(partition));
  }

  /** Whether all that had been written at an earlier look is out from behind open transactions. */
  public boolean releases(TopicEnds earlier) {
    return !topicId.equals(earlier.topicId) || !isBefore(earlier.written);
  }

  public boolean isReachedBy(long[] positions) {
    return positions.length >= offsets.size()
        && IntStream.range(0, offsets.size()).allMatch(p -> positions[p] >= offsets.get(p));
  }
}
