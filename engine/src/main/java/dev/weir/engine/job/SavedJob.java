package dev.weir.engine.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.job.UnverifiedWindows.Acceptance;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * What a job needs on another cluster besides its rollups. Ledgers, decisions, earlier cuts and the
 * input's ends stay behind, since they are offsets.
 *
 * @param untilMs the rollups have the windows that had closed by this time, which ends a pane
 * @param notes the records of schemas, of windows that lack stragglers, of written alerts, and of
 *     the cuts at that time
 * @param landmarks those of these cuts, and of the closings. A copy from 0.3.0 has none
 * @param closings where the last window ended in the topics that brokers stamp. A copy from 0.3.0
 *     has none
 * @param tables by each followed table's id, its rows and offsets at that time, if they are known.
 *     A copy from 0.3.0 has none
 */
public record SavedJob(
    String namespace,
    long untilMs,
    List<JobManifest> versions,
    List<Acceptance> accepted,
    List<Note> notes,
    List<Landmark> landmarks,
    List<Closing> closings,
    Map<String, List<byte[]>> tables) {

  public SavedJob {
    landmarks = Objects.requireNonNullElse(landmarks, List.of());
    closings = Objects.requireNonNullElse(closings, List.of());
    tables = Objects.requireNonNullElse(tables, Map.of());
  }

  /**
   * The last records before a cut in one partition of the input, by which it is found in a mirror.
   *
   * @param firstMs the timestamp of the first of them
   * @param hashes one for each record. There are none if the partition had no record yet
   * @param isFromStart whether they are all that the partition has ever had
   * @param lacksStamps whether the hashes leave timestamps out, for a mirror that stamps anew
   */
  public record Landmark(
      String topic,
      int partition,
      long firstMs,
      List<Long> hashes,
      boolean isFromStart,
      boolean lacksStamps) {}

  /** The offset at which a result closed one partition of the input. */
  public record Closing(String topic, String topicId, int partition, long offset) {}

  /**
   * A record of one of the job's topics.
   *
   * @param jobId null if it names no job
   */
  @SuppressWarnings("ArrayRecordComponent") // Notes are never compared.
  public record Note(String topic, int partition, byte[] key, byte[] value, String jobId) {

    private static Note of(ConsumerRecord<byte[], byte[]> record, byte[] value) {
      String jobId = JobIdHeader.of(record).orElse(null);
      return new Note(record.topic(), record.partition(), record.key(), value, jobId);
    }

    public ProducerRecord<byte[], byte[]> toRecord() {
      var record = new ProducerRecord<>(topic, partition, key, value);
      return jobId == null ? record : JobIdHeader.mark(record, jobId);
    }
  }

  /** Whether a change had been applied that was to begin later. A load leaves it out. */
  public boolean hasChangeToCome() {
    return versions.get(versions.size() - 1).firstWindowMs() > untilMs;
  }

  /** Call it once the rollups are read, so that it has every note that bears on them. */
  public static SavedJob read(KafkaSettings kafka, JobHistory history, long untilMs) {
    var topics = new TopicNames(history.outline(history.latest()).namespace());
    var findings = new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES);
    List<Note> notes = new ArrayList<>();
    Consumer<ConsumerRecord<byte[], byte[]>> asItIs = its -> notes.add(Note.of(its, its.value()));
    try (TopicReader reader = new TopicReader(kafka)) {
      reader.readAll(topics.schemas(), RecordSink.of(asItIs).withTombstones().mending());
      reader.readAll(
          topics.alerts(),
          RecordSink.of(
                  its -> asEarlier(its.value()).ifPresent(mark -> notes.add(Note.of(its, mark))))
              .mending());
      if (reader.partitionsOf(findings.topic()).contains(findings)) {
        RecordSink notices =
            RecordSink.of(asItIs)
                .mending()
                .unless(
                    its ->
                        StragglerNotice.parse(its.value())
                            .filter(notice -> notice.boundaryMs() <= untilMs)
                            .isEmpty());
        reader.readRange(findings, 0, reader.end(findings), notices);
      }
    }
    List<Acceptance> accepted =
        history.unverified().accepted().stream().map(each -> each.until(untilMs)).toList();
    return new SavedJob(
        topics.namespace(),
        untilMs,
        history.versions(),
        accepted,
        notes,
        List.of(),
        List.of(),
        Map.of());
  }

  /** All that gateways need to know that an alert is written, in a kind that consumers ignore. */
  private static Optional<byte[]> asEarlier(byte[] alert) {
    return JsonRecords.parse(alert, ObjectNode.class)
        .map(its -> its.retain("kind", "id", "period_start", "period_end"))
        .map(its -> JsonRecords.write(its.put("kind", "earlier_alert")));
  }
}
