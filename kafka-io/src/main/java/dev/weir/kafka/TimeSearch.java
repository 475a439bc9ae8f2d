package dev.weir.kafka;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.toMap;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Searches partitions by time, without taking an empty answer for proof. Kafka looks only in the
 * first segment that has a late enough record. After retention or a trim, that segment can lie
 * wholly before the log's start for minutes, and the answer is then "none" though the log is full.
 *
 * <p>It blocks, and sees behind open transactions.
 */
public record TimeSearch(Admin admin) {

  /** A broker does not give its newest record while that is being replicated. */
  private static final int MOST_TRIES = 100;

  /** The first record that was stamped at or after a time. */
  public record Found(long offset, long stampMs) {}

  /** Leaves out the partitions that have no such record. */
  public Map<TopicPartition, Found> first(Collection<TopicPartition> partitions, long timeMs) {
    Map<TopicPartition, Found> found = new HashMap<>();
    list(partitions, OffsetSpec.forTimestamp(timeMs))
        .forEach(
            (partition, first) -> {
              if (first.offset() >= 0) {
                found.put(partition, new Found(first.offset(), first.timestamp()));
              }
            });
    List<TopicPartition> empty = partitions.stream().filter(p -> !found.containsKey(p)).toList();
    list(empty, OffsetSpec.earliest())
        .forEach(
            (partition, start) -> {
              if (start.offset() > 0) {
                searchAgain(partition, timeMs).ifPresent(first -> found.put(partition, first));
              }
            });
    return found;
  }

  public Optional<Found> first(TopicPartition partition, long timeMs) {
    return Optional.ofNullable(first(List.of(partition), timeMs).get(partition));
  }

  /** A search was misled if it finds nothing although a late enough record was there before it. */
  private Optional<Found> searchAgain(TopicPartition partition, long timeMs) {
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      ListOffsetsResultInfo newest = ask(partition, OffsetSpec.maxTimestamp());
      ListOffsetsResultInfo found = ask(partition, OffsetSpec.forTimestamp(timeMs));
      if (found.offset() >= 0) {
        return Optional.of(new Found(found.offset(), found.timestamp()));
      }
      long start = ask(partition, OffsetSpec.earliest()).offset();
      if (start >= ask(partition, OffsetSpec.latest()).offset()) {
        return Optional.empty();
      } else if (newest.offset() >= 0) {
        return newest.timestamp() < timeMs
            ? Optional.empty()
            : Optional.of(new Found(start, oldestMs(partition, timeMs, newest.timestamp())));
      }
    }
    throw new TimeoutException("Cannot search " + partition + " by time just after a deletion");
  }

  /** Bisects for the earliest time at which a search is not misled, and gives what that finds. */
  private long oldestMs(TopicPartition partition, long misledMs, long newestMs) {
    long oldestMs = newestMs;
    for (long lowMs = misledMs + 1, highMs = newestMs; lowMs <= highMs; ) {
      long middleMs = (lowMs + highMs) >>> 1;
      ListOffsetsResultInfo found = ask(partition, OffsetSpec.forTimestamp(middleMs));
      if (found.offset() < 0) {
        lowMs = middleMs + 1;
      } else {
        oldestMs = found.timestamp();
        highMs = middleMs - 1;
      }
    }
    return oldestMs;
  }

  private ListOffsetsResultInfo ask(TopicPartition partition, OffsetSpec spec) {
    return list(List.of(partition), spec).get(partition);
  }

  private Map<TopicPartition, ListOffsetsResultInfo> list(
      Collection<TopicPartition> partitions, OffsetSpec spec) {
    return partitions.isEmpty()
        ? Map.of()
        : await(admin.listOffsets(partitions.stream().collect(toMap(p -> p, p -> spec))).all());
  }
}
