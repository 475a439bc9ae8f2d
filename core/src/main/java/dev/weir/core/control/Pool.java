package dev.weir.core.control;

import dev.weir.core.control.Controller.Cpu;
import dev.weir.core.control.Controller.Late;
import dev.weir.core.control.Controller.Live;
import dev.weir.core.control.Controller.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Puts the readers of one node, each on its own thread, under one controller that sees the sum of
 * their loads. Apart, a lightly loaded one would stay exact on the CPU for want of which its
 * neighbour sheds blocks. One thread at a time.
 */
public final class Pool {

  /**
   * The CPU that the readers may use between them.
   *
   * @param enforced whether the system holds them to it. If not, what they use beyond it is a debt.
   * @param backgroundCores in use by work that stops as soon as the readers want it
   */
  public record Allowance(double cores, boolean enforced, double backgroundCores) {
    public Allowance(double cores, boolean enforced) {
      this(cores, enforced, 0);
    }
  }

  /** Seconds of the allowance. Any more is forgiven. */
  static final double MOST_DEBT_S = 8;

  /** So is what it takes to load and warm the code, which a small node could never repay. */
  private static final double WARMING_CPU_S = 2;

  /** A reader that is blocked for this long has a backlog that no shedding would shorten. */
  private static final long STALE_MS = 3000;

  /** A reader's load is its arrivals over this long, and its backlog. */
  private static final double DEMAND_S = 2;

  private final Controller controller;
  private final Supplier<Allowance> allowance;
  private final List<Load> loads = new ArrayList<>();
  private long tickedMs;
  private double debtCpuS;
  private double everUsedCpuS;

  public Pool(Controller controller, Supplier<Allowance> allowance) {
    this.controller = controller;
    this.allowance = allowance;
  }

  /** The controller of one more reader, whose {@link Cpu#cores} is what its thread can get. */
  public Controller join() {
    loads.add(Load.NONE);
    int member = loads.size() - 1;
    return new Controller() {
      @Override
      public void tick(Load load, Usage usage) {
        report(member, load, usage);
      }

      @Override
      public Ruling ruling() {
        return controller.ruling();
      }
    };
  }

  private void report(int member, Load load, Usage usage) {
    long nowMs = load.nowMs();
    loads.set(member, load);
    List<Load> fresh = loads.stream().filter(l -> Math.abs(nowMs - l.nowMs()) < STALE_MS).toList();
    Live live = fresh.stream().map(Load::live).reduce(Live::plus).orElseThrow();
    Late late = fresh.stream().map(Load::late).reduce(Late.NONE, Late::plus);
    double used = fresh.stream().mapToDouble(each -> each.cpu().usedCores()).sum();
    Allowance allowed = allowance.get();
    double elapsedS = Math.max(0, Math.min(STALE_MS, nowMs - tickedMs)) / 1e3;
    // Waiting costs something too, and must not keep a very small node in debt for ever.
    double charged = controller.ruling().mayRead() ? used : Math.min(used, allowed.cores() / 2);
    everUsedCpuS += used * elapsedS;
    boolean free = allowed.enforced() || everUsedCpuS < WARMING_CPU_S;
    double owed = free ? 0 : debtCpuS + (charged - allowed.cores()) * elapsedS;
    debtCpuS = Math.max(0, Math.min(owed, MOST_DEBT_S * allowed.cores()));
    tickedMs = nowMs;

    // The node is done when its slowest reader is, however much CPU the others leave.
    // One that gets less than they do is being crowded by them, and the system will even that out.
    double yielded = allowed.backgroundCores() / fresh.size();
    double canGet = fresh.stream().mapToDouble(each -> canGet(each, yielded)).sum();
    double cores = Math.min(allowed.cores(), canGet);
    for (Load each : fresh) {
      double core = Math.max(canGet(each, yielded), canGet / fresh.size());
      cores = Math.min(cores, core * demand(live) / demand(each.live()));
    }
    controller.tick(
        new Load(nowMs, new Cpu(cores, used, debtCpuS), live, late, load.keysAreHashed()), usage);
  }

  /** What a thread lost to background work is there for it, and so is no reason to shed. */
  private static double canGet(Load load, double yieldedCores) {
    return Math.max(load.cpu().cores(), Math.min(1, load.cpu().cores() + yieldedCores));
  }

  private static double demand(Live live) {
    return 1 + live.eventsPerSecond() * DEMAND_S + (double) live.backlogEvents();
  }
}
