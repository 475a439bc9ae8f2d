package dev.weir.lab.sim.rival;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Ruling;
import dev.weir.core.control.Usage;
import dev.weir.core.sample.Budget;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The usual design: one PID controller watches the worst latency, and tells every reader how much
 * work to do. It acts on the logarithm of that work, so its gains suit a burst of any height.
 */
public final class CentralPid {

  /**
   * How it is tuned and how fast it is heard.
   *
   * @param periodMs how often it learns the latency
   * @param delayMs how long its word takes to reach the readers
   */
  public record Tuning(double kp, double ki, double kd, long periodMs, long delayMs) {}

  private static final double SET_POINT_S = 0.3;

  /** Sampling on target takes about this share of exact work. Below it, blocks must go. */
  private static final double SCAN_SHARE = 0.5;

  private static final double LEAST_WORK = 0.005;

  private final Tuning tuning;
  private final NavigableMap<Long, Budget> byArrival = new TreeMap<>(Map.of(0L, Budget.EXACT));
  private long nowMs;
  private double work = 1;
  private double error = -SET_POINT_S;
  private double change;

  public CentralPid(Tuning tuning) {
    this.tuning = tuning;
  }

  /** In velocity form, so that nothing winds up while the output is at a limit. */
  public void observe(long timeMs, double latencyS) {
    nowMs = timeMs;
    if (timeMs % tuning.periodMs() != 0) {
      return;
    }
    double periodS = tuning.periodMs() / 1e3;
    double newChange = latencyS - SET_POINT_S - error;
    error += newChange;
    double push =
        tuning.kp() * newChange
            + tuning.ki() * error * periodS
            + tuning.kd() * (newChange - change) / periodS;
    change = newChange;
    work = Math.max(LEAST_WORK, Math.min(1, work * Math.exp(-push)));
    Budget budget = work == 1 ? Budget.EXACT : new Budget(Math.min(1, work / SCAN_SHARE), 1);
    byArrival.put(timeMs + tuning.delayMs(), budget);
  }

  /** A reader's end of it, which only obeys. */
  public Controller follower() {
    return new Controller() {
      private boolean caughtUp;

      @Override
      public void tick(Load load, Usage usage) {
        caughtUp = load.live().backlogEvents() <= SET_POINT_S * load.live().eventsPerSecond();
      }

      @Override
      public Ruling ruling() {
        return Ruling.of(byArrival.floorEntry(nowMs).getValue(), caughtUp);
      }
    };
  }
}
