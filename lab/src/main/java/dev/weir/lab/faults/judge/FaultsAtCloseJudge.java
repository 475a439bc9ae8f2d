package dev.weir.lab.faults.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Judges faults that were aimed at closes. Shares are of the struck windows alone, one for each
 * fault, so that the easier windows in which a victim stays away do not thin the bad ones out.
 */
final class FaultsAtCloseJudge {

  private static final double MOST_WIDENING = 1.5;

  private record Struck(FaultRunObservations run, InjectedFault strike, WindowOutcome window) {
    Stream<WindowOutcome> neighbours(int step) {
      long endMs = window.endMs() + step * FaultRunObservations.WINDOW_MS;
      return run.windows().stream().filter(other -> other.endMs() == endMs);
    }
  }

  private final List<FaultRunObservations> runs;
  private final List<Struck> struck = new ArrayList<>();

  FaultsAtCloseJudge(List<FaultRunObservations> runs) {
    this.runs = runs;
    for (FaultRunObservations run : runs) {
      for (InjectedFault strike : run.strikes()) {
        run.touchedBy(strike).stream()
            .findFirst()
            .ifPresent(window -> struck.add(new Struck(run, strike, window)));
      }
    }
  }

  /** {@code touchedOnTime} is about every window until a victim was back. */
  List<CheckedClaim> costNoAnswer(CheckedClaim touchedOnTime) {
    return List.of(
        atMost(1, WindowOutcome::wasLate, "99% of the struck windows are on time"),
        touchedOnTime,
        atMost(5, WindowOutcome::missesInput, "95% of the struck windows have no missing input"),
        noneIsOpen(),
        staysNarrow());
  }

  List<CheckedClaim> onTimeAndFinite() {
    return List.of(
        atMost(0, WindowOutcome::wasLate, "Every struck window is on time"), noneIsOpen());
  }

  private CheckedClaim atMost(int percent, Predicate<WindowOutcome> bad, String claim) {
    List<String> breaches =
        struck.stream()
            .filter(each -> bad.test(each.window()))
            .map(each -> PerformanceGoal.blame(each.run(), each.strike(), List.of(each.window())))
            .toList();
    return new CheckedClaim(
        claim,
        !struck.isEmpty() && 100 * breaches.size() <= percent * struck.size(),
        "%d of %d".formatted(struck.size() - breaches.size(), struck.size()),
        breaches);
  }

  private CheckedClaim noneIsOpen() {
    List<String> breaches = new ArrayList<>();
    int windows = 0;
    int missing = 0;
    for (FaultRunObservations run : runs) {
      for (WindowOutcome window : run.warmWindows()) {
        windows++;
        missing += window.missesInput() ? 1 : 0;
        if (window.wasOpen()) {
          breaches.add(run.name() + ": " + window.toText());
        }
      }
    }
    return CheckedClaim.unless(
        breaches,
        "No window has an open bound",
        "%d of %d are finite; %d miss input"
            .formatted(windows - breaches.size(), windows, missing));
  }

  private CheckedClaim staysNarrow() {
    double own = medianArm(struck.stream().map(Struck::window));
    double before = medianArm(struck.stream().flatMap(each -> each.neighbours(-1)));
    double around =
        medianArm(struck.stream().flatMap(s -> Stream.concat(s.neighbours(-1), s.neighbours(1))));
    String cpus =
        runs.stream()
            .map(
                run ->
                    "a node used %.3f CPUs and was %s %.3f"
                        .formatted(
                            run.cpusUsedIn(run.warmWindows()),
                            run.setup().quota() ? "held to" : "told",
                            run.setup().cpus()))
            .distinct()
            .toList()
            .toString();
    return new CheckedClaim(
        "The struck windows' median spend bound is at most 1.5 times that of those around them",
        own <= MOST_WIDENING * around,
        "%.2f%% against %.2f%%, and %.2f%% in those just before; %s"
            .formatted(100 * own, 100 * around, 100 * before, cpus),
        List.of());
  }

  /** Of those without unread input, which has room for the worst case and no goal of width. */
  static double medianArm(Stream<WindowOutcome> windows) {
    double[] arms =
        windows
            .filter(w -> !w.missesInput() || w.wasOpen())
            .mapToDouble(w -> Objects.requireNonNullElse(w.spendArm(), Double.POSITIVE_INFINITY))
            .sorted()
            .toArray();
    return arms.length == 0 ? Double.NaN : arms[arms.length / 2];
  }
}
