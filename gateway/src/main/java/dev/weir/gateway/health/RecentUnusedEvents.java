package dev.weir.gateway.health;

import static dev.weir.gateway.health.TroubleFigureFormatter.percent;
import static dev.weir.gateway.health.TroubleFigureFormatter.whole;

import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.gateway.totals.UnusedEvents;
import java.util.Optional;

/**
 * The events that one query could not use in its latest windows.
 *
 * @param leastAgeMs no late one came sooner than this after its own time, as far as is known
 */
public record RecentUnusedEvents(UnusedEvents counts, long leastAgeMs) {

  /** The latest windows are those that closed within this time of the last. */
  static final long SPAN_MS = 60_000;

  private static final long DAY_MS = 86_400_000;
  private static final long LONGEST_STALL_MS = 600_000;

  public static RecentUnusedEvents of(ShardWindowRecord window) {
    long ageMs = window.lateToMs() == 0 ? 0 : window.endMs() - window.lateToMs();
    return new RecentUnusedEvents(
        UnusedEvents.of(window), window.eventsLate() > 0 ? ageMs : Long.MAX_VALUE);
  }

  public RecentUnusedEvents plus(RecentUnusedEvents more) {
    return new RecentUnusedEvents(counts.plus(more.counts), Math.min(leastAgeMs, more.leastAgeMs));
  }

  /** Empty while they are within the job's tolerance. */
  Optional<Trouble> trouble(String query, double tolerance) {
    if (counts.causes(tolerance).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Trouble(
            Trouble.Cause.UNUSED_INPUT,
            Trouble.Severity.ALARM,
            "query " + query,
            "Query %s is leaving out %s of the events%s"
                .formatted(
                    query,
                    percent(counts.share()),
                    counts.worstSubset().map(" of "::concat).orElse("")),
            ("Lately %s were late, %s had no time or one too far ahead, and %s were invalid. That is over the"
                    + " job's tolerance, so totals are degraded and bills are refused.")
                .formatted(
                    whole((double) counts.late()),
                    whole((double) counts.wild()),
                    whole((double) counts.invalid())),
            advice()));
  }

  private String advice() {
    if (counts.invalid() >= Math.max(counts.late(), counts.wild())) {
      return "The dead letters name the field and its rule. Mend the producer, or that field in the job file.";
    } else if (counts.wild() > counts.late()) {
      return "Check the time field's path, unit and zone: a time in microseconds is far ahead. Then check the producers' clocks.";
    } else if (leastAgeMs > DAY_MS) {
      return "They are over a day old. The likely cause is a timestamp in seconds: give its field 'unit: s'. Otherwise old events are being sent again.";
    } else if (leastAgeMs > LONGEST_STALL_MS) {
      return "They are far older than a stall explains. Check the time field's zone, the producers' clocks, and any mirror that lags.";
    }
    return "If a broker, a producer or an open transaction held them up, raise the job's lateness. If all are late, check whether the timestamp is in seconds.";
  }
}
