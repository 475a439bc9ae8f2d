package dev.weir.gateway.http;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.health.SilentSource;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.store.CoverageAudit;
import dev.weir.gateway.store.RangeTotals;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.CumulativeSeries;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.TotalsRules;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The API's endpoints for one query's results. */
final class ResultsApi {

  private static final int MOST_HISTORY_ROWS = 100_000;
  private static final int MOST_TOTALS = 10_000;
  private static final int MOST_POINTS = 400;

  private final ResultStore store;
  private final BudgetsApi budgets;
  private final Job job;
  private final QueryParameters params;
  private final AccessRights access;
  private final Optional<Currency> currency;
  private final List<SilentSource> silent;
  private final long nowMs;

  /** Whether it runs on the one thread that may add up large totals. */
  private final boolean alone;

  ResultsApi(
      ApiDataSource source,
      Job job,
      QueryParameters params,
      AccessRights access,
      Optional<Currency> currency,
      boolean alone) {
    this.alone = alone;
    this.currency = currency;
    silent = source.cluster().silentSources();
    nowMs = source.clock().getAsLong();
    store = source.store();
    budgets = new BudgetsApi(source, access);
    this.job = job;
    this.params = params;
    this.access = access;
  }

  ChunkedBody latest(Query query) {
    Optional<CsvFormat.Money> csv = takeCsv(query);
    AuthorizedGroupFilter selection = AuthorizedGroupFilter.take(job, query, params, access);
    WindowResult window = store.latest(query).orElseThrow(ResultsApi::noResultsYet);
    QueryAccess.requireDuring(store, selection, window);
    return csv.isPresent()
        ? CsvFormat.windows(
            List.of(window), selection.of(window.query()), selection::rowsOf, csv.get())
        : JsonFormat.window(
            new ChunkedBody(ChunkedBody.JSON).owning(selection.bytes()), window, selection);
  }

  ChunkedBody history(Query query) {
    Optional<CsvFormat.Money> csv = takeCsv(query);
    List<String> fields = AuthorizedGroupFilter.names(job, query);
    boolean recounts =
        switch (params.unlessField("recounts", fields).orElse("false")) {
          case "true" -> true;
          case "false" -> false;
          default -> throw ApiError.badRequest("Make 'recounts' true or false.");
        };
    Optional<String> step = params.unlessField("step", fields);
    List<String> by = fields.contains("by") ? List.of() : takeBy();
    if (step.isPresent() || !by.isEmpty()) {
      return steps(new Question(query, by), step, csv);
    }
    RequestedWindowRange.Asked asked = RequestedWindowRange.Asked.take(params);
    // A field named top has always been a filter here.
    PageRequest request =
        PageRequest.take(params.asFilter("top", fields), MOST_HISTORY_ROWS, fields, fields.size());
    AuthorizedGroupFilter selection = AuthorizedGroupFilter.take(job, query, params, access);
    long latestEndMs = latestEndMs(query, request);
    RequestedWindowRange range = resolve(asked, query, latestEndMs);
    if (csv.isPresent() && !store.versions().isUniform(query, range.fromMs(), range.toMs())) {
      throw ApiError.badRequest(
          "The query's measures were changed within this range, and CSV has one header. Shorten the range, or ask for JSON.");
    }
    List<WindowResult> windows =
        recounts
            ? store.totals().recountedWindows(query, range.fromMs(), range.toMs()).stream()
                .map(WindowResult::asPublished)
                .toList()
            : store.windows(query, range.fromMs(), range.toMs());
    // A HOP reaches back before the range.
    windows.forEach(window -> QueryAccess.requireDuring(store, selection, window));
    HistoryPage page = new HistoryPage(windows, selection.filter(), request, latestEndMs);
    ChunkedBody body =
        csv.isPresent()
            ? CsvFormat.windows(page.windows(), selection, page::rowsOf, csv.get())
            : JsonFormat.history(page, range, windowsIn(range, query) - windows.size(), selection);
    return PageRequest.withNext(body.owning(selection.bytes()), page.next());
  }

  ChunkedBody totals(Query query) {
    return totals(query, takeBy());
  }

  /** Totals from whichever query of the job splits this one's groups by the fields asked for. */
  ChunkedBody breakdown(Query query) {
    List<String> by = takeBy();
    List<String> needed = new ArrayList<>(by);
    AuthorizedGroupFilter.names(job, query).stream().filter(params::hasField).forEach(needed::add);
    List<Query> sources = breakdowns(job, query, access);
    for (Query source : sources) {
      if (!by.isEmpty() && AuthorizedGroupFilter.names(job, source).containsAll(needed)) {
        return totals(source, by);
      }
    }
    if (!access.reader()) {
      throw ApiError.forbidden(
          "Your token grants no groups. Ask for one with a weir_groups claim.");
    }
    throw ApiError.badRequest(adviceOnBreakdowns(sources));
  }

  private String adviceOnBreakdowns(List<Query> sources) {
    if (sources.isEmpty()) {
      return "This query has no breakdown. Add a query to the job that groups by one more field.";
    }
    return sources.stream()
        .map(source -> String.join(", ", AuthorizedGroupFilter.names(job, source)))
        .collect(
            Collectors.joining(
                "; or ", "Give 'by', and take it and any filters from among: ", "."));
  }

  /** The queries that measure the same events as this one, by some field that it lacks. */
  static List<Query> breakdowns(Job job, Query query, AccessRights access) {
    return job.queries().stream()
        .filter(other -> other.where().equals(query.where()))
        .filter(other -> other.unique().equals(query.unique()))
        .filter(other -> !query.stated().groupBy().containsAll(other.stated().groupBy()))
        .filter(
            other ->
                other.composition().isEmpty() || !new TotalsRules(job, other).names().isEmpty())
        .filter(other -> other.isInEventTime() == query.isInEventTime())
        .filter(other -> QueryAccess.mayRead(job, other, access))
        .toList();
  }

  private ChunkedBody totals(Query query, List<String> by) {
    Optional<CsvFormat.Money> csv = takeCsv(query);
    Question question = new Question(query, by);
    return format(question.whole(), csv);
  }

  /** This region's part of the totals of all, with the windows that end by a time. */
  RegionPart totalsOfRegion(Query query, long asOfMs) {
    List<String> by = takeBy();
    Optional<CsvFormat.Money> csv = takeCsv(query);
    Question question = new Question(query, by, asOfMs);
    if (rulesOf(query).sketches().size() > 0) {
      throw ApiError.badRequest(
          "Percentiles and distinct counts are not added over regions. Use a query without them.");
    }
    return question.ofRegion(sum -> format(sum, csv).owningItemsOf(ApiRoutes.TOTAL_BYTES));
  }

  private static ChunkedBody format(TotalsResponse totals, Optional<CsvFormat.Money> csv) {
    return PageRequest.withNext(
        csv.isPresent()
            ? CsvFormat.totals(List.of(totals), csv.get())
            : JsonFormat.totals(new ChunkedBody(ChunkedBody.JSON), totals),
        totals.next());
  }

  /** A request for totals. Making one takes the rest of the parameters. */
  private final class Question {
    final Query query;
    final RequestedWindowRange.Asked asked = RequestedWindowRange.Asked.take(params);
    final RequestedWindowRange range;
    private final AuthorizedGroupFilter selection;
    private final List<String> measures;
    private final int[] positions;
    private final TotalsOrder order;
    private final long latestEndMs;
    private final long overdueMs;

    Question(Query query, List<String> by) {
      this(query, by, Long.MAX_VALUE);
    }

    Question(Query query, List<String> by, long asOfMs) {
      this.query = query;
      List<String> names = AuthorizedGroupFilter.names(job, query);
      PageRequest page = PageRequest.take(params, MOST_TOTALS, names, by.size());
      Optional<String> sort = params.one("sort");
      String search = params.one("search").orElse("");
      selection = AuthorizedGroupFilter.take(job, query, params, access).forTotals(job);
      if (!names.containsAll(by)) {
        throw ApiError.badRequest("Choose 'by' from: " + String.join(", ", names) + ".");
      }
      measures = totalled(query);
      positions = by.stream().mapToInt(names::indexOf).toArray();
      List<Field> byFields = IntStream.of(positions).mapToObj(selection.fields()::get).toList();
      order = TotalsOrder.of(sort, search, page, byFields, measures);
      overdueMs = overdueMs(asked, query);
      long ownMs = latestEndMs(query, page);
      latestEndMs =
          asOfMs < ownMs
              ? store.versions().scheduleAt(query, asOfMs).windows().endAtOrBefore(asOfMs)
              : ownMs;
      range = resolve(asked, query, latestEndMs);
    }

    TotalsResponse whole() {
      return over(range, order);
    }

    TotalsResponse over(RequestedWindowRange part, TotalsOrder onPage) {
      var ranking = new TotalsAdder(store, job, selection, part, alone).rank(positions, onPage);
      return response(
          part, ranking.first(), ranking.matches(), ranking.leaders().next(latestEndMs));
    }

    /** Only a step that has the cursor's group could find it by its digest, so it is found here. */
    TotalsOrder orderOfSteps() {
      return order.page().after().filter(PageCursor::isAbridged).isEmpty()
          ? order
          : order.on(
              new TotalsAdder(store, job, selection, range, alone)
                  .rank(positions, order)
                  .leaders()
                  .page());
    }

    RegionPart ofRegion(Function<TotalsResponse, ChunkedBody> format) {
      RangeTotals.Sum all = new TotalsAdder(store, job, selection, range, alone).add(positions);
      var span = store.totals().span(query, range.fromMs(), range.toMs());
      GroupTotal withoutRows =
          positions.length == 0
              ? all.totals().get(0) // Every region has that one.
              : span.running(selection.filter().and(positions[0], List.of()), positions)
                  .withoutRows(new GroupKeyValues(new String[positions.length]));
      TotalsResponse own = response(range, all, all.totals().size(), Optional.empty());
      return new RegionTotals(
          rulesOf(query),
          store.totals().memory(),
          RegionScope.of(selection.fields(), selection.filter(), access),
          selection.filter().project(positions),
          own,
          withoutRows,
          latestEndMs,
          order,
          format);
    }

    private TotalsResponse response(
        RequestedWindowRange part, RangeTotals.Sum sum, int groups, Optional<PageCursor> next) {
      return new TotalsResponse(
          query,
          part,
          part.isClippedByChange(store.versions(), query),
          store.totals().span(query, part.fromMs(), part.toMs()).hasUncertainCut(),
          staleness(
              query,
              part.toMs() < range.toMs() ? 0 : overdueMs,
              part.toMs() < latestEndMs ? part.toMs() : nowMs),
          sum.counts(),
          ShownUnusedEvents.of(sum.unused(), job, access.readsEveryGroup(), sum.totals()),
          order.by(),
          measures,
          groups,
          sum.totals(),
          next);
    }
  }

  private ChunkedBody steps(
      Question question, Optional<String> step, Optional<CsvFormat.Money> csv) {
    RequestedWindowRange range = question.range;
    List<Long> boundsMs =
        stepBounds(question.query, question.asked, range, stepMs(question.query, step, 0));
    store.totals().series(question.query, boundsMs); // So that old rollups are read in one go.
    List<RequestedWindowRange> parts = new ArrayList<>();
    for (int index = 1; index < boundsMs.size(); index++) {
      parts.add(
          new RequestedWindowRange(
              boundsMs.get(index - 1), boundsMs.get(index), index == 1 && range.clipped()));
    }
    StepsPage page = StepsPage.of(parts, question.orderOfSteps(), question::over);
    ChunkedBody body =
        csv.isPresent()
            ? CsvFormat.totals(page.steps(), csv.get())
            : JsonFormat.steps(question.query, range, page.steps(), page.next());
    return PageRequest.withNext(body.owningItemsOf(ApiRoutes.TOTAL_BYTES), page.next());
  }

  private long stepMs(Query query, Optional<String> step, long usualMs) {
    return Math.max(
        store.versions().schedule(query).slideMs(),
        step.map(text -> RequestedWindowRange.durationMs("step", text)).orElse(usualMs));
  }

  /** A range's ends, and the first window boundary from the end of each step between them. */
  private List<Long> stepBounds(
      Query query, RequestedWindowRange.Asked asked, RequestedWindowRange range, long stepMs) {
    if ((range.toMs() - range.fromMs()) / stepMs > MOST_POINTS) {
      throw ApiError.badRequest(
          "That is over %d points. Lengthen 'step' or shorten the range.".formatted(MOST_POINTS));
    }
    List<Long> boundsMs = new ArrayList<>(List.of(range.fromMs()));
    long atMs = range.fromMs();
    do {
      long endMs = asked.endOfStep(atMs, stepMs);
      atMs = Math.min(range.toMs(), store.versions().scheduleAt(query, endMs).roundUp(endMs));
      boundsMs.add(atMs);
    } while (atMs < range.toMs());
    return boundsMs;
  }

  /**
   * For Prometheus: totals if a range or {@code by} is given, and else the latest window's rows.
   */
  ChunkedBody metrics(Query query) {
    List<String> fields = AuthorizedGroupFilter.names(job, query);
    params.asFilter("after", fields);
    if (Stream.of("by", "from", "to", "last", "tz", "sort", "search", "after")
        .anyMatch(params::has)) {
      Question question = new Question(query, takeBy());
      TotalsResponse totals = question.whole();
      ChunkedBody body = PrometheusFormat.totals(totals, rulesOf(query));
      return PageRequest.withNext(
          withBudgets(body, question.selection, question.order.page()), totals.next());
    }
    PageRequest page = PageRequest.take(params, MOST_TOTALS, fields, fields.size());
    AuthorizedGroupFilter selection = AuthorizedGroupFilter.take(job, query, params, access);
    WindowResult window = store.latest(query).orElseThrow(ResultsApi::noResultsYet);
    QueryAccess.requireDuring(store, selection, window);
    Staleness staleness = staleness(query, overdueMs(query, window.endMs()), nowMs);
    return withBudgets(
        PrometheusFormat.window(window, selection, page, staleness.ms()), selection, page);
  }

  private ChunkedBody withBudgets(
      ChunkedBody body, AuthorizedGroupFilter selection, PageRequest page) {
    return PrometheusFormat.budgets(body, budgets.ofQuery(job, selection, page, alone));
  }

  private Staleness staleness(Query query, long overdueMs, long reachMs) {
    return Staleness.of(overdueMs, silent, job, query, reachMs);
  }

  /** How long ago the first window that was asked for, but is not in the range, was due. */
  private long overdueMs(RequestedWindowRange.Asked asked, Query query) {
    long untilMs = asked.holdsUntilMs(within(asked, query, latestEndMs(query)));
    boolean whole = asked.toMs().filter(toMs -> toMs <= untilMs).isPresent();
    return whole ? 0 : overdueMs(query, untilMs);
  }

  private long overdueMs(Query query, long lastEndMs) {
    return Staleness.overdueMs(store, query, lastEndMs, nowMs);
  }

  private TotalsRules rulesOf(Query query) {
    return store.versions().rulesOfSaved(store.versions().keyOf(query));
  }

  private List<String> totalled(Query query) {
    TotalsRules rules = rulesOf(query);
    if (rules.names().isEmpty()) {
      throw ApiError.badRequest(rules.whyNone());
    }
    return rules.names();
  }

  /** A total as it grew over a range. */
  ChunkedBody cumulative(Query query) {
    RequestedWindowRange.Asked asked = RequestedWindowRange.Asked.take(params);
    Optional<String> step = params.one("step");
    AuthorizedGroupFilter selection =
        AuthorizedGroupFilter.take(job, query, params, access).forTotals(job);
    List<String> measures = totalled(query);
    long overdueMs = overdueMs(asked, query);
    long latestEndMs = latestEndMs(query);
    RequestedWindowRange range = resolve(asked, query, latestEndMs);
    long lengthMs = range.toMs() - range.fromMs();
    long stepMs =
        stepMs(
            query,
            step,
            lengthMs > 2 * 86_400_000L ? 86_400_000L : lengthMs > 3_600_000 ? 900_000L : 60_000L);
    List<Long> boundsMs = stepBounds(query, asked, range, stepMs);
    new TotalsAdder(store, job, selection, range, alone).requireMemory(new int[0]);
    CumulativeSeries series = store.totals().series(query, boundsMs);
    List<CumulativeSeries.Point> points = series.cumulative(selection.filter());
    return JsonFormat.cumulative(
        query,
        range,
        range.isClippedByChange(store.versions(), query),
        staleness(query, overdueMs, range.toMs() < latestEndMs ? range.toMs() : nowMs),
        stepMs,
        measures,
        ShownUnusedEvents.of(
            points.get(points.size() - 1).unused(),
            job,
            access.readsEveryGroup(),
            List.of(points.get(points.size() - 1).total())),
        points);
  }

  /** It is about all of the query's groups together, so only some readers get its amounts. */
  ChunkedBody audit(Query query) {
    RequestedWindowRange.Asked asked = RequestedWindowRange.Asked.take(params).orToday();
    params.rejectRest();
    AuthorizedGroupFilter.take(job, query, params, access);
    RequestedWindowRange range = resolve(asked, query, latestEndMs(query));
    CoverageAudit audit = store.totals().audit(query, range.fromMs(), range.toMs());
    return JsonFormat.audit(
        query, range, access.readsEveryGroup() ? audit : audit.withoutAmounts());
  }

  private List<String> takeBy() {
    return params.all("by").stream()
        .flatMap(list -> List.of(list.split(",")).stream())
        .distinct()
        .toList();
  }

  /** Empty for JSON. */
  private Optional<CsvFormat.Money> takeCsv(Query query) {
    return CsvFormat.Money.take(params, job, query, currency);
  }

  private long latestEndMs(Query query) {
    return store.latestEndMs(query).orElseThrow(ResultsApi::noResultsYet);
  }

  private long latestEndMs(Query query, PageRequest page) {
    return page.endMs(store, query, latestEndMs(query));
  }

  private RequestedWindowRange resolve(
      RequestedWindowRange.Asked asked, Query query, long latestEndMs) {
    RequestedWindowRange range = within(asked, query, latestEndMs);
    QueryAccess.requireDuring(store, query, access, range.fromMs(), range.toMs());
    return range;
  }

  private RequestedWindowRange within(
      RequestedWindowRange.Asked asked, Query query, long latestEndMs) {
    return asked.within(
        store.versions().firstPositionMs(query),
        latestEndMs,
        timeMs -> store.versions().scheduleAt(query, timeMs));
  }

  private long windowsIn(RequestedWindowRange range, Query query) {
    return store.versions().windowsIn(query, range.fromMs(), range.toMs());
  }

  private static ApiError noResultsYet() {
    return new ApiError(
        404, "no_results_yet", "No window has closed yet. Ask again after the first.");
  }
}
