package dev.weir.tools.verify.truth;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.GroupKey;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.math3.util.ArithmeticUtils;

/**
 * The exact answers to every query for one window. A group is the text of each of its values, in
 * the order of GROUP BY, with null for a field that is absent.
 *
 * <p>For a composed query it is one pane, from which {@link QueryTruth} makes windows. In event
 * time a group then has one more value: its events' time, rounded down.
 */
public final class WindowTruth {

  private final Map<String, Map<List<String>, ExactGroupTotals>> groupsByQuery = new HashMap<>();
  private long events;

  // The events that are invalid alike for all queries, and those for which queries differ.
  private long invalid;
  private final Map<String, Long> invalidByQuery = new HashMap<>();

  /** By query, the events of sources that it does not read. */
  private final Map<String, Long> foreignByQuery = new HashMap<>();

  private final Map<String, Long> copiesByQuery = new HashMap<>();
  private long otherOffsets;
  private long acknowledged;
  private boolean mayHoldUnplaced;
  private long admitByMs = Long.MAX_VALUE;

  public void add(Job job, ParsedEvent event) {
    add(job, event, 1);
  }

  /** Adds the events of one record, which counts once however many it has. */
  void addRecord(Job job, List<ParsedEvent> items, List<Query> dropping) {
    items.forEach(item -> add(job, item, dropping));
    events += 1 - items.size();
  }

  /** Adds an event that is a copy to some queries. */
  private void add(Job job, ParsedEvent event, List<Query> dropping) {
    if (dropping.isEmpty()) {
      add(job, event);
      return;
    }
    Map<String, ParsedEvent> exceptions = new HashMap<>(event.exceptions());
    for (Query query : dropping) {
      exceptions.put(query.name(), ParsedEvent.TOMBSTONE);
      copiesByQuery.merge(query.name(), 1L, Long::sum);
    }
    add(job, new ParsedEvent(event.fields(), event.valid(), exceptions));
  }

  /** Adds so many events that are all alike. */
  public void add(Job job, ParsedEvent event, long times) {
    events += times;
    boolean isAlike = event.exceptions().isEmpty();
    invalid += isAlike && !event.valid() ? times : 0;
    for (Query query : job.queries()) {
      if (!isAlike && !event.to(query).valid()) {
        invalidByQuery.merge(query.name(), times, Long::sum);
      }
      List<Object> fields = event.to(query).fields();
      if (!fields.isEmpty() && SqlEvaluator.holds(query.where(), fields)) {
        table(query.name())
            .computeIfAbsent(
                groupOf(job, query, fields), group -> ExactGroupTotals.zero(query.stated()))
            .add(job, query.stated(), fields, times);
      }
    }
  }

  /** Notes transaction markers and aborted records that may lie in this window. */
  public void addOtherOffsets(long count) {
    otherOffsets += count;
  }

  /** Notes events that the log acknowledged for this window, whether or not it still has them. */
  public void addAcknowledged(long count) {
    acknowledged += count;
  }

  /** Notes that records with no broker's stamp may have been appended during this window. */
  public void noteUnplaced() {
    mayHoldUnplaced = true;
  }

  /** Notes that such records were certainly appended in the windows from this one to another. */
  public void noteUnplacedBy(long lastWindowMs) {
    admitByMs = Math.min(admitByMs, lastWindowMs);
  }

  /** Adds the same window of other partitions, and takes over their state. */
  public WindowTruth absorb(WindowTruth other) {
    addCounts(other);
    noteUnplacedBy(other.admitByMs);
    other.groupsByQuery.forEach(
        (query, groups) ->
            groups.forEach(
                (group, totals) -> table(query).merge(group, totals, ExactGroupTotals::absorb)));
    return this;
  }

  void addCounts(WindowTruth other) {
    events += other.events;
    invalid += other.invalid;
    other.invalidByQuery.forEach((query, more) -> invalidByQuery.merge(query, more, Long::sum));
    other.foreignByQuery.forEach((query, more) -> foreignByQuery.merge(query, more, Long::sum));
    other.copiesByQuery.forEach((query, more) -> copiesByQuery.merge(query, more, Long::sum));
    otherOffsets += other.otherOffsets;
    acknowledged += other.acknowledged;
    mayHoldUnplaced |= other.mayHoldUnplaced;
  }

  /** Notes that all its events are of a source which a query does not read. */
  void hideFrom(Query query) {
    foreignByQuery.put(query.name(), events);
    invalidByQuery.put(query.name(), -invalid);
  }

  /** Takes from its counts the events that a query does not read. */
  void keepOnlyThoseOf(Query query) {
    long foreign = foreignByQuery.getOrDefault(query.name(), 0L);
    events -= foreign;
    acknowledged = foreignByQuery.containsKey(query.name()) ? 0 : acknowledged;
  }

  /** The committed records, valid or not. */
  public long events() {
    return events;
  }

  public long invalid(Query query) {
    return invalid + invalidByQuery.getOrDefault(query.name(), 0L);
  }

  /** The events that a query drops, since they are copies. */
  public long copies(Query query) {
    return copiesByQuery.getOrDefault(query.name(), 0L);
  }

  /** The most offsets that the window can span. It is above {@link #events} if transactional. */
  public long mostOffsets() {
    return events + otherOffsets;
  }

  /** As many of its events as the producers' record shows, which is none without one. */
  public long acknowledged() {
    return acknowledged;
  }

  /** If so, {@link #events} and {@link #groups} leave out records that may belong here. */
  public boolean mayHoldUnplaced() {
    return mayHoldUnplaced;
  }

  /**
   * One of the windows from this to the one that starts then must admit to missing input. It is
   * {@link Long#MAX_VALUE} if none need.
   */
  public long admitByMs() {
    return admitByMs;
  }

  /** Every group in which some event passes the query's WHERE. */
  public Map<List<String>, ExactGroupTotals> groups(Query query) {
    return Collections.unmodifiableMap(groupsByQuery.getOrDefault(query.name(), Map.of()));
  }

  private Map<List<String>, ExactGroupTotals> table(String query) {
    return groupsByQuery.computeIfAbsent(query, name -> new GroupMap<>());
  }

  private static List<String> groupOf(Job job, Query query, List<Object> fields) {
    List<Integer> groupBy = query.stated().groupBy();
    String[] group = new String[groupBy.size() + (query.isInEventTime() ? 1 : 0)];
    for (int i = 0; i < groupBy.size(); i++) {
      int field = groupBy.get(i);
      group[i] = job.fields().get(field).literal(Objects.toString(fields.get(field), null));
    }
    if (query.isInEventTime()) {
      group[groupBy.size()] = timeOf(job, query.composition().orElseThrow(), fields);
    }
    return new GroupKey(group);
  }

  /** Every edge of a window, and the limit on early events, is a multiple of what it rounds to. */
  private static String timeOf(Job job, ComposedQuery composition, List<Object> fields) {
    EventTime time = composition.eventTime().orElseThrow();
    long unitMs = ArithmeticUtils.gcd(job.windowLengthMs(), time.earlinessMs());
    return fields.get(time.slotField()) instanceof Long timeMs
        ? Long.toString(timeMs - Math.floorMod(timeMs, unitMs))
        : null;
  }

  /** The form in a file. JSON has no maps keyed by lists. */
  record Saved(
      long events,
      long invalid,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> invalidByQuery,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> foreignByQuery,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> copiesByQuery,
      long otherOffsets,
      long acknowledged,
      boolean mayHoldUnplaced,
      long admitByMs,
      List<SavedGroup> groups) {}

  record SavedGroup(String query, List<String> group, ExactGroupTotals totals) {}

  @JsonValue
  Saved save() {
    List<SavedGroup> all = new ArrayList<>();
    groupsByQuery.forEach(
        (query, groups) ->
            groups.forEach((group, totals) -> all.add(new SavedGroup(query, group, totals))));
    return new Saved(
        events,
        invalid,
        invalidByQuery,
        foreignByQuery,
        copiesByQuery,
        otherOffsets,
        acknowledged,
        mayHoldUnplaced,
        admitByMs,
        all);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static WindowTruth load(Saved saved) {
    WindowTruth truth = new WindowTruth();
    truth.events = saved.events();
    truth.invalid = saved.invalid();
    truth.invalidByQuery.putAll(saved.invalidByQuery());
    truth.foreignByQuery.putAll(saved.foreignByQuery());
    truth.copiesByQuery.putAll(saved.copiesByQuery());
    truth.otherOffsets = saved.otherOffsets();
    truth.acknowledged = saved.acknowledged();
    truth.mayHoldUnplaced = saved.mayHoldUnplaced();
    truth.admitByMs = saved.admitByMs();
    saved.groups().forEach(one -> truth.table(one.query()).put(one.group(), one.totals()));
    return truth;
  }
}
