package dev.weir.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weir.core.format.Migrations;
import dev.weir.core.read.Checkpoint;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.JsonRecords;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The metadata of a partition's committed offset, as JSON.
 *
 * @param job the {@link JobManifest#workId} of the version, since an earlier job may have had its
 *     group
 * @param handedOverIn the group's generation, if this is its writer's last for the partition;
 *     otherwise null
 */
public record CommittedCheckpoint(
    String job, Checkpoint at, @JsonInclude(JsonInclude.Include.NON_NULL) Integer handedOverIn) {

  /** Reads what earlier releases committed. See {@link Migrations}. */
  public interface OlderText {
    Optional<Checkpoint> checkpointIn(String text, JobManifest version);
  }

  /** Empty unless this release wrote it for this version, as after an offset was reset by hand. */
  public static Optional<CommittedCheckpoint> parse(String metadata, JobManifest version) {
    return parse(metadata, version.workId());
  }

  /** Empty unless it was written with an id. */
  public static Optional<CommittedCheckpoint> parse(String metadata, String workId) {
    return JsonRecords.parse(metadata.getBytes(UTF_8), CommittedCheckpoint.class)
        .filter(found -> workId.equals(found.job))
        .filter(found -> found.at != null && found.at.topicId() != null);
  }

  /** How far a version had read, whichever release ran it. */
  public static Optional<Checkpoint> progressIn(String metadata, JobManifest version) {
    return parse(metadata, version)
        .map(CommittedCheckpoint::at)
        .or(
            () ->
                Migrations.of(OlderText.class)
                    .flatMap(older -> older.checkpointIn(metadata, version)));
  }

  /** Whether its writer let go of the partition in a generation, or later. */
  public boolean isHandedOverSince(int generation) {
    return handedOverIn != null && handedOverIn >= generation;
  }

  public OffsetAndMetadata toOffset() {
    return new OffsetAndMetadata(
        Math.max(0, at.offset()), new String(JsonRecords.write(this), UTF_8));
  }
}
