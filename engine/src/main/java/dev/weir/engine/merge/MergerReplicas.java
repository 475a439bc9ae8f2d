package dev.weir.engine.merge;

import dev.weir.core.failover.MergerReplica;
import dev.weir.core.failover.SlowNodeDetector;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Sources;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.slice.Gap;
import dev.weir.engine.HeapBudget;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.loss.InputLossWatcher;
import dev.weir.engine.loss.RestoreWatcher;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A node's merger role: two threads for each shard of which it has a replica. For any thread. */
public final class MergerReplicas implements AutoCloseable {

  private static final int MOST_ROOM = 200_000;

  private record Running(MergerReplica replica, List<WorkerThread> workers) {}

  private final NodeContext context;
  private final RestoreWatcher restores;
  private final MergerMetrics metrics;
  private final long startedMs;
  private final ClosingTurns turns;
  private final SynchronizedSlowness slowness;
  private final Map<Integer, Running> running = new ConcurrentSkipListMap<>();

  // Started with the first shard, since a node may never have one.
  private WindowOffsetLookups offsetLookups;
  private WorkerThread edgeWorker;
  private volatile List<InputLossWatcher> lossWatchers = List.of();
  private List<WorkerThread> lossWorkers = List.of();
  private InputTransactionWatcher transactionWatcher;
  private WorkerThread transactionWorker;
  private Optional<WorkerThread> collector = Optional.empty();
  private Optional<WorkerThread> warmUp = Optional.empty();
  private volatile boolean isWarm;

  public MergerReplicas(NodeContext context, RestoreWatcher restores) {
    this.restores = restores;
    this.context = context;
    metrics = new MergerMetrics(context.meters(), context.compiled().job().queries());
    startedMs = context.clock().nowMs();
    turns =
        new ClosingTurns(
            Runtime.getRuntime().availableProcessors(), context.compiled().job().deadlineMs() / 5);
    slowness =
        new SynchronizedSlowness(
            new SlowNodeDetector(new DeadlineSchedule(context.compiled().job()), this::isClosing));
  }

  /** For a node that reads nothing, and so has CPU to spare until its first close. */
  public synchronized void warmUp() {
    if (MergerWarmUp.pays(context)) {
      warmUp =
          Optional.of(context.start("merger-warm-up", new MergerWarmUp(context, this::becomeWarm)));
    }
  }

  private void becomeWarm() {
    isWarm = true;
    running.values().forEach(each -> each.replica().expectLongWindows());
  }

  /**
   * Makes these the node's shards. Each comes with the nodes that merge it, the senior first. It is
   * the preferred leader of some.
   *
   * @param kept those that go on for now, even if they are not among them
   */
  public synchronized void take(
      Map<Integer, List<String>> shards, List<Integer> leads, List<Integer> kept) {
    for (int shard : shards()) {
      if (!shards.containsKey(shard) && !kept.contains(shard)) {
        running.remove(shard).workers().forEach(WorkerThread::stop);
      }
    }
    if (collector.isEmpty() && !shards.isEmpty()) {
      collector = heapKeeper().map(task -> context.start("collector", task));
    }
    HeapBudget.Merging heap = context.heapForMerging();
    int room = roomIn(heap.sumsBytes() / Math.max(1, shards.size()));
    long forPartials = heap.partialsBytes() / Math.max(1, shards.size());
    shards.forEach(
        (shard, nodes) -> {
          if (running.containsKey(shard)) {
            running.get(shard).replica().replicasAre(nodes);
            running.get(shard).replica().resize(room, forPartials);
          } else {
            var settings = new Merger.Settings(shard, context.exact(), room, forPartials);
            running.put(shard, start(settings, nodes));
          }
        });
    running.forEach((shard, its) -> its.replica().isPreferred(leads.contains(shard)));
    if (isWarm) {
      becomeWarm();
    }
  }

  /** What keeps the node's collector out of its closes. */
  private Optional<WorkerThread.Task> heapKeeper() {
    var schedule = new DeadlineSchedule(context.compiled().job());
    LongSupplier clock = context.clock()::nowMs;
    LongSupplier strata =
        () -> running.values().stream().mapToLong(each -> each.replica().tailStrata()).sum();
    return QuietCollector.serialHeap()
        .<WorkerThread.Task>map(heap -> new QuietCollector(heap, schedule, clock))
        .or(
            () ->
                HeapGrower.g1Heap()
                    .map(heap -> new HeapGrower(heap, schedule, clock, strata, this::isClosing)));
  }

  /** How many strata a merger may hold in so much of the heap. */
  public static int roomIn(long heapBytes) {
    return (int) Math.min(MOST_ROOM, heapBytes / WindowRoom.BYTES_PER_UNIT);
  }

  private Running start(Merger.Settings settings, List<String> nodes) {
    int shard = settings.shard();
    var setup =
        new MergerReplica.Setup(
            context.node(),
            context.compiled(),
            settings,
            context.manifest().firstWindowMs(),
            startedMs,
            ThreadLocalRandom.current().nextLong());
    var log = new KafkaShardLog(context, shard, edges(), losses(), transactions(), turns, restores);
    var task =
        new MergerReplicaTask(setup, nodes, log, metrics, context.closeTimes(), this::shareTurns);
    task.replica().judgeNodeBy(slowness);
    var heartbeats = new HeartbeatSender(context, task.replica(), log, shard);
    return new Running(
        task.replica(),
        List.of(
            context.start("shard-" + shard, task),
            context.start("heartbeat-" + shard, heartbeats)));
  }

  private void shareTurns() {
    turns.shareAmong(
        (int) running.values().stream().filter(each -> each.replica().state().leads()).count());
  }

  private boolean isClosing() {
    long nowMs = context.clock().nowMs();
    return running.values().stream().anyMatch(each -> each.replica().isClosing(nowMs));
  }

  private WindowOffsetLookups edges() {
    if (offsetLookups == null) {
      offsetLookups = new WindowOffsetLookups(context);
      edgeWorker = context.start("edges", offsetLookups);
    }
    return offsetLookups;
  }

  /** Any node that may merge keeps watch, since it may be the only one to see leaders change. */
  public synchronized void watchInput() {
    if (lossWatchers.isEmpty()) {
      lossWatchers =
          IntStream.range(0, context.compiled().job().sources().count())
              .mapToObj(
                  s -> new InputLossWatcher(context, s, restores, () -> running.containsKey(0)))
              .toList();
      lossWorkers = lossWatchers.stream().map(each -> context.start("input-ends", each)).toList();
    }
  }

  private List<InputLossWatcher> losses() {
    watchInput();
    lossWatchers.forEach(InputLossWatcher::beginLooking);
    return lossWatchers;
  }

  /** The doubts that wait for an operator, if this node keeps watch. This never blocks. */
  public List<InputDoubt> doubts() {
    return lossWatchers.stream()
        .map(InputLossWatcher::recorded)
        .reduce(InputGaps.NONE, InputGaps::plus)
        .doubts();
  }

  /**
   * The recorded losses, and all doubts; empty unless this node has a fresh view. This never
   * blocks.
   */
  public Optional<InputGaps> inputGaps() {
    return inputGaps(Sources.ALL);
  }

  /** The same for a set of sources. */
  public Optional<InputGaps> inputGaps(long sources) {
    boolean isWatching = !lossWatchers.isEmpty();
    InputGaps gaps =
        watchersOf(sources)
            .map(watcher -> new InputGaps(watcher.recorded().losses(), watcher.gaps().doubts()))
            .reduce(InputGaps.NONE, InputGaps::plus);
    return Optional.of(gaps)
        .filter(any -> isWatching && watchersOf(sources).allMatch(InputLossWatcher::hasLooked));
  }

  /** As {@link InputLossWatcher#hasComparedSince}, for a set of sources. */
  public boolean hasComparedSince(long timeNs, long sources) {
    return !lossWatchers.isEmpty()
        && watchersOf(sources).allMatch(watcher -> watcher.hasComparedSince(timeNs));
  }

  private Stream<InputLossWatcher> watchersOf(long sources) {
    List<InputLossWatcher> all = lossWatchers;
    return IntStream.range(0, all.size()).filter(s -> Sources.has(sources, s)).mapToObj(all::get);
  }

  private InputTransactionWatcher transactions() {
    if (transactionWatcher == null) {
      transactionWatcher =
          new InputTransactionWatcher(
              context.kafka(),
              context.compiled().job(),
              context.manifest().firstWindowMs(),
              context.clock()::nowMs);
      transactionWorker = context.start("input-transactions", transactionWatcher);
    }
    return transactionWatcher;
  }

  /** See {@link MergerReplica#expectRivals}. This never blocks. */
  public void expectRivals(List<Gap> contested) {
    running.values().forEach(each -> each.replica().expectRivals(contested));
  }

  public synchronized List<Integer> shards() {
    return List.copyOf(running.keySet());
  }

  public synchronized List<Integer> publishing() {
    return shards().stream().filter(shard -> running.get(shard).replica().state().leads()).toList();
  }

  public synchronized List<Integer> mergingLongWindows() {
    return shards().stream().filter(n -> running.get(n).replica().hasLongWindows()).toList();
  }

  /** Whether it publishes any shard. This never blocks, so a reader thread may ask. */
  public boolean isPublishing() {
    return running.values().stream().anyMatch(each -> each.replica().state().leads());
  }

  /** As {@link MergerReplica#isInLongClose}, of any shard. This never blocks. */
  public boolean isInLongClose() {
    long nowMs = context.clock().nowMs();
    return running.values().stream().anyMatch(each -> each.replica().isInLongClose(nowMs));
  }

  /**
   * For how long other nodes may still be writing long results, and clients fetching them. It goes
   * by this node's own shards. This never blocks.
   */
  public long longCloseLeftMs() {
    return running.values().stream().anyMatch(each -> each.replica().hasLongWindows())
        ? new DeadlineSchedule(context.compiled().job()).longCloseLeftMs(context.clock().nowMs())
        : 0;
  }

  /** As {@link MergerReplica#watchesLeaderUntilMs}, of the first shard. This never blocks. */
  public long watchesLeaderUntilMs() {
    Running first = running.get(0);
    return first == null ? 0 : first.replica().watchesLeaderUntilMs(context.clock().nowMs());
  }

  public synchronized double rowsKeptShare() {
    return running.values().stream()
        .mapToDouble(r -> r.replica().rowsKeptShare())
        .average()
        .orElse(1);
  }

  @Override
  public synchronized void close() {
    running.values().forEach(each -> each.workers().forEach(WorkerThread::stop));
    running.values().forEach(each -> each.workers().forEach(WorkerThread::close));
    running.clear();
    collector.ifPresent(WorkerThread::abandon);
    warmUp.ifPresent(WorkerThread::abandon);
    lossWorkers.forEach(WorkerThread::abandon);
    if (edgeWorker != null) {
      transactionWorker.abandon();
      edgeWorker.close();
    }
  }
}
