package dev.weir.core.recount;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.InvalidEventOwner;
import dev.weir.core.job.Query;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.recount.ExactTotals.Classifier;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.scan.ColumnBlock;
import dev.weir.core.scan.EventJudge;
import dev.weir.core.scan.Selection;
import dev.weir.core.scan.ValidityStage;
import dev.weir.core.scan.Verdict;
import dev.weir.core.scan.WhereStage;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Takes blocks of columns for one query. It adds the rows that count to the query's sums, and
 * counts the events that those lack. One thread owns an instance.
 */
final class ExactTally {
  private static final List<EventTiming> TIMINGS = List.of(EventTiming.values());

  private final CompiledJob compiled;
  private final Query query;
  private final int rule;
  private final Classifier classifier;
  final ExactGroupSums sums;

  /** Passes on the rows that count in the query, to be classified and summed. */
  private final Consumer<Selection> stages;

  private final long[] eventsByTiming = new long[TIMINGS.size()];

  // They are reused, so that an event allocates nothing.
  private final Event event;
  private final Event keyFields;
  private final long[] classOfRow = new long[EventColumns.MOST_ROWS];
  private final boolean[] isRowUsed = new boolean[EventColumns.MOST_ROWS];

  final RecordLimits limits;

  /** In records. */
  long events;

  /** The events that those held besides their first. */
  long furtherItems;

  long invalid;

  /** The invalid events that may pass the query's WHERE. */
  private long ownInvalid;

  private final NearbyJunk nearby = new NearbyJunk();
  private final InvalidEventOwner owner;
  final GroupShares byGroup = new GroupShares();
  final SourceShares bySource;

  /** Whose the {@link #ownInvalid} events that it has read itself are. */
  private final GroupShares ownInvalidByGroup = new GroupShares();

  String unreadableSchema;
  final NavigableMap<Long, Long> eventsWithoutSchema = new TreeMap<>();

  ExactTally(CompiledJob compiled, Query query, Classifier classifier) {
    this.classifier = classifier;
    this.compiled = compiled;
    this.query = query;
    limits = RecordLimits.of(compiled.job(), query);
    rule = compiled.validity().ruleOf(query);
    stages =
        new ValidityStage(rule).into(new WhereStage(compiled.job(), query.where()).into(this::sum));
    sums = new ExactGroupSums(compiled, query, classifier::needsItemsOf);
    owner = new InvalidEventOwner(compiled.job(), query);
    bySource = new SourceShares(compiled.job(), query, sums.aggregates());
    event = new Event(compiled.job().fields().size());
    keyFields = new Event(compiled.job().fields().size());
  }

  /** A late event is lacking if it would have been taken on time, though its row has since gone. */
  OptionalLong paneIfLate(long paneStartMs, EventJudge judged, long stampMs) {
    if (judged.verdict(rule) != Verdict.ITSELF || query.where().test(judged.event())) {
      return OptionalLong.empty();
    }
    OptionalLong lateMs = classifier.timeIfLate(paneStartMs, judged.event(), stampMs);
    return lateMs.isEmpty() ? lateMs : OptionalLong.of(compiled.job().windowOf(lateMs.getAsLong()));
  }

  void take(Selection everyRow) {
    ColumnBlock block = everyRow.block();
    int records = block.records() - block.laterItems();
    events += records;
    furtherItems += block.records() - records;
    bySource.addRead(records);
    if (classifier != Classifier.ALL_ALIKE) {
      nearby.beginPane(block.paneStartMs());
      bySource.beginPane(block.paneStartMs());
    }
    for (int row = 0; block.hasReasons() && row < block.rows(); row++) {
      if (block.verdict(rule, row) != Verdict.ITSELF) {
        countInvalid(block, row);
      }
    }
    stages.accept(everyRow);
    if (block.hasReasons() || classifier != Classifier.ALL_ALIKE) {
      event.clear(); // Their texts may be huge.
      keyFields.clear();
    }
  }

  private void sum(Selection rows) {
    for (int i = 0; i < rows.size(); i++) {
      classify(rows, rows.row(i));
    }
    sums.add(rows, classOfRow, isRowUsed);
  }

  private void classify(Selection rows, int row) {
    ColumnBlock block = rows.block();
    if (classifier != Classifier.ALL_ALIKE) {
      rows.columns().copyTo(row, event);
    }
    long paneMs = block.paneStartMs();
    boolean isValid = block.verdict(rule, row) == Verdict.ITSELF;
    if (block.isRejoined(row)) {
      classOfRow[row] = Classifier.LEFT_OUT;
      isRowUsed[row] = isValid && count(EventTiming.LATE);
    } else {
      classOfRow[row] = classifier.classOf(paneMs, event);
      isRowUsed[row] = isValid && count(classifier.timingOf(paneMs, event, block.stampMs(row)));
    }
  }

  /** Counts the valid event in hand, and says whether it is in all of its windows. */
  private boolean count(EventTiming timing) {
    eventsByTiming[TIMINGS.indexOf(timing)]++;
    bySource.add(timing, event);
    nearby.add(timing);
    if (timing.isLacking() && !query.groupBy().isEmpty()) {
      byGroup.add(sums.groupOf(event), new UnusedByGroup.Counts(0, 1, 0));
    }
    return timing == EventTiming.COUNTED;
  }

  private void countInvalid(ColumnBlock block, int row) {
    int weight = block.weight(row);
    furtherItems += weight - 1;
    if (block.isRejoined(row)) {
      eventsByTiming[TIMINGS.indexOf(EventTiming.LATE)]++; // Its table's row then is unknown.
      return;
    }
    String problem = block.reason(row);
    if (problem.startsWith(Decoder.NO_SCHEMA)) {
      eventsWithoutSchema.merge(block.paneStartMs(), 1L, Long::sum);
    }
    unreadableSchema = problem.contains(Decoder.UNREADABLE_SCHEMA) ? problem : unreadableSchema;
    boolean keyed = block.recallInvalid(row, event, keyFields);
    InvalidTiming timing =
        classifier.timingOfInvalid(block.paneStartMs(), event, block.stampMs(row));
    if (timing == InvalidTiming.ELSEWHERE) {
      return;
    }
    invalid += weight;
    owner.take(event, keyed ? keyFields : null);
    if (owner.mayBeSelected()) {
      bySource.addInvalid(timing, weight);
      if (timing == InvalidTiming.OWN) {
        ownInvalid += weight;
      } else {
        nearby.addJunk(weight);
      }
      if (owner.hasGroup()) {
        var counts = new UnusedByGroup.Counts(weight, 0, 0);
        byGroup.add(owner.group(), counts);
        if (timing == InvalidTiming.OWN) {
          ownInvalidByGroup.add(owner.group(), counts);
        }
      }
    }
    owner.release();
  }

  long ownInvalid(double tolerance) {
    return ownInvalid + nearby.ownEvents(tolerance);
  }

  /** See {@link ExactTotals#countEvents}. */
  void countEvents(
      long records,
      long invalidOnes,
      LackingEvents ofQuery,
      Function<String, LackingEvents> ofSubset) {
    events += records;
    furtherItems +=
        limits.mostItems() == 1 ? 0 : Math.max(0, ofQuery.used() + invalidOnes - records);
    invalid += invalidOnes;
    ownInvalid += ofQuery.invalid();
    eventsByTiming[TIMINGS.indexOf(EventTiming.COUNTED)] += ofQuery.used();
    eventsByTiming[TIMINGS.indexOf(EventTiming.LATE)] += ofQuery.late();
    bySource.addCounted(ofSubset, limits.mostItems());
  }

  void countOwners(UnusedByGroup unused, UnaryOperator<List<String>> held) {
    unused.listed().forEach((group, its) -> byGroup.add(held.apply(group), its));
    byGroup.addToAny(unused.unlistedOfOne());
  }

  void absorb(ExactTally other) {
    events += other.events;
    furtherItems += other.furtherItems;
    invalid += other.invalid;
    ownInvalid += other.ownInvalid;
    nearby.absorb(other.nearby);
    byGroup.absorb(other.byGroup, UnaryOperator.identity());
    bySource.absorb(other.bySource);
    unreadableSchema = other.unreadableSchema == null ? unreadableSchema : other.unreadableSchema;
    other.eventsWithoutSchema.forEach(
        (paneMs, more) -> eventsWithoutSchema.merge(paneMs, more, Long::sum));
    sums.absorb(other.sums);
    Arrays.setAll(eventsByTiming, i -> eventsByTiming[i] + other.eventsByTiming[i]);
  }

  /** An invalid event with a time in the bill is late too, since a later version may allow it. */
  void countLate(ExactTally found) {
    long more = found.events(EventTiming.LATE) + found.events(EventTiming.AHEAD) + found.ownInvalid;
    byGroup.absorb(found.ownInvalidByGroup, its -> new UnusedByGroup.Counts(0, its.invalid(), 0));
    byGroup.absorb(found.byGroup, its -> new UnusedByGroup.Counts(0, its.late(), 0));
    bySource.addLate(found.bySource);
    eventsByTiming[TIMINGS.indexOf(EventTiming.LATE)] += more;
  }

  long events(EventTiming timing) {
    return eventsByTiming[TIMINGS.indexOf(timing)];
  }
}
