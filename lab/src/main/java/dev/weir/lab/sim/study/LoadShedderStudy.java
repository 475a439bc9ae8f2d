package dev.weir.lab.sim.study;

import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BurstSchedule;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Whether the fast loop answers a burst in time, whatever becomes of the plan. */
@Command(name = "controller", description = "Check the controller on steps, flapping and spikes.")
public final class LoadShedderStudy extends Study {

  private static final int WINDOWS = 6;
  private static final int DRAWN = 4;
  private static final long BURST_MS = 20_000;
  private static final long LATE_PLAN_MS = 3_000;

  /** What a case is held to. Each includes those before it, and every promise. */
  private enum Aim {
    DEADLINE,
    /** Where effort has cause to move later on, or blocks are shed once the burst has lasted. */
    NO_RINGING,
    QUICK_SETTLING
  }

  private record Case(
      String name, Aim aim, ReaderFleetSpec fleet, BurstSchedule bursts, boolean planIsLost) {}

  @Option(names = "--readers", description = "Default: ${DEFAULT-VALUE}.")
  private int readers = 400;

  @Option(names = "--phases", split = ",", description = "When in a window steps come, in ms.")
  private List<Long> phases = List.of(5_000L, 0L, 2_500L, 7_500L, 9_700L);

  @Override
  void run() {
    List<Case> cases = cases();
    List<BurstResponseTrace> responses = inParallel(cases, this::respond);
    MarkdownTable table =
        new MarkdownTable(
            "load",
            "plan",
            "late or incomplete",
            "slowest result",
            "worst lag",
            "settled after",
            "variance over a level keep",
            "switches",
            "inexact windows after",
            "good");
    List<Chart> budgets = new ArrayList<>();
    List<Chart> lags = new ArrayList<>();
    for (int i = 0; i < cases.size(); i++) {
      Case each = cases.get(i);
      BurstResponseTrace response = responses.get(i);
      boolean once = each.bursts().everyMs() == BurstSchedule.ONCE;
      table.add(
          each.name(),
          each.planIsLost() ? "lost" : "3 s late",
          response.windowsMissed(),
          response.summary().longestDelayMs() + " ms",
          "%.2f s".formatted(response.worstLagS()),
          once ? "%.1f s".formatted(response.settlingS()) : "-",
          once ? "%.2f".formatted(response.unsteadiness()) : "-",
          response.mostSwitches(),
          once ? response.windowsUntilExact() : "-",
          percent(response.summary().goodByGroup(), 1));
      judge(each, response);
      if (i < DRAWN) {
        budgets.add(response.charts(each.name()).get(0));
        lags.add(response.charts(each.name()).get(1));
      }
    }
    print(table);
    int columns = budgets.size();
    budgets.addAll(lags);
    String caption = readers + " readers, with the plan 3 s late. ./weir simulate controller";
    plot("controller.svg", () -> new Figure(caption, columns, budgets));
  }

  private List<Case> cases() {
    BurstSchedule first = BurstSchedule.step(SimulatedJobs.WINDOW_MS + phases.get(0), BURST_MS, 5);
    BurstSchedule flapping = new BurstSchedule(SimulatedJobs.WINDOW_MS, 3_000, 7_000, 5, 0);
    ReaderFleetSpec dear =
        new ReaderFleetSpec(
            ReaderFleetSpec.SIZED.busy(), false, CpuCosts.MEASURED.withDecodeNs(1_500));
    List<Case> cases = new ArrayList<>();
    cases.add(
        new Case("5x, keys spread", Aim.QUICK_SETTLING, ReaderFleetSpec.SPREAD, first, false));
    cases.add(new Case("5x, undersized", Aim.NO_RINGING, ReaderFleetSpec.UNDERSIZED, first, false));
    cases.add(
        new Case(
            "20x",
            Aim.NO_RINGING,
            ReaderFleetSpec.SIZED,
            BurstSchedule.step(18_000, 13_000, 20),
            false));
    cases.add(new Case("flapping", Aim.DEADLINE, ReaderFleetSpec.SIZED, flapping, false));
    cases.add(
        new Case(
            "flapping, undersized", Aim.DEADLINE, ReaderFleetSpec.UNDERSIZED, flapping, false));
    cases.add(new Case("5x, keys spread", Aim.NO_RINGING, ReaderFleetSpec.SPREAD, first, true));
    cases.add(
        new Case("5x, barely fits", Aim.QUICK_SETTLING, ReaderFleetSpec.NEARLY_FULL, first, false));
    cases.add(new Case("5x, tight", Aim.QUICK_SETTLING, ReaderFleetSpec.TIGHT, first, false));
    cases.add(new Case("5x, dear decodes", Aim.QUICK_SETTLING, dear, first, false));
    for (long phase : phases) {
      BurstSchedule step = BurstSchedule.step(SimulatedJobs.WINDOW_MS + phase, BURST_MS, 5);
      String name = "5x at " + phase / 1e3 + " s";
      cases.add(new Case(name, Aim.QUICK_SETTLING, ReaderFleetSpec.SIZED, step, false));
      cases.add(new Case(name, Aim.QUICK_SETTLING, ReaderFleetSpec.SIZED, step, true));
      if (phase != phases.get(0)) {
        cases.add(
            new Case(name + ", keys spread", Aim.NO_RINGING, ReaderFleetSpec.SPREAD, step, true));
        cases.add(
            new Case(name + ", keys spread", Aim.NO_RINGING, ReaderFleetSpec.SPREAD, step, false));
        cases.add(
            new Case(
                name + ", barely fits", Aim.NO_RINGING, ReaderFleetSpec.NEARLY_FULL, step, false));
        cases.add(new Case(name + ", tight", Aim.NO_RINGING, ReaderFleetSpec.TIGHT, step, false));
        cases.add(
            new Case(name + ", undersized", Aim.DEADLINE, ReaderFleetSpec.UNDERSIZED, step, false));
      }
    }
    return cases;
  }

  private BurstResponseTrace respond(Case each) {
    SimulationConfig config = each.fleet().under(each.bursts(), readers, seed());
    long planDelayMs = each.planIsLost() ? SimulationConfig.NEVER : LATE_PLAN_MS;
    return BurstResponseTrace.of(config.withPlanDelayMs(planDelayMs), WINDOWS, cluster -> {});
  }

  private void judge(Case each, BurstResponseTrace response) {
    String where = " in " + each.name();
    demand(response.report().passed(), response.report().breaches() + where);
    demand(response.windowsMissed() == 0, "a window was late or incomplete" + where);
    if (!each.fleet().equals(ReaderFleetSpec.UNDERSIZED) && each.bursts().factor() <= 5) {
      demand(response.summary().goodByGroup() >= 0.99, "answers were not good" + where);
    }
    if (each.aim().compareTo(Aim.NO_RINGING) >= 0) {
      demand(response.mostSwitches() == 1, "a reader went back and forth" + where);
      demand(response.windowsUntilExact() <= 2, "not exact again within two windows" + where);
      demand(response.unsteadiness() <= 1.1, "the keep probability was unsteady" + where);
      demand(response.summary().longestDelayMs() < 1000, "a result took a second" + where);
      demand(response.worstLagS() < 1, "a reader fell a second behind" + where);
    }
    if (each.aim() == Aim.QUICK_SETTLING) {
      demand(response.settlingS() <= 1, "a reader took over a second to settle" + where);
    }
  }
}
