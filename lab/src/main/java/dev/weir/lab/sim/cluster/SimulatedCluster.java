package dev.weir.lab.sim.cluster;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Result;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.network.Network;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The whole simulated system, which advances ten milliseconds at a step. In a step, nodes first
 * work, each by itself, and then send, one after another; so a run is the same on any number of
 * threads. Public times count from the start of the run.
 */
public final class SimulatedCluster {

  /** A reader as it sees itself, with how far behind it really is and the CPU that it has used. */
  public record Reading(Reader.Stats stats, double lagS, long cpuNs) {}

  public static final long STEP_MS = 10;

  private static final double RATE_WORTH_MORE_THREADS = 2e6;

  private final SimulationConfig config;
  private final CompiledJob compiled;
  private final SplittableRandom random;
  private final Network network;
  private final List<SimulatedBroker> brokers;
  private final List<SimulatedPartition> partitions;
  private final List<SimulatedShardTopics> shards;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final RescueTopic rescueTopic;
  private final SimulatedComposerTopics composerTopics;
  private final SimulatedConsumerGroup group;
  private final Invariants invariants = new Invariants(this);
  private final SimulationAuditor recorder;
  private final NavigableMap<Long, List<Runnable>> agenda = new TreeMap<>();
  private long nowMs = SimulatedJobs.START_MS;
  private int nodesStarted;

  // How many of the next records faults will spoil.
  int batchesToRepeat;
  int partialsToRepeat;
  int partialsToCorrupt;

  public SimulatedCluster(SimulationConfig config) {
    this.config = config;
    compiled = new CompiledJob(config.job());
    random = new SplittableRandom(config.seed());
    recorder = new SimulationAuditor(config.job(), config.shards());
    network = new Network(config.hardware(), nowMs, STEP_MS, config.seed());
    brokers =
        IntStream.range(0, config.hardware().brokers())
            .mapToObj(id -> new SimulatedBroker(id, network.addBroker()))
            .toList();
    rescueTopic = new RescueTopic(broker(2));
    composerTopics = new SimulatedComposerTopics(compiled, config.shards());
    partitions =
        IntStream.range(0, config.partitions())
            .mapToObj(p -> new SimulatedPartition(List.of(broker(p), broker(p + 1), broker(p + 2))))
            .toList();
    shards =
        IntStream.range(0, config.shards())
            .mapToObj(s -> new SimulatedShardTopics(broker(s + 1)))
            .toList();
    group = new SimulatedConsumerGroup(this);
    config.machines().forEach(this::start);
  }

  /** Throws if an invariant breaks, and names the seed. */
  public void runUntil(long elapsedMs) {
    try {
      while (elapsedMs() < elapsedMs) {
        step();
      }
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "Seed %d failed after %d ms. %s".formatted(config.seed(), elapsedMs(), e.getMessage()),
          e);
    }
  }

  private void step() {
    produce();
    nowMs += STEP_MS;
    while (!agenda.isEmpty() && agenda.firstKey() <= nowMs) {
      agenda.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    brokers.forEach(broker -> broker.advance(nowMs));
    partitions.forEach(partition -> partition.step(nowMs, recorder::appended));
    network.beginStep(nowMs);
    boolean heavy = config.producers().traffic().load().eventsPerSecond() > RATE_WORTH_MORE_THREADS;
    (heavy ? nodes.parallelStream() : nodes.stream()).forEach(node -> node.work(nowMs));
    nodes.forEach(node -> node.send(nowMs));
    group.step();
    nodes.forEach(
        node -> node.replicas().forEach(each -> invariants.held(each.replica().bytesHeld())));
  }

  private void produce() {
    long[][] batches = config.producers().batches(elapsedMs(), elapsedMs() + STEP_MS);
    boolean aborted = config.producers().traffic().isAborted(elapsedMs());
    for (int p = 0; p < batches.length; p++) {
      partitions.get(p).produce(batches[p], aborted);
      if (batchesToRepeat > 0 && batches[p].length > 0) {
        batchesToRepeat--;
        partitions.get(p).produce(batches[p], aborted);
        mark(ExercisedEdgeCase.BATCH_REPEATED);
      }
    }
  }

  public long elapsedMs() {
    return nowMs - SimulatedJobs.START_MS;
  }

  /** Each reader that has partitions. */
  public List<Reading> readers() {
    return nodes.stream()
        .map(SimulatedNode::readerThread)
        .filter(readerThread -> !readerThread.reader().partitions().isEmpty())
        .map(
            readerThread ->
                new Reading(
                    readerThread.reader().stats(),
                    readerThread.lagMs(nowMs) / 1e3,
                    readerThread.cpuNs()))
        .toList();
  }

  /** Leaves every node that reads this share of its CPU. */
  public void slowReadersTo(double share) {
    nodes().stream().filter(node -> node.machine().reads()).forEach(node -> node.cpuShare = share);
  }

  /** Runs until a time, while a host takes a share of one node's CPU in spells of about 50 ms. */
  public void stealFrom(int node, double share, long untilMs, SplittableRandom spells) {
    while (elapsedMs() < untilMs) {
      long spellMs = STEP_MS * spells.nextLong(1, 10);
      if (spells.nextDouble() < share) {
        nodes().get(node).pausedUntilMs = nowMs() + spellMs;
      }
      runUntil(elapsedMs() + spellMs);
    }
  }

  /** Limits each of the connections on which one node fetches from the first broker. */
  public void limitConnections(int node, double eventsPerSecond) {
    nodes().get(node).slowConnectionBytesPerMs =
        eventsPerSecond * PackedBatch.BYTES_PER_OFFSET / 1e3;
  }

  /** Makes each partial take so much longer to save. It is two writes, one after the other. */
  public void delayPartialsBy(long ms) {
    nodes().stream()
        .filter(node -> node.machine().reads())
        .forEach(node -> node.producer().slowerByMs = ms / 2);
  }

  /** Limits how fast each broker's followers copy partials and reports. */
  public void replicateAt(double bytesPerSecond) {
    brokers.forEach(broker -> broker.replicatesBytesPerMs = bytesPerSecond / 1e3);
  }

  /** The bytes of partials and reports that the busiest broker has appended. */
  public long mostAppendedBytes() {
    return brokers.stream().mapToLong(SimulatedBroker::appendedBytes).max().orElseThrow();
  }

  /** Freezes every node that reads. */
  public void pauseReadersFor(long ms) {
    nodes().stream()
        .filter(node -> node.machine().reads())
        .forEach(node -> node.pausedUntilMs = nowMs() + ms);
  }

  /** What a client and the log have seen. */
  public SimulationAuditor witness() {
    return recorder;
  }

  void after(long delayMs, Runnable action) {
    agenda.computeIfAbsent(nowMs + delayMs, ms -> new ArrayList<>()).add(action);
  }

  SimulatedNode start(SimulatedNodeSpec machine) {
    String name = "node-" + (10_000 + nodesStarted++);
    SimulatedNode node = new SimulatedNode(this, name, machine, network.addNode(), random.split());
    nodes.add(node);
    return node;
  }

  /** Says whether it was alive. */
  boolean kill(SimulatedNode node) {
    network.remove(node.link());
    return nodes.remove(node);
  }

  void saveSamplingRecord(BatchScanner.Output output) {
    invariants.saved(output.samplingRecord());
    recorder.sampled(output.samplingRecord());
  }

  void savePartial(int shard, Partial partial, byte[] bytes) {
    invariants.saved(shard, partial);
    recorder.sent(partial, bytes.length);
    byte[] stored = bytes;
    if (partialsToCorrupt > 0) {
      partialsToCorrupt--;
      stored = bytes.clone();
      stored[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      mark(ExercisedEdgeCase.PARTIAL_CORRUPT);
    }
    shards.get(shard).append(stored);
    if (partialsToRepeat > 0) {
      partialsToRepeat--;
      after(random.nextLong(3000), () -> savePartial(shard, partial, bytes));
    }
  }

  /** What producers are sending now, in all. */
  double inputBytesPerSecond() {
    Traffic traffic = config.producers().traffic();
    return PackedBatch.BYTES_PER_OFFSET
        * traffic.load().eventsPerSecond()
        * Math.max(1, traffic.bursts().factorAt(elapsedMs()));
  }

  /** The share of the input so far that went to the partitions which a broker leads. */
  double inputShareOf(SimulatedBroker broker) {
    double all = (double) partitions.stream().mapToLong(SimulatedPartition::end).sum();
    return partitions.stream()
            .filter(p -> p.leader() == broker)
            .mapToLong(SimulatedPartition::end)
            .sum()
        / Math.max(1, all);
  }

  void commit(int partition, SimulatedConsumerGroup.Commit commit) {
    group.commit(partition, commit);
    Checkpoint checkpoint = commit.checkpoint();
    if (!config.keepsLog() && checkpoint.owedFromMs() == checkpoint.windowMs()) {
      // A rescuer may be reading the same offsets.
      after(config.job().deadlineMs(), () -> forgetBefore(partition, checkpoint.offset()));
    }
  }

  /** It keeps what has been lent and not yet read. */
  private void forgetBefore(int partition, long offset) {
    long tasksFrom =
        nodes.stream()
            .flatMap(node -> node.helper().held().tasks().stream())
            .filter(task -> task.gap().partition() == partition)
            .mapToLong(task -> task.gap().from() - 1)
            .min()
            .orElse(offset);
    partition(partition).forgetBefore(Math.min(offset, tasksFrom));
  }

  void published(Result result, MergeDecision decision, long appendedMs, long visibleMs) {
    invariants.published(result, decision);
    recorder.received(result, decision, appendedMs, visibleMs);
  }

  void announce(int shard, SamplePlan plan) {
    byte[] bytes = plan.toBytes();
    recorder.planned(bytes.length);
    shard(shard)
        .announce(SamplePlan.parse(bytes).orElseThrow(), nowMs + STEP_MS + config.planDelayMs());
  }

  BatchScanner.Setup scanning(Decoder decoder) {
    return new BatchScanner.Setup(
        compiled, decoder, config.seed(), shards.size(), (p, o, why) -> {});
  }

  void mark(ExercisedEdgeCase mark) {
    recorder.mark(mark);
  }

  long nowMs() {
    return nowMs;
  }

  SimulationConfig blueprint() {
    return config;
  }

  CompiledJob compiled() {
    return compiled;
  }

  SimulatedConsumerGroup group() {
    return group;
  }

  RescueTopic rescueTopic() {
    return rescueTopic;
  }

  SimulatedComposerTopics composerTopics() {
    return composerTopics;
  }

  List<SimulatedNode> nodes() {
    return nodes;
  }

  SimulatedBroker broker(int number) {
    return brokers.get(number % brokers.size());
  }

  SimulatedBroker coordinator() {
    return broker(0);
  }

  SimulatedPartition partition(int number) {
    return partitions.get(number);
  }

  SimulatedShardTopics shard(int number) {
    return shards.get(number);
  }
}
