package dev.weir.core.sample;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.Validity;

/** What the event in hand counts as by each of a job's {@link Validity} rules. */
final class EventViews {
  private final Validity validity;
  private final Event event;
  private final Event[] byRule;
  private boolean isValidForAll;

  /** The event is the one that every decode fills. */
  EventViews(Validity validity, Event event) {
    this.validity = validity;
    this.event = event;
    byRule = new Event[validity.loosestRule() + 1];
  }

  /** Judges the event. {@code key} is as for {@link Validity#countedAs}. */
  void judge(boolean validForAll, Event key) {
    isValidForAll = validForAll;
    for (int rule = 0; !validForAll && rule < byRule.length; rule++) {
      byRule[rule] = validity.countedAs(rule, event, key);
    }
  }

  /** Null if it counts for nothing. */
  Event by(int rule) {
    return isValidForAll ? event : byRule[rule];
  }

  /** Null if it adds nothing to a term, whatever that term's residual. */
  Event in(CompiledJob.Term term) {
    Event view = by(term.rule());
    return isValidForAll || view == null || term.ofKey().test(view) ? view : null;
  }
}
