package dev.weir.engine.merge;

import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.job.Job;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.engine.JobManifest;
import dev.weir.engine.transaction.FencedWriter;
import dev.weir.engine.transaction.Ledger;
import dev.weir.engine.transaction.TransactionalId;
import dev.weir.engine.transaction.WriterIds;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Ends a version of a job, by writing into each shard's ledger that every window from a boundary on
 * is settled. A merger never publishes a window that its ledger has, so one that knows nothing of
 * the change cannot pass the boundary either.
 *
 * <p>The write is a compare-and-set on the ledger's offsets. It reads each ledger, fences its
 * publisher, and then writes. If that record follows directly on what was read, no earlier
 * publisher has committed anything since, or ever will. A later one must first read the ledger up
 * to its own claim, which it cannot do until the seal is committed or aborted.
 */
public final class JobVersionSealer {

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A shard's ledger, and the offset that the next record will have unless another comes first. */
  private record Reading(PublicationLedger ledger, long nextOffset) {}

  private final KafkaSettings kafka;
  private final Admin admin;
  private final JobManifest version;
  private final Job job;
  private final TopicNames topics;
  private final List<String> publishers;
  private final List<Reading> readings;

  /** Reads the ledgers of a version. */
  public JobVersionSealer(KafkaSettings kafka, Admin admin, JobManifest version, Job job) {
    this.kafka = kafka;
    this.admin = admin;
    this.version = version;
    this.job = job;
    topics = new TopicNames(job.namespace(), version.jobVersion());
    publishers =
        IntStream.range(0, version.shards())
            .mapToObj(shard -> WriterIds.ofMergers(kafka, admin, topics, version.format(), shard))
            .map(TransactionalId::current)
            .toList();
    readings = IntStream.range(0, version.shards()).mapToObj(this::read).toList();
  }

  private Reading read(int shard) {
    Ledger<PublicationLedger> ledger = ShardLedgers.of(topics, version, shard);
    TopicPartition partition = ledger.partition();
    try (var reader = new TopicReader(kafka, kafka.consumer(Map.of()), PATIENCE)) {
      reader.readFrom(partition, 0);
      reader.stepTo(
          partition,
          reader.end(partition),
          ledger.sink(any -> {}, any -> {}, any -> {}, any -> {}));
      PublicationLedger last =
          ledger.last().orElse(PublicationLedger.startingAt(version.firstWindowMs()));
      if (ledger.isInDoubt()) {
        last =
            new LedgerRecovery(PartitionTail.readersOf(kafka), version, job, shard)
                .recover(last, true);
      }
      return new Reading(last, reader.position(partition));
    }
  }

  /** The end of the newest window that any shard had published. */
  public long publishedUntilMs() {
    return readings.stream()
        .mapToLong(each -> each.ledger().publishedUntilMs())
        .max()
        .orElseThrow();
  }

  /**
   * Seals the ledgers where the next version begins, and writes that version's first ledgers.
   *
   * @param writer has a transaction open
   * @return false if a ledger has moved on since it was read, so that the transaction must abort
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The commit fails if any send did.
  public boolean write(FencedWriter writer, JobManifest next, Job nextJob) {
    boolean keepsOutliers = keepsItsQueries(nextJob);
    String nextLedger = topics.ofVersion(next.jobVersion()).ledger();
    List.of(topics.ledger(), nextLedger).forEach(writer::leaders);
    KafkaFutures.await(admin.fenceProducers(publishers).all());
    // The claim tells the publisher that it is fenced, so that it claims again before a close.
    byte[] claim = new LedgerClaimRecord(topics.changeTransactionalId()).toBytes(version.format());
    List<Future<RecordMetadata>> seals = new ArrayList<>();
    for (int shard = 0; shard < readings.size(); shard++) {
      PublicationLedger ledger = readings.get(shard).ledger();
      byte[] sealed = ledger.sealedAt(next.firstWindowMs()).toBytes();
      long fromMs = next.firstWindowMs();
      byte[] begun =
          (keepsOutliers ? ledger.passedOnAt(fromMs) : PublicationLedger.startingAt(fromMs))
              .toBytes();
      Ledger<PublicationLedger> old = ShardLedgers.of(topics, version, shard);
      seals.add(writer.send(old.stateRecord(sealed)));
      writer.send(old.claimRecord(claim));
      writer.send(ShardLedgers.of(topics, next, shard).stateRecord(begun));
    }
    writer.flush();
    return IntStream.range(0, readings.size())
        .allMatch(s -> KafkaFutures.await(seals.get(s)).offset() == readings.get(s).nextOffset());
  }

  /** What bounds have learned is filed by each query's place in the job, and by its sums. */
  private boolean keepsItsQueries(Job next) {
    return job.windowLengthMs() == next.windowLengthMs()
        && IntStream.range(0, Math.min(job.queries().size(), next.queries().size()))
            .allMatch(
                i ->
                    QueryMeaning.of(job, job.queries().get(i))
                        .equals(QueryMeaning.of(next, next.queries().get(i))));
  }
}
