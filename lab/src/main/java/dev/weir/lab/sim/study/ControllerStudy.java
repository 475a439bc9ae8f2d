package dev.weir.lab.sim.study;

import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.sim.cluster.Blueprint;
import dev.weir.lab.sim.cluster.Prices;
import dev.weir.lab.traffic.Bursts;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Whether the fast loop answers a burst in time, whatever becomes of the plan. */
@Command(name = "controller", description = "Check the controller on steps, flapping and spikes.")
public final class ControllerStudy extends Study {

  private static final int WINDOWS = 6;
  private static final long BURST_MS = 20_000;
  private static final long LATE_PLAN_MS = 3_000;

  /** The burst overloads exact work by half, and can be scanned. */
  private static final double SIZED = 0.3;

  /** The burst cannot even be scanned, so blocks must go. */
  static final double UNDERSIZED = 0.7;

  /** What a case is held to, besides the deadline and every promise. */
  private enum Aim {
    DEADLINE,
    NO_RINGING,
    PROMPT
  }

  private record Case(
      String name, Aim aim, double busy, Bursts bursts, long planDelayMs, Prices prices, boolean drawn) {}

  @Option(names = "--readers", description = "Default: ${DEFAULT-VALUE}.")
  private int readers = 400;

  @Option(names = "--phases", split = ",", description = "When in a window steps come, in ms.")
  private List<Long> phases = List.of(5_000L, 0L, 2_500L, 7_500L, 9_700L);

  @Override
  void run() {
    List<Case> cases = cases();
    List<Response> responses = inParallel(cases, this::respond);
    Table table =
        new Table(
            "load", "plan", "late or incomplete", "slowest result", "worst lag", "settled after",
            "switches", "inexact windows after", "good");
    List<Chart> budgets = new ArrayList<>();
    List<Chart> lags = new ArrayList<>();
    for (int i = 0; i < cases.size(); i++) {
      Case each = cases.get(i);
      Response response = responses.get(i);
      boolean once = each.bursts().everyMs() == Bursts.ONCE;
      table.add(
          each.name(),
          each.planDelayMs() == Blueprint.NEVER ? "lost" : "3 s late",
          response.windowsMissed(),
          response.summary().longestDelayMs() + " ms",
          "%.2f s".formatted(response.worstLagS()),
          once ? "%.1f s".formatted(response.settlingS()) : "-",
          response.mostSwitches(),
          once ? response.windowsUntilExact() : "-",
          percent(response.summary().goodByGroup(), 1));
      judge(each, response);
      if (each.drawn()) {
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
    List<Case> cases = new ArrayList<>();
    Prices prices = Prices.MEASURED;
    for (long phase : phases) {
      Bursts step = Bursts.step(10_000 + phase, BURST_MS, 5);
      String name = "5x at " + phase / 1e3 + " s";
      boolean drawn = phase == phases.get(0);
      cases.add(new Case(name, Aim.PROMPT, SIZED, step, LATE_PLAN_MS, prices, drawn));
      cases.add(new Case(name, Aim.PROMPT, SIZED, step, Blueprint.NEVER, prices, false));
      cases.add(new Case(name + ", undersized", Aim.NO_RINGING, UNDERSIZED, step, LATE_PLAN_MS, prices, drawn));
    }
    Bursts step = Bursts.step(15_000, BURST_MS, 5);
    Prices dear = prices.withDecodeNs(1_500);
    cases.add(new Case("5x, dear decodes", Aim.NO_RINGING, SIZED, step, LATE_PLAN_MS, dear, false));
    Bursts flapping = new Bursts(10_000, 3_000, 7_000, 5, 0);
    cases.add(new Case("flapping", Aim.DEADLINE, SIZED, flapping, LATE_PLAN_MS, prices, true));
    cases.add(new Case("flapping, undersized", Aim.DEADLINE, UNDERSIZED, flapping, LATE_PLAN_MS, prices, false));
    Bursts spike = Bursts.step(18_000, 13_000, 20);
    cases.add(new Case("20x", Aim.NO_RINGING, SIZED, spike, LATE_PLAN_MS, prices, true));
    return cases;
  }

  private Response respond(Case each) {
    Blueprint fleet = Response.fleet(readers, each.busy(), each.bursts(), each.prices(), seed());
    return Response.of(fleet.withPlanDelayMs(each.planDelayMs()), WINDOWS, cluster -> {});
  }

  private void judge(Case each, Response response) {
    String where = " in " + each.name();
    demand(response.report().passed(), response.report().breaches() + where);
    demand(response.windowsMissed() == 0, "a window was late or incomplete" + where);
    if (each.aim() != Aim.DEADLINE) {
      demand(response.mostSwitches() == 1, "a reader went back and forth" + where);
      demand(response.windowsUntilExact() <= 2, "not exact again within two windows" + where);
    }
    if (each.aim() == Aim.PROMPT) {
      demand(response.worstLagS() < 1, "a reader fell a second behind" + where);
      demand(response.settlingS() <= 1, "a reader took over a second to settle" + where);
    }
  }
}
