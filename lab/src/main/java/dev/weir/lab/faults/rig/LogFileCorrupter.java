package dev.weir.lab.faults.rig;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Damages the files in which a broker that is not running keeps one partition. */
final class LogFileCorrupter {

  /** A batch begins with its first offset and the length of the rest. */
  private static final int BATCH_PREFIX_BYTES = Long.BYTES + Integer.BYTES;

  private LogFileCorrupter() {}

  /** Removes every batch from an offset on, as a power failure does to what was not yet flushed. */
  static void cutAt(Path folder, long offset) {
    try (DirectoryStream<Path> segments = Files.newDirectoryStream(folder, "*.log")) {
      for (Path segment : segments) {
        String base = segment.getFileName().toString().replace(".log", "");
        if (shorten(segment, offset)) { // Kafka rebuilds an index that is absent.
          Files.deleteIfExists(folder.resolve(base + ".index"));
          Files.deleteIfExists(folder.resolve(base + ".timeindex"));
        }
        if (Long.parseLong(base) > offset) {
          Files.delete(segment);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean shorten(Path segment, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      long size = file.length();
      long kept = 0;
      while (kept + BATCH_PREFIX_BYTES <= size && file.readLong() < offset) {
        kept = Math.min(size, kept + BATCH_PREFIX_BYTES + file.readInt());
        file.seek(kept);
      }
      file.setLength(kept);
      return kept < size;
    }
  }
}
