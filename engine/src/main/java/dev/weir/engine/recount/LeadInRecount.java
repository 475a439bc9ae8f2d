package dev.weir.engine.recount;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.compose.Handover;
import dev.weir.core.compose.LeadIn;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.scan.RangeScan;
import dev.weir.engine.scan.RangeScanner;
import dev.weir.query.decode.Decoders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Reads a run of past panes, mostly from before a version of the job, under that version, on the
 * caller's thread and in spare CPU. The input is held to the decisions of the versions that did
 * read it, whose own panes may have another length.
 */
final class LeadInRecount {

  private static final long PATIENCE_MS = 10_000;
  private static final int BYTES_PER_PARTIAL = 300;

  private final PastInput context;

  private final JobHistory history;
  private final Job job;
  private final Query query;
  private final Handover handover;
  private final CompiledJob compiled;
  private final long fromMs;
  private final long toMs;

  /** Whether its panes go beside published ones, which stragglers may have left short. */
  private final boolean notesStragglers;

  private final Map<Long, Long> stragglers = new HashMap<>();

  /** By pane, and then for each span of offsets, every shard's partial. */
  private final Map<Long, List<List<Partial>>> partials = new HashMap<>();

  /** By pane, where it was found to begin in each partition. */
  private final Map<Long, List<MergeDecision.Used>> starts = new HashMap<>();

  private final long mostBytes;
  private long bytes;
  private boolean lacksSchema;
  private Optional<UnrecountableReason> obstacle = Optional.empty();

  /** A hash of which events one reading has found to be invalid. */
  private long invalidEvents;

  /** When the batch in hand came. */
  private long arrivalMs;

  /** For the panes that start in [fromMs, toMs). */
  LeadInRecount(
      PastInput context,
      Job job,
      String query,
      Handover handover,
      long fromMs,
      long toMs,
      long mostBytes,
      boolean notesStragglers) {
    this.notesStragglers = notesStragglers;
    this.context = context;
    this.job = job;
    this.handover = handover;
    this.query = job.query(query);
    history = context.history().get();
    this.mostBytes = mostBytes;
    this.fromMs = fromMs;
    this.toMs = toMs;
    compiled = RecountResultBuilder.compiled(job, job.live().queries());
  }

  /**
   * False while versions before its own still owe results, its time is in doubt, or a missing
   * schema may yet come.
   */
  boolean run(long versionMs) {
    List<JobManifest> versions = history.between(fromMs, toMs);
    boolean isBeforeJob = toMs <= history.first().firstWindowMs();
    if (!isBeforeJob
        && versions.stream()
            .filter(version -> version.firstWindowMs() < versionMs)
            .anyMatch(history.unfinished()::contains)) {
      return false;
    }
    if (isInDoubt()) {
      return false;
    }
    boolean schemasAreSettled = context.clock().nowMs() >= toMs + Decoder.SCHEMA_WAIT_MS;
    for (JobManifest version : versions) {
      obstacle = obstacle.or(() -> read(version));
    }
    return !lacksSchema || schemasAreSettled;
  }

  private boolean isInDoubt() {
    try (var reader = new JobTopicRangeReader(context.kafka(), context.admin())) {
      return reader.findings(job).isInDoubt(fromMs, toMs);
    }
  }

  /** Whether some of its panes cannot be recounted, so that none is. */
  boolean hasObstacle() {
    return obstacle.isPresent();
  }

  boolean isSmall() {
    return bytes < mostBytes / 4;
  }

  boolean has(long paneMs) {
    return fromMs <= paneMs && paneMs < toMs;
  }

  /** Every shard's result for one of its panes. */
  List<PaneResult> pane(long paneMs) {
    return obstacle
        .map(why -> List.of(PaneResult.unrecountable(paneMs, 0, why)))
        .orElseGet(
            () ->
                IntStream.range(0, job.shards())
                    .mapToObj(shard -> PaneResult.ofRecount(result(paneMs, shard)))
                    .toList());
  }

  /** One shard's result, with the answers to plain queries too. */
  Result result(long paneMs, int shard) {
    List<Partial> own =
        partials.getOrDefault(paneMs, List.of()).stream().map(ofSpan -> ofSpan.get(shard)).toList();
    long stragglersBefore = stragglers.getOrDefault(paneMs, 0L);
    var edges = context.source().edgesOfRecount(paneMs, paneMs + job.windowLengthMs());
    return RecountResultBuilder.result(
            compiled, paneMs, shard, own, MergerReplicas.roomIn(mostBytes))
        .withEdges(edges)
        .withStragglers(new Stragglers(stragglersBefore, 0));
  }

  /** Reads those of a version's own panes that overlap these. */
  private Optional<UnrecountableReason> read(JobManifest version) {
    Job own = history.job(version);
    long lengthMs = own.windowLengthMs();
    long firstMs =
        version.equals(history.at(fromMs)) ? own.windowOf(fromMs) : version.firstWindowMs();
    long endMs = Math.min(history.endMs(version), WindowArithmetic.ceiling(toMs, lengthMs));
    PublishedOffsetRanges known;
    try (var reader = new JobTopicRangeReader(context.kafka(), context.admin())) {
      known = reader.extentsOfPublished(history, firstMs, endMs);
      reader.findings(own).losses().forEach(known::add);
    }
    boolean lacksCuts =
        version.arrival() != null
            && !query.isInEventTime()
            && query.composition().filter(how -> !how.windows().fitsPanesOf(lengthMs)).isPresent();
    if (lacksCuts
        || job.readsMoreThan(own, query)
        || !LongStream.iterate(firstMs, ms -> ms < endMs, ms -> ms + lengthMs)
            .allMatch(ms -> ms < version.firstWindowMs() || known.has(ms))) {
      return Optional.of(UnrecountableReason.NO_DECISION);
    }
    if (!known.lostWindows().isEmpty()) {
      return Optional.of(UnrecountableReason.INPUT_LOST);
    }
    Supplier<RangeScan> scans = () -> RangeScan.ofAllPartitions(known, firstMs, endMs, lengthMs);
    invalidEvents = 0;
    Optional<UnrecountableReason> found = read(scans.get(), compiled, own, this::keep);
    if (notesStragglers && found.isEmpty() && !version.byArrival()) {
      starts.forEach(
          (paneMs, offsets) -> stragglers.put(paneMs, known.stragglers(paneMs, offsets).before()));
    }
    return LeadIn.mayDisagree(own, job, query.name())
        ? found.or(() -> requireAgreement(scans.get(), own))
        : found;
  }

  /** Reads them again under the version that held then, which must find the same events invalid. */
  private Optional<UnrecountableReason> requireAgreement(RangeScan scan, Job own) {
    Optional<UnrecountableReason> unread =
        job.queries().size() > 1 ? findInvalid(scan, job, own) : Optional.empty();
    long found = invalidEvents;
    return unread
        .or(() -> findInvalid(scan, own, own))
        .or(
            () ->
                Optional.of(UnrecountableReason.NO_DECISION).filter(why -> invalidEvents != found));
  }

  /**
   * Notes the events that are invalid for the query in one version, whatever they are to others.
   */
  private Optional<UnrecountableReason> findInvalid(RangeScan scan, Job version, Job held) {
    invalidEvents = 0;
    var alone = RecountResultBuilder.compiled(version, List.of(version.query(query.name())));
    return read(scan, alone, held, (paneMs, unused) -> {});
  }

  private Optional<UnrecountableReason> read(
      RangeScan scan, CompiledJob under, Job held, BiConsumer<Long, List<Partial>> sink) {
    JobManifest first = history.first();
    Decoder decoder = Decoders.of(under.job(), held, timeMs -> handover.settled(arrivalMs, timeMs));
    var scanning =
        new BatchScanner.Setup(under, decoder, first.seed(), job.shards(), this::noteInvalid);
    try (var input = new RangeScanner(context.source(), job, PATIENCE_MS)) {
      input.begin(
          scan,
          range -> {
            int p = range.partition();
            return new LeadInPaneScans(
                scanning,
                p,
                fromMs,
                toMs,
                sink,
                (paneMs, offset) -> noteStart(paneMs, p, offset),
                ms -> arrivalMs = ms);
          });
      while (!input.isDone() && bytes < mostBytes) {
        step(input);
      }
      return input.isDone()
          ? scan.obstacle().map(RangeScan.Obstacle::reason)
          : Optional.of(UnrecountableReason.TOO_LARGE);
    }
  }

  private void noteStart(long paneMs, int partition, long offset) {
    var extent = new PartitionWindowOffsets(offset, offset, false);
    starts
        .computeIfAbsent(paneMs, ms -> new ArrayList<>())
        .add(new MergeDecision.Used(partition, false, extent, false));
  }

  private void noteInvalid(int partition, long offset, String why) {
    lacksSchema |= why.startsWith(Decoder.NO_SCHEMA);
    invalidEvents += Hashing.komihash5_0().hashLongLongToLong(partition, offset);
  }

  private void step(RangeScanner input) {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptException("The node is stopping");
    }
    context.pace().accept(input::step);
  }

  private void keep(long paneMs, List<Partial> ofSpan) {
    partials.computeIfAbsent(paneMs, ms -> new ArrayList<>()).add(ofSpan);
    ofSpan.forEach(partial -> bytes += BYTES_PER_PARTIAL + partial.bytes());
  }
}
