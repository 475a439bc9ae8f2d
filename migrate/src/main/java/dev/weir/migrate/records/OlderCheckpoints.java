package dev.weir.migrate.records;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.CommittedCheckpoint;
import dev.weir.engine.job.JobManifest;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the text of an offset that earlier job formats committed. */
public final class OlderCheckpoints implements CommittedCheckpoint.OlderText {
  /** The version's first window and seed, a checkpoint's fields, and perhaps a handover's mark. */
  private static final Pattern TEXT =
      Pattern.compile(
          "(\\S+) (\\d{1,18}),(-?\\d{1,18}),(true|false),(\\d{1,18}),([\\w-]{0,64}),(-?\\d{1,9})"
              + "(?:,(\\d{1,18})(?:,(\\d{1,9}))?)?(?: last.*)?");

  @Override
  public Optional<Checkpoint> checkpointIn(String text, JobManifest version) {
    return CommittedCheckpoint.parse(text, version.id())
        .map(CommittedCheckpoint::at)
        .or(() -> upToFormat5(text, version));
  }

  private static Optional<Checkpoint> upToFormat5(String text, JobManifest version) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()
        || !parts.group(1).equals(version.firstWindowMs() + "/" + version.seed())) {
      return Optional.empty();
    }
    return Optional.of(
        new Checkpoint(
            Long.parseLong(parts.group(2)),
            Long.parseLong(parts.group(3)),
            Boolean.parseBoolean(parts.group(4)),
            Long.parseLong(parts.group(5)),
            parts.group(6),
            Integer.parseInt(parts.group(7)),
            parts.group(8) == null ? Checkpoint.UNLOCATED : Long.parseLong(parts.group(8)),
            parts.group(9) == null ? EventBatch.UNKNOWN_EPOCH : Integer.parseInt(parts.group(9))));
  }
}
