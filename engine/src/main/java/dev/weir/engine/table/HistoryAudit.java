package dev.weir.engine.table;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import dev.weir.query.table.TableStep.Chapter;
import dev.weir.query.table.TableStep.SourceReach;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Compares the steps that builds from before format 5 wrote with the records that they copied, as
 * far as the table's topic still has those. It goes by offsets, so no producer's clock can mislead
 * it, and it looks only for the mistakes that those builds are known to make.
 */
public final class HistoryAudit implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Those builds swept the topic after an absence this long. */
  private static final long OUTAGE_MS = 15_000;

  /** The panes that start in [fromMs, toMs). */
  public record Span(long fromMs, long toMs) {}

  private final Supplier<TableTopic> topics;
  private final TableHistory history;
  private final RowParser parser;
  private final long nowMs;
  private final GroupDictionary met = new GroupDictionary();
  private final List<Span> outages = new ArrayList<>();
  private long wrongFromMs = Long.MAX_VALUE;

  // Null until it meets a step of such a build.
  private TableTopic topic;
  private TopicScan scan;
  private long[] next;

  private boolean wasOfAnotherTopic;
  private boolean isOutageInDoubt;

  /** The rows that such a build left, and of which it had met no record; with when each began. */
  private final Map<ByteBuffer, Long> unfounded = new HashMap<>();

  private long leftMs;

  HistoryAudit(Supplier<TableTopic> topics, FollowedTable table, long startOffset, long nowMs) {
    this.topics = topics;
    this.nowMs = nowMs;
    history = new TableHistory(table, startOffset, /* staysInChapter= */ false);
    parser = new RowParser(table);
  }

  /** When a table's history has wrong rows. It finds none in records that it cannot read. */
  public static List<Span> of(KafkaSettings kafka, FollowedTable table, long roomBytes) {
    try (var steps = new HistoryTopic(kafka, table, PATIENCE)) {
      if (!steps.exists()) {
        return List.of();
      }
      long start =
          Stream.iterate(
                  steps.latestChapter(),
                  Objects::nonNull,
                  (Chapter later) ->
                      later.isWhole() ? steps.chapterBefore(later).orElse(null) : null)
              .mapToLong(Chapter::offset)
              .min()
              .orElseThrow();
      try (var audit =
          new HistoryAudit(
              () -> KafkaTableTopic.of(kafka, table), table, start, System.currentTimeMillis())) {
        steps.read(
            start,
            steps.end(),
            (record, step) -> audit.take(record.offset(), step),
            () -> audit.wrongFromMs < Long.MAX_VALUE || audit.history.bytes() > roomBytes);
        return audit.conclude();
      }
    } catch (AuthorizationException
        | SerializationException
        | UnknownTopicOrPartitionException unreadable) {
      return List.of();
    }
  }

  void take(long offset, TableStep step) {
    SourceReach before = history.source();
    long fromMs = Math.max(0, history.settledMs() + 1);
    TableRows rowsBefore = history.rows();
    if (before.rereads() && !step.source().rereads()) {
      noteRowsLeft();
    }
    Set<ByteBuffer> deleted =
        step.changes().stream()
            .filter(
                change -> change.cells() == null && isKnown(rowsBefore.rowOf(change.recordKey())))
            .map(change -> ByteBuffer.wrap(change.recordKey()))
            .collect(Collectors.toCollection(HashSet::new));
    history.take(offset, step);
    history.forgetPreviousChapter();
    if (history.lastOffset() != offset || !step.source().rereads()) {
      return;
    }
    boolean isOfAnotherTopic =
        !step.source().topicId().equals(scan().ends().topicId())
            || scan.ends().isBefore(step.source().offsets());
    wasOfAnotherTopic |= isOfAnotherTopic;
    if (!isOfAnotherTopic) {
      boolean differs = differsFromRecords(step.source().offsets(), deleted);
      step.changes().stream()
          .filter(change -> change.cells() != null)
          .forEach(change -> deleted.remove(ByteBuffer.wrap(change.recordKey())));
      // They deleted the rows whose records had expired. A tombstone would have taken an offset.
      boolean dropsRows = deleted.size() > sum(step.source()) - sum(before) && !wasOfAnotherTopic;
      if (differs || (dropsRows && scan.isTrimmed()) || reordersRivals(step, rowsBefore)) {
        wrongFromMs = Math.min(wrongFromMs, fromMs);
      }
      isOutageInDoubt |= dropsRows;
    }
    noteOutage(before, step, fromMs);
  }

  private static long sum(SourceReach reach) {
    return reach.offsets().stream().mapToLong(Long::longValue).sum();
  }

  private TopicScan scan() {
    if (scan == null) {
      topic = topics.get();
      scan = new TopicScan(topic, parser);
      next = new long[scan.ends().offsets().size()];
    }
    return scan;
  }

  private boolean isKnown(byte[] row) {
    return row != null && !parser.isLost(row) && history.rows().findableKeyOf(row).isPresent();
  }

  /** Reads on to some offsets, and takes the keys that it meets out of a set. */
  private boolean differsFromRecords(List<Long> offsets, Set<ByteBuffer> unexplained) {
    TableRows rows = history.rows();
    Set<ByteBuffer> misread = new HashSet<>();
    Map<ByteBuffer, ByteBuffer> displacedByJoinKey = new HashMap<>();
    boolean hasLost = false;
    for (var found = scan.next(offsets); found.isPresent(); found = scan.next(offsets)) {
      ConsumerRecord<byte[], byte[]> record = found.get();
      hasLost =
          hasLost || scan.hasLost(record.partition(), next[record.partition()], record.offset());
      next[record.partition()] = record.offset() + 1;
      RowChange reading = parser.parse(record.key(), record.value(), 0, any -> null);
      ByteBuffer key = ByteBuffer.wrap(reading.recordKey());
      byte[] row = rows.rowOf(reading.recordKey());
      met.add(reading.recordKey());
      unexplained.remove(key);
      misread.remove(key);
      if (!isKnown(row) || record.value() == null || parser.wasUnreadable()) {
        continue;
      }
      if (parser.mayBeMisreadingOf(row, reading.cells())) {
        misread.add(key);
      } else if (Arrays.equals(row, reading.cells())) {
        displacedByJoinKey.compute(
            rows.findableKeyOf(row).orElseThrow(),
            (any, earlier) -> rows.hasRival(reading.recordKey(), row) ? key : null);
      }
    }
    for (int partition = 0; partition < offsets.size(); partition++) {
      hasLost = hasLost || scan.hasLost(partition, next[partition], offsets.get(partition));
      next[partition] = Math.max(next[partition], offsets.get(partition));
    }
    // A record that is gone may have been a later one of another key, or in another partition.
    return (!misread.isEmpty() && !(hasLost && offsets.size() > 1 && scan.isTrimmed()))
        || (!displacedByJoinKey.isEmpty() && !hasLost);
  }

  /** They could state a displaced row again after its rival, in a new chapter. */
  private boolean reordersRivals(TableStep step, TableRows earlier) {
    TableRows later = history.rows();
    return step.completesFromMs() != TableStep.NEVER
        && step.chapter().isWhole()
        && IntStream.range(0, later.versions())
            .mapToObj(later::restate)
            .filter(row -> row != null && isKnown(row.cells()))
            .anyMatch(
                row ->
                    later.hasRival(row.recordKey(), row.cells())
                        != earlier.hasRival(row.recordKey(), row.cells()));
  }

  /** They guessed when, in an outage, lost records and new topics had changed the rows. */
  private void noteOutage(SourceReach before, TableStep step, long fromMs) {
    isOutageInDoubt |=
        !before.topicId().equals(step.source().topicId())
            || step.changes().stream().anyMatch(change -> parser.isLost(change.cells()));
    if (step.source().freshMs() > before.freshMs()) {
      if (isOutageInDoubt
          && before.freshMs() > 0
          && step.source().freshMs() - before.freshMs() > OUTAGE_MS) {
        outages.add(new Span(fromMs, step.source().freshMs()));
      }
      isOutageInDoubt = false;
    }
  }

  /** They could keep rows of a topic that had been made again. */
  private void noteRowsLeft() {
    SourceReach reach = history.source();
    if (wasOfAnotherTopic
        && !reach.sweeps()
        && reach.topicId().equals(scan.ends().topicId())
        && unfounded.isEmpty()) {
      TableRows rows = history.rows();
      leftMs = reach.freshMs();
      IntStream.range(0, rows.versions())
          .mapToObj(rows::restate)
          .filter(
              row ->
                  row != null
                      && isKnown(row.cells())
                      && met.find(row.recordKey()) == GroupDictionary.ABSENT)
          .forEach(row -> unfounded.put(ByteBuffer.wrap(row.recordKey()), row.fromMs()));
    }
  }

  List<Span> conclude() {
    if (history.source().rereads()) {
      noteRowsLeft();
    }
    if (!unfounded.isEmpty() && !scan.isTrimmed() && nowMs - leftMs < topic.tombstoneLifeMs()) {
      List<Long> ends = scan.ends().offsets();
      for (var found = scan.next(ends); found.isPresent(); found = scan.next(ends)) {
        unfounded.remove(
            ByteBuffer.wrap(
                parser.parse(found.get().key(), found.get().value(), 0, any -> null).recordKey()));
      }
      unfounded.values().forEach(sinceMs -> wrongFromMs = Math.min(wrongFromMs, sinceMs));
    }
    if (wrongFromMs < Long.MAX_VALUE) {
      outages.add(new Span(wrongFromMs, Long.MAX_VALUE));
    }
    return List.copyOf(outages);
  }

  @Override
  public void close() {
    if (scan != null) {
      scan.close();
    }
    if (topic != null) {
      topic.close();
    }
  }
}
