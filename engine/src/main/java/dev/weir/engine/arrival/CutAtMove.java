package dev.weir.engine.arrival;

import dev.weir.core.arrival.AcceptedCuts;
import dev.weir.core.arrival.PartitionCuts;
import dev.weir.core.arrival.WindowBoundaryCut;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.job.SavedJob.Closing;
import dev.weir.engine.job.SavedJob.Landmark;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;

/**
 * The cut at which a job's saved totals end, as a record of the cuts topic. Without one, a loaded
 * job finds its first cut by producers' timestamps, and so may drop events or count them again.
 */
public final class CutAtMove {
  private static final String WRITER = "weir totals";

  private CutAtMove() {}

  /** The one that won at a boundary. Empty if the topic has none. */
  public static Optional<byte[]> read(TopicReader reader, String cutsTopic, long boundaryMs) {
    var found = new AtomicReference<>(AcceptedCuts.empty(0));
    RecordSink sink =
        RecordSink.of(
            record ->
                CutJson.parse(record.value())
                    .ifPresent(cut -> found.set(plusUpTo(found.get(), cut, boundaryMs))));
    reader.readAll(cutsTopic, sink.mending());
    AcceptedCuts cuts = found.get();
    List<PartitionCuts> all = cuts.partitions();
    if (all.isEmpty() || all.stream().anyMatch(its -> its.offsetAt(boundaryMs).isEmpty())) {
      return Optional.empty();
    }
    List<WindowBoundaryCut.End> ends =
        IntStream.range(0, all.size()).mapToObj(p -> endOf(p, all.get(p), boundaryMs)).toList();
    return Optional.of(
        write(boundaryMs, !cuts.wasReadAt(boundaryMs), cuts.topicId(), ends.size(), ends));
  }

  private static AcceptedCuts plusUpTo(AcceptedCuts cuts, WindowBoundaryCut cut, long boundaryMs) {
    List<WindowBoundaryCut.End> ends =
        cut.ends().stream().filter(end -> !cuts.of(end.partition()).reaches(boundaryMs)).toList();
    return ends.isEmpty() ? cuts : cuts.plus(cut.withEnds(ends));
  }

  private static WindowBoundaryCut.End endOf(int partition, PartitionCuts cuts, long boundaryMs) {
    long offset = cuts.offsetAt(boundaryMs).orElseThrow();
    return new WindowBoundaryCut.End(
        partition, offset, cuts.lastLeaderEpoch(), false, cuts.doubtAt(boundaryMs));
  }

  /** Where a result closed a topic that brokers stamp, as a cut. Empty if that is not known. */
  public static Optional<byte[]> ofClosings(List<Closing> all, String topic, long boundaryMs) {
    List<Closing> own = all.stream().filter(its -> its.topic().equals(topic)).toList();
    List<WindowBoundaryCut.End> ends =
        own.stream()
            .sorted(Comparator.comparingInt(Closing::partition))
            .map(
                its ->
                    new WindowBoundaryCut.End(
                        its.partition(), its.offset(), EventBatch.UNKNOWN_EPOCH, false))
            .toList();
    return own.isEmpty() || ends.get(ends.size() - 1).partition() != ends.size() - 1
        ? Optional.empty()
        : Optional.of(write(boundaryMs, false, own.get(0).topicId(), ends.size(), ends));
  }

  /** Whether a topic's timestamps put each record on the side of a cut that its offset does. */
  public static boolean agreesWithStamps(TopicReader reader, String topic, byte[] saved) {
    WindowBoundaryCut cut = CutJson.parse(saved).orElseThrow();
    var differs = new AtomicBoolean();
    for (WindowBoundaryCut.End end : cut.ends()) {
      var partition = new TopicPartition(topic, end.partition());
      long logEnd = reader.end(partition);
      long stamped = reader.offsetAt(partition, cut.boundaryMs()).orElse(logEnd);
      long from = Math.max(reader.start(partition), Math.min(stamped, end.offset()));
      long to = Math.min(logEnd, Math.max(stamped, end.offset()));
      if (from < to) {
        reader.readRange(
            partition, from, to, RecordSink.of(any -> differs.set(true)), differs::get);
      }
    }
    return !differs.get();
  }

  /** Whether a cut's offsets are those of the input topic that has an id. */
  public static boolean isOf(byte[] cut, String topicId) {
    return CutJson.parse(cut).filter(its -> its.topicId().equals(topicId)).isPresent();
  }

  /** For each of a cut's partitions that still has the records before it. */
  public static List<Landmark> landmarksOf(
      TopicReader reader, String topic, byte[] cut, boolean lackStamps) {
    List<TopicPartition> partitions = reader.partitionsOf(topic);
    Map<TopicPartition, Long> logEnds = reader.ends(partitions);
    return CutJson.parse(cut).orElseThrow().ends().stream()
        .flatMap(
            end ->
                Optional.of(new TopicPartition(topic, end.partition()))
                    .filter(partition -> end.offset() <= logEnds.getOrDefault(partition, -1L))
                    .flatMap(
                        partition ->
                            CutLandmarks.before(reader, partition, end.offset(), lackStamps))
                    .stream())
        .toList();
  }

  /**
   * The same cut in a mirror, for the partitions that have landmarks. Empty unless each of those is
   * found where it was.
   */
  public static Optional<byte[]> inMirror(
      TopicReader reader, byte[] saved, List<Landmark> landmarks, String topicId) {
    WindowBoundaryCut cut = CutJson.parse(saved).orElseThrow();
    if (landmarks.stream().allMatch(its -> its.hashes().isEmpty())
        || reader.partitionsOf(landmarks.get(0).topic()).size() != cut.partitionCount()) {
      return Optional.empty();
    }
    List<WindowBoundaryCut.End> ends = new ArrayList<>();
    for (Landmark landmark : landmarks) {
      OptionalLong offset = CutLandmarks.after(reader, landmark, cut.boundaryMs());
      if (offset.isEmpty()) {
        return Optional.empty();
      }
      int partition = landmark.partition();
      ends.add(
          new WindowBoundaryCut.End(
              partition,
              offset.getAsLong(),
              EventBatch.UNKNOWN_EPOCH,
              false,
              cut.ends().get(partition).doubt()));
    }
    return Optional.of(
        write(cut.boundaryMs(), cut.byTimestamps(), topicId, cut.partitionCount(), ends));
  }

  /**
   * The place that another topic's timestamps give for a save, if nothing suggests that they put an
   * event on the wrong side. That is so if the topic has only new events, or if it is a mirror that
   * had all the saved ones and no others by then.
   *
   * @param saved the cut on the topic that the job read, if the copy has it
   * @param found what {@link #inMirror} has found of it
   */
  public static Optional<byte[]> byStamps(
      TopicReader reader,
      TopicDescription topic,
      boolean keepsStamps,
      long boundaryMs,
      List<Landmark> landmarks,
      Optional<byte[]> saved,
      Optional<byte[]> found) {
    var stamped = new CutByStamps(reader, topic.name(), boundaryMs, landmarks);
    Map<Integer, WindowBoundaryCut.End> ends = new TreeMap<>();
    found.flatMap(CutJson::parse).stream()
        .flatMap(cut -> cut.ends().stream())
        .forEach(end -> ends.put(end.partition(), end));
    boolean isKnown =
        saved
            .flatMap(CutJson::parse)
            .filter(cut -> cut.partitionCount() == landmarks.size())
            .filter(cut -> cut.ends().stream().allMatch(end -> end.doubt().equals(CutDoubt.NONE)))
            .isPresent();
    boolean isSound =
        stamped.keepsAllBut(ends.keySet())
            ? found.isPresent() || !stamped.findsSavedRecords()
            : isKnown && stamped.endsWithSavedRecords(keepsStamps);
    if (!isSound) {
      return Optional.empty();
    }
    stamped
        .offsets()
        .forEach(
            (its, offset) ->
                ends.putIfAbsent(
                    its.partition(),
                    new WindowBoundaryCut.End(
                        its.partition(), offset, EventBatch.UNKNOWN_EPOCH, false)));
    String id = topic.topicId().toString();
    return Optional.of(write(boundaryMs, false, id, ends.size(), List.copyOf(ends.values())));
  }

  /** Whether a cut has an offset for each partition of its topic. */
  public static boolean isWhole(byte[] cut) {
    return CutJson.parse(cut).filter(its -> its.ends().size() == its.partitionCount()).isPresent();
  }

  /** The one of a topic that has had no record yet. Empty for any other. */
  public static Optional<byte[]> ifUnused(
      TopicReader reader, String topic, String topicId, long boundaryMs) {
    Map<TopicPartition, Long> logEnds = reader.ends(reader.partitionsOf(topic));
    if (logEnds.isEmpty() || logEnds.values().stream().anyMatch(end -> end > 0)) {
      return Optional.empty();
    }
    List<WindowBoundaryCut.End> ends =
        IntStream.range(0, logEnds.size())
            .mapToObj(p -> new WindowBoundaryCut.End(p, 0, EventBatch.UNKNOWN_EPOCH, false))
            .toList();
    return Optional.of(write(boundaryMs, false, topicId, ends.size(), ends));
  }

  private static byte[] write(
      long atMs,
      boolean byTimestamps,
      String topicId,
      int partitions,
      List<WindowBoundaryCut.End> ends) {
    return CutJson.write(
        new WindowBoundaryCut(
            atMs - 1, atMs, atMs, byTimestamps, WRITER, topicId, partitions, ends));
  }
}
