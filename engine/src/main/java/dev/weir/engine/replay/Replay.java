package dev.weir.engine.replay;

import dev.weir.core.job.Layout;
import dev.weir.core.merge.Answering;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Trail;
import dev.weir.engine.Charter;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.engine.log.BatchFetcher;
import dev.weir.engine.merge.ResultJson;
import dev.weir.query.Decoders;
import dev.weir.query.JobFile;
import java.nio.BufferUnderflowException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;

/**
 * Makes past results again from the input log, the charter and the decisions topic. It runs the
 * readers' and mergers' own code, with each recorded choice in place of the one that timing made.
 */
public final class Replay implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Trails are loaded for so many windows at a time. */
  private static final int WINDOWS_AT_ONCE = 30;

  /** Hears of each window, oldest first. */
  public interface Listener {
    /** Gets the records of a shard's result, as they were published. */
    void replayed(long windowMs, int shard, List<byte[]> records);

    void impossible(long windowMs, String why);
  }

  private final KafkaSettings kafka;
  private final Charter charter;
  private final Layout layout;
  private final Map<Integer, Ledger> ledgers;
  private final DecisionLog decisions;
  private final Queue<BatchFetcher> idleFetchers = new ConcurrentLinkedQueue<>();

  public Replay(KafkaSettings kafka, Charter charter) {
    this.kafka = kafka;
    this.charter = charter;
    layout = new Layout(JobFile.parse(charter.jobFile()));
    Topics topics = new Topics(layout.job().namespace());
    ledgers = Ledgers.latest(kafka, topics); // First, so that all it lists has a decision by now.
    decisions = new DecisionLog(kafka, topics);
  }

  /** Replays the published windows that start in [fromMs, toMs). */
  public void run(long fromMs, long toMs, Listener listener) {
    NavigableMap<Long, List<Decision>> left = decisions.results(fromMs, toMs);
    reportExpired(fromMs, toMs, left, listener);
    while (!left.isEmpty()) {
      List<List<Decision>> windows = left.values().stream().limit(WINDOWS_AT_ONCE).toList();
      windows.forEach(shards -> left.remove(shards.get(0).windowMs()));
      Map<Long, Trail> trails = decisions.trails(windows.stream().flatMap(List::stream).toList());
      windows.forEach(shards -> replay(shards, trails, listener));
    }
  }

  /** Tells once of all the results that the ledger lists and that have no decision. */
  private void reportExpired(
      long fromMs, long toMs, Map<Long, List<Decision>> found, Listener listener) {
    long lengthMs = layout.job().windowMs();
    long firstMs = layout.job().windowOf(Math.max(fromMs, charter.firstWindowMs()) + lengthMs - 1);
    long endMs =
        ledgers.values().stream()
            .mapToLong(each -> each.published().lastEntry().getValue())
            .max()
            .orElse(0);
    LongSummaryStatistics expired = new LongSummaryStatistics();
    for (long windowMs = firstMs; windowMs < Math.min(toMs, endMs); windowMs += lengthMs) {
      long start = windowMs;
      long published = ledgers.values().stream().filter(ledger -> ledger.has(start)).count();
      if (found.getOrDefault(windowMs, List.of()).size() < published) {
        expired.accept(windowMs);
      }
    }
    if (expired.getCount() > 0) {
      listener.impossible(
          expired.getMin(),
          "the decisions of %d windows, from this one to %s, have been deleted"
              .formatted(expired.getCount(), Instant.ofEpochMilli(expired.getMax())));
    }
  }

  private void replay(List<Decision> shards, Map<Long, Trail> trails, Listener listener) {
    long windowMs = shards.get(0).windowMs();
    if (shards.stream().anyMatch(decision -> decision.method() != Decision.METHOD)) {
      listener.impossible(windowMs, "its bounds were computed by another version of Weir");
      return;
    }
    List<Long> ids = DecisionLog.partialsOf(shards);
    if (!ids.stream().allMatch(trails::containsKey)) {
      listener.impossible(windowMs, "some of its readers' decisions have been deleted");
      return;
    }
    Map<Long, Optional<List<Partial>>> partials =
        ids.parallelStream().collect(Collectors.toMap(id -> id, id -> rescan(trails.get(id))));
    if (partials.containsValue(Optional.empty())) {
      listener.impossible(
          windowMs, "its input has been deleted or has changed, as when a topic is created again");
      return;
    }
    for (Decision decision : shards) {
      List<Partial> added =
          decision.partials().stream()
              .map(id -> partials.get(id).orElseThrow().get(decision.shard()))
              .toList();
      var sums = new WindowSums(layout, added, decision.used(), decision.past(), decision.room());
      Result result = Answering.result(layout, windowMs, decision.shard(), sums, decision.doubts());
      listener.replayed(
          windowMs,
          decision.shard(),
          ResultJson.records(layout.job(), charter.shards(), result, decision.late()));
    }
  }

  /** Empty if the log no longer holds the offsets, or holds other events at them. */
  private Optional<List<Partial>> rescan(Trail trail) {
    Scanner.Setup setup =
        new Scanner.Setup(
            layout, Decoders.of(layout.job()), charter.seed(), charter.shards(), (p, o, r) -> {});
    BatchFetcher fetcher =
        Optional.ofNullable(idleFetchers.poll())
            .orElseGet(() -> new BatchFetcher(kafka, layout.job().topic()));
    Scanner.Output output;
    try {
      output =
          trail.replay(
              new Scanner(setup),
              (partition, from, to, each) ->
                  fetcher.read(partition, from, to, PATIENCE, each::accept));
    } catch (OffsetOutOfRangeException | BufferUnderflowException e) {
      return Optional.empty(); // The second: there are more strata than the trail knows of.
    } finally {
      idleFetchers.add(fetcher);
    }
    return Arrays.equals(output.trail().toBytes(), trail.toBytes())
        ? Optional.of(output.partials())
        : Optional.empty();
  }

  @Override
  public void close() {
    idleFetchers.forEach(BatchFetcher::close);
    decisions.close();
  }
}
