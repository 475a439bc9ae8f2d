package dev.weir.core.control;

import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Budget;

/**
 * Weir's {@link Controller}. From the arrival rate, the backlog, the CPU and what an event costs it
 * makes a {@link Forecast} of the lag, and so answers a step in one tick. It has no integral term
 * to wind up and waits for no other machine.
 *
 * <p>It gives up accuracy down a ladder, and the dearer a step, the more lag it bears first:
 *
 * <ol>
 *   <li>Decode everything, while that keeps results prompt.
 *   <li>Decode only what the target needs. It does not spend the CPU that this frees on bounds
 *       tighter than anyone asked for.
 *   <li>Shrink the reservoirs: first early in a window, which is nearly free, and then throughout.
 *   <li>Shed blocks. One shed block costs the whole window its exact counts, so this waits until
 *       the window could not otherwise be on time.
 * </ol>
 */
public final class Governor implements Controller {

  /** How far ahead the present arrival rate is trusted. */
  private static final double HORIZON_S = 0.5;

  // Lags at which things happen, as shares of the lag that the schedule allows a reader.
  private static final double SPARE_LAG = 0.15;
  private static final double EXACT_LAG = 0.2;
  private static final double DEAR_DECODE_LAG = 0.3;
  private static final double LAG_WITH_BLOCKS_SHED = 0.35;
  private static final double FULL_EFFORT_LAG = 0.4;
  private static final double CUT_EFFORT_LAG = 1.1;
  private static final double ALL_BLOCKS_LAG = 1.3;

  /**
   * Each second before the close allows this much more lag, since a spike may pass and cold code
   * will warm. An overload that is beyond doubt gets no such patience.
   */
  private static final double LAG_PER_SECOND_LEFT = 0.25;

  /** The same for staying exact, so that a pause or a merge is not taken for a burst. */
  private static final double EXACT_PATIENCE = 0.04;

  /** The same for full effort, since reservoirs refill at each window's start and that passes. */
  private static final double EFFORT_PATIENCE = 0.08;

  private static final double WARMING_S = 1;
  private static final double PLAIN_OVERLOAD = 1.15;
  private static final double STEADY_RATE_HALF_LIFE_MS = 1000;

  /** Below this, a window that starts with little lag can end on time with all its blocks. */
  private static final double LASTING_OVERLOAD = 1.08;

  /** Decoding fewer events than this would cost accuracy and save next to no time. */
  private static final double CHEAP_DECODE_SHARE = 0.03;

  /**
   * With no plan, each partition tries to meet the target alone. If that is dear, keys are most
   * likely spread, and a small part of the effort in each will do.
   */
  private static final double UNPLANNED_EFFORT = 0.04;

  private static final double DEAR_DECODE_SHARE = 0.5;
  private static final double REFILLED = 0.25;
  private static final long DEAR_AFTER_MS = 150;

  private static final double EFFORT_WITH_BLOCKS_SHED = 0.02;
  private static final double LEAST_BLOCK_KEEP = 0.005;

  /** While blocks are shed, lag is corrected over this long, so that the share kept is steady. */
  private static final double BLOCK_HORIZON_S = 5;

  /** And it rises only by this factor or more: a few more blocks would do little for a bound. */
  private static final double WORTH_RAISING = 1.5;

  /** To go back to exact, it must fit with this much to spare for this long. */
  private static final double EXACT_MARGIN = 1.15;

  private static final long RETURN_AFTER_MS = 1000;

  /**
   * Exact cost cannot be measured while sampling, and the last figure may be from cold code. Once
   * that figure is no longer trusted, exact is tried again if it would fit at this multiple of the
   * scan's cost.
   */
  private static final double EXACT_OVER_SCAN = 2.5;

  private static final double LONGEST_TRUST_S = 30;

  private static final double BUSY = 0.6;
  private static final double EXACT_BACKLOG_S = 20;

  /** Late windows that have lost this much ground get a share of the CPU, and then shed blocks. */
  private static final long GROUND_LOST_MS = 15_000;

  private static final double BACKLOG_SHARE = 0.3;
  private static final double BACKLOG_KEEP_HALF_LIFE_MS = 3000;

  private final boolean neverSheds;
  private final long windowLengthMs;
  private final double readerLagS;

  private Load load = Load.NONE;
  private Costs costs = new Costs();
  private Forecast forecast = new Forecast(0, 0, 1, 0);
  private Budget budget = Budget.EXACT;
  private double steadyEventsPerSecond;

  /** Windows that start before this have had blocks shed, or are about to. */
  private long spoiledBeforeMs;

  private boolean cutForWantOfPlan;
  private long fittedMs;
  private long sampledMs;
  private double exactBusyS;

  public Governor(Schedule schedule, boolean neverSheds) {
    this.neverSheds = neverSheds;
    windowLengthMs = schedule.windowMs();
    readerLagS = schedule.readerLagMs() / 1e3;
  }

  @Override
  public void tick(Load now, Costs measured) {
    long elapsedMs = load.nowMs() == 0 ? 0 : Math.max(0, now.nowMs() - load.nowMs());
    load = now;
    costs = measured;
    costs.pass(elapsedMs, budget.decodesAll());
    Live live = load.live();
    double share = load.late().groundLostMs() > GROUND_LOST_MS ? 1 - BACKLOG_SHARE : 1;
    forecast =
        new Forecast(
            live.eventsPerSecond(),
            (double) live.backlogEvents(),
            share * load.cpu().cores(),
            load.cpu().debtCpuS());
    steadyEventsPerSecond +=
        (live.eventsPerSecond() - steadyEventsPerSecond)
            * (1 - Math.pow(0.5, elapsedMs / STEADY_RATE_HALF_LIFE_MS));
    boolean exact = budget.decodesAll() ? staysExact(elapsedMs) : returnsToExact(elapsedMs);
    cutForWantOfPlan &= !exact && !load.planned();
    budget = neverSheds || exact ? Budget.EXACT : shed();
  }

  /** It is prompt now, or will be by the close with room to spare. */
  private boolean staysExact(long elapsedMs) {
    fittedMs = 0;
    sampledMs = 0;
    exactBusyS += Math.min(1, forecast.utilisation(costs.exactNs())) * elapsedMs / 1e3;
    double exactNs = costs.fetchNs() + costs.exactNs();
    double aheadS = Math.max(HORIZON_S, untilCloseS());
    return forecast.lagS(HORIZON_S, exactNs) <= readerLagS * EXACT_LAG + EXACT_PATIENCE * aheadS
        || forecast.lagS(aheadS, EXACT_MARGIN * exactNs) <= readerLagS * EXACT_LAG;
  }

  private boolean returnsToExact(long elapsedMs) {
    sampledMs += elapsedMs;
    double ceilingNs = trustsExactCost() ? Double.MAX_VALUE : EXACT_OVER_SCAN * costs.logScanNs();
    double exactNs = costs.fetchNs() + Math.min(costs.exactNs(), ceilingNs);
    fittedMs = forecast.lagS(HORIZON_S, EXACT_MARGIN * exactNs) <= 0 ? fittedMs + elapsedMs : 0;
    return fittedMs >= RETURN_AFTER_MS;
  }

  /** Code warms as it runs: one busy second earns two of trust, and four earn the most. */
  private boolean trustsExactCost() {
    return sampledMs / 1e3 < Math.min(LONGEST_TRUST_S, 2 * exactBusyS * exactBusyS);
  }

  private Budget shed() {
    long closeMs = load.live().closeMs();
    if (closeMs <= spoiledBeforeMs || mustShedBlocks()) {
      double keep = blockKeep();
      boolean lasting = keep < 1 && forecast.utilisation(leanNs()) > LASTING_OVERLOAD;
      spoiledBeforeMs = closeMs + (lasting ? windowLengthMs : 0);
      if (keep < 1) {
        return sheddingBlocks(keep);
      }
    }
    return new Budget(1, effort());
  }

  /** While there is time, code that is dearer than usual is taken to be warming up. */
  private boolean mustShedBlocks() {
    double eventNs = untilCloseS() > WARMING_S ? Math.min(leanNs(), costs.usualNs()) : leanNs();
    return isCpuBound() && bearableNs(ALL_BLOCKS_LAG) < eventNs;
  }

  /** What an event may cost before the lag would pass a mark at the close, with no hope left. */
  private double bearableNs(double mark) {
    double usualNs = Math.min(leanNs(), costs.usualNs());
    boolean plain = steadyEventsPerSecond * usualNs / 1e9 > PLAIN_OVERLOAD * forecast.cores();
    double patienceS = plain ? 0 : LAG_PER_SECOND_LEFT * Math.max(0, untilCloseS());
    return Math.max(
        forecast.affordableNs(untilCloseS(), readerLagS * mark),
        forecast.affordableNs(HORIZON_S, readerLagS * mark + patienceS));
  }

  /**
   * A threshold climbs through its window, and the bound rests on the highest. So an effort as low
   * as the share of the window that has passed costs little, unless the burst ends soon after.
   */
  private double effort() {
    double lagS = readerLagS * FULL_EFFORT_LAG + EFFORT_PATIENCE * Math.max(0, untilCloseS());
    double prompt = effortAt(forecast.affordableNs(HORIZON_S, lagS));
    double passed = 1 - 1e3 * untilCloseS() / windowLengthMs;
    cutForWantOfPlan |= !load.planned() && passed > REFILLED && passed < 0.95 && decodesAreDear();
    double wanted = cutForWantOfPlan ? UNPLANNED_EFFORT : Math.max(prompt, passed);
    return Math.min(wanted, effortAt(bearableNs(CUT_EFFORT_LAG)));
  }

  /** Whether most events are being decoded, and for longer than reservoirs take to refill. */
  private boolean decodesAreDear() {
    double fullNs = scanNs() + (costs.decodeShare() - costs.decodedShare()) * costs.decodeNs();
    return sampledMs > DEAR_AFTER_MS
        && costs.decodeShare() > DEAR_DECODE_SHARE
        && forecast.lagS(HORIZON_S, fullNs) > readerLagS * DEAR_DECODE_LAG;
  }

  /** The effort at which an event would cost so much. */
  private double effortAt(double eventNs) {
    double spareShare = (eventNs - scanNs()) / costs.decodeNs();
    double share = Math.max(CHEAP_DECODE_SHARE, costs.decodedShare() + spareShare);
    double effort = Math.max(share / costs.decodeShare(), spareShare < 0 ? 0 : budget.effort());
    return Math.min(1, effort);
  }

  /** Exact counts are lost whatever happens, so the share kept is what leaves results prompt. */
  private double blockKeep() {
    double affordableNs =
        Math.min(
            forecast.affordableNs(BLOCK_HORIZON_S, readerLagS * LAG_WITH_BLOCKS_SHED),
            forecast.affordableNs(untilCloseS(), readerLagS));
    double keep = (affordableNs - costs.fetchNs()) / (leanNs() - costs.fetchNs());
    double held = budget.blockKeep();
    return keep > WORTH_RAISING * held && lagS() < readerLagS * SPARE_LAG
        ? keep
        : Math.min(keep, held);
  }

  private static Budget sheddingBlocks(double keep) {
    return new Budget(Math.max(LEAST_BLOCK_KEEP, keep), EFFORT_WITH_BLOCKS_SHED);
  }

  private double scanNs() {
    return costs.fetchNs() + costs.scanNs();
  }

  /** What an event costs once every decode that is worth cutting has been cut. */
  private double leanNs() {
    double cut = Math.max(0, costs.decodedShare() - CHEAP_DECODE_SHARE);
    return scanNs() - Math.min(costs.scanNs() / 2, cut * costs.decodeNs());
  }

  /** If not, a backlog means that the brokers are slow, and shedding would not shorten it. */
  private boolean isCpuBound() {
    return load.cpu().usedCores() >= BUSY * forecast.cores() || forecast.debtCpuS() > 0;
  }

  /** Now, with the share of blocks that is being opened. */
  private double lagS() {
    return forecast.lagS(0, costs.fetchNs() + budget.blockKeep() * costs.scanNs());
  }

  /** Negative after the close. */
  private double untilCloseS() {
    return (load.live().closeMs() - load.nowMs()) / 1e3;
  }

  @Override
  public Budget budget() {
    return budget;
  }

  /** Blocks shed to clear one window's backlog are no reason to spoil the next window too. */
  @Override
  public Budget budgetFor(long windowMs) {
    return budget.blockKeep() < 1 && windowMs >= spoiledBeforeMs ? Budget.ON_TARGET : budget;
  }

  @Override
  public Budget budgetForBacklog() {
    double exactNs = costs.fetchNs() + costs.exactNs();
    double spareCores = forecast.cores() * (1 - forecast.utilisation(exactNs));
    boolean soonDone = load.late().backlogEvents() * exactNs / 1e9 <= EXACT_BACKLOG_S * spareCores;
    if (neverSheds || (budget.decodesAll() && soonDone)) {
      return Budget.EXACT;
    }
    double overdueMs = (double) (load.late().groundLostMs() - GROUND_LOST_MS);
    double keep =
        Math.min(budget.blockKeep(), Math.pow(0.5, overdueMs / BACKLOG_KEEP_HALF_LIFE_MS));
    return keep < 1 ? sheddingBlocks(keep) : new Budget(1, Math.min(1, budget.effort()));
  }

  @Override
  public boolean mayRead() {
    double mostS = neverSheds ? readerLagS / 2 : Pool.MOST_DEBT_S / 2;
    return forecast.debtCpuS() < mostS * forecast.cores();
  }

  @Override
  public boolean hasSpare() {
    return lagS() < readerLagS * (budget.blockKeep() < 1 ? LAG_WITH_BLOCKS_SHED : SPARE_LAG);
  }
}
