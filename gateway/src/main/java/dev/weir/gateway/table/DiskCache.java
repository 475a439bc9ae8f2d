package dev.weir.gateway.table;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps pages in mapped files, so that the system decides which of them take memory. Thread safe.
 *
 * <p>A file is unlinked as soon as it is made, and so ends with the process. A gateway therefore
 * never reads what an earlier one left, and an old, empty or damaged folder makes no difference.
 *
 * <p>Pages are appended to large files, and the collector frees a file when all its pages are
 * unused. Each {@link Lifetime} has files of its own, so that one page does not hold on to many.
 */
public final class DiskCache {

  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);

  /** Keeps every page in the heap. */
  public static final DiskCache NONE = new DiskCache(null, 0);

  private static final int FILE_BYTES = 16 << 20;
  private static final long USUAL_BYTES = 16L << 30;
  private static final long TOLERATED_GARBAGE_BYTES = 1L << 30;
  private static final long PAUSE_NS = TimeUnit.MINUTES.toNanos(1);
  private static final Cleaner CLEANER = Cleaner.create();

  /** About how long a page is needed. */
  public enum Lifetime {
    SECONDS,
    AN_HOUR,
    A_DAY
  }

  private final Path folder;
  private final long mostBytes;
  private final int bytesPerFile;
  private final Map<Lifetime, PageSpace> spaces = new EnumMap<>(Lifetime.class);
  private final AtomicLong fileBytes = new AtomicLong();
  private volatile long failsUntilNs = System.nanoTime();
  private long collectAfterNs = System.nanoTime();

  public DiskCache(Path folder, long mostBytes) {
    this(folder, mostBytes, FILE_BYTES);
  }

  public DiskCache(Path folder, long mostBytes, int bytesPerFile) {
    this.folder = folder;
    this.bytesPerFile = bytesPerFile;
    this.mostBytes = mostBytes;
    for (Lifetime lifetime : Lifetime.values()) {
      spaces.put(lifetime, new Appender());
    }
  }

  /** Enough for a million groups, but no more than a quarter of what is free. */
  public static DiskCache in(Path folder) {
    return new DiskCache(folder, Math.min(USUAL_BYTES, folder.toFile().getUsableSpace() / 4));
  }

  public PageSpace forPagesOf(Lifetime lifetime) {
    return spaces.get(lifetime);
  }

  /** What its pages may take. It is 0 while the disk fails, and new pages are then in the heap. */
  public long roomBytes() {
    return System.nanoTime() - failsUntilNs < 0 ? 0 : mostBytes;
  }

  /** What its files take, with the pages that are unused but not yet freed. */
  public long fileBytes() {
    return fileBytes.get();
  }

  /**
   * Frees files if they take far more than the pages in use, since a heap with room may never be
   * collected. That can pause the process, so call it when nobody is waiting.
   */
  public synchronized void reclaim(long usedBytes) {
    if (fileBytes() > Math.min(mostBytes, 2 * usedBytes + TOLERATED_GARBAGE_BYTES)
        && System.nanoTime() - collectAfterNs >= 0) {
      collectAfterNs = System.nanoTime() + PAUSE_NS;
      System.gc();
    }
  }

  private final class Appender implements PageSpace {
    private RandomAccessFile file;
    private ByteBuffer mapped = ByteBuffer.allocate(0);
    private int used;

    @Override
    public boolean isMapped() {
      return roomBytes() > 0;
    }

    /** It writes through the file, where a full disk is an exception and not a signal. */
    @Override
    public synchronized ByteBuffer keep(byte[] page) {
      if (roomBytes() == 0) {
        return HEAP.keep(page);
      }
      try {
        if (page.length > mapped.capacity() - used) {
          beginFile(Math.max(bytesPerFile, page.length));
        }
        file.write(page);
        used += page.length;
        return mapped.slice(used - page.length, page.length);
      } catch (IOException e) {
        used = mapped.capacity();
        if (!Thread.currentThread().isInterrupted()) {
          failsUntilNs = System.nanoTime() + PAUSE_NS;
          LOG.warn(
              "Cannot write in {} ({}), so only what fits the heap is kept", folder, e.toString());
        }
        return HEAP.keep(page);
      }
    }

    private void beginFile(int bytes) throws IOException {
      if (file != null) {
        file.close();
      }
      Path path = Files.createTempFile(folder, "pages", null);
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
      file.setLength(bytes);
      mapped = file.getChannel().map(FileChannel.MapMode.READ_ONLY, 0, bytes);
      used = 0;
      AtomicLong all = fileBytes;
      all.addAndGet(bytes);
      CLEANER.register(mapped, () -> all.addAndGet(-bytes));
    }
  }
}
