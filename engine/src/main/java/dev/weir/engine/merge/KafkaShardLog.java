package dev.weir.engine.merge;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.compose.PaneMessage;
import dev.weir.core.control.SamplePlan;
import dev.weir.core.failover.InputStatus;
import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.failover.RoundTrips;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.job.Job;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.SumsSpool;
import dev.weir.core.sample.LossNote;
import dev.weir.core.slice.ShardGaps;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WindowCloseReport;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultPart;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WritePatience;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.late.ReceiptWriter;
import dev.weir.engine.loss.InputLossWatcher;
import dev.weir.engine.loss.RestoreWatcher;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.KafkaInternalRules;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/** A shard's topics in Kafka. Each request blocks until it is answered, or throws. */
final class KafkaShardLog implements ShardLog, AutoCloseable {

  private static final long RECEIPT_POLL_MS = 20;
  private static final long CHANGER_CHECK_MS = 200;

  /** A window's partials have no bound, and the temporary folder may be small, or in memory. */
  private static final long MOST_SPOOLED_BYTES = 512 << 20;

  private static final long NONE = Long.MAX_VALUE;

  private record Rendered(
      MergeDecision decision,
      WindowEdges edges,
      List<ResultPart> parts,
      Optional<PaneMessage> pane) {}

  private final NodeContext context;
  private final int shard;
  private final ShardConsumer consumer;
  private final ShardInput input;
  private final WindowOffsetLookups offsetLookups;
  private final DecisionLookups decisionLookups;
  private final LossNoteLookup lossNotes = new LossNoteLookup(this::searchLossNotes);
  private final ClosingTurns turns;
  private final Optional<Admin> ownAdmin;
  private final TransactionalId id;
  private final WritePatience patience = new WritePatience(this::nowMs);
  private final FencedWriter writer;
  private final ReceiptWriter receipts;

  /** Watched since a change of job that Kafka forgot halfway would keep the ledger unreadable. */
  private final TransactionalId changersId;

  private final ShardAnnouncer announcer;
  private final SumsSpool spool;
  private final AtomicReference<List<PartitionInfo>> heartbeatsLeaders =
      new AtomicReference<>(List.of());
  private final RoundTrips roundTrips = new RoundTrips();
  private final RestoreWatcher restores;
  private Node broker;
  private Rendered rendered;

  /** The ledger as it was last checked, so that a long recovery need not be repeated. */
  private PublicationLedger recovered;

  /** The offset of its claim, until it is sure to know all that was published before that. */
  private long unconfirmedClaim = NONE;

  private long checksChangerAtMs;
  private long gatheredMs;

  KafkaShardLog(
      NodeContext context,
      int shard,
      WindowOffsetLookups offsetLookups,
      List<InputLossWatcher> losses,
      InputTransactionWatcher transactions,
      ClosingTurns turns,
      RestoreWatcher restores) {
    this.restores = restores;
    this.turns = turns;
    this.offsetLookups = offsetLookups;
    this.context = context;
    this.shard = shard;
    consumer = ShardConsumer.open(context.kafka(), context.topics(), shard, context.manifest());
    announcer = new ShardAnnouncer(context, shard);
    spool =
        new TopicBackedSpool(
            new FileSumsSpool(Path.of(System.getProperty("java.io.tmpdir")), MOST_SPOOLED_BYTES),
            () -> new TopicReader(context.kafka()),
            new TopicPartition(context.topics().partials(), shard));
    recovered = PublicationLedger.startingAt(context.manifest().firstWindowMs());
    input = new ShardInput(context, losses, transactions);
    decisionLookups = new DecisionLookups(context, shard);
    ownAdmin = context.ownAdminIfFar();
    Admin admin = ownAdmin.orElse(context.admin());
    changersId =
        WriterIds.ofChangers(context.kafka(), admin, context.topics(), context.manifest().shards());
    id =
        WriterIds.ofMergers(
                context.kafka(), admin, context.topics(), context.history().get().versions(), shard)
            .after(changersId);
    writer =
        new FencedWriter(
            context.kafka(), id, () -> WriterTimeouts.OF_RESULTS.times(patience.factor()));
    var results = new TopicPartition(context.topics().results(), shard);
    receipts = new ReceiptWriter(context.kafka(), writer, results, this::nowMs);
  }

  /** Kafka has acknowledged a heartbeat, so its producer knows the leader. For any thread. */
  void heartbeatWasSaved(long offset, long tookMs, List<PartitionInfo> leaders) {
    heartbeatsLeaders.set(leaders);
    synchronized (roundTrips) {
      roundTrips.saved(offset, tookMs);
    }
  }

  @Override
  public int largestRecordBytes() {
    return context.largestPartialBytes();
  }

  @Override
  public long roundTripMs() {
    synchronized (roundTrips) {
      return roundTrips.leastMs();
    }
  }

  @Override
  public long waitedMs() {
    return gatheredMs + consumer.waitedMs();
  }

  boolean isLeadIn(long paneMs) {
    return context.manifest().isLeadIn(context.compiled().job(), paneMs);
  }

  /** The broker that leads the shard's topics. */
  int brokerId() {
    return broker == null ? WindowCloseReport.NO_BROKER : broker.id();
  }

  @Override
  public long nowMs() {
    return context.clock().nowMs();
  }

  @Override
  public long reconnectedMs() {
    return context.clock().recoveredMs();
  }

  @Override
  public Optional<InputStatus> inputStatus() {
    wantNotesIfMissed();
    return input.status().filter(any -> !lossNotes.isPending());
  }

  private void wantNotesIfMissed() {
    if (consumer.takeMayHaveMissed()) {
      lossNotes.want();
    }
  }

  private CompletableFuture<List<LossNote>> searchLossNotes() {
    return LossNoteLookup.search(
        enteredAt(consumer.partialsSource()),
        context.manifest(),
        new TopicPartition(context.topics().decisions(), shard),
        consumer.owedRecordsFromMs());
  }

  /** For a client that should first ask a broker that is known to be alive, if there is one. */
  private KafkaSettings enteredAt(Node alive) {
    return alive == null ? context.kafka() : context.kafka().at(KafkaInternalRules.address(alive));
  }

  @Override
  public boolean isByArrival(int partition) {
    return context
        .manifest()
        .isByArrival(context.numbering().at(context.compiled().job(), partition).topic());
  }

  @Override
  public Map<Integer, LeaderWindowOffsets> edges(LeaderWindowOffsets.Request request) {
    return offsetLookups.find(request);
  }

  @Override
  public Optional<List<MergeDecision.Used>> decidedAt(long timeMs) {
    return decisionLookups.at(timeMs, input.topicIds());
  }

  @Override
  public void letGather(long waitMs) {
    if (!consumer.mayBeBehind() && !receipts.owesAny()) {
      WorkerThread.rest(waitMs);
      gatheredMs += waitMs;
    }
  }

  @Override
  public void poll(long timeoutMs, Listener listener) {
    id.keepKnown();
    if (shard == 0) {
      changersId.keepKnown();
    }
    follow(heartbeatsLeaders.getAndSet(List.of()));
    announcer.keepKnown(writer.holdsClaim());
    boolean confirms = receipts.owesAny();
    if (confirms) {
      receipts.settle(Math.min(timeoutMs, RECEIPT_POLL_MS));
    }
    consumer.poll(confirms ? 0 : timeoutMs, unconfirmedClaim != NONE, listener);
    wantNotesIfMissed();
    lossNotes.step(listener::lossNoted);
    if (!writer.holdsClaim()) {
      unconfirmedClaim = NONE;
    } else if (unconfirmedClaim != NONE && consumer.ledgerPosition() > unconfirmedClaim) {
      listener.published(checkedLedger());
      unconfirmedClaim = NONE;
    } else if (unconfirmedClaim != NONE && nowMs() >= checksChangerAtMs) {
      checksChangerAtMs = nowMs() + CHANGER_CHECK_MS;
      changersId.abortIfOverdue(nowMs()); // A dead changer's transaction hides the claim.
    }
  }

  private PublicationLedger checkedLedger() {
    boolean inDoubt = consumer.ledger().isInDoubt();
    if (inDoubt) {
      context.history().refresh(); // The lost ledger may have been sealed, or be another job's.
    }
    // The broker that has just taken the claim is alive, which others may not be.
    KafkaSettings kafka = enteredAt(consumer.leaderIn(ledgerLeaders()));
    var recovery =
        new LedgerRecovery(
            PartitionTail.readersOf(kafka), context.manifest(), context.compiled().job(), shard);
    PublicationLedger known = consumer.ledger().last().orElse(recovered).union(recovered);
    recovered =
        !inDoubt && recovery.confirms(known, kafka) ? known : recovery.recover(known, inDoubt);
    long endMs = context.endMs();
    return endMs == JobHistory.OPEN_END ? recovered : recovered.sealedAt(endMs);
  }

  /**
   * Passes on the partition leaders known to a producer that has just written to the shard.
   * Otherwise each of the other clients would learn of a new leader through its own timeouts, one
   * after another, and only once a result was due. A standby opens a publisher too, so that a
   * takeover need not wait for one.
   */
  private void follow(List<PartitionInfo> leaders) {
    if (leaders.isEmpty()) {
      return;
    }
    consumer.savedBy(leaders);
    Node leader = consumer.leaderIn(leaders);
    if (leader == null) {
      return;
    }
    if (broker != null && broker.id() != leader.id()) {
      resign();
      writer.close();
    }
    broker = leader;
    if (id.isKnown()) {
      TopicNames topics = context.topics();
      writer.prepare(
          context.kafka().at(KafkaInternalRules.address(leader)),
          context.compiled().job().composes()
              ? List.of(topics.panes(), topics.ledger(), topics.decisions(), topics.results())
              : List.of(topics.ledger(), topics.decisions(), topics.results()));
    }
  }

  private List<PartitionInfo> ledgerLeaders() {
    return writer.leaders(context.topics().ledger());
  }

  @Override
  public Reply ledgerEnd() {
    return Reply.of(consumer.ledgerEnd());
  }

  @Override
  public long ledgerPosition() {
    return Math.min(consumer.ledgerPosition(), unconfirmedClaim);
  }

  @Override
  public void followPartials(long offset) {
    consumer.followPartials(offset);
  }

  @Override
  public void holdPartials(boolean hold) {
    consumer.holdPartials(hold);
  }

  @Override
  public SumsSpool spool() {
    return spool;
  }

  @Override
  public Reply claim(String node) {
    byte[] claim = new LedgerClaimRecord(node).toBytes();
    long offset = writer.claim(consumer.ledger().claimRecord(claim));
    consumer.savedBy(ledgerLeaders());
    consumer.expectClaimAt(offset);
    unconfirmedClaim = offset;
    checksChangerAtMs = nowMs() + CHANGER_CHECK_MS;
    return Reply.of(offset);
  }

  @Override
  public boolean holdsClaim() {
    return writer.holdsClaim();
  }

  @Override
  public void inTurn(Runnable closing) {
    turns.run(closing);
  }

  @Override
  public void render(Result result, MergeDecision decision) {
    if (rendered == null || !rendered.decision().equals(decision)) {
      rendered = null; // The heap has no room for two.
      int shards = context.manifest().shards();
      Job job = context.compiled().job();
      long windowMs = decision.windowMs();
      WindowEdges cut = context.source().edgesOfResult(decision, windowMs + job.windowLengthMs());
      Result marked = result.withEdges(cut);
      rendered =
          new Rendered(
              decision,
              cut,
              isLeadIn(windowMs) ? List.of() : ResultParts.of(job, shards, marked, decision.late()),
              job.composes()
                  ? Optional.of(PaneMessage.of(context.manifest().firstWindowMs(), marked))
                  : Optional.empty());
    }
  }

  @Override
  public void rehearse(Result result, MergeDecision decision) {
    ResultParts.rehearse(context.compiled().job(), context.manifest(), result, decision.late());
  }

  @Override
  public Reply write(Result result, MergeDecision decision, PublicationLedger ledger) {
    boolean showsLoss = decision.used().stream().anyMatch(MergeDecision.Used::isLost);
    if (restores.isSuspected()
        || (showsLoss && !restores.isRuledOut())
        || !consumer.ledger().mayBeContinued(restores::isRuledOut)) {
      throw new KafkaException("Kafka may have been restored from a backup");
    }
    render(result, decision);
    return Reply.of(patience.timing(() -> sendRendered(decision, ledger)));
  }

  /** Gives the log's stamp on the last record. */
  private long sendRendered(MergeDecision decision, PublicationLedger ledger) {
    List<byte[]> pane =
        rendered
            .pane()
            .map(message -> message.settledBefore(ledger.settledBeforeMs()).toRecords())
            .orElse(List.of());
    MergeDecision recorded =
        decision.withInputId(input.countedTopicIds()).withEdges(rendered.edges());
    PrimitiveIterator.OfLong duesMs = duesMs(decision).iterator();
    long firstDueMs = duesMs(decision).min().orElse(Transactions.NO_DEADLINE);
    var transaction =
        new ShardTransaction(
            record ->
                endsAResult(record)
                    ? receipts.send(record, duesMs.nextLong())
                    : receipts.send(record, Transactions.NO_DEADLINE),
            (rows, headers) -> receipts.send(rows, headers, firstDueMs),
            context.topics(),
            context.manifest(),
            shard);
    receipts.begin(
        ResultLayout.of(context.compiled().job()),
        context.batchLimits().of(context.topics().results()));
    var counts = input.askForPartitionCounts();
    var last = transaction.send(rendered.parts(), pane, recorded, ledger);
    turns.leave();
    receipts.flush();
    long stampMs = KafkaFutures.await(last).timestamp();
    input.requireEveryPartition(recorded, counts);
    input.requireNoDoubt(recorded);
    if (shard == 0 && context.compiled().job().composes()) {
      receipts.awaitEarlierTransactions(); // The composer writes here too.
    }
    return stampMs;
  }

  private boolean endsAResult(ProducerRecord<byte[], byte[]> record) {
    return RecordKind.WINDOW.isOf(record.value())
        && record.topic().equals(context.topics().results());
  }

  @Override
  public Reply commit() {
    receipts.commit();
    rendered = null;
    return Reply.of(0);
  }

  @Override
  public void confirm() {
    receipts.settle(ReceiptWriter.AFTER_COMMIT_MS);
  }

  /** The deadline of each plain query, in order. One that is marked late has none left to meet. */
  private LongStream duesMs(MergeDecision decision) {
    Job job = context.compiled().job();
    long endMs = decision.windowMs() + job.windowLengthMs();
    return IntStream.range(0, job.queries().size())
        .filter(query -> job.queries().get(query).composition().isEmpty())
        .mapToLong(
            query ->
                decision.late().get(query)
                    ? Transactions.NO_DEADLINE
                    : endMs + job.queries().get(query).deadlineMs());
  }

  @Override
  public Reply abort() {
    writer.abort();
    return Reply.of(0);
  }

  @Override
  public void resign() {
    unconfirmedClaim = NONE;
    receipts.close();
    writer.resign();
  }

  @Override
  public void announce(SamplePlan plan) {
    announcer.announce(plan);
  }

  @Override
  public void report(ShardGaps gaps) {
    announcer.report(gaps);
  }

  @Override
  public void close() {
    receipts.settleBeforeStopping();
    resign();
    writer.close();
    spool.clear();
    input.close();
    announcer.close();
    ownAdmin.ifPresent(admin -> admin.close(Duration.ZERO));
    consumer.close();
  }
}
