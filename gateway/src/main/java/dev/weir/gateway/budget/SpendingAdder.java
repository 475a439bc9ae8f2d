package dev.weir.gateway.budget;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.KeyEstimates;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.TotalsRules;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks the store's totals what some groups have spent, each in its own period. Those whose periods
 * cover the same windows are added up together. For one thread and one question.
 *
 * <p>A period seldom begins where a window does, and old totals begin only on quarters of an hour
 * or at midnight UTC. So a period lies between two ranges of windows. The one within it gives
 * {@code low}, and the one around it gives the estimate, {@code high} and the pace.
 *
 * <p>Rows must come in the order of their groups.
 */
final class SpendingAdder {

  /** To what multiples of milliseconds a start may be moved, from the finest. */
  private static final long[] GRAINS_MS = {1, 900_000, 86_400_000};

  /** A little less than Kafka keeps the rollups of quarters of an hour. */
  private static final long QUARTERS_KEPT_MS = 60 * 86_400_000L;

  /** A sum of fewer units than this is exact, whatever its scale. */
  private static final double ROUNDED_FROM = 0x1p49;

  /** For so long it reads old rows itself. Then its caller does, so that others get a turn. */
  private static final long READING_NANOS = 2_000_000_000L;

  /** The reads of one span may evict each other's rows for ever. */
  private static final int MOST_READS = 8;

  private static final ServedBound NOTHING = new ServedBound(0, 0, 0);

  private record Range(long fromMs, long toMs) {}

  private record Amount(ServedBound bound, double pace) {}

  /** A range with what covers it, which stays whole whatever the store evicts meanwhile. */
  private record Span(Range range, RangeContributions pieces) {}

  private record Cover(Range around, Range within, boolean clipped) {}

  private final ResultStore store;
  private final Budget budget;
  private final BudgetTable table;
  private final Query query;
  private final int[] by;
  private final boolean leads;
  private final Measure measure;
  private final int column;
  private final long toMs;
  private final boolean alone;
  private final long firstMs;
  private final long resultHorizonMs;
  private final GroupFilter everyGroup;
  private final long beganNanos = System.nanoTime();

  /** It counts the windows that end by {@code toMs}, and hides nothing. */
  SpendingAdder(BudgetView view, boolean alone) {
    this(view, alone, GroupFilter.ALL);
  }

  /** The filter picks every group, and says what totals hide. */
  SpendingAdder(BudgetView view, boolean alone, GroupFilter everyGroup) {
    this.everyGroup = everyGroup;
    store = view.store();
    budget = view.budget();
    table = view.table();
    query = view.query();
    by = view.positions();
    toMs = view.toMs();
    this.alone = alone;
    leads = view.leads();
    TotalsRules rules = store.versions().rulesOfSaved(store.versions().keyOf(query));
    column = rules.names().indexOf(budget.measure());
    measure = rules.measures().get(column);
    firstMs = store.versions().firstPositionMs(query);
    resultHorizonMs = store.resultHorizonMs();
  }

  /** Gives each row its period that holds a time. */
  Function<Allotment, BudgetPeriod> periodsAt(long timeMs) {
    Map<ZoneId, BudgetPeriod> byZone = new HashMap<>();
    return row ->
        budget.period() == Budget.Period.LIFETIME
            ? new BudgetPeriod(
                row.terms.sinceMs() == null ? store.firstWindowMs() : row.terms.sinceMs(),
                BudgetPeriod.NEVER)
            : byZone.computeIfAbsent(
                row.terms.zone(), zone -> BudgetPeriod.holding(timeMs, budget.period(), zone));
  }

  /** In the order of the rows. It throws {@link UnanswerableException} as totals do. */
  List<Spending> add(List<Allotment> rows, Function<Allotment, BudgetPeriod> periodOf) {
    Spending[] all = new Spending[rows.size()];
    for (long grainMs : GRAINS_MS) {
      Map<BudgetPeriod, Cover> covers = new HashMap<>();
      Map<Cover, List<Integer>> alike = new HashMap<>();
      for (int at = 0; at < all.length; at++) {
        if (all[at] != null) {
          continue;
        }
        BudgetPeriod period = periodOf.apply(rows.get(at));
        if (rows.get(at).terms.isBad()) {
          all[at] = Spending.unknown(period, HoldReason.BAD_ROW);
        } else if (period.startMs() > toMs) {
          all[at] = new Spending(period, NOTHING, 0, false, List.of(HoldReason.NOT_STARTED));
        } else if (grainMs >= finestGrainMs(period)) {
          Cover cover = covers.computeIfAbsent(period, its -> cover(its, grainMs));
          alike.computeIfAbsent(cover, any -> new ArrayList<>()).add(at);
        }
      }
      alike.forEach(
          (cover, places) -> {
            List<Spending> some = add(cover, places.stream().map(rows::get).toList(), periodOf);
            for (int nth = 0; nth < some.size(); nth++) {
              all[places.get(nth)] = some.get(nth);
            }
          });
    }
    Arrays.setAll(
        all,
        at ->
            all[at] == null
                ? Spending.unknown(periodOf.apply(rows.get(at)), HoldReason.TOO_OLD)
                : all[at]);
    return List.of(all);
  }

  /**
   * Each row may have a start of its own, and reading old windows for each would read them all. The
   * days of all zones have only a few starts.
   */
  private long finestGrainMs(BudgetPeriod period) {
    long ageMs = period.ends() ? 0 : toMs - period.startMs();
    return GRAINS_MS[ageMs <= resultHorizonMs ? 0 : ageMs <= QUARTERS_KEPT_MS ? 1 : 2];
  }

  private Cover cover(BudgetPeriod period, long grainMs) {
    long startMs = period.startMs();
    boolean isCut = startMs > firstMs;
    long earlyMs = isCut ? roundUp(WindowArithmetic.floor(roundDown(startMs), grainMs)) : firstMs;
    long lateMs = isCut ? roundUp(WindowArithmetic.ceiling(startMs, grainMs)) : firstMs;
    boolean hasEnded = period.endMs() <= toMs;
    return new Cover(
        range(earlyMs, hasEnded ? roundUp(period.endMs()) : toMs),
        range(lateMs, hasEnded ? roundDown(period.endMs()) : toMs),
        startMs < firstMs);
  }

  private Range range(long fromMs, long endMs) {
    long startMs = Math.min(toMs, Math.max(firstMs, fromMs));
    return new Range(startMs, Math.max(startMs, endMs));
  }

  private long roundUp(long timeMs) {
    return store.versions().scheduleAt(query, timeMs).roundUp(timeMs);
  }

  private long roundDown(long timeMs) {
    ResultSchedule schedule = store.versions().scheduleAt(query, timeMs);
    return schedule.roundUp(timeMs + 1) - schedule.slideMs();
  }

  /** Empty if totals do not reach back that far in so fine a grain. */
  private List<Spending> add(
      Cover cover, List<Allotment> rows, Function<Allotment, BudgetPeriod> periodOf) {
    Span around;
    Span within;
    try {
      around = spanOf(cover.around);
      within = cover.within.equals(cover.around) ? around : spanOf(cover.within);
    } catch (UnanswerableException e) {
      if (e.why() == UnanswerableException.Why.FORGOTTEN) {
        return List.of();
      }
      throw e;
    }
    return inPartsThatFit(
        rows,
        some -> add(cover, around, within, some, periodOf),
        row -> Spending.unknown(periodOf.apply(row), HoldReason.TOO_LARGE));
  }

  /** Halves some rows until each part's totals fit in memory. */
  private static <T> List<T> inPartsThatFit(
      List<Allotment> rows,
      Function<List<Allotment>, List<T>> work,
      Function<Allotment, T> ofUnfit) {
    try {
      return work.apply(rows);
    } catch (UnanswerableException e) {
      if (e.why() != UnanswerableException.Why.TOO_LARGE) {
        throw e;
      }
    }
    int half = rows.size() / 2;
    return half == 0
        ? rows.stream().map(ofUnfit).toList()
        : Stream.of(rows.subList(0, half), rows.subList(half, rows.size()))
            .flatMap(part -> inPartsThatFit(part, work, ofUnfit).stream())
            .toList();
  }

  private List<Spending> add(
      Cover cover,
      Span outer,
      Span inner,
      List<Allotment> rows,
      Function<Allotment, BudgetPeriod> periodOf) {
    List<Spending> all = addAsSpelt(cover, outer, inner, rows, periodOf);
    Set<GroupKeyValues> lacking = outer.pieces.keysLackingEvents(by);
    RespeltGroups others = RespeltGroups.of(rows, table, outer.pieces, by, lacking);
    List<Spending> theirs =
        others.rows().isEmpty()
            ? List.of()
            : addAsSpelt(cover, outer, inner, others.rows(), periodOf);
    for (int nth = 0; nth < theirs.size(); nth++) {
      int at = others.places().get(nth);
      // What a total allows for groups that were never seen, it allows once for all spellings.
      if (theirs.get(nth).spent().estimate() > 0
          || lacking.contains(others.rows().get(nth).group())) {
        all.set(at, all.get(at).plus(theirs.get(nth)));
      }
    }
    return all;
  }

  private List<Spending> addAsSpelt(
      Cover cover,
      Span outer,
      Span inner,
      List<Allotment> rows,
      Function<Allotment, BudgetPeriod> periodOf) {
    RangeContributions span = outer.pieces;
    Amount[] around = amountsOf(outer, rows);
    Amount[] within = inner.equals(outer) ? around : amountsOf(inner, rows);
    boolean lacksItsStart = cover.clipped && store.versions().beganWithAChange(query);
    boolean isUncounted = span.counts().uncounted() > 0 || span.unusedSoFar().isUncounted();
    List<HoldReason> doubts =
        lacksItsStart
            ? List.of(HoldReason.CLIPPED_BY_CHANGE)
            : isUncounted ? List.of(HoldReason.UNCOUNTED_INPUT) : List.of();
    double lacked = lacksItsStart ? Double.POSITIVE_INFINITY : 0;
    List<Spending> all = new ArrayList<>();
    for (int at = 0; at < rows.size(); at++) {
      ServedBound most = around[at].bound;
      double low = Math.min(most.low(), within[at].bound.low());
      all.add(
          new Spending(
              periodOf.apply(rows.get(at)),
              new ServedBound(most.estimate(), low, most.high() + lacked),
              around[at].pace + lacked,
              cover.clipped,
              doubts));
    }
    return all;
  }

  /** A read that is refused throws as totals do, so that a coarser range is tried. */
  private Span spanOf(Range range) {
    for (int reads = 0; ; reads++) {
      try {
        return new Span(range, store.totals().span(query, range.fromMs, range.toMs));
      } catch (UnanswerableException e) {
        if (!alone || reads == MOST_READS || System.nanoTime() - beganNanos > READING_NANOS) {
          throw e;
        }
        Optional<UnanswerableException> refusal = e.read();
        if (refusal.isPresent()) {
          throw refusal.get();
        }
      }
    }
  }

  /**
   * Where a total has nothing to allow for, it is the plain sum of its rows, which is some ten
   * times as quick. That is so if all windows are exact and alike, a group with no rows has exactly
   * nothing, and the group has no late or invalid events of its own.
   */
  private Amount[] amountsOf(Span covered, List<Allotment> rows) {
    RangeContributions span = covered.pieces;
    Amount ofAbsent =
        amountOf(
            span.running(filterOf(List.of()).and(0, List.of()), by)
                .withoutRows(rows.get(0).group()));
    Amount[] all = new Amount[rows.size()];
    if (span.counts().areAllExact()
        && ofAbsent.equals(new Amount(NOTHING, 0))
        && store.versions().isUniform(query, covered.range.fromMs, covered.range.toMs)) {
      Set<GroupKeyValues> lacking = span.keysLackingEvents(by);
      double[] sums = estimatesAsSpelt(span, rows);
      for (int at = 0; at < all.length; at++) {
        // A scan scales its sums in binary, where 3 tenths are not 0.3.
        double sum =
            leads ? sums[at] : measure.factor().apply(Math.rint(sums[at] / measure.scale()), 1);
        boolean isPlain =
            sum < ROUNDED_FROM * measure.scale() && !lacking.contains(rows.get(at).group());
        all[at] = isPlain ? new Amount(new ServedBound(sum, sum, sum), sum) : null;
      }
    }
    List<Allotment> rest =
        IntStream.range(0, all.length).filter(at -> all[at] == null).mapToObj(rows::get).toList();
    Map<GroupKeyValues, Amount> byGroup = new HashMap<>();
    if (!rest.isEmpty()) {
      totalsOf(span, filterOf(rest)).forEach(total -> byGroup.put(total.group(), amountOf(total)));
    }
    Arrays.setAll(
        all,
        at -> all[at] == null ? byGroup.getOrDefault(rows.get(at).group(), ofAbsent) : all[at]);
    return all;
  }

  /**
   * Only totals too large to be held at once are worth the slices in which large ones are added.
   */
  private List<GroupTotal> totalsOf(RangeContributions span, GroupFilter filter) {
    try {
      return store.totals().sum(span, filter, by, false).totals();
    } catch (UnanswerableException tooLarge) {
      if (!alone) {
        throw tooLarge;
      }
      return store.totals().sum(span, filter, by, true).totals();
    }
  }

  /** A sum of only nulls has spent nothing. */
  private Amount amountOf(GroupTotal total) {
    ServedBound bound = total.bounds().get(column).orZero();
    return new Amount(
        Double.isNaN(bound.estimate()) ? new ServedBound(0, bound.low(), bound.high()) : bound,
        total.pace().getOrDefault(budget.measure(), Double.POSITIVE_INFINITY));
  }

  private GroupFilter filterOf(List<Allotment> rows) {
    GroupFilter filter = everyGroup;
    for (int index = 0; index < by.length; index++) {
      int at = index;
      filter = filter.and(by[at], rows.stream().map(row -> row.group().value(at)).toList());
    }
    return filter;
  }

  /** What each group has spent a second, in the windows of about so long a time. */
  double[] ratesOf(List<Allotment> rows, long recentMs) {
    Range recent = range(roundDown(Math.max(store.movedMs(), toMs - recentMs)), toMs);
    double seconds = (double) Math.max(1, toMs - recent.fromMs) / 1000;
    return Arrays.stream(estimatesOf(spanOf(recent).pieces, rows))
        .map(spent -> spent / seconds)
        .toArray();
  }

  double[] estimatesOf(RangeContributions span, List<Allotment> rows) {
    double[] all = estimatesAsSpelt(span, rows);
    RespeltGroups others = RespeltGroups.of(rows, table, span, by, Set.of());
    if (!others.rows().isEmpty()) {
      double[] theirs = estimatesAsSpelt(span, others.rows());
      IntStream.range(0, theirs.length)
          .forEach(nth -> all[others.places().get(nth)] += theirs[nth]);
    }
    return all;
  }

  private double[] estimatesAsSpelt(RangeContributions span, List<Allotment> rows) {
    if (leads) {
      return span.estimatesOf(measure, rows.stream().map(row -> row.name).toList());
    }
    return inPartsThatFit(rows, some -> scanForEstimates(span, some), row -> Double.NaN).stream()
        .mapToDouble(Double::doubleValue)
        .toArray();
  }

  private List<Double> scanForEstimates(RangeContributions span, List<Allotment> rows) {
    KeyEstimates estimates = store.totals().estimates(span, filterOf(rows), by, column, alone);
    Map<GroupKeyValues, Double> byGroup = new HashMap<>();
    IntStream.range(0, estimates.size())
        .filter(key -> estimates.estimate(key) > 0)
        .forEach(key -> byGroup.put(estimates.key(key), estimates.estimate(key)));
    return rows.stream().map(row -> byGroup.getOrDefault(row.group(), 0.0)).toList();
  }
}
