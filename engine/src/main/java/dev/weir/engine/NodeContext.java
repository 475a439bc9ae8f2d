package dev.weir.engine;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.recount.SchemaMiss;
import dev.weir.engine.job.InputNumbering;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SchemaMissNotes;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicFollower;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.kafka.produce.BatchLimits;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * What the threads of one node share, for one version of the job. Each part is safe for any thread.
 *
 * @param node a name that is unique to the process
 * @param largestPartialBytes what the job's topics accepted when the node started
 * @param producer for small control messages; it retries for ever
 * @param bulkProducer the same for partials, sampling records and dead letters. It has connections
 *     of its own, so that a heartbeat never waits behind them.
 * @param failure completes, exceptionally, if the node must stop
 */
public record NodeContext(
    String node,
    CompiledJob compiled,
    JobManifest manifest,
    JobHistoryFollower history,
    boolean exact,
    HeapBudget heap,
    int largestPartialBytes,
    BatchLimits batchLimits,
    KafkaSettings kafka,
    TopicNames topics,
    Admin admin,
    Producer<byte[], byte[]> producer,
    Producer<byte[], byte[]> bulkProducer,
    LogClock clock,
    InputSettingsWatcher input,
    InputSource source,
    WindowCloseTimeRecorder closeTimes,
    MeterRegistry meters,
    CompletableFuture<Void> failure) {

  public InputPartitions partitions() {
    return history.get().partitions();
  }

  public InputNumbering numbering() {
    return history.get().numbering();
  }

  /** The watcher of one of the job's sources. */
  public InputSettingsWatcher input(int source) {
    return source == 0 ? input : input.ofSource(source, history.get());
  }

  /** The same node, writing through another producer, and with its closes left unreported. */
  public NodeContext withProducer(Producer<byte[], byte[]> other) {
    return new NodeContext(
        node,
        compiled,
        manifest,
        history,
        exact,
        heap,
        largestPartialBytes,
        batchLimits,
        kafka,
        topics,
        admin,
        other,
        other,
        clock,
        input,
        source,
        new WindowCloseTimeRecorder(),
        meters,
        failure);
  }

  /** The same node at work on a version of the job, with producers of that version's own. */
  public NodeContext ofVersion(
      JobManifest version, Producer<byte[], byte[]> control, Producer<byte[], byte[]> bulk) {
    return new NodeContext(
        node,
        new CompiledJob(history.get().job(version).live()),
        version,
        history,
        exact,
        heap,
        largestPartialBytes,
        batchLimits,
        kafka,
        version.namesIn(topics),
        admin,
        control,
        bulk,
        clock,
        input,
        source,
        closeTimes,
        meters,
        failure);
  }

  /** A record for one of this version's topics, which says whose it is. */
  public ProducerRecord<byte[], byte[]> record(
      String topic, int partition, byte[] key, byte[] value) {
    return JobIdHeader.mark(
        new ProducerRecord<>(topic, partition, key, value), manifest.idIn(topic));
  }

  public List<ProducerRecord<byte[], byte[]>> recordsOf(List<SchemaMiss> misses) {
    return SchemaMissNotes.recordsOf(misses, topics(), manifest.id());
  }

  /** Whether a record in one of this version's topics is from a node of another job. */
  public boolean isForeign(ConsumerRecord<byte[], byte[]> record) {
    return manifest.isForeign(record);
  }

  /** As {@link HeapBudget#merging}, for this version's windows. */
  public HeapBudget.Merging heapForMerging() {
    return heap.merging(
        history.get().outline(history.get().latest()), WindowRoom.peakOverRoom(compiled()));
  }

  /** What a use may take of the heap, beside all that the job's latest version needs. */
  public long heapFor(HeapShare share) {
    return heap.bytes(share, history.get().outline(history.get().latest()));
  }

  /**
   * A new admin client for one writer's surveys of its transactional id, if they would swamp the
   * node's. Near Kafka the node's is better, since it has other connections if a broker freezes.
   */
  public Optional<Admin> ownAdminIfFar() {
    return input.description().isTooFarToShare(manifest.shards())
        ? Optional.of(ProvenAdmin.own(kafka))
        : Optional.empty();
  }

  /** Where the next version begins, as far as this node has heard. */
  public long endMs() {
    return history.get().endMs(manifest);
  }

  /** Gives this job's records of a partition to a listener, which must not block. */
  public TopicFollower.Following follow(
      TopicFollower.Lane lane,
      TopicPartition partition,
      FollowFrom from,
      Consumer<ConsumerRecord<byte[], byte[]>> listener) {
    return TopicFollower.follow(
        kafka,
        lane,
        partition,
        from,
        RecordSink.of(listener).unless(this::isForeign),
        failure::completeExceptionally);
  }

  public WorkerThread start(String name, WorkerThread.Task task) {
    return new WorkerThread(name, task, failure);
  }
}
