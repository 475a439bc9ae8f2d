package dev.weir.engine.read;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.control.ThreadBalancer;
import dev.weir.core.help.HeldTasks;
import dev.weir.core.help.HelpOrders;
import dev.weir.core.help.ReaderStatus;
import dev.weir.core.help.StallWatch;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.slice.HelpTask;
import dev.weir.engine.HeapShare;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's reader role: spreads its partitions over threads, and keeps them evenly loaded. For any
 * thread.
 */
public final class ReaderThreads implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(ReaderThreads.class);

  private static final int MOST_READER_THREADS = 16;

  // Strata in one partial: bounded by the heap, and by the size of a Kafka record.
  private static final int LEAST_ROOM = 1024;
  private static final int MOST_ROOM = 1 << 20;
  private static final int MOST_PARTIAL_BYTES = 10 << 20;

  private final NodeContext context;
  private final ReaderThread.Shared shared;
  private final int mostReaderThreads;
  private final List<ReaderThread> readerThreads = new ArrayList<>();
  private final List<WorkerThread> workers = new ArrayList<>();
  private final Map<Integer, ReaderThread> readerThreadOf = new TreeMap<>();
  private final Map<Integer, Checkpoint> checkpoints = new HashMap<>();
  private final Map<Integer, Checkpoint> saved = new HashMap<>();

  private final HelpByThread help;
  private final HeldTasks held;
  private final StallWatch stalls;
  private long rescues;
  private long offsetsLent;
  private volatile Runnable onNews = () -> {};

  private final ThreadBalancer balance = new ThreadBalancer();
  private final Map<Integer, Object> moving = new HashMap<>();
  private final Map<Integer, Checkpoint> handedOver = new HashMap<>();
  private volatile int readerThreadsInUse = 1;

  /**
   * Starts with no thread.
   *
   * @param publishes whether a merger on this node publishes results
   */
  public ReaderThreads(
      NodeContext context,
      ReaderCpuBudget cpu,
      Supplier<LatestSamplePlans> plans,
      BooleanSupplier publishes,
      BooleanSupplier mayRecordLoss) {
    this.context = context;
    mostReaderThreads = readerThreadsFor(cpu.cpus());
    long outboxBytes = context.heapFor(HeapShare.READERS_OUTBOXES) / mostReaderThreads;
    int room = roomFor(context, mostReaderThreads);
    var times = new HelpSchedule(context.compiled().job());
    help = new HelpByThread(times);
    held = new HeldTasks(context.node(), times);
    stalls = new StallWatch(times);
    shared =
        new ReaderThread.Shared(
            cpu,
            () -> readerThreadsInUse,
            plans,
            publishes,
            room,
            this::reached,
            this::helpSaved,
            () -> onNews.run(),
            outboxBytes,
            new ProducerRoom(),
            mayRecordLoss);
  }

  private static int readerThreadsFor(double cpus) {
    return (int) Math.min(MOST_READER_THREADS, Math.ceil(cpus));
  }

  public synchronized void assign(int partition, Checkpoint committed) {
    Checkpoint checkpoint =
        context.exact() ? committed : held.takeOver(partition, committed, context.clock().nowMs());
    if (readerThreads.size() < readerThreadsWanted()
        && readerThreads.stream().allMatch(readerThreadOf::containsValue)) {
      addReaderThread();
    }
    ReaderThread emptiest =
        Collections.min(
            inUse(),
            Comparator.comparingInt(
                readerThread -> Collections.frequency(readerThreadOf.values(), readerThread)));
    readerThreadOf.put(partition, emptiest);
    handedOver.remove(partition);
    checkpoints.put(partition, checkpoint);
    saved.put(partition, checkpoint);
    emptiest.assign(partition, checkpoint);
  }

  private int readerThreadsWanted() {
    return Math.min(mostReaderThreads, readerThreadsFor(shared.cpu().cpus()));
  }

  /**
   * The reader threads in use. They are fewer than all if the node's quota has been cut since it
   * started, because each makes its own requests, and many threads would use up a small quota at
   * the start of each period.
   */
  private List<ReaderThread> inUse() {
    return readerThreads.subList(0, Math.min(readerThreads.size(), readerThreadsWanted()));
  }

  private void addReaderThread() {
    ReaderThread readerThread = new ReaderThread(context, shared);
    workers.add(context.start("reader-" + readerThreads.size(), readerThread));
    readerThreads.add(readerThread);
    readerThreadsInUse = inUse().size();
  }

  /**
   * How far it has read, and what it can do for others. It makes a reader thread ready for that.
   */
  public synchronized ReaderStatus status() {
    if (readerThreads.isEmpty()) {
      addReaderThread();
    }
    Map<Integer, Long> marks = new HashMap<>();
    readerThreads.forEach(each -> marks.putAll(each.marks()));
    Map<Integer, Long> answers = new HashMap<>();
    readerThreads.forEach(each -> answers.putAll(each.answers()));
    stalls.answered(answers);
    long nowMs = context.clock().nowMs();
    ReaderStatus.Work work =
        held.report(ReaderLoad.total(workloads()), shared.plans().get().settledBeforeMs(), nowMs);
    divideHelp();
    SaveDelay saves =
        readerThreads.stream()
            .map(each -> each.saveDelay(nowMs))
            .reduce(SaveDelay.NONE, SaveDelay::plus);
    var all = new ReaderStatus(context.node(), rescueCpus(), saved(), work, saves);
    return stalls.withoutStalled(all, marks, nowMs);
  }

  /** See {@link HeldTasks#reportsEveryRound}. A node is busy if one of its threads is. */
  public synchronized boolean reportsEveryRound() {
    return workloads().stream().anyMatch(held::reportsEveryRound);
  }

  /** Whether any of its threads decodes only a sample, or is so busy that it soon may. */
  public synchronized boolean maySampleSoon() {
    return readerThreads.stream()
        .anyMatch(
            each ->
                each.stats().gainsBySampling()
                    && (!each.stats().decodesAll() || each.workload().isBusy()));
  }

  /** See {@link HeldTasks#hasNews}. */
  public synchronized boolean hasNews() {
    return held.hasNews();
  }

  /** See {@link HeldTasks#isHelpUnderWay}. */
  public synchronized boolean isHelpUnderWay() {
    return held.isHelpUnderWay(shared.plans().get().settledBeforeMs());
  }

  /** Has something run whenever {@link #hasNews} or {@link #reportsEveryRound} may be true. */
  public void onNews(Runnable listener) {
    onNews = listener;
  }

  /** Of each thread that it may use, whether or not that has been started. */
  private List<ReaderLoad> workloads() {
    List<ReaderLoad> all = new ArrayList<>(inUse().stream().map(ReaderThread::workload).toList());
    double cpusEach = Math.min(1, shared.cpu().cpus() / readerThreadsWanted());
    while (all.size() < readerThreadsWanted()) {
      all.add(ReaderLoad.idle(cpusEach));
    }
    return all;
  }

  private synchronized void helpSaved(List<HelpTask> lent, List<HelpTask.Progress> progress) {
    held.saved(lent, progress);
    offsetsLent += lent.stream().mapToLong(HelpTask::offsets).sum();
    onNews.run();
  }

  /** How many offsets it has left for other reader threads to read. */
  public synchronized long offsetsLent() {
    return offsetsLent;
  }

  /** The last saved checkpoint of each of its partitions. */
  public synchronized Map<Integer, Checkpoint> saved() {
    return Map.copyOf(saved);
  }

  /** How many times it has been given a partition to rescue. */
  public synchronized long rescues() {
    return rescues;
  }

  private double rescueCpus() {
    return Math.min(readerThreads.size(), shared.cpu().cpus());
  }

  /** Takes on the node's part of some orders. */
  public synchronized void follow(HelpOrders orders) {
    held.follow(orders);
    divideHelp();
    onNews.run();
  }

  private void divideHelp() {
    List<Integer> rescued =
        help.divide(held.tasks(), workloads(), context.clock().nowMs()).stream()
            .filter(HelpTask::isRescue)
            .map(task -> task.gap().partition())
            .sorted()
            .toList();
    rescues += rescued.size();
    if (!rescued.isEmpty()) {
      LOG.info("Rescuing partitions {}, whose readers are silent, stalled or too slow", rescued);
    }
    while (!readerThreads.isEmpty() && readerThreads.size() < help.threadsNeeded()) {
      addReaderThread();
    }
    Set<Integer> byAnyone = held.rescued();
    for (int i = 0; i < readerThreads.size(); i++) {
      readerThreads
          .get(i)
          .help(
              new Reader.Help(
                  help.tasksOf(i), byAnyone, held.clusterHasRoom(), held.skippedWindowMs()));
    }
  }

  /** A reader thread has two tables of strata at most closes. */
  private static int roomFor(NodeContext context, int readerThreads) {
    CompiledJob compiled = context.compiled();
    int shards = context.manifest().shards();
    long heapBytesEach = BatchScanner.heapBytesOfStratum(compiled);
    long wireBytesEach = BatchScanner.wireBytesOfStratum(compiled);
    long byHeap = context.heapFor(HeapShare.READERS_STRATA) / (2L * readerThreads) / heapBytesEach;
    long most = Math.min(MOST_ROOM, MOST_PARTIAL_BYTES / wireBytesEach * Math.max(1, shards / 2));
    return (int) Math.max(LEAST_ROOM, Math.min(most, byHeap));
  }

  /** Gives up partitions that other nodes have been reading too, and forgets how far it got. */
  public synchronized void drop(Set<Integer> partitions) {
    checkpoints.keySet().removeAll(partitions);
    release(partitions, next -> {});
  }

  /** Gives up partitions to other nodes, which wait for {@link #takeHandedOver}. */
  public synchronized void handOver(Set<Integer> partitions) {
    release(partitions, this::handedOver);
  }

  private synchronized void handedOver(Map<Integer, Checkpoint> next) {
    handedOver.putAll(next);
    handedOver.keySet().removeAll(readerThreadOf.keySet());
    checkpoints.keySet().removeAll(handedOver.keySet());
  }

  private void release(Set<Integer> partitions, Consumer<Map<Integer, Checkpoint>> successor) {
    if (!partitions.isEmpty()) {
      moving.keySet().removeAll(partitions);
      saved.keySet().removeAll(partitions);
      readerThreadOf.keySet().removeAll(partitions);
      readerThreads.forEach(
          readerThread -> readerThread.release(Set.copyOf(partitions), successor));
    }
  }

  /** Call about once a second. */
  public synchronized void balance() {
    List<ReaderThread> used = inUse();
    readerThreadsInUse = Math.max(1, used.size());
    List<Map<Integer, Double>> demand = used.stream().map(ReaderThread::demand).toList();
    readerThreadOf.forEach(
        (partition, readerThread) -> {
          if (!used.contains(readerThread) && !moving.containsKey(partition)) {
            move(partition, used.get(partition % used.size()));
          }
        });
    if (moving.isEmpty()) {
      for (ThreadBalancer.Move move : balance.moves(demand, scanNs())) {
        move(move.partition(), readerThreads.get(move.to()));
      }
    }
  }

  private double scanNs() {
    return readerThreads.isEmpty() ? 0 : readerThreads.get(0).stats().scanNs();
  }

  private void move(int partition, ReaderThread to) {
    ReaderThread from = readerThreadOf.get(partition);
    if (from != null) {
      // The ticket identifies this move, since the partition may be released and assigned again
      // before it ends.
      Object ticket = new Object();
      moving.put(partition, ticket);
      LOG.debug("Moving partition {} to reader thread {}", partition, readerThreads.indexOf(to));
      from.release(Set.of(partition), next -> arrive(partition, ticket, to, next));
    }
  }

  private synchronized void arrive(
      int partition, Object ticket, ReaderThread to, Map<Integer, Checkpoint> next) {
    if (moving.remove(partition, ticket)) {
      readerThreadOf.put(partition, to);
      to.assign(partition, next.get(partition));
    } else {
      handedOver(next);
    }
  }

  public synchronized Set<Integer> partitions() {
    return Set.copyOf(readerThreadOf.keySet());
  }

  public synchronized List<Reader.Stats> stats() {
    return readerThreads.stream().map(ReaderThread::stats).toList();
  }

  private synchronized void reached(Map<Integer, Checkpoint> reached) {
    reached.forEach(
        (partition, checkpoint) -> {
          if (saved.replace(partition, checkpoint) != null) {
            checkpoints.put(partition, checkpoint);
            held.checkpointsSaved();
          }
        });
    onNews.run();
  }

  /** Where successors are to start, in the partitions handed over since the last call. */
  public synchronized Map<Integer, Checkpoint> takeHandedOver() {
    Map<Integer, Checkpoint> taken = Map.copyOf(handedOver);
    handedOver.clear();
    return taken;
  }

  /** The checkpoints reached since they were last taken. */
  public synchronized Map<Integer, Checkpoint> takeCheckpoints() {
    Map<Integer, Checkpoint> taken = Map.copyOf(checkpoints);
    checkpoints.clear();
    return taken;
  }

  @Override
  public void close() {
    List<WorkerThread> all;
    synchronized (this) {
      all = List.copyOf(workers);
    }
    all.forEach(WorkerThread::stop);
    all.forEach(WorkerThread::close);
  }
}
