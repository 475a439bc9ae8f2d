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

  double cores = 1;
  double scanNs = 200;
  double peekNs;
  double decodeNs = 400;
  double decodeShare = 0.04;

  Late late = Late.NONE;
  private double backlog;
  double worstBacklogS;
  double worstLagAtCloseS;

  private final Controller controller;
  private final Schedule schedule;
  private long nowMs;
  private double arrivedInWindow;

  Plant(Controller controller) {
    this(controller, SCHEDULE);
  }

  Plant(Controller controller, Schedule schedule) {
    this.controller = controller;
    this.schedule = schedule;
    nowMs = schedule.windowMs();
  }

  /** The start of the window after the one that the clock is in. */
  long nextWindowMs() {
    return nowMs - nowMs % schedule.windowMs() + schedule.windowMs();
  }

  /** Adds to, or takes from, what waits to be read of the window that the clock is in. */
  void addBacklog(double events) {
    backlog = Math.max(0, backlog + events);
    arrivedInWindow += events;
  }

  /** Gives the budget after each tick. */
  List<Budget> run(double eventsPerSecond, double seconds) {
    List<Budget> budgets = new ArrayList<>();
    for (int tick = 0; tick < seconds * 1000 / TICK_MS; tick++) {
      nowMs += TICK_MS;
      backlog += eventsPerSecond * TICK_MS / 1e3;
      arrivedInWindow += eventsPerSecond * TICK_MS / 1e3;
      Usage usage = new Usage();
      double usedCores = read(controller.ruling().budget(), usage);
      worstBacklogS = Math.max(worstBacklogS, backlog / eventsPerSecond);
      long intoWindowMs = nowMs % schedule.windowMs();
      if (intoWindowMs == 0) {
        arrivedInWindow = 0;
        worstLagAtCloseS =
            Math.max(
                worstLagAtCloseS, backlog * eventNs(controller.ruling().budget()) / 1e9 / cores);
      }
      boolean owesLastWindow = backlog > arrivedInWindow + 1;
      long closeMs = nextWindowMs() - (owesLastWindow ? schedule.windowMs() : 0);
      double closing =
          owesLastWindow
              ? backlog - arrivedInWindow
              : backlog + eventsPerSecond * (closeMs - nowMs) / 1e3;
      Live live =
          new Live(eventsPerSecond, (long) backlog, closeMs, closing, List.of(eventsPerSecond));
      controller.tick(new Load(nowMs, new Cpu(cores, usedCores, 0), live, late, false), usage);
      budgets.add(controller.ruling().budget());
    }
    return budgets;
  }

  /** Gives the share of the core that it used. */
  private double read(Budget budget, Usage usage) {
    long events = (long) Math.min(backlog, cores * TICK_MS * 1e6 / eventNs(budget));
    long opened = (long) (events * budget.blockKeep());
    backlog -= (double) events;
    usage.fetched(opened, (long) (opened * FETCH_NS));
    long cpuNs = (long) (opened * openedNs(budget));
    if (budget.decodesAll()) {
      usage.decodedAll(opened, cpuNs);
      usage.rehearsed(opened / 200, (long) (opened / 200.0 * (scanNs + peekNs)), 0);
    } else {
      long decodes = (long) (opened * decoded(budget));
      usage.sampled(opened, cpuNs, decodes, budget.effort());
    }
    return events * eventNs(budget) / 1e6 / TICK_MS;
  }

  private double eventNs(Budget budget) {
    return budget.blockKeep() * (FETCH_NS + openedNs(budget));
  }

  private double openedNs(Budget budget) {
    return scanNs + (budget.decodesAll() ? 0 : peekNs) + decoded(budget) * decodeNs;
  }

  private double decoded(Budget budget) {
    return Math.min(1, decodeShare * budget.effort());
  }
}
