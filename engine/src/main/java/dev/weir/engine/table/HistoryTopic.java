package dev.weir.engine.table;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableStep;
import dev.weir.query.table.TableStep.Chapter;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Reads the topic that has a table's steps. It throws as a {@link TopicReader} does. */
public final class HistoryTopic implements AutoCloseable {

  private final TopicReader reader;
  private final TopicPartition partition;

  public HistoryTopic(KafkaSettings kafka, FollowedTable table, Duration patience) {
    reader = new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, patience);
    partition = new TopicPartition(nameOf(table), 0);
  }

  static String nameOf(FollowedTable table) {
    return new TopicNames(table.namespace()).table(table.id());
  }

  TopicPartition partition() {
    return partition;
  }

  public boolean exists() {
    return !reader.partitionsOf(partition.topic()).isEmpty();
  }

  long start() {
    return reader.start(partition);
  }

  public long end() {
    return reader.end(partition);
  }

  /**
   * Where to read from for the latest rows. Even a step that did not count names a real chapter. If
   * that has expired, the history must begin again at the topic's end.
   */
  Chapter latestChapter() {
    long start = start();
    long end = end();
    Optional<Chapter> named = Optional.empty();
    for (long offset = end - 1; offset >= start && named.isEmpty(); offset--) {
      named = chapterNamedAt(offset);
    }
    return named
        .filter(chapter -> chapter.offset() >= start)
        .orElse(new Chapter(end, TableStep.NEVER));
  }

  /** All that it still has, from the latest. */
  public Stream<Chapter> chapters() {
    return Stream.iterate(
        latestChapter(),
        Objects::nonNull,
        (Chapter later) -> later.isWhole() ? chapterBefore(later).orElse(null) : null);
  }

  /** How far the table's very first copy reached, unless that is gone. */
  Optional<TableStep.SourceReach> firstCopy() {
    AtomicReference<TableStep> last = new AtomicReference<>();
    if (exists()) {
      read(
          start(),
          end(),
          (record, step) ->
              last.compareAndSet(null, step.completesFromMs() == TableStep.NEVER ? null : step),
          () -> last.get() != null);
    }
    return Optional.ofNullable(last.get())
        .filter(step -> step.completesFromMs() == Long.MIN_VALUE)
        .map(TableStep::source);
  }

  /** Empty if there was none, or it has expired. */
  Optional<Chapter> chapterBefore(Chapter later) {
    return chapterNamedAt(later.offset())
        .filter(chapter -> chapter.isWhole() && chapter.offset() >= start());
  }

  private Optional<Chapter> chapterNamedAt(long offset) {
    AtomicReference<Chapter> named = new AtomicReference<>();
    read(offset, offset + 1, (record, step) -> named.set(step.chapter()), () -> false);
    return Optional.ofNullable(named.get());
  }

  /** False if another record has taken its offset, as after a power cut or a restore. */
  boolean stillHas(TableStep.LastRecord last) {
    var isKept = new AtomicBoolean(last.offset() < start());
    if (!isKept.get()) {
      read(
          last.offset(),
          last.offset() + 1,
          (record, step) -> isKept.set(TailCheck.traceOf(record).equals(last)),
          () -> false);
    }
    return isKept.get();
  }

  public void read(
      long from,
      long to,
      BiConsumer<ConsumerRecord<byte[], byte[]>, TableStep> each,
      BooleanSupplier hasEnough) {
    RecordSink sink =
        RecordSink.of(
                record ->
                    TableStep.parse(record.value()).ifPresent(step -> each.accept(record, step)))
            .onDamage(RecordSink.Damage.MEND_OR_FAIL);
    reader.readRange(partition, from, to, sink, hasEnough);
  }

  @Override
  public void close() {
    reader.close();
  }
}
