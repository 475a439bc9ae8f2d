package dev.weir.core.job;

import dev.weir.core.job.LateCounter.Served;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The {@link LateCounter}s of one version of a job. They follow from its text and from those of the
 * versions before it, so every node makes the same ones and none is stored.
 *
 * <p>A counter must take every event that its query would have found late, and should take few
 * others. So it has the query's time, windows and lateness, and as much of its {@code WHERE} and
 * groups as this version can still work out. It needs the time, which may be a {@link DroppedTime}
 * or a {@link KeptFormula}.
 */
public final class LateCounterPlan {
  /** Each costs readers a few sums. Past this many, they give up their conditions and groups. */
  private static final int MOST_COUNTERS = 8;

  /** No total is older. */
  private static final long LONGEST_MS = 400 * 86_400_000L;

  /** A counter must not make readers decode more events for the sake of its own accuracy. */
  private static final double TARGET = 1;

  private static final double CONFIDENCE = 0.95;

  /** One version of a job, which holds for the panes from {@code firstMs} on. */
  public record Version(int number, long firstMs, Job job) {}

  /** What a counter counts, in the fields of the planned version. */
  private record Selection(
      EventTimeSlotFormula slot, Set<String> conditions, Optional<List<Integer>> groupBy) {}

  /** The queries that share a selection, and the end of their last window. */
  private static final class Shared {
    final List<Condition> where;
    final Set<Served> serves = new HashSet<>();
    long endMs;

    Shared(List<Condition> where) {
      this.where = where;
    }
  }

  private final Job job;
  private final long nowMs;
  private final Set<DroppedTime> dropped = new LinkedHashSet<>();

  /** The computed fields that only counters need, which follow the job's own. */
  private final List<Field> added = new ArrayList<>();

  private final List<LateCounter> counters = new ArrayList<>();

  /** For the last of some consecutive versions. They need not have their tables' rows. */
  public LateCounterPlan(List<Version> versions) {
    job = versions.get(versions.size() - 1).job();
    nowMs = versions.get(versions.size() - 1).firstMs();
    Map<Selection, Shared> wanted = select(versions, true);
    (wanted.size() > MOST_COUNTERS ? select(versions, false) : wanted).forEach(this::add);
  }

  public boolean isEmpty() {
    return counters.isEmpty();
  }

  /** The times that it has no counter for, unless the planned version is given them. */
  public List<DroppedTime> droppedTimes() {
    return List.copyOf(dropped);
  }

  /** The planned version, with or without its tables' rows, and with its counters. */
  public Job addTo(Job planned) {
    return planned.withLateCounters(added, counters);
  }

  private Map<Selection, Shared> select(List<Version> versions, boolean isNarrow) {
    Map<Selection, Shared> wanted = new LinkedHashMap<>();
    for (int at = 0; at < versions.size(); at++) {
      Version version = versions.get(at);
      Optional<Version> next = versions.stream().skip(at + 1L).findFirst();
      for (Query query : version.job().queries()) {
        if (!LateCounter.isNeededBy(version.job(), query)) {
          continue;
        }
        long endMs = next.map(its -> lastEndMs(query, its)).orElse(Long.MAX_VALUE);
        if (endMs > nowMs - LONGEST_MS) {
          new Translation(version.job(), query, next.isEmpty())
              .addTo(wanted, isNarrow)
              .ifPresent(
                  shared -> {
                    shared.serves.add(new Served(query.name(), version.number()));
                    shared.endMs = Math.max(shared.endMs, endMs);
                  });
        }
      }
    }
    return wanted;
  }

  /** A composed successor takes over the windows that are still open. */
  private static long lastEndMs(Query query, Version next) {
    ComposedQuery how = query.composition().orElseThrow();
    long openMs = next.job().composes(query.name()) ? how.closeMs(0) : 0;
    return how.windows().endAtOrBefore(next.firstMs() - openMs);
  }

  private void add(Selection selection, Shared shared) {
    List<Condition> where = new ArrayList<>(shared.where);
    int slot = slotField(selection.slot());
    int time = selection.slot().timeField();
    if (slot >= job.fields().size() && time != EventTimeSlotFormula.RECORD_TIME) {
      // Later events may be late by these old rules, and yet on time by the present ones.
      // A time that is now written in another unit is older than any total.
      long fromMs = shared.endMs == Long.MAX_VALUE ? Long.MIN_VALUE : nowMs - 2 * LONGEST_MS;
      where.add(new Condition.Between(time, fromMs, shared.endMs - 1, false));
    }
    where.add(new Condition.Between(slot, EventTime.LATE, LateAge.DAYS.slot(), false));
    List<Measure> byAge =
        Stream.of(LateAge.values())
            .map(
                age ->
                    Measure.of(
                        age.name(),
                        Aggregate.count(
                            new Condition.Between(slot, age.slot(), age.slot(), false))))
            .toList();
    var stated =
        new Query(
            LateCounter.PREFIX + counters.size(),
            selection.groupBy().orElse(List.of()),
            new Condition.All(where),
            byAge,
            TARGET,
            CONFIDENCE,
            job.deadlineMs());
    counters.add(
        new LateCounter(
            ComposedQuery.of(stated, WindowSpec.tumble(job.windowLengthMs())).paneQuery(),
            selection.slot().latenessMs(),
            selection.groupBy().isPresent(),
            Set.copyOf(shared.serves)));
  }

  private int slotField(EventTimeSlotFormula formula) {
    List<Field> all = Stream.concat(job.fields().stream(), added.stream()).toList();
    for (int field = 0; field < all.size(); field++) {
      if (EventTimeSlotFormula.of(all.get(field)).filter(formula::equals).isPresent()) {
        return field;
      }
    }
    added.add(formula.asField());
    return all.size();
  }

  /** Finds the parts of one version's query among the fields of the planned version. */
  private final class Translation {
    private final Job old;
    private final Query query;
    private final boolean isPlanned;
    private final FieldMeanings before;
    private final FieldMeanings now;

    Translation(Job old, Query query, boolean isPlanned) {
      this.old = old;
      this.query = query;
      this.isPlanned = isPlanned;
      before = FieldMeanings.in(old, query);
      now = new FieldMeanings(job, before.sources());
    }

    Optional<Shared> addTo(Map<Selection, Shared> wanted, boolean isNarrow) {
      return slot()
          .map(
              slot -> {
                List<Condition> where = where(isNarrow);
                // The order of conditions means nothing, and a set of their texts has none.
                var conditions = Set.copyOf(where.stream().map(Condition::toString).toList());
                var selection = new Selection(slot, conditions, groupBy(isNarrow));
                return wanted.computeIfAbsent(selection, any -> new Shared(where));
              });
    }

    private Optional<EventTimeSlotFormula> slot() {
      if (!job.topics().stream().limit(old.topics().size()).toList().equals(old.topics())) {
        return Optional.empty();
      }
      int field = query.composition().flatMap(ComposedQuery::eventTime).orElseThrow().slotField();
      EventTimeSlotFormula own = EventTimeSlotFormula.of(old.fields().get(field)).orElseThrow();
      // An event is judged at the start of its pane, and a longer pane may begin before a close.
      long latenessMs = own.latenessMs() % job.windowLengthMs() == 0 ? own.latenessMs() : 0;
      return (own.timeField() == EventTimeSlotFormula.RECORD_TIME
              ? Optional.of(own.timeField())
              : find(own.timeField(), false).or(() -> keep(own.timeField(), before.sources())))
          .map(
              time -> new EventTimeSlotFormula(time, own.windows(), latenessMs, own.earlinessMs()));
    }

    /** A stand-in, in some sources, for a field that this version lacks. A table's has none. */
    private Optional<Integer> keep(int field, List<Integer> sources) {
      if (field < old.members().size()) {
        List<DroppedTime> bySource = DroppedTime.of(new FieldMeanings(old, sources), field, job);
        dropped.addAll(bySource);
        return bySource.stream().findAny().flatMap(its -> its.indexIn(job));
      }
      FieldFormula formula = old.fields().get(field).computation().orElseThrow().formula();
      if (!isOfEventsAlone(formula)) {
        return Optional.empty();
      }
      List<Integer> inputs = new ArrayList<>();
      for (int input : formula.inputs()) {
        var readIn = sources.stream().filter(s -> formula.inputsIn(s).contains(input)).toList();
        find(input, true).or(() -> keep(input, readIn)).ifPresent(inputs::add);
      }
      if (inputs.size() < formula.inputs().size()) {
        return Optional.empty();
      }
      Field kept = KeptFormula.fieldFor(old, field, List.copyOf(inputs));
      if (!added.contains(kept)) {
        added.add(kept);
      }
      return Optional.of(job.fields().size() + added.indexOf(kept));
    }

    private List<Condition> where(boolean isNarrow) {
      Sources sources = job.sources();
      return Stream.concat(
              Stream.of(sources.only(sources.where(before.sources()::contains))),
              before
                  .conjuncts(query.where())
                  .filter(any -> isNarrow)
                  .flatMap(part -> translate(part).stream()))
          .filter(part -> !part.equals(Condition.ALWAYS))
          .toList();
    }

    /** Groups outside the stratum would need rows of their own in every reader. */
    private Optional<List<Integer>> groupBy(boolean isNarrow) {
      List<Integer> stated = query.stated().groupBy();
      return Optional.of(stated.stream().flatMap(field -> find(field, true).stream()).toList())
          .filter(found -> found.size() == stated.size() && job.strata().containsAll(found))
          .filter(found -> isNarrow || found.isEmpty());
    }

    private Optional<Condition> translate(Condition condition) {
      if (condition instanceof Condition.All all) {
        return translate(all.parts()).map(Condition.All::new);
      } else if (condition instanceof Condition.Any any) {
        return translate(any.parts()).map(Condition.Any::new);
      }
      Condition.Leaf leaf = (Condition.Leaf) condition;
      return find(leaf.field(), true).map(leaf::on);
    }

    private Optional<List<Condition>> translate(List<Condition> parts) {
      return Optional.of(parts.stream().flatMap(part -> translate(part).stream()).toList())
          .filter(found -> found.size() == parts.size());
    }

    /**
     * The field that has the same value in every event. A table's rows may have changed, so none
     * has that of a looked-up field.
     *
     * @param mustTakeAll whether it must also allow every value that the old one did
     */
    private Optional<Integer> find(int field, boolean mustTakeAll) {
      if (isPlanned) {
        return Optional.of(field).filter(any -> !old.needsFollowedRow(field));
      } else if (field == Sources.FIELD && old.sources().areSeveral()) {
        return Optional.of(field);
      }
      Field wanted = old.fields().get(field);
      boolean hasInputs =
          wanted.computation().map(FieldComputation::formula).stream()
              .allMatch(
                  how ->
                      isOfEventsAlone(how)
                          && how.inputs().stream().allMatch(i -> find(i, mustTakeAll).isPresent()));
      String meaning = before.of(field);
      return IntStream.range(0, hasInputs ? job.fields().size() : 0)
          .filter(own -> now.of(own).equals(meaning))
          .filter(own -> !mustTakeAll || allowsAllOf(job.fields().get(own), wanted))
          .boxed()
          .findFirst();
    }
  }

  private static boolean isOfEventsAlone(FieldFormula formula) {
    return formula.needsOnlyItsInputs() || formula instanceof SourceChoice;
  }

  static boolean allowsAllOf(Field field, Field other) {
    return field.min() <= other.min()
        && field.max() >= other.max()
        && (field.optional() || !other.optional())
        && (field.values().isEmpty()
            || (!other.values().isEmpty() && field.values().containsAll(other.values())));
  }
}
