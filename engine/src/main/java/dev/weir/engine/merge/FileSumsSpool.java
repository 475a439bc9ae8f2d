package dev.weir.engine.merge;

import dev.weir.core.merge.SumsSpool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A temporary file with no name, which a node that dies cannot leave behind. For one thread. */
final class FileSumsSpool implements SumsSpool {
  private static final Logger LOG = LoggerFactory.getLogger(FileSumsSpool.class);

  /** It leaves this much of the disk to others. */
  private static final long KEPT_FREE_BYTES = 256 << 20;

  private final Path folder;

  /** Null until it is needed. It is no channel, since an interrupt would close that. */
  private RandomAccessFile file;

  private boolean hasWarned;

  FileSumsSpool(Path folder) {
    this.folder = folder;
  }

  @Override
  public Optional<Supplier<byte[]>> add(byte[] sums) {
    int length = sums.length;
    try {
      if (file == null) {
        Path path = Files.createTempFile(folder, "weir-partials", null);
        file = new RandomAccessFile(path.toFile(), "rw");
        Files.delete(path);
      }
      if (folder.toFile().getUsableSpace() < KEPT_FREE_BYTES + length) {
        throw new IOException("The disk is nearly full");
      }
      long from = file.length();
      file.seek(from);
      file.write(sums);
      return Optional.of(() -> read(from, length));
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOG.warn("A window that outgrows the heap needs room in {}: {}", folder, e.toString());
      }
      return Optional.empty();
    }
  }

  private byte[] read(long from, int length) {
    try {
      byte[] sums = new byte[length];
      file.seek(from);
      file.readFully(sums);
      return sums;
    } catch (IOException e) {
      throw new KafkaException("Cannot read a window's partials back from " + folder, e);
    }
  }

  @Override
  public void clear() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      LOG.debug("Nothing in that file is needed any more", e);
    }
    file = null;
    hasWarned = false;
  }
}
