package dev.weir.engine.job;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Second copies of a job's versions and of its partitions' numbers, for when a batch of the job
 * topic is damaged on every replica. Each is in a header, so that no other reader of the topic
 * takes it for a version.
 */
public final class SpareManifests {
  private static final String HEADER = "weir.spare";

  private record Label(int format, int spare) {}

  private SpareManifests() {}

  static Optional<byte[]> in(ConsumerRecord<byte[], byte[]> record) {
    return Optional.ofNullable(record.headers().lastHeader(HEADER)).map(Header::value);
  }

  /** The numbers in a spare. Unlike a proposal's, they were read back, and so have won. */
  static Optional<InputPartitions> numbersIn(ConsumerRecord<byte[], byte[]> record) {
    return in(record)
        .filter(json -> JobManifest.parse(json).isEmpty())
        .flatMap(InputNumbering::parse);
  }

  /**
   * Reads the job topic, and gives a record for each version that it does not hold twice, and one
   * for the partitions' numbers if the input has grown.
   */
  public static List<ProducerRecord<byte[], byte[]>> lacking(
      KafkaSettings kafka, TopicNames topics, JobHistory history) {
    List<JobManifest> copies = new ArrayList<>();
    Consumer<ConsumerRecord<byte[], byte[]>> count =
        record ->
            JobManifest.parse(in(record).orElse(record.value()))
                .flatMap(copy -> history.versions().stream().filter(copy::isSameAs).findAny())
                .ifPresent(copies::add);
    InputPartitions numbers = history.partitions();
    Set<InputPartitions> held = new HashSet<>();
    history.versions().forEach(version -> held.add(version.inputs()));
    try (var reader = new TopicReader(kafka)) {
      reader.readAll(
          topics.job(),
          RecordSink.of(count.andThen(record -> numbersIn(record).ifPresent(held::add))).mending());
    }
    List<ProducerRecord<byte[], byte[]>> spares = new ArrayList<>();
    for (JobManifest version : history.versions()) {
      if (Collections.frequency(copies, version) < 2) {
        var label = new Label(version.format(), version.jobVersion());
        spares.add(recordOf(label, JsonRecords.write(version), topics));
      }
    }
    if (!numbers.isOpen() && !held.contains(numbers)) {
      var label = new Label(JobManifest.FORMAT, 0);
      spares.add(recordOf(label, InputNumbering.record(topics, numbers).value(), topics));
    }
    return spares;
  }

  private static ProducerRecord<byte[], byte[]> recordOf(
      Label label, byte[] copy, TopicNames topics) {
    var record =
        new ProducerRecord<byte[], byte[]>(topics.job(), 0, null, JsonRecords.write(label));
    record.headers().add(HEADER, copy);
    return record;
  }
}
