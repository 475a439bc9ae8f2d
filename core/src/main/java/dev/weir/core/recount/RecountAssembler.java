package dev.weir.core.recount;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.QueryGroupShare;
import dev.weir.core.merge.QueryGroupShare.Residue;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.UnreadablePartialException;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Adds up one shard's recount from partials that are too many to hold, since each partition's
 * repeats every name. A query whose groups do not fit is added up again, a share of them at a time,
 * and a share that does not fit is split in turn.
 */
public final class RecountAssembler {

  /** Hands over the same partials each time, which do not overlap. */
  public interface Partials {

    /** False if they have turned out to leave a gap. */
    boolean forEach(Consumer<Partial> receiver);
  }

  /**
   * An answer that is not {@linkplain RecountResultBuilder#isWhole whole} was too large to hold. If
   * it is a plain query's, {@link #forEachShare} may still give it.
   */
  public record Recount(Result result, LargestEventsReport largest) {}

  /** A share that is still not whole has a name that no room would help. */
  private static final int MOST_SHARES = 4096;

  /** In the row and in its JSON, where a control character takes six. */
  private static final int BYTES_PER_NAME_CHARACTER = 8;

  private final CompiledJob compiled;
  private final long windowMs;
  private final int shard;
  private final int room;
  private final Partials partials;

  private long rowBytesLeft;
  private boolean hasGap;

  /** Shares are about equal, so once one has not fitted, none of its size is tried. */
  private int fewestShares;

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

  /** Empty if some partial has gone, or cannot be read, as one of another build may not. */
  public Optional<Recount> assemble() {
    Recount whole;
    try {
      whole = allAtOnce();
    } catch (UnreadablePartialException e) {
      return Optional.empty();
    }
    List<Result.Answer> answers = new ArrayList<>(whole.result().answers());
    for (int query = 0; query < answers.size(); query++) {
      Result.Answer answer = answers.get(query);
      if (answer.query().composition().isPresent() && !RecountResultBuilder.isWhole(answer)) {
        answers.set(query, joinedShares(query).orElse(answer));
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

  /**
   * Hands over exact answers that have each of a query's groups once, for as long as the receiver
   * wants more. It says whether that was all of them.
   */
  public boolean forEachShare(int query, Predicate<Result.Answer> receiver) {
    fewestShares = 1;
    return forEachShare(query, Residue.ALL, Residue.ALL, receiver);
  }

  private boolean forEachShare(
      int query, Residue wholes, Residue labels, Predicate<Result.Answer> receiver) {
    Outcome outcome =
        wholes.divisor() < fewestShares && labels.equals(Residue.ALL)
            ? Outcome.TOO_MANY_WHOLES
            : offer(query, new QueryGroupShare(query, wholes, labels), receiver);
    if (outcome == Outcome.TAKEN) {
      return true;
    } else if (outcome == Outcome.STOPPED || wholes.divisor() * labels.divisor() >= MOST_SHARES) {
      return false;
    } else if (outcome == Outcome.TOO_MANY_LABELS) {
      return labels.halves().stream().allMatch(half -> forEachShare(query, wholes, half, receiver));
    }
    fewestShares = Math.max(fewestShares, 2 * wholes.divisor());
    return wholes.halves().stream().allMatch(half -> forEachShare(query, half, labels, receiver));
  }

  private enum Outcome {
    TAKEN,
    STOPPED,
    TOO_MANY_WHOLES,
    TOO_MANY_LABELS
  }

  private Outcome offer(int query, QueryGroupShare share, Predicate<Result.Answer> receiver) {
    WindowSums sums = sums(Optional.of(share));
    Result.Answer answer = result(sums).answers().get(query);
    if (hasGap) {
      return Outcome.STOPPED;
    } else if (RecountResultBuilder.isWhole(answer)) {
      return receiver.test(answer) ? Outcome.TAKEN : Outcome.STOPPED;
    }
    return compiled.outputs().get(query).breakdown() && sums.isMostlyLabels()
        ? Outcome.TOO_MANY_LABELS
        : Outcome.TOO_MANY_WHOLES;
  }

  /** Whether some partial has gone, so that nothing which it gave is of use. */
  public boolean hasGap() {
    return hasGap;
  }

  /** A composer takes a pane whole. Empty if the rows together do not fit. */
  private Optional<Result.Answer> joinedShares(int query) {
    List<Result.Answer> parts = new ArrayList<>();
    long bytesBefore = rowBytesLeft;
    Predicate<Result.Answer> keep =
        part -> {
          parts.add(part);
          rowBytesLeft -= part.rows().stream().mapToLong(RecountAssembler::bytesOf).sum();
          return rowBytesLeft >= 0;
        };
    if (!forEachShare(query, keep)) {
      rowBytesLeft = bytesBefore;
      return Optional.empty();
    }
    Result.Answer any = parts.get(0);
    return Optional.of(
        new Result.Answer(
            any.query(),
            parts.stream().flatMap(part -> part.rows().stream()).toList(),
            any.unlisted(),
            any.reasons(),
            parts.stream().flatMap(part -> part.absentParts().stream()).distinct().toList()));
  }

  private static long bytesOf(Result.Row row) {
    long characters = row.group().stream().filter(Objects::nonNull).mapToLong(String::length).sum();
    long ofSketches =
        row.measures().stream()
            .map(Bound::sketch)
            .filter(Objects::nonNull)
            .mapToLong(sketch -> sketch.bytes().length)
            .sum();
    return ofSketches
        + WindowRoom.bytesOfRow(row.measures().size())
        + BYTES_PER_NAME_CHARACTER * characters;
  }

  private WindowSums sums(Optional<QueryGroupShare> share) {
    return WindowSums.ofExact(
        compiled, room, share, receiver -> hasGap |= !partials.forEach(receiver));
  }

  private Result result(WindowSums sums) {
    return RecountResultBuilder.result(compiled, windowMs, shard, sums);
  }
}
