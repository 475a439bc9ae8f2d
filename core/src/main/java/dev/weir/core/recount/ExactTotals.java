package dev.weir.core.recount;

import dev.weir.core.aggregate.SketchColumn;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Query;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.scan.ColumnScan;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.sketch.Sketch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/**
 * One query's totals by group over any amount of input, with counts of the events that they lack.
 * It gives blocks of columns to an {@link ExactTally}, and not to partials, so no name is too long
 * and no sum too large. One thread owns an instance.
 */
public final class ExactTotals {

  /** Divides events into classes, whose totals are kept apart. A stamp is the record's own. */
  public interface Classifier {
    long LEFT_OUT = -1;

    Classifier ALL_ALIKE = (paneStartMs, event) -> 0;

    long classOf(long paneStartMs, Event event);

    default EventTiming timingOf(long paneStartMs, Event event, long stampMs) {
      return EventTiming.COUNTED;
    }

    /** The time of a valid event that is {@link EventTiming#LATE}. */
    default OptionalLong timeIfLate(long paneStartMs, Event event, long stampMs) {
      return OptionalLong.empty();
    }

    /** Any of the event's fields may be bad, or all. */
    default InvalidTiming timingOfInvalid(long paneStartMs, Event event, long stampMs) {
      return InvalidTiming.OWN;
    }

    /** Whether a group's percentiles and distinct counts must be exact. */
    default boolean needsItemsOf(List<String> group) {
      return false;
    }
  }

  private final CompiledJob compiled;
  private final Query query;
  private final ColumnScan scan;

  /** It lacks the scan's block in hand, so read it through {@link #tally()}. */
  private final ExactTally unflushed;

  private final List<Shortfall> shortfalls = new ArrayList<>();
  private boolean isFromResults;

  public ExactTotals(CompiledJob compiled, Query query, Decoder decoder) {
    this(compiled, query, decoder, Classifier.ALL_ALIKE);
  }

  public ExactTotals(CompiledJob compiled, Query query, Decoder decoder, Classifier classifier) {
    this.compiled = compiled;
    this.query = query;
    unflushed = new ExactTally(compiled, query, classifier);
    boolean selectsByFollowedRow =
        query.where().fields().anyMatch(compiled.job()::needsFollowedRow);
    ColumnScan.Rejoin rejoin = selectsByFollowedRow ? unflushed::paneIfLate : null;
    scan = new ColumnScan(compiled, decoder, rejoin, unflushed::take);
  }

  private ExactTally tally() {
    scan.flush();
    return unflushed;
  }

  /** Says which partition the next batches are of. The query must read its source. */
  public void beginPartition(int partition) {
    scan.beginPartition(partition); // It ends the block if the source changes.
    unflushed.bySource.beginSource(compiled.job().sourceOf(partition));
  }

  /** See {@link SketchColumn#beginDraw}. */
  public void beginDraw(long name) {
    tally().sums.beginDraw(name);
  }

  public boolean hasSketches() {
    return query.hasSketches();
  }

  /** Adds a batch of the pane that begins at a time. */
  public void add(long paneStartMs, EventBatch batch) {
    scan.beginPane(paneStartMs);
    scan.read(batch);
  }

  /** The most events that one unread record may hold. */
  public int mostItems() {
    return unflushed.limits.mostItems();
  }

  long furtherItems() {
    return tally().furtherItems;
  }

  long ownInvalid(double tolerance) {
    return tally().ownInvalid(tolerance);
  }

  GroupShares byGroup() {
    return tally().byGroup;
  }

  /** Gives how many events at least are in a group's sums, perhaps in several parts. */
  void forEachUsed(ObjLongConsumer<List<String>> receiver) {
    tally().sums.forEachUsed(receiver);
  }

  SourceShares bySource() {
    return tally().bySource;
  }

  /** Whether it has events that it did not read, and so may overstate what it lacks. */
  public boolean isFromResults() {
    return isFromResults;
  }

  /**
   * Adds a group's sums over events that were added up elsewhere.
   *
   * @param units of each of the sums that the query's measures name, or NaN for null
   * @param sketches of those that are sketches, whose units are NaN
   * @param limits those under which the events were read
   */
  public void addSums(
      List<String> group,
      List<Aggregate> named,
      double[] units,
      Map<Aggregate, Sketch> sketches,
      RecordLimits limits) {
    tally().sums.addSums(group, named, units, sketches, limits);
  }

  /**
   * Counts the events behind such sums.
   *
   * @param invalid whether or not they pass the query's WHERE
   * @param ofSubset by the name of a subset of the sources
   */
  public void countEvents(
      long records, long invalid, LackingEvents ofQuery, Function<String, LackingEvents> ofSubset) {
    tally().countEvents(records, invalid, ofQuery, ofSubset);
    isFromResults = true;
  }

  /** Says whose those unused events were. */
  public void countOwners(UnusedByGroup unused, UnaryOperator<List<String>> held) {
    tally().countOwners(unused, held);
  }

  /** Adds the totals of other input, and takes over their state. */
  public ExactTotals absorb(ExactTotals other) {
    tally().absorb(other.tally());
    isFromResults |= other.isFromResults;
    shortfalls.addAll(other.shortfalls);
    return this;
  }

  /** Notes events that these totals may lack, for a reason that no event shows. */
  public void note(Shortfall shortfall) {
    shortfalls.add(shortfall);
  }

  List<Shortfall> shortfalls() {
    return shortfalls;
  }

  /** Counts the late and early events that were found beyond its input. */
  public void countLate(ExactTotals found) {
    tally().countLate(found.tally());
  }

  /** The valid events that pass the query's WHERE, and have this timing. */
  public long events(EventTiming timing) {
    return tally().events(timing);
  }

  /** For each group, the query's measures: to 34 digits if they do not end sooner, or null. */
  public Map<List<String>, List<BigDecimal>> rows() {
    return rows(eventClass -> true);
  }

  /** The same over only some classes of events. */
  public Map<List<String>, List<BigDecimal>> rows(LongPredicate classes) {
    Map<List<String>, List<BigDecimal>> rows = new GroupMap<>();
    forEachRow(classes, rows::put);
    return rows;
  }

  /** The same without holding them all. */
  public void forEachRow(
      LongPredicate classes, BiConsumer<List<String>, List<BigDecimal>> receiver) {
    forEachGroup(classes, (group, its) -> receiver.accept(group, its.values()));
  }

  public void forEachGroup(LongPredicate classes, BiConsumer<List<String>, ExactGroup> receiver) {
    tally().sums.forEachGroup(classes, receiver);
  }

  public long events() {
    return tally().events;
  }

  /** By the start of their pane, the invalid events whose schema the registry did not have. */
  public NavigableMap<Long, Long> eventsWithoutSchema() {
    return Collections.unmodifiableNavigableMap(tally().eventsWithoutSchema);
  }

  /** The reason of some event that is invalid only because Weir cannot read its schema. */
  public Optional<String> unreadableSchema() {
    return Optional.ofNullable(tally().unreadableSchema);
  }

  /** The classes of the events that are in its sums. */
  public Set<Long> classes() {
    return tally().sums.classes();
  }

  /** How many totals it holds: one for each group and class. The latest block's may be lacking. */
  public int size() {
    return unflushed.sums.size();
  }

  public long invalid() {
    return tally().invalid;
  }
}
