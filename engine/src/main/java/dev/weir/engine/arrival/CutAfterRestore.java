package dev.weir.engine.arrival;

import dev.weir.core.arrival.WindowBoundaryCut;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.job.SavedJob.Landmark;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks a saved cut against the topic that it was made on. A restore or a power cut keeps the
 * topic's id, and gives the offsets before the cut to new events.
 *
 * <p>In a partition that was cut back, all that is left is saved, and new events begin with a new
 * leader epoch. The cut moves to where timestamps put the save, if an epoch begins there too.
 */
public final class CutAfterRestore {
  private static final int COMPARED_OFFSETS = 64;

  private final TopicReader reader;
  private final String topic;
  private final WindowBoundaryCut cut;
  private final List<Landmark> landmarks;
  private final List<WindowBoundaryCut.End> cutBack;

  /** The landmarks are those of this topic, if the copy has any. */
  public CutAfterRestore(TopicReader reader, String topic, byte[] saved, List<Landmark> landmarks) {
    this.reader = reader;
    this.topic = topic;
    this.landmarks = landmarks;
    cut = CutJson.parse(saved).orElseThrow();
    cutBack = cut.ends().stream().filter(end -> !isKept(end)).toList();
  }

  /** Those that no longer have the last saved records right before the cut. */
  public List<Integer> partitionsCutBack() {
    return cutBack.stream().map(WindowBoundaryCut.End::partition).toList();
  }

  /**
   * Those that have no landmark, and look as if they had been cut back and had grown again. A
   * producer with a fast clock can leave the same log, so neither place can be trusted.
   */
  public List<Integer> partitionsInDoubt() {
    List<TopicPartition> present = reader.partitionsOf(topic);
    return cut.ends().stream()
        .filter(end -> present.contains(new TopicPartition(topic, end.partition())))
        .filter(end -> !cutBack.contains(end))
        .filter(end -> landmarks.stream().noneMatch(its -> its.partition() == end.partition()))
        .filter(
            end ->
                moved(end, EventBatch.UNKNOWN_EPOCH)
                    .filter(place -> place.offset() < end.offset())
                    .isPresent())
        .map(WindowBoundaryCut.End::partition)
        .toList();
  }

  /**
   * Empty if the place is not known in some partition.
   *
   * @param leaderEpochs the current ones, by partition
   */
  public Optional<byte[]> place(List<Integer> leaderEpochs) {
    List<WindowBoundaryCut.End> ends = new ArrayList<>();
    for (WindowBoundaryCut.End end : cut.ends()) {
      var placed =
          cutBack.contains(end) ? moved(end, leaderEpochs.get(end.partition())) : Optional.of(end);
      if (placed.isEmpty()) {
        return Optional.empty();
      }
      ends.add(placed.get());
    }
    return Optional.of(CutJson.write(cut.withEnds(ends)));
  }

  private boolean isKept(WindowBoundaryCut.End end) {
    var partition = new TopicPartition(topic, end.partition());
    if (!reader.partitionsOf(topic).contains(partition)) {
      return true; // It has no events to skip.
    }
    return end.offset() <= reader.end(partition)
        && landmarks.stream()
            .filter(its -> its.partition() == end.partition())
            .allMatch(its -> endsWith(its, read(partition, end.offset(), 0)));
  }

  /** Retention or compaction may have taken some of either. */
  private static boolean endsWith(Landmark landmark, List<ConsumerRecord<byte[], byte[]>> found) {
    List<Long> saved = landmark.hashes();
    int count = Math.min(saved.size(), found.size());
    return found.subList(found.size() - count, found.size()).stream()
        .map(record -> CutLandmarks.hashOf(record, landmark.lacksStamps()))
        .allMatch(saved::contains);
  }

  private Optional<WindowBoundaryCut.End> moved(WindowBoundaryCut.End end, int currentEpoch) {
    var partition = new TopicPartition(topic, end.partition());
    long logEnd = reader.end(partition);
    long offset = Math.min(logEnd, reader.offsetAt(partition, cut.boundaryMs()).orElse(logEnd));
    int epochBefore = EventBatch.UNKNOWN_EPOCH;
    int epochAfter = currentEpoch;
    for (var record : read(partition, offset, offset < logEnd ? 1 : 0)) {
      int epoch = record.leaderEpoch().orElse(epochAfter);
      epochBefore = record.offset() < offset ? epoch : epochBefore;
      epochAfter = record.offset() < offset ? epochAfter : epoch;
    }
    return offset <= end.offset() && epochBefore < epochAfter
        ? Optional.of(
            new WindowBoundaryCut.End(end.partition(), offset, EventBatch.UNKNOWN_EPOCH, false))
        : Optional.empty();
  }

  /** The last records before an offset, and those of some more offsets. */
  private List<ConsumerRecord<byte[], byte[]>> read(TopicPartition partition, long to, int more) {
    List<ConsumerRecord<byte[], byte[]>> found = new ArrayList<>();
    long from = Math.max(reader.start(partition), to - COMPARED_OFFSETS);
    if (from < to + more) {
      reader.readRange(partition, from, to + more, RecordSink.of(found::add).withTombstones());
    }
    return found;
  }
}
