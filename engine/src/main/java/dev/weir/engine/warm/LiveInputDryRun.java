package dev.weir.engine.warm;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.Job;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Partial;
import dev.weir.engine.NodeContext;
import dev.weir.engine.NodeStatus;
import dev.weir.engine.NodeStatusFollower;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultSender;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.produce.ReadyBatchWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Reads live partitions that other nodes own, merges what it reads, and throws the results away. It
 * runs the real code on the real traffic, so the JIT compiles the branches that the node will take.
 */
final class LiveInputDryRun implements AutoCloseable {

  private static final int MOST_PARTIALS = 64;
  private static final int MOST_PARTIAL_BYTES = 256 << 10;
  private static final int ROOM = 20_000;

  private final NodeContext context;
  private final ReaderThreads readerThreads;
  private final BlockingQueue<byte[]> partials = new ArrayBlockingQueue<>(MOST_PARTIALS);
  private final NodeStatusFollower statuses;
  private final List<NodeStatus> heard = new ArrayList<>();
  private long opened;
  private long askedMs;

  LiveInputDryRun(
      NodeContext real,
      ReaderCpuBudget cpu,
      Supplier<LatestSamplePlans> plans,
      List<Integer> partitions) {
    context = real.withProducer(new DiscardingProducer(this::keep));
    readerThreads = new ReaderThreads(context, cpu, plans, () -> false);
    statuses = new NodeStatusFollower(real);
    statuses.poll(status -> {});
    askedMs = context.clock().nowMs();
    Checkpoint now = Checkpoint.startOf(context.compiled().job().windowOf(context.clock().nowMs()));
    partitions.forEach(partition -> readerThreads.assign(partition, now));
  }

  private void keep(ProducerRecord<byte[], byte[]> record) {
    if (record.topic().equals(context.topics().partials())
        && record.partition() == 0
        && record.value().length <= MOST_PARTIAL_BYTES) {
      partials.offer(record.value());
    }
  }

  /** What it has read since the last call, as a share of what has arrived in its partitions. */
  double shareRead() {
    List<Reader.Stats> stats = readerThreads.stats();
    long nowMs = context.clock().nowMs();
    double arrived =
        stats.stream().mapToDouble(Reader.Stats::eventsPerSecond).sum()
            * (double) (nowMs - askedMs)
            / 1e3;
    long read = stats.stream().mapToLong(Reader.Stats::opened).sum() - opened;
    opened += read;
    askedMs = nowMs;
    return arrived > 0 ? (double) read / arrived : 0;
  }

  /** Takes in the reports that have come since the last call, and any fetch quotas in them. */
  void hearOthers() {
    heard.clear();
    statuses.poll(heard::add);
    Map<String, Map<String, Long>> quotas = new HashMap<>();
    heard.stream()
        .filter(its -> its.eventsPerSecond() > 0)
        .forEach(its -> quotas.put(its.node(), its.fetchQuotas()));
    BrokerClient.joinFetchQuotas(List.copyOf(quotas.values()));
  }

  /** As {@link #shareRead}, of all readers that were last heard; 1 if none was. */
  double shareThatOthersRead() {
    double arriving = heard.stream().mapToDouble(NodeStatus::eventsPerSecond).sum();
    double read =
        heard.stream().mapToDouble(its -> its.eventsPerSecond() * its.openedShare()).sum();
    return arriving > 0 ? read / arriving : 1;
  }

  /** Drafts and renders a result from the partials that have been made since the last call. */
  void merge() {
    List<byte[]> latest = new ArrayList<>();
    partials.drainTo(latest);
    long nowMs = context.clock().nowMs();
    var settings = new Merger.Settings(0, false, ROOM, (long) MOST_PARTIALS * MOST_PARTIAL_BYTES);
    Merger merger =
        new Merger(context.compiled(), settings, PublicationLedger.startingAt(0), 0, nowMs);
    long windowMs = -1;
    for (byte[] bytes : latest) {
      Partial partial = Partial.parse(bytes).orElseThrow();
      merger.accept(partial, 0, nowMs);
      windowMs = partial.windowMs();
    }
    if (windowMs >= 0) {
      Merger.Draft draft = merger.draft(windowMs);
      MergeDecision decision = merger.decide(draft, nowMs);
      Job job = context.compiled().job();
      var layout = ResultLayout.of(job, context.manifest().format());
      var sender =
          new ResultSender(new ReadyBatchWriter(layout.codec(), List.of(), batch -> {}), layout);
      for (byte[] part :
          ResultParts.of(job, context.manifest().shards(), draft.result(), decision.late())) {
        var unused = sender.send(new ProducerRecord<>(context.topics().results(), part));
      }
      sender.finish();
    }
  }

  @Override
  public void close() {
    statuses.close();
    readerThreads.close();
  }
}
