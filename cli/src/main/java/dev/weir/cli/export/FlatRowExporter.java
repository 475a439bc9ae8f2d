package dev.weir.cli.export;

import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.cli.export.ResultFlattener.Source;
import dev.weir.core.job.SetupException;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies results, recounts and corrections to a topic of flat rows, exactly once: the rows and the
 * offsets that they came from are committed in one transaction. After any exception an instance is
 * finished, and the next carries on from what was committed.
 */
public final class FlatRowExporter implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(FlatRowExporter.class);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int ROWS_PER_TRANSACTION = 10_000;

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final FlattenersByJobVersion rows;
  private final String into;
  private final String codec;
  private final FencedWriter writer;

  private final TopicReader reader;

  /** A transaction can commit offsets only for the group of a consumer. */
  private final ConsumerGroupMetadata group;

  private final Map<TopicPartition, TornWindows> torn = new HashMap<>();
  private final Map<TopicPartition, SupersededRows> superseded = new HashMap<>();

  /** Reads corrections a second time. */
  private final TopicReader rereader;

  private final DamagedRecounts recounts;
  private final SourceTopics sourceTopics;

  /**
   * Fences any earlier exporter. The offsets of the {@code group} say what is done, where the rows
   * themselves do not.
   */
  public FlatRowExporter(
      KafkaSettings kafka,
      TopicNames topics,
      FlattenersByJobVersion rows,
      String into,
      String group,
      TransactionalId id) {
    sourceTopics = new SourceTopics(kafka, topics);
    this.kafka = kafka;
    this.topics = topics;
    this.rows = rows;
    this.into = into;
    codec = rows.codec();
    writer = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS.compressed(codec));
    writer.prepareAtLeadersOf(into);
    writer.claim();
    var consumer =
        kafka.consumer(
            Map.of(
                "group.id",
                group,
                "max.poll.records",
                ROWS_PER_TRANSACTION,
                "request.timeout.ms",
                10_000));
    this.group = consumer.groupMetadata();
    reader = TopicReader.lasting(kafka, consumer);
    rereader = new TopicReader(kafka);
    recounts = new DamagedRecounts(kafka, rereader, rows);
  }

  /**
   * Copies until something fails, the job's shards or codec change, or a source topic comes or
   * goes.
   */
  public void run(ExportTurn turn) {
    int shards = rows.shards();
    Set<TopicPartition> sources = new HashSet<>();
    for (int shard = 0; shard < shards; shard++) {
      sources.add(new TopicPartition(topics.results(), shard));
      sources.add(new TopicPartition(topics.recounts(), shard));
      if (sourceTopics.hasCorrections()) {
        sources.add(new TopicPartition(topics.corrections(), shard));
      }
    }
    String job = rows.freshHistory().first().id();
    var progress =
        ExportProgress.find(
            kafka, job, group.groupId(), sources, into, writer.leaders(into).size());
    reader.begin(sources, source -> progress.next(source).offset());
    for (TopicPartition source : sources) {
      torn.put(source, new TornWindows(progress.next(source), () -> reader.start(source)));
    }
    progress
        .cutShort()
        .forEach(source -> LOG.warn("Some of {} was deleted before it could be exported", source));
    Map<TopicPartition, OffsetAndMetadata> checked = withdrawBounds(progress);
    LOG.info("Exporting to {}", into);
    Queue<ConsumerRecord<byte[], byte[]>> fetched = new ArrayDeque<>();
    RecordSink sink =
        RecordSink.of(fetched::add)
            .withTombstones()
            .onDamage(RecordSink.Damage.MEND_OR_PASS_OVER)
            .whenPassedOver((source, offset) -> torn.get(source).lost());
    while (rows.shards() == shards && rows.codec().equals(codec) && !sourceTopics.haveChanged()) {
      if (fetched.isEmpty()) {
        reader.step(sink, POLL);
      }
      // Reading corrections again could outlast a transaction.
      List<ProducerRecord<byte[], byte[]>> made = new ArrayList<>();
      if (fetched.isEmpty()) {
        sources.forEach(source -> mendEnd(source, progress, made));
      }
      if (!fetched.isEmpty() || !made.isEmpty()) {
        while (!fetched.isEmpty() && made.size() < ROWS_PER_TRANSACTION) {
          addRowsOf(fetched.remove(), progress, made);
        }
        writer.begin();
        made.forEach(row -> send(row, progress));
        writer.flush(); // The offsets say where the rows were written.
        // Every partition is committed each time, since Kafka forgets an offset that is left alone.
        Map<TopicPartition, OffsetAndMetadata> done = new HashMap<>(turn.renewal());
        done.putAll(checked);
        sources.forEach(
            each ->
                done.put(
                    each,
                    progress.toGroupOffset(
                        each, torn.get(each).position().at(nextOffset(each, fetched)))));
        writer.send(done, group);
        writer.commit();
        writer.requireClaim();
      }
    }
  }

  /** Gives the offsets that say how far that has come. */
  private Map<TopicPartition, OffsetAndMetadata> withdrawBounds(ExportProgress progress) {
    var withdrawn = new WithdrawnBounds(rows);
    try {
      withdrawn.findIn(
          rereader,
          into,
          partition -> progress.savedOf(partition).offset(),
          (again, offsets) -> {
            writer.begin();
            for (Row row : again) {
              var source =
                  new TopicPartition(topics.results(), row.columns().path("shard").asInt());
              send(progress.rowFrom(source, progress.next(source), row), progress);
            }
            writer.send(offsets, group);
            writer.commit();
          });
    } catch (TopicAuthorizationException mayOnlyWrite) {
      throw new SetupException(
          ("Topic %s may have rows that an earlier release got wrong. Allow Read on it, so that"
                  + " their bounds can be withdrawn, or run 'weir accept --unverified %s'.")
              .formatted(into, rows.query()),
          mayOnlyWrite);
    }
    return withdrawn.renewal();
  }

  private long nextOffset(TopicPartition source, Queue<ConsumerRecord<byte[], byte[]>> fetched) {
    return fetched.stream()
        .filter(
            each -> each.partition() == source.partition() && each.topic().equals(source.topic()))
        .mapToLong(ConsumerRecord::offset)
        .findFirst()
        .orElseGet(() -> reader.position(source));
  }

  private Source sourceOf(String topic) {
    if (topic.equals(topics.results())) {
      return Source.RESULT;
    }
    return topic.equals(topics.recounts()) ? Source.RECOUNT : Source.CORRECTION;
  }

  /** No later recount may ever come to show that damage has torn the last. */
  private void mendEnd(
      TopicPartition partition,
      ExportProgress progress,
      List<ProducerRecord<byte[], byte[]>> made) {
    Source source = sourceOf(partition.topic());
    TornWindows windows = torn.get(partition);
    if (source != Source.RESULT
        && windows.position().followsLoss()
        && reader.position(partition) >= rereader.end(partition)) {
      SourcePosition before = windows.position().at(reader.position(partition));
      List<Row> remade = remadeUpTo(partition, before.offset(), made);
      windows.mended();
      add(remade, partition, before, windows.position().at(before.offset()), progress, made);
    }
  }

  /** A refusal ends the export, since the lost rows may have replaced exact ones. */
  private List<Row> remadeUpTo(
      TopicPartition partition, long offset, List<ProducerRecord<byte[], byte[]>> made) {
    return new ExportedRows(rereader, into, made)
        .lacking(recounts.remake(partition, sourceOf(partition.topic()), offset));
  }

  private List<Row> lateMarksOf(DamagedResults damaged, List<ProducerRecord<byte[], byte[]>> made) {
    try {
      return new ExportedRows(rereader, into, made).lacking(damaged.marks(kafka));
    } catch (AuthorizationException | SetupException refused) {
      LOG.warn(
          "Damaged late marks are left out, since they cannot be made again: {}",
          refused.getMessage());
      return List.of();
    }
  }

  private void addRowsOf(
      ConsumerRecord<byte[], byte[]> record,
      ExportProgress progress,
      List<ProducerRecord<byte[], byte[]>> made) {
    Source source = sourceOf(record.topic());
    var partition = new TopicPartition(record.topic(), record.partition());
    TornWindows windows = torn.get(partition);
    windows.reach(record.offset());
    SourcePosition before = windows.position().at(record.offset());
    List<Row> own = rows.rowsOf(record, source);
    if (own.isEmpty()) {
      return;
    }
    Row last = own.get(own.size() - 1);
    List<Row> all = new ArrayList<>();
    boolean isTorn = false;
    if (BlockHeader.standsForRows(record.value())) {
      windows.takeBlock(own.size());
    } else {
      isTorn = windows.isEndedBy(record.value(), rows.of(record).orElseThrow().hasJsonRows());
    }
    if (source == Source.CORRECTION && last.endsWindow() && !isTorn) {
      all.addAll(
          superseded
              .computeIfAbsent(partition, this::supersededIn)
              .by(last, record.offset(), new ExportedRows(rereader, into, made)));
    }
    if (last.endsWindow() && before.followsLoss() && source == Source.RESULT) {
      var damaged = new DamagedResults(rereader, rows, record);
      all.addAll(damaged.replay(kafka, topics));
      all.addAll(lateMarksOf(damaged, made));
      isTorn &= !damaged.completesWindow();
    } else if (last.endsWindow() && before.followsLoss()) {
      all.addAll(remadeUpTo(partition, record.offset(), made));
    }
    if (all.stream().noneMatch(row -> row.key().equals(last.key()))) {
      all.addAll(isTorn ? inPlaceOfTorn(record, source) : own);
    }
    add(all, partition, before, windows.position(), progress, made);
  }

  /** Without its {@code window} row, a recount or a correction is not taken for its window. */
  private List<Row> inPlaceOfTorn(ConsumerRecord<byte[], byte[]> record, Source source) {
    if (source != Source.RESULT) {
      return List.of();
    }
    ShardWindowRecord torn = ShardWindowRecord.parse(record.value()).orElseThrow();
    return List.of(
        rows.of(record)
            .orElseThrow()
            .unbounded(torn.startMs(), torn.endMs(), torn.shard(), torn.shards(), source));
  }

  /** Only the last of some rows says that the export has got past what they came from. */
  private static void add(
      List<Row> all,
      TopicPartition source,
      SourcePosition before,
      SourcePosition after,
      ExportProgress progress,
      List<ProducerRecord<byte[], byte[]>> made) {
    for (int row = 0; row < all.size(); row++) {
      made.add(progress.rowFrom(source, row < all.size() - 1 ? before : after, all.get(row)));
    }
  }

  private SupersededRows supersededIn(TopicPartition partition) {
    return new SupersededRows(
        new SupersededRows.Corrections() {
          private long damagedUntil;

          @Override
          public void read(long from, long until, Consumer<ConsumerRecord<byte[], byte[]>> each) {
            RecordSink sink =
                RecordSink.of(each)
                    .mending()
                    .whenPassedOver((any, at) -> damagedUntil = Math.max(damagedUntil, at + 1));
            rereader.readRange(partition, from, until, sink);
          }

          @Override
          public long wholeFrom() {
            return Math.max(damagedUntil, rereader.start(partition));
          }
        },
        record -> rows.rowsOf(record, Source.SUPERSEDED));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The commit fails if any send did.
  private void send(ProducerRecord<byte[], byte[]> row, ExportProgress progress) {
    writer.send(
        row,
        (written, failure) -> {
          if (failure == null) {
            progress.noteRow(written.partition(), written.offset());
          }
        });
  }

  @Override
  public void close() {
    writer.close();
    reader.close();
    rereader.close();
  }
}
