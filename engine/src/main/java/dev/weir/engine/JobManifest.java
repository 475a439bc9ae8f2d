package dev.weir.engine;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * What every node of a job must agree on. Each new node proposes one, and the first in the job
 * topic holds for ever. If that is from a version which did not record the input's id, the first
 * copy of it that has one takes its place.
 *
 * @param jobFile the text of the job file
 * @param firstWindowMs the start of the first window that is owed a result
 * @param inputId Kafka's id for the input topic that the job began on; null if that is not known
 * @param format the {@link #FORMAT} of the Weir that began the job; 0 if that had none
 * @param arrival null unless its windows are by arrival
 */
public record JobManifest(
    @JsonProperty("job_file") String jobFile,
    @JsonProperty("first_window") long firstWindowMs,
    long seed,
    int shards,
    @JsonProperty("input_id") String inputId,
    int format,
    @JsonInclude(JsonInclude.Include.NON_NULL) Arrival arrival) {

  /**
   * Says that windows are cut at recorded offsets, since brokers did not stamp the input when the
   * job began.
   *
   * @param fromLogStart whether the first window begins with the oldest record, however stamped
   */
  public record Arrival(boolean fromLogStart) {}

  /**
   * The newest kind of job that this build can take part in. Raise it with any change that an older
   * node would misread, in the manifest or in the records that nodes exchange. Every later manifest
   * must keep this field, whatever else it changes.
   */
  public static final int FORMAT = 2;

  public JobManifest(String jobFile, long firstWindowMs, long seed, int shards, String inputId) {
    this(jobFile, firstWindowMs, seed, shards, inputId, FORMAT, null);
  }

  public boolean byArrival() {
    return arrival != null;
  }

  public JobManifest withArrival(Arrival how) {
    return new JobManifest(jobFile, firstWindowMs, seed, shards, inputId, format, how);
  }

  /** The job, unless its file uses something that this build does not have. */
  public Job job() {
    try {
      return JobFile.parse(jobFile);
    } catch (SetupException unknown) {
      throw new SetupException(
          "This version of Weir cannot read the file that the job was begun with. Use the version"
              + " that began it, or give this one its own namespace. "
              + unknown.getMessage(),
          unknown);
    }
  }

  /** Empty for anything else that somebody has written to the job topic. */
  public static Optional<JobManifest> parse(byte[] json) {
    return JsonRecords.parse(json, JobManifest.class)
        .filter(found -> found.jobFile != null && found.firstWindowMs >= 0 && found.shards > 0);
  }

  public ProducerRecord<byte[], byte[]> toRecord(Job job) {
    String topic = new TopicNames(job.namespace()).job();
    return new ProducerRecord<>(topic, 0, null, JsonRecords.write(this));
  }

  /** False for a topic that has replaced the one on which the job began. */
  public boolean isInput(String topicId) {
    return inputId == null || inputId.equals(topicId);
  }

  public JobManifest withInputId(String topicId) {
    return new JobManifest(jobFile, firstWindowMs, seed, shards, topicId, format, arrival);
  }

  /** A later format may not even parse, and must not be passed over as junk. */
  private static void requireKnownFormat(byte[] json, TopicNames topics) {
    int format =
        JsonRecords.parse(json, JsonNode.class).map(any -> any.path("format").asInt()).orElse(0);
    if (format > FORMAT) {
      throw new SetupException(
          ("The job '%s' was begun by a later version of Weir: it has format %d, and this version"
                  + " reads up to %d. Upgrade this one, or give it its own namespace.")
              .formatted(topics.namespace(), format, FORMAT));
    }
  }

  /**
   * The manifest in force, or empty if no node has ever run in this namespace.
   *
   * @throws SetupException if it is of a later format
   */
  public static Optional<JobManifest> read(KafkaSettings kafka, TopicNames topics) {
    try (var consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 10))) {
      if (consumer.partitionsFor(topics.job()).isEmpty()) {
        return Optional.empty();
      }
      TopicPartition partition = new TopicPartition(topics.job(), 0);
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      JobManifest first = null;
      while (consumer.position(partition) < end) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          if (first == null) {
            requireKnownFormat(record.value(), topics);
          }
          JobManifest found = parse(record.value()).orElse(null);
          first = first == null ? found : first;
          if (found != null
              && found.inputId != null
              && found.equals(first.withInputId(found.inputId))) {
            return Optional.of(found);
          }
        }
      }
      return Optional.ofNullable(first);
    }
  }
}
