package dev.weir.engine;

import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Second copies of a job's versions, for when a batch of the job topic is damaged on every replica.
 * Each is in a header, so that no other reader of the topic takes it for a version.
 */
public final class SpareManifests {
  private static final String HEADER = "weir.spare";

  private record Label(int format, int spare) {}

  private SpareManifests() {}

  static Optional<JobManifest> in(ConsumerRecord<byte[], byte[]> record) {
    return Optional.ofNullable(record.headers().lastHeader(HEADER))
        .map(Header::value)
        .flatMap(JobManifest::parse);
  }

  /** Reads the job topic, and gives a record for each version that it does not hold twice. */
  public static List<ProducerRecord<byte[], byte[]>> lacking(
      KafkaSettings kafka, TopicNames topics, JobHistory history) {
    Map<Integer, Integer> copies = new HashMap<>();
    Consumer<ConsumerRecord<byte[], byte[]>> count =
        record ->
            in(record)
                .or(() -> JobManifest.parse(record.value()))
                .ifPresent(copy -> copies.merge(copy.jobVersion(), 1, Integer::sum));
    try (var reader = new TopicReader(kafka)) {
      reader.readAll(topics.job(), RecordSink.of(count).mending());
    }
    return history.versions().stream()
        .filter(version -> copies.getOrDefault(version.jobVersion(), 0) < 2)
        .map(version -> recordOf(version, topics))
        .toList();
  }

  private static ProducerRecord<byte[], byte[]> recordOf(JobManifest version, TopicNames topics) {
    byte[] label = JsonRecords.write(new Label(version.format(), version.jobVersion()));
    var record = new ProducerRecord<byte[], byte[]>(topics.job(), 0, null, label);
    record.headers().add(HEADER, JsonRecords.write(version));
    return record;
  }
}
