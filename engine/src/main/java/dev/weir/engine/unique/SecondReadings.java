package dev.weir.engine.unique;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The published windows that are to be read again, in order: for a recount, since some input could
 * not be read or was in doubt, or for a correction, since stragglers came. Immutable.
 */
record SecondReadings(List<Run> runs) {
  static final SecondReadings NONE = new SecondReadings(List.of());

  /** It is saved with every result, so it must stay small. */
  static final int MOST_RUNS = 100;

  /** The windows of one length that start in [fromMs, toMs). */
  record Run(long fromMs, long toMs, long lengthMs, boolean isCorrection) {
    static Run ofWindow(long startMs, long endMs, boolean isCorrection) {
      return new Run(startMs, endMs, endMs - startMs, isCorrection);
    }

    private Run part(long startMs, long endMs) {
      return new Run(Math.max(fromMs, startMs), Math.min(toMs, endMs), lengthMs, isCorrection);
    }

    private boolean overlaps(Run other) {
      return fromMs < other.toMs && other.fromMs < toMs;
    }

    private Run through(Run later) {
      return new Run(fromMs, later.toMs, lengthMs, isCorrection && later.isCorrection);
    }

    private void write(WireWriter out) {
      out.number(fromMs).number(toMs).number(lengthMs).flag(isCorrection);
    }
  }

  /** A window that is owed both stays owed a recount, which takes in its stragglers too. */
  SecondReadings plus(Run added) {
    SecondReadings all = replacing(added);
    for (Run own : runs) {
      if (added.isCorrection && !own.isCorrection && own.overlaps(added)) {
        all = all.replacing(own);
      }
    }
    return all;
  }

  private SecondReadings replacing(Run added) {
    List<Run> joined = new ArrayList<>();
    for (Run next :
        Stream.concat(without(added).runs.stream(), Stream.of(added))
            .sorted(Comparator.comparingLong(Run::fromMs))
            .toList()) {
      Run last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
      if (last != null
          && last.toMs == next.fromMs
          && last.lengthMs == next.lengthMs
          && last.isCorrection == next.isCorrection) {
        joined.set(joined.size() - 1, last.through(next));
      } else {
        joined.add(next);
      }
    }
    return new SecondReadings(List.copyOf(joined));
  }

  /**
   * Joins the nearest runs of one version of the job, while there are too many. The windows between
   * them are then owed a needless reading, which publishes no recount twice.
   *
   * @param versionOf gives a number for the version that holds at a time
   */
  SecondReadings shortened(LongUnaryOperator versionOf) {
    List<Run> left = new ArrayList<>(runs);
    while (left.size() > MOST_RUNS) {
      Optional<Integer> nearest =
          IntStream.range(1, left.size())
              .filter(
                  i ->
                      versionOf.applyAsLong(left.get(i - 1).toMs - 1)
                          == versionOf.applyAsLong(left.get(i).fromMs))
              .boxed()
              .min(Comparator.comparingLong(i -> left.get(i).fromMs - left.get(i - 1).toMs));
      if (nearest.isEmpty()) {
        break;
      }
      int second = nearest.get();
      Run later = left.remove(second);
      left.set(second - 1, left.get(second - 1).through(later));
    }
    return new SecondReadings(List.copyOf(left));
  }

  SecondReadings without(Run done) {
    return new SecondReadings(
        runs.stream()
            .flatMap(
                run -> Stream.of(run.part(0, done.fromMs), run.part(done.toMs, Long.MAX_VALUE)))
            .filter(run -> run.fromMs < run.toMs)
            .toList());
  }

  /** The rest of a run, from the first window of all that is ready. */
  Optional<Run> next(LongPredicate isReady) {
    return runs.stream()
        .flatMap(
            run ->
                LongStream.iterate(run.fromMs, ms -> ms < run.toMs, ms -> ms + run.lengthMs)
                    .filter(isReady)
                    .limit(1)
                    .mapToObj(ms -> run.part(ms, run.toMs)))
        .findFirst();
  }

  WireWriter write(WireWriter out) {
    return out.list(runs, Run::write);
  }

  static SecondReadings read(WireReader in) {
    return new SecondReadings(
        in.list(from -> new Run(from.number(), from.number(), from.number(), from.flag())));
  }
}
