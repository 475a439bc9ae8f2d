package dev.weir.engine.unique;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.engine.NodeContext;
import dev.weir.engine.arrow.ArrowTable;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.Ledger;
import dev.weir.engine.failover.Ledger.CopyFinder;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.late.ReceiptWriter;
import dev.weir.engine.recount.RecordSpool.Records;
import dev.weir.engine.recount.SpoolSender;
import dev.weir.engine.unique.LanePositions.Position;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.follow.PartitionTail;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Where the results of queries of low priority are written, each lane's in the order of its
 * windows. All who may write them share a transactional id. For any thread: lanes take turns, so at
 * most one transaction is open. A write that fails gives up the claim.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A commit fails if any send did.
final class UniqueResultLog implements AutoCloseable {
  /** On each {@code window} record: the decision that was committed with it. */
  private static final String HEADER = "weir.unique";

  private static final String CLAIM = "unique publisher";

  /** How the write of a window's results ended. */
  enum Ending {
    COMMITTED,
    /** It would have gone on past the next close. */
    CUT_SHORT,
    /** Its rows no longer say rightly whether they are late. */
    TURNED_LATE
  }

  /** One lane's step from a position to the next, which a commit makes. */
  record Move(Lane lane, JobManifest version, Position from, Position to) {}

  /** One lane's results for a window. */
  private static final class Write {
    final Move move;
    final List<UniqueWindows.Answer> answers;
    final BooleanSupplier isRight;

    /** Guarded by the log. */
    boolean isCommitted;

    Write(Move move, List<UniqueWindows.Answer> answers, BooleanSupplier isRight) {
      this.move = move;
      this.answers = answers;
      this.isRight = isRight;
    }

    long rows() {
      return answers.stream().mapToLong(UniqueWindows.Answer::rows).sum();
    }
  }

  /** Those whose lanes wait for the lock. */
  private final Queue<Write> waiting = new ConcurrentLinkedQueue<>();

  private final NodeContext context;
  private final TopicPartition results;
  private final TopicPartition decisions;
  private final TopicPartition recounts;
  private final TopicPartition corrections;
  private final Ledger<UniqueDecision> ledger;
  private final TransactionalId id;
  private final FencedWriter writer;
  private final ReceiptWriter receipts;

  /** Null unless it holds the claim. */
  private volatile LanePositions positions;

  /** Whether a recount or correction has failed, perhaps for the short timeouts of results. */
  private boolean needsPatience;

  UniqueResultLog(NodeContext context) {
    this.context = context;
    TopicNames topics = context.topics();
    results = new TopicPartition(topics.results(), 0);
    decisions = new TopicPartition(topics.decisions(), 0);
    recounts = new TopicPartition(topics.recounts(), 0);
    corrections = new TopicPartition(topics.corrections(), 0);
    String key = new String(TopicNames.uniqueKey(), UTF_8);
    ledger =
        new Ledger<>(
            new Ledger.Kind<>(CLAIM, key, UniqueDecision::parse, its -> its.positions().commits()),
            new TopicPartition(topics.recountLedger(), 0),
            context.history().get().first().id(),
            record -> context.history().covering(record).isForeign(record));
    id =
        new TransactionalId(
            context.kafka(),
            context.admin(),
            WriterIds.nameOfUniquePublishers(topics),
            List.of(ledger.partition(), decisions, results, recounts, corrections));
    writer = new FencedWriter(context.kafka(), id, this::timeouts);
    receipts = new ReceiptWriter(context.kafka(), writer, results, context.clock()::nowMs);
  }

  private synchronized WriterTimeouts timeouts() {
    return needsPatience ? WriterTimeouts.OF_RECOUNTS : WriterTimeouts.OF_RESULTS;
  }

  /** Mends what a power cut has left of its transactions, and connects. Call it often. */
  synchronized void keepReady() {
    id.keepKnown();
    if (id.isKnown()) {
      writer.prepare(
          context.kafka(), List.of(ledger.partition().topic(), decisions.topic(), results.topic()));
    }
  }

  /** Empty unless it holds the claim. It never waits. */
  Optional<Position> positionOf(Lane lane) {
    return Optional.ofNullable(positions).map(all -> all.of(lane));
  }

  /**
   * Unless it holds the claim, fences every earlier writer and finds where each lane has got to.
   * Any of the three topics may have lost its tail, so it asks them all. It then writes any receipt
   * that it still owes.
   */
  synchronized void lead() {
    resigningOnFailure(
        () -> {
          if (positions == null) {
            writer.claim(ledger.claimRecord(context.node().getBytes(UTF_8)));
            CopyFinder byKey = CopyFinder.ofKey(TopicNames.uniqueKey());
            long firstMs = context.history().get().first().firstWindowMs();
            var known =
                new UniqueDecision(
                    firstMs, firstMs, List.of(), Optional.empty(), LanePositions.START);
            known = latestIn(ledger.partition(), byKey, known);
            known = latestIn(decisions, byKey, known);
            known = latestIn(results, CopyFinder.ofHeader(HEADER), known);
            context.history().refresh(); // Another node may have heard of a later version.
            positions = known.positions();
          }
          receipts.settle(ReceiptWriter.AFTER_COMMIT_MS);
          return null;
        });
  }

  private UniqueDecision latestIn(TopicPartition witness, CopyFinder finder, UniqueDecision known) {
    var tail = new PartitionTail(PartitionTail.readersOf(context.kafka()), witness, known.endMs());
    return ledger
        .copiesIn(tail, finder, copy -> copy.positions().isLaterThan(known.positions()))
        .stream()
        .reduce((one, next) -> one.positions().isLaterThan(next.positions()) ? one : next)
        .filter(last -> last.positions().isLaterThan(known.positions()))
        .orElse(known);
  }

  private <T> T resigningOnFailure(Supplier<T> work) {
    boolean isDone = false;
    try {
      T outcome = work.get();
      isDone = true;
      return outcome;
    } finally {
      if (!isDone || !writer.holdsClaim()) {
        resign();
      }
    }
  }

  private boolean isAtStartOf(Move move) {
    return positionOf(move.lane()).equals(Optional.of(move.from()));
  }

  /** Throws if there has been a new claim, and that found the lane somewhere else. */
  private LanePositions after(Move move) {
    if (!isAtStartOf(move)) {
      throw new LanePublisher.LeadLost();
    }
    return positions.with(move.lane(), move.to());
  }

  /**
   * Publishes a window's results, one for each of the lane's queries, or else aborts them all.
   * Small results of other lanes that are waiting go in the same transaction, since a short window
   * leaves time for only a few.
   *
   * @param turn waits until rows may be sent, and gives the time by which that must be over
   * @param isRight another lane's thread may ask it, while this call waits
   */
  Ending write(
      Move move, List<UniqueWindows.Answer> answers, LongSupplier turn, BooleanSupplier isRight) {
    var own = new Write(move, answers, isRight);
    waiting.add(own);
    synchronized (this) {
      waiting.remove(own);
      if (own.isCommitted) {
        return Ending.COMMITTED;
      }
      var unused = turn.getAsLong(); // Others may join it while it waits.
      return writeAll(withCompany(own), turn);
    }
  }

  /** So few rows are never cut short, which would be held against the wrong lane. */
  private List<Write> withCompany(Write first) {
    List<Write> all = new ArrayList<>(List.of(first));
    long rows = first.rows();
    for (Write other : waiting) {
      if (!other.isCommitted
          && rows + other.rows() <= RowPacer.FIRST_ROWS
          && other.move.version().equals(first.move.version())
          && isAtStartOf(other.move)
          && other.isRight.getAsBoolean()) {
        all.add(other);
        rows += other.rows();
      }
    }
    return all;
  }

  private Ending writeAll(List<Write> all, LongSupplier turn) {
    Move first = all.get(0).move;
    Job job = context.history().get().outline(first.version());
    List<UniqueDecision> made = new ArrayList<>();
    for (Write each : all) {
      Move move = each.move;
      long endMs = move.to().nextMs();
      made.add(
          new UniqueDecision(
              endMs - job.windowLengthMs(),
              endMs,
              each.answers.stream().map(UniqueWindows.Answer::outcome).toList(),
              Optional.of(move.lane()),
              made.isEmpty()
                  ? after(move)
                  : lastOf(made).positions().with(move.lane(), move.to())));
    }
    return resigningOnFailure(
        () -> {
          receipts.begin(ResultLayout.of(job), context.batchLimits().of(results.topic()));
          boolean isWhole = sendAll(all, made, turn);
          if (!isWhole || !all.stream().allMatch(each -> each.isRight.getAsBoolean())) {
            writer.abort();
            return isWhole ? Ending.TURNED_LATE : Ending.CUT_SHORT;
          }
          receipts.commit();
          positions = lastOf(made).positions();
          all.forEach(each -> each.isCommitted = true);
          receipts.settle(ReceiptWriter.AFTER_COMMIT_MS);
          return Ending.COMMITTED;
        });
  }

  private static UniqueDecision lastOf(List<UniqueDecision> made) {
    return made.get(made.size() - 1);
  }

  /**
   * The ledger may be on another broker than the results. It goes first, so that the transaction
   * hides no live result while it waits for that broker.
   */
  private boolean sendAll(List<Write> all, List<UniqueDecision> made, LongSupplier turn) {
    var inLedger = writer.send(ledger.stateRecord(lastOf(made).toBytes()));
    writer.flush();
    KafkaFutures.await(inLedger);
    var pacer = new RowPacer(context.clock()::nowMs, turn.getAsLong(), receipts::awaitSent);
    for (int i = 0; i < all.size(); i++) {
      send(all.get(i), made.get(i), pacer);
    }
    if (!pacer.isCutShort()) {
      receipts.flush();
    }
    return !pacer.isCutShort();
  }

  private void send(Write write, UniqueDecision decision, RowPacer pacer) {
    byte[] bytes = decision.toBytes();
    writer.send(ledger.recordIn(decisions, TopicNames.uniqueKey(), bytes));
    for (UniqueWindows.Answer answer : write.answers) {
      long dueMs =
          answer.outcome().late()
              ? Transactions.NO_DEADLINE
              : decision.endMs() + answer.query().deadlineMs();
      answer.records().forEach(part -> send(part, write.move.version(), bytes, dueMs, pacer));
    }
  }

  private void send(byte[] part, JobManifest version, byte[] decision, long dueMs, RowPacer pacer) {
    if (pacer.isCutShort()) {
      return;
    }
    if (ArrowTable.isStream(part)) {
      ResultBlock rows = ResultBlock.parse(ByteBuffer.wrap(part)).orElseThrow();
      if (pacer.admits(rows.size())) {
        receipts.send(rows, JobVersionHeader.headers(version.jobVersion()));
      }
    } else {
      var window = new ProducerRecord<byte[], byte[]>(results.topic(), 0, null, part);
      JobIdHeader.mark(window, version.id()).headers().add(HEADER, decision);
      receipts.send(JobVersionHeader.mark(window, version.jobVersion()), dueMs);
    }
  }

  /** Commits a window's recounts and corrections. They hide no result, so they may take long. */
  synchronized void writeSecond(Move move, List<Records> asRecounts, List<Records> asCorrections) {
    long endMs = move.to().nextMs();
    var state = new UniqueDecision(endMs, endMs, List.of(), Optional.of(move.lane()), after(move));
    boolean wasPatient = needsPatience;
    needsPatience = true;
    resigningOnFailure(
        () -> {
          writer.begin();
          sendSecond(move.version(), asRecounts, recounts);
          sendSecond(move.version(), asCorrections, corrections);
          writer.send(ledger.stateRecord(state.toBytes()));
          writer.commit();
          positions = state.positions();
          return null;
        });
    needsPatience = false;
    if (wasPatient) {
      resign();
    }
  }

  private void sendSecond(JobManifest version, List<Records> all, TopicPartition output) {
    if (!all.isEmpty()) {
      var sender = new SpoolSender(context, writer, output, version);
      all.forEach(sender::send);
      sender.finish();
    }
  }

  /** Another node leads, and will write what this one failed to. */
  synchronized void standBy() {
    needsPatience = false;
    resign();
  }

  synchronized void resign() {
    positions = null;
    receipts.close();
    writer.resign();
  }

  @Override
  public synchronized void close() {
    receipts.settleBeforeStopping();
    resign();
    writer.close();
  }
}
