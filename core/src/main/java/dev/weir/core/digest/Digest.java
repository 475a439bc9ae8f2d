package dev.weir.core.digest;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.sample.Block;
import dev.weir.core.wire.In;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A tap's abridged copy of some offsets of one partition. Of most events there is an
 * <i>outline</i>, the key and the sizes, which is all that a reader looks at in an event that it
 * sheds. That takes about five bytes. An event that a reader might draw is given <i>decoded</i>, or
 * <i>whole</i> if it is invalid or has no stratum.
 *
 * <p>So a digest is a cache and not a sample. The reader makes its own draw, exactly as it would on
 * the log, and goes to the log if it draws an outline. Partials come out the same bit for bit, and
 * neither the estimator nor replay needs to know that taps exist. Immutable.
 */
public final class Digest {

  // What a label can stand for.
  static final int KEY = 0;
  static final int WHOLE = 1;
  static final int DECODED = 2;

  // What the table of slices holds for each label.
  private static final int KIND = 0;
  private static final int KEY_START = 1;
  private static final int KEY_LENGTH = 2;
  private static final int VALUE_START = 3;
  private static final int VALUE_LENGTH = 4;
  private static final int SLICE = 5;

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
  private final Outlines outlines;
  private final Values values;
  private final int[] slices;
  private final int tableStart;
  private final int events;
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
    outlines = new Outlines(terms);
    values = new Values(terms);
    partition = upTo(Integer.MAX_VALUE, in);
    int labels = upTo(Math.min(Outlines.LABELS, in.remaining()), in);
    slices = new int[labels * SLICE];
    Event tried = new Event(terms.fields().size());
    for (int label = 0; label < labels; label++) {
      readSlice(in, label, tried);
    }
    int tableBytes = upTo(in.remaining(), in);
    tableStart = in.skip(tableBytes);
    events = tableBytes / outlines.stride();
    readRuns(in, upTo(events, in));
    require(in.remaining() >= Decoder.PADDING);
    require(outlines.areSound(bytes, tableStart, events, labels));
  }

  private void readSlice(In in, int label, Event tried) {
    int slice = label * SLICE;
    int kind = upTo(DECODED, in);
    slices[slice + KIND] = kind;
    if (kind == DECODED) {
      int key = upTo(label - 1, in) * SLICE;
      slices[slice + KEY_START] = slices[key + KEY_START];
      slices[slice + KEY_LENGTH] = slices[key + KEY_LENGTH];
      slices[slice + VALUE_START] = in.skip(0);
      require(values.read(in, bytes, tried));
      return;
    }
    slices[slice + KEY_LENGTH] = upTo(in.remaining(), in);
    slices[slice + KEY_START] = in.skip(slices[slice + KEY_LENGTH]);
    if (kind == WHOLE) {
      slices[slice + VALUE_LENGTH] = upTo(in.remaining(), in);
      slices[slice + VALUE_START] = in.skip(slices[slice + VALUE_LENGTH]);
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
    return events;
  }

  /** In log order, and never empty. */
  public List<Run> runs() {
    return runs;
  }

  /** About how much memory it takes. */
  public long bytes() {
    return bytes.length + 4L * slices.length + 128L * (runs.size() + 2);
  }

  /** Moves over part of a run. Only a whole event has a value. */
  public final class Events implements Block.Events {
    private final long until;
    private long offset;
    private int at;
    private int slice;

    private Events(int first, long start, long until) {
      this.until = until;
      at = tableStart + (first - 1) * outlines.stride();
      offset = start - 1;
    }

    @Override
    public boolean next() {
      if (offset + 1 >= until) {
        return false;
      }
      offset++;
      at += outlines.stride();
      slice = outlines.label(bytes, at) * SLICE;
      return true;
    }

    /** How many events come after the one in hand. */
    public int left() {
      return (int) (until - offset - 1);
    }

    /** Of a later event, where 0 is the next. */
    public int labelAhead(int later) {
      return outlines.label(bytes, at + (later + 1) * outlines.stride());
    }

    /** Likewise, its size in the first summed field. */
    public long firstSizeAhead(int later) {
      return outlines.size(bytes, at + (later + 1) * outlines.stride(), 1);
    }

    /** Passes over events. None is in hand until {@link #next}. */
    public void skip(int count) {
      offset += count;
      at += count * outlines.stride();
    }

    /** Every label is less than this. */
    public int labels() {
      return slices.length / SLICE;
    }

    /** The same for all outlines in the digest that have one key. */
    public int label() {
      return slice / SLICE;
    }

    public boolean isWhole() {
      return slices[slice + KIND] == WHOLE;
    }

    public boolean isDecoded() {
      return slices[slice + KIND] == DECODED;
    }

    /** Sets the fields of a decoded event, but for those in its key. */
    public void fieldsTo(Event event) {
      In in = new In(bytes);
      in.skip(valueStart());
      values.read(in, bytes, event);
    }

    /** Its size in a channel other than the count. */
    public long size(int channel) {
      return outlines.size(bytes, at, channel);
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
