package dev.weir.engine.recount;

import dev.weir.core.compose.PaneMessage;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.recount.PartitionRecountOutcome;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.RecountAssembler;
import dev.weir.core.recount.RecountRequest;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.Partial;
import dev.weir.engine.HeapShare;
import dev.weir.engine.JobManifest;
import dev.weir.engine.NodeContext;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.merge.ResultJson;
import dev.weir.engine.recount.RecountPublisher.ShardRecount;
import dev.weir.kafka.TopicNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private final NodeContext context;
  private final Supplier<LivePipelineState> live;
  private final JobManifest version;
  private final CompiledJob compiled;
  private final JobTopicRangeReader reader;
  private final long windowMs;
  private final PublishedOffsetRanges known;
  private final long requestId = ThreadLocalRandom.current().nextLong();
  private final Map<Integer, PartitionWindowOffsets> wanted = new TreeMap<>();

  /** For each reported partition, the id that marks its partials. */
  private final Map<Integer, Long> spanIds = new TreeMap<>();

  /** For each shard, an offset that none of its partials is before. */
  private final long[] partialsFrom;

  /** A reason that prevents the recount of every query and shard. */
  private Optional<UnrecountableReason> obstacle = Optional.empty();

  /** The partials that were last read, without their sums. */
  private PartialSelection selection;

  private boolean anyTooLarge;
  private long stragglersBefore;

  WindowRecountState(
      NodeContext context,
      Supplier<LivePipelineState> live,
      JobTopicRangeReader reader,
      long windowMs) {
    this.context = context;
    this.live = live;
    version = context.history().get().at(windowMs);
    Job job = context.history().get().job(version);
    compiled = RecountResultBuilder.compiled(job, job.queries());
    this.reader = reader;
    this.windowMs = windowMs;
    partialsFrom =
        IntStream.range(0, context.manifest().shards())
            .mapToLong(shard -> reader.end(partials(shard)))
            .toArray();

    known = reader.extents(context.history().get(), windowMs, windowMs + job.windowLengthMs());
    reader.losses(context.topics()).forEach(known::add);
    if (!known.has(windowMs)) {
      obstacle = Optional.of(UnrecountableReason.NO_DECISION);
    } else if (!known.lostWindows().isEmpty()) {
      obstacle = Optional.of(UnrecountableReason.INPUT_LOST);
    } else {
      IntStream.range(0, known.input().partitions())
          .forEach(p -> wanted.put(p, known.of(windowMs, p)));
    }
  }

  private TopicPartition partials(int shard) {
    return new TopicPartition(context.topics().recountPartials(), shard);
  }

  RecountRequest request(boolean isOpen) {
    return new RecountRequest(requestId, windowMs, new TreeMap<>(wanted), isOpen);
  }

  /** The first report of each partition counts. */
  void take(PartitionRecountOutcome report) {
    if (report.requestId() == requestId && wanted.remove(report.partition()) != null) {
      spanIds.put(report.partition(), report.spanId());
      if (report.obstacle().isPresent()) {
        obstacle = report.obstacle();
        wanted.clear();
      }
    }
  }

  boolean isReported() {
    return wanted.isEmpty();
  }

  /** Whether the records that it has given show the window before to be short. */
  boolean followsStragglers() {
    return stragglersBefore > 0;
  }

  /** Why some of the records that it has given are not a recount. */
  Optional<UnrecountableReason> obstacle() {
    return anyTooLarge ? Optional.of(UnrecountableReason.TOO_LARGE) : obstacle;
  }

  /**
   * A shard's records; empty if its partials or the input have gone, so that it must begin again.
   */
  Optional<ShardRecount> records(int shard) {
    if (obstacle.isPresent()) {
      return Optional.of(unrecountable(shard, obstacle.get()));
    }
    if (shard == 0
        && !reader.input(compiled.job(), context.manifest()).id().equals(known.input().id())) {
      return Optional.empty();
    }
    int room = MergerReplicas.roomIn(context.heapFor(HeapShare.RECOUNT));
    return new RecountAssembler(compiled, windowMs, shard, room, receiver -> read(shard, receiver))
        .assemble()
        .map(recount -> records(shard, recount));
  }

  private ShardRecount records(int shard, RecountAssembler.Recount recount) {
    long endMs = windowMs + compiled.job().windowLengthMs();
    Stragglers stragglers = known.stragglers(windowMs, selection.used(spanIds.size()));
    Result result =
        recount
            .result()
            .withCutByTimestamps(context.source().isCutByTimestamps(windowMs, endMs))
            .withStragglers(stragglers);
    tellMergers(shard, recount.largest());
    int shards = context.manifest().shards();
    List<byte[]> records = new ArrayList<>();
    for (Result.Answer answer : result.answers()) {
      boolean isExact = RecountResultBuilder.isExact(answer);
      List<byte[]> its =
          isExact ? ResultJson.recount(compiled.job(), shards, result, answer) : List.of();
      if (isExact
          && its.stream()
              .allMatch(record -> record.length <= RecountResultBuilder.LONGEST_NAME_BYTES)) {
        records.addAll(its);
      } else {
        anyTooLarge = true;
        records.addAll(unrecountable(shard, answer.query(), UnrecountableReason.TOO_LARGE));
      }
    }
    stragglersBefore = stragglers.before();
    return shardRecount(records, PaneResult.ofRecount(result));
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
          Partial.parse(record.value())
              .filter(this::wasReported)
              .filter(each -> headers.putIfAbsent(each.header().id(), each.withoutSums()) == null)
              .ifPresent(receiver);
          return true;
        });
    selection = PartialSelection.of(List.copyOf(headers.values()));
    return selection.isFinished(spanIds.size()) && selection.partials().size() == headers.size();
  }

  private boolean wasReported(Partial partial) {
    Long source = partial.header().source();
    return partial.spans().stream().anyMatch(span -> source.equals(spanIds.get(span.partition())));
  }

  private ShardRecount unrecountable(int shard, UnrecountableReason why) {
    return shardRecount(
        compiled.job().queries().stream()
            .flatMap(query -> unrecountable(shard, query, why).stream())
            .toList(),
        PaneResult.unrecountable(windowMs, shard, why));
  }

  private ShardRecount shardRecount(List<byte[]> ofPlainQueries, PaneResult pane) {
    return new ShardRecount(
        version.isLeadIn(compiled.job(), windowMs) ? List.of() : ofPlainQueries,
        compiled.job().composes()
            ? PaneMessage.ofRecount(version.firstWindowMs(), pane).toRecords()
            : List.of(),
        stragglersBefore);
  }

  /** Nothing for a composed query, whose windows the composer speaks for. */
  private List<byte[]> unrecountable(int shard, Query query, UnrecountableReason why) {
    return query.composition().isPresent()
        ? List.of()
        : List.of(
            ResultJson.unrecountable(
                compiled.job(), context.manifest().shards(), windowMs, shard, query, why));
  }
}
