package dev.weir.lab.verify.audit;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.lab.verify.truth.Census;
import dev.weir.lab.verify.truth.Span;
import dev.weir.lab.verify.truth.Totals;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Judges what {@code weir recount} makes of one query's windows, digit for digit. */
public final class BillAudit {

  private final Job job;
  private final Query query;
  private final Census census;
  private final Span span;
  private final boolean mayBeRefused;

  private BillAudit(Job job, Query query, Census census, List<Report.Window> run) {
    this.job = job;
    this.query = query;
    this.census = census;
    span =
        new Span(run.get(0).windowStart(), run.get(run.size() - 1).windowStart() + job.windowMs());
    mayBeRefused =
        run.stream().anyMatch(window -> window.reasons().contains(Reasons.MISSING_INPUT));
  }

  /** For the last unbroken run of checked windows whose truth is known; empty if there is none. */
  public static Optional<BillAudit> of(Job job, Query query, Census census, Report report) {
    List<Report.Window> run = new ArrayList<>();
    for (Report.Window window : report.windows()) {
      long startMs = window.windowStart();
      if (window.query().equals(query.name()) && !census.window(startMs).mayHoldUnplaced()) {
        if (!run.isEmpty() && run.get(run.size() - 1).windowStart() + job.windowMs() < startMs) {
          run.clear();
        }
        run.add(window);
      }
    }
    return run.isEmpty() ? Optional.empty() : Optional.of(new BillAudit(job, query, census, run));
  }

  /** The windows to bill. */
  public Span span() {
    return span;
  }

  /**
   * Judges a bill that was made.
   *
   * @param rows for each group as the decoder spells it, its measures
   */
  public Report.Bill made(Map<List<String>, List<BigDecimal>> rows) {
    Map<List<String>, Totals> unbilled = new HashMap<>(census.total(query, span));
    Findings findings = new Findings();
    rows.forEach(
        (values, measures) -> {
          List<String> group = literals(values);
          Totals truth = unbilled.remove(group);
          if (truth == null) {
            findings.add(Breach.WRONG_BILL, at("%s has no events".formatted(group)));
          } else {
            compare(group, measures, truth, findings);
          }
        });
    unbilled.keySet().forEach(group -> findings.add(Breach.WRONG_BILL, at(group + " is left out")));
    return new Report.Bill(query.name(), windows(), rows.size(), null, findings.violations());
  }

  private void compare(
      List<String> group, List<BigDecimal> billed, Totals truth, Findings findings) {
    for (int i = 0; i < billed.size(); i++) {
      BigDecimal exact = truth.decimal(query, i).orElse(null);
      BigDecimal given = billed.get(i);
      if (exact == null || given == null
          ? exact != null || given != null
          : exact.compareTo(given) != 0) {
        String name = query.measures().get(i).name();
        findings.add(
            Breach.WRONG_BILL,
            at("%s of %s is %s, billed as %s".formatted(name, group, exact, given)));
      }
    }
  }

  /**
   * Judges a refusal. It needs a cause that the results show, unless it blames something that can
   * have happened since the census.
   */
  public Report.Bill refused(String why, boolean blamesLostInput) {
    Findings findings = new Findings();
    if (blamesLostInput && !mayBeRefused) {
      findings.add(Breach.REFUSED_BILL, at(why));
    }
    return new Report.Bill(query.name(), windows(), 0, why, findings.violations());
  }

  private List<String> literals(List<String> values) {
    return IntStream.range(0, values.size())
        .mapToObj(i -> job.fields().get(query.groupBy().get(i)).literal(values.get(i)))
        .toList();
  }

  private int windows() {
    return span.windows(job.windowMs()).length;
  }

  private String at(String problem) {
    return query.name() + ": " + problem;
  }
}
