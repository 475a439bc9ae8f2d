package dev.weir.core.sample;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One shard's share of a span: sums for each of its strata. Its size follows the number of strata,
 * not of events. Every shard gets a partial of every span, so that each can tile the window alone.
 */
public final class Partial {

  private static final int VERSION = 3;

  private final Span span;
  private final Counts counts;
  private final long invalidHere;
  private final int strata;
  private final byte[] sums;

  Partial(Span span, Counts counts, long invalidHere, int strata, byte[] sums) {
    this.span = span;
    this.counts = counts;
    this.invalidHere = invalidHere;
    this.strata = strata;
    this.sums = sums;
  }

  /** Empty if the bytes are corrupt. The offsets are then missing, like any other gap. */
  public static Optional<Partial> parse(byte[] bytes) {
    return In.unseal(bytes)
        .filter(in -> in.number() == VERSION)
        .map(
            in ->
                new Partial(Span.read(in), Counts.read(in), in.number(), in.integer(), in.bytes()));
  }

  public byte[] toBytes() {
    Out out = new Out().number(VERSION);
    span.write(out);
    counts.write(out);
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

  /** The invalid events that are this shard's to count. */
  public long invalidHere() {
    return invalidHere;
  }

  public int strata() {
    return strata;
  }

  /** For each stratum: its name, a tally for each term, and rows for each division. */
  public In sums() {
    return new In(sums);
  }

  /** About how much memory it takes. */
  public int bytes() {
    return sums.length + 256;
  }
}
