package dev.weir.engine.warm;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Partial;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.engine.status.NodeStatusFollower;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.log.BrokerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Reads live partitions that other nodes own, merges what it reads, and throws the results away. It
 * runs the real code on the real traffic, so the JIT compiles the branches that the node will take.
 */
final class LiveInputDryRun implements AutoCloseable {

  private static final int MOST_PARTIALS = 64;
  private static final int MOST_PARTIAL_BYTES = 256 << 10;
  private static final int ROOM = 20_000;

  /** A minute or two of a small cluster, in which a reader that has gone had much of a quota. */
  private static final FollowFrom RECENT_REPORTS = new FollowFrom(OffsetSpec.latest(), 100);

  private final NodeContext context;
  private final ReaderThreads readerThreads;
  private final BlockingQueue<byte[]> partials = new ArrayBlockingQueue<>(MOST_PARTIALS);
  private final NodeStatusFollower statuses;
  private final OtherReaders others = new OtherReaders();
  private long opened;
  private long askedMs;

  LiveInputDryRun(
      NodeContext real,
      ReaderCpuBudget cpu,
      Supplier<LatestSamplePlans> plans,
      List<Integer> partitions) {
    context = real.withProducer(new DiscardingProducer(this::keep));
    readerThreads = new ReaderThreads(context, cpu, plans, () -> false, () -> true);
    statuses = new NodeStatusFollower(real, RECENT_REPORTS);
    hearOthers();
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
    long nowMs = context.clock().nowMs();
    statuses.poll(report -> others.hear(report, nowMs));
    BrokerClient.expectFetchQuotas(others.equalShares(nowMs));
  }

  /** As {@link #shareRead}, of all readers that were last heard; 1 if none was. */
  double shareThatOthersRead() {
    return others.shareRead(context.clock().nowMs());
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
      ResultParts.rehearse(
          context.compiled().job(), context.manifest(), draft.result(), decision.late());
    }
  }

  @Override
  public void close() {
    statuses.close();
    readerThreads.close();
  }
}
