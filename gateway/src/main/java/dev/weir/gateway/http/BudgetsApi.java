package dev.weir.gateway.http;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.budget.Allotment;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.budget.HoldReason;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.UnanswerableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The API's endpoints for budgets, as one caller may use them. */
record BudgetsApi(ApiDataSource source, AccessRights access) {

  private static final int MOST_ROWS = 10_000;

  /** What rows can be sorted by. The first is the default. */
  private static final List<Map.Entry<String, ToDoubleFunction<Standing>>> ORDERS =
      List.of(
          Map.entry("spent", row -> row.spending().spent().estimate()),
          Map.entry("limit", Standing::limit),
          Map.entry("left", Standing::left),
          Map.entry("used", row -> row.spending().spent().estimate() / row.limit()),
          Map.entry("runs_out_at", Standing::runsOutAtMs),
          Map.entry("rate_per_second", Standing::ratePerS),
          Map.entry("projected", Standing::projected),
          Map.entry("projected_use", row -> row.projected() / row.limit()));

  /**
   * Some of a budget's rows.
   *
   * @param groups how many matched, on all pages
   */
  record Answer(
      BudgetView view,
      Staleness staleness,
      int groups,
      List<Standing> rows,
      Optional<PageCursor> next) {}

  /** A total over all regions would tell a token for one region about the others. */
  static boolean mayRead(Job job, Budget budget, AccessRights access) {
    return budget.byNames().containsAll(access.only().keySet())
        && QueryAccess.mayRead(job, job.query(budget.query()), access);
  }

  /** The budget as it is now, if the caller may read it. */
  BudgetView view(String name) {
    List<Budget> all = source.budgets().all();
    BudgetView view =
        source
            .budgets()
            .view(name)
            .orElseThrow(
                () ->
                    ApiError.notFound(
                        all.isEmpty()
                            ? "This job has no budgets. Add some to its file, under `budgets`."
                            : "Choose a budget from: %s."
                                .formatted(all.stream().map(Budget::name).toList())));
    QueryAccess.require(view.job(), view.query(), access);
    if (!mayRead(view.job(), view.budget(), access)) {
      throw ApiError.forbidden(
          "Your token is limited by a field that '%s' adds up over. Use another budget."
              .formatted(name));
    }
    return access.readsEveryGroup() ? view.hidingNothing() : view;
  }

  /** It must be the last to take any parameter. Its positions are those of the budget's groups. */
  GroupFilter takeFilter(BudgetView view, QueryParameters params) {
    return AuthorizedGroupFilter.take(view.fields(), params, access);
  }

  ChunkedBody list(
      BudgetView view, QueryParameters params, Optional<Currency> currency, boolean alone) {
    Optional<CsvFormat.Money> csv =
        CsvFormat.Money.take(params, view.job(), view.query(), currency);
    TotalsOrder order = takeOrder(view, params);
    return format(answer(view, takeFilter(view, params), order, alone), csv);
  }

  /** This region's part of the same for all, with the windows that end by a time. */
  RegionPart ofRegion(
      BudgetView latest,
      QueryParameters params,
      Optional<Currency> currency,
      long asOfMs,
      boolean alone) {
    Optional<CsvFormat.Money> csv =
        CsvFormat.Money.take(params, latest.job(), latest.query(), currency);
    TotalsOrder order = takeOrder(latest, params);
    GroupFilter filter = takeFilter(latest, params);
    List<Allotment> rows = rowsOf(latest, filter, order);
    var schedule =
        source.store().versions().scheduleAt(latest.query(), Math.min(asOfMs, latest.toMs()));
    BudgetView common =
        asOfMs < latest.toMs() ? latest.asOf(schedule.windows().endAtOrBefore(asOfMs)) : latest;
    BudgetView view = asOfPage(common, order);
    List<RegionBudgets.Rows> times =
        (view.toMs() < latest.toMs() ? Stream.of(view, latest) : Stream.of(view))
            .map(each -> new RegionBudgets.Rows(each, allowedStandings(each, rows, alone)))
            .toList();
    return new RegionBudgets(
        RegionScope.of(latest.fields(), filter, access),
        common.toMs(),
        stalenessOf(latest),
        times,
        (sums, staleness) -> {
          List<Standing> all = sums.ofPage();
          List<Standing> now = sums.latest();
          TotalsOrder.Leaders leaders = leadersOf(rows, all, order);
          List<Standing> page =
              placesOf(leaders, rows).stream().map(at -> heldAs(now.get(at), all.get(at))).toList();
          return format(answer(view, staleness, rows.size(), page, leaders.next(view.toMs())), csv);
        });
  }

  private static TotalsOrder takeOrder(BudgetView view, QueryParameters params) {
    List<Field> fields = view.fields();
    PageRequest page = PageRequest.take(params, MOST_ROWS, view.budget().byNames(), fields.size());
    String measure = view.budget().measure();
    Optional<String> sort =
        params.one("sort").map(key -> key.replaceFirst("^(-?)\\Q" + measure + "\\E$", "$1spent"));
    return orderOf(view, sort, params.one("search").orElse(""), page);
  }

  private static ChunkedBody format(Answer answer, Optional<CsvFormat.Money> csv) {
    ChunkedBody body =
        csv.isPresent()
            ? BudgetFormat.csv(answer, csv.get())
            : BudgetFormat.json(new ChunkedBody(ChunkedBody.JSON), answer, out -> {});
    return PageRequest.withNext(body.owningItemsOf(ApiRoutes.TOTAL_BYTES), answer.next);
  }

  private static TotalsOrder orderOf(
      BudgetView view, Optional<String> sort, String search, PageRequest page) {
    List<String> names = ORDERS.stream().map(Map.Entry::getKey).toList();
    return TotalsOrder.of(sort, search, page, view.fields(), names);
  }

  /**
   * For a query's metrics: the rows of each of its budgets that a filter on its groups leaves
   * whole, with those first that have used the most. A table that is not read yet fails no scrape.
   */
  List<Answer> ofQuery(Job job, AuthorizedGroupFilter selection, PageRequest page, boolean alone) {
    List<Answer> answers = new ArrayList<>();
    for (Budget budget : job.budgets()) {
      if (budget.query().equals(selection.query().name())
          && source.budgets().all().contains(budget)
          && mayRead(source.store().job(), budget, access)
          && page.after().isEmpty()) {
        try {
          BudgetView view = view(budget.name());
          var first = new PageRequest(page.top(), page.mayBeCut(), false, Optional.empty());
          TotalsOrder order = orderOf(view, Optional.of("-used"), "", first);
          selection
              .among(view.fields())
              .ifPresent(own -> answers.add(answer(view, own, order, alone)));
        } catch (UnanswerableException notYet) {
          if (notYet.needsRead() || notYet.why() != UnanswerableException.Why.CATCHING_UP) {
            throw notYet;
          }
        }
      }
    }
    return answers;
  }

  private Answer answer(BudgetView latest, GroupFilter filter, TotalsOrder order, boolean alone) {
    boolean isByGroups = order.field() >= 0;
    BudgetView view = asOfPage(latest, order);
    List<Allotment> rows = rowsOf(view, filter, order);
    List<Standing> all = isByGroups ? List.of() : view.standingsOf(rows, alone);
    TotalsOrder.Leaders leaders = leadersOf(rows, all, order);
    List<Integer> onPage = placesOf(leaders, rows);
    List<Standing> page =
        isByGroups
            ? view.standingsOf(onPage.stream().map(rows::get).toList(), alone)
            : onPage.stream().map(all::get).toList();
    requireDuring(view, page);
    List<Standing> now =
        view.toMs() < latest.toMs()
            ? allowedStandings(latest, onPage.stream().map(rows::get).toList(), alone)
            : page;
    List<Standing> judged =
        IntStream.range(0, page.size()).mapToObj(at -> heldAs(now.get(at), page.get(at))).toList();
    return answer(view, stalenessOf(latest), rows.size(), judged, leaders.next(view.toMs()));
  }

  /** Every page covers the range that the first did. */
  private BudgetView asOfPage(BudgetView latest, TotalsOrder order) {
    return latest.asOf(order.page().endMs(source.store(), latest.query(), latest.toMs()));
  }

  /** A page's row, which is safe only if it still is as of the latest window. */
  private static Standing heldAs(Standing latest, Standing row) {
    return row.also(latest.reasons().stream().filter(why -> !row.reasons().contains(why)).toList());
  }

  private List<Standing> allowedStandings(BudgetView view, List<Allotment> rows, boolean alone) {
    List<Standing> standings = view.standingsOf(rows, alone);
    requireDuring(view, standings);
    return standings;
  }

  private static List<Allotment> rowsOf(BudgetView view, GroupFilter filter, TotalsOrder order) {
    List<Allotment> rows =
        view.table().select(filter).stream().filter(row -> order.matches(row.group())).toList();
    order.page().requireRoomFor(rows.size(), "budgets");
    return rows;
  }

  /** An order by groups needs no standings. */
  private static TotalsOrder.Leaders leadersOf(
      List<Allotment> rows, List<Standing> all, TotalsOrder order) {
    double[] keys = all.stream().mapToDouble(ORDERS.get(order.measure()).getValue()).toArray();
    Arrays.setAll(keys, at -> Double.isFinite(keys[at]) ? keys[at] : Double.NaN);
    return order.leadersOf(
        rows.size(), at -> rows.get(at).group(), at -> order.field() >= 0 ? 0 : keys[at]);
  }

  private static List<Integer> placesOf(TotalsOrder.Leaders leaders, List<Allotment> rows) {
    Map<GroupKeyValues, Integer> places =
        IntStream.range(0, rows.size())
            .boxed()
            .collect(Collectors.toMap(at -> rows.get(at).group(), at -> at));
    return leaders.keys().stream().map(places::get).toList();
  }

  /** Adds what holds for every row, as of this moment. */
  Answer answer(BudgetView view, int groups, List<Standing> rows, Optional<PageCursor> next) {
    requireDuring(view, rows);
    return answer(view, stalenessOf(view), groups, rows, next);
  }

  private Answer answer(
      BudgetView view,
      Staleness staleness,
      int groups,
      List<Standing> rows,
      Optional<PageCursor> next) {
    List<HoldReason> common = commonReasons(view, staleness);
    return new Answer(
        view, staleness, groups, rows.stream().map(row -> row.also(common)).toList(), next);
  }

  private void requireDuring(BudgetView view, List<Standing> rows) {
    long fromMs =
        rows.stream()
            .mapToLong(row -> row.spending().period().startMs())
            .reduce(view.toMs(), Math::min);
    QueryAccess.requireDuring(source.store(), view.query(), access, fromMs, view.toMs());
  }

  Staleness stalenessOf(BudgetView view) {
    long nowMs = source.clock().getAsLong();
    long overdueMs = Staleness.overdueMs(source.store(), view.query(), view.toMs(), nowMs);
    return Staleness.of(
        overdueMs, source.cluster().silentSources(), view.job(), view.query(), nowMs);
  }

  List<HoldReason> commonReasons(BudgetView view, Staleness staleness) {
    List<HoldReason> reasons = new ArrayList<>();
    if (staleness.isStale()) {
      reasons.add(HoldReason.STALE);
    }
    if (staleness.isOverdue()) {
      reasons.add(HoldReason.OVERDUE);
    }
    if (!staleness.sources().isEmpty()) {
      reasons.add(HoldReason.SILENT_SOURCE);
    }
    if (view.hasStaleTable(source.clock().getAsLong())) {
      reasons.add(HoldReason.STALE_TABLE);
    }
    return reasons;
  }
}
