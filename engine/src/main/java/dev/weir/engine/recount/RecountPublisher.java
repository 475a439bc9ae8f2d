package dev.weir.engine.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.PaneMessage;
import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.job.Job;
import dev.weir.core.recount.AwaitedSchemas;
import dev.weir.core.recount.PartitionRecountOutcome;
import dev.weir.core.recount.RecountBacklog;
import dev.weir.core.recount.RecountBacklog.Need;
import dev.weir.core.recount.RecountRequest;
import dev.weir.core.recount.SchemaMiss;
import dev.weir.core.recount.SecondReading;
import dev.weir.core.recount.ThinWindows;
import dev.weir.core.wire.MessageFragments;
import dev.weir.engine.NodeContext;
import dev.weir.engine.block.ResultPart;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.Ledger;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.recount.RecordSpool.Records;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.Inbox;
import dev.weir.kafka.follow.TopicFollower.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes recounts, each in one transaction with the backlog that is left. After any exception an
 * instance is finished, and the next must {@link #claim} again.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A commit fails if any send did.
final class RecountPublisher implements AutoCloseable {

  /** One shard's records for the recounts topic, and those for the composer of recounts. */
  record ShardRecount(Records recounts, Records pane, long stragglersBefore) {}

  // The keys of the recount ledger.
  static final String REQUESTS = "requests";
  static final String REPORT = "report";
  static final String BACKLOG = "backlog";
  private static final String THIN = "thin";
  private static final String CLAIM = "coordinator";

  /** How often it looks for reports and panes while it waits for results. */
  private static final long NEWS_MS = 50;

  private final NodeContext context;

  private final TopicNames topics;
  private final int shards;
  private final Ledger<RecountBacklog> ledger;
  private final List<TopicPartition> results;
  private final List<MessageFragments> paneFragments;
  private final FencedWriter writer;

  // For each shard, of the result that is being read.
  private final List<EstimatedRows> estimated;
  private final Need[] needs;

  private final AwaitedSchemas awaitedSchemas = new AwaitedSchemas();

  // From the claim on.
  private Inbox news;
  private BatchFollower resultBatches;
  private boolean hasNewResults;
  private RecountBacklog backlog;
  private StragglerNotices notices;
  private String recountsId;
  private long recountsEndAtClaim;

  /** Empty until the job has had a composed query. */
  private List<TopicPartition> followedPanes = List.of();

  RecountPublisher(NodeContext context, FencedWriter writer, int shards) {
    this.context = context;
    this.writer = writer;
    topics = context.topics();
    this.shards = shards;
    ledger =
        new Ledger<>(
            // Any backlog will do, since what it lacks is found in the results and the recounts.
            new Ledger.Kind<>(CLAIM, BACKLOG, this::parseBacklog, any -> 0),
            new TopicPartition(topics.recountLedger(), 0),
            context.history().get().first().id(),
            record -> context.history().covering(record).isForeign(record));
    results =
        IntStream.range(0, shards).mapToObj(s -> new TopicPartition(topics.results(), s)).toList();
    paneFragments = Stream.generate(MessageFragments::new).limit(shards).toList();
    estimated = Stream.generate(EstimatedRows::new).limit(shards).toList();
    needs = new Need[shards];
    Arrays.fill(needs, Need.NONE);
  }

  /** It outlasts the instances that use it, since it learns from their failures. */
  static FencedWriter newWriter(NodeContext context, int shards) {
    TopicNames topics = context.topics();
    var written =
        TransactionalId.partitionsOf(
            shards,
            topics.recountLedger(),
            topics.recounts(),
            topics.corrections(),
            topics.paneRecounts());
    var id =
        new TransactionalId(
            context.kafka(), context.admin(), topics.recountTransactionalId(), written);
    return new FencedWriter(context.kafka(), id, () -> WriterTimeouts.OF_RECOUNTS);
  }

  private Optional<RecountBacklog> parseBacklog(byte[] bytes) {
    return RecountBacklog.parse(this::jobAt, shards, recountsId, bytes);
  }

  static byte[] key(String name) {
    return name.getBytes(UTF_8);
  }

  /** Fences every earlier coordinator, and loads the backlog as the last of them left it. */
  RecountBacklog claim(JobTopicRangeReader reader) {

    long claim = writer.claim(ledger.claimRecord(new LedgerClaimRecord(context.node()).toBytes()));
    notices = new StragglerNotices(context, reader); // First, so that it sees any later deletion.
    recountsId = reader.describe(topics.recounts()).topicId().toString();
    context.history().refresh(); // The backlog may be of versions that this node has not heard of.
    if (context.history().get().latest().shards() != shards) {
      throw new KafkaException("The job's shards have been raised");
    }
    backlog =
        new RecountBacklog(
            this::jobAt, shards, context.history().get().first().firstWindowMs(), recountsId);
    var isLedgerNew = new AtomicBoolean(true);
    Map<String, SchemaMiss> misses = new HashMap<>();
    var thin = new AtomicReference<>(new ThinWindows());
    reader.read(
        ledger.partition(),
        0,
        claim + 1,
        record -> {
          backlog = ledger.hear(record).orElse(backlog);
          if (ledger.isOwn(record, BACKLOG)) {
            isLedgerNew.set(false);
          } else if (ledger.isOwn(record, THIN)) {
            ThinWindows.parse(record.value()).ifPresent(thin::set);
          } else if (isOfMiss(record)) {
            misses.compute(
                new String(record.key(), UTF_8), (key, old) -> miss(record).orElse(null));
          }
          return true;
        });
    backlog.restore(thin.get());
    misses.values().forEach(awaitedSchemas::add);
    settleWhatIsPublished(reader);
    if (isLedgerNew.get()) {
      LostSchemaMisses.windows(context, reader)
          .forEach(ms -> notices.announceLateSchema(ms + jobAt(ms).windowLengthMs(), false));
    }
    notices.unansweredMs().forEach(this::reopenWindowBefore);
    news = new Inbox(context.kafka(), Lane.CONTROL, ledger.partition(), FollowFrom.offset(claim));
    long[] positions = results.stream().mapToLong(each -> resumeOffset(each, reader)).toArray();
    resultBatches =
        BatchFollower.thorough(context.kafka(), topics.results(), positions, this::takeResults);
    return backlog;
  }

  private static boolean isOfMiss(ConsumerRecord<byte[], byte[]> record) {
    return record.key() != null && SchemaMiss.isKey(new String(record.key(), UTF_8));
  }

  /** Empty for the tombstone of one. */
  private Optional<SchemaMiss> miss(ConsumerRecord<byte[], byte[]> record) {
    return ledger.isOwn(record)
        ? SchemaMiss.parse(new String(record.key(), UTF_8), record.value())
        : Optional.empty();
  }

  /** The saved offset, or the beginning if the partition does not have it. */
  private long resumeOffset(TopicPartition partition, JobTopicRangeReader reader) {
    long saved = backlog.resultOffset(partition.partition());
    return Math.max(reader.start(partition), saved <= reader.end(partition) ? saved : 0);
  }

  private void followPanesIfAny() {
    JobHistory history = context.history().get();
    if (followedPanes.isEmpty()
        && history.versions().stream().map(history::outline).anyMatch(Job::composes)) {
      followedPanes =
          IntStream.range(0, shards).mapToObj(s -> new TopicPartition(topics.panes(), s)).toList();
      followedPanes.forEach(
          each ->
              news.follow(
                  Lane.BULK, each, FollowFrom.offset(backlog.paneOffset(each.partition()))));
    }
  }

  private Job jobAt(long windowMs) {
    return context.history().get().jobAt(windowMs);
  }

  /**
   * Marks as settled the windows that the recounts topic already has. It finds none unless the
   * recount ledger was deleted or lost its tail.
   */
  private void settleWhatIsPublished(JobTopicRangeReader reader) {
    TopicPartition recounts = new TopicPartition(topics.recounts(), 0);
    recountsEndAtClaim = reader.end(recounts);
    reader.read(
        recounts,
        backlog.recountsOffset(),
        recountsEndAtClaim,
        record -> {
          PublishedWindowSummary.of(record, context.history().covering(record))
              .ifPresent(window -> backlog.settle(window.windowMs(), record.offset()));
          return true;
        });
  }

  /**
   * Has the window that stragglers left short read again, even if it has had its one recount. If
   * they reach further back, that reading will find them before its own start in turn.
   */
  private void reopenWindowBefore(long windowMs) {
    backlog.reopen(context.history().get().windowBefore(windowMs));
  }

  /** Fetches no more results until the next {@link #poll}. */
  void pause() {
    if (news != null) {
      news.pauseOnly(followedPanes);
    }
  }

  /** Waits a moment for news. It gives results to the backlog, and returns readers' reports. */
  List<PartitionRecountOutcome> poll(Duration wait) {
    followPanesIfAny();
    news.pauseOnly(backlog.isFull() ? followedPanes : List.of());
    List<PartitionRecountOutcome> reports = new ArrayList<>();
    for (var record : awaitNews(wait)) {
      if (record.topic().equals(topics.panes())) {
        takePane(record);
      } else if (isOfMiss(record)) {
        miss(record).ifPresent(awaitedSchemas::add);
      } else if (ledger.isOwn(record, REPORT)) {
        PartitionRecountOutcome.parse(record.value()).ifPresent(reports::add);
      }
    }
    return reports;
  }

  /** Takes results meanwhile, and stops waiting as soon as one has come. */
  private List<ConsumerRecord<byte[], byte[]>> awaitNews(Duration wait) {
    long untilMs = BatchFollower.nowMs() + wait.toMillis();
    hasNewResults = false;
    while (true) {
      resultBatches.poll(shard -> !backlog.isFull(), Math.min(NEWS_MS, wait.toMillis()));
      var taken = news.take(0);
      if (hasNewResults || !taken.isEmpty() || BatchFollower.nowMs() >= untilMs) {
        return taken;
      }
    }
  }

  /** A stock consumer would unpack every row of a batch. */
  private void takeResults(FetchedBatch batch, int shard) {
    if (!batch.isMarkerOrAborted()) {
      hasNewResults = true;
      batch.forEachUncovered(record -> takeResult(record, shard));
    }
  }

  private void takeResult(ConsumerRecord<byte[], byte[]> record, int shard) {
    Optional<PublishedWindowSummary> window =
        PublishedWindowSummary.of(record, context.history().covering(record));
    if (window.isEmpty()) {
      estimated.get(shard).take(record);
      return;
    }
    boolean hasEstimates = estimated.get(shard).endResultOf(window.get().window().query());
    needs[shard] = needs[shard].orWorse(window.get().need(hasEstimates));
    if (jobAt(window.get().windowMs()).composes()) {
      backlog.passResults(shard, record.offset() + 1);
      needs[shard] = Need.NONE;
    } else if (window.get().isLast()) {
      backlog.sawSkipped(
          window.get().windowMs(), window.get().events(), window.get().window().eventsUnopened());
      backlog.saw(window.get().windowMs(), shard, needs[shard], record.offset() + 1);
      needs[shard] = Need.NONE;
    }
  }

  private void takePane(ConsumerRecord<byte[], byte[]> record) {
    int shard = record.partition();
    context.history().covering(record); // The backlog will ask for the pane's version of the job.
    paneFragments
        .get(shard)
        .join(record.value(), record.offset())
        .flatMap(PaneMessage::parse)
        .ifPresent(pane -> takePane(pane, shard, record.offset() + 1));
  }

  private void takePane(PaneMessage pane, int shard, long nextOffset) {
    backlog.sawPane(pane.paneMs(), shard, pane.need(), nextOffset);
    backlog.passPanes(shard, pane.versionMs(), pane.settledBeforeMs(), context.clock().nowMs());
  }

  /** Finds out which of a finished version's last panes are gone, as no later one can show. */
  void passFinishedVersions(JobTopicRangeReader reader) {
    JobHistory history = context.history().get();
    for (JobManifest version : history.versionsHere()) {
      if (backlog.hasPassed(version.firstWindowMs(), history.endMs(version))
          || history.unfinished().contains(version)
          || !history.outline(version).composes()) {
        continue;
      }
      for (TopicPartition panes :
          followedPanes.subList(0, Math.min(followedPanes.size(), version.shards()))) {
        if (news.hasHandedOver(panes, reader.end(panes))) {
          backlog.passPanes(
              panes.partition(),
              version.firstWindowMs(),
              history.endMs(version),
              context.clock().nowMs());
        }
      }
    }
  }

  void request(List<RecountRequest> requests) {
    writer.begin();
    send(REQUESTS, RecountRequest.toBytes(requests));
    writer.commit();
  }

  /** Writes some misses to a ledger that has lost them. */
  void restore(Collection<SchemaMiss> misses) {
    if (misses.isEmpty()) {
      return;
    }
    writer.begin();
    misses.forEach(miss -> send(miss.key(), miss.toBytes()));
    writer.commit();
    misses.forEach(awaitedSchemas::add);
  }

  /** Saves the backlog, so that the next coordinator need not read the same results again. */
  void save() {
    writer.begin();
    sendBacklog();
    Map<String, byte[]> notes = new HashMap<>();
    awaitedSchemas.takeUnsaved().forEach(miss -> notes.put(miss.key(), miss.toBytes()));
    awaitedSchemas.takeSpentKeys().forEach(key -> notes.put(key, null));
    notes.forEach(this::send);
    writer.commit();
    // A copy that outlives its note only has a window read again for nothing.
    notes.entrySet().stream()
        .map(note -> context.record(topics.schemas(), 0, key(note.getKey()), note.getValue()))
        .map(context.bulkProducer()::send)
        .toList()
        .forEach(KafkaFutures::await);
  }

  /**
   * Writes every shard's recount of a window, and the backlog without it, all or nothing. Of a
   * reopened window it writes no pane. {@link SecondReading} says where the rest goes.
   */
  void publish(
      long windowMs, List<ShardRecount> ofShards, boolean hasObstacle, JobTopicRangeReader reader) {
    long endMs = windowMs + jobAt(windowMs).windowLengthMs();
    boolean isReopened = backlog.wasSettled(windowMs);
    var kind =
        SecondReading.of(
            jobAt(windowMs).recounts(),
            isReopened,
            () -> reader.isRecounted(context.history().get(), windowMs),
            hasObstacle,
            notices.stragglers(endMs) > 0);
    List<Records> corrections = List.of();
    if (kind.isCorrection()) {
      var mended = new MendedWindows(reader, endMs);
      corrections =
          ofShards.stream()
              .map(each -> hasObstacle ? unlessMended(each.recounts(), mended) : each.recounts())
              .toList();
    }
    writer.begin();
    JobManifest version = context.history().get().at(windowMs);
    if (ofShards.get(0).stragglersBefore() > 0) {
      notices.announce(windowMs, ofShards.get(0).stragglersBefore());
      reopenWindowBefore(windowMs);
    }
    Future<RecordMetadata> first = null;
    for (int shard = 0; shard < ofShards.size(); shard++) {
      if (!isReopened) {
        sendPane(ofShards.get(shard).pane(), shard, version);
      }
      if (kind.isRecount()) {
        var sent = sendAll(ofShards.get(shard).recounts(), topics.recounts(), shard, version);
        first = first == null ? sent : first;
      }
      if (!corrections.isEmpty()) {
        sendAll(corrections.get(shard), topics.corrections(), shard, version);
      }
    }
    writer.flush();
    backlog.settle(
        windowMs,
        first == null
            ? Math.max(recountsEndAtClaim, backlog.recountsOffset())
            : KafkaFutures.await(first).offset());
    sendBacklog();
    writer.commit();
    notices.answer(endMs);
  }

  /** Leaves out the records that give up on a query whose window has its stragglers already. */
  private Records unlessMended(Records all, MendedWindows mended) {
    List<byte[]> needless = new ArrayList<>();
    all.forEach(
        part ->
            ShardWindowRecord.parse(part)
                .filter(window -> window.eventsMissing() == null)
                .filter(
                    window ->
                        Stream.of(topics.corrections(), topics.recounts())
                            .anyMatch(
                                topic ->
                                    mended.has(topic, window, notices.stragglers(window.endMs()))))
                .ifPresent(any -> needless.add(part)));
    return receiver ->
        all.forEach(
            part -> {
              if (needless.stream().noneMatch(other -> Arrays.equals(other, part))) {
                receiver.accept(part);
              }
            });
  }

  AwaitedSchemas awaitedSchemas() {
    return awaitedSchemas;
  }

  StragglerNotices notices() {
    return notices;
  }

  /** Writes a composed window's correction, unless it was given up and would replace a good one. */
  boolean correct(ComposedWindow window, long versionMs, MendedWindows mended) {
    JobHistory history = context.history().get();
    JobManifest version = history.at(versionMs);
    ResultPart part = ResultParts.composed(history.jobFor(window, version), window, false);
    if (window.unrecountable().isPresent()
        && ShardWindowRecord.parse(part.window())
            .filter(last -> mended.has(topics.corrections(), last, last.stragglersIncluded()))
            .isPresent()) {
      return false;
    }
    writer.begin();
    var sender =
        new SpoolSender(context, writer, new TopicPartition(topics.corrections(), 0), version);
    sender.send(part);
    sender.finish();
    writer.commit();
    return true;
  }

  private void sendPane(Records pane, int shard, JobManifest version) {
    pane.forEach(value -> writer.send(record(topics.paneRecounts(), shard, value, version)));
  }

  /** Gives the first record's fate, or null if there is none. */
  private Future<RecordMetadata> sendAll(
      Records parts, String topic, int shard, JobManifest version) {
    var sender = new SpoolSender(context, writer, new TopicPartition(topic, shard), version);
    sender.send(parts);
    return sender.finish().orElse(null);
  }

  private static ProducerRecord<byte[], byte[]> record(
      String topic, int shard, byte[] value, JobManifest version) {
    return JobVersionHeader.mark(
        new ProducerRecord<>(topic, shard, null, value), version.jobVersion());
  }

  private void sendBacklog() {
    send(THIN, backlog.thinWindows().toBytes());
    send(BACKLOG, backlog.toBytes());
  }

  private Future<RecordMetadata> send(String key, byte[] value) {
    var record = ledger.record(key, value);
    return writer.send(
        JobVersionHeader.mark(record, context.history().get().latest().jobVersion()));
  }

  @Override
  public void close() {
    writer.close();
    if (news != null) {
      news.close();
    }
    if (resultBatches != null) {
      resultBatches.close();
    }
  }
}
