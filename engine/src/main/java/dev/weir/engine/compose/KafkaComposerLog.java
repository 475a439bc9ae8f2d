package dev.weir.engine.compose;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.compose.ComposerLog;
import dev.weir.core.compose.JobVersions;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.core.wire.MessageFragments;
import dev.weir.engine.NodeContext;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultPart;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.Ledger;
import dev.weir.engine.failover.Ledger.CopyFinder;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WritePatience;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.late.ReceiptWriter;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.recount.LeadInReader;
import dev.weir.engine.recount.RecountThreads;
import dev.weir.engine.recount.WrittenPaneRecounts;
import dev.weir.kafka.CommitLabel;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.produce.ReadyBatchWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * A composer's topics in Kafka. All its replicas use one transactional id, so Kafka lets only the
 * last to claim it commit.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A commit fails if any send did.
final class KafkaComposerLog implements ComposerLog, AutoCloseable {

  /** On the last record of each window: the ledger that was committed with it. */
  private static final String LEDGER_HEADER = "weir.composed";

  private static final byte[] NO_SNAPSHOT = {0};

  private final NodeContext context;
  private final LeadInReader leadIns;
  private final WrittenPaneRecounts recounted;
  private final ComposerTopics topics;
  private final ComposerConsumer consumer;
  private final Ledger<ComposerLedger> ledger;
  private final Optional<Admin> ownAdmin;
  private final RecountsTopicWatch outputWatch;
  private final WritePatience patience = new WritePatience(this::nowMs);

  // They follow the format of the windows that are to be written next.

  private final TransactionalId id;
  private final FencedWriter writer;
  private final ReceiptWriter receipts;

  private long heardMs;
  private boolean isLedgerChecked;

  // Where the feeds ended, at some time after a version was known to be finished.
  private long finishedVersionMs = -1;
  private final Map<TopicPartition, Long> endsOfFinished = new HashMap<>();

  KafkaComposerLog(NodeContext context, ComposerTopics topics, RecountThreads recounting) {
    this.context = context;
    leadIns = recounting.newLeadInReader();
    recounted = recounting.newWrittenPaneRecounts();
    this.topics = topics;

    consumer = ComposerConsumer.open(context.kafka(), topics, context.history());
    ledger = consumer.ledger();
    ownAdmin = context.ownAdminIfFar();
    Admin admin = ownAdmin.orElse(context.admin());
    id =
        new TransactionalId(
            context.kafka(),
            admin,
            topics.transactionalId(),
            List.of(topics.ledger(), topics.decisions(), topics.output(), topics.snapshots()));
    writer =
        new FencedWriter(
            context.kafka(), id, () -> WriterTimeouts.OF_RESULTS.times(patience.factor()));
    receipts = new ReceiptWriter(context.kafka(), writer, topics.output(), this::nowMs);
    outputWatch = new RecountsTopicWatch(context, topics);
    heardMs = nowMs();
  }

  @Override
  public long nowMs() {
    return context.clock().nowMs();
  }

  @Override
  public boolean wasStalled(long beforeMs, long untilMs) {
    return context.clock().stalls().mayHaveHeldUp(beforeMs, untilMs, nowMs());
  }

  @Override
  public Optional<byte[]> open(Listener listener) {
    Optional<byte[]> snapshot = consumer.latestSnapshot();
    context
        .history()
        .refresh(); // The snapshot may be of a version that this node has not heard of.
    consumer.readLedgerToEnd(listener);
    return snapshot;
  }

  @Override
  public void readFrom(int feed, long offset) {
    consumer.readFrom(topics.feed(feed), offset);
  }

  @Override
  public Optional<byte[]> messageAt(int feed, long offset) {
    return consumer.messageAt(topics.feed(feed), offset);
  }

  @Override
  public void hold(int feed, boolean hold) {
    consumer.hold(topics.feed(feed), hold);
  }

  @Override
  public boolean hasDeliveredAll(int feed, long versionMs) {
    JobHistory history = context.history().get();
    if (history.unfinished().contains(history.at(versionMs))) {
      return false;
    }
    if (versionMs != finishedVersionMs) {
      finishedVersionMs = versionMs;
      endsOfFinished.clear();
    }
    return consumer.position(topics.feed(feed))
        >= endsOfFinished.computeIfAbsent(topics.feed(feed), this::end);
  }

  /** It includes open transactions, since a commit may reach the ledger before the panes. */
  private long end(TopicPartition feed) {
    var ends = context.admin().listOffsets(Map.of(feed, OffsetSpec.latest()));
    return KafkaFutures.await(ends.partitionResult(feed)).offset();
  }

  @Override
  public boolean hasPassedRecount(int feed, long paneMs) {
    TopicPartition partition = topics.feed(feed);
    return recounted.offsetAfter(partition.partition(), paneMs).stream()
        .anyMatch(offset -> consumer.position(partition) >= offset);
  }

  @Override
  public Optional<List<PaneResult>> recount(
      JobVersions.Version version, String query, long paneMs) {
    return leadIns.pane(version, query, paneMs);
  }

  /** Mends what a power cut has left of its transactions, in the background. Call it often. */
  void keepMended() {
    id.keepKnown();
  }

  /** With nothing left to publish nobody claims, which would abort a dead leader's receipt. */
  CompletableFuture<Void> endLastReceipt() {
    return id.endLastTransactionSoon();
  }

  @Override
  public void poll(long timeoutMs, Listener listener) {
    outputWatch.checkIfDue();
    if (id.isKnown()) {
      writer.prepare(
          context.kafka(),
          List.of(topics.ledger().topic(), topics.decisions().topic(), topics.output().topic()));
    }
    Job job = context.history().get().jobAt(heardMs);
    long paneMs = job.windowLengthMs();
    long dueMs = new DeadlineSchedule(job).abandonMs(job.windowOf(heardMs));
    boolean confirms = receipts.owesAny();
    if (confirms) {
      receipts.settle(timeoutMs);
    }
    if (consumer.poll(Duration.ofMillis(confirms ? 0 : timeoutMs), listener)) {
      heardMs = nowMs();
    } else if (nowMs() > dueMs + (topics.ofRecounts() ? 30 * paneMs : 0)) {
      reconnect();
    }
  }

  /** For when the broker that it reads from may have been deposed without knowing it. */
  void reconnect() {
    consumer.reconnect();
    heardMs = nowMs();
  }

  @Override
  public Reply claim(Listener listener) {
    long offset = writer.claim(ledger.claimRecord(context.node().getBytes(UTF_8)));
    isLedgerChecked = false;
    consumer.readLedgerToClaim(offset, listener);
    long closedMs = ledger.last().map(ComposerLedger::closedMs).orElse(0L);
    if (writer.holdsClaim() && ledger.isInDoubt()) {
      long knownMs = Math.max(closedMs, context.history().get().first().firstWindowMs());
      ComposerLedger recovered =
          lastCopyIn(topics.decisions(), CopyFinder.ofKey(topics.decisionKey()), knownMs)
              .orElse(ComposerLedger.at(knownMs));
      closedMs = recovered.closedMs();
      listener.published(recovered);
      restore(recovered);
    }
    if (writer.holdsClaim() && topics.ofRecounts()) {
      recordOutput(outputWatch.start(), closedMs, listener);
    }
    return Reply.of(offset);
  }

  /**
   * Has the ledger name the output topic, and starts it again if it named, or describes, another.
   */
  private void recordOutput(String topicId, long closedMs, Listener listener) {
    if (consumer.outputId().equals(Optional.of(topicId))) {
      return;
    }
    boolean isReplaced = consumer.outputId().isPresent() || outputNeverHad(closedMs);
    if (isReplaced) {
      save(NO_SNAPSHOT); // First, so that whoever hears of the restart finds no older one.
    }
    byte[] named = topicId.getBytes(UTF_8);
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    if (isReplaced) {
      var first = ComposerLedger.at(outputWatch.panesGoneByMs());
      records.add(ledger.record(ComposerConsumer.RESTART_KEY, named));
      records.add(ledger.stateRecord(first.positionToBytes()));
    }
    records.add(ledger.record(ComposerConsumer.OUTPUT_KEY, named));
    consumer.readLedgerTo(writer.commit(records) + 1, listener);
  }

  /**
   * Whether the windows that a ledger says were published last went to an earlier topic of the
   * output's name. An older build's records have no labels, and any might be one of those windows.
   */
  private boolean outputNeverHad(long closedMs) {
    if (closedMs <= context.history().get().first().firstWindowMs()
        || outputWatch.mayHaveBegunBefore(closedMs)) {
      return false;
    }
    boolean[] mayHaveThem = {false};
    new PartitionTail(PartitionTail.readersOf(context.kafka()), topics.output(), 0)
        .read(
            IsolationLevel.READ_UNCOMMITTED,
            record -> {
              mayHaveThem[0] |=
                  record.headers().lastHeader(LEDGER_HEADER) != null
                      || CommitLabel.of(record).isEmpty();
              return mayHaveThem[0];
            });
    return !mayHaveThem[0];
  }

  private void restore(ComposerLedger state) {
    writer.commit(List.of(ledger.stateRecord(state.positionToBytes())));
  }

  /**
   * A ledger can lose its tail and leave no sign of that. So before its first write a leader looks
   * for those windows in the output. If they are there, it restores the ledger and resigns.
   */
  private void requireUnpublished(long closedMs) {
    var published = lastCopyIn(topics.output(), CopyFinder.ofHeader(LEDGER_HEADER), closedMs);
    if (published.isPresent()) {
      restore(published.get());
      throw new KafkaException("The composer's ledger was behind its output, and is restored");
    }
  }

  private Optional<ComposerLedger> lastCopyIn(
      TopicPartition witness, CopyFinder finder, long fromClosedMs) {
    var tail = new PartitionTail(PartitionTail.readersOf(context.kafka()), witness, fromClosedMs);
    Predicate<ComposerLedger> isNews = copy -> copy.closedMs() >= fromClosedMs;
    return ledger.copiesIn(tail, finder, isNews).stream()
        .filter(isNews)
        .max(Comparator.comparingLong(ComposerLedger::closedMs));
  }

  @Override
  public boolean holdsClaim() {
    return writer.holdsClaim();
  }

  @Override
  public Reply write(List<ComposedWindow> windows, ComposerLedger state) {
    if (!isLedgerChecked) {
      requireUnpublished(state.closedMs());
      isLedgerChecked = true;
    }
    return Reply.of(patience.timing(() -> sendAll(windows, state)));
  }

  private long unmarkedDueMs(ComposedWindow window, ComposerLedger state) {
    return topics.ofRecounts() || state.marksLate(window) || window.isLateCount()
        ? Transactions.NO_DEADLINE
        : window.dueMs();
  }

  private long sendAll(List<ComposedWindow> windows, ComposerLedger state) {
    JobManifest version = context.history().get().at(state.closedMs() - 1);
    int limit = context.batchLimits().of(topics.output().topic());
    receipts.begin(
        ResultLayout.of(context.history().get().job(version)),
        topics.ofRecounts() ? Math.min(ReadyBatchWriter.USUAL_BATCH_BYTES, limit) : limit);
    writer.send(ledger.recordIn(topics.decisions(), topics.decisionKey(), state.toBytes()));
    Future<RecordMetadata> last = writer.send(ledger.stateRecord(state.positionToBytes()));

    for (ComposedWindow window : windows) {
      JobManifest own = context.history().get().composerOf(window, state.closedMs());
      Job job = context.history().get().jobFor(window, own);
      ResultPart part =
          topics.ofRecounts()
              ? ResultParts.composedRecount(job, window)
              : ResultParts.composed(job, window, state.marksLate(window));
      part.rows()
          .ifPresent(rows -> receipts.send(rows, JobVersionHeader.headers(own.jobVersion())));
      var closing =
          new ProducerRecord<byte[], byte[]>(topics.output().topic(), 0, null, part.window());
      JobIdHeader.mark(closing, own.id()).headers().add(LEDGER_HEADER, state.positionToBytes());
      JobVersionHeader.mark(closing, own.jobVersion());
      last = receipts.send(closing, unmarkedDueMs(window, state));
    }
    receipts.flush();
    outputWatch.check(); // A new topic must get the older windows first.
    return KafkaFutures.await(last).timestamp();
  }

  @Override
  public Reply commit() {
    receipts.commit();
    return Reply.of(0);
  }

  @Override
  public void confirm() {
    receipts.settle(ReceiptWriter.AFTER_COMMIT_MS);
  }

  @Override
  public Reply abort() {
    writer.abort();
    return Reply.of(0);
  }

  /** Each fragment's key is its number, so compaction keeps only the latest snapshot. */
  @Override
  public void save(byte[] snapshot) {
    writer.begin();
    int number = 0;
    for (byte[] fragment : MessageFragments.split(snapshot)) {
      writer.send(
          ledger.recordIn(
              topics.snapshots(), Integer.toString(number++).getBytes(UTF_8), fragment));
    }
    writer.commit();
  }

  @Override
  public void resign() {
    outputWatch.stop();
    receipts.close();
    writer.resign();
  }

  @Override
  public void close() {
    receipts.settleBeforeStopping();
    resign();
    writer.close();
    ownAdmin.ifPresent(admin -> admin.close(Duration.ZERO));
    consumer.close();
  }
}
