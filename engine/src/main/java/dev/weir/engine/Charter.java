package dev.weir.engine;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.core.job.Job;
import dev.weir.engine.kafka.Json;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * What every node of a job must agree on. Each new node proposes one, and the first in the job
 * topic holds for ever.
 *
 * @param jobFile the text of the job file
 * @param firstWindowMs the start of the first window that is owed a result
 * @param inputId Kafka's id for the input topic that the job began on; null if that is not known
 */
public record Charter(
    @JsonProperty("job_file") String jobFile,
    @JsonProperty("first_window") long firstWindowMs,
    long seed,
    int shards,
    @JsonProperty("input_id") String inputId) {

  /** Empty for anything else that somebody has written to the job topic. */
  public static Optional<Charter> parse(byte[] json) {
    return Json.parse(json, Charter.class)
        .filter(found -> found.jobFile != null && found.firstWindowMs >= 0 && found.shards > 0);
  }

  ProducerRecord<byte[], byte[]> toRecord(Job job) {
    String topic = new Topics(job.namespace()).job();
    return new ProducerRecord<>(topic, 0, null, Json.write(this));
  }

  /** False for a topic that has replaced the one on which the job began. */
  public boolean isInput(String topicId) {
    return inputId == null || inputId.equals(topicId);
  }

  /** The charter in force, or empty if no node has ever run in this namespace. */
  public static Optional<Charter> read(KafkaSettings kafka, Topics topics) {
    try (var consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 10))) {
      if (consumer.partitionsFor(topics.job()).isEmpty()) {
        return Optional.empty();
      }
      TopicPartition partition = new TopicPartition(topics.job(), 0);
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < end) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          Optional<Charter> charter = parse(record.value());
          if (charter.isPresent()) {
            return charter;
          }
        }
      }
      return Optional.empty();
    }
  }
}
