package dev.weir.core.control;

import dev.weir.core.control.Controller.Cpu;
import dev.weir.core.control.Controller.Late;
import dev.weir.core.control.Controller.Live;
import dev.weir.core.control.Controller.Load;
import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Budget;
import java.util.ArrayList;
import java.util.List;

/**
 * A queue on one core, whose costs the test knows and the controller does not. Unless they are
 * changed, it can decode 1.56M events a second, and scan 3.9M.
 */
final class Plant {

  static final Schedule SCHEDULE = new Schedule(10_000, 2_000);

  private static final long TICK_MS = 100;
  private static final double FETCH_NS = 40;

  double scanNs = 200;
  double decodeNs = 400;
  double decodeShare = 0.04;
  boolean wantsPlan;
  boolean hasDigests;
  Late late = Late.NONE;
  double backlog;
  double worstBacklogS;
  double worstLagAtCloseS;

  private final Controller controller;
  private long nowMs = SCHEDULE.windowMs();

  Plant(Controller controller) {
    this.controller = controller;
  }

  /** The start of the window after the one that the clock is in. */
  long nextWindowMs() {
    return nowMs - nowMs % SCHEDULE.windowMs() + SCHEDULE.windowMs();
  }

  /** Gives the budget after each tick. */
  List<Budget> run(double eventsPerSecond, double seconds) {
    List<Budget> budgets = new ArrayList<>();
    for (int tick = 0; tick < seconds * 1000 / TICK_MS; tick++) {
      nowMs += TICK_MS;
      backlog += eventsPerSecond * TICK_MS / 1e3;
      Usage usage = new Usage();
      double usedCores = read(controller.ruling().budget(), usage);
      worstBacklogS = Math.max(worstBacklogS, backlog / eventsPerSecond);
      long intoWindowMs = nowMs % SCHEDULE.windowMs();
      if (intoWindowMs == 0) {
        worstLagAtCloseS =
            Math.max(worstLagAtCloseS, backlog * eventNs(controller.ruling().budget()) / 1e9);
      }
      boolean owesLastWindow = backlog / eventsPerSecond > intoWindowMs / 1e3;
      long closeMs = nextWindowMs() - (owesLastWindow ? SCHEDULE.windowMs() : 0);
      Live live = new Live(eventsPerSecond, (long) backlog, closeMs);
      controller.tick(new Load(nowMs, new Cpu(1, usedCores, 0), live, late, wantsPlan), usage);
      budgets.add(controller.ruling().budget());
    }
    return budgets;
  }

  /** Gives the share of the core that it used. */
  private double read(Budget budget, Usage usage) {
    long events = (long) Math.min(backlog, TICK_MS * 1e6 / eventNs(budget));
    long opened = (long) (events * budget.blockKeep());
    backlog -= (double) events;
    usage.fetched(events, (long) (events * FETCH_NS));
    long cpuNs = (long) (opened * openedNs(budget));
    if (budget.decodesAll()) {
      usage.decodedAll(opened, cpuNs);
    } else {
      long decodes = (long) (opened * decoded(budget));
      usage.sampled(opened, cpuNs, decodes, budget.effort(), hasDigests);
    }
    return events * eventNs(budget) / 1e6 / TICK_MS;
  }

  private double eventNs(Budget budget) {
    return FETCH_NS + budget.blockKeep() * openedNs(budget);
  }

  private double openedNs(Budget budget) {
    return scanNs + decoded(budget) * decodeNs;
  }

  private double decoded(Budget budget) {
    return Math.min(1, decodeShare * budget.effort());
  }
}
