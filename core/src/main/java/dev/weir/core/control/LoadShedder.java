package dev.weir.core.control;

import dev.weir.core.control.Tuning.Patience;
import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Budget;
import java.util.List;
import java.util.stream.Stream;

/**
 * Weir's {@link Controller}. From the arrival rate, the backlog, the CPU and the {@link CostModel}
 * it makes a {@link Forecast} of the lag, and from that works out what an event may cost. It has no
 * integral term to wind up and waits for no other machine. Its settings are in {@link Tuning}.
 *
 * <p>One rule takes it from each {@link Mode} to the next: the CPU is busy, and for a few ticks the
 * lag has been more than that mode is worth, both now and by the forecast for the close. Waiting
 * for real lag is what lets a spike or cold code pass. If the shortage is real, the wait costs
 * little, because the backlog is then sampled like the rest.
 */
public final class LoadShedder implements Controller {

  /** What a node is doing about its load. */
  private enum Mode {
    /** Decodes every event. */
    EXACT,
    /** Reads every event, and decodes what the accuracy target needs. */
    ON_TARGET,
    /** Reads every event, and decodes as many as the CPU allows. */
    FEWER_DECODES,
    /** Reads only as many ranges of offsets as the CPU allows. */
    SKIPPING
  }

  /** Efforts are powers of this, since each change makes a reader work out its thresholds anew. */
  private static final double EFFORT_STEP = 1.2;

  private final Schedule schedule;
  private final Tuning tuning;
  private final boolean neverSheds;
  private final double closeCpuS;
  private final CostModel costs = new CostModel();
  private final Debounce affordable = new Debounce(Double.POSITIVE_INFINITY);

  private Mode mode = Mode.EXACT;
  private Load load = Load.NONE;
  private Forecast forecast;
  private Ruling ruling;

  // How long the conditions for leaving the mode have held.
  private long shortMs;
  private long exactFitsMs;

  /** For a reader to which closing a window costs nothing. */
  public LoadShedder(Schedule schedule, boolean neverSheds) {
    this(schedule, neverSheds, 0);
  }

  /**
   * Starts out exact.
   *
   * @param closeCpuS the CPU time that a node needs after its last event to get a window out
   */
  public LoadShedder(Schedule schedule, boolean neverSheds, double closeCpuS) {
    this.schedule = schedule;
    this.closeCpuS = closeCpuS;
    this.neverSheds = neverSheds;
    tuning = Tuning.of(schedule);
    forecast = forecast();
    ruling = rule();
  }

  @Override
  public void tick(Load now, Usage usage) {
    long elapsedMs = load.nowMs() == 0 ? 0 : Math.max(0, now.nowMs() - load.nowMs());
    boolean newWindow = now.live().closeMs() > load.live().closeMs();
    load = now;
    costs.learn(usage, elapsedMs, tuning.costHalfLifeMs());
    forecast = forecast();
    shortMs = isBusy() && !bears(mode) ? shortMs + elapsedMs : 0;
    exactFitsMs = exactFits() ? exactFitsMs + elapsedMs : 0;
    Mode next = neverSheds ? Mode.EXACT : nextMode(newWindow);
    shortMs = next == mode ? shortMs : 0;
    mode = next;
    ruling = rule();
  }

  private Mode nextMode(boolean newWindow) {
    if (shortMs >= tuning.confirmMs()) {
      return Stream.of(Mode.values())
          .filter(next -> next.compareTo(mode) > 0 && bears(next))
          .findFirst()
          .orElseThrow();
    } else if (exactFitsMs >= tuning.returnMs()) {
      return Mode.EXACT;
    }
    return newWindow ? laterMode() : mode;
  }

  /**
   * The mode in which a new window starts. A backlog of the last is no reason to give anything up,
   * but a lasting overload is: a level sample says more than one that is cut deeply at its end.
   */
  private Mode laterMode() {
    Mode later = mode;
    for (Mode better : List.of(Mode.FEWER_DECODES, Mode.ON_TARGET)) {
      if (better.compareTo(later) < 0 && forecast.utilisation(leastNs(better)) <= 1) {
        later = better;
      }
    }
    return later;
  }

  private boolean bears(Mode tried) {
    if (tried == Mode.EXACT && samplingPays()) {
      return forecast.utilisation(costs.exactNs()) <= 1
          && costs.exactNs() <= forecast.bearableNs(tuning.forExact());
    }
    return tried == Mode.SKIPPING || leastNs(tried) <= forecast.bearableNs(forTarget());
  }

  /** A small node is slow to close a window, so it can bear less lag, down to half. */
  private Patience forTarget() {
    Patience usual = tuning.forTarget();
    double atCloseS =
        Math.max(usual.atCloseS() / 2, usual.atCloseS() - closeCpuS / forecast.cores());
    return new Patience(atCloseS, usual.perSecondLeft());
  }

  /** The least that a mode can make an event of the input cost. */
  private double leastNs(Mode tried) {
    return switch (tried) {
      case EXACT -> costs.exactNs();
      case ON_TARGET -> costs.sampledNs(1);
      case FEWER_DECODES -> costs.sampledNs(inSteps(leastEffort(tried)));
      case SKIPPING -> 0;
    };
  }

  private boolean exactFits() {
    if (!samplingPays()) {
      return costs.exactNs()
          <= forecast.affordableNs(schedule.windowMs() / 1e3, forTarget().atCloseS());
    }
    return forecast.utilisation(costs.exactNs()) <= tuning.exactShare()
        && costs.exactNs() <= forecast.affordableNs(tuning.horizonS() / 3, 0);
  }

  /** It does not where groups are so small that most events are peeked at and then decoded. */
  private boolean samplingPays() {
    return costs.sampledNs(1) < costs.exactNs();
  }

  /** A reader that is behind with CPU to spare is waiting for a broker. */
  private boolean isBusy() {
    return load.cpu().usedCores() >= tuning.busyShare() * forecast.cores()
        || forecast.debtCpuS() > 0;
  }

  @Override
  public Ruling ruling() {
    return ruling;
  }

  private Ruling rule() {
    double horizonS = Math.max(tuning.horizonS(), forecast.untilCloseS());
    double steadyNs = forecast.affordableNs(horizonS, tuning.steadyLagS());
    double nowNs = Math.min(steadyNs, forecast.onTimeNs(2 * tuning.steadyLagS()));
    double debouncedNs = affordable.of(nowNs);
    double oldestNs = forecast.untilCloseS() > 0 ? debouncedNs : nowNs;
    Budget oldest = budget(mode, oldestNs);
    Budget later = budget(laterMode(), steadyNs);
    double eventNs = oldest.blockKeep() * costs.sampledNs(Math.min(1, oldest.effort()));
    double mostDebtS = (neverSheds ? schedule.readerLagMs() / 1e3 : Pool.MOST_DEBT_S) / 2;
    return new Ruling(
        byPartition(oldest),
        load.live().closeMs(),
        byPartition(later),
        backlogBudget(oldest),
        forecast.debtCpuS() < mostDebtS * forecast.cores(),
        eventNs < forecast.affordableNs(0, tuning.steadyLagS() * (mode == Mode.SKIPPING ? 2 : 1)),
        costs.exactNs(),
        costs.sampledNs(Math.min(1, oldest.effort())));
  }

  /** The most accurate budget of a mode under which an event of the input costs so much. */
  private Budget budget(Mode of, double eventNs) {
    return switch (of) {
      case EXACT -> Budget.EXACT;
      case ON_TARGET -> onTarget();
      case FEWER_DECODES -> new Budget(1, Math.min(onTarget().effort(), effortFor(of, eventNs)));
      case SKIPPING -> skipping(eventNs);
    };
  }

  /**
   * A threshold climbs through its window, and a bound rests on the highest. So an effort as low as
   * the share of the window that has passed costs no accuracy, unless the burst ends soon after, or
   * ranges are about to be shed.
   */
  private Budget onTarget() {
    if (forecast.utilisation(costs.sampledNs(0)) > 1) {
      return Budget.ON_TARGET;
    }
    double passed = 1 - 1e3 * forecast.untilCloseS() / schedule.windowMs();
    double effort = costs.effortCosting(forecast.bearableNs(tuning.forFullReservoirs()));
    return new Budget(1, inSteps(Math.max(passed, effort)));
  }

  private Budget skipping(double eventNs) {
    double keep = eventNs / costs.sampledNs(inSteps(leastEffort(Mode.SKIPPING)));
    return new Budget(
        Math.max(tuning.leastKeep(), Math.min(1, keep)), effortFor(Mode.SKIPPING, eventNs));
  }

  private double effortFor(Mode of, double eventNs) {
    return inSteps(Math.max(costs.effortCosting(eventNs), leastEffort(of)));
  }

  /**
   * Exact counts are worth a cut up to twice as deep as the width of bounds alone would justify.
   */
  private double leastEffort(Mode of) {
    double effort = Math.min(1, costs.effortSpending(tuning.decodeCpuShare()));
    return of == Mode.SKIPPING ? effort : effort * Math.max(0.5, effort);
  }

  /** Rounds up, to at most 1. */
  private double inSteps(double effort) {
    double least = Math.max(tuning.leastKeep(), effort);
    return Math.min(1, Math.pow(EFFORT_STEP, Math.ceil(Math.log(least) / Math.log(EFFORT_STEP))));
  }

  private PartitionBudgets byPartition(Budget mean) {
    double leastKeep = Math.max(tuning.leastKeep(), tuning.heavyKeepShare() * mean.blockKeep());
    return load.keysAreHashed()
        ? PartitionBudgets.favouringLight(mean, load.live().partitionRates(), leastKeep)
        : PartitionBudgets.level(mean);
  }

  private Forecast forecast() {
    return new Forecast(
        load.live().eventsPerSecond(),
        (double) load.live().backlogEvents(),
        load.live().closingEvents(),
        load.cpu().cores() * (backlogOverdueS() > 0 ? 1 - tuning.backlogCpuShare() : 1),
        load.cpu().debtCpuS(),
        (load.live().closeMs() - load.nowMs()) / 1e3,
        tuning.lastChanceS());
  }

  private double backlogOverdueS() {
    return load.late().groundLostMs() / 1e3 - tuning.backlogS();
  }

  private Budget backlogBudget(Budget live) {
    double spareCores = forecast.cores() * (1 - forecast.utilisation(costs.exactNs()));
    double exactCpuS = load.late().backlogEvents() * costs.exactNs() / 1e9;
    if (neverSheds || (mode == Mode.EXACT && exactCpuS <= tuning.backlogS() * spareCores)) {
      return Budget.EXACT;
    }
    double keep = Math.min(live.blockKeep(), Decay.kept(backlogOverdueS(), tuning.backlogS() / 5));
    return new Budget(Math.max(tuning.leastKeep(), keep), Math.min(1, live.effort()));
  }
}
