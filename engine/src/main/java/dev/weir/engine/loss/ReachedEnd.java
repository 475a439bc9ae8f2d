package dev.weir.engine.loss;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far the input-ends topic had got, and the stamp of its last record. A restore from a backup
 * leaves no trace in Kafka, so this is the one thing that a node notes in its own folder. A node
 * without that note only cannot notice a restore that came before it started.
 *
 * @param heldMs when the topic was last known to reach so far, which is later if the input is quiet
 */
record ReachedEnd(long offset, long timeMs, long heldMs) {

  static final ReachedEnd NONE = new ReachedEnd(0, 0, 0);

  private static final Logger LOG = LoggerFactory.getLogger(ReachedEnd.class);
  private static final String FILE = "input-ends.txt";

  ReachedEnd heldAt(long nowMs) {
    return offset > 0 ? new ReachedEnd(offset, timeMs, Math.max(timeMs, nowMs)) : this;
  }

  static ReachedEnd readFrom(Path folder, String jobId) {
    try {
      String[] words = Files.readString(folder.resolve(FILE)).split("\\s", -1);
      return words.length > 3 && words[2].equals(jobId)
          ? new ReachedEnd(
              Long.parseLong(words[0]),
              Long.parseLong(words[1]),
              Long.parseLong(words[words[3].isEmpty() ? 1 : 3]))
          : NONE;
    } catch (IOException | NumberFormatException e) {
      return NONE;
    }
  }

  /** It overwrites in place, so that a kill cannot leave the file empty. */
  void writeTo(Path folder, String jobId) {
    try {
      Files.writeString(
          folder.resolve(FILE),
          "%019d %019d %s %019d\n".formatted(offset, timeMs, jobId, heldMs),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE);
    } catch (IOException e) {
      LOG.debug("Cannot write in {}", folder, e);
    }
  }
}
