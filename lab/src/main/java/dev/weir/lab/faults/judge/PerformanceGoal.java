package dev.weir.lab.faults.judge;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** What a run should show besides the promises. These depend on speed; the promises do not. */
public enum PerformanceGoal {
  SHEDS_HALF,
  NODE_FAULTS_ON_TIME,
  NODE_FAULTS_COST_NO_ANSWER,
  ON_TIME_AND_FINITE,
  NO_WINDOW_SPOILED,
  BROKER_FAULTS_COST_ONE_WINDOW,
  STEADY;

  private static final long EARLY_MS = 3000;

  /** Memory is flat if the last third of a run has no more than this times the middle third. */
  private static final double FLAT = 1.1;

  List<CheckedClaim> check(List<FaultRunObservations> runs) {
    return switch (this) {
      case SHEDS_HALF -> List.of(shedsHalf(runs));
      case NODE_FAULTS_ON_TIME -> List.of(onTime(runs), littleIsMissing(runs));
      case NODE_FAULTS_COST_NO_ANSWER -> new FaultsAtCloseJudge(runs).costNoAnswer(onTime(runs));
      case ON_TIME_AND_FINITE -> new FaultsAtCloseJudge(runs).onTimeAndFinite();
      case NO_WINDOW_SPOILED -> List.of(noWindowSpoiled(runs));
      case BROKER_FAULTS_COST_ONE_WINDOW -> List.of(costsOneWindow(runs));
      case STEADY -> runs.stream().flatMap(run -> steady(run).stream()).toList();
    };
  }

  /** Windows that miss input are left out: what was lost was not shed. */
  private static CheckedClaim shedsHalf(List<FaultRunObservations> runs) {
    List<String> slack = new ArrayList<>();
    List<String> shares = new ArrayList<>();
    for (FaultRunObservations run : runs) {
      List<WindowOutcome> whole =
          run.burstWindows().stream().filter(w -> !w.missesInput()).toList();
      double decoded =
          (double) whole.stream().mapToLong(WindowOutcome::eventsDecoded).sum()
              / whole.stream().mapToLong(WindowOutcome::events).sum();
      shares.add(
          "%.0f%% in %d windows, where a node used %.2f CPUs and was %s %.2f"
              .formatted(
                  100 * (1 - decoded),
                  whole.size(),
                  run.cpusUsedIn(whole),
                  run.setup().quota() ? "held to" : "told",
                  run.setup().cpus()));
      if (!(decoded <= 0.5)) {
        slack.add(run.name() + " was not short of CPU; raise --scale");
      }
    }
    return CheckedClaim.unless(
        slack, "At least half of a burst's events are shed", String.join("; ", shares));
  }

  private static CheckedClaim onTime(List<FaultRunObservations> runs) {
    List<String> late = new ArrayList<>();
    int touched = 0;
    for (FaultRunObservations run : runs) {
      for (InjectedFault injected : run.strikes()) {
        List<WindowOutcome> windows = run.chargedTo(injected);
        touched += windows.size();
        windows.stream()
            .filter(WindowOutcome::wasLate)
            .forEach(w -> late.add(blame(run, injected, List.of(w))));
      }
    }
    return new CheckedClaim(
        "99% of the windows that a node's fault touches are on time",
        touched > 0 && late.size() <= touched / 100,
        "%d of %d, over %d faults".formatted(touched - late.size(), touched, faults(runs)),
        late);
  }

  private static CheckedClaim littleIsMissing(List<FaultRunObservations> runs) {
    List<String> breaches = new ArrayList<>();
    int flagged = 0;
    for (FaultRunObservations run : runs) {
      for (InjectedFault injected : run.strikes()) {
        List<WindowOutcome> missing =
            run.chargedTo(injected).stream().filter(WindowOutcome::missesInput).toList();
        flagged += missing.size();
        if (missing.size() > 1
            || missing.stream().anyMatch(w -> w.endMs() - injected.startMs() >= EARLY_MS)) {
          breaches.add(blame(run, injected, missing));
        }
      }
    }
    return CheckedClaim.unless(
        breaches,
        "A node's fault leaves at most one window missing input, and none that closes 3 s after it",
        "%d of %d faults; %d windows flagged"
            .formatted(faults(runs) - breaches.size(), faults(runs), flagged));
  }

  private static CheckedClaim noWindowSpoiled(List<FaultRunObservations> runs) {
    List<WindowOutcome> touched =
        runs.stream()
            .flatMap(run -> run.strikes().stream().flatMap(s -> run.chargedTo(s).stream()))
            .toList();
    List<String> spoiled =
        touched.stream()
            .filter(w -> w.wasLate() || w.missesInput())
            .map(WindowOutcome::toText)
            .toList();
    return new CheckedClaim(
        "No window that a fault touches is late or misses input",
        !touched.isEmpty() && spoiled.isEmpty(),
        "%d of %d; their median spend bound is %.2f%%"
            .formatted(
                touched.size() - spoiled.size(),
                touched.size(),
                100 * FaultsAtCloseJudge.medianArm(touched.stream())),
        spoiled);
  }

  private static CheckedClaim costsOneWindow(List<FaultRunObservations> runs) {
    List<String> breaches = new ArrayList<>();
    for (FaultRunObservations run : runs) {
      for (InjectedFault injected : run.strikes()) {
        List<WindowOutcome> hurt =
            run.chargedTo(injected).stream().filter(w -> w.wasLate() || w.wasDegraded()).toList();
        if (hurt.size() > 1) {
          breaches.add(blame(run, injected, hurt));
        }
      }
    }
    return CheckedClaim.unless(
        breaches,
        "A broker's fault makes at most one window late or degraded",
        "%d of %d faults".formatted(faults(runs) - breaches.size(), faults(runs)));
  }

  private static List<CheckedClaim> steady(FaultRunObservations run) {
    List<String> rebalanced = new ArrayList<>();
    List<String> grown = new ArrayList<>();
    List<String> memory = new ArrayList<>();
    run.vitals().stream()
        .collect(groupingBy(FaultRunObservations.Vitals::node, TreeMap::new, toList()))
        .forEach(
            (node, vitals) -> {
              long more = vitals.get(vitals.size() - 1).assignments() - vitals.get(0).assignments();
              if (more != 0) {
                rebalanced.add(node + " was given " + more + " new assignments");
              }
              double[] heap = thirdsMb(vitals, FaultRunObservations.Vitals::liveHeapBytes);
              double[] resident = thirdsMb(vitals, FaultRunObservations.Vitals::residentBytes);
              String text =
                  "heap %.0f to %.0f MB, resident %.0f to %.0f MB"
                      .formatted(heap[0], heap[1], resident[0], resident[1]);
              memory.add(text);
              if (!(heap[1] <= FLAT * heap[0] && resident[1] <= FLAT * resident[0])) {
                grown.add(node + ": " + text);
              }
            });
    List<WindowOutcome> warm = run.warmWindows();
    return List.of(
        CheckedClaim.unless(
            rebalanced, "With no fault there is no rebalance", warm.size() + " windows"),
        CheckedClaim.unless(
            warm.stream()
                .filter(w -> w.wasLate() || w.missesInput())
                .map(WindowOutcome::toText)
                .toList(),
            "With no fault no window is late or misses input",
            "slowest " + warm.stream().mapToLong(WindowOutcome::delayMs).max().orElse(0) + " ms"),
        CheckedClaim.unless(grown, "With no fault memory is flat", String.join("; ", memory)));
  }

  /** The means over the middle third and over the last. The first is for warming up. */
  private static double[] thirdsMb(
      List<FaultRunObservations.Vitals> all, ToLongFunction<FaultRunObservations.Vitals> bytes) {
    int third = all.size() / 3;
    double[] means = new double[2];
    for (int i = 0; i < 2; i++) {
      int from = all.size() - (2 - i) * third;
      means[i] =
          all.subList(from, from + third).stream().mapToLong(bytes).average().orElse(Double.NaN)
              / 1e6;
    }
    return means;
  }

  private static int faults(List<FaultRunObservations> runs) {
    return runs.stream().mapToInt(run -> run.strikes().size()).sum();
  }

  static String blame(
      FaultRunObservations run, InjectedFault injected, List<WindowOutcome> windows) {
    return "%s: %s after %s"
        .formatted(
            run.name(), windows.stream().map(WindowOutcome::toText).toList(), injected.toText());
  }
}
