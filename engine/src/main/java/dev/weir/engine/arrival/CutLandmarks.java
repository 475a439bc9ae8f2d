package dev.weir.engine.arrival;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.engine.job.SavedJob.Landmark;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds a cut again in a mirror of its topic, by the records just before it. A mirror keeps each
 * partition's order, keys and values, but not its offsets. It keeps the timestamps unless its own
 * brokers stamp it.
 */
final class CutLandmarks {

  private static final int LEAST_RECORDS = 32;

  /** It looks no further back for that many records, or for one that differs from the rest. */
  static final int MOST_OFFSETS = 1 << 15;

  /** A mirror stamps a record later than its source did, unless its clock is behind by more. */
  static final long SLOWER_CLOCK_MS = 5000;

  private record Seen(long offset, long stampMs, long hash) {}

  private CutLandmarks() {}

  /** Empty if the records before the offset are gone, or cannot be told apart. */
  static Optional<Landmark> before(
      TopicReader reader, TopicPartition partition, long offset, boolean lacksStamps) {
    long start = reader.start(partition);
    for (long back = 2 * LEAST_RECORDS; back <= MOST_OFFSETS; back *= 8) {
      List<Seen> seen = new ArrayList<>();
      long from = Math.min(offset, Math.max(start, offset - back));
      var sink =
          RecordSink.of(
              its -> seen.add(new Seen(its.offset(), its.timestamp(), hashOf(its, lacksStamps))));
      reader.readRange(partition, from, offset, sink.withTombstones());
      long firstMs = seen.isEmpty() ? 0 : seen.get(0).stampMs;
      List<Long> hashes = seen.stream().map(Seen::hash).toList();
      var landmark =
          new Landmark(
              partition.topic(), partition.partition(), firstMs, hashes, from == 0, lacksStamps);
      boolean isTelling =
          hashes.stream().distinct().count() > 1 && (seen.size() >= LEAST_RECORDS || from == start);
      if (from == 0 || (isTelling && !matchesEarlier(reader, landmark, seen))) {
        return Optional.of(landmark);
      }
    }
    return Optional.empty();
  }

  /** A load takes the first match, which is too early if records repeat with their timestamps. */
  private static boolean matchesEarlier(TopicReader reader, Landmark landmark, List<Seen> run) {
    long stamped = offsetAt(reader, landmark, landmark.firstMs());
    long earliest = Math.max(stamped, run.get(0).offset() - MOST_OFFSETS);
    return firstMatch(reader, landmark, earliest, run.get(run.size() - 1).offset()).isPresent();
  }

  /**
   * The offset after a landmark's records. Empty if its partition does not have them in a row, or
   * if they have no stamps to tell them from a repeat.
   *
   * @param cutMs they had arrived by this time, whatever their producers' stamps say
   */
  static OptionalLong after(TopicReader reader, Landmark landmark, long cutMs) {
    if (landmark.hashes().isEmpty()) {
      return OptionalLong.of(0);
    }
    long end = reader.end(partitionOf(landmark));
    if (!landmark.lacksStamps()) {
      return firstMatch(reader, landmark, offsetAt(reader, landmark, landmark.firstMs()), end);
    }
    if (landmark.isFromStart()) {
      long start = reader.start(partitionOf(landmark));
      return firstMatch(reader, landmark, start, Math.min(end, start + MOST_OFFSETS));
    }
    long fromMs = Math.min(landmark.firstMs(), cutMs) - SLOWER_CLOCK_MS;
    OptionalLong found = firstMatch(reader, landmark, offsetAt(reader, landmark, fromMs), end);
    return found.stream()
        .filter(
            offset -> {
              long from = offset - landmark.hashes().size() + 1;
              long to = Math.min(end, offset + MOST_OFFSETS);
              return firstMatch(reader, landmark, from, to).isEmpty();
            })
        .findAny();
  }

  private static long offsetAt(TopicReader reader, Landmark landmark, long timeMs) {
    TopicPartition partition = partitionOf(landmark);
    return reader.offsetAt(partition, Math.max(0, timeMs)).orElseGet(() -> reader.end(partition));
  }

  private static TopicPartition partitionOf(Landmark landmark) {
    return new TopicPartition(landmark.topic(), landmark.partition());
  }

  private static OptionalLong firstMatch(
      TopicReader reader, Landmark landmark, long from, long end) {
    List<Long> wanted = landmark.hashes();
    TopicPartition partition = partitionOf(landmark);
    Deque<Long> last = new ArrayDeque<>();
    var found = new AtomicLong(-1);
    RecordSink sink =
        RecordSink.of(
            record -> {
              last.addLast(hashOf(record, landmark.lacksStamps()));
              if (last.size() > wanted.size()) {
                last.removeFirst();
              }
              if (found.get() < 0
                  && last.size() == wanted.size()
                  && last.getLast().equals(wanted.get(wanted.size() - 1))
                  && wanted.equals(List.copyOf(last))) {
                found.set(record.offset() + 1);
              }
            });
    reader.readRange(
        partition, Math.min(from, end), end, sink.withTombstones(), () -> found.get() >= 0);
    return found.get() < 0 ? OptionalLong.empty() : OptionalLong.of(found.get());
  }

  static long hashOf(ConsumerRecord<byte[], byte[]> record, boolean lacksStamps) {
    return Hashing.xxh3_64()
        .hashStream()
        .putLong(lacksStamps ? 0 : record.timestamp())
        .putByteArray(Objects.requireNonNullElse(record.key(), new byte[0]))
        .putByteArray(Objects.requireNonNullElse(record.value(), new byte[0]))
        .getAsLong();
  }
}
