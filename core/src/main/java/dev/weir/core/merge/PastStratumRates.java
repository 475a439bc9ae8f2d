package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What strata were worth for each offset in an earlier window. It stands in where a window has more
 * unread offsets than covered ones, and the part of it that does is recorded for replay.
 */
public record PastStratumRates(List<Rate> strata) {

  public static final PastStratumRates NONE = new PastStratumRates(List.of());

  /** However large a record the log takes. */
  static final int MOST_BYTES = 4 << 20;

  /**
   * One stratum's rates.
   *
   * @param home its partition, or {@link KeyPartitioningDetector#NONE} if the rates are for offsets
   *     of all its source's partitions
   * @param perOffset by term
   */
  public record Rate(Stratum stratum, int home, List<Float> perOffset) {

    private void write(WireWriter out) {
      out.bytes(stratum.name()).number(home + 1);
      out.list(perOffset, (rate, to) -> to.shortReal(rate));
    }

    private static Rate read(WireReader in) {
      return new Rate(new Stratum(in.bytes()), in.integer() - 1, in.list(WireReader::shortReal));
    }
  }

  /**
   * The rates after one more window. A partition's rates are replaced if the window covered enough
   * of it.
   */
  static PastStratumRates of(CompiledJob compiled, WindowSums sums) {
    OffsetCoverage coverage = sums.coverage();
    List<Rate> rates = new ArrayList<>(sums.past().strata);
    int terms = compiled.terms().size();
    for (StratumSums stratum : sums.strata()) {
      int home = sums.homes().of(stratum);
      if (sums.pastRate(stratum) == null && !isMostlyUnread(sums, stratum.stratum(), home)) {
        double offsets =
            (double) (home < 0 ? sums.input(stratum.stratum()).covered() : coverage.covered(home));
        Float[] perOffset = new Float[terms];
        for (int term = 0; term < terms; term++) {
          perOffset[term] = (float) (stratum.estimatedWorth(term) / Math.max(1, offsets));
        }
        rates.add(new Rate(stratum.stratum(), home, List.of(perOffset)));
      }
    }
    return new PastStratumRates(rates);
  }

  private static boolean isMostlyUnread(WindowSums sums, Stratum stratum, int home) {
    InputCounts input = sums.input(stratum);
    return home == KeyPartitioningDetector.NONE
        ? input.unread() > input.covered()
        : isMostlyUnread(sums.coverage(), home);
  }

  private static boolean isMostlyUnread(OffsetCoverage coverage, int home) {
    return home < coverage.partitions() && coverage.unread(home) > coverage.covered(home);
  }

  /** Only the rates that a window needs, or none if those take more bytes than its decision has. */
  PastStratumRates neededBy(WindowSums sums, int mostBytes) {
    OffsetCoverage coverage = sums.coverage();
    if (IntStream.range(0, coverage.partitions()).noneMatch(p -> isMostlyUnread(coverage, p))) {
      return NONE;
    }
    List<Rate> needed =
        strata.stream().filter(r -> isMostlyUnread(sums, r.stratum(), r.home())).toList();
    long bytes =
        needed.stream().mapToLong(r -> r.stratum().name().length + 4L * r.perOffset().size()).sum();
    return bytes > mostBytes ? NONE : new PastStratumRates(needed);
  }

  void write(WireWriter out) {
    out.list(strata, Rate::write);
  }

  static PastStratumRates read(WireReader in) {
    return new PastStratumRates(in.list(Rate::read));
  }
}
