package dev.weir.engine.recount;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.recount.RecountBacklog;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.DecisionsTopicReader;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the windows of one query and shard whose recounts or corrections were in batches that no
 * replica has. Recounts come in any order, so nothing beside such a batch says whose it was. But
 * the nodes' ledgers and notices say which they have written. For one use.
 */
public final class LostRecounts {
  /**
   * A window's result, and the version of the job that published it.
   *
   * @param isShort whether all that is left of the window lacks events that nodes have counted
   */
  public record Lost(ShardWindowRecord result, JobManifest version, boolean isShort) {}

  private final TopicReader reader;
  private final JobHistory history;
  private final TopicNames topics;
  private final String query;
  private final TopicPartition damaged;
  private final NavigableMap<Long, StragglerNotice> notices = new TreeMap<>();

  /** By a window's start and end, the most stragglers that any whole recount of it includes. */
  private final Map<List<Long>, Long> whole = new HashMap<>();

  private Optional<RecountBacklog> backlog = Optional.empty();
  private long composedUntilMs;

  /** For a partition of the recounts or of the corrections. */
  public LostRecounts(
      TopicReader reader, JobHistory history, String query, TopicPartition damaged) {
    this.reader = reader;
    this.history = history;
    this.query = query;
    this.damaged = damaged;
    topics = new TopicNames(history.outline(history.first()).namespace());
  }

  /** Those that are lost, but for any that have a {@code window} record after an offset. */
  public List<Lost> upTo(KafkaSettings kafka, long offset) {
    // What has been written is read first, so that all of it is in the topics by then.
    readWhatWasWritten(kafka);
    for (String topic : List.of(topics.recounts(), topics.corrections())) {
      var partition = new TopicPartition(topic, damaged.partition());
      if (reader.partitionsOf(topic).contains(partition)) {
        noteWhole(partition, partition.equals(damaged) ? offset : -1);
      }
    }
    List<Lost> lost = new ArrayList<>();
    var estimated = new EstimatedRows();
    Consumer<ConsumerRecord<byte[], byte[]>> judge =
        record ->
            ShardWindowRecord.parse(record.value())
                .ifPresentOrElse(
                    window -> {
                      boolean isEstimate = estimated.endResultOf(window.query());
                      history.versions().stream()
                          .filter(version -> version.jobVersion() == JobVersionHeader.of(record))
                          .filter(version -> isLost(window, version, isEstimate))
                          .forEach(
                              version ->
                                  lost.add(new Lost(window, version, isShort(window, version))));
                    },
                    () -> estimated.take(record));
    reader.readSince(
        new TopicPartition(topics.results(), damaged.partition()),
        0,
        RecordSink.of(judge).mending());
    return lost;
  }

  private void readWhatWasWritten(KafkaSettings kafka) {
    String recountsId = TopicLeadersProbe.await(kafka, topics.recounts()).topicId();
    Consumer<ConsumerRecord<byte[], byte[]>> takeBacklog =
        record -> {
          if (Arrays.equals(record.key(), RecountPublisher.key(RecountPublisher.BACKLOG))) {
            backlog =
                RecountBacklog.parse(
                    history::jobAt, history.latest().shards(), recountsId, record.value());
          }
        };
    reader.readAll(
        topics.recountLedger(), RecordSink.of(takeBacklog).unless(history::isForeign).mending());
    Consumer<ConsumerRecord<byte[], byte[]>> takeNotice =
        record ->
            StragglerNotice.parse(record.value())
                .ifPresent(notice -> notices.put(notice.boundaryMs(), notice));
    reader.readSince(
        new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES),
        0,
        RecordSink.of(takeNotice).unless(history::isForeign).mending());
    try (var decisions = DecisionsTopicReader.ofShard(kafka, topics, 0)) {
      var ledgers = decisions.composed(true, 0);
      composedUntilMs = ledgers.isEmpty() ? 0 : ledgers.lastKey();
    }
  }

  private void noteWhole(TopicPartition partition, long doubtedUntil) {
    var followsDamage = new AtomicBoolean();
    Consumer<ConsumerRecord<byte[], byte[]>> note =
        record ->
            ShardWindowRecord.parse(record.value())
                .filter(window -> !followsDamage.getAndSet(false) || record.offset() > doubtedUntil)
                .filter(window -> window.query().equals(query))
                .ifPresent(
                    window -> whole.merge(spanOf(window), window.stragglersIncluded(), Math::max));
    reader.readRange(
        partition,
        0,
        reader.end(partition),
        RecordSink.of(note)
            .withTombstones()
            .mending()
            .whenPassedOver((any, offset) -> followsDamage.set(true)));
  }

  private static List<Long> spanOf(ShardWindowRecord window) {
    return List.of(window.startMs(), window.endMs());
  }

  private boolean isLost(ShardWindowRecord result, JobManifest version, boolean hasEstimates) {
    Job job = history.outline(version);
    if (!result.query().equals(query) || !result.fits(job, damaged.partition())) {
      return false;
    }
    Query own = job.query(query);
    boolean isShort = isShort(result, version);
    if (damaged.topic().equals(topics.corrections())) {
      return isShort;
    } else if (job.recounts() == Job.Recounts.OFF) {
      return false;
    }
    boolean isWanted =
        RecountBacklog.isWanted(
            new PublishedWindowSummary(result, job).need(hasEstimates), job.recounts());
    long lastMs = history.endMs(version); // A removed query's open windows are all published then.
    return !whole.containsKey(spanOf(result))
        && own.composition()
            .map(
                how -> isWanted && Math.min(how.closeMs(result.endMs()), lastMs) <= composedUntilMs)
            .orElseGet(
                () ->
                    isShort
                        || (isWanted
                            && backlog
                                .filter(all -> all.wasSettled(result.startMs()))
                                .isPresent()));
  }

  private boolean isShort(ShardWindowRecord result, JobManifest version) {
    return takenIn(result, history.outline(version).query(query))
        > whole.getOrDefault(spanOf(result), 0L);
  }

  /** How many stragglers the nodes have counted into a window since its result. */
  private long takenIn(ShardWindowRecord window, Query own) {
    if (own.composition().isEmpty()) {
      return Optional.ofNullable(notices.get(window.endMs()))
          .filter(StragglerNotice::isAnswered)
          .map(StragglerNotice::offsets)
          .orElse(0L);
    }
    ComposedQuery how = own.composition().get();
    return notices
        .subMap(how.openMs(window.endMs()), false, how.closeMs(window.endMs()), true)
        .values()
        .stream()
        .filter(StragglerNotice::isCorrected)
        .mapToLong(StragglerNotice::offsets)
        .sum();
  }
}
