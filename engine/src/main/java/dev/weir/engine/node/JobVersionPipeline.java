package dev.weir.engine.node;

import dev.weir.core.control.PlanDemand.Sampling;
import dev.weir.core.help.HelpOrders;
import dev.weir.core.job.Encoding;
import dev.weir.core.read.Reader;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.cluster.AssignedWork;
import dev.weir.engine.cluster.GroupMembership;
import dev.weir.engine.help.HelpOrdersFollower;
import dev.weir.engine.help.HelpPlannerTask;
import dev.weir.engine.help.StatusSender;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.loss.RestoreWatcher;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.DecodeCapacityProbe;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.engine.recount.LivePipelineState;
import dev.weir.engine.warm.JitWarmUp;
import dev.weir.engine.warm.VectorWarmUp;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.connect.StockClients;
import dev.weir.kafka.produce.Producers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;

/**
 * A node's readers and mergers for one version of the job. Each version has a consumer group and
 * topics of its own, so two pipelines run side by side while one takes over from the other.
 */
final class JobVersionPipeline implements LivePipelineState, AutoCloseable {

  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final NodeContext context;
  private final SamplePlanFollower plans;
  private final ReaderThreads readerThreads;
  private final MergerReplicas replicas;
  private final JitWarmUp warmUp;
  private final GroupMembership membership;

  private final DecodeCapacityProbe capacity;

  /** Starts it. */
  JobVersionPipeline(
      NodeContext node,
      JobManifest version,
      ReaderCpuBudget cpu,
      GroupMembership.Offer offer,
      boolean isWarm) {
    Producer<byte[], byte[]> control = Producers.open(node.kafka(), ProducerKind.CONTROL);
    closers.push(() -> Producers.closeSoon(control));
    Producer<byte[], byte[]> bulk = Producers.open(node.kafka(), ProducerKind.BULK);
    closers.push(() -> Producers.closeSoon(bulk));
    context = node.ofVersion(version, control, bulk);
    plans = new SamplePlanFollower(context);
    closers.push(plans::close);
    var restores = new RestoreWatcher(context);
    StockClients.admitConnections(bulk, restores::mayReconnect);
    closers.push(context.start("restores", restores)::abandon);
    replicas = new MergerReplicas(context, restores);
    var proofs = new ProofSharing(context, () -> replicas.shards().contains(0), offer.merges());
    closers.push(context.start("proofs", proofs)::abandon);
    readerThreads =
        new ReaderThreads(context, cpu, plans, replicas::isPublishing, restores::isRuledOut);
    closers.push(context.start("plans", plans.demandBy(() -> sampling(offer)))::close);
    warmUp = new JitWarmUp(context, cpu, plans, isWarm);
    closers.push(context.start("warm-up", warmUp)::close);
    membership =
        new GroupMembership(
            context,
            offer,
            new AssignedWork(context, readerThreads, replicas, warmUp, plans),
            plans,
            restores);
    // These close in reverse: reader threads save their work, membership commits it and leaves, and
    // replicas stop last.
    closers.push(replicas::close);
    if (offer.merges()) {
      replicas.watchInput();
    }
    if (offer.merges() && !offer.reads()) {
      replicas.warmUp();
    }
    closers.push(context.start("group", membership)::close);
    closers.push(readerThreads::close);

    if (offer.reads() && context.compiled().job().encoding().kind() == Encoding.Kind.JSON) {
      closers.push(context.start("vectors", new VectorWarmUp(cpu))::close);
    }
    startHelp(offer);
    capacity =
        new DecodeCapacityProbe(
            context,
            cpu,
            readerThreads::partitions,
            warmUp::isQuietMoment,
            () -> readerThreads.stats().stream().mapToLong(Reader.Stats::events).sum());
    closers.push(context.start("capacity", capacity)::abandon);
  }

  private Sampling sampling(GroupMembership.Offer offer) {
    if (!offer.reads() || context.exact()) {
      return Sampling.NEVER;
    }
    return readerThreads.maySampleSoon() ? Sampling.SOON : Sampling.IN_A_BURST;
  }

  private void startHelp(GroupMembership.Offer offer) {
    Consumer<HelpOrders> toMergers = orders -> replicas.expectRivals(orders.contested());
    Consumer<HelpOrders> toReaders = offer.reads() ? readerThreads::follow : orders -> {};
    var follower = new HelpOrdersFollower(context, toReaders.andThen(toMergers));
    closers.push(follower::close);
    var planner = new HelpPlannerTask(context, replicas, plans, follower::followed);
    closers.push(context.start("rescue-planner", planner)::close);
    if (offer.reads()) {
      var progress =
          new StatusSender(context, offer.zone(), readerThreads, plans, this::reportsProgress);
      closers.push(context.start("progress", progress)::close);
    }
  }

  /** A node that is set aside goes on until it has handed over its partitions. */
  private boolean reportsProgress() {
    return isAvailable() && !(membership.isSetAside() && readerThreads.partitions().isEmpty());
  }

  @Override
  public NodeContext context() {
    return context;
  }

  @Override
  public ReaderThreads readerThreads() {
    return readerThreads;
  }

  @Override
  public MergerReplicas replicas() {
    return replicas;
  }

  @Override
  public boolean isAvailable() {
    return warmUp.available().isDone();
  }

  @Override
  public boolean isFar(int partition) {
    return membership.isFar(partition);
  }

  JitWarmUp warmUp() {
    return warmUp;
  }

  GroupMembership membership() {
    return membership;
  }

  DecodeCapacityProbe capacity() {
    return capacity;
  }

  /** As far as mergers' plans say, every window that starts before this is published. */
  long settledBeforeMs() {
    return plans.get().settledBeforeMs();
  }

  /** Hands its work over to the other nodes. */
  @Override
  public synchronized void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
