package dev.weir.tools.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.weir.core.job.Job;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.kafka.JsonRecords;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One version of a job, and the part of the results that it is held to. */
record JobVersion(JobHistory history, JobManifest manifest) {

  Job job() {
    return history.job(manifest);
  }

  /** The start of the next version's first window. */
  long endMs() {
    return history.endMs(manifest);
  }

  /**
   * Whether a record of the results or recounts is this version's to answer for. That goes by its
   * window and not by who wrote it, so that a window published under the wrong version is caught.
   */
  boolean owns(ConsumerRecord<byte[], byte[]> record) {
    if (history.versions().size() == 1) {
      return true;
    }
    JsonNode json =
        JsonRecords.parse(record.value(), JsonNode.class).orElse(MissingNode.getInstance());
    return history.at(json.path("window_end").asLong() - 1).equals(manifest);
  }
}
