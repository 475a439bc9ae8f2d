package dev.weir.engine.merge;

import dev.weir.core.merge.SumsSpool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary file for each window. They have no names, so a node that dies cannot leave them
 * behind. For one thread.
 */
final class FileSumsSpool implements SumsSpool {
  private static final Logger LOG = LoggerFactory.getLogger(FileSumsSpool.class);

  /** It leaves this much of the disk to others. */
  private static final long KEPT_FREE_BYTES = 256 << 20;

  /** One window closes while the next is open. */
  private static final int MOST_FILES = 2;

  private final Path folder;
  private final long mostBytes;

  /** They are not channels, since an interrupt would close those. */
  private final Map<Long, RandomAccessFile> files = new HashMap<>();

  private boolean hasWarned;

  /** It has room for so many bytes in all. */
  FileSumsSpool(Path folder, long mostBytes) {
    this.folder = folder;
    this.mostBytes = mostBytes;
  }

  @Override
  public Optional<Supplier<byte[]>> add(long windowMs, byte[] sums) {
    int length = sums.length;
    try {
      if (bytes() + length > mostBytes
          || (!files.containsKey(windowMs) && files.size() == MOST_FILES)) {
        return Optional.empty();
      }
      RandomAccessFile file = fileOf(windowMs);
      if (folder.toFile().getUsableSpace() < KEPT_FREE_BYTES + length) {
        throw new IOException("The disk is nearly full");
      }
      long from = file.length();
      file.seek(from);
      file.write(sums);
      return Optional.of(() -> read(file, from, length));
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOG.warn(
            "Partials that outgrow the heap cannot be kept in {}, so they are fetched twice: {}",
            folder,
            e.toString());
      }
      return Optional.empty();
    }
  }

  private long bytes() throws IOException {
    long bytes = 0;
    for (RandomAccessFile file : files.values()) {
      bytes += file.length();
    }
    return bytes;
  }

  private RandomAccessFile fileOf(long windowMs) throws IOException {
    if (!files.containsKey(windowMs)) {
      Path path = Files.createTempFile(folder, "weir-partials", null);
      files.put(windowMs, new RandomAccessFile(path.toFile(), "rw"));
      Files.delete(path);
    }
    return files.get(windowMs);
  }

  private byte[] read(RandomAccessFile file, long from, int length) {
    try {
      byte[] sums = new byte[length];
      file.seek(from);
      file.readFully(sums);
      return sums;
    } catch (IOException e) {
      LOG.warn("A partial cannot be read back from {}: {}", folder, e.toString());
      return new byte[0];
    }
  }

  @Override
  public void release(long windowMs) {
    RandomAccessFile file = files.remove(windowMs);
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      LOG.debug("Nothing in that file is needed any more", e);
    }
  }

  @Override
  public void clear() {
    List.copyOf(files.keySet()).forEach(this::release);
  }
}
