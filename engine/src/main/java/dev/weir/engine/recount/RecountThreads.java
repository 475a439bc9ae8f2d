package dev.weir.engine.recount;

import dev.weir.core.recount.RecountUrgency;
import dev.weir.engine.HeapBudget;
import dev.weir.engine.HeapShare;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A node's threads for recounts. They have nothing to save, so stopping them waits for nothing. */
public final class RecountThreads implements AutoCloseable {

  private static final int MOST_READERS = 8;

  private final List<WorkerThread> workers = new ArrayList<>();
  private final NodeContext context;
  private final boolean merges;
  private final boolean reads;
  private final ReaderCpuBudget cpu;
  private final RecountCpuThrottle throttle;
  private final Supplier<LivePipelineState> live;

  private boolean hasCoordinator;
  private boolean hasStarted;

  /** The same threads serve every version of the job. */
  public RecountThreads(
      NodeContext context,
      boolean merges,
      boolean reads,
      ReaderCpuBudget cpu,
      Supplier<LivePipelineState> live) {
    this.context = context;
    this.merges = merges;
    this.reads = reads;
    this.cpu = cpu;
    this.live = live;
    throttle = new RecountCpuThrottle(context.clock(), cpu, live);
  }

  /** Recounts panes from before a version of the job, in the CPU that these threads share. */
  public LeadInReader newLeadInReader() {
    return new LeadInReader(
        PastInput.of(context, throttle), context.heapFor(HeapShare.LEAD_IN_RECOUNT) / 2);
  }

  public WrittenPaneRecounts newWrittenPaneRecounts() {
    return new WrittenPaneRecounts(context, throttle);
  }

  /** Runs one step of other work in that CPU, or else rests in its place. For any thread. */
  public void inSpareCpu(Runnable step) {
    long waitMs = throttle.waitMs(RecountUrgency.ORDINARY);
    if (waitMs > 0) {
      WorkerThread.rest(waitMs);
    } else {
      throttle.run(step);
      WorkerThread.noteProgress();
    }
  }

  /** How many threads can use all of it. */
  public int mostReaders() {
    return (int) Math.ceil(Math.min(MOST_READERS, RecountCpuThrottle.MOST_SHARE * cpu.cpus()));
  }

  /** Starts the coordinator, unless it is running. It looks for stragglers without readers. */
  public synchronized void startCoordinator() {
    if (merges && !hasCoordinator) {
      hasCoordinator = true;
      var coordinator = new RecountCoordinator(context, throttle, live);
      workers.add(context.start("recount-coordinator", coordinator));
    }
  }

  /** Starts them all, unless they are running. */
  public synchronized void start() {
    if (hasStarted) {
      return;
    }
    hasStarted = true;
    Metric.RECOUNT_CPU_SECONDS.counterOf(
        context.meters(), cpu, it -> (double) it.backgroundNs() / 1e9);
    startCoordinator();
    if (reads) {
      Counter events = Metric.RECOUNT_EVENTS.counter(context.meters());
      RecountRequestFollower requests =
          new RecountRequestFollower(context, partition -> live.get().isFar(partition));
      workers.add(context.start("recount-requests", requests));
      int readers = mostReaders();
      for (int i = 0; i < readers; i++) {
        var reader =
            new RecountScanWorker(context, live, throttle, requests, events, scanBytes(readers));
        workers.add(context.start("recount-" + i, reader));
      }
    }
  }

  /** The heap for each of so many scans, which share what {@link HeapBudget} sets aside. */
  static long scanBytes(int scans) {
    return Runtime.getRuntime().maxMemory() / 8 / scans;
  }

  @Override
  public synchronized void close() {
    workers.forEach(WorkerThread::abandon);
  }
}
