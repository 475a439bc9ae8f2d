package dev.weir.core.recount;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.QueryGroupShare;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Adds up one shard's recount from partials that are too many to hold, since each partition's
 * repeats every name. A query whose groups do not fit is added up again, a share of them at a time.
 */
public final class RecountAssembler {

  /** Hands over the same partials each time, which do not overlap. */
  public interface Partials {

    /** False if they have turned out to leave a gap. */
    boolean forEach(Consumer<Partial> receiver);
  }

  /** Answers that are not {@linkplain RecountResultBuilder#isExact exact} were too large. */
  public record Recount(Result result, LargestEventsReport largest) {}

  private static final int[] SHARES_TRIED = {1, 4, 16};

  /** In the row and in its JSON, where a control character takes six. */
  private static final int BYTES_PER_NAME_CHARACTER = 8;

  private final CompiledJob compiled;
  private final long windowMs;
  private final int shard;
  private final int room;
  private final Partials partials;

  private long rowBytesLeft;
  private boolean hasGap;

  /**
   * For one use. It holds no more than {@code room} strata at a time, and as much again in rows.
   */
  public RecountAssembler(
      CompiledJob compiled, long windowMs, int shard, int room, Partials partials) {
    this.compiled = compiled;
    this.windowMs = windowMs;
    this.shard = shard;
    this.room = room;
    this.partials = partials;
    rowBytesLeft = (long) WindowRoom.BYTES_PER_UNIT * room;
  }

  /** Empty if some partial has gone. */
  public Optional<Recount> assemble() {
    Recount whole = allAtOnce();
    List<Result.Answer> answers = new ArrayList<>(whole.result().answers());
    for (int query = 0; query < answers.size(); query++) {
      for (int shares : SHARES_TRIED) {
        if (!hasGap && !RecountResultBuilder.isExact(answers.get(query))) {
          answers.set(query, inShares(query, shares).orElse(answers.get(query)));
        }
      }
    }
    return hasGap
        ? Optional.empty()
        : Optional.of(new Recount(whole.result().withAnswers(answers), whole.largest()));
  }

  private Recount allAtOnce() {
    WindowSums sums = sums(Optional.empty());
    return new Recount(result(sums), LargestEventsReport.of(compiled, sums));
  }

  /** Empty if a share does not fit, or all the rows together do not. */
  private Optional<Result.Answer> inShares(int query, int shares) {
    List<Result.Row> rows = new ArrayList<>();
    List<Result.Row> absentParts = new ArrayList<>();
    long left = rowBytesLeft;
    Result.Answer last = null;
    for (int share = 0; share < shares; share++) {
      last =
          result(sums(Optional.of(new QueryGroupShare(query, share, shares)))).answers().get(query);
      left -= last.rows().stream().mapToLong(RecountAssembler::bytesOf).sum();
      if (left < 0 || !RecountResultBuilder.isExact(last)) {
        return Optional.empty();
      }
      rows.addAll(last.rows());
      absentParts.addAll(last.absentParts());
    }
    rowBytesLeft = left;
    return Optional.of(
        new Result.Answer(last.query(), rows, last.unlisted(), last.reasons(), absentParts));
  }

  private static long bytesOf(Result.Row row) {
    long characters = row.group().stream().filter(Objects::nonNull).mapToLong(String::length).sum();
    return WindowRoom.bytesOfRow(row.measures().size()) + BYTES_PER_NAME_CHARACTER * characters;
  }

  private WindowSums sums(Optional<QueryGroupShare> share) {
    return WindowSums.ofExact(
        compiled, room, share, receiver -> hasGap |= !partials.forEach(receiver));
  }

  private Result result(WindowSums sums) {
    return RecountResultBuilder.result(compiled, windowMs, shard, sums);
  }
}
