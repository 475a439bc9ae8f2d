package dev.weir.core.compose;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Query;
import dev.weir.core.merge.InputCounts;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What one shard's merger hands to the composer for one pane.
 *
 * @param result with the answers to the composed queries alone
 * @param recounted whether it is a recount, or stands in for one
 * @param obstacle why it cannot be recounted, for {@linkplain #obstacleTo some} of those
 */
public record PaneResult(Result result, boolean recounted, Optional<UnrecountableReason> obstacle) {

  private static final int VERSION = 1;

  // Each is written as its place in its list.
  private static final List<Result.Reason> REASONS =
      List.of(
          Result.Reason.ACCURACY,
          Result.Reason.MISSING_INPUT,
          Result.Reason.INVALID_INPUT,
          Result.Reason.TOO_MANY_GROUPS,
          Result.Reason.UNCONFIRMED_SCHEMA);

  public static PaneResult of(Result result) {
    return new PaneResult(composedPart(result), false, obstacleIn(result));
  }

  public static PaneResult ofRecount(Result result) {
    return new PaneResult(composedPart(result), true, obstacleIn(result));
  }

  /** Composers have taken the short pane before this one, so what holds both is not exact. */
  private static Optional<UnrecountableReason> obstacleIn(Result result) {
    return Optional.of(UnrecountableReason.AFTER_STRAGGLERS)
        .filter(any -> result.stragglers().before() > 0);
  }

  /** Stands for a pane of which nothing is known, not even how many events it had. */
  public static PaneResult lost(long paneMs, int shard) {
    return of(new Result(paneMs, shard, 0, 0, 0, OptionalLong.empty(), 0, 0, List.of()));
  }

  public static PaneResult unrecountable(long paneMs, int shard, UnrecountableReason why) {
    return new PaneResult(lost(paneMs, shard).result, true, Optional.of(why));
  }

  /** A recount that answers only the queries which an obstacle in one source has spared. */
  public static PaneResult ofRecountInPart(Result spared, UnrecountableReason why) {
    Result composed = composedPart(spared);
    return composed.answers().isEmpty() || obstacleIn(spared).isPresent()
        ? unrecountable(spared.windowMs(), spared.shard(), why)
        : new PaneResult(composed, true, Optional.of(why));
  }

  Optional<UnrecountableReason> obstacleTo(String query) {
    return obstacle.filter(
        why -> why == UnrecountableReason.AFTER_STRAGGLERS || answerTo(query).isEmpty());
  }

  private static Result composedPart(Result result) {
    return result.withAnswers(
        result.answers().stream().filter(a -> a.query().composition().isPresent()).toList());
  }

  PaneResult withoutRows() {
    List<Result.Answer> bare =
        result.answers().stream()
            .map(a -> new Result.Answer(a.query(), List.of(), a.unlisted(), a.reasons()))
            .toList();
    return new PaneResult(result.withAnswers(bare), recounted, obstacle);
  }

  /** Empty if the pane is lost. */
  Optional<Result.Answer> answerTo(String query) {
    return result.answers().stream().filter(a -> a.query().name().equals(query)).findFirst();
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION);
    out.number(result.windowMs()).number(result.shard()).number(result.events());
    out.number(result.eventsDecoded()).number(result.eventsUnopened());
    out.number(result.eventsMissing().orElse(-1)).number(result.eventsUnread());
    result.invalid().write(out).list(result.answers(), PaneResult::write);
    result.edges().write(out);
    out.flag(recounted).text(obstacle.map(Enum::name).orElse(null));
    return (result.bySource().isEmpty() ? out : out.list(result.bySource(), InputCounts::write))
        .seal();
  }

  private static void write(Result.Answer answer, WireWriter out) {
    PaneRowsCodec.write(answer.rows(), out.text(answer.query().name()));
    out.number(answer.unlisted().size());
    answer
        .unlisted()
        .forEach(
            (name, most) ->
                out.text(name).real(most.together()).real(most.each()).real(most.likely()));
    out.number(bitsOf(answer.reasons()));
    PaneRowsCodec.write(answer.absentParts(), out);
  }

  static int bitsOf(Set<Result.Reason> reasons) {
    int bits = 0;
    for (Result.Reason reason : reasons) {
      bits |= 1 << REASONS.indexOf(reason);
    }
    return bits;
  }

  /** Empty if the bytes are damaged, or are not a pane of this job. */
  public static Optional<PaneResult> parse(CompiledJob compiled, byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(compiled, in) : null);
  }

  private static PaneResult read(CompiledJob compiled, WireReader in) {
    Result result =
        new Result(
            in.number(),
            in.integer(),
            in.number(),
            in.number(),
            in.number(),
            knownUnlessNegative(in.number()),
            in.number(),
            InvalidEvents.read(in),
            in.list(from -> readAnswer(compiled, from)),
            WindowEdges.read(in),
            Stragglers.NONE,
            List.of());
    boolean recounted = in.flag();
    var obstacle = Optional.ofNullable(in.text()).map(UnrecountableReason::valueOf);
    List<InputCounts> bySource =
        in.remaining() > Integer.BYTES ? in.list(InputCounts::read) : List.of();
    return in.last(new PaneResult(result.withSources(bySource), recounted, obstacle));
  }

  private static OptionalLong knownUnlessNegative(long count) {
    return count < 0 ? OptionalLong.empty() : OptionalLong.of(count);
  }

  private static Result.Answer readAnswer(CompiledJob compiled, WireReader in) {
    String name = in.text();
    Query query =
        compiled.outputs().stream()
            .map(CompiledJob.Output::query)
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow();
    List<Result.Row> rows = PaneRowsCodec.read(in);
    Map<String, Result.Unlisted> unlisted = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      unlisted.put(in.text(), new Result.Unlisted(in.real(), in.real(), in.real()));
    }
    return new Result.Answer(
        query, rows, unlisted, reasonsIn(in.integer()), PaneRowsCodec.read(in));
  }

  static Set<Result.Reason> reasonsIn(int bits) {
    Set<Result.Reason> reasons = EnumSet.copyOf(REASONS);
    reasons.removeIf(reason -> (bits & 1 << REASONS.indexOf(reason)) == 0);
    return reasons;
  }
}
