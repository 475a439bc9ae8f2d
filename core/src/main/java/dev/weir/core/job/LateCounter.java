package dev.weir.core.job;

import java.util.Set;

/**
 * A hidden query that counts, in every pane, the events that came too late for some of a job's
 * queries, past or present. Totals and bills need it because a query's own count stops when the
 * query is changed, leaves out events that a table no longer joins, and is published only when its
 * next window closes. See journal/decisions/late-counters.md.
 *
 * @param query by the log's clock, with one window for each pane and a count for each {@link
 *     LateAge}
 * @param latenessMs that by which it judges events
 * @param namesGroups whether it has the groups of the queries that it serves, and else it has none
 * @param serves those queries
 */
public record LateCounter(Query query, long latenessMs, boolean namesGroups, Set<Served> serves) {
  /** A query's name in a job file cannot have a colon. */
  static final String PREFIX = "late:";

  /** One version of a query. */
  public record Served(String query, int jobVersion) {}

  /** Whether a query of this name is a counter. */
  public static boolean isName(String query) {
    return query.startsWith(PREFIX);
  }

  /** Whether a field that it reads in its own version allowed more values in an earlier one. */
  public boolean narrowsAField(Job own, Job earlier) {
    return new Validity(own.asRun())
        .membersReadBy(query).stream()
            .anyMatch(
                field ->
                    earlier.members().stream()
                        .filter(was -> was.name().equals(field.name()))
                        .anyMatch(
                            was ->
                                !LateCounterPlan.allowsAllOf(field, was)
                                    || (was.reading().rounds() && !field.reading().rounds())));
  }

  /** Whether a query has totals that late events can make short. */
  public static boolean isNeededBy(Job job, Query query) {
    return query.isInEventTime()
        && !query.isSelective()
        && !ResultSchedule.of(job, query).overlaps();
  }
}
