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
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.engine.NodeContext;
import dev.weir.engine.late.ReceiptWriter;
import dev.weir.engine.merge.ResultJson;
import dev.weir.engine.merge.TransactionalPublisher;
import dev.weir.engine.recount.LeadInReader;
import dev.weir.engine.recount.RecountThreads;
import dev.weir.engine.recount.WrittenPaneRecounts;
import dev.weir.engine.transaction.Ledger;
import dev.weir.engine.transaction.Ledger.CopyFinder;
import dev.weir.engine.transaction.TransactionalId;
import dev.weir.kafka.CommitLabel;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.PartitionTail;
import dev.weir.kafka.Transactions;
import java.time.Duration;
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
import org.apache.kafka.clients.producer.Producer;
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
  private final TransactionalId id;
  private final RecountsTopicWatch outputWatch;
  private final ReceiptWriter receipts;

  /** It is made before it is needed, so that a takeover waits for no connection. */
  private Producer<byte[], byte[]> producer;

  private String producerId;
  private boolean holdsClaim;
  private final WritePatience patience = new WritePatience(this::nowMs);

  private long heardMs;
  private boolean isLedgerChecked;

  // Where the feeds ended, at some time after a version was known to be finished.
  private long finishedVersionMs = -1;
  private final Map<TopicPartition, Long> endsOfFinished = new HashMap<>();

  /** The first deadline among the windows last written that are not marked late. */
  private long unmarkedDueMs;

  KafkaComposerLog(NodeContext context, ComposerTopics topics, RecountThreads recounting) {
    this.context = context;
    leadIns = recounting.newLeadInReader();
    recounted = recounting.newWrittenPaneRecounts();
    this.topics = topics;

    consumer = ComposerConsumer.open(context.kafka(), topics, context.history());
    ledger = consumer.ledger();
    receipts = new ReceiptWriter(context.kafka(), topics.output(), this::nowMs);
    ownAdmin = context.ownAdminIfFar();
    Admin admin = ownAdmin.orElse(context.admin());
    id =
        new TransactionalId(
            context.kafka(),
            admin,
            topics.transactionalId(),
            List.of(topics.ledger(), topics.decisions(), topics.output(), topics.snapshots()));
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
      prepareProducer(context.kafka());
    }
    Job job = context.history().get().jobAt(heardMs);
    long paneMs = job.windowLengthMs();
    long dueMs = new DeadlineSchedule(job).abandonMs(job.windowOf(heardMs));
    boolean confirms = holdsClaim && receipts.owesAny();
    if (confirms) {
      receipts.settle(producer, timeoutMs);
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

  private void prepareProducer(KafkaSettings kafka) {
    if (producer == null) {
      producerId = id.current();
      producer = TransactionalPublisher.producer(kafka, producerId, patience.factor());
      for (TopicPartition each : List.of(topics.ledger(), topics.decisions(), topics.output())) {
        producer.partitionsFor(each.topic());
      }
    }
  }

  @Override
  public void claim(Listener listener) {
    long offset;
    try {
      offset = commitClaim(context.kafka());
    } catch (Transactions.StrayRequestException perhapsEveryCommitIsThisSlow) {
      resign();
      offset = commitClaim(context.kafka().patient());
    }
    isLedgerChecked = false;
    holdsClaim = true;
    consumer.readLedgerToClaim(offset, listener);
    long closedMs = ledger.last().map(ComposerLedger::closedMs).orElse(0L);
    if (producer != null && ledger.isInDoubt()) {
      long knownMs = Math.max(closedMs, context.history().get().first().firstWindowMs());
      ComposerLedger recovered =
          lastCopyIn(topics.decisions(), CopyFinder.ofKey(topics.decisionKey()), knownMs)
              .orElse(new ComposerLedger(knownMs, List.of()));
      closedMs = recovered.closedMs();
      listener.published(recovered);
      restore(recovered);
    }
    if (producer != null && topics.ofRecounts()) {
      recordOutput(outputWatch.start(), closedMs, listener);
    }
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
    producer.beginTransaction();
    if (isReplaced) {
      var first = new ComposerLedger(outputWatch.panesGoneByMs(), List.of());
      producer.send(ledger.record(ComposerConsumer.RESTART_KEY, topicId.getBytes(UTF_8)));
      producer.send(ledger.stateRecord(first.toBytes()));
    }
    var last = producer.send(ledger.record(ComposerConsumer.OUTPUT_KEY, topicId.getBytes(UTF_8)));
    Transactions.commit(producer);
    consumer.readLedgerTo(KafkaFutures.await(last).offset() + 1, listener);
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
    new PartitionTail(PartitionTail.consumersOf(context.kafka()), topics.output(), 0)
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
    producer.beginTransaction();
    producer.send(ledger.stateRecord(state.toBytes()));
    Transactions.commit(producer);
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
    var tail = new PartitionTail(PartitionTail.consumersOf(context.kafka()), witness, fromClosedMs);
    Predicate<ComposerLedger> isNews = copy -> copy.closedMs() >= fromClosedMs;
    return ledger.copiesIn(tail, finder, isNews).stream()
        .filter(isNews)
        .max(Comparator.comparingLong(ComposerLedger::closedMs));
  }

  private long commitClaim(KafkaSettings kafka) {
    prepareProducer(kafka);
    id.prepareToFence();
    producer.initTransactions();
    id.requireCurrent(producerId);
    producer.beginTransaction();
    var claim = producer.send(ledger.claimRecord(context.node().getBytes(UTF_8)));
    Transactions.commit(producer);
    return KafkaFutures.await(claim).offset();
  }

  @Override
  public long write(List<ComposedWindow> windows, ComposerLedger state) {
    if (!isLedgerChecked) {
      requireUnpublished(state.closedMs());
      isLedgerChecked = true;
    }
    unmarkedDueMs =
        windows.stream()
            .mapToLong(window -> unmarkedDueMs(window, state))
            .reduce(Transactions.NO_DEADLINE, Math::min);
    return patience.timing(() -> sendAll(windows, state));
  }

  private long unmarkedDueMs(ComposedWindow window, ComposerLedger state) {
    return topics.ofRecounts() || state.marksLate(window)
        ? Transactions.NO_DEADLINE
        : window.dueMs();
  }

  private long sendAll(List<ComposedWindow> windows, ComposerLedger state) {
    receipts.begin();
    producer.beginTransaction();
    producer.send(ledger.recordIn(topics.decisions(), topics.decisionKey(), state.toBytes()));
    Future<RecordMetadata> last = producer.send(ledger.stateRecord(state.toBytes()));
    JobManifest version = context.history().get().at(state.closedMs() - 1);
    Job job = context.history().get().job(version);
    for (ComposedWindow window : windows) {
      List<byte[]> records =
          topics.ofRecounts()
              ? ResultJson.composedRecount(job, window)
              : ResultJson.composed(job, window, state.marksLate(window));
      for (int i = 0; i < records.size(); i++) {
        var output =
            new ProducerRecord<byte[], byte[]>(topics.output().topic(), 0, null, records.get(i));
        long dueMs = Transactions.NO_DEADLINE;
        if (i == records.size() - 1) {
          dueMs = unmarkedDueMs(window, state);
          JobIdHeader.mark(output, version.id()).headers().add(LEDGER_HEADER, state.toBytes());
        }
        last = receipts.send(producer, JobVersionHeader.mark(output, version.jobVersion()), dueMs);
      }
    }
    producer.flush();
    outputWatch.check(); // A new topic must get the older windows first.
    return KafkaFutures.await(last).timestamp();
  }

  @Override
  public void commit() {
    receipts.committing();
    Transactions.commitBy(producer, unmarkedDueMs, nowMs());
  }

  @Override
  public void confirm() {
    receipts.settle(producer, ReceiptWriter.AFTER_COMMIT_MS);
  }

  @Override
  public void abort() {
    Transactions.abort(producer);
  }

  /** Each fragment's key is its number, so compaction keeps only the latest snapshot. */
  @Override
  public void save(byte[] snapshot) {
    producer.beginTransaction();
    int number = 0;
    for (byte[] fragment : MessageFragments.split(snapshot)) {
      producer.send(
          ledger.recordIn(
              topics.snapshots(), Integer.toString(number++).getBytes(UTF_8), fragment));
    }
    Transactions.commit(producer);
  }

  @Override
  public void resign() {
    outputWatch.stop();
    holdsClaim = false;
    receipts.close();
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  @Override
  public void close() {
    if (holdsClaim) {
      receipts.settleBeforeStopping(producer);
    }
    resign();
    ownAdmin.ifPresent(admin -> admin.close(Duration.ZERO));
    consumer.close();
  }
}
