package dev.weir.engine.result;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.Job;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.RecordKind;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/**
 * A {@code window} record of the results topic: what one shard says about one query's window.
 *
 * @param eventsUnopened the events in blocks that were skipped
 * @param eventsMissing null if their number is unknown
 * @param eventsUnread those of the missing events that are counted and safe in the log
 * @param eventsInvalidEstimate the invalid events, seen or not, with all those in an invalid
 *     record; 0 if that is no more
 * @param eventsInvalidUnselected those of all shards that are known to fail the query's WHERE
 * @param furtherItems the events that records held besides their first
 * @param eventsLate in event time, those that came after a window of theirs had closed
 * @param cutBy null, or how the window was cut if no node saw its boundary
 * @param eventsWild in event time, those whose time is null or too far ahead
 * @param eventsLateError how far the late and the wild may each be from the truth
 * @param bySource empty unless some column rests on only some of the query's sources
 * @param unlistedEvents as a count's {@code unlisted} would be; null unless the query has a sketch
 * @param startDoubt null unless one of its cuts is unsound, and so is {@code endDoubt}
 * @param copiesInDoubt as {@link WindowEdges#copies}
 * @param asCut null, or beside an unsound cut the record of what lies between the cuts
 * @param lateFromMs the late events' own times are from this until {@code lateToMs}. Both are 0 if
 *     that is not known
 */
public record ShardWindowRecord(
    String query,
    @JsonProperty("window_start") long startMs,
    @JsonProperty("window_end") long endMs,
    int shard,
    int shards,
    int rows,
    long events,
    long eventsDecoded,
    long eventsUnopened,
    Long eventsMissing,
    long eventsUnread,
    long eventsInvalid,
    long eventsInvalidEstimate,
    long eventsInvalidUnselected,
    long tombstones,
    long furtherItems,
    long eventsDuplicate,
    UnusedGroupsRecord unusedByGroup,
    UnusedGroupsRecord invalidBefore,
    UnusedGroupsRecord invalidAfter,
    long eventsLate,
    long eventsWild,
    long eventsLateError,
    @JsonProperty("late_from") long lateFromMs,
    @JsonProperty("late_to") long lateToMs,
    Map<String, SubsetCounts> bySource,
    Map<String, Ceiling> unlisted,
    Ceiling unlistedEvents,
    boolean degraded,
    List<String> reasons,
    boolean late,
    String cutBy,
    long stragglersBefore,
    long stragglersIncluded,
    CutDoubt startDoubt,
    CutDoubt endDoubt,
    long copiesInDoubt,
    ShardWindowRecord asCut)
    implements ResultRecord {

  /** The year 10000, which RFC 3339 cannot write. */
  private static final long LATEST_MS = 253_402_300_800_000L;

  private static final List<String> MAY_HIDE_A_GROUP =
      List.of("accuracy", "missing_input", "too_many_groups");

  public ShardWindowRecord {
    bySource = bySource == null ? Map.of() : Map.copyOf(bySource);
    unusedByGroup = Objects.requireNonNullElse(unusedByGroup, UnusedGroupsRecord.NONE);
    invalidBefore = Objects.requireNonNullElse(invalidBefore, UnusedGroupsRecord.NONE);
    invalidAfter = Objects.requireNonNullElse(invalidAfter, UnusedGroupsRecord.NONE);
  }

  /**
   * The most that the groups without a row can have.
   *
   * @param low the least, all together; null or 0 unless values may be negative
   * @param high all together; null if there is no such limit
   * @param each any one of them; null if that is no less
   * @param likely what a total should allow for them, at the query's confidence; may be null
   */
  public record Ceiling(Double low, Double high, Double each, Double likely) {}

  /**
   * Empty for any other record, which it tells from the first bytes. Anybody may have written it,
   * so members may be null unless it {@link #fits}.
   */
  public static Optional<ShardWindowRecord> parse(byte[] record) {
    return Optional.ofNullable(record)
        .filter(RecordKind.WINDOW::isOf)
        .flatMap(ShardWindowRecord::bind);
  }

  /** A {@link LateCounter}'s records have a kind of their own, which consumers pass over. */
  public static String kindOf(String query) {
    return LateCounter.isName(query) ? "late_count" : "window";
  }

  static Optional<ShardWindowRecord> bind(byte[] json) {
    return JsonRecords.parse(json, ShardWindowRecord.class).filter(window -> window.query != null);
  }

  /** Whether the job has its query, and mergers publish that without a composer. */
  public boolean isOfPlainQuery(Job job) {
    return job.queries().stream().anyMatch(q -> q.name().equals(query) && q.isOfMergers());
  }

  /** The mark that follows its result, if that turns out to be late. */
  public LateMark lateMark() {
    return new LateMark(query, startMs, endMs, shard);
  }

  /** Whether it is whole, and about a window that a shard of this job could have published. */
  public boolean fits(Job job, int expectedShard) {
    return shard == expectedShard
        && startMs >= 0
        && startMs < LATEST_MS
        && job.queries().stream().anyMatch(known -> isWindowOf(job, known))
        && Stream.of(unusedByGroup, invalidBefore, invalidAfter)
            .allMatch(UnusedGroupsRecord::isWhole)
        && unlisted != null
        && unlisted.keySet().stream().allMatch(measure -> unlisted(measure) >= 0)
        && unlisted.keySet().stream().allMatch(measure -> likelyUnlisted(measure).orElse(0) >= 0)
        && reasons != null
        && reasons.stream().allMatch(Objects::nonNull);
  }

  private boolean isWindowOf(Job job, Query known) {
    return known.name().equals(query)
        && shard < known.resultShards(Integer.MAX_VALUE)
        && ResultSchedule.of(job, known).isWindow(startMs, endMs);
  }

  private Ceiling ceilingOf(String measure) {
    return measure.equals(Result.Unlisted.EVENTS) ? unlistedEvents : unlisted.get(measure);
  }

  /** The most that the groups without a row can add up to in a sum or a count. */
  public double unlisted(String measure) {
    Ceiling ceiling = ceilingOf(measure);
    return ceiling == null || ceiling.high() == null ? Double.POSITIVE_INFINITY : ceiling.high();
  }

  /** The least that they can add up to. */
  public double leastUnlisted(String measure) {
    Ceiling ceiling = ceilingOf(measure);
    return ceiling == null || ceiling.low() == null ? 0 : Math.min(0, ceiling.low());
  }

  /** The most that any one of them can have. */
  public double eachUnlisted(String measure) {
    Ceiling ceiling = ceilingOf(measure);
    return ceiling == null || ceiling.each() == null ? unlisted(measure) : ceiling.each();
  }

  public OptionalDouble likelyUnlisted(String measure) {
    Ceiling ceiling = ceilingOf(measure);
    return ceiling == null || ceiling.likely() == null
        ? OptionalDouble.empty()
        : OptionalDouble.of(ceiling.likely());
  }

  public WindowEdges edges() {
    return startDoubt == null || endDoubt == null
        ? WindowEdges.SOUND
        : new WindowEdges(false, startDoubt, endDoubt).withCopies(Math.max(0, copiesInDoubt));
  }

  public Stragglers stragglers() {
    return new Stragglers(stragglersBefore, stragglersIncluded);
  }

  /** Whether it misses input, and all of that is safe in the log. */
  public boolean missesOnlyUnread() {
    return eventsUnread > 0 && eventsMissing != null && eventsMissing == eventsUnread;
  }

  /** Whether some of the window's events were skipped, or are missing. */
  public boolean hasUnseen() {
    return eventsUnopened > 0 || reasons.contains("missing_input");
  }

  public static boolean mayHideAGroup(Collection<String> reasons) {
    return MAY_HIDE_A_GROUP.stream().anyMatch(reasons::contains);
  }

  /** A query of only extremes or ratios has no ceilings, so only its flags can say. */
  public boolean listsEveryGroup() {
    if (unlisted.isEmpty() && unlistedEvents == null) {
      return reasons == null || !mayHideAGroup(reasons);
    }
    for (String measure : unlisted.keySet()) {
      if (unlisted(measure) > 0 || leastUnlisted(measure) < 0) {
        return false;
      }
    }
    return unlistedEvents == null || Objects.equals(unlistedEvents.high(), 0.0);
  }
}
