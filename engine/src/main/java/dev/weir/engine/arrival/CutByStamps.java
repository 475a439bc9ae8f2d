package dev.weir.engine.arrival;

import dev.weir.engine.job.SavedJob.Landmark;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Where a topic's timestamps put a save, and the evidence that a load may go by that. It is for a
 * topic that does not have the saved cut in the same partitions.
 */
final class CutByStamps {
  /** So many saved records in a row are no chance likeness. */
  private static final int TELLING_RUN = 8;

  private final TopicReader reader;
  private final List<Landmark> landmarks;
  private final Set<Long> saved;
  private final List<TopicPartition> partitions;
  private final Map<TopicPartition, Long> starts;
  private final Map<TopicPartition, Long> ends;
  private final Map<TopicPartition, Long> cuts;

  /** The landmarks must all have stamps, or all lack them. */
  CutByStamps(TopicReader reader, String topic, long saveMs, List<Landmark> landmarks) {
    this.reader = reader;
    this.landmarks = landmarks.stream().filter(its -> !its.hashes().isEmpty()).toList();
    saved = landmarks.stream().flatMap(its -> its.hashes().stream()).collect(Collectors.toSet());
    partitions = reader.partitionsOf(topic);
    starts = reader.starts(partitions);
    ends = reader.ends(partitions);
    cuts = partitions.stream().collect(Collectors.toMap(its -> its, its -> offsetAt(its, saveMs)));
  }

  private long offsetAt(TopicPartition partition, long timeMs) {
    return Math.min(ends.get(partition), reader.offsetAt(partition, timeMs).orElse(Long.MAX_VALUE));
  }

  /** If no record lies before it, those that have expired may have been new, and will be missed. */
  Map<TopicPartition, Long> offsets() {
    return partitions.stream()
        .collect(
            Collectors.toMap(
                its -> its, its -> cuts.get(its) > starts.get(its) ? cuts.get(its) : 0L));
  }

  /** Whether it leaves out no record of any partitions but these. */
  boolean keepsAllBut(Collection<Integer> placed) {
    return partitions.stream()
        .allMatch(its -> placed.contains(its.partition()) || cuts.get(its) <= starts.get(its));
  }

  /** Records that repeat would match new events too, unless their stamps tell them apart. */
  private boolean canTellSavedRecords() {
    return !saved.isEmpty()
        && (!landmarks.get(0).lacksStamps()
            || saved.size() == landmarks.stream().mapToInt(its -> its.hashes().size()).sum());
  }

  private long hashOf(ConsumerRecord<byte[], byte[]> record) {
    return CutLandmarks.hashOf(record, landmarks.get(0).lacksStamps());
  }

  /** Whether the longest partition has some of the last saved records, as only a mirror would. */
  boolean findsSavedRecords() {
    if (!canTellSavedRecords()) {
      return false;
    }
    TopicPartition longest =
        partitions.stream()
            .max(Comparator.comparingLong(its -> ends.get(its) - starts.get(its)))
            .orElseThrow();
    int wanted = Math.max(1, Math.min(TELLING_RUN, saved.size() / partitions.size()));
    var run = new AtomicInteger();
    var sink = RecordSink.of(its -> run.set(saved.contains(hashOf(its)) ? run.get() + 1 : 0));
    reader.readRange(
        longest,
        starts.get(longest),
        ends.get(longest),
        sink.withTombstones(),
        () -> run.get() >= wanted);
    return run.get() >= wanted;
  }

  /**
   * Whether the last saved record of each old partition lies before it, and none of them after.
   * That holds for a mirror that had caught up with paused producers, whatever its partitions.
   *
   * @param keepsStamps if so, what was in flight at the save may lie before it too, and must not
   */
  boolean endsWithSavedRecords(boolean keepsStamps) {
    if (!canTellSavedRecords()) {
      return false;
    }
    Set<Long> awaited = new HashSet<>();
    landmarks.forEach(its -> awaited.add(its.hashes().get(its.hashes().size() - 1)));
    long fromMs = landmarks.stream().mapToLong(Landmark::firstMs).min().orElseThrow();
    // The landmarks have every saved record that is stamped later than this.
    long wholeAfterMs =
        landmarks.stream()
            .mapToLong(its -> its.isFromStart() ? Long.MIN_VALUE : its.firstMs())
            .max()
            .orElseThrow();
    var isWrong = new AtomicBoolean();
    for (TopicPartition partition : partitions) {
      long cut = cuts.get(partition);
      var endsWithOther = new AtomicBoolean();
      RecordSink sink =
          RecordSink.of(
              record -> {
                long hash = hashOf(record);
                boolean isSaved = saved.contains(hash);
                boolean isBefore = record.offset() < cut;
                if (isBefore) {
                  awaited.remove(hash);
                  endsWithOther.set(keepsStamps && !isSaved);
                }
                if (isBefore ? endsWithOther.get() && record.timestamp() > wholeAfterMs : isSaved) {
                  isWrong.set(true);
                }
              });
      long stamped = offsetAt(partition, fromMs - CutLandmarks.SLOWER_CLOCK_MS);
      long from = Math.max(starts.get(partition), Math.min(stamped, cut - TELLING_RUN));
      long to = Math.min(ends.get(partition), cut + CutLandmarks.MOST_OFFSETS);
      reader.readRange(partition, from, to, sink.withTombstones(), isWrong::get);
      if (isWrong.get() || endsWithOther.get()) {
        return false;
      }
    }
    return awaited.isEmpty();
  }
}
