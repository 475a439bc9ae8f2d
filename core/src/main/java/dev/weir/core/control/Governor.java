package dev.weir.core.control;

import dev.weir.core.control.Forecast.Patience;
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
 *   <li>Decode everything, while that keeps results prompt ({@link Exactness}).
 *   <li>Decode only what the target needs. It does not spend the CPU that this frees on bounds
 *       tighter than anyone asked for.
 *   <li>Shrink the reservoirs ({@link Effort}).
 *   <li>Shed blocks. One shed block costs the whole window its exact counts, so this waits until
 *       the window could not otherwise be on time.
 * </ol>
 */
public final class Governor implements Controller {

  // With a 2 s deadline, 0.68 s and 0.8 s at the close. The publisher waits for 1.3 s, but a node
  // that is short of CPU needs the difference to send its partials and to merge them.
  private static final Patience FOR_DECODES = new Patience(0.85, 0.27);
  private static final Patience FOR_BLOCKS = new Patience(1, 0.27);

  /**
   * A load this far beyond a warm scan, for long enough, is not waited out. Under any less, each
   * window starts with all its blocks.
   */
  private static final double PLAIN_OVERLOAD = 1.2;

  /** The same early in a window, while reservoirs refill and the last one is being merged. */
  private static final double PLAIN_OVERLOAD_EARLY = 1.7;

  private static final double EARLY_SHARE = 0.45;
  private static final double STEADY_RATE_HALF_LIFE_MS = 800;
  private static final double SUDDEN_RISE = 1.5;
  private static final double STEADY_CORES_HALF_LIFE_MS = 4000;

  /** Until this long before the close, dear code is taken to be cold, and lost CPU to return. */
  private static final double HOPING_S = 1;

  /** This long after the close, a saving that has not shown yet is no longer counted on. */
  private static final double CUTS_TAKE_S = 0.25;

  /** Using less of its CPU than this, a reader is waiting for brokers, and shedding is no help. */
  private static final double BUSY = 0.6;

  // The lag that is aimed for while blocks are shed, and below which there is time to spare; as
  // shares of what the schedule allows.
  private static final double LAG_WITH_BLOCKS_SHED = 0.35;
  private static final double SPARE_LAG = 0.15;

  /** While blocks are shed, lag is corrected over this long, so that the share kept is steady. */
  private static final double BLOCK_HORIZON_S = 5;

  /** And it rises only by this factor or more: a few more blocks would do little for a bound. */
  private static final double WORTH_RAISING = 2;

  private static final double LEAST_BLOCK_KEEP = 0.005;
  private static final double EFFORT_WITH_BLOCKS_SHED = 0.015;

  /** Late windows are read exactly if the spare CPU can do that in this time. */
  private static final double EXACT_BACKLOG_S = 20;

  /** Once they have lost this much ground they get a share of the CPU, and shed ever more. */
  private static final long GROUND_LOST_MS = 15_000;

  private static final double BACKLOG_SHARE = 1 / 3.0;
  private static final double BACKLOG_KEEP_HALF_LIFE_MS = 3000;

  private final Schedule schedule;
  private final boolean neverSheds;
  private final Costs costs = new Costs();
  private final Exactness exactness = new Exactness();

  private Load load = Load.NONE;
  private Ruling ruling;
  private Forecast forecast;
  private Effort effort;
  private Debounce fallingKeep;
  private Budget budget = Budget.EXACT;
  private double steadyEventsPerSecond;

  /** Follows a rise at once and a fall slowly, since a merge or a compilation passes. */
  private double steadyCores;

  /** Windows that start before this have had blocks shed, or are about to. */
  private long spoiledBeforeMs;

  public Governor(Schedule schedule, boolean neverSheds) {
    this.schedule = schedule;
    this.neverSheds = neverSheds;
    forecast = forecast();
    ruling = rule();
  }

  @Override
  public void tick(Load now, Usage usage) {
    long elapsedMs = load.nowMs() == 0 ? 0 : Math.max(0, now.nowMs() - load.nowMs());
    load = now;
    costs.learn(usage);
    costs.pass(elapsedMs, budget.decodesAll());
    forecast = forecast();
    steadyEventsPerSecond +=
        (forecast.eventsPerSecond() - steadyEventsPerSecond)
            * (1 - Math.pow(0.5, elapsedMs / STEADY_RATE_HALF_LIFE_MS));
    double kept = Math.pow(0.5, elapsedMs / STEADY_CORES_HALF_LIFE_MS);
    steadyCores = Math.max(forecast.cores(), kept * steadyCores + (1 - kept) * forecast.cores());
    if (budget.decodesAll()) {
      effort = new Effort(schedule.windowMs());
    }
    budget = neverSheds || exactness.decide(forecast, costs, elapsedMs) ? Budget.EXACT : shed();
    ruling = rule();
  }

  @Override
  public Ruling ruling() {
    return ruling;
  }

  private Ruling rule() {
    double mostDebtS = (neverSheds ? forecast.readerLagS() : Pool.MOST_DEBT_S) / 2;
    return new Ruling(
        budget,
        spoiledBeforeMs,
        backlogBudget(),
        forecast.debtCpuS() < mostDebtS * forecast.cores(),
        lagIsUnder(budget.blockKeep() < 1 ? LAG_WITH_BLOCKS_SHED : SPARE_LAG),
        costs.wholeExactNs(),
        costs.sampledNs());
  }

  private Forecast forecast() {
    double share = load.late().groundLostMs() > GROUND_LOST_MS ? 1 - BACKLOG_SHARE : 1;
    return new Forecast(
        load.live().eventsPerSecond(),
        (double) load.live().backlogEvents(),
        share * load.cpu().cores(),
        load.cpu().debtCpuS(),
        (load.live().closeMs() - load.nowMs()) / 1e3,
        schedule.readerLagMs() / 1e3);
  }

  private Budget shed() {
    long closeMs = load.live().closeMs();
    boolean early = 1e3 * forecast.untilCloseS() > (1 - EARLY_SHARE) * schedule.windowMs();
    boolean plain = overload() > (early ? PLAIN_OVERLOAD_EARLY : PLAIN_OVERLOAD);
    double leastNs = forecast.untilCloseS() > -CUTS_TAKE_S ? costs.leanNs() : costs.sampledNs();
    boolean tooDear = onTimeNs(plain ? FOR_BLOCKS.spent() : FOR_BLOCKS) < leastNs;
    if (closeMs <= spoiledBeforeMs || (tooDear && !isTappedBurstUnmeasured())) {
      double keep = blockKeep(leastNs);
      boolean lasting = keep < 1 && plain;
      spoiledBeforeMs = closeMs + (lasting ? schedule.windowMs() : 0);
      if (keep < 1) {
        return sheddingBlocks(keep);
      }
    }
    // A cut that is put off must be deeper, and a bound rests on the deepest.
    double onTimeNs = onTimeNs(early ? FOR_DECODES : FOR_DECODES.spent());
    return new Budget(1, effort.decide(load, forecast, costs, onTimeNs));
  }

  /**
   * With digests, most of an event's cost is its share of a sample that does not grow with the
   * rate. So what events cost before a burst says nothing, and the first second must show it.
   */
  private boolean isTappedBurstUnmeasured() {
    return costs.hasDigests()
        && forecast.eventsPerSecond() > SUDDEN_RISE * steadyEventsPerSecond
        && forecast.untilCloseS() > HOPING_S;
  }

  /** What an event may cost now, before there is no hope left of being on time without a cut. */
  private double onTimeNs(Patience patience) {
    if (load.cpu().usedCores() < BUSY * forecast.cores() && forecast.debtCpuS() == 0) {
      return Double.POSITIVE_INFINITY;
    }
    double hope = costs.leanNs() / costs.warmNs() * steadyCores / forecast.cores();
    return forecast.bearableNs(patience) * (forecast.untilCloseS() > HOPING_S ? hope : 1);
  }

  private double overload() {
    double eventsPerSecond = Math.min(steadyEventsPerSecond, forecast.eventsPerSecond());
    return eventsPerSecond * costs.warmNs() / 1e9 / steadyCores;
  }

  /** Exact counts are lost whatever happens, so the share kept is what leaves results prompt. */
  private double blockKeep(double openedNs) {
    double affordableNs =
        Math.min(
            forecast.affordableNs(BLOCK_HORIZON_S, LAG_WITH_BLOCKS_SHED),
            forecast.affordableNs(forecast.untilCloseS(), 1));
    double keep = (affordableNs - costs.fetchNs()) / (openedNs - costs.fetchNs());
    if (budget.blockKeep() == 1) {
      fallingKeep = new Debounce(keep);
    }
    keep = fallingKeep.of(keep);
    boolean rises = keep > WORTH_RAISING * budget.blockKeep() && lagIsUnder(SPARE_LAG);
    return rises ? keep : Math.min(keep, budget.blockKeep());
  }

  private static Budget sheddingBlocks(double keep) {
    return new Budget(Math.max(LEAST_BLOCK_KEEP, keep), EFFORT_WITH_BLOCKS_SHED);
  }

  private boolean lagIsUnder(double share) {
    return costs.fetchNs() + budget.blockKeep() * costs.scanNs() < forecast.affordableNs(0, share);
  }

  private Budget backlogBudget() {
    double exactNs = costs.wholeExactNs();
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
}
