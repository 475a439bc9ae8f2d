package dev.weir.core.recount;

import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.PastStratumRates;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Partial;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A job as recounts run it: by the mergers' own code, but with no breakdown ever sampled. */
public final class RecountResultBuilder {

  /** About what a stock producer can send, and what a row must stay under to be passed on. */
  public static final int LONGEST_NAME_BYTES = 1_000_000;

  private RecountResultBuilder() {}

  /**
   * Compiles some queries over a job's input, with a sum for every value of a breakdown, and long
   * names kept.
   */
  public static CompiledJob compiled(Job job, List<Query> queries) {
    return new CompiledJob(
        job.with(queries, Integer.MAX_VALUE), LONGEST_NAME_BYTES, LONGEST_NAME_BYTES);
  }

  /**
   * Adds up one shard's partials, which the caller knows to leave no gap and not to overlap.
   *
   * @param room how many strata it may hold
   */
  public static Result result(
      CompiledJob compiled, long windowMs, int shard, List<Partial> partials, int room) {
    var sums = new WindowSums(compiled, partials, List.of(), PastStratumRates.NONE, room);
    return result(compiled, windowMs, shard, sums);
  }

  /** Turns one shard's sums into a result. */
  static Result result(CompiledJob compiled, long windowMs, int shard, WindowSums sums) {
    return ResultBuilder.recount(compiled, windowMs, shard, sums);
  }

  /** Whether reading its events again could change nothing. A sketch may be off target. */
  public static boolean isExact(Result.Answer answer) {
    return lacksNothing(answer, row -> false);
  }

  /**
   * For an answer that has every event: false if a group or a name did not fit. A value past 2^53
   * is as exact as it can be, though its bound allows for rounding.
   */
  public static boolean isWhole(Result.Answer answer) {
    return lacksNothing(
        answer,
        row ->
            answer.rows().get(row).measures().stream()
                .allMatch(bound -> SketchBounds.isSettled(bound) || bound.isWithinRounding()));
  }

  private static boolean lacksNothing(Result.Answer answer, IntPredicate isOnlyRounded) {
    List<Result.Row> rows = answer.rows();
    boolean isSketched =
        !rows.isEmpty()
            && (answer.query().hasSketches() || basisOf(rows, 0) == Result.Basis.SKETCHED);
    return answer.reasons().stream()
            .allMatch(
                reason ->
                    reason == Result.Reason.INVALID_INPUT
                        || (isSketched && reason == Result.Reason.ACCURACY))
        && IntStream.range(0, rows.size())
            .allMatch(row -> basisOf(rows, row).isSettled() || isOnlyRounded.test(row))
        && answer.unlisted().values().stream().allMatch(most -> most.together() == 0);
  }

  private static Result.Basis basisOf(List<Result.Row> rows, int row) {
    return rows instanceof ResultRows columns ? columns.flags(row).basis() : rows.get(row).basis();
  }
}
