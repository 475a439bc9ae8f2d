package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.ResultStore;
import java.util.Currency;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.server.Request;

/** The paths under /api. openapi.json describes them. */
record ApiRoutes(
    ApiDataSource source,
    SseStreams streams,
    Regions regions,
    Optional<DemoButtonProxy> demo,
    Optional<Currency> currency) {

  static final int TOTAL_BYTES = 300;
  private static final Pattern QUERY =
      Pattern.compile(
          "/api/queries/([^/]+)/(latest|history|totals|cumulative|audit|breakdown|metrics|stream|dashboard)");
  private static final Pattern BUDGET = Pattern.compile("/api/budgets/([^/]+)(/stream)?");
  private static final Pattern BUTTON = Pattern.compile("/api/demo/(burst|kill-node)");

  /** These are answered for a removed query too, since they say so if they are stale. */
  private static final Set<String> ABOUT_THE_PAST = Set.of("totals", "cumulative", "breakdown");

  /** Large totals are added up only if it runs {@code alone}, on the thread for slow requests. */
  Reply answer(String path, Request request, AccessRights access, boolean alone) {
    Matcher button = BUTTON.matcher(path);
    if (button.matches() && demo.isPresent()) {
      Router.requireMethod(request, "POST");
      Authenticator.requireOperator(access);
      return Reply.json(demo.get().press(button.group(1), request));
    }
    Matcher question = QUERY.matcher(path);
    if (question.matches()) {
      Router.requireMethod(request, "GET");
      return results(question.group(1), question.group(2), request, access, alone);
    }
    Matcher budget = BUDGET.matcher(path);
    if (budget.matches()) {
      Router.requireMethod(request, "GET");
      return budget(budget.group(1), budget.group(2) != null, request, access, alone);
    }
    if (path.equals("/api/job")) {
      Router.requireMethod(request, "GET");
      return Reply.json(
          JobAndClusterResponses.job(source.store(), access, demo.isPresent(), currency));
    }
    if (path.equals("/api/cluster")) {
      Router.requireMethod(request, "GET");
      Authenticator.requireOperator(access);
      return Reply.json(JobAndClusterResponses.cluster(source, new QueryParameters(request)));
    }
    throw Router.noSuchPath();
  }

  private Reply budget(
      String name, boolean isStream, Request request, AccessRights access, boolean alone) {
    QueryParameters params = new QueryParameters(request);
    BudgetsApi api = new BudgetsApi(source, access);
    BudgetView view = api.view(name);
    if (!source.current().getAsBoolean()) {
      throw ApiDataSource.behind();
    }
    if (!isStream) {
      Regions.Own own =
          (fresh, asOfMs, lone) -> api.ofRegion(api.view(name), fresh, currency, asOfMs, lone);
      return regions
          .answer(request, params, view.budget().byNames(), alone, own)
          .orElseGet(() -> Reply.of(api.list(view, params, currency, alone)));
    }
    GroupFilter filter = api.takeFilter(view, params);
    return exchange -> streams.subscribe(api, view, filter, exchange);
  }

  private Reply results(
      String queryName, String question, Request request, AccessRights access, boolean alone) {
    QueryParameters params = new QueryParameters(request);
    int last =
        ABOUT_THE_PAST.contains(question) ? source.store().versions().lastWith(queryName) : 0;
    Job job = job(params, last > 0 ? last : source.store().versions().current());
    if (question.equals("stream") && request.getHeaders().contains("Last-Event-ID")) {
      requireNotRemoved(job, queryName);
    }
    Query query = query(job, queryName);
    if (!source.current().getAsBoolean()) {
      throw ApiDataSource.behind();
    }
    ResultsApi results = new ResultsApi(source, job, params, access, currency, alone);
    return switch (question) {
      case "latest" -> Reply.of(results.latest(query));
      case "history" -> Reply.of(results.history(query));
      case "totals" -> {
        Regions.Own own =
            (fresh, asOfMs, lone) ->
                new ResultsApi(source, job, fresh, access, currency, lone)
                    .totalsOfRegion(query, asOfMs);
        yield regions
            .answer(request, params, AuthorizedGroupFilter.names(job, query), alone, own)
            .orElseGet(() -> Reply.of(results.totals(query).owningItemsOf(TOTAL_BYTES)));
      }
      case "cumulative" -> Reply.of(results.cumulative(query).owningItemsOf(TOTAL_BYTES));
      case "metrics" -> Reply.of(results.metrics(query).owningItemsOf(TOTAL_BYTES / 10));
      case "audit" -> Reply.of(results.audit(query));
      case "breakdown" -> Reply.of(results.breakdown(query).owningItemsOf(TOTAL_BYTES));
      case "dashboard" -> {
        DashboardSelection view = DashboardSelection.take(job, query, params, access);
        yield exchange -> streams.subscribe(view, exchange);
      }
      default -> {
        AuthorizedGroupFilter selection = AuthorizedGroupFilter.take(job, query, params, access);
        yield exchange -> streams.subscribe(selection, exchange);
      }
    };
  }

  private Job job(QueryParameters params, int usualVersion) {
    ResultStore store = source.store();
    int current = store.versions().current();
    String asked = params.one("job_version").orElse(Integer.toString(usualVersion));
    if (!asked.matches("[1-9][0-9]{0,8}") || Integer.parseInt(asked) > current) {
      throw ApiError.badRequest("Make 'job_version' a number from 1 to " + current + ".");
    }
    return store.versions().job(Integer.parseInt(asked)).orElseThrow();
  }

  /** A client that resumes may have yet to get a removed query's last windows. */
  private void requireNotRemoved(Job job, String name) {
    int last = source.store().versions().lastWith(name);
    if (last > 0 && job.queries().stream().noneMatch(query -> query.name().equals(name))) {
      throw new ApiError(
          410,
          "job_changed",
          "The query was removed. Resume with job_version=%d to get its last windows."
              .formatted(last));
    }
  }

  private static Query query(Job job, String name) {
    var queries = job.queries();
    return queries.stream()
        .filter(query -> query.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                ApiError.notFound(
                    "Choose a query from: " + queries.stream().map(Query::name).toList() + "."));
  }
}
