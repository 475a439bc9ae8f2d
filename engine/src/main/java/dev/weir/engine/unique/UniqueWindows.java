package dev.weir.engine.unique;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.ExactPartitionScan;
import dev.weir.core.recount.NodeRecountQueue;
import dev.weir.core.recount.RecountAssembler;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.engine.recount.RecordSpool;
import dev.weir.engine.recount.RecordSpool.Records;
import dev.weir.engine.recount.SpooledAnswer;
import dev.weir.engine.scan.RangeScan;
import dev.weir.engine.table.OutgrownTableException;
import dev.weir.query.decode.Decoders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The results of some of one version's queries of low priority, for a node or a replay. It adds up
 * the input as a recount does, with any copies hidden. One thread owns an instance.
 */
public final class UniqueWindows implements AutoCloseable {
  /** A window's records, as blocks of rows and then its {@code window} record. */
  public record Answer(
      Query query,
      UniqueDecision.Outcome outcome,
      Records records,
      int rows,
      Stragglers stragglers) {
    boolean isStoppedBy(UnrecountableReason why) {
      return outcome.obstacle().equals(Optional.of(why));
    }
  }

  /** What one window has in one partition. */
  private static final class Part {
    final List<Records> partials = new ArrayList<>();
    long from;
    long to;
  }

  private final UniqueInput input;
  private final Job job;
  private final List<Query> queries;
  private final CompiledJob compiled;
  private final List<Adder> adders;

  // Of the windows that it has added up; the first two are null if there are none.
  private Duplicates copies;
  private RecordSpool spool;
  private Optional<UnrecountableReason> obstacle = Optional.empty();

  /** By window and partition. The adders' threads lock it. */
  private final Map<Long, NavigableMap<Integer, Part>> parts = new HashMap<>();

  /** All the queries' sums of the window that was last asked for, or null. */
  private Result assembled;

  /**
   * One for each of some of a version's queries of low priority, in order. Those of a lane that
   * keep every event have the same one, so that the input is decoded once for them all.
   */
  public static List<UniqueWindows> of(
      UniqueInput input, JobManifest version, List<Query> queries) {
    Job job = input.setup.history().get().job(version);
    Map<List<Query>, UniqueWindows> shared = new HashMap<>();
    Map<Lane, List<Query>> lanes = Lane.allOf(job);
    return queries.stream()
        .map(query -> readTogether(query, lanes.get(Lane.of(job, query))))
        .map(some -> shared.computeIfAbsent(some, any -> new UniqueWindows(input, version, some)))
        .toList();
  }

  private static List<Query> readTogether(Query query, List<Query> ofLane) {
    return query.unique().isPresent()
        ? List.of(query)
        : ofLane.stream().filter(each -> each.unique().isEmpty()).toList();
  }

  private UniqueWindows(UniqueInput input, JobManifest version, List<Query> queries) {
    this.input = input;
    this.queries = queries;
    job = input.setup.history().get().job(version);
    compiled = RecountResultBuilder.compiled(job.withOnly(queries), queries);
    adders = Stream.generate(() -> new Adder(version)).limit(input.threads.count()).toList();
  }

  /**
   * Reads a window's input, unless it has.
   *
   * @param mostToMs it may read the windows before this time too, which must have results
   * @return whether it had to read
   */
  public boolean read(long windowMs, long mostToMs) {
    if (copies != null && copies.has(windowMs)) {
      return false;
    }
    try {
      addUp(windowMs, mostToMs);
    } catch (UnknownTopicOrPartitionException | TimeoutException e) {
      long sources = UniqueInput.sourcesOf(job, queries.get(0));
      if (new JobTopicRangeReader(input.setup.kafka(), input.setup.admin(), sources)
          .hasTopicsOf(job)) {
        throw e;
      }
      input.forgetIds(); // Or else each window that it knows of would wait for the topic in turn.
      obstacle = Optional.of(UnrecountableReason.INPUT_LOST);
    } catch (OutgrownTableException e) {
      obstacle = Optional.of(UnrecountableReason.TOO_LARGE);
    }
    return true;
  }

  /** Whether the window that it has last read needs a table that does not fit this node. */
  boolean lacksHeap() {
    return obstacle.equals(Optional.of(UnrecountableReason.TOO_LARGE));
  }

  /** Whether the window that it has last read could be read whole. */
  boolean hasSums() {
    return obstacle.isEmpty();
  }

  private void addUp(long windowMs, long mostToMs) {
    close();
    Duplicates found = input.duplicates(job, queries.get(0), windowMs, mostToMs);
    spool = new RecordSpool(input.sumsBytes / 8);
    obstacle = found.obstacle();
    if (obstacle.isEmpty()) {
      RangeScan scan = found.newScan();
      adders.forEach(adder -> adder.found = found);
      try {
        input.threads.run(scan, job, adders);
        obstacle =
            found.isOfReplacedInput()
                ? Optional.of(UnrecountableReason.INPUT_LOST)
                : scan.obstacle().map(RangeScan.Obstacle::reason);
      } catch (Duplicates.InputChanged e) {
        input.forgetIds();
        throw e;
      }
    }
    if (obstacle.isPresent() && found.toMs() - found.fromMs() > job.windowLengthMs()) {
      input.forgetIds(); // Some of those windows may be whole.
      addUp(windowMs, windowMs + job.windowLengthMs());
      return;
    }
    copies = found;
  }

  /** One of its queries' results for a window that it has read. */
  public Answer answer(Query query, long windowMs, boolean late, RecordSpool into) {
    return answer(query, windowMs, late, 0, into);
  }

  private Answer answer(
      Query query, long windowMs, boolean late, long stragglers, RecordSpool into) {
    if (obstacle.isPresent()) {
      return givenUp(query, windowMs, late, obstacle.get());
    }
    NavigableMap<Integer, Part> its = parts.getOrDefault(windowMs, new TreeMap<>());
    int room = MergerReplicas.roomIn(input.sumsBytes / 2);
    var assembler = new RecountAssembler(compiled, windowMs, 0, room, each -> give(its, each));
    if (assembled == null || assembled.windowMs() != windowMs) {
      assembled = null; // Two would not fit.
      assembled = finished(assembler.assemble().orElseThrow().result(), its);
    }
    Result result =
        assembled.withStragglers(assembled.stragglers().max(new Stragglers(0, stragglers)));
    int index = queries.stream().map(Query::name).toList().indexOf(query.name());
    long dropped = copies.countIn(windowMs);
    var spooled =
        new SpooledAnswer(compiled.job(), 1, result, into)
            .ofUnique(late, dropped)
            .inPartsOf(RowPacer.FIRST_ROWS);
    Result.Answer whole = result.answers().get(index);
    boolean fits =
        RecountResultBuilder.isWhole(whole)
            ? spooled.add(whole)
            : assembler.forEachShare(index, spooled::add);
    if (!fits) {
      return givenUp(query, windowMs, late, UnrecountableReason.TOO_LARGE);
    }
    var outcome =
        new UniqueDecision.Outcome(
            late,
            Optional.empty(),
            copies.isComplete(windowMs),
            result.events(),
            dropped,
            copies.inDoubtIn(windowMs));
    return new Answer(query, outcome, spooled.finish(), spooled.rows(), result.stragglers());
  }

  /**
   * The same for the recounts or the corrections, which have no estimates.
   *
   * @param stragglers those of all sources that were known before it read the window. It has all of
   *     them that concern it, so it counts them as included.
   */
  Answer secondAnswer(Query query, long windowMs, long stragglers, RecordSpool into) {
    return obstacle.isEmpty() && !copies.isComplete(windowMs)
        ? givenUp(query, windowMs, false, UnrecountableReason.INPUT_DELETED)
        : answer(query, windowMs, false, stragglers, into);
  }

  private boolean give(NavigableMap<Integer, Part> its, Consumer<Partial> receiver) {
    its.values().stream()
        .flatMap(part -> part.partials.stream())
        .forEach(
            each ->
                each.forEach(
                    bytes ->
                        input.inTurn(() -> receiver.accept(Partial.parse(bytes).orElseThrow()))));
    return true;
  }

  private Result finished(Result added, NavigableMap<Integer, Part> its) {
    long windowMs = added.windowMs();
    List<MergeDecision.Used> used = new ArrayList<>();
    its.forEach(
        (partition, part) ->
            used.add(
                new MergeDecision.Used(
                    partition,
                    false,
                    new PartitionWindowOffsets(part.from, part.to, true),
                    false)));
    InvalidEvents invalid = added.invalid().without(copies.countIn(windowMs), 0);
    if (invalid.tombstones() < 0) {
      throw new KafkaException("Some copies were not dropped from the window at " + windowMs);
    }
    WindowEdges edges =
        input.setup.source().edgesOfRecount(windowMs, windowMs + job.windowLengthMs());
    if (queries.get(0).unique().isPresent()) {
      edges =
          edges.seenBy(job.sourcesOf(queries.get(0))).droppingCopies(copies.inDoubtIn(windowMs));
    }
    Result result =
        added
            .withInvalid(invalid)
            .withEdges(edges)
            .withStragglers(copies.known().stragglers(windowMs, used));
    return copies.isComplete(windowMs) ? result : result.withUncountedLoss();
  }

  /** The result of a window that cannot be computed. It reads nothing. */
  public Answer givenUp(Query query, long windowMs, boolean late, UnrecountableReason why) {
    byte[] window = ResultParts.unrecountable(compiled.job(), 1, windowMs, 0, query, why, late);
    return new Answer(
        query,
        new UniqueDecision.Outcome(late, Optional.of(why), false, 0, 0, 0),
        List.of(window)::forEach,
        0,
        Stragglers.NONE);
  }

  @Override
  public void close() {
    copies = null;
    assembled = null;
    parts.clear();
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }

  /** One thread's share of the partitions. */
  private final class Adder implements RangeScan.Sink, CompletenessCheckedRead.Receiver {
    private final BatchScanner.Setup scanning;
    private Duplicates found;
    private int partition;
    private UnaryOperator<EventBatch> hiding;

    // Of the window in hand. The scan is null until that has a batch.
    private long windowMs;

    /** Null until the range's first offset is known. */
    private Part part;

    private ExactPartitionScan scan;
    private Optional<ExactPartitionScan> lastScan = Optional.empty();

    Adder(JobManifest version) {
      Decoder decoder = Decoders.of(compiled.job());
      BatchScanner.Rejects rejects = input.setup.rejects().apply(job, decoder);
      scanning = new BatchScanner.Setup(compiled, decoder, version.seed(), 1, rejects);
    }

    @Override
    public CompletenessCheckedRead.Receiver receiverOf(CompletenessCheckedRead.Range range) {
      partition = range.partition();
      hiding = found.hidingIn(partition);
      scan = null;
      windowMs = range.fromMs();
      part = null;
      return this;
    }

    private void begin(long nextMs, long offset) {
      windowMs = nextMs;
      part = new Part();
      part.from = part.to = offset;
    }

    @Override
    public void take(long itsWindowMs, EventBatch batch) {
      if (part == null) {
        begin(windowMs, batch.baseOffset());
      }
      finishBefore(itsWindowMs);
      if (scan == null) {
        var task =
            new NodeRecountQueue.Task(0, windowMs, partition, PartitionWindowOffsets.UNKNOWN);
        long heapBytes = input.sumsBytes / 4 / adders.size();
        scan = new ExactPartitionScan(scanning, task, 0, heapBytes, this::keep);
        lastScan.ifPresent(scan::reuse);
        lastScan = Optional.empty();
      }
      scan.take(windowMs, hiding.apply(batch));
      part.to = batch.nextOffset();
    }

    private void keep(List<Partial> ofShards) {
      byte[] bytes = ofShards.get(0).toBytes();
      synchronized (parts) {
        part.partials.add(spool.add(List.of(bytes)));
      }
    }

    private void finishBefore(long endMs) {
      while (windowMs < endMs) {
        if (scan != null) {
          scan.finish(part.from, part.to);
          lastScan = Optional.of(scan);
          scan = null;
        }
        synchronized (parts) {
          parts.computeIfAbsent(windowMs, ms -> new TreeMap<>()).put(partition, part);
        }
        begin(windowMs + job.windowLengthMs(), part.to);
      }
    }

    @Override
    public void finish(long from, long to) {
      found.requireCovered(partition, from, to);
      if (part == null) {
        begin(windowMs, from);
      }
      finishBefore(found.toMs());
    }
  }
}
