package dev.weir.tools.verify.audit;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.WindowSpec;
import dev.weir.gateway.http.CsvFormat;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.QueryTruth;
import dev.weir.tools.verify.truth.WindowRange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges what {@code weir recount} prints for each query: a plain one character for character. */
public final class RecountCommandAudit {

  /** What the command wrote to its standard output and its standard error. */
  public record Printed(boolean succeeded, String csv, String complaint) {}

  /** Causes of a refusal that can have come about since the census. */
  private static final List<String> EXCUSES =
      List.of("retention has deleted", "Cannot read the log");

  /** The cause that any result's missing input can excuse. */
  private static final String LOSS = "has lost some of its input";

  /** The command that a refusal for a time in doubt must name. */
  private static final Pattern ACCEPT =
      Pattern.compile("weir accept .*--from (\\S+Z) --to (\\S+Z)");

  private final Job job;
  private final InputCensus census;
  private final BiFunction<Query, WindowRange, Printed> command;

  public RecountCommandAudit(
      Job job, InputCensus census, BiFunction<Query, WindowRange, Printed> command) {
    this.job = job;
    this.census = census;
    this.command = command;
  }

  /** Adds to a report the verdicts on bills for the windows that it has checked. */
  public AuditReport addTo(AuditReport report) {
    return addTo(report, query -> 0);
  }

  /**
   * The same for a job that has changed.
   *
   * @param sinceMs since when a query has had these windows. One that starts earlier has no bill
   */
  public AuditReport addTo(AuditReport report, ToLongFunction<Query> sinceMs) {
    BreachTally breaches = new BreachTally();
    List<AuditReport.Bill> bills = new ArrayList<>();
    for (Query query : job.queries()) {
      List<AuditReport.Window> run =
          lastRun(query, report).stream()
              .filter(window -> window.windowStart() >= sinceMs.applyAsLong(query))
              .toList();
      // A bill chooses its rows by the estimates of sketches, which the truth cannot foretell.
      if (!run.isEmpty() && !(query.isSelective() && query.stated().hasSketches())) {
        bills.add(judge(query, run, breaches));
      }
    }
    return report.with(bills, breaches.violations());
  }

  /** The last unbroken run of checked windows whose truth is known. */
  private List<AuditReport.Window> lastRun(Query query, AuditReport report) {
    List<AuditReport.Window> run = new ArrayList<>();
    WindowSpec windows = ResultSchedule.of(job, query).windows();
    QueryTruth truth = new QueryTruth(job, query, census);
    for (AuditReport.Window window : report.windows()) {
      long endMs = window.windowEnd();
      if (window.query().equals(query.name()) && !truth.counts(endMs).mayHoldUnplaced()) {
        if (!run.isEmpty() && run.get(run.size() - 1).windowEnd() + windows.slideMs() < endMs) {
          run.clear();
        }
        run.add(window);
      }
    }
    // Windows are asked for by their start, which cumulative ones share, so it takes all or none.
    Map<Long, Long> byStart =
        run.stream()
            .collect(Collectors.groupingBy(AuditReport.Window::windowStart, Collectors.counting()));
    long sharing =
        windows.kind() == WindowSpec.Kind.CUMULATE ? windows.sizeMs() / windows.slideMs() : 1;
    return run.stream().filter(window -> byStart.get(window.windowStart()) == sharing).toList();
  }

  private AuditReport.Bill judge(Query query, List<AuditReport.Window> run, BreachTally breaches) {
    long fromMs = run.get(0).windowStart();
    WindowRange span =
        new WindowRange(
            fromMs,
            run.get(run.size() - 1).windowStart() + ResultSchedule.of(job, query).slideMs());
    Printed printed = command.apply(query, span);
    if (!printed.succeeded()) {
      if (!isExcused(query, run, printed.complaint())) {
        breaches.add(ContractBreachKind.REFUSED_BILL, query.name() + ": " + printed.complaint());
      }
      return new AuditReport.Bill(query.name(), run.size(), 0, printed.complaint());
    }
    if (query.composition().isPresent() || query.hasSketches()) {
      List<WindowRange> windows =
          run.stream().map(each -> new WindowRange(each.windowStart(), each.windowEnd())).toList();
      int rows =
          new ComposedRecountCheck(job, query, census, breaches).check(windows, printed.csv());
      return new AuditReport.Bill(query.name(), run.size(), rows, null);
    }
    Map<List<String>, ExactGroupTotals> truth = census.total(query, span);
    Map<String, Integer> surplus = new TreeMap<>();
    printed.csv().lines().skip(1).forEach(line -> surplus.merge(line, 1, Integer::sum));
    truth.forEach(
        (group, totals) ->
            lines(query, span, group, totals)
                .forEach(line -> surplus.merge(line, -1, Integer::sum)));
    surplus.values().removeIf(count -> count == 0);
    surplus.forEach(
        (line, count) ->
            breaches.add(
                ContractBreachKind.WRONG_BILL,
                query.name() + (count > 0 ? " has " : " lacks ") + line));
    return new AuditReport.Bill(query.name(), run.size(), truth.size(), null);
  }

  /** A doubt excuses a refusal only if a result of that very time says that it missed input. */
  private boolean isExcused(Query query, List<AuditReport.Window> run, String complaint) {
    Stream<AuditReport.Window> flagged =
        run.stream().filter(window -> window.reasons().contains(DegradedReasons.MISSING_INPUT));
    Matcher accept = ACCEPT.matcher(complaint);
    if (accept.find()) {
      Optional<EventTime> time = query.composition().flatMap(ComposedQuery::eventTime);
      long fromMs =
          Instant.parse(accept.group(1)).toEpochMilli()
              - ResultSchedule.of(job, query).latenessMs();
      long toMs =
          Instant.parse(accept.group(2)).toEpochMilli()
              + time.map(EventTime::earlinessMs).orElse(0L);
      return flagged.anyMatch(each -> each.windowStart() <= toMs && each.windowEnd() > fromMs);
    }
    return (complaint.contains(LOSS) && flagged.findAny().isPresent())
        || EXCUSES.stream().anyMatch(complaint::contains);
  }

  /** A group's record, which is one line unless a name has a line break. */
  private Stream<String> lines(
      Query query, WindowRange span, List<String> group, ExactGroupTotals totals) {
    StringJoiner record = new StringJoiner(",");
    record.add(Instant.ofEpochMilli(span.fromMs()) + "," + Instant.ofEpochMilli(span.toMs()));
    for (int i = 0; i < group.size(); i++) {
      record.add(CsvFormat.cell(job.fields().get(query.groupBy().get(i)), group.get(i)));
    }
    for (int i = 0; i < query.measures().size(); i++) {
      record.add(
          totals.decimal(query, i).map(sum -> sum.stripTrailingZeros().toPlainString()).orElse(""));
    }
    return record.toString().lines();
  }
}
