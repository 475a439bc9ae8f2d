package dev.weir.core.sample;

import dev.weir.core.scan.BatchSlice;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Every decision behind a report's partials that did not follow from the seed and the log. With it,
 * a {@link BatchScanner} makes the same partials again, bit for bit.
 *
 * @param room how many strata there was room for
 * @param steps what the scanner did, in order. The order matters, since partitions share
 *     reservoirs.
 * @param reservoirs which strata began with a cell, if the job has plain sums; and then each
 *     reservoir's state when its cell entered, unless every event was decoded and valid
 * @param checksum of the partials, by which replay knows that the log still holds the same events
 * @param unknownSchemas the ids that the registry had no schema for, in order
 * @param isUnconfirmed as in {@link EventCounts}
 */
@SuppressWarnings(
    "ArrayRecordComponent") // Opaque bytes; sampling records are compared in their wire form.
public record SamplingRecord(
    Partial.Header header,
    int room,
    List<Step> steps,
    byte[] reservoirs,
    long checksum,
    List<Integer> unknownSchemas,
    boolean isUnconfirmed) {

  /** The input log, as replay needs it. */
  public interface Log {
    /** Hands over, in order, each batch of a partition that has an offset in [from, to). */
    void read(int partition, long from, long to, Consumer<EventBatch> each);
  }

  /** One call on a scanner, or several in a row that read adjoining offsets. */
  public sealed interface Step {}

  /** The offsets [from, to) were read. */
  public record Read(int partition, long from, long to, boolean decodesAll, boolean inRange)
      implements Step {

    boolean isContinuedBy(int nextPartition, long nextFrom, boolean all, boolean nextInRange) {
      return partition == nextPartition
          && to == nextFrom
          && decodesAll == all
          && inRange == nextInRange;
    }
  }

  /** See {@link BatchScanner#endRange}. */
  public record EndOfRange(int partition, long from, long read, long skipped) implements Step {}

  /** See {@link BatchScanner#endBlock}. */
  public record EndOfBlock() implements Step {}

  private static final int VERSION = 5;

  private static final int READ = 0;
  private static final int END_OF_RANGE = 1;
  private static final int END_OF_BLOCK = 2;

  /**
   * Repeats the steps. If the log has changed, the output's sampling record differs from this one.
   */
  public BatchScanner.Output replay(BatchScanner scanner, Log log) {
    scanner.begin(this);
    for (Step step : steps) {
      if (step instanceof Read read) {
        log.read(read.partition(), read.from(), read.to(), batch -> repeat(read, batch, scanner));
      } else if (step instanceof EndOfRange end) {
        scanner.endRange(end.partition(), end.from(), end.read(), end.skipped());
      } else {
        scanner.endBlock();
      }
    }
    return scanner.finish(header, isUnconfirmed);
  }

  private static void repeat(Read read, EventBatch batch, BatchScanner scanner) {
    EventBatch part = BatchSlice.of(batch, read.from(), read.to());
    if (batch.isSound() && read.inRange()) {
      scanner.readInRange(read.partition(), part, read.decodesAll());
    } else if (batch.isSound()) {
      scanner.read(read.partition(), part, read.decodesAll());
    }
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION);
    header.write(out);
    out.number(room).list(steps, SamplingRecord::write).bytes(reservoirs).word(checksum);
    if (!unknownSchemas.isEmpty() || isUnconfirmed) {
      out.list(unknownSchemas, (id, to) -> to.number(id));
    }
    return (isUnconfirmed ? out.flag(true) : out).seal();
  }

  private static void write(Step step, WireWriter out) {
    if (step instanceof Read read) {
      out.number(READ).number(read.partition()).number(read.from());
      out.number(read.to() - read.from()).flag(read.decodesAll()).flag(read.inRange());
    } else if (step instanceof EndOfRange end) {
      out.number(END_OF_RANGE).number(end.partition()).number(end.from());
      out.number(end.read()).number(end.skipped());
    } else {
      out.number(END_OF_BLOCK);
    }
  }

  public static Optional<SamplingRecord> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? in.last(read(in)) : null);
  }

  private static SamplingRecord read(WireReader in) {
    return new SamplingRecord(
        Partial.Header.read(in),
        in.integer(),
        in.list(SamplingRecord::readStep),
        in.bytes(),
        in.word(),
        in.remaining() > Integer.BYTES ? in.list(WireReader::integer) : List.of(),
        in.remaining() > Integer.BYTES && in.flag());
  }

  private static Step readStep(WireReader in) {
    int kind = in.integer();
    if (kind == END_OF_BLOCK) {
      return new EndOfBlock();
    }
    int partition = in.integer();
    long from = in.number();
    return kind == READ
        ? new Read(partition, from, from + in.number(), in.flag(), in.flag())
        : new EndOfRange(partition, from, in.number(), in.number());
  }
}
