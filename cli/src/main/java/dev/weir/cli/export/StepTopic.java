package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.core.job.SetupException;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.gateway.step.QuarterMark;
import dev.weir.gateway.step.Step;
import dev.weir.gateway.step.StepMark;
import dev.weir.gateway.step.StepSweeper;
import dev.weir.gateway.step.StepTotals;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An export's topic of totals by step. A step is written whole and in order, to the first
 * partition, and its last row carries its mark. So the topic is all the state that there is: a step
 * with a row after its mark was cut short. After any exception an instance is finished.
 */
public final class StepTopic implements StepSweeper.Table, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StepTopic.class);
  private static final String HEADER = "weir.step";
  private static final String WITHDRAWN = "weir.superseded";
  private static final int ROWS_PER_TRANSACTION = 10_000;

  /**
   * What is exported, and where to.
   *
   * @param job the id of the job's first version
   */
  public record Target(String job, String query, long stepMs, String topic, boolean withSchema) {}

  /**
   * What the header of a step's last row says.
   *
   * @param job null if an earlier release wrote it
   * @param isRenewal whether that row was written again alone, so that the others come earlier
   */
  record Seal(String job, String query, long stepMs, StepMark mark, boolean isRenewal) {

    /** Kafka Connect would parse a header of JSON, and its JDBC sink then fails. */
    byte[] toHeader() {
      return Base64.getUrlEncoder().withoutPadding().encode(JsonRecords.write(this));
    }

    static Optional<Seal> in(Header header) {
      try {
        return JsonRecords.parse(Base64.getUrlDecoder().decode(header.value()), Seal.class);
      } catch (IllegalArgumentException notBase64) {
        return Optional.empty();
      }
    }
  }

  /** Every row of a step that still stands is in the offsets [from, to). */
  private static final class Written {
    StepMark mark;

    /** As its seal has them. */
    QuarterMark sealedQuarters;

    long from;
    long to;

    /** Where the rows after its mark begin, or -1 if it has none. */
    long unsealedFrom = -1;
  }

  private final Target target;
  private final ExportTurn turn;
  private final String codec;
  private final TopicPartition partition;
  private final FencedWriter writer;
  private final TopicReader reader;

  /** A transaction can commit offsets only for the group of a consumer. */
  private final ConsumerGroupMetadata group;

  private final Map<String, Written> steps = new HashMap<>();

  /** Asks Kafka nothing yet. */
  public StepTopic(
      KafkaSettings kafka,
      Target target,
      String group,
      TransactionalId id,
      ExportTurn turn,
      String codec) {
    this.codec = codec;
    this.target = target;
    this.turn = turn;
    partition = new TopicPartition(target.topic, 0);
    writer = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS.compressed(codec));
    var consumer =
        kafka.consumer(Map.of("group.id", group, "max.poll.records", ROWS_PER_TRANSACTION));
    this.group = consumer.groupMetadata();
    reader = new TopicReader(kafka, consumer, TopicReader.USUAL_PATIENCE);
  }

  /** Fences any earlier export, and finds out what that has written. */
  void takeOver() {
    writer.prepareAtLeadersOf(target.topic);
    writer.claim();
    reader.readAll(target.topic, RecordSink.of(this::recall).mending());
  }

  private void recall(ConsumerRecord<byte[], byte[]> row) {
    String id = StepFlattener.stepOf(row.key());
    Optional<Seal> seal =
        Optional.ofNullable(row.headers().lastHeader(HEADER))
            .filter(header -> header.value() != null)
            .flatMap(Seal::in);
    if (id == null
        || row.partition() != partition.partition()
        || seal.filter(this::isForeign).isPresent()) {
      throw new SetupException(
          "Topic %s has records other than the totals of %s by this step. Name another with --into."
              .formatted(target.topic, target.query));
    }
    if (seal.map(Seal::job).filter(job -> !job.equals(target.job)).isPresent()) {
      throw new SetupException(
          ("Topic %s has the totals of another job, or of this one before a load. Name another"
                  + " with --into, or delete it and its rows in any database.")
              .formatted(target.topic));
    }
    Written step = steps.computeIfAbsent(id, any -> new Written());
    step.unsealedFrom = step.unsealedFrom < 0 ? row.offset() : step.unsealedFrom;
    step.from =
        step.to == 0 || seal.filter(its -> !its.isRenewal).isPresent()
            ? step.unsealedFrom
            : step.from;
    step.to = row.offset() + 1;
    // A seal that names no job may be another's, with the same counts and other totals.
    step.mark =
        seal.map(its -> its.job == null ? its.mark.unchecked() : its.mark)
            .orElse(step.mark == null ? null : step.mark.torn());
    step.sealedQuarters = step.mark == null ? null : step.mark.quarters();
    step.unsealedFrom = seal.isPresent() ? -1 : step.unsealedFrom;
  }

  private boolean isForeign(Seal seal) {
    return !target.query.equals(seal.query) || seal.stepMs != target.stepMs;
  }

  @Override
  public Optional<StepMark> markOf(Step step) {
    return Optional.ofNullable(steps.get(step.id())).map(written -> written.mark);
  }

  @Override
  public void confirm(Step step, StepMark mark) {
    Written written = steps.get(step.id());
    written.mark = mark;
    if (!mark.quarters().equals(written.sealedQuarters)) {
      List<Row> last = new ArrayList<>();
      read(step.id(), written.to - 1, written.to, record -> rowOf(record).ifPresent(last::add));
      last.forEach(row -> seal(written, new Transactions(), row, mark, true));
    }
  }

  @Override
  public void dropBounds(Step step, StepMark mark) {
    Written written = steps.get(step.id());
    Map<String, Long> lastOffsets = new HashMap<>();
    read(
        step.id(),
        written.from,
        written.to,
        row -> lastOffsets.put(new String(row.key(), UTF_8), row.offset()));
    var out = new Transactions();
    // Whichever row comes last carries the seal.
    Deque<Row> unsent = new ArrayDeque<>();
    read(
        step.id(),
        written.from,
        written.to,
        record ->
            rowOf(record)
                .filter(
                    row ->
                        lastOffsets.getOrDefault(row.key(), -1L) == record.offset()
                            && !StepFlattener.isSuperseded(row))
                .ifPresent(
                    row -> {
                      Optional.ofNullable(unsent.poll())
                          .ifPresent(before -> out.add(recordOf(before)));
                      unsent.add(StepFlattener.withoutBounds(row));
                    }));
    written.mark = mark;
    unsent.forEach(last -> seal(written, out, last, mark, false));
    LOG.warn(
        "The totals from {} to {} have lost their bounds: their input has changed, and their single windows are gone",
        Instant.ofEpochMilli(step.fromMs()),
        Instant.ofEpochMilli(step.toMs()));
  }

  private static Optional<Row> rowOf(ConsumerRecord<byte[], byte[]> record) {
    return JsonRecords.parse(record.value(), JsonNode.class)
        .map(value -> new Row(new String(record.key(), UTF_8), value));
  }

  /** Ends the writing of a step with its last row. */
  private void seal(Written step, Transactions out, Row last, StepMark mark, boolean isRenewal) {
    ProducerRecord<byte[], byte[]> sealed = recordOf(last);
    sealed
        .headers()
        .add(HEADER, new Seal(target.job, target.query, target.stepMs, mark, isRenewal).toHeader());
    out.add(sealed);
    out.commit();
    step.mark = mark;
    step.sealedQuarters = mark.quarters();
    step.from = isRenewal ? step.from : out.offsets.getMin();
    step.to = out.offsets.getMax() + 1;
  }

  @Override
  public void write(StepTotals totals, StepMark mark) {
    Written step = steps.computeIfAbsent(totals.step().id(), any -> new Written());
    Map<String, Boolean> isStanding = standingRows(totals.step().id(), step);
    var rows = new StepFlattener(totals, mark.isComplete(), target.withSchema);
    var out = new Transactions();
    totals.forEach(
        total -> {
          Row row = rows.rowOf(total);
          isStanding.remove(row.key());
          out.add(recordOf(row));
        });
    Row last = rows.last();
    isStanding.remove(last.key());
    isStanding.values().removeIf(stands -> !stands);
    isStanding.keySet().forEach(key -> out.add(recordOf(rows.withdrawal(key))));
    seal(step, out, last, mark, false);
    LOG.info(
        "Wrote {} totals from {} to {}",
        totals.groups(),
        Instant.ofEpochMilli(totals.step().fromMs()),
        Instant.ofEpochMilli(totals.step().toMs()));
  }

  /** By key, whether a row of a step has not been withdrawn. */
  private Map<String, Boolean> standingRows(String id, Written step) {
    Map<String, Boolean> isStanding = new HashMap<>();
    read(
        id,
        step.from,
        step.to,
        row ->
            isStanding.put(
                new String(row.key(), UTF_8), row.headers().lastHeader(WITHDRAWN) == null));
    return isStanding;
  }

  /** Hands over a step's rows among some offsets. */
  private void read(String id, long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    if (from < to) {
      RecordSink sink =
          RecordSink.of(each).unless(row -> !id.equals(StepFlattener.stepOf(row.key())));
      reader.readRange(partition, from, to, sink.mending());
    }
  }

  private ProducerRecord<byte[], byte[]> recordOf(Row row) {
    var record =
        new ProducerRecord<>(
            target.topic, partition.partition(), row.key().getBytes(UTF_8), row.valueBytes());
    if (StepFlattener.isSuperseded(row)) {
      record.headers().add(WITHDRAWN, "true".getBytes(UTF_8));
    }
    return record;
  }

  /** Writes any number of rows, each transaction's only once they are all made. */
  private final class Transactions {
    /** Of what is committed. */
    final LongSummaryStatistics offsets = new LongSummaryStatistics();

    private final List<ProducerRecord<byte[], byte[]>> made = new ArrayList<>();

    void add(ProducerRecord<byte[], byte[]> row) {
      if (made.size() == ROWS_PER_TRANSACTION) {
        commit();
      }
      made.add(row);
    }

    void commit() {
      writer.begin();
      var sent = made.stream().map(writer::send).toList();
      var renewal = turn.renewal();
      if (!renewal.isEmpty()) {
        writer.send(renewal, group);
      }
      writer.commit();
      sent.forEach(row -> offsets.accept(KafkaFutures.await(row).offset()));
      made.clear();
    }
  }

  String codec() {
    return codec;
  }

  @Override
  public void close() {
    writer.close();
    reader.close();
  }
}
