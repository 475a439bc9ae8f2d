package dev.weir.engine.recount;

import dev.weir.core.compose.PaneMessage;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.recount.LaterEdgeFinder;
import dev.weir.core.recount.PartitionRecountOutcome;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.RecountAssembler;
import dev.weir.core.recount.RecountRequest;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.recount.RecountUrgency;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.Partial;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.recount.RecordSpool.Records;
import dev.weir.engine.recount.RecountPublisher.ShardRecount;
import dev.weir.kafka.TopicNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * The coordinator's state for one window that is being recounted: what is wanted, and what has been
 * reported.
 */
final class WindowRecountState {

  /** What the node's watch over leaders says of input that has been read. */
  enum Verdict {
    AWAITED,
    NO_LOSS,
    READ_AGAIN
  }

  private static final long VERDICT_PATIENCE_NS = 30_000_000_000L;

  private final NodeContext context;
  private final RecountCpuThrottle throttle;
  private final Supplier<LivePipelineState> live;
  private final JobManifest version;
  private final CompiledJob compiled;
  private final JobTopicRangeReader reader;
  private final LaterEdgeFinder laterEdges;
  private final long windowMs;

  /** What the window is known to lack. */
  private final StragglerNotice notice;

  private final PublishedOffsetRanges known;
  private final long requestId = ThreadLocalRandom.current().nextLong();
  private final Map<Integer, PartitionWindowOffsets> wanted = new TreeMap<>();

  /** For each reported partition, the id that marks its partials. */
  private final Map<Integer, Long> spanIds = new TreeMap<>();

  /** For each shard, an offset that none of its partials is before. */
  private final long[] partialsFrom;

  private final SourceObstacles obstacles;
  private final String inputId;
  private int partitions;

  /** The partials that were last read, without their sums. */
  private PartialSelection selection;

  /** A later window whose result it needs, and that has none yet. */
  private OptionalLong awaitedMs = OptionalLong.empty();

  private long reportedNs;
  private AddingTime adding;
  private boolean anyTooLarge;
  private long stragglersBefore;

  WindowRecountState(
      NodeContext context,
      RecountCpuThrottle throttle,
      Supplier<LivePipelineState> live,
      JobTopicRangeReader reader,
      LaterEdgeFinder laterEdges,
      long windowMs,
      StragglerNotice notice) {
    this.context = context;
    this.notice = notice;
    this.throttle = throttle;
    this.live = live;
    version = context.history().get().at(windowMs);
    Job job = context.history().get().job(version);
    compiled = RecountResultBuilder.compiled(job, job.live().queries());
    this.reader = reader;
    this.windowMs = windowMs;
    partialsFrom =
        IntStream.range(0, version.shards())
            .mapToLong(shard -> reader.end(partials(shard)))
            .toArray();

    obstacles = new SourceObstacles(job.live().asRun());
    PublishedOffsetRanges ofAll = knownTo(reader, job);
    inputId = ofAll.input().id();
    known = ofWholeSources(ofAll, job);
    this.laterEdges = laterEdges;
    if (isOnlySearched()) {
      obstacles.addToAll(UnrecountableReason.RECOUNTS_OFF);
    }
    if (obstacles.ofEveryQuery().isEmpty()) {
      // Cuts leave no stragglers.
      awaitedMs = version.byArrival() ? awaitedMs : awaited(job);
      partitions = ofAll.partitionsToRead(windowMs);
      IntStream.range(0, partitions)
          .filter(p -> !obstacles.stopsPartition(p))
          .forEach(p -> wanted.put(p, known.of(windowMs, p)));
      reader.addOlderEnds(context.history().get(), windowMs, known).forEach(this::beginAt);
    }
  }

  /** Those before a window that is not read, as far as its result and the log's index show. */
  private long searchForStragglers() {
    long seen = known.stragglersSeenBy(windowMs);
    if (!isWhole(known)) {
      return seen;
    }
    laterEdges.complete(known);
    var search =
        new StragglerSearch(context.kafka(), context.admin(), context.partitions(), version);
    return Math.max(seen, search.before(windowMs, known, notice.hasStragglers()));
  }

  private PublishedOffsetRanges knownTo(JobTopicRangeReader ofSources, Job job) {
    var found =
        ofSources.extentsOfPublished(
            context.history().get(), windowMs, windowMs + job.windowLengthMs());
    ofSources.findings(job).losses().forEach(found::add);
    return found;
  }

  /** Notes the sources that have lost input, and gives what is known of the others. */
  private PublishedOffsetRanges ofWholeSources(PublishedOffsetRanges ofAll, Job job) {
    if (!ofAll.has(windowMs)) {
      obstacles.addToAll(UnrecountableReason.NO_DECISION);
    } else if (!isWhole(ofAll)) {
      obstacles
          .sources()
          .filter(
              source ->
                  job.sources().count() == 1 || !isWhole(knownTo(reader.only(1L << source), job)))
          .forEach(source -> obstacles.add(source, UnrecountableReason.INPUT_LOST));
      PublishedOffsetRanges rest =
          obstacles.ofEveryQuery().isPresent()
              ? ofAll
              : knownTo(reader.only(obstacles.wholeSources()), job);
      if (isWhole(rest)) {
        return rest;
      }
      obstacles.addToAll(UnrecountableReason.INPUT_LOST);
    }
    return ofAll;
  }

  private boolean isWhole(PublishedOffsetRanges found) {
    return found.has(windowMs)
        && found.lostWindows().isEmpty()
        && !JobTopicRangeReader.hasDeleted(found.input());
  }

  private void beginAt(int partition, long offset) {
    wanted.computeIfPresent(
        partition, (p, own) -> own.with(new PartitionWindowOffsets(offset, offset, false)));
  }

  private OptionalLong awaited(Job job) {
    OptionalLong laterMs = laterEdges.complete(known);
    boolean isSettled =
        laterMs.isEmpty()
            || obstacles
                .sources()
                .filter(source -> Sources.has(obstacles.wholeSources(), source))
                .allMatch(source -> isSettled(job.topics().get(source), job));
    return isSettled ? OptionalLong.empty() : laterMs;
  }

  private boolean isSettled(String topic, Job job) {
    List<Integer> open =
        known.lackingEnd().stream()
            .map(context.partitions()::at)
            .filter(partition -> partition.topic().equals(topic))
            .map(TopicPartition::partition)
            .toList();
    return context.history().get().latest().isByArrival(topic)
        || new SettledEnds(context.admin(), context.clock(), reader.describe(topic))
            .includes(windowMs + job.windowLengthMs(), open);
  }

  /** Whether its job wants no recounts, so that nothing is read. */
  boolean isOnlySearched() {
    return compiled.job().recounts() == Job.Recounts.OFF;
  }

  /**
   * A window whose result must come before this one is read. Its own result did not know where it
   * ends, so nothing else could show stragglers that came between the two.
   */
  OptionalLong awaitedMs() {
    return awaitedMs;
  }

  private TopicPartition partials(int shard) {
    return new TopicPartition(context.topics().recountPartials(), shard);
  }

  RecountRequest request(RecountUrgency urgency) {
    return new RecountRequest(requestId, windowMs, new TreeMap<>(wanted), urgency);
  }

  /** The first report of each partition counts. */
  void take(PartitionRecountOutcome report) {
    if (report.requestId() == requestId && wanted.remove(report.partition()) != null) {
      spanIds.put(report.partition(), report.spanId());
      reportedNs = System.nanoTime();
      if (report.obstacle().isPresent()) {
        int source = compiled.job().sourceOf(report.partition());
        if (source == Sources.NONE) {
          obstacles.addToAll(report.obstacle().get());
        } else {
          obstacles.add(source, report.obstacle().get());
        }
        wanted.keySet().removeIf(obstacles::stopsPartition);
        spanIds.keySet().removeIf(obstacles::stopsPartition);
      }
    }
  }

  boolean isReported() {
    return wanted.isEmpty();
  }

  /**
   * For a window that is reported, and whose result may not have known its end. A reader may have
   * waited for a leader that came back with fewer events, and have found it before the watch did.
   */
  Verdict verdict() {
    if (spanIds.isEmpty()) {
      return Verdict.NO_LOSS;
    }
    MergerReplicas replicas = live.get().replicas();
    long sources = obstacles.wholeSources();
    boolean hasLooked = replicas.hasComparedSince(reportedNs, sources);
    long endMs = windowMs + compiled.job().windowLengthMs();
    return replicas
        .inputGaps(sources)
        .filter(any -> hasLooked)
        .map(gaps -> gaps.isLostOfPublished(windowMs, endMs) ? Verdict.READ_AGAIN : Verdict.NO_LOSS)
        .orElse(
            System.nanoTime() - reportedNs < VERDICT_PATIENCE_NS
                ? Verdict.AWAITED
                : Verdict.READ_AGAIN);
  }

  /** Whether the records that it has given show the window before to be short. */
  boolean followsStragglers() {
    return stragglersBefore > 0;
  }

  /** Why some of the records that it has given are not a recount. */
  Optional<UnrecountableReason> obstacle() {
    return anyTooLarge ? Optional.of(UnrecountableReason.TOO_LARGE) : obstacles.any();
  }

  /**
   * Each shard's records; empty if the partials or the input have gone, so that it must begin
   * again.
   */
  Optional<List<ShardRecount>> records(RecordSpool spool, RecountUrgency urgency) {
    adding =
        new AddingTime(
            context.clock()::nowMs, () -> throttle.waitInsideStepMs(urgency), WorkerThread::rest);
    if (urgency == RecountUrgency.OPEN
        && obstacles.ofEveryQuery().isPresent()
        && !version.byArrival()) {
      stragglersBefore = searchForStragglers();
    }
    List<ShardRecount> all = new ArrayList<>();
    for (int shard = 0; shard < partialsFrom.length; shard++) {
      Optional<ShardRecount> records = records(shard, spool);
      if (records.isEmpty()) {
        return Optional.empty();
      }
      all.add(records.get());
    }
    return Optional.of(all);
  }

  private Optional<ShardRecount> records(int shard, RecordSpool spool) {
    if (obstacles.ofEveryQuery().isPresent()) {
      return Optional.of(unrecountable(shard, obstacles.ofEveryQuery().get(), spool));
    }
    if (shard == 0
        && !reader
            .input(context.history().get(), context.history().get().at(windowMs))
            .id()
            .equals(inputId)) {
      return Optional.empty();
    }
    int room = MergerReplicas.roomIn(context.heapForMerging().recountBytes());
    var assembler =
        new RecountAssembler(compiled, windowMs, shard, room, receiver -> read(shard, receiver));
    Optional<RecountAssembler.Recount> assembled = assembler.assemble();
    if (shard == 0 && assembled.isPresent() && lacksExpiredStragglers()) {
      obstacles.addToAll(UnrecountableReason.INPUT_DELETED);
      stragglersBefore = searchForStragglers();
      return records(shard, spool);
    }
    return assembled
        .map(recount -> records(recount, assembler, spool))
        .filter(any -> !assembler.hasGap());
  }

  /** A partition that was idle reads as empty once its log has expired, whatever came later. */
  private boolean lacksExpiredStragglers() {
    if (!notice.hasStragglers() || obstacles.any().isPresent()) {
      return false;
    }
    Stragglers found = known.stragglers(windowMs, selection.used(partitions));
    return found.included() + notice.lateSchemas() < notice.offsets()
        && searchForStragglers() > found.before();
  }

  private ShardRecount records(
      RecountAssembler.Recount recount, RecountAssembler assembler, RecordSpool spool) {
    long endMs = windowMs + compiled.job().windowLengthMs();
    Stragglers stragglers = known.stragglers(windowMs, selection.used(partitions));
    Result result =
        recount
            .result()
            .withEdges(context.source().edgesOfRecount(windowMs, endMs))
            .withStragglers(
                new Stragglers(stragglers.before(), stragglers.included() + notice.lateSchemas()));
    if (obstacles.any().isEmpty()) {
      tellMergers(result.shard(), recount.largest());
    }
    List<Records> records = new ArrayList<>();
    for (int query = 0; query < result.answers().size(); query++) {
      Result.Answer answer = result.answers().get(query);
      if (answer.query().composition().isEmpty()) {
        records.add(recordsOf(query, result, assembler, spool));
      } else {
        anyTooLarge |= !RecountResultBuilder.isWhole(answer);
      }
    }
    stragglersBefore = stragglers.before();
    Result spared =
        result.withAnswers(
            result.answers().stream()
                .filter(each -> obstacles.of(each.query()).isEmpty())
                .toList());
    PaneResult pane =
        obstacles
            .ofPane()
            .map(why -> PaneResult.ofRecountInPart(spared, why))
            .orElseGet(() -> PaneResult.ofRecount(result));
    return shardRecount(Records.of(records), pane, spool);
  }

  private Records recordsOf(
      int query, Result result, RecountAssembler assembler, RecordSpool spool) {
    Result.Answer answer = result.answers().get(query);
    Optional<UnrecountableReason> obstacle = obstacles.of(answer.query());
    if (obstacle.isPresent()) {
      return spool.add(unrecountable(result.shard(), answer.query(), obstacle.get()));
    }
    var spooled = new SpooledAnswer(compiled.job(), partialsFrom.length, result, spool);
    boolean isWhole =
        RecountResultBuilder.isWhole(answer)
            ? spooled.add(answer)
            : assembler.forEachShare(query, part -> !adding.isUp() && spooled.add(part));
    anyTooLarge |= !isWhole;
    return isWhole
        ? spooled.finish()
        : spool.add(unrecountable(result.shard(), answer.query(), UnrecountableReason.TOO_LARGE));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // If it is lost, bounds learn from the next.
  private void tellMergers(int shard, LargestEventsReport largest) {
    NodeContext current = live.get().context();
    if (!largest.groups().isEmpty() && current.manifest().equals(version)) {
      String topic = current.topics().partials();
      current
          .bulkProducer()
          .send(current.record(topic, shard, TopicNames.largestEventsKey(), largest.toBytes()));
    }
  }

  /** Hands over each of a shard's partials once, and says whether that was all of them. */
  private boolean read(int shard, Consumer<Partial> receiver) {
    Map<Long, Partial> headers = new LinkedHashMap<>();
    reader.read(
        partials(shard),
        partialsFrom[shard],
        reader.end(partials(shard)),
        record -> {
          WorkerThread.rest(throttle.closingMs()); // A flood is added up over many closes.
          adding.awaitTurn();
          Partial.parse(record.value())
              .filter(this::wasReported)
              .filter(each -> headers.putIfAbsent(each.header().id(), each.withoutSums()) == null)
              .ifPresent(receiver);
          return true;
        });
    selection = PartialSelection.of(List.copyOf(headers.values()));
    return selection.isFinished(spanIds.keySet().stream().mapToInt(p -> p))
        && selection.partials().size() == headers.size();
  }

  private boolean wasReported(Partial partial) {
    Long source = partial.header().source();
    return partial.spans().stream().anyMatch(span -> source.equals(spanIds.get(span.partition())));
  }

  private ShardRecount unrecountable(int shard, UnrecountableReason why, RecordSpool spool) {
    List<byte[]> records =
        compiled.job().queries().stream()
            .flatMap(query -> unrecountable(shard, query, why).stream())
            .toList();
    return shardRecount(spool.add(records), PaneResult.unrecountable(windowMs, shard, why), spool);
  }

  private ShardRecount shardRecount(Records ofPlainQueries, PaneResult pane, RecordSpool spool) {
    return new ShardRecount(
        version.isLeadIn(compiled.job(), windowMs) ? Records.of(List.of()) : ofPlainQueries,
        spool.add(
            compiled.job().composes() && !isOnlySearched()
                ? PaneMessage.ofRecount(version.firstWindowMs(), pane).toRecords()
                : List.of()),
        stragglersBefore);
  }

  /** Nothing for a composed query, whose windows the composer speaks for. */
  private List<byte[]> unrecountable(int shard, Query query, UnrecountableReason why) {
    return query.composition().isPresent()
        ? List.of()
        : List.of(
            ResultParts.unrecountable(
                compiled.job(), version.shards(), windowMs, shard, query, why));
  }
}
