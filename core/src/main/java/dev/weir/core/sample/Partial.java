package dev.weir.core.sample;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * One shard's share of what a reader has read since it last reported: sums for each of the shard's
 * strata, over all the reader's partitions together. Every shard gets a partial each time, so that
 * each can account for the window's offsets alone.
 */
public final class Partial {

  /**
   * Which offsets a partial accounts for. A merger uses all of them or none.
   *
   * @param id is the same for every shard, and differs from that of any other report
   * @param source is the same in the reports that one reader makes in a row of the same partitions
   */
  public record Header(long id, long source, long windowMs, List<OffsetSpan> spans) {

    /** How many partitions the input must have. */
    public int partitions() {
      return spans.stream().mapToInt(OffsetSpan::partition).max().orElse(-1) + 1;
    }

    void write(WireWriter out) {
      out.word(id).word(source).number(windowMs).list(spans, OffsetSpan::write);
    }

    static Header read(WireReader in) {
      return new Header(in.word(), in.word(), in.number(), in.list(OffsetSpan::read));
    }
  }

  /** One shard's part of what a reader read. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried to the partial.
  record Share(InvalidEvents invalid, int strata, byte[] sums) {
    Share(InvalidEvents invalid, int strata, WireWriter sums) {
      this(invalid, strata, sums.toBytes());
    }
  }

  private static final int VERSION = 9;

  /** Larger sums stay compressed until they are needed. */
  private static final int MOST_BYTES_UNPACKED = 64 << 10;

  // At a close, a merger copies the block estimates of about so many strata, each of about so many
  // bytes.
  private static final int USUALLY_STUDIED = 1 << 14;
  private static final int BYTES_OF_A_BLOCK = 16;

  private final Header header;
  private final EventCounts counts;
  private final List<SampledRange> ranges;
  private final InvalidEvents invalidHere;
  private final int strata;
  private final HeldSums sums;

  Partial(Header header, EventCounts counts, List<SampledRange> ranges, Share share) {
    this(header, counts, ranges, share.invalid(), share.strata(), HeldSums.of(share.sums()));
  }

  private Partial(
      Header header,
      EventCounts counts,
      List<SampledRange> ranges,
      InvalidEvents invalidHere,
      int strata,
      HeldSums sums) {
    this.header = header;
    this.counts = counts;
    this.ranges = ranges;
    this.invalidHere = invalidHere;
    this.strata = strata;
    this.sums = sums;
  }

  /** Empty if the bytes are corrupt. The offsets are then missing, like any other gap. */
  public static Optional<Partial> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? in.last(read(in)) : null);
  }

  private static Partial read(WireReader in) {
    Header header = Header.read(in);
    EventCounts counts = EventCounts.read(in);
    List<SampledRange> ranges = in.list(SampledRange::read);
    InvalidEvents invalid = InvalidEvents.read(in);
    int strata = in.integer();
    HeldSums sums =
        in.flag()
            ? holdCompressed(in.stillCompressed(), !ranges.isEmpty())
            : new HeldSums.InMemory(in.bytesInPlace(), false);
    return new Partial(header, counts, ranges, invalid, strata, sums);
  }

  private static HeldSums holdCompressed(ByteBuffer packed, boolean skipped) {
    if (packed.remaining() <= MOST_BYTES_UNPACKED) {
      return HeldSums.of(new WireReader(packed).compressed());
    }
    // The blocks of one that skipped are read again at the close.
    return skipped ? new HeldSums.UnpackedOnce(packed) : new HeldSums.InMemory(packed, true);
  }

  public byte[] sumsAsBytes() {
    WireReader in = sums.read();
    return in.bytes(in.remaining());
  }

  private Partial with(HeldSums moved) {
    return new Partial(header, counts, ranges, invalidHere, strata, moved);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter(bytes()).number(VERSION);
    header.write(out);
    counts.write(out);
    out.list(ranges, SampledRange::write);
    byte[] plain = sumsAsBytes();
    // A run of short names is packed already. LZ4 would save a tenth, and double its cost.
    boolean compresses = WireWriter.isWorthCompressing(plain);
    invalidHere.write(out).number(strata).flag(compresses);
    return (compresses ? out.compressed(plain) : out.bytes(plain)).seal();
  }

  /**
   * A checksum that differs between two readings of the same offsets if they would lead to
   * different results.
   */
  static long checksum(List<Partial> partials) {
    CRC32C crc = new CRC32C();
    for (Partial partial : partials) {
      WireWriter counts = partial.invalidHere().write(new WireWriter());
      partial.counts.write(counts);
      crc.update(counts.toBytes());
      crc.update(partial.sumsAsBytes());
    }
    return crc.getValue();
  }

  public Header header() {
    return header;
  }

  public long windowMs() {
    return header.windowMs();
  }

  public List<OffsetSpan> spans() {
    return header.spans();
  }

  /** Whether it says that input was lost or is withdrawn, which no other partial may say. */
  public boolean reportsLoss() {
    return spans().stream().anyMatch(OffsetSpan::reportsLoss);
  }

  public EventCounts counts() {
    return counts;
  }

  /** The ranges in which offsets were skipped, in the order of their blocks. */
  public List<SampledRange> ranges() {
    return ranges;
  }

  /** The invalid events that are this shard's to count. */
  public InvalidEvents invalidHere() {
    return invalidHere;
  }

  public int strata() {
    return strata;
  }

  /**
   * A <i>cell</i> for each stratum: its name, an estimator for each term, rows for each division, a
   * table for each extreme, its home partition and, if there are any {@link #ranges}, its worth in
   * each block.
   *
   * <p>Only strata that the sampler took have such cells, after the number of shards and of those
   * cells. The others follow as a {@linkplain dev.weir.core.exchange.RunWriter run} of {@link
   * CertainCells}. Their worth in blocks follows each part of that.
   *
   * <p>Last come the {@link dev.weir.core.aggregate.GroupSketches} of each query that has any, and
   * the {@link BreakdownSums} of each breakdown.
   */
  public WireReader sums() {
    return sums.read();
  }

  /** The same partial with its sums handed to a store, which says how to get them back. */
  public Partial withSumsIn(Function<byte[], Optional<Supplier<byte[]>>> store) {
    byte[] plain = sumsAsBytes();
    long blocks = ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).block() + 1L;
    long studied = Math.min(strata, USUALLY_STUDIED);
    int copied = (int) Math.min(plain.length, BYTES_OF_A_BLOCK * blocks * studied);
    return store.apply(plain).map(again -> with(new HeldSums.Stored(again, copied))).orElse(this);
  }

  /** Whether its sums are in such a store, from which each {@link #sums} reads them all. */
  public boolean isSpilled() {
    return sums instanceof HeldSums.Stored;
  }

  /** The same partial with its sums in some other memory, if that has room for so many bytes. */
  public Partial withSumsMovedTo(IntFunction<Optional<ByteBuffer>> memory) {
    return with(sums.movedTo(memory));
  }

  /** The same sums, as if other offsets had held the same events. */
  public Partial withHeader(Header other, List<SampledRange> itsRanges) {
    return new Partial(other, counts, itsRanges, invalidHere, strata, sums);
  }

  /** Only what it says of offsets and counts, which takes little memory. */
  public Partial withoutSums() {
    return new Partial(header, counts, ranges, invalidHere, 0, HeldSums.NONE);
  }

  /** About how much memory it takes, with a merger's notes of where its cells' blocks are. */
  public int bytes() {
    int notes = ranges.isEmpty() ? 0 : Long.BYTES * strata;
    return sums.heapBytes() + notes + 256 + 48 * (ranges.size() + spans().size());
  }
}
