package dev.weir.engine.ids;

import java.nio.ByteBuffer;

/**
 * The ids of some of one partition's events, in the order of their offsets and so of their times.
 * They wait here while other partitions are read. One thread fills an instance, and one empties it.
 *
 * <p>They are held in <i>runs</i> of one time. A run has that time, a first offset and its length
 * in bytes, and then for each id a byte to add to that offset, the {@linkplain IdSpelling
 * spelling}, and perhaps a digest of its record. The length is negative if the ids have digests.
 */
public final class PartitionIds {
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int OFFSETS_OF_RUN = 256;

  /** A run is ended once it has this many bytes, and so can be longer by only one id. */
  private static final int FULL_BYTES = 8 << 10;

  /** Is told of each event whose id is not new. */
  public interface Repeats {
    /**
     * Takes one, while {@link RecentIds#repeatedMs} is about it.
     *
     * @param isSameRecord means nothing unless both uses of the id had digests
     */
    void take(long offset, boolean isSameRecord);
  }

  /** What a thread needs to fill or empty any number of instances. */
  public static final class Workspace {
    private ByteBuffer run = ByteBuffer.allocate(2 * FULL_BYTES);
    private final int[] starts = new int[OFFSETS_OF_RUN + 1];
    private final long[] hashes = new long[OFFSETS_OF_RUN];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long touched;

    private void reserve(int bytes) {
      if (run.remaining() < bytes) {
        run = ByteBuffer.allocate(run.position() + bytes + FULL_BYTES).put(run.flip());
      }
    }
  }

  private final PagedBytes runs;
  private final int partition;
  private long read;

  // Of the run that is being filled, or that is the next to be taken.
  private long timeMs;
  private long firstOffset;
  private int bytes;
  private boolean hasDigests;

  public PartitionIds(PagePool pool, int partition) {
    runs = new PagedBytes(pool);
    this.partition = partition;
  }

  public int partition() {
    return partition;
  }

  /** Takes an event's id. The workspace is this instance's until its {@link #endRun}. */
  public void add(long atMs, long offset, long id, Workspace space) {
    IdSpelling.write(id, beginEntry(atMs, offset, Long.BYTES, space));
  }

  public void add(long atMs, long offset, byte[] id, int start, int length, Workspace space) {
    IdSpelling.write(id, start, length, beginEntry(atMs, offset, length, space));
  }

  /** Adds to the last id a digest of its record. Of one time, all ids have one or none has. */
  public void addDigest(long digest, Workspace space) {
    hasDigests = true;
    space.reserve(Long.BYTES);
    space.run.putLong(digest);
  }

  private ByteBuffer beginEntry(long atMs, long offset, int length, Workspace space) {
    if (space.run.position() == 0
        || space.run.position() > FULL_BYTES
        || atMs != timeMs
        || offset - firstOffset >= OFFSETS_OF_RUN) {
      endRun(space);
      timeMs = atMs;
      firstOffset = offset;
      space.run.putLong(atMs).putLong(offset).putInt(0);
    }
    space.reserve(1 + IdSpelling.MOST_ADDED_BYTES + length);
    return space.run.put((byte) (offset - firstOffset));
  }

  public void endRun(Workspace space) {
    int length = space.run.position();
    if (length > 0) {
      space.run.putInt(2 * Long.BYTES, (length - HEADER_BYTES) * (hasDigests ? -1 : 1)).clear();
      hasDigests = false;
      runs.append(space.run.array(), space.run.arrayOffset(), length);
    }
  }

  /** Moves to the next run, unless it has no more. */
  public boolean nextRun(Workspace space) {
    if (read == runs.end()) {
      return false;
    }
    runs.read(read, space.run.array(), HEADER_BYTES);
    timeMs = space.run.getLong(0);
    firstOffset = space.run.getLong(Long.BYTES);
    hasDigests = space.run.getInt(2 * Long.BYTES) < 0;
    bytes = Math.abs(space.run.getInt(2 * Long.BYTES));
    read += HEADER_BYTES;
    return true;
  }

  public long timeMs() {
    return timeMs;
  }

  /**
   * Adds the present run to the recent ids, and says how many of its own were new.
   *
   * @param oldestMs an id that last came before this time is new again
   */
  public int moveRunTo(RecentIds recent, long oldestMs, Repeats repeats, Workspace space) {
    space.reserve(bytes);
    byte[] run = space.run.array();
    int[] starts = space.starts;
    runs.read(read, run, bytes);
    read += bytes;
    runs.dropBefore(read);
    int digestBytes = hasDigests ? Long.BYTES : 0;
    int count = 0;
    for (; starts[count] < bytes; count++) {
      int length = IdSpelling.lengthAt(space.run, starts[count] + 1);
      space.hashes[count] = recent.hashOf(run, starts[count] + 1, length);
      starts[count + 1] = starts[count] + 1 + length + digestBytes;
    }
    for (int i = 0; i < count; i++) {
      space.touched += recent.touch(space.hashes[i]);
    }
    recent.advanceTo(timeMs, oldestMs);
    int fresh = 0;
    for (int i = 0; i < count; i++) {
      int end = starts[i + 1] - digestBytes;
      if (recent.add(space.hashes[i], run, starts[i] + 1, end - starts[i] - 1)) {
        fresh++;
      } else {
        repeats.take(
            firstOffset + (run[starts[i]] & 0xff),
            hasDigests && recent.repeatedHas(run, end, digestBytes));
      }
      if (hasDigests) {
        recent.attach(run, end, digestBytes);
      }
    }
    return fresh;
  }

  /** Gives back its pages. */
  public void release() {
    runs.clear();
  }
}
