package dev.weir.engine.recount;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.core.read.Reader;
import dev.weir.core.recount.BurstTracker;
import dev.weir.core.recount.ReadersFirst;
import dev.weir.core.recount.RecountUrgency;
import dev.weir.engine.LogClock;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.kafka.log.BrokerClient;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Holds a node's recounts to the CPU that nothing else wants. For any thread.
 *
 * <p>A low thread priority would not do. Under a cgroup quota, a thread of any priority spends the
 * same allowance, and then the kernel stops them all. So recounts draw on a token bucket that fills
 * at the rate of the spare CPU, and that is too small to use up a period's quota at once. None is
 * spare while {@link ReadersFirst} holds.
 *
 * <p>An open or thin window is worth more than a live one's being exact, but less than its target.
 * So its recount may also have the CPU that readers save by decoding a sample, and none that would
 * make them skip ({@code journal/experiments/recounts/thin-windows-first.md}). Readers that skip
 * anyway, in a long burst, skip more for an open or very thin window ({@code
 * journal/experiments/recounts/small-node-cpu.md}).
 */
final class RecountCpuThrottle {

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The CPU time up to which a thread's step has been charged for. */
  private static final ThreadLocal<Long> CHARGED_TO_NS = new ThreadLocal<>();

  /** The share of the node's CPU that is left unused, for live work to vary in. */
  private static final double HEADROOM = 0.04;

  /** Live load may be about to rise, and other processes on the machine need CPU too. */
  static final double MOST_SHARE = 0.75;

  /** Twice that of a very thin window, so that recounting one does not make the next. */
  private static final double LEAST_LIVE_KEEP = 0.25;

  private static final long BUCKET_MS = 20;
  private static final long RECHECK_MS = 100;

  /**
   * Limits how far the token bucket can go negative. The coordinator works even with no spare CPU,
   * and recount readers must not pay for that later.
   */
  private static final long MOST_DEBT_MS = 200;

  private static final long QUIET_BEFORE_CLOSE_MS = 100;

  private static final long LONG_CLOSE_CHECK_MS = 100;

  private final LogClock clock;
  private final ReaderCpuBudget cpu;
  private final Supplier<LivePipelineState> live;

  private long filledNs = System.nanoTime();
  private double creditNs;
  private boolean takesFromReaders;
  private long roomMs;
  private final BurstTracker burst = new BurstTracker();
  private final ReadersFirst readersFirst = new ReadersFirst();

  RecountCpuThrottle(LogClock clock, ReaderCpuBudget cpu, Supplier<LivePipelineState> live) {
    this.clock = clock;
    this.cpu = cpu;
    this.live = live;
  }

  /**
   * The time until the current close is over, or 0 if none is under way. During a close, readers
   * and mergers need all the CPU.
   */
  long closingMs() {
    Job job = live.get().context().compiled().job();
    long quietMs = Math.min(QUIET_BEFORE_CLOSE_MS + job.deadlineMs() / 4, job.windowLengthMs() / 5);
    long beforeMs = Math.min(QUIET_BEFORE_CLOSE_MS, quietMs / 2);
    long leastMs = live.get().replicas().isInLongClose() ? LONG_CLOSE_CHECK_MS : 0;
    return Math.max(
        leastMs, quietMs - Math.floorMod(clock.nowMs() + beforeMs, job.windowLengthMs()));
  }

  /** Whether the node is short of CPU or of bandwidth, or has just been. */
  synchronized boolean isInBurst() {
    boolean isCalm =
        live.get().readerThreads().stats().stream()
            .allMatch(readerThread -> readerThread.decodesAll() && !readerThread.skips());
    burst.observe(!isCalm || BrokerClient.isLinkOfThisProcessFull(), clock.nowMs());
    return burst.isInBurst(clock.nowMs());
  }

  /** Whether it is in a burst that leaves nothing for any recount, and that may soon be over. */
  synchronized boolean isBurstWorthWaitingFor() {
    // Idle CPU is no room on a full link, where reading the job's topics would hold up commits.
    boolean hasRoom = !BrokerClient.isLinkOfThisProcessFull() && mostFromReaders() > 0;
    roomMs = hasRoom ? clock.nowMs() : roomMs;
    return isInBurst()
        && !burst.isLasting(clock.nowMs())
        && clock.nowMs() - roomMs > BurstTracker.CALM_MS;
  }

  /** Whether a recount of more urgency may get more of the node's CPU than an ordinary one. */
  synchronized boolean isShort() {
    return burst.isLasting(clock.nowMs()) || spareCores() < mostFromReaders();
  }

  /** How long a thread must wait before it asks again, or 0 if it may take a step now. */
  synchronized long waitMs(RecountUrgency urgency) {
    return waitMs(urgency, urgency == RecountUrgency.OPEN);
  }

  /** The same for work that takes only spare CPU, unless a burst lasts. */
  synchronized long waitForOwedMs() {
    return waitMs(RecountUrgency.ORDINARY, true);
  }

  private long waitMs(RecountUrgency urgency, boolean isOwed) {
    long nowNs = System.nanoTime();
    double spare = spareCores();
    double taken =
        switch (urgency) {
          case OPEN, VERY_THIN -> mostFromReaders();
          case THIN -> coresBesideSampling();
          case ORDINARY -> 0;
        };
    double cores = Math.max(spare, Math.max(taken, reservedCores(isOwed)));
    takesFromReaders = cores > spare;
    creditNs = Math.min(creditNs + cores * (double) (nowNs - filledNs), cores * BUCKET_MS * 1e6);
    filledNs = nowNs;
    if (cores == 0) {
      return isInBurst() ? BurstTracker.CALM_MS / 4 : RECHECK_MS;
    }
    return creditNs > 0 ? closingMs() : (long) Math.min(RECHECK_MS, 1 - creditNs / cores / 1e6);
  }

  /** Narrowing one window's bounds is not worth leaving another's input unread. */
  private double reservedCores(boolean isOpenWindow) {
    return isOpenWindow || !isBehind()
        ? cpu.cpus() * burst.reservedShare(isOpenWindow, clock.nowMs())
        : 0;
  }

  private boolean isBehind() {
    return live.get().readerThreads().stats().stream().anyMatch(Reader.Stats::hasLateWindows);
  }

  private boolean areReadersFirst() {
    double leastCores = liveCores(thread -> thread.gainsBySampling() ? 0 : thread.exactNs());
    boolean isHelpUnderWay = live.get().readerThreads().isHelpUnderWay();
    readersFirst.observe(leastCores / cpu.cpus(), isHelpUnderWay, clock.nowMs());
    var schedule = new DeadlineSchedule(live.get().context().compiled().job());
    return readersFirst.holdsAt(schedule, clock.nowMs());
  }

  private double spareCores() {
    if (areReadersFirst() || isInBurst() || isBehind() || !live.get().isAvailable()) {
      return 0;
    }
    // The CPU measurement is a second old, whereas the arrival rate shows a rise within a tenth of
    // a second.
    double liveCores = liveCores(Reader.Stats::exactNs);
    double spare = Math.min(cpu.idleCores(), cpu.forReaderThreads() - liveCores);
    return Math.max(0, Math.min(spare - HEADROOM * cpu.cpus(), MOST_SHARE * cpu.cpus()));
  }

  /** What readers could give up, by decoding only a sample, and still read every event. */
  private double coresBesideSampling() {
    return areReadersFirst() || skips() ? 0 : coresBesideReading(1);
  }

  /** What readers that skip anyway could give up. A usual burst is better waited out. */
  private double coresBesideSkipping() {
    return skips() && burst.isLongerThanUsual(clock.nowMs())
        ? coresBesideReading(LEAST_LIVE_KEEP)
        : 0;
  }

  private double mostFromReaders() {
    return Math.max(coresBesideSampling(), coresBesideSkipping());
  }

  private boolean skips() {
    return live.get().readerThreads().stats().stream().anyMatch(Reader.Stats::skips);
  }

  private double coresBesideReading(double keep) {
    if (isBehind() || !live.get().isAvailable()) {
      return 0;
    }
    double room =
        cpu.forReaderThreads() + cpu.reservedCores() - keep * liveCores(Reader.Stats::scanNs);
    return Math.max(
        0, Math.min(room - HEADROOM * cpu.cpus(), ReaderCpuBudget.MOST_RESERVED * cpu.cpus()));
  }

  /** What readers need for the input that is arriving, at so much time for each event. */
  private double liveCores(ToDoubleFunction<Reader.Stats> eventNs) {
    List<Reader.Stats> threads = live.get().readerThreads().stats();
    double busy =
        threads.stream().mapToDouble(t -> t.eventsPerSecond() * eventNs.applyAsDouble(t)).sum();
    // That is by the clock, and a reader takes twice as long while it shares a core with a recount.
    return busy / 1e9 * cpu.coresOfBusyReader(threads.size()) / (1 + cpu.yieldingShareOfIdle());
  }

  /** Runs a step, and charges for its CPU. */
  void run(Runnable step) {
    CHARGED_TO_NS.set(THREADS.getCurrentThreadCpuTime());
    try {
      step.run();
    } finally {
      charge();
    }
  }

  /** As {@link #waitMs}, for a step that is running and takes long. It charges for it so far. */
  synchronized long waitInsideStepMs(RecountUrgency urgency) {
    charge();
    return waitMs(urgency, true);
  }

  private synchronized void charge() {
    long spentNs = THREADS.getCurrentThreadCpuTime() - CHARGED_TO_NS.get();
    CHARGED_TO_NS.set(CHARGED_TO_NS.get() + spentNs);
    cpu.spentInBackground(spentNs, !takesFromReaders && !isInBurst());
    creditNs = Math.max(creditNs - (double) spentNs, -cpu.cpus() * MOST_DEBT_MS * 1e6);
  }
}
