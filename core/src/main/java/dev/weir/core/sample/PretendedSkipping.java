package dev.weir.core.sample;

import dev.weir.core.estimate.SkippedBlockEstimateCodec;
import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.exchange.RunBlock;
import dev.weir.core.exchange.RunReader;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Makes up a partial that skipped from one that did not, so that a merger can warm up the code that
 * extrapolates before any reader skips. Its figures mean nothing, and must never be published.
 */
public final class PretendedSkipping {
  private static final int READ_FOR_EACH_SKIPPED = 7;

  private PretendedSkipping() {}

  /** Empty unless the partial skipped nothing, and has only plain sums. */
  public static Optional<Partial> of(CompiledJob compiled, Partial real, int blocks) {
    if (!compiled.hasPlainSums() || !real.ranges().isEmpty() || real.strata() == 0) {
      return Optional.empty();
    }
    WireReader all = real.sums();
    byte[] bytes = all.bytes(all.remaining());
    WireReader in = new WireReader(bytes);
    in.integer();
    List<SampledRange> ranges = ranges(real, blocks);
    if (in.integer() > 0 || ranges.isEmpty()) {
      return Optional.empty();
    }
    WireWriter sums = new WireWriter(2 * bytes.length).copy(bytes, 0, in.skip(0));
    RunReader run = new RunReader();
    RunBlock cells = new CertainCells(compiled).newBlock();
    for (int left = real.strata(); left > 0; left -= cells.size()) {
      int start = in.skip(0);
      run.read(in, left, cells);
      sums.copy(bytes, start, in.skip(0) - start);
      writeBlocks(cells, compiled.terms().size(), blocks, sums);
    }
    sums.copy(bytes, in.skip(0), in.remaining());
    EventCounts counts = real.counts();
    SkippedEvents skipped =
        ranges.stream()
            .map(range -> SkippedEvents.of(range.read(), range.skipped()))
            .reduce(SkippedEvents.NONE, SkippedEvents::plus);
    return Optional.of(
        new Partial(
            real.header(),
            new EventCounts(
                counts.events(),
                counts.decoded(),
                counts.invalid(),
                skipped,
                counts.isUnconfirmed()),
            ranges,
            new Partial.Share(real.invalidHere(), real.strata(), sums)));
  }

  private static List<SampledRange> ranges(Partial real, int blocks) {
    List<SampledRange> ranges = new ArrayList<>();
    for (int block = 0; block < blocks; block++) {
      for (OffsetSpan span : real.spans()) {
        long events = Math.min(span.length(), real.counts().events() / real.spans().size());
        long skipped = events / blocks / (READ_FOR_EACH_SKIPPED + 1);
        if (skipped > 0) {
          ranges.add(
              new SampledRange(block, span.partition(), READ_FOR_EACH_SKIPPED * skipped, skipped));
        }
      }
    }
    return ranges;
  }

  /** Every third cell is in no block, as if it had been read before its reader began to skip. */
  private static void writeBlocks(RunBlock cells, int terms, int blocks, WireWriter out) {
    WireWriter ofCell = new WireWriter();
    for (int cell = 0; cell < cells.size(); cell++) {
      int itsBlocks = cell % 3 == 0 ? 0 : (int) Math.min(blocks, cells.column(0)[cell]);
      ofCell.cutTo(0);
      for (int i = 0; i < itsBlocks; i++) {
        ofCell.number((cell + i) % blocks);
        for (int term = 0; term < terms; term++) {
          double worth = (double) cells.column(term)[cell] / READ_FOR_EACH_SKIPPED / itsBlocks;
          SkippedBlockEstimateCodec.write(ofCell, worth, 0);
        }
      }
      out.shortReal(itsBlocks == 0 ? 0 : (float) cells.column(0)[cell] / READ_FOR_EACH_SKIPPED);
      out.number(ofCell.size()).append(ofCell);
    }
  }
}
