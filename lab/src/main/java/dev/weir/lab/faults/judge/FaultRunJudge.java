package dev.weir.lab.faults.judge;

import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.audit.ContractBreachKind;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Holds the logbooks of one or more runs against the promises and their goals. It is pure. */
public final class FaultRunJudge {

  private static final int MOST_DETAILS = 12;

  /** The promise about recounts comes after the four about results. */
  private static final int RECOUNTS = 5;

  private final List<FaultRunObservations> runs;
  private final List<CheckedClaim> findings = new ArrayList<>();

  public FaultRunJudge(List<FaultRunObservations> runs) {
    this.runs = runs;
    findings.addAll(List.of(fired(), bounds()));
    if (!runs.stream().allMatch(FaultRunObservations::hadOperator)) {
      findings.add(saved());
    }
    findings.addAll(List.of(replayed(), once(), flagged(), recounted(), caughtUp(), survived()));
    findings.addAll(List.of(streamed(), fresh(), totalled()));
    for (PerformanceGoal goal : PerformanceGoal.values()) {
      List<FaultRunObservations> aiming =
          runs.stream().filter(run -> run.setup().goals().contains(goal)).toList();
      if (!aiming.isEmpty()) {
        findings.addAll(goal.check(aiming));
      }
    }
  }

  public List<CheckedClaim> findings() {
    return List.copyOf(findings);
  }

  public boolean passed() {
    return findings.stream().allMatch(CheckedClaim::holds);
  }

  private CheckedClaim fired() {
    long faults = all(FaultRunObservations::strikes).count();
    return CheckedClaim.unless(
        cases(run -> run.strikes().stream().filter(s -> !s.fired()).map(InjectedFault::toText)),
        "Every fault fired",
        "%d faults over %d windows in %d runs".formatted(faults, windows(w -> true), runs.size()));
  }

  private CheckedClaim bounds() {
    List<AuditReport.Slice> slices =
        all(FaultRunObservations::coverage)
            .filter(s -> s.measure().equals("all") && s.answers().equals("all"))
            .toList();
    long count = slices.stream().mapToLong(AuditReport.Slice::count).sum();
    double held = slices.stream().mapToDouble(s -> s.covered() * s.count()).sum();
    return CheckedClaim.unless(
        breaches(1),
        "1. The exact value is inside the bound at the stated rate",
        "%d of %d bounds that are neither exact nor open".formatted(Math.round(held), count));
  }

  private CheckedClaim saved() {
    AckOutcomeCounts acks =
        runs.stream()
            .map(FaultRunObservations::acks)
            .reduce(AckOutcomeCounts.NONE, AckOutcomeCounts::plus);
    List<String> breaches = new ArrayList<>(breaches(2));
    if (acks.saved() == 0 || acks.expired() > 0) {
      breaches.add("Some acknowledgements went unchecked: " + acks);
    }
    return CheckedClaim.unless(
        breaches,
        "2. An acknowledged event is saved",
        "%,d found unchanged".formatted(acks.saved()));
  }

  private CheckedClaim replayed() {
    return CheckedClaim.unless(
        windowCases(
            w ->
                w.replayed() == WindowReplayOutcome.DIFFERENT
                    || w.replayed() == WindowReplayOutcome.ABSENT),
        "2. Replay gives the same bytes",
        "%d windows; %d more had their input deleted"
            .formatted(
                windows(w -> w.replayed() == WindowReplayOutcome.SAME),
                windows(w -> w.replayed() == WindowReplayOutcome.INPUT_DELETED)));
  }

  private CheckedClaim once() {
    List<String> breaches = new ArrayList<>(breaches(3));
    breaches.addAll(windowCases(window -> !window.cameExactlyOnce()));
    // With no sure stamp to show that a delay was inside the commit, none is excused.
    breaches.addAll(
        cases(
            run ->
                run.windows().stream()
                    .filter(w -> run.skewedABroker() && w.wasLateUnmarked())
                    .map(WindowOutcome::toText)));
    return CheckedClaim.unless(
        breaches,
        "3. One final result for each window, by the deadline or marked late",
        "%d late, of which %d were delayed unmarked inside the commit and %d on the way to the client"
            .formatted(
                windows(WindowOutcome::wasLate),
                windows(
                    w ->
                        w.wasLateUnmarked()
                            && w.committedMs() != null
                            && w.committedMs() > FaultRunObservations.DEADLINE_MS),
                windows(
                    w ->
                        w.wasLateUnmarked()
                            && w.committedMs() != null
                            && w.committedMs() <= FaultRunObservations.DEADLINE_MS)));
  }

  private CheckedClaim flagged() {
    return CheckedClaim.unless(
        breaches(4),
        "4. Lost input or a missed target widens the bound and flags it",
        "%d windows flagged, %d of them for missing input"
            .formatted(windows(WindowOutcome::wasDegraded), windows(WindowOutcome::missesInput)));
  }

  private CheckedClaim recounted() {
    return CheckedClaim.unless(
        breaches(RECOUNTS),
        "Every recount is exact and comes once, and none that was waited for is lost",
        String.join(
            "; ",
            cases(run -> Stream.ofNullable(run.recounts()).map(AuditReport.Recounts::toText))));
  }

  private CheckedClaim caughtUp() {
    return CheckedClaim.unless(
        cases(
            run ->
                run.firstAnswers().stream()
                    .filter(a -> a.answeredEndMs() < a.knownEndMs())
                    .map(Object::toString)),
        "A node that returns catches up before it answers",
        all(FaultRunObservations::firstAnswers).count() + " first answers");
  }

  private CheckedClaim streamed() {
    return CheckedClaim.unless(
        cases(run -> run.served().streamBreaches(run.windows())),
        "A stream gives each window once, as on the topic, and late if it was committed late",
        "%d windows over %d connections"
            .formatted(served(s -> s.stream().size()), served(GatewayResponses::connections)));
  }

  private CheckedClaim fresh() {
    return CheckedClaim.unless(
        cases(run -> run.served().staleAnswers(run.windows()).map(Object::toString)),
        "A gateway that is five seconds behind refuses to answer",
        served(s -> s.latest().size()) + " answers");
  }

  private CheckedClaim totalled() {
    return CheckedClaim.unless(
        cases(run -> run.served().totals().breaches()),
        "Totals hold the exact sum, and are the same on every gateway",
        "%d exact; %d of %d other bounds held"
            .formatted(
                served(s -> s.totals().exact()),
                served(s -> s.totals().bounded() - s.totals().missed()),
                served(s -> s.totals().bounded())));
  }

  private long served(ToLongFunction<GatewayResponses> count) {
    return runs.stream().map(FaultRunObservations::served).mapToLong(count).sum();
  }

  private CheckedClaim survived() {
    List<String> breaches = new ArrayList<>(cases(run -> run.crashes().stream()));
    breaches.addAll(
        cases(
            run ->
                run.strikes().stream()
                    .filter(s -> s.backMs() == InjectedFault.NEVER)
                    .map(InjectedFault::toText)));
    return CheckedClaim.unless(
        breaches,
        "No process ends by itself, and every victim comes back",
        breaches.size() + " exceptions");
  }

  private List<String> breaches(int promise) {
    return cases(
        run ->
            run.violations().stream()
                .filter(violation -> promiseOf(violation.breach()) == promise)
                .filter(v -> v.breach() != ContractBreachKind.UNMARKED_LATE || !run.skewedABroker())
                .map(v -> "%s %d times: %s".formatted(v.breach(), v.count(), v.examples())));
  }

  private static int promiseOf(ContractBreachKind breach) {
    return switch (breach) {
      case WRONG_RECOUNT, REPEATED_RECOUNT, LOST_RECOUNT -> RECOUNTS;
      case LOST_EVENT -> 2;
      case NO_RESULT,
          REPEATED_RESULT,
          SHARDS,
          ROW_COUNT,
          REPEATED_GROUP,
          NOT_ATOMIC,
          UNMARKED_ROW,
          UNMARKED_LATE ->
          3;
      case EVENT_COUNT,
          DEGRADED_FLAG,
          UNFLAGGED_WIDTH,
          MISSING_FLAG,
          UNFLAGGED_LOSS,
          UNFLAGGED_STAMPS,
          UNFLAGGED_INVALID ->
          4;
      default -> 1;
    };
  }

  private <T> Stream<T> all(Function<FaultRunObservations, List<T>> part) {
    return runs.stream().flatMap(run -> part.apply(run).stream());
  }

  private long windows(Predicate<WindowOutcome> test) {
    return all(FaultRunObservations::windows).filter(test).count();
  }

  private List<String> windowCases(Predicate<WindowOutcome> test) {
    return cases(run -> run.windows().stream().filter(test).map(WindowOutcome::toText));
  }

  private List<String> cases(Function<FaultRunObservations, Stream<String>> ofRun) {
    return runs.stream()
        .flatMap(run -> ofRun.apply(run).map(text -> run.name() + ": " + text))
        .toList();
  }

  public void print(PrintWriter out) {
    out.println();
    FaultEffectTable.print(runs, out);
    out.println();
    for (FaultRunObservations run : runs) {
      out.printf(
          "%s: a node used %.2f CPUs on average; %.0f%% of the machine's CPU time was stolen%n",
          run.name(), run.cpusUsedIn(run.warmWindows()), 100 * run.stolenShare());
    }
    for (CheckedClaim finding : findings) {
      out.printf(
          "%s  %s: %s%n",
          finding.holds() ? "holds " : "BROKEN", finding.claim(), finding.figures());
      finding.details().stream().limit(MOST_DETAILS).forEach(text -> out.print(text.indent(10)));
    }
    out.flush();
  }
}
