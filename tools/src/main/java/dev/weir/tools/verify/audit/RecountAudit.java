package dev.weir.tools.verify.audit;

import dev.weir.core.job.Job;
import dev.weir.tools.verify.audit.ParsedResultRecord.Closing;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.QueryTruth;
import dev.weir.tools.verify.truth.WindowRange;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The contract's statements about recounts: each is exact, none is repeated, and none is lost. */
final class RecountAudit {

  private final Job job;
  private final OptionalInt shards;
  private final PublishedWindows results;
  private final PublishedWindows recounts;
  private final Map<String, QueryTruth.FirstWindow> firstWindows;

  RecountAudit(
      Job job,
      OptionalInt shards,
      PublishedWindows results,
      PublishedWindows recounts,
      Map<String, QueryTruth.FirstWindow> firstWindows) {
    this.job = job;
    this.shards = shards;
    this.results = results;
    this.recounts = recounts;
    this.firstWindows = firstWindows;
  }

  /** How many windows of a span are due a recount and have none. */
  long awaited(WindowRange span) {
    return Arrays.stream(span.windows(job.windowLengthMs())).filter(this::isAwaited).count();
  }

  private boolean isAwaited(long startMs) {
    return firstAwaited(startMs).isPresent();
  }

  /** Plain queries are recounted together, so if one is due a recount they all are. */
  private Optional<PublishedWindow> firstAwaited(long startMs) {
    return results.of(startMs).stream()
        .filter(result -> !result.query().isDeferred() && result.isComplete() && isDue(result))
        .filter(
            result ->
                result.query().composition().isEmpty()
                    ? results.isComplete(startMs) && !recounts.isComplete(startMs)
                    : !recounts.ending(result.query(), result.endMs()).isComplete())
        .findFirst();
  }

  private boolean isDue(PublishedWindow result) {
    boolean degraded = result.closings().stream().anyMatch(each -> each.heading().degraded());
    return switch (job.recounts()) {
      case ALL -> !isExact(result);
      case DEGRADED -> !isExact(result) && degraded;
      case OFF -> false;
    };
  }

  private static boolean isExact(PublishedWindow answer) {
    return answer.shards().stream().allMatch(shard -> isExact(shard, PublishedBound::isExact));
  }

  private static boolean isExact(PublishedWindow.Shard shard, Predicate<PublishedBound> isExact) {
    return shard.rows.stream()
            .filter(row -> row.basis() != Basis.SKETCHED)
            .flatMap(row -> row.measures().stream())
            .allMatch(isExact)
        && shard.rows.stream().noneMatch(ParsedResultRecord.Row::uncertain)
        && shard.closings.stream()
            .allMatch(
                each ->
                    !each.missesInput()
                        && each.unlisted().values().stream().allMatch(PublishedBound::isExact));
  }

  /**
   * Judges the recounts of a span.
   *
   * @param demandedFromMs if present, every recount that is due must be there, and only a window
   *     before this may be unrecountable although the census has its input
   */
  AuditReport.Recounts check(
      InputCensus census, WindowRange span, OptionalLong demandedFromMs, BreachTally breaches) {
    recounts.malformed().forEach(problem -> breaches.add(ContractBreachKind.MALFORMED, problem));
    int exact = 0;
    Map<String, Integer> unrecountable = new TreeMap<>();
    for (long start : span.windows(job.windowLengthMs())) {
      if (demandedFromMs.isPresent() && isAwaited(start)) {
        breaches.add(
            ContractBreachKind.LOST_RECOUNT, firstAwaited(start).orElseThrow().at("none has come"));
      }
      if (!recounts.has(start)) {
        continue;
      }
      List<PublishedWindow> written = written(start);
      written.forEach(recount -> check(recount, census, breaches));
      Optional<String> cause = causeOf(written);
      cause.ifPresent(why -> unrecountable.merge(why, 1, Integer::sum));
      exact += cause.isEmpty() ? 1 : 0;
      if (cause.isPresent()
          && start >= demandedFromMs.orElse(Long.MAX_VALUE)
          && !isPlausible(cause.get(), start, census)
          && !openedBefore(span, written, census)) {
        String claim = "it says " + cause.get() + ", but the log has its input";
        breaches.add(ContractBreachKind.LOST_RECOUNT, written.get(0).at(claim));
      }
    }
    return new AuditReport.Recounts(exact, awaited(span), unrecountable);
  }

  /** The recounts that close with a pane, counting every plain query's if any has one. */
  private List<PublishedWindow> written(long startMs) {
    List<PublishedWindow> all = recounts.of(startMs);
    boolean anyPlain =
        all.stream().anyMatch(each -> each.isPublished() && each.query().isOfMergers());
    return all.stream()
        .filter(each -> each.query().isOfMergers() ? anyPlain : each.isPublished())
        .toList();
  }

  private static Optional<String> causeOf(List<PublishedWindow> answers) {
    return answers.stream()
        .flatMap(answer -> answer.closings().stream())
        .flatMap(closing -> closing.unrecountable().stream())
        .findFirst();
  }

  /** A window that was open when its query began has panes that were never decided on. */
  private boolean openedBefore(
      WindowRange span, List<PublishedWindow> written, InputCensus census) {
    return written.stream()
        .filter(each -> causeOf(List.of(each)).isPresent())
        .allMatch(
            each ->
                new QueryTruth(job, each.query(), census).arrivals(each.endMs()).fromMs()
                        < span.fromMs()
                    && results.ending(each.query(), each.endMs()).closings().stream()
                        .anyMatch(closing -> closing.eventsMissing().isEmpty()));
  }

  /** A reader may have seen input that the log has since lost without a trace. */
  private boolean isPlausible(String cause, long startMs, InputCensus census) {
    boolean resultLostInput =
        results.of(startMs).stream()
            .flatMap(answer -> answer.closings().stream())
            .anyMatch(closing -> closing.eventsMissing().isEmpty());
    return cause.equals("too_large")
        || !written(startMs).stream()
            .allMatch(each -> new QueryTruth(job, each.query(), census).isIntact(each.endMs()))
        || (cause.equals("input_lost") && resultLostInput);
  }

  /** The checks of a result apply, and whatever they find makes the recount wrong. */
  private void check(PublishedWindow recount, InputCensus census, BreachTally breaches) {
    BreachTally found = new BreachTally();
    WindowRecordChecks checks = new WindowRecordChecks(recount, found);
    checks.checkShape(shards);
    checks.checkFlags();
    checks.checkAtomic();
    for (PublishedWindow.Shard shard : recount.shards()) {
      boolean gaveUp = shard.closings.stream().anyMatch(c -> c.unrecountable().isPresent());
      boolean promisesNothing =
          shard.rows.isEmpty() && shard.closings.stream().allMatch(Closing::missesInput);
      if (gaveUp ? !promisesNothing : !isExact(shard, PublishedBound::isExactButForRounding)) {
        found.add(
            ContractBreachKind.WRONG_RECOUNT,
            recount.at("shard " + shard.number + " is not exact"));
      }
    }
    QueryTruth truth = new QueryTruth(job, recount.query(), census);
    long endMs = recount.endMs();
    if (truth.isIntact(endMs) && causeOf(List.of(recount)).isEmpty()) {
      EstimateAndBoundChecks.ofRecount(recount, found).check(truth.answer(endMs), true);
      checks.checkCounts(truth.counts(endMs));
      if (recount.query().isInEventTime()) {
        checks.checkUnplaced(truth.unplaced(truth.reportedBy(endMs, firstWindows), firstWindows));
      }
    }
    for (AuditReport.Violation violation : found.violations()) {
      boolean repeated = violation.breach() == ContractBreachKind.REPEATED_RESULT;
      breaches.add(
          repeated ? ContractBreachKind.REPEATED_RECOUNT : ContractBreachKind.WRONG_RECOUNT,
          violation.breach() + " " + violation.examples().get(0));
    }
  }
}
