package dev.weir.core.recount;

import static java.util.stream.Collectors.joining;

import dev.weir.core.job.SetupException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** All that a bill may lack, and the one rule for whether it may be printed nevertheless. */
public final class BillShortfalls {

  private final List<ExactTotals> parts;
  private final List<Shortfall> shortfalls = new ArrayList<>();
  private final InvalidEventOwners owners = new InvalidEventOwners();
  private final SourceShares bySource = new SourceShares();
  private final long events;

  /** The events that pass the query's WHERE, of which the late ones are a share. */
  private long selected;

  public BillShortfalls(List<ExactTotals> parts) {
    this.parts = parts;
    events = sum(ExactTotals::events);
    long invalid = sum(ExactTotals::invalid);
    parts.forEach(part -> owners.absorb(part.invalidOwners()));
    parts.forEach(part -> bySource.absorb(part.bySource()));
    if (invalid > 0) {
      shortfalls.add(
          new Shortfall(
              ShortfallCause.INVALID_INPUT,
              invalid,
              "%d of the %d events are invalid, and add nothing to sums.%s The dead letters say why."
                  .formatted(invalid, events, owners.mostAffected())));
    }
    selected = sum(part -> part.events(EventTiming.COUNTED));
    if (selected == 0) {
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
    parts.forEach(part -> shortfalls.addAll(part.shortfalls()));
  }

  private long sum(ToLongFunction<ExactTotals> count) {
    return parts.stream().mapToLong(count).sum();
  }

  private void noteLate(EventTiming timing, String why) {
    long late = sum(part -> part.events(timing));
    if (late > 0) {
      selected += late;
      shortfalls.add(
          new Shortfall(
              ShortfallCause.LATE_INPUT,
              late,
              "%d events are left out. They %s".formatted(late, why)));
    }
  }

  /** Events that the query does not select hide no shortfall among those that it does. */
  private double shareOf(Shortfall shortfall) {
    return switch (shortfall.cause()) {
      case LATE_INPUT -> shortfall.shareOf(selected);
      case INVALID_INPUT ->
          Math.max(
              shortfall.shareOf(events),
              owners.selected() / Math.max(1.0, (double) (validSelected() + owners.selected())));
      default -> shortfall.shareOf(events);
    };
  }

  /** Of any time, since an invalid event's time is not known. */
  private long validSelected() {
    return Stream.of(EventTiming.values())
        .mapToLong(timing -> sum(part -> part.events(timing)))
        .sum();
  }

  public List<Shortfall> all() {
    return List.copyOf(shortfalls);
  }

  private List<Shortfall> open(Collection<ShortfallCause> accepted) {
    return shortfalls.stream().filter(each -> !accepted.contains(each.cause())).toList();
  }

  private boolean isBeyond(double tolerance, List<Shortfall> open) {
    return open.stream().mapToDouble(this::shareOf).sum() > tolerance;
  }

  private Optional<String> sourceBeyond(double tolerance, List<Shortfall> open) {
    return bySource.beyond(tolerance, open);
  }

  /**
   * Whether the verdict depends on which sources some events were of, and the parts may overstate
   * that.
   */
  public boolean needsSources(double tolerance, Collection<ShortfallCause> accepted) {
    List<Shortfall> open = open(accepted);
    return (parts.stream().anyMatch(ExactTotals::guessesSources)
            || !open.stream().allMatch(each -> each.doubt().knowsSources()))
        && !isBeyond(tolerance, open)
        && sourceBeyond(tolerance, open).isPresent();
  }

  /** Whether it would be refused only for late events, some of which it did not read itself. */
  public boolean needsLateTimes(double tolerance, Collection<ShortfallCause> accepted) {
    List<Shortfall> open = open(accepted);
    var others = open.stream().filter(each -> each.cause() != ShortfallCause.LATE_INPUT).toList();
    return parts.stream()
            .anyMatch(part -> part.guessesSources() && part.events(EventTiming.LATE) > 0)
        && isBeyond(tolerance, open)
        && !isBeyond(tolerance, others);
  }

  /**
   * Throws a {@link SetupException} if those that are not accepted add up to more than a share of
   * the events, or of those of the sources on which some sum rests.
   */
  public void requireWithin(double tolerance, Collection<ShortfallCause> accepted) {
    List<Shortfall> open = open(accepted);
    boolean isBeyond = isBeyond(tolerance, open);
    Optional<String> ofSource = isBeyond ? Optional.empty() : sourceBeyond(tolerance, open);
    if (isBeyond || ofSource.isPresent()) {
      throw new SetupException(
          ("There is no bill, since it may be off by more than the job's tolerance of %s%%. %s"
                  + " To print it as it is, give --accept %s.")
              .formatted(
                  BigDecimal.valueOf(tolerance)
                      .movePointRight(2)
                      .stripTrailingZeros()
                      .toPlainString(),
                  Stream.concat(open.stream().map(Shortfall::explanation), ofSource.stream())
                      .collect(joining(" ")),
                  open.stream().map(each -> each.cause().code()).distinct().collect(joining(","))));
    }
  }
}
