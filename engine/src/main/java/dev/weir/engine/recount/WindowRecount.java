package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Cover;
import dev.weir.core.merge.Extent;
import dev.weir.core.merge.LargestEvents;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.recount.ExactJob;
import dev.weir.core.recount.KnownExtents;
import dev.weir.core.recount.Obstacle;
import dev.weir.core.recount.Report;
import dev.weir.core.recount.Request;
import dev.weir.core.sample.Partial;
import dev.weir.engine.Context;
import dev.weir.engine.kafka.Topics;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.merge.ResultJson;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The coordinator's state for one window in hand: what is wanted, and what has been reported. */
final class WindowRecount {

  private final Context context;
  private final Layout layout;
  private final TopicReader reader;
  private final long windowMs;
  private final String inputId;
  private final long requestId = ThreadLocalRandom.current().nextLong();
  private final Map<Integer, Extent> wanted = new TreeMap<>();

  /** For each reported partition, the id that marks its partials. */
  private final Map<Integer, Long> spanIds = new TreeMap<>();

  /** For each shard, an offset that none of its partials is before. */
  private final long[] partialsFrom;

  /** One that stops every query and shard. */
  private Optional<Obstacle> obstacle = Optional.empty();

  private boolean anyTooLarge;

  WindowRecount(Context context, Layout layout, TopicReader reader, long windowMs) {
    this.context = context;
    this.layout = layout;
    this.reader = reader;
    this.windowMs = windowMs;
    partialsFrom =
        IntStream.range(0, context.charter().shards())
            .mapToLong(shard -> reader.end(partials(shard)))
            .toArray();
    Job job = layout.job();
    KnownExtents known =
        reader.extents(job, context.charter(), windowMs, windowMs + job.windowMs());
    inputId = known.input().id();
    if (!known.has(windowMs)) {
      obstacle = Optional.of(Obstacle.NO_DECISION);
    } else if (!known.lostWindows().isEmpty()) {
      obstacle = Optional.of(Obstacle.INPUT_LOST);
    } else {
      IntStream.range(0, known.input().partitions())
          .forEach(p -> wanted.put(p, known.of(windowMs, p)));
    }
  }

  private TopicPartition partials(int shard) {
    return new TopicPartition(context.topics().recountPartials(), shard);
  }

  Request request() {
    return new Request(requestId, windowMs, new TreeMap<>(wanted));
  }

  /** The first report of each partition counts. */
  void take(Report report) {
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

  /** Why some of the records that it has given are not a recount. */
  Optional<Obstacle> obstacle() {
    return anyTooLarge ? Optional.of(Obstacle.TOO_LARGE) : obstacle;
  }

  /**
   * A shard's records; empty if its partials or the input have gone, so that it must begin again.
   */
  Optional<List<byte[]>> records(int shard) {
    if (obstacle.isPresent()) {
      return Optional.of(unrecountable(shard, obstacle.get()));
    }
    if (shard == 0 && !reader.input(layout.job(), context.charter()).id().equals(inputId)) {
      return Optional.empty();
    }
    Map<Long, Partial> byId = new LinkedHashMap<>();
    if (!load(shard, byId)) {
      anyTooLarge = true;
      return Optional.of(unrecountable(shard, Obstacle.TOO_LARGE));
    }
    Cover cover = Cover.of(List.copyOf(byId.values()));
    if (!cover.isFinished(spanIds.size())) {
      return Optional.empty();
    }
    int room = MergerReplicas.roomIn(Runtime.getRuntime().maxMemory() / 6);
    WindowSums sums = ExactJob.sums(layout, cover.partials(), room);
    Result result = ExactJob.result(layout, windowMs, shard, sums);
    tellMergers(shard, LargestEvents.of(layout, sums));
    int shards = context.charter().shards();
    List<byte[]> records = new ArrayList<>();
    for (Result.Answer answer : result.answers()) {
      if (ExactJob.isExact(answer)) {
        records.addAll(ResultJson.recount(layout.job(), shards, result, answer));
      } else {
        anyTooLarge = true;
        records.add(unrecountable(shard, answer.query(), Obstacle.TOO_LARGE));
      }
    }
    return Optional.of(records);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // If it is lost, bounds learn from the next.
  private void tellMergers(int shard, LargestEvents largest) {
    if (!largest.groups().isEmpty()) {
      String topic = context.topics().partials();
      context
          .bulkProducer()
          .send(new ProducerRecord<>(topic, shard, Topics.largestEventsKey(), largest.toBytes()));
    }
  }

  /** Reads a shard's partials, unless they would take too much of the heap. */
  private boolean load(int shard, Map<Long, Partial> byId) {
    long[] bytesLeft = {Runtime.getRuntime().maxMemory() / 12};
    reader.read(
        partials(shard),
        partialsFrom[shard],
        reader.end(partials(shard)),
        record -> {
          Optional<Partial> partial = Partial.parse(record.value()).filter(this::wasReported);
          if (partial.isPresent()) {
            byId.put(partial.get().header().id(), partial.get());
            bytesLeft[0] -= partial.get().bytes();
          }
          return bytesLeft[0] > 0;
        });
    return bytesLeft[0] > 0;
  }

  private boolean wasReported(Partial partial) {
    Long source = partial.header().source();
    return partial.spans().stream().anyMatch(span -> source.equals(spanIds.get(span.partition())));
  }

  private List<byte[]> unrecountable(int shard, Obstacle why) {
    return layout.job().queries().stream().map(query -> unrecountable(shard, query, why)).toList();
  }

  private byte[] unrecountable(int shard, Query query, Obstacle why) {
    return ResultJson.unrecountable(
        layout.job(), context.charter().shards(), windowMs, shard, query, why);
  }
}
