package dev.weir.lab.sim.cluster;

import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.lab.sim.model.PackedDecoder;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The design's invariants, checked against the log at the moment that a result is committed. */
final class Invariants {

  private final SimulatedCluster cluster;
  private final Map<Long, Partial.Header> headers = new HashMap<>();
  private final Map<Long, byte[]> samplingRecords = new HashMap<>();
  private final Map<List<Long>, Long> reportedTo = new HashMap<>();
  private final Set<List<Long>> partials = new HashSet<>();
  private final Set<List<Long>> published = new HashSet<>();

  Invariants(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void saved(SamplingRecord samplingRecord) {
    Partial.Header header = samplingRecord.header();
    if (headers.put(header.id(), header) != null) {
      return;
    }
    if (cluster.blueprint().keepsLog()) {
      samplingRecords.put(header.id(), samplingRecord.toBytes());
    }
    for (OffsetSpan span : header.spans()) {
      List<Long> where = List.of(header.windowMs(), (long) span.partition());
      if (span.from() < reportedTo.getOrDefault(where, 0L)) {
        cluster.mark(ExercisedEdgeCase.PARTIALS_OVERLAPPED);
      }
      reportedTo.merge(where, span.to(), Math::max);
    }
  }

  void saved(int shard, Partial partial) {
    if (!partials.add(List.of(partial.header().id(), (long) shard))) {
      cluster.mark(ExercisedEdgeCase.PARTIAL_REPEATED);
    }
  }

  void published(Result result, MergeDecision decision) {
    require(
        published.add(List.of(result.windowMs(), (long) result.shard())),
        "a shard of a window has one result");
    int width = cluster.blueprint().producers().traffic().load().partitions();
    require(
        decision.used().stream()
            .map(MergeDecision.Used::partition)
            .sorted()
            .toList()
            .equals(IntStream.range(0, width).boxed().toList()),
        "a result accounts for each partition once");
    Map<Integer, List<OffsetSpan>> spans =
        decision.partials().stream()
            .flatMap(id -> headers.get(id).spans().stream())
            .sorted(Comparator.comparingLong(OffsetSpan::from).thenComparingLong(OffsetSpan::to))
            .collect(Collectors.groupingBy(OffsetSpan::partition));
    long unreported = 0;
    long safe = 0;
    for (MergeDecision.Used used : decision.used()) {
      long its = checkSpans(result, used, spans.getOrDefault(used.partition(), List.of()));
      unreported += its + Math.max(0, used.mayReach() - used.extent().to());
      safe += used.lossy() ? 0 : its;
    }
    require(
        result.eventsMissing().orElse(unreported) == unreported,
        "every offset is read, shed or counted as missing");
    require(result.eventsUnread() <= safe, "lost input does not count as unread");
    require(allowsForMissing(result), "missing input widens a sum by its worst case");
    require(flagsMissing(result), "missing input is flagged");
    if (cluster.blueprint().keepsLog()) {
      require(replay(decision).equals(result), "the recorded decisions reproduce the result");
      cluster.mark(ExercisedEdgeCase.RESULT_REPLAYED);
    }
  }

  /** The first measure of every plain query that is simulated is a sum of costs. */
  private boolean allowsForMissing(Result result) {
    double missing =
        result.eventsMissing().stream().asDoubleStream().findAny().orElse(Double.POSITIVE_INFINITY);
    double worstCase = missing * cluster.compiled().cap(1);
    return worstCase == 0
        || result.answers().stream()
            .filter(answer -> answer.query().composition().isEmpty())
            .flatMap(answer -> answer.rows().stream())
            .map(row -> row.measures().get(0))
            .allMatch(sum -> sum.high() >= sum.low() + worstCase);
  }

  private static boolean flagsMissing(Result result) {
    return result.eventsMissing().orElse(1) == 0
        || result.answers().stream()
            .flatMap(answer -> answer.rows().stream())
            .allMatch(row -> row.reasons().contains(Result.Reason.MISSING_INPUT));
  }

  void held(long mergerBytes) {
    require(mergerBytes <= 2 * SimulatedMergerReplica.MOST_BYTES, "a merger's memory is bounded");
  }

  /** Gives the window's offsets that are in none of a partition's spans, which are in order. */
  private long checkSpans(Result result, MergeDecision.Used used, List<OffsetSpan> spans) {
    long windowMs = result.windowMs();
    SimulatedPartition log = cluster.partition(used.partition());
    long endMs = windowMs + SimulatedJobs.WINDOW_MS;
    long first = log.firstOffsetOf(windowMs);
    long end = log.firstOffsetOf(endMs);
    boolean hasEnded = end < log.end() || log.leader().clockMs() >= endMs;
    long reached = 0;
    long unreported = end - first;
    for (OffsetSpan span : spans) {
      require(span.from() >= reached || span.length() == 0, "no offset is counted twice");
      reached = Math.max(reached, span.to());
      unreported -= span.length();
      // A reader that finds the whole window deleted reports no offsets, at the log's new start.
      // The merger must then take the window for lost, or leave it uncounted and so open.
      boolean foundNothing =
          (used.lossy() || used.extent().equals(PartitionWindowOffsets.UNKNOWN))
              && span.length() == 0
              && span.doubt() == OffsetSpan.Doubt.FOLLOWS_DELETED;
      if (foundNothing && !used.lossy()) {
        require(span.from() <= log.start(), "only input that is deleted is said to be");
        require(result.eventsMissing().isEmpty(), "a window that may have been deleted is open");
      }
      if (!span.lossy() && !foundNothing) {
        require(span.from() >= first && span.to() <= end, "an offset is in its own window");
      }
      if (!used.lossy() && !foundNothing) {
        require(!span.closes() || (span.to() == end && hasEnded), "a window closes on proof");
      }
    }
    PartitionWindowOffsets extent = used.extent();
    if (!used.lossy()) {
      boolean isCounted = extent.closed() || used.mayReach() > 0;
      require(!isCounted || (extent.to() == end && hasEnded), "a window is counted on proof");
      require(used.mayReach() <= log.end(), "no room is left for offsets that the log lacks");
    }
    return unreported;
  }

  private Result replay(MergeDecision recorded) {
    MergeDecision decision = MergeDecision.parse(recorded.toBytes()).orElseThrow();
    List<Partial> again =
        decision.partials().stream().map(id -> rescan(id).get(decision.shard())).toList();
    WindowSums sums =
        new WindowSums(
            cluster.compiled(), again, decision.used(), decision.past(), decision.room());
    return ResultBuilder.result(
        cluster.compiled(), decision.windowMs(), decision.shard(), sums, decision.priorEvidence());
  }

  private List<Partial> rescan(long id) {
    BatchScanner scanner =
        new BatchScanner(cluster.scanning(new PackedDecoder(cluster.blueprint().job())));
    SamplingRecord.Log log =
        (partition, from, to, each) -> cluster.partition(partition).between(from, to).forEach(each);
    return SamplingRecord.parse(samplingRecords.get(id))
        .orElseThrow()
        .replay(scanner, log)
        .partials();
  }

  static void require(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException("Broken invariant: " + invariant);
    }
  }
}
