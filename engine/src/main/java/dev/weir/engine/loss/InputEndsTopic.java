package dev.weir.engine.loss;

import static dev.weir.kafka.KafkaFutures.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.loss.BrokerMarks;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputEnds;
import dev.weir.core.loss.InputLoss;
import dev.weir.core.loss.RecordedGaps;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.loss.InputLossDetector.Finding;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.Inbox;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicFollower.Lane;
import dev.weir.kafka.follow.TopicReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * The flushed record of how far the input has reached, and of its losses and doubts. One thread
 * owns an instance.
 */
final class InputEndsTopic implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Only the last record of ends is needed, but it may be junk, or from a node that was behind. */
  private static final int RECENT_RECORDS = 50;

  /** With an offset, the key of a record which says that a doubt stands in for a damaged one. */
  private static final String REPLACED = "replaced ";

  /** A header of the ends: how many losses and doubts their writer knew to be saved. */
  private static final String FINDINGS = "findings";

  private final KafkaSettings kafka;
  private final LongSupplier lastResultMs;
  private final TopicPartition ofEnds;
  private final TopicPartition ofFindings;
  private List<Inbox> news = List.of();

  /** It gives up soon, so that no ends from before a restore are delivered after it. */
  private Producer<byte[], byte[]> producer;

  private volatile Consumer<RecordMetadata> onSaved = any -> {};

  private Future<?> saving = CompletableFuture.completedFuture(null);

  private final RecordedGaps recorded = new RecordedGaps();
  private InputEnds savedEnds = InputEnds.NONE;
  private InputEnds ends = InputEnds.NONE;
  private BrokerMarks marks = BrokerMarks.NONE;
  private boolean isBlank = true;

  // The keys that would replace the findings that no replica can give, and those that are saved.
  private final Set<String> damaged = new HashSet<>();
  private final Set<String> replaced = new HashSet<>();

  private int mostFindings;

  InputEndsTopic(KafkaSettings kafka, TopicNames topics) {
    this(kafka, topics, () -> -1);
  }

  InputEndsTopic(KafkaSettings kafka, TopicNames topics, LongSupplier lastResultMs) {
    this.lastResultMs = lastResultMs;
    this.kafka = kafka;
    ofEnds = new TopicPartition(topics.inputEnds(), 0);
    ofFindings = new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES);
  }

  /** Reads all that is saved, if the topic exists. */
  void catchUp() {
    try (var reader = new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, PATIENCE)) {
      if (reader.partitionsOf(ofEnds.topic()).contains(ofFindings)) {
        long end = reader.end(ofEnds);
        isBlank = end == 0;
        reader.readRange(
            ofEnds, Math.max(0, end - RECENT_RECORDS), end, RecordSink.of(this::takeAndCount));
        if (ends.lackWatch()) {
          ends = ends.ofBuildThatRanAt(lastResultMs.getAsLong());
        }
        // A finding is saved before the ends that replace its evidence, and must be known with
        // them.
        reader.readRange(
            ofFindings,
            0,
            reader.end(ofFindings),
            RecordSink.of(this::take)
                .withTombstones()
                .mending()
                .whenPassedOver((any, offset) -> damaged.add(REPLACED + offset)));
      }
    }
  }

  /** Whether it had no ends at all, or did not exist, when it was last read. */
  boolean isBlank() {
    return isBlank;
  }

  /** Whether a finding is gone, or damaged on every replica, and no doubt stands in for it yet. */
  boolean lacksAFinding() {
    return !replaced.containsAll(damaged) || goneFindings() > 0;
  }

  private int goneFindings() {
    return mostFindings - recorded.size() - replaced.size();
  }

  /** Saves a doubt that stands in for all the findings that it has lost. */
  void replaceLostFindings(InputDoubt doubt) {
    IntStream.range(0, goneFindings())
        .forEach(i -> damaged.add(REPLACED + i + " by " + doubt.toMs()));
    save(new InputDoubt.Entry(doubt, false));
    damaged.forEach(key -> await(send(ofFindings, key, new byte[0])));
    replaced.addAll(damaged);
    await(send(ofEnds, "ends", ends.toBytes()));
    isBlank = false;
  }

  /** Saves all that it knows in a topic that was deleted and created again. */
  void saveAgain() {
    losses().forEach(this::save);
    recorded.entries().forEach(this::save);
    recorded.acceptedParts().forEach(this::save);
    marks = BrokerMarks.NONE;
    damaged.clear();
    replaced.clear();
    news.forEach(Inbox::close);
    news = List.of();
  }

  /** Takes in what others save, for so long. */
  void follow(Duration time) {
    if (news.isEmpty()) {
      var recent = new FollowFrom(OffsetSpec.latest(), RECENT_RECORDS);
      news =
          List.of(
              new Inbox(kafka, Lane.CONTROL, ofEnds, recent),
              new Inbox(
                  kafka,
                  Lane.CONTROL,
                  ofFindings,
                  FollowFrom.BEGINNING,
                  RecordSink.Damage.MEND_OR_PASS_OVER));
    }
    WorkerThread.rest(time.toMillis());
    news.forEach(inbox -> inbox.take(0).forEach(this::take));
  }

  private void takeAndCount(ConsumerRecord<byte[], byte[]> record) {
    take(record);
    Header count = record.headers().lastHeader(FINDINGS);
    if (count != null && count.value() != null && count.value().length == Integer.BYTES) {
      mostFindings = Math.max(mostFindings, ByteBuffer.wrap(count.value()).getInt());
    }
  }

  /** A record may come twice. */
  private void take(ConsumerRecord<byte[], byte[]> record) {
    if (record.partition() == ofEnds.partition()) {
      InputEnds.parse(record.value()).ifPresent(this::takeSaved);
    } else if (record.value() != null) {
      String key = record.key() == null ? "" : new String(record.key(), UTF_8);
      if (key.startsWith(REPLACED)) {
        replaced.add(key);
      }
      recorded.take(record.value());
      marks = BrokerMarks.parse(record.value()).orElse(marks);
    }
  }

  private void takeSaved(InputEnds saved) {
    savedEnds = savedEnds.plus(saved);
    note(saved);
  }

  /** The latest that are known here, whether or not they are saved. */
  InputEnds ends() {
    return ends;
  }

  InputEnds savedEnds() {
    return savedEnds;
  }

  Set<InputLoss> losses() {
    return recorded.gaps().losses();
  }

  /** Those that nobody has accepted, oldest first. */
  List<InputDoubt> doubts() {
    return recorded.gaps().doubts();
  }

  /** The end of the last doubt, accepted or not; or -1. */
  long lastDoubtedMs() {
    return recorded.entries().stream().mapToLong(entry -> entry.doubt().toMs()).max().orElse(-1);
  }

  /** The last that were saved. */
  BrokerMarks marks() {
    return marks;
  }

  /** Starts to save them. If it fails, {@link #marks} does not change. */
  void saveSoon(BrokerMarks renewed) {
    var unused = send(ofFindings, "marks", renewed.toBytes());
  }

  /** The listener is called on the producer's thread. */
  void whenSaved(Consumer<RecordMetadata> listener) {
    onSaved = listener;
  }

  void note(InputEnds later) {
    ends = ends.plus(later);
  }

  /** Starts to save the ends, unless it is still at that. If it fails, the next makes up for it. */
  void saveEndsSoon() {
    if (saving.isDone()) {
      saving = send(ofEnds, "ends", ends.toBytes());
    }
  }

  /** Saves what a look has found, and only then its ends, which replace the evidence. */
  void save(Finding finding, List<InputDoubt> doubts) {
    finding.loss().ifPresent(this::save);
    doubts.forEach(doubt -> save(new InputDoubt.Entry(doubt, false)));
    note(finding.ends());
    await(send(ofEnds, "ends", ends.toBytes()));
  }

  private void save(InputLoss loss) {
    await(send(ofFindings, loss.toString(), loss.toBytes()));
    recorded.take(loss.toBytes());
  }

  void save(InputDoubt.Entry entry) {
    await(send(ofFindings, entry.toString(), entry.toBytes()));
    recorded.take(entry.toBytes());
  }

  /** Accepts the time in [fromMs, toMs) of the doubts that it knows. */
  void accept(long fromMs, long toMs) {
    for (InputDoubt.AcceptedPart accepted : recorded.accepting(fromMs, toMs)) {
      if (accepted.part().equals(accepted.doubt())) {
        save(new InputDoubt.Entry(accepted.doubt(), true));
      } else {
        save(accepted);
      }
    }
  }

  private void save(InputDoubt.AcceptedPart accepted) {
    await(send(ofFindings, accepted.toString(), accepted.toBytes()));
    recorded.take(accepted.toBytes());
  }

  private Future<RecordMetadata> send(TopicPartition to, String key, byte[] value) {
    if (producer == null) {
      producer = kafka.promptProducer();
    }
    var record = new ProducerRecord<>(to.topic(), to.partition(), key.getBytes(UTF_8), value);
    if (to.equals(ofEnds) && recorded.size() > 0) {
      record
          .headers()
          .add(FINDINGS, ByteBuffer.allocate(Integer.BYTES).putInt(recorded.size()).array());
    }
    return producer.send(
        record,
        (written, failure) -> {
          if (failure == null) {
            onSaved.accept(written);
          }
        });
  }

  @Override
  public void close() {
    news.forEach(Inbox::close);
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
