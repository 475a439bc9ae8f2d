package dev.weir.core.recount;

import static java.util.stream.Collectors.joining;

import dev.weir.core.job.SetupException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** All that a bill may lack, in words. {@link LackingEvents} judges whether it may be printed. */
public final class BillShortfalls {

  private final List<ExactTotals> parts;
  private final String answer;
  private final List<Shortfall> shortfalls = new ArrayList<>();
  private final GroupShares byGroup = new GroupShares();
  private final SourceShares bySource = new SourceShares();
  private final long records;

  /** The events that were found to be late, or to have no usable time. */
  private long late;

  public BillShortfalls(List<ExactTotals> parts) {
    this(parts, "bill", "The dead letters say why.");
  }

  private BillShortfalls(List<ExactTotals> parts, String answer, String whyInvalid) {
    this.answer = answer;
    this.parts = parts;
    records = sum(ExactTotals::events);
    long events = records + sum(part -> part.furtherItems() - part.events(EventTiming.ELSEWHERE));
    long invalid = sum(ExactTotals::invalid);
    parts.forEach(part -> byGroup.absorb(part.byGroup(), UnaryOperator.identity()));
    parts.forEach(part -> bySource.absorb(part.bySource()));
    if (invalid > 0) {
      shortfalls.add(
          new Shortfall(
              ShortfallCause.INVALID_INPUT,
              invalid,
              "%d of the %d events are invalid, and add nothing to sums.%s %s"
                  .formatted(invalid, events, byGroup.mostInvalid(), whyInvalid)));
    }
    if (sum(part -> part.events(EventTiming.COUNTED)) == 0) {
      // The source lags, so the range's own events may be yet to come.
      noteLate(
          EventTiming.LATE_FOR_EARLIER,
          "came in this time but were late, and none was on time. Raise the job's lateness.");
    }
    noteLate(
        EventTiming.LATE,
        "belong to this time but came too late. To count such events, raise the job's lateness.");
    noteLate(
        EventTiming.IN_SECONDS,
        "came in this time but were late, with a time near 1970. If it is in seconds, give the field 'unit: s'.");
    noteLate(
        EventTiming.FAR_BEHIND,
        "came in this time over 15 minutes late. Check their producer's clock and the field's zone.");
    noteLate(
        EventTiming.AHEAD,
        "have a time beyond the job's earliness. Check their producer's clock and the field's unit and zone.");
    noteLate(EventTiming.NO_TIME, "came in this time with no time of their own.");
    for (Shortfall each : parts.stream().flatMap(part -> part.shortfalls().stream()).toList()) {
      // Several parts may meet the same obstacle.
      if (each.events() != Shortfall.UNKNOWN || !shortfalls.contains(each)) {
        shortfalls.add(each);
      }
    }
  }

  /** Those of an answer that no node has read. */
  public static BillShortfalls ofQuery(ExactTotals read) {
    return new BillShortfalls(List.of(read), "answer", "'weir check --bootstrap' may say why.");
  }

  /** The events that may have been late, and that nobody has read. */
  private static long unseenIn(ExactTotals part) {
    return part.shortfalls().stream()
        .filter(each -> each.cause() == ShortfallCause.LATE_INPUT)
        .mapToLong(each -> Math.max(0, each.events()))
        .sum();
  }

  private long sum(ToLongFunction<ExactTotals> count) {
    return parts.stream().mapToLong(count).sum();
  }

  private void noteLate(EventTiming timing, String why) {
    long events = sum(part -> part.events(timing));
    if (events > 0) {
      late += events;

      // Results say only roughly when their late events were, so they count some of other times.
      boolean isLimit =
          parts.stream().anyMatch(part -> part.isFromResults() && part.events(timing) > 0);
      shortfalls.add(
          new Shortfall(
              ShortfallCause.LATE_INPUT,
              events,
              "%s%d events are left out. They %s".formatted(isLimit ? "Up to " : "", events, why)));
    }
  }

  public List<Shortfall> all() {
    return List.copyOf(shortfalls);
  }

  private List<Shortfall> open(Collection<ShortfallCause> accepted) {
    return shortfalls.stream().filter(each -> !accepted.contains(each.cause())).toList();
  }

  private boolean isBeyond(double tolerance, Collection<ShortfallCause> accepted) {
    List<Shortfall> open = open(accepted);
    var counted = EnumSet.of(ShortfallCause.INVALID_INPUT, ShortfallCause.LATE_INPUT);
    long inDoubt =
        open.stream()
            .filter(each -> !counted.contains(each.cause()))
            .mapToLong(Shortfall::events)
            .sum();
    return open.stream().anyMatch(each -> each.events() == Shortfall.UNKNOWN)
        || new LackingEvents(
                sum(part -> part.events(EventTiming.COUNTED)),
                sum(part -> part.ownInvalid(tolerance)),
                late)
            .plusLate(unseen(accepted))
            .accepting(accepted)
            .plusDoubt(inDoubt, records)
            .exceed(tolerance);
  }

  /** Empty if they are within the tolerance, and otherwise perhaps a sentence on whose they are. */
  private Optional<String> excess(double tolerance, Collection<ShortfallCause> accepted) {
    long unseen = unseen(accepted);
    return isBeyond(tolerance, accepted)
        ? Optional.of("")
        : bySource
            .beyond(tolerance, accepted, open(accepted), unseen)
            .or(() -> byGroup.beyond(tolerance, accepted, parts, unseen))
            .map(" "::concat);
  }

  private long unseen(Collection<ShortfallCause> accepted) {
    return accepted.contains(ShortfallCause.LATE_INPUT) ? 0 : sum(BillShortfalls::unseenIn);
  }

  /** Whether it has late or invalid events that are not accepted, and that only results told of. */
  public boolean restsOnCounts(Collection<ShortfallCause> accepted) {
    return parts.stream()
        .filter(ExactTotals::isFromResults)
        .anyMatch(
            part ->
                (part.invalid() > 0 && !accepted.contains(ShortfallCause.INVALID_INPUT))
                    || (part.events(EventTiming.LATE) + unseenIn(part) > 0
                        && !accepted.contains(ShortfallCause.LATE_INPUT)));
  }

  /** Whether it would be refused for counts from results, which may overstate what it lacks. */
  public boolean needsInput(double tolerance, Collection<ShortfallCause> accepted) {
    List<Shortfall> open = open(accepted);
    return (restsOnCounts(accepted) || !open.stream().allMatch(each -> each.doubt().knowsSources()))
        && excess(tolerance, accepted).isPresent();
  }

  /** Throws a {@link SetupException} if those that are not accepted are past the tolerance. */
  public void requireWithin(double tolerance, Collection<ShortfallCause> accepted) {
    List<Shortfall> open = open(accepted);
    Optional<String> excess = excess(tolerance, accepted);
    if (excess.isPresent()) {
      throw new SetupException(
          ("There is no %s, since it may be off by more than the job's tolerance of %s. %s%s"
                  + " To print it as it is, give --accept %s.")
              .formatted(
                  answer,
                  BigDecimal.valueOf(tolerance)
                          .movePointRight(2)
                          .stripTrailingZeros()
                          .toPlainString()
                      + "%",
                  open.stream().map(Shortfall::inRefusal).collect(joining(" ")),
                  excess.get(),
                  open.stream().map(each -> each.cause().code()).distinct().collect(joining(","))));
    }
  }

  /** The same for a sample, which has too few of a group's or a source's events to judge those. */
  public void requireSampleWithin(double tolerance, Collection<ShortfallCause> accepted) {
    if (isBeyond(tolerance, accepted)) {
      requireWithin(tolerance, accepted);
    }
  }
}
