package dev.weir.engine.merge;

import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.Ledger;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.job.EarlierFormats;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;

/**
 * Ends a version of a job, by writing into each shard's ledger that every window from a boundary on
 * is settled. A merger never publishes a window that its ledger has, so one that knows nothing of
 * the change cannot pass the boundary either.
 *
 * <p>A publisher must read the ledger up to its own claim, which it cannot do past an open
 * transaction. So the sealer fences the publishers and writes a <i>barrier</i>, behind which their
 * next claims wait however slow it is. It then reads on to the barrier, writes the seal, and fences
 * again. If no state lies between the barrier and its last record, only a publisher that has read
 * the seal can commit any more.
 */
public final class JobVersionSealer {

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A shard's ledger, as far as it has been read. */
  private final class Reading {
    final int shard;
    final Ledger<PublicationLedger> ledger;
    PublicationLedger last;
    long nextOffset;

    Reading(int shard) {
      this.shard = shard;
      ledger = ShardLedgers.of(topics, version, shard);
    }

    void readOn(TopicReader reader, long end) {
      reader.readRange(
          ledger.partition(),
          nextOffset,
          end,
          ledger.sink(any -> {}, any -> {}, any -> {}, any -> {}));
      nextOffset = end;
      last = ledger.last().orElse(PublicationLedger.startingAt(version.firstWindowMs()));
      if (ledger.isInDoubt()) {
        last =
            new LedgerRecovery(PartitionTail.readersOf(kafka), version, job, shard)
                .recover(last, true);
      }
    }
  }

  private final KafkaSettings kafka;
  private final Admin admin;
  private final JobManifest version;
  private final Job job;
  private final TopicNames topics;
  private final List<TransactionalId> publishers;
  private final List<String> formerWriters;
  private final List<Reading> readings;

  /** Reads the ledgers of a version. */
  public JobVersionSealer(KafkaSettings kafka, Admin admin, JobManifest version, Job job) {
    this.kafka = kafka;
    this.admin = admin;
    this.version = version;
    this.job = job;
    topics = version.namesIn(new TopicNames(job.namespace()));
    publishers =
        IntStream.range(0, version.shards())
            .mapToObj(shard -> WriterIds.ofMergers(kafka, admin, topics, version, shard))
            .toList();
    formerWriters =
        version.isOfEarlierFormat() ? EarlierFormats.get().formerWriters(version, job) : List.of();
    publishers.forEach(TransactionalId::current); // It is slow the first time.
    readings = IntStream.range(0, version.shards()).mapToObj(Reading::new).toList();
    try (var reader = new TopicReader(kafka, IsolationLevel.READ_COMMITTED, PATIENCE)) {
      readings.forEach(each -> each.readOn(reader, reader.end(each.ledger.partition())));
    }
  }

  /** The end of the newest window that any shard had published. */
  public long publishedUntilMs() {
    return readings.stream().mapToLong(each -> each.last.publishedUntilMs()).max().orElseThrow();
  }

  /** Whether every shard has published every window before a time. */
  public boolean hasPublishedAllBefore(long timeMs) {
    return readings.stream().allMatch(each -> each.last.settledBeforeMs() >= timeMs);
  }

  /**
   * Seals the ledgers where the next version begins, and writes that version's first ledgers.
   *
   * @param writer has a transaction open
   * @return false if a publisher has reached that boundary or passed the barrier, so that the
   *     transaction must abort
   */
  public boolean write(FencedWriter writer, JobManifest next, Job nextJob) {
    long fromMs = next.firstWindowMs();
    List.of(topics.ledger(), next.namesIn(topics).ledger()).forEach(writer::leaders);
    Map<Integer, Long> firstPartials =
        next.namesIn(topics).sharesTopics() ? endsOfPartials() : Map.of();
    List<Long> barriers = fenceAndClaim(writer);
    // Only an upgrade may begin at a window that is open already.
    long latestMs = version.isOfEarlierFormat() ? fromMs : fromMs - 1;
    if (!readOnTo(barriers) || publishedUntilMs() > latestMs) {
      return false;
    }
    boolean keepsOutliers = !version.isOfEarlierFormat() && keepsItsQueries(nextJob);
    for (Reading each : readings) {
      var begun =
          keepsOutliers ? each.last.passedOnAt(fromMs) : PublicationLedger.startingAt(fromMs);
      var unused =
          writer.send(
              ShardLedgers.of(topics, next, each.shard)
                  .stateRecord(
                      begun.resumingAt(firstPartials.getOrDefault(each.shard, 0L)).toBytes()));
    }
    List<Long> seals =
        writeToEach(writer, each -> each.ledger.stateRecord(each.last.sealedAt(fromMs).toBytes()));
    List<Long> ends = fenceAndClaim(writer);
    return readings.stream()
        .allMatch(
            each ->
                hasOnlyClaimsBetween(each.ledger, barriers.get(each.shard), seals.get(each.shard))
                    && hasOnlyClaimsBetween(
                        each.ledger, seals.get(each.shard), ends.get(each.shard)));
  }

  /** By shard. The next version's mergers need not read through this one's. */
  private Map<Integer, Long> endsOfPartials() {
    try (var reader = new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, PATIENCE)) {
      return reader.ends(reader.partitionsOf(topics.partials())).entrySet().stream()
          .collect(Collectors.toMap(end -> end.getKey().partition(), Map.Entry::getValue));
    }
  }

  /** The claim tells a publisher that it is fenced, so that it claims again before a close. */
  private List<Long> fenceAndClaim(FencedWriter writer) {
    List<String> ids = new ArrayList<>(formerWriters);
    publishers.forEach(each -> ids.add(each.current()));
    KafkaFutures.await(admin.fenceProducers(ids).all());
    byte[] claim = new LedgerClaimRecord(topics.changeTransactionalId()).toBytes();
    return writeToEach(writer, each -> each.ledger.claimRecord(claim));
  }

  /** Gives the offsets, by shard. */
  private List<Long> writeToEach(
      FencedWriter writer, Function<Reading, ProducerRecord<byte[], byte[]>> record) {
    List<Future<RecordMetadata>> sent = readings.stream().map(record).map(writer::send).toList();
    writer.flush();
    return sent.stream().map(each -> KafkaFutures.await(each).offset()).toList();
  }

  /** False if a ledger has been cut back since it was read. */
  private boolean readOnTo(List<Long> ends) {
    List<Reading> moved =
        readings.stream().filter(each -> each.nextOffset != ends.get(each.shard)).toList();
    if (moved.stream().anyMatch(each -> each.nextOffset > ends.get(each.shard))) {
      return false;
    } else if (!moved.isEmpty()) {
      try (var reader = new TopicReader(kafka, IsolationLevel.READ_COMMITTED, PATIENCE)) {
        moved.forEach(each -> each.readOn(reader, ends.get(each.shard)));
      }
    }
    return true;
  }

  private boolean hasOnlyClaimsBetween(Ledger<?> ledger, long after, long before) {
    if (before == after + 1) {
      return true;
    }
    List<Boolean> areClaims = new ArrayList<>();
    RecordSink sink =
        RecordSink.of(
                record -> areClaims.add(ledger.isClaim(record) || ledger.isOfOtherVersion(record)))
            .whenPassedOver((any, offset) -> areClaims.add(false));
    try (var reader = new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, PATIENCE)) {
      reader.readRange(ledger.partition(), after + 1, before, sink);
    }
    return before > after && !areClaims.contains(false);
  }

  /** What bounds have learned is filed by each query's place in the job, and by its sums. */
  private boolean keepsItsQueries(Job stated) {
    Job next = stated.live();
    List<Query> own = job.live().queries();
    return job.windowLengthMs() == next.windowLengthMs()
        && IntStream.range(0, Math.min(own.size(), next.queries().size()))
            .allMatch(
                i ->
                    QueryMeaning.of(job, own.get(i))
                        .equals(QueryMeaning.of(next, next.queries().get(i))));
  }
}
