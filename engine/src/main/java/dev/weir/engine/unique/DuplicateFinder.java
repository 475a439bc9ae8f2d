package dev.weir.engine.unique;

import dev.weir.core.arrival.edge.CopyJudge;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Unique;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.engine.ids.PartitionIds;
import dev.weir.engine.ids.RecentIds;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.engine.scan.RangeScan;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the copies among a query's events. It reads the ids of a few windows, one partition after
 * another, and then takes them in order of time, partition and offset.
 *
 * <p>Whether an event is a copy depends only on the input from {@code within} before it, since a
 * dropped event counts as having come. So the ids that it holds are a cache, which it makes again
 * from the log whenever it is asked for any windows but the next. One thread owns an instance.
 *
 * <p>A topic that brokers do not stamp has no times but those of its cuts. All of a window's events
 * then came at its start, {@code within} is rounded up to whole windows, and nothing came before
 * the job's first. A {@link CopyJudge} says what its unsound cuts leave in doubt.
 */
final class DuplicateFinder {
  private static final int MOST_WINDOWS = 60;

  /** No window is added to a run that has so many. Their ids wait in the pool. */
  private static final long MOST_OFFSETS = 4 << 20;

  private static final int RUNS_OF_A_STEP = 128;
  private static final long NOTHING = Long.MAX_VALUE;

  private final UniqueInput input;
  private final Job job;

  /** Empty for a query that keeps every event. It then reads no input, and only finds obstacles. */
  private final Optional<Unique> unique;

  private final long withinMs;
  private final long sources;
  private final JobTopicRangeReader reader;
  private final List<ThreadCollectors> collectors;
  private final PartitionIds.Workspace space = new PartitionIds.Workspace();

  /** By source. */
  private final Map<Integer, RecentIds> recent = new HashMap<>();

  private final Map<Integer, CopyJudge> judges = new HashMap<>();

  // It holds the ids of every event from the first of these times up to the second.
  private long wholeFromMs;
  private long nextMs = NOTHING;

  /** Of the windows that end at {@link #nextMs}; null if it has read none. */
  private Duplicates last;

  DuplicateFinder(UniqueInput input, Job job, Query query) {
    this.input = input;
    this.job = job;
    unique = query.unique();
    withinMs = unique.map(Unique::withinMs).orElse(0L);
    sources = UniqueInput.sourcesOf(job, query);
    reader = new JobTopicRangeReader(input.setup.kafka(), input.setup.admin(), sources);
    collectors = Stream.generate(ThreadCollectors::new).limit(input.threads.count()).toList();
  }

  private JobHistory history() {
    return input.setup.history().get();
  }

  /** As {@link UniqueInput#duplicates}. */
  Duplicates find(long windowMs, long mostToMs) {
    if (last != null && last.has(windowMs)) {
      return last;
    }
    Optional<Duplicates> found = findIfUnchanged(windowMs, mostToMs, false);
    if (found.isEmpty()) {
      forget(); // Stragglers have come into a window that it had read.
      found = findIfUnchanged(windowMs, mostToMs, true);
    }
    return found.orElseThrow();
  }

  private Optional<Duplicates> findIfUnchanged(long windowMs, long mostToMs, boolean goesOn) {
    long wantedMs = firstWantedFor(windowMs);
    if (nextMs > windowMs || nextMs < wantedMs) {
      forget();
      nextMs = wholeFromMs = wantedMs;
    }
    while (nextMs <= windowMs) {
      if (!readNext(windowMs, nextMs < windowMs ? windowMs : mostToMs, goesOn)) {
        return Optional.empty();
      }
    }
    return Optional.of(last);
  }

  /** The start of the first window that may hold an event of which a later one has a copy. */
  private long firstNeededFor(long timeMs) {
    long oldestMs = Math.max(0, timeMs - withinMs);
    JobHistory history = history();
    return history.outline(history.at(oldestMs)).windowOf(oldestMs);
  }

  /** The same, or an earlier one if cuts are unsound. */
  long firstWantedFor(long windowMs) {
    return sourcesByArrival()
        .mapToLong(source -> judgeOf(source).firstWantedFor(windowMs))
        .reduce(firstNeededFor(windowMs), Math::min);
  }

  private IntStream sourcesByArrival() {
    return IntStream.range(0, unique.isPresent() ? job.sources().count() : 0)
        .filter(source -> Sources.has(sources, source) && !hasStamps(source));
  }

  private CopyJudge judgeOf(int source) {
    return judges.computeIfAbsent(
        source, any -> new CopyJudge(new SourceWindows(input.setup, source), withinMs));
  }

  private boolean hasStamps(int source) {
    return !history().firstWith(source).isByArrival(job.topics().get(source));
  }

  /** False if the windows do not begin where the last ones ended, unless it must go on. */
  private boolean readNext(long askedMs, long mostToMs, boolean goesOn) {
    Queue<PartitionIds> ids = new ConcurrentLinkedQueue<>();
    try {
      Duplicates found = collect(askedMs, mostToMs, ids);
      boolean follows = last == null || found.follows(last);
      if (!follows && !goesOn) {
        return false;
      }
      long fromMs = nextMs;
      nextMs = NOTHING; // Should this be cut short, it begins again.
      last = null;
      wholeFromMs = found.obstacle().isPresent() ? found.toMs() : follows ? wholeFromMs : fromMs;
      // Earlier ids stayed on another cluster. Windows by arrival meet no obstacle that says so.
      wholeFromMs = Math.max(wholeFromMs, history().movedMs());
      if (found.obstacle().isEmpty()) {
        compare(ids, found);
      }
      long sinceMs = wholeFromMs;
      found.completeIf(windowMs -> sinceMs <= firstNeededFor(windowMs));
      nextMs = found.toMs();
      last = found;
      return true;
    } finally {
      ids.forEach(PartitionIds::release);
    }
  }

  /** Reads the ids of some of the next windows, or else finds why the first cannot be read. */
  private Duplicates collect(long askedMs, long mostToMs, Collection<PartitionIds> ids) {
    JobHistory history = history();
    long lengthMs = history.outline(history.at(nextMs)).windowLengthMs();
    long toMs = Math.min(mostToMs, history.endMs(history.at(nextMs)));
    toMs = Math.min(toMs, nextMs + MOST_WINDOWS * lengthMs);
    if (nextMs < history.first().firstWindowMs()) {
      toMs = Math.min(toMs, history.first().firstWindowMs());
    }
    PublishedOffsetRanges.Input topics = reader.input(history, history.at(askedMs));
    List<Integer> partitions =
        IntStream.range(0, topics.partitions())
            .filter(topics.isWanted())
            .filter(p -> hasWindowsAt(history.jobAt(askedMs).sourceOf(p), nextMs))
            .boxed()
            .toList();
    PublishedOffsetRanges known =
        input.setup.inspected().isPresent()
            ? reader.extents(history, nextMs, toMs)
            : reader.extentsOfPublished(history, nextMs, toMs);
    reader.addOlderEnds(history, nextMs, known);
    InputGaps gaps =
        input
            .setup
            .inspected()
            .orElseGet(
                () ->
                    input.heedsAcceptances()
                        ? reader.findings(job)
                        : reader.findingsBeforeAcceptance(job));
    gaps.losses().forEach(known::add);

    long endMs = nextMs;
    for (long offsets = 0; endMs < toMs && offsets < MOST_OFFSETS; endMs += lengthMs) {
      Optional<UnrecountableReason> obstacle =
          partitions.isEmpty() ? Optional.empty() : obstacleTo(endMs, lengthMs, known, gaps);
      if (obstacle.isPresent() && endMs == nextMs) {
        return new Duplicates(nextMs, nextMs + lengthMs, lengthMs, known, List.of())
            .stoppedBy(obstacle.get());
      } else if (obstacle.isPresent()) {
        break;
      }
      offsets += offsetsIn(endMs, known, partitions);
    }
    BooleanSupplier isSameInput =
        () -> reader.input(history, history.at(askedMs)).id().equals(topics.id());
    while (true) {
      var found = new Duplicates(nextMs, endMs, lengthMs, known, partitions);
      if (unique.isEmpty()) {
        return found.withoutIds(isSameInput);
      }
      Optional<RangeScan.Obstacle> obstacle = read(found, history.jobAt(askedMs), ids);
      if (!isSameInput.getAsBoolean()) {
        obstacle = Optional.of(new RangeScan.Obstacle(UnrecountableReason.INPUT_LOST, nextMs));
      }
      if (obstacle.isEmpty()) {
        return found;
      } else if (endMs == nextMs + lengthMs) {
        return new Duplicates(nextMs, endMs, lengthMs, known, List.of())
            .stoppedBy(obstacle.get().reason());
      }
      endMs = Math.max(nextMs + lengthMs, obstacle.get().windowMs());
    }
  }

  private boolean hasWindowsAt(int source, long timeMs) {
    return hasStamps(source) || timeMs >= history().firstWith(source).firstWindowMs();
  }

  /** What results and nodes' findings show, as for any recount. */
  private Optional<UnrecountableReason> obstacleTo(
      long windowMs, long lengthMs, PublishedOffsetRanges known, InputGaps gaps) {
    if (known.lostWindows().contains(windowMs)) {
      return Optional.of(UnrecountableReason.INPUT_LOST);
    } else if (gaps.plus(input.setup.doubts().get()).isInDoubt(windowMs, windowMs + lengthMs)) {
      return Optional.of(UnrecountableReason.IN_DOUBT);
    }
    boolean lacksDecision =
        windowMs >= history().first().firstWindowMs()
            && !known.has(windowMs)
            && (input.setup.inspected().isEmpty()
                || !reader.results(history(), new TreeSet<>(Set.of(windowMs))).isEmpty());
    return Optional.of(UnrecountableReason.NO_DECISION).filter(any -> lacksDecision);
  }

  private static long offsetsIn(long windowMs, PublishedOffsetRanges known, List<Integer> all) {
    return all.stream()
        .map(partition -> known.of(windowMs, partition))
        .mapToLong(its -> its.hasStart() ? Math.max(0, its.to() - its.from()) : 0)
        .sum();
  }

  private Optional<RangeScan.Obstacle> read(
      Duplicates found, Job asking, Collection<PartitionIds> ids) {
    ids.forEach(PartitionIds::release);
    ids.clear();
    Map<Integer, Set<Long>> unsoundMs = unsoundWindows(found);
    RangeScan scan = found.newScan();
    List<RangeScan.Sink> sinks =
        collectors.stream()
            .<RangeScan.Sink>map(
                its ->
                    range -> {
                      var next = new PartitionIds(input.pages, range.partition());
                      ids.add(next);
                      int source = asking.sourceOf(range.partition());
                      return its.of(source)
                          .into(next, found, unsoundMs.getOrDefault(source, Set.of()));
                    })
            .toList();
    input.threads.run(scan, asking, sinks);
    return scan.obstacle();
  }

  /** By source. It first waits for the last cut, which a result can come before. */
  private Map<Integer, Set<Long>> unsoundWindows(Duplicates found) {
    long lastMs = history().windowBefore(found.toMs());
    if (sourcesByArrival().findAny().isPresent()) {
      input.setup.source().edgesOfRecount(lastMs, found.toMs());
    }
    long lengthMs = found.toMs() - lastMs;
    return sourcesByArrival()
        .boxed()
        .collect(
            Collectors.toMap(
                source -> source,
                source ->
                    Stream.iterate(found.fromMs(), ms -> ms <= lastMs, ms -> ms + lengthMs)
                        .filter(ms -> !judgeOf(source).isSound(ms))
                        .collect(Collectors.toSet())));
  }

  /** Each partition's ids are in order already, so it only has to merge them. */
  private void compare(Collection<PartitionIds> ids, Duplicates found) {
    Queue<PartitionIds> waiting =
        new PriorityQueue<>(
            Comparator.comparingLong(PartitionIds::timeMs)
                .thenComparingInt(PartitionIds::partition));
    ids.stream().filter(its -> its.nextRun(space)).forEach(waiting::add);
    Runnable step =
        () -> {
          for (int i = 0; i < RUNS_OF_A_STEP && !waiting.isEmpty(); i++) {
            PartitionIds first = waiting.remove();
            compareRun(first, found);
            if (first.nextRun(space)) {
              waiting.add(first);
            }
          }
        };
    while (!waiting.isEmpty()) {
      input.setup.pace().accept(step);
    }
  }

  private void compareRun(PartitionIds ids, Duplicates found) {
    int source = job.sourceOf(ids.partition());
    long timeMs = ids.timeMs();
    RecentIds its =
        recent.computeIfAbsent(
            source, any -> new RecentIds(input.pages, new SecureRandom().nextLong()));
    LongConsumer copies = found.copiesIn(ids.partition());
    CopyJudge judge = hasStamps(source) ? null : judgeOf(source);
    var verdicts =
        new PartitionIds.Repeats() {
          int dropped;
          int inDoubt;

          @Override
          public void take(long offset, boolean isSameRecord) {
            long lastMs = judge == null ? timeMs : its.repeatedMs();
            if (judge == null || judge.isCopy(lastMs)) {
              copies.accept(offset);
              dropped++;
            }
            inDoubt += judge != null && judge.isInDoubt(lastMs, isSameRecord) ? 1 : 0;
          }
        };
    long oldestMs = judge == null ? timeMs - withinMs : judge.begin(timeMs, wholeFromMs);
    int fresh = ids.moveRunTo(its, oldestMs, verdicts, space);
    int unknown = judge != null && judge.lacksIds() ? fresh : 0;
    found.count(timeMs, verdicts.dropped, verdicts.inDoubt + unknown);
  }

  void forget() {
    recent.values().forEach(RecentIds::release);
    recent.clear();
    judges.clear();
    nextMs = NOTHING;
    last = null;
  }

  /** One thread's collector for each source. */
  private final class ThreadCollectors {
    private final Map<Integer, IdCollector> bySource = new HashMap<>();

    IdCollector of(int source) {
      return bySource.computeIfAbsent(
          source,
          s ->
              new IdCollector(
                  unique.orElseThrow().jobOfIds(job, s), hasStamps(s), UniqueInput.headersOf(job)));
    }
  }
}
