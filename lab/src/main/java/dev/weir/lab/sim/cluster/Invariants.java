package dev.weir.lab.sim.cluster;

import dev.weir.core.merge.Answering;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Tiling;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.core.sample.Trail;
import dev.weir.lab.sim.model.EventBlock;
import dev.weir.lab.sim.model.Jobs;
import dev.weir.lab.sim.model.PackedDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The design's invariants, checked against the log at the moment that a result is committed. */
final class Invariants {

  private final Cluster cluster;
  private final Map<Long, Span> spans = new HashMap<>();

  /** The events of each span that read none. */
  private final Map<Long, Long> whollySkipped = new HashMap<>();

  private final Map<Long, byte[]> trails = new HashMap<>();
  private final Map<List<Long>, Long> reportedTo = new HashMap<>();
  private final Set<List<Long>> published = new HashSet<>();

  Invariants(Cluster cluster) {
    this.cluster = cluster;
  }

  void saved(Trail trail, Partial partial) {
    Span span = trail.span();
    if (!partial.readAny()) {
      whollySkipped.put(span.id(), partial.counts().events());
    }
    if (spans.put(span.id(), span) != null) {
      cluster.mark(Mark.PARTIAL_REPEATED);
      return;
    }
    if (cluster.blueprint().keepsLog()) {
      trails.put(span.id(), trail.toBytes());
    }
    List<Long> where = List.of(span.windowMs(), (long) span.partition());
    if (span.from() < reportedTo.getOrDefault(where, 0L)) {
      cluster.mark(Mark.PARTIALS_OVERLAPPED);
    }
    reportedTo.merge(where, span.to(), Math::max);
  }

  void published(Result result, Decision decision) {
    require(
        published.add(List.of(result.windowMs(), (long) result.shard())),
        "a shard of a window has one result");
    int width = cluster.blueprint().producers().traffic().load().partitions();
    require(
        decision.used().stream()
            .map(Decision.Used::partition)
            .sorted()
            .toList()
            .equals(IntStream.range(0, width).boxed().toList()),
        "a result accounts for each partition once");
    long unreported = 0;
    for (Decision.Used used : decision.used()) {
      unreported += checkTiling(result.windowMs(), used);
      if (used.spans().stream().allMatch(whollySkipped::containsKey)) {
        unreported += used.spans().stream().mapToLong(whollySkipped::get).sum();
      }
    }
    require(
        result.eventsMissing().orElse(unreported) == unreported,
        "every offset is read, shed or counted as missing");
    require(allowsForMissing(result), "missing input widens a sum by its worst case");
    if (cluster.blueprint().keepsLog()) {
      require(replay(decision).equals(result), "the recorded decisions reproduce the result");
      cluster.mark(Mark.RESULT_REPLAYED);
    }
  }

  /** The first measure of every simulated query is a sum of costs. */
  private boolean allowsForMissing(Result result) {
    double missing =
        result.eventsMissing().stream().asDoubleStream().findAny().orElse(Double.POSITIVE_INFINITY);
    double worstCase = missing * cluster.layout().cap(1);
    return missing == 0
        || result.answers().stream()
            .flatMap(answer -> answer.rows().stream())
            .map(row -> row.measures().get(0))
            .allMatch(sum -> sum.high() >= sum.low() + worstCase);
  }

  void held(long mergerBytes) {
    require(mergerBytes <= 2 * Replica.MOST_BYTES, "a merger's memory is bounded");
  }

  /** Gives the window's offsets that are in none of the spans. */
  private long checkTiling(long windowMs, Decision.Used used) {
    Partition log = cluster.partition(used.partition());
    long endMs = windowMs + Jobs.WINDOW_MS;
    long first = log.firstOffsetOf(windowMs);
    long end = log.firstOffsetOf(endMs);
    long reached = 0;
    long unreported = end - first;
    for (long id : used.spans()) {
      Span span = spans.get(id);
      require(span.from() >= reached, "no offset is counted twice");
      reached = span.to();
      unreported -= span.to() - span.from();
      if (!span.lossy()) {
        require(span.from() >= first && span.to() <= end, "an offset is in its own window");
      }
      if (!used.lossy()) {
        require(
            !span.closes()
                || (span.to() == end && (end < log.end() || log.leader().clockMs() >= endMs)),
            "a window closes on proof");
      }
    }
    return unreported;
  }

  private Result replay(Decision recorded) {
    Decision decision = Decision.parse(recorded.toBytes()).orElseThrow();
    List<Tiling> tilings = new ArrayList<>();
    for (Decision.Used used : decision.used()) {
      List<Partial> chain =
          used.spans().stream().map(id -> rescan(id).get(decision.shard())).toList();
      tilings.add(Tiling.chosen(chain, used.lossy()));
    }
    WindowSums sums = new WindowSums(cluster.layout(), tilings, decision.room());
    return Answering.result(
        cluster.layout(), decision.windowMs(), decision.shard(), sums, decision.doubts());
  }

  private List<Partial> rescan(long spanId) {
    Trail trail = Trail.parse(trails.get(spanId)).orElseThrow();
    int partition = trail.span().partition();
    Scanner scanner =
        new Scanner(cluster.scanning(new PackedDecoder(cluster.blueprint().job())), partition);
    scanner.begin(trail);
    for (EventBlock block :
        cluster.partition(partition).between(trail.readFrom(), trail.span().to())) {
      trail.replay(block, scanner);
    }
    return scanner.finish(trail.span()).partials();
  }

  private static void require(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException("Broken invariant: " + invariant);
    }
  }
}
