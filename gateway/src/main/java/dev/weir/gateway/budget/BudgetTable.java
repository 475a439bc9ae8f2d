package dev.weir.gateway.budget;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Field;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.query.table.UnicodeSpellings;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The present rows of a budget's table, by group. If several records claim one group, the latest
 * has it for as long as it lasts, as in a join. One thread changes it, and any may read it.
 */
public final class BudgetTable {

  /** Long enough for a change of leader, and the gateway's reconnecting after it. */
  public static final long STALE_MS = 30_000;

  private static final AtomicLong EDITIONS = new AtomicLong();

  private record Claim(Object recordKey, Allotment.Terms terms, ChangeTime made) {}

  private final Budget budget;
  private final List<Field> groupFields;
  private final Map<ZoneId, ZoneId> zones = new HashMap<>();
  private final Map<Object, Claim> byRecordKey = new HashMap<>();

  /** From the latest. */
  private final Map<GroupKeyValues, List<Claim>> claimsByGroup = new HashMap<>();

  private final Map<GroupKeyValues, Allotment> rows = new ConcurrentSkipListMap<>();

  /** The groups of rows that are in neither normal form, in order, by their composed spelling. */
  private final Map<GroupKeyValues, List<GroupKeyValues>> oddGroups = new ConcurrentHashMap<>();

  private final Queue<Allotment> unjudged = new ConcurrentLinkedQueue<>();
  private final AtomicInteger badRows = new AtomicInteger();

  /** The keys of records whose group is unknown. */
  private final Set<Object> nameless = ConcurrentHashMap.newKeySet();

  /** The keys that stand for lost records, which may have changed any row. */
  private final Set<Object> doubts = ConcurrentHashMap.newKeySet();

  private volatile long doubtedUntilMs;
  private volatile boolean isJudged;
  private volatile long edition = EDITIONS.incrementAndGet();
  private volatile long freshMs;

  /** The fields are the query's that match the budget's {@code by}. */
  public BudgetTable(Budget budget, List<Field> groupFields) {
    this.budget = budget;
    this.groupFields = groupFields;
  }

  /**
   * Takes a record's row. One that names no group is as good as deleted.
   *
   * @param cells each column's text or units, or null if it is null or bad
   */
  public void put(Object recordKey, List<String> cells, IntPredicate isBad, long changedMs) {
    put(recordKey, cells, isBad, ChangeTime.of(changedMs));
  }

  void put(Object recordKey, List<String> cells, IntPredicate isBad, ChangeTime made) {
    Optional<Allotment.Terms> terms = termsOf(cells, isBad);
    replace(recordKey, terms, made);
    if (terms.isEmpty() && budget.by().stream().anyMatch(isBad::test)) {
      nameless.add(recordKey);
    }
  }

  public void remove(Object recordKey, long changedMs) {
    remove(recordKey, ChangeTime.of(changedMs));
  }

  void remove(Object recordKey, ChangeTime made) {
    replace(recordKey, Optional.empty(), made);
  }

  /** Makes the table stale until a key is removed, since any row may be out of date. */
  void doubtEveryRow(Object recordKey) {
    doubts.add(recordKey);
    nameless.add(recordKey);
  }

  /**
   * Takes all the rows that a version of the job lists. A stored version may list one group with
   * two limits, and its row is then bad.
   */
  void list(List<List<String>> listed, long changedMs) {
    Map<Object, Allotment.Terms> byGroup = new HashMap<>();
    listed.stream()
        .flatMap(cells -> termsOf(cells, column -> false).stream())
        .forEach(
            terms ->
                byGroup.merge(
                    terms.group(),
                    terms,
                    (one, other) -> one.equals(other) ? one : Allotment.Terms.bad(one.group())));
    Stream.concat(byRecordKey.keySet().stream(), byGroup.keySet().stream())
        .distinct()
        .toList()
        .forEach(
            group ->
                replace(group, Optional.ofNullable(byGroup.get(group)), ChangeTime.of(changedMs)));
  }

  private void replace(Object recordKey, Optional<Allotment.Terms> terms, ChangeTime made) {
    Optional<Claim> old = Optional.ofNullable(byRecordKey.remove(recordKey));
    Optional<Claim> own = terms.map(its -> new Claim(recordKey, its, made));
    own.ifPresent(claim -> byRecordKey.put(recordKey, claim));
    Stream.concat(own.stream(), old.stream())
        .map(claim -> claim.terms.group())
        .distinct()
        .forEach(
            group ->
                settle(
                    group,
                    Stream.concat(
                            own.filter(claim -> claim.terms.group().equals(group)).stream(),
                            claimsByGroup.getOrDefault(group, List.of()).stream()
                                .filter(claim -> !claim.recordKey.equals(recordKey)))
                        .toList(),
                    made));
    nameless.remove(recordKey);
    if (doubts.contains(recordKey)) {
      doubtedUntilMs = Math.max(doubtedUntilMs, made.surelyMs());
      doubts.remove(recordKey);
    }
  }

  /** Gives a group the row of its latest claim, unless it has that already. */
  private void settle(GroupKeyValues group, List<Claim> claims, ChangeTime made) {
    Allotment old = rows.get(group);
    if (claims.isEmpty()) {
      claimsByGroup.remove(group);
      rows.remove(group);
    } else {
      claimsByGroup.put(group, claims);
      Allotment.Terms terms = claims.get(0).terms;
      if (old != null && old.terms.equals(terms)) {
        return;
      }
      ChangeTime since = made.notBefore(claims.get(0).made);
      Allotment row =
          old == null ? new Allotment(terms, since) : old.changedTo(terms, since, budget.period());
      rows.put(group, row);
      badRows.addAndGet(terms.isBad() ? 1 : 0);
      if (isJudged) {
        unjudged.add(row);
      }
    }
    badRows.addAndGet(old != null && old.terms.isBad() ? -1 : 0);
    if (old == null || claims.isEmpty()) {
      if (UnicodeSpellings.isOdd(group.toArray())) {
        noteOddRow(group);
      }
      otherRowsLike(group).forEach(this::judgeAfresh);
    }
    edition = EDITIONS.incrementAndGet();
  }

  private void noteOddRow(GroupKeyValues group) {
    oddGroups.compute(
        composed(group),
        (any, known) -> {
          List<GroupKeyValues> now =
              Stream.concat(Stream.of(group), known == null ? Stream.empty() : known.stream())
                  .filter(rows::containsKey)
                  .sorted()
                  .toList();
          return now.isEmpty() ? null : now;
        });
  }

  private static GroupKeyValues composed(GroupKeyValues group) {
    return new GroupKeyValues(UnicodeSpellings.composed(group.toArray()));
  }

  /** Those of the group's other spellings. The ones that a join would try come first. */
  private Stream<Allotment> otherRowsLike(GroupKeyValues group) {
    List<GroupKeyValues> odd =
        oddGroups.isEmpty() ? List.of() : oddGroups.getOrDefault(composed(group), List.of());
    return Stream.concat(RespeltGroups.normalFormsOf(group).stream(), odd.stream())
        .filter(other -> !other.equals(group))
        .flatMap(other -> find(other).stream());
  }

  /** The group whose row has a group's spend. That is its own, if it has a row. */
  Optional<GroupKeyValues> ownerOf(GroupKeyValues group) {
    return find(group).or(() -> otherRowsLike(group).findFirst()).map(Allotment::group);
  }

  private void judgeAfresh(Allotment row) {
    row.forget();
    if (isJudged) {
      unjudged.add(row);
    }
  }

  /** Empty if the cells name no group. */
  private Optional<Allotment.Terms> termsOf(List<String> cells, IntPredicate isBad) {
    return budget
        .groupOf(cells, groupFields)
        .map(values -> termsOf(new GroupKeyValues(values.toArray(String[]::new)), cells, isBad));
  }

  private Allotment.Terms termsOf(GroupKeyValues group, List<String> cells, IntPredicate isBad) {
    String limit = budget.column(budget.limit()).literal(cells.get(budget.limit()));
    Optional<ZoneId> zone = budget.zoneOf(cells).map(its -> zones.computeIfAbsent(its, any -> its));
    return zone.isEmpty()
            || isBad.test(budget.limit())
            || budget.zone().or(budget::since).filter(isBad::test).isPresent()
        ? Allotment.Terms.bad(group)
        : new Allotment.Terms(
            group,
            limit == null ? Double.NaN : Double.parseDouble(limit),
            zone.get(),
            budget.since().map(cells::get).map(Long::valueOf).orElse(null),
            false);
  }

  /** Says that it has every change that was made before a time, by the log's clock. */
  public void freshAt(long timeMs) {
    freshMs = timeMs;
  }

  boolean isStale(long nowMs) {
    return freshMs < nowMs - STALE_MS || !doubts.isEmpty();
  }

  /** What the rows said before this time is not known. */
  long doubtedUntilMs() {
    return doubtedUntilMs;
  }

  int badRows() {
    return badRows.get();
  }

  /** How many records, or stretches of lost ones, are of unknown groups. */
  int namelessRows() {
    return nameless.size();
  }

  /** It differs after any change, and between any two tables. */
  public long edition() {
    return edition;
  }

  Optional<Allotment> find(GroupKeyValues group) {
    return Optional.ofNullable(rows.get(group));
  }

  boolean isPresent(Allotment row) {
    return row.equals(rows.get(row.group()));
  }

  /** In the order of their groups. The filter's positions are those of the budget's {@code by}. */
  public List<Allotment> select(GroupFilter filter) {
    Collection<String> named = groupFields.size() == 1 ? filter.allowedAt(0).orElse(null) : null;
    Stream<Allotment> some =
        named == null
            ? rows.values().stream()
            : named.stream().map(value -> rows.get(new GroupKeyValues(value)));
    return some.filter(Objects::nonNull).filter(row -> filter.test(row.group())).toList();
  }

  /** The rows that have changed since the last call. The first call gives none. */
  List<Allotment> takeChanged() {
    isJudged = true;
    List<Allotment> changed = new ArrayList<>();
    for (Allotment row = unjudged.poll(); row != null; row = unjudged.poll()) {
      changed.add(row);
    }
    return changed;
  }
}
