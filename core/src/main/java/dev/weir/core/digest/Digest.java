package dev.weir.core.digest;

import dev.weir.core.job.Decoder;
import dev.weir.core.sample.Block;
import dev.weir.core.wire.In;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A tap's abridged copy of some offsets of one partition. An event that a reader might draw is
 * given <i>whole</i>; of the rest there is an <i>outline</i>, its key and its sizes, which is all
 * that a reader looks at in an event that it sheds. That takes about four bytes.
 *
 * <p>So a digest is a cache and not a sample. The reader makes its own draw, exactly as it would on
 * the log, and goes to the log if it draws an outline. Partials come out the same bit for bit, and
 * neither the estimator nor replay needs to know that taps exist. Immutable.
 */
public final class Digest {

  // What the table of slices holds for each key, and then for each whole event.
  private static final int KEY_START = 0;
  private static final int KEY_LENGTH = 1;
  private static final int VALUE_START = 2;
  private static final int VALUE_LENGTH = 3;
  private static final int SLICE = 4;

  /**
   * Consecutive offsets [from, to) that the log stamped with one time. Each is of use by itself.
   *
   * @param first the index in the digest of its first event
   */
  public record Run(Digest digest, long from, long to, long timestampMs, int first) {

    /** A view of its offsets in [start, until). */
    public Events events(long start, long until) {
      return digest.new Events(first + (int) (start - from), start, Math.min(to, until));
    }
  }

  private final byte[] bytes;
  private final int partition;
  private final int summed;
  private final int firstWhole;
  private final int[] slices;
  private final int[] sliceOfEvent;
  private final long[] sizes;
  private final List<Run> runs = new ArrayList<>();

  /** Empty unless it is intact, well formed, and made on these terms. Never throws. */
  public static Optional<Digest> parse(byte[] bytes, Terms terms) {
    try {
      return In.unseal(bytes)
          .filter(in -> in.number() == Terms.VERSION && in.word() == terms.seed())
          .map(in -> new Digest(bytes, in, terms));
    } catch (IllegalArgumentException | BufferUnderflowException | ArithmeticException e) {
      return Optional.empty();
    }
  }

  private Digest(byte[] bytes, In in, Terms terms) {
    this.bytes = bytes;
    summed = terms.summed().size();
    partition = upTo(Integer.MAX_VALUE, in);
    int events = upTo(in.remaining(), in);
    int keys = upTo(events, in);
    int wholes = upTo(events - keys, in);
    int runCount = upTo(events, in);
    require((long) (events - wholes) * summed <= in.remaining());
    firstWhole = keys * SLICE;
    slices = new int[(keys + wholes) * SLICE];
    sliceOfEvent = new int[events];
    sizes = new long[Math.multiplyExact(events, summed)];
    readSlices(in);
    readRuns(in, runCount);
    readLabels(in, keys);
    readSizes(in, terms.summed().stream().mapToLong(f -> terms.fields().get(f).max()).toArray());
    require(in.remaining() >= Decoder.PADDING);
  }

  private void readSlices(In in) {
    for (int slice = 0; slice < slices.length; slice += SLICE) {
      slices[slice + KEY_LENGTH] = upTo(in.remaining(), in);
      slices[slice + KEY_START] = in.skip(slices[slice + KEY_LENGTH]);
      if (slice >= firstWhole) {
        slices[slice + VALUE_LENGTH] = upTo(in.remaining(), in);
        slices[slice + VALUE_START] = in.skip(slices[slice + VALUE_LENGTH]);
      }
    }
  }

  private void readRuns(In in, int count) {
    long to = 0;
    long timestampMs = 0;
    int first = 0;
    for (int i = 0; i < count; i++) {
      long from = Math.addExact(to, in.number());
      int length = upTo(events() - first, in);
      require(from >= to && length > 0);
      to = Math.addExact(from, length);
      timestampMs += in.number();
      runs.add(new Run(this, from, to, timestampMs, first));
      first += length;
    }
    require(first == events() && first > 0);
  }

  private void readLabels(In in, int keys) {
    int nextWhole = firstWhole;
    for (int event = 0; event < sliceOfEvent.length; event++) {
      int label = upTo(keys, in);
      if (label == Draft.WHOLE) {
        sliceOfEvent[event] = nextWhole;
        nextWhole += SLICE;
      } else {
        sliceOfEvent[event] = (label - 1) * SLICE;
      }
    }
    require(nextWhole == slices.length);
  }

  private void readSizes(In in, long[] caps) {
    for (int event = 0; event < sliceOfEvent.length; event++) {
      for (int i = 0; i < summed && sliceOfEvent[event] < firstWhole; i++) {
        long size = in.number();
        require(size >= 0 && size <= caps[i]);
        sizes[event * summed + i] = size;
      }
    }
  }

  private static int upTo(int most, In in) {
    long number = in.number();
    require(number >= 0 && number <= most);
    return (int) number;
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new IllegalArgumentException("A digest with a good checksum is malformed");
    }
  }

  public int partition() {
    return partition;
  }

  public int events() {
    return sliceOfEvent.length;
  }

  /** In log order, and never empty. */
  public List<Run> runs() {
    return runs;
  }

  /** About how much memory it takes. */
  public long bytes() {
    long tables = 4L * (slices.length + sliceOfEvent.length) + 8L * sizes.length;
    return bytes.length + tables + 128L * (runs.size() + 1);
  }

  /** Moves over part of a run. An outline has no value. */
  public final class Events implements Block.Events {
    private final long until;
    private long offset;
    private int event;
    private int slice;

    private Events(int first, long start, long until) {
      this.until = until;
      event = first - 1;
      offset = start - 1;
    }

    @Override
    public boolean next() {
      if (offset + 1 >= until) {
        return false;
      }
      offset++;
      slice = sliceOfEvent[++event];
      return true;
    }

    public boolean isWhole() {
      return slice >= firstWhole;
    }

    /** An outline's size in a channel other than the count. */
    public long size(int channel) {
      return sizes[event * summed + channel - 1];
    }

    @Override
    public long offset() {
      return offset;
    }

    @Override
    public byte[] buffer() {
      return bytes;
    }

    @Override
    public int keyStart() {
      return slices[slice + KEY_START];
    }

    @Override
    public int keyLength() {
      return slices[slice + KEY_LENGTH];
    }

    @Override
    public int valueStart() {
      return slices[slice + VALUE_START];
    }

    @Override
    public int valueLength() {
      return slices[slice + VALUE_LENGTH];
    }
  }
}
