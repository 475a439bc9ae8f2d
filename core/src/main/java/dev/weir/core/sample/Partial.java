package dev.weir.core.sample;

import dev.weir.core.estimate.OpenedBlock;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One shard's share of a span: sums for each of its strata. Its size follows the number of strata
 * and of opened blocks, not of events. Every shard gets a partial of every span, so that each can
 * tile the window alone.
 */
public final class Partial {

  private static final int VERSION = 4;

  private final Span span;
  private final Counts counts;
  private final List<OpenedBlock> opened;
  private final long invalidHere;
  private final int strata;
  private final byte[] sums;

  Partial(
      Span span,
      Counts counts,
      List<OpenedBlock> opened,
      long invalidHere,
      int strata,
      byte[] sums) {
    this.span = span;
    this.counts = counts;
    this.opened = opened;
    this.invalidHere = invalidHere;
    this.strata = strata;
    this.sums = sums;
  }

  /** Empty if the bytes are corrupt. The offsets are then missing, like any other gap. */
  public static Optional<Partial> parse(byte[] bytes) {
    return In.parse(bytes, in -> in.number() == VERSION ? in.last(read(in)) : null);
  }

  private static Partial read(In in) {
    return new Partial(
        Span.read(in), Counts.read(in), opened(in), in.number(), in.integer(), in.bytes());
  }

  private static List<OpenedBlock> opened(In in) {
    List<OpenedBlock> opened = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      opened.add(OpenedBlock.read(in));
    }
    return opened;
  }

  public byte[] toBytes() {
    Out out = new Out().number(VERSION);
    span.write(out);
    counts.write(out);
    out.number(opened.size());
    opened.forEach(block -> block.write(out));
    return out.number(invalidHere).number(strata).bytes(sums).seal();
  }

  /** Tells apart two readings of a span that would lead to different results. */
  static long checksum(List<Partial> partials) {
    CRC32C crc = new CRC32C();
    for (Partial partial : partials) {
      Out counts = new Out().number(partial.invalidHere);
      partial.counts.write(counts);
      crc.update(counts.toBytes());
      crc.update(partial.sums);
    }
    return crc.getValue();
  }

  public Span span() {
    return span;
  }

  public Counts counts() {
    return counts;
  }

  /** The blocks that might have been skipped and were not, in log order. */
  public List<OpenedBlock> opened() {
    return opened;
  }

  /** Whether it has anything from which to extrapolate. */
  public boolean readAny() {
    return counts.events() > counts.unopened().events() || !opened.isEmpty();
  }

  /** The invalid events that are this shard's to count. */
  public long invalidHere() {
    return invalidHere;
  }

  public int strata() {
    return strata;
  }

  /**
   * For each stratum: its name, a tally for each term, rows for each division and, if any block was
   * {@link #opened}, what each of those added.
   */
  public In sums() {
    return new In(sums);
  }

  /** About how much memory it takes. */
  public int bytes() {
    return sums.length + 256 + 48 * opened.size();
  }
}
