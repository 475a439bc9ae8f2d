package dev.weir.core.control;

import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Budget;

/**
 * Weir's {@link Controller}. It computes what an event may cost, from the arrival rate, the
 * backlog, the CPU and the time left, and so answers a step in one tick. It has no integral term to
 * wind up and waits for no other machine.
 *
 * <p>It gives up accuracy down a ladder, cheapest first:
 *
 * <ol>
 *   <li>Decode everything, while that fits.
 *   <li>Decode only what the target needs. It does not spend the CPU that this frees on bounds
 *       tighter than anyone asked for: that is the headroom which keeps results prompt.
 *   <li>Shrink the reservoirs as the lag grows.
 *   <li>Shed blocks. One shed block costs the whole window its exact counts, so this waits until
 *       the lag could not otherwise be worked off by the close.
 * </ol>
 *
 * <p>Where nothing enforces the CPU limit, work done beyond it is kept as a debt, which counts just
 * as the backlog that a quota would have left.
 */
public final class Governor implements Controller {

  /** How far ahead the present arrival rate is trusted. */
  private static final double HORIZON_S = 0.5;

  /** Each second before the close allows this much more lag, since there is time to recover. */
  private static final double LAG_PER_SECOND_LEFT = 0.25;

  // Lags at which things happen, as shares of the lag allowed at the close.
  private static final double EXACT_LAG = 0.6;
  private static final double AFFORDABLE_EFFORT_LAG = 0.75;
  private static final double FULL_EFFORT_LAG = 0.4;
  private static final double SHEDDING_BLOCKS_LAG = 0.4;
  private static final double SPARE_LAG = 0.15;

  /** Decoding fewer events than this would cost accuracy and save next to no time. */
  private static final double CHEAP_DECODE_SHARE = 0.03;

  /**
   * Decoding more than this is worth giving up before much lag builds. It happens when keys are
   * spread and there is no plan, so that each partition tries to meet the target alone.
   */
  private static final double DEAR_DECODE_SHARE = 0.15;

  /** About the part of an exact event's cost that shedding it saves. */
  private static final double DECODE_OF_EXACT = 0.65;

  private static final double LEAST_EFFORT = 1e-3;
  private static final double EFFORT_WITH_BLOCKS_SHED = 0.05;
  private static final double LEAST_BLOCK_KEEP = 0.005;

  /** To go back to exact, it must fit with this much to spare for this long. */
  private static final double RETURN_MARGIN = 1.1;

  private static final long RETURN_AFTER_MS = 1000;

  /**
   * Exact cost cannot be measured while sampling, and the last figure may be from cold code. Once
   * that figure is no longer trusted, exact is tried again if it would fit at this multiple of the
   * scan's cost.
   */
  private static final double EXACT_OVER_SCAN = 2.5;

  private static final double LONGEST_TRUST_S = 30;

  private static final double ARRIVALS_FIT = 0.9;
  private static final double BUSY = 0.6;
  private static final double MOST_DEBT_S = 4;
  private static final double EXACT_BACKLOG_S = 20;

  /** Late windows may wait out a burst and keep their blocks. Beyond this, they must catch up. */
  private static final long MOST_GROUND_LOST_MS = 60_000;

  private static final double BACKLOG_KEEP_HALF_LIFE_MS = 10_000;

  private final boolean neverSheds;
  private final double lagAtCloseS;

  private Budget budget = Budget.EXACT;
  private Load load = new Load(0, 1, 0, 0, 0, 0);
  private Costs costs = new Costs();
  private double debtCpuS;
  private long fittedMs;
  private long sampledMs;
  private double exactBusyS;

  public Governor(Schedule schedule, boolean neverSheds) {
    this.neverSheds = neverSheds;
    lagAtCloseS = schedule.readerLagMs() / 1e3;
  }

  @Override
  public void tick(Load now, Costs measured) {
    boolean closed =
        now.untilCloseMs() > Math.max(0, load.untilCloseMs()) + load.elapsedMs() + now.elapsedMs();
    budget = closed ? budgetAfterClose() : budget;
    load = now;
    costs = measured;
    costs.pass(load.elapsedMs(), budget.decodesAll());
    debtCpuS += load.cpuNs() / 1e9 - load.cores() * load.elapsedMs() / 1e3;
    debtCpuS = Math.max(0, Math.min(debtCpuS, 2 * MOST_DEBT_S * load.cores()));
    budget = neverSheds || exactFits() ? Budget.EXACT : shed();
  }

  private boolean exactFits() {
    if (budget.decodesAll()) {
      fittedMs = 0;
      sampledMs = 0;
      double busy = load.eventsPerSecond() * costs.exactNs() / 1e9 / load.cores();
      exactBusyS += Math.min(1, busy) * load.elapsedMs() / 1e3;
      double lagS = lagAtCloseS * EXACT_LAG;
      return affordableNs(lagS) >= costs.fetchNs() + costs.exactNs();
    }
    sampledMs += load.elapsedMs();
    double ceilingNs = trustsExactCost() ? Double.MAX_VALUE : EXACT_OVER_SCAN * costs.logScanNs();
    double exactNs = Math.min(costs.exactNs(), ceilingNs);
    boolean fits = affordableNs(0) >= RETURN_MARGIN * (costs.fetchNs() + exactNs);
    fittedMs = fits ? fittedMs + load.elapsedMs() : 0;
    return fittedMs >= RETURN_AFTER_MS;
  }

  /** Code warms as it runs: one busy second earns two of trust, and four earn the most. */
  private boolean trustsExactCost() {
    return sampledMs / 1e3 < Math.min(LONGEST_TRUST_S, 2 * exactBusyS * exactBusyS);
  }

  private Budget shed() {
    double recoverableS =
        lagAtCloseS + LAG_PER_SECOND_LEFT * Math.max(0, load.untilCloseMs() / 1e3);
    boolean sheddingBlocks = budget.blockKeep() < 1;
    if (sheddingBlocks || (isCpuBound() && affordableNs(recoverableS) < leanNs())) {
      // Exact counts are lost now whatever happens, so the rest goes to being prompt.
      double leftS = Math.max(0, lagAtCloseS + load.untilCloseMs() / 1e3);
      double keep = blockKeep(Math.min(leftS, lagAtCloseS * SHEDDING_BLOCKS_LAG));
      if (keep < 1) {
        return sheddingBlocks(keep);
      }
    }
    double from = recoverableS * FULL_EFFORT_LAG;
    double pressure = Math.max(0, Math.min(1, (lagS() - from) / (recoverableS - from)));
    // Squared, so that it starts gently: most of the range is for when sizes are poor.
    double effort = Math.min(affordableEffort(), Math.pow(LEAST_EFFORT, pressure * pressure));
    return new Budget(1, Math.min(1, Math.max(effort, CHEAP_DECODE_SHARE / costs.decodeShare())));
  }

  /** The effort whose decodes the CPU can pay for, as far as they are dear. */
  private double affordableEffort() {
    double waitS =
        load.backlogEvents() / Math.max(1, load.eventsPerSecond()) + debtCpuS / load.cores();
    if (waitS < lagAtCloseS * EXACT_LAG) {
      return 1; // Reservoirs refill at each window's start, and that passes by itself.
    }
    double spareNs =
        affordableNs(lagAtCloseS * AFFORDABLE_EFFORT_LAG) - costs.fetchNs() - costs.scanNs();
    double share = costs.decodedShare() + spareNs / (DECODE_OF_EXACT * costs.exactNs());
    return Math.max(share, DEAR_DECODE_SHARE) / costs.decodeShare();
  }

  /** What an event costs once every decode that is worth cutting has been cut. */
  private double leanNs() {
    double cut = Math.max(0, costs.decodedShare() - CHEAP_DECODE_SHARE);
    double savedNs = Math.min(costs.scanNs() / 2, cut * DECODE_OF_EXACT * costs.exactNs());
    return costs.fetchNs() + costs.scanNs() - savedNs;
  }

  /** If not, a backlog means that the brokers are slow, and shedding would not shorten it. */
  private boolean isCpuBound() {
    return load.cpuNs() / 1e6 >= BUSY * load.cores() * load.elapsedMs() || debtCpuS > 0;
  }

  /** The share of blocks that can be opened and leave no more than a given lag. */
  private double blockKeep(double lagS) {
    return (affordableNs(lagS) - costs.fetchNs()) / costs.scanNs();
  }

  /** What each event may cost if the lag is to be no more than this at the horizon. */
  private double affordableNs(double lagS) {
    double cpuS = load.cores() * (HORIZON_S + lagS) - debtCpuS;
    double events = load.eventsPerSecond() * HORIZON_S + load.backlogEvents();
    return 1e9 * cpuS / Math.max(1, events);
  }

  /** How long the backlog and the debt would take to clear if no more events came. */
  private double lagS() {
    double backlogCpuS = load.backlogEvents() * (costs.fetchNs() + costs.scanNs()) / 1e9;
    return (backlogCpuS + debtCpuS) / load.cores();
  }

  @Override
  public Budget budget() {
    return budget;
  }

  /** Blocks shed to clear one window's backlog are no reason to spoil the next window too. */
  @Override
  public Budget budgetAfterClose() {
    boolean arrivalsFit = load.eventsPerSecond() * leanNs() / 1e9 < ARRIVALS_FIT * load.cores();
    return budget.blockKeep() < 1 && arrivalsFit ? Budget.ON_TARGET : budget;
  }

  @Override
  public Budget budgetForBacklog(long events, long groundLostMs) {
    double exactNs = costs.fetchNs() + costs.exactNs();
    double spareCores = load.cores() - load.eventsPerSecond() * exactNs / 1e9;
    boolean soonDone = events * exactNs / 1e9 <= EXACT_BACKLOG_S * spareCores;
    if (neverSheds || (budget.decodesAll() && soonDone)) {
      return Budget.EXACT;
    }
    double keep = Math.pow(0.5, (groundLostMs - MOST_GROUND_LOST_MS) / BACKLOG_KEEP_HALF_LIFE_MS);
    if (keep < budget.blockKeep()) {
      return sheddingBlocks(keep);
    }
    return budget.decodesAll() ? Budget.ON_TARGET : budget;
  }

  private static Budget sheddingBlocks(double keep) {
    return new Budget(Math.max(LEAST_BLOCK_KEEP, keep), EFFORT_WITH_BLOCKS_SHED);
  }

  @Override
  public boolean mayRead() {
    return debtCpuS < load.cores() * (neverSheds ? lagAtCloseS * EXACT_LAG : MOST_DEBT_S);
  }

  @Override
  public boolean hasSpare() {
    return lagS() < lagAtCloseS * SPARE_LAG;
  }
}
