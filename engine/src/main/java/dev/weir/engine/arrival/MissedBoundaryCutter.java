package dev.weir.engine.arrival;

import static dev.weir.engine.arrival.InputOffsetLookups.gather;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.weir.core.arrival.AcceptedCuts;
import dev.weir.core.arrival.BoundaryOffsetSearch;
import dev.weir.core.arrival.BoundaryOffsetSearch.Stamp;
import dev.weir.core.arrival.CutSchedule;
import dev.weir.core.arrival.MissedStretch;
import dev.weir.core.arrival.WindowBoundaryCut;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.engine.CommittedCheckpoint;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts the boundaries at which nobody read a partition's end, because they were before the job
 * began, no node was up, or the leader could not be reached. All that is left to go by is the
 * producers' timestamps, so the cuts say how far they may be wrong. What the log held when the job
 * first started is taken at its word.
 */
final class MissedBoundaryCutter implements WorkerThread.Task {
  private static final Logger LOG = LoggerFactory.getLogger(MissedBoundaryCutter.class);
  private static final long LOOK_MS = 100;
  private static final int CUTS_AT_A_TIME = 500;
  private static final long PROPAGATION_MS = 1000;
  private static final Duration CHECK_PATIENCE = Duration.ofSeconds(5);
  private static final long CHECK_POLL_MS = 10;

  /** A partition that is being cut: its extent now, and how far its cuts have got. */
  private final class Behind {
    final WindowBoundaryCut.End end;
    final long start;
    Optional<Checkpoint> reported = Optional.empty();

    /** How far its first uncut window is known to reach, by readers here or by its result. */
    long reached;

    /** Whether the log ends before that result does. In one leader epoch, little else shows it. */
    boolean isShortOfResult;

    final MissedStretch stretch;

    /** The records up to this offset are too few to date any that were deleted. */
    long believedAfter;

    /** Where this node saw the log end at its next boundary, if it did. */
    OptionalLong seenEnd = OptionalLong.empty();

    long nextMs;
    boolean isFirstCut;

    /** Where the last cut was, and a time up to which later boundaries are there too. */
    Stamp at;

    Behind(WindowBoundaryCut.End end, long start, long logEnd, AcceptedCuts accepted) {
      this.end = end;
      this.start = start;
      nextMs = schedule.nextBoundaryMs(accepted.of(end.partition()));
      isFirstCut = accepted.of(end.partition()).isEmpty();
      reached = isFirstCut ? 0 : cuts.sightings().before(end.partition(), nextMs).orElse(0);
      at =
          new Stamp(end.truncated() ? end.offset() : accepted.of(end.partition()).lastOffset(), -1);
      stretch = new MissedStretch(accepted.of(end.partition()), start, logEnd);
      // Older records are the rule at a job's first boundary, unless it starts in the past.
      boolean believesAll = isFirstCut && (fromLogStart || !startsInThePast());
      believedAfter = start + (believesAll ? 0 : BoundaryOffsetSearch.NEIGHBOURS);
    }

    /**
     * Unless told otherwise, a job begins a lead-in before its node's launch, however slowly that
     * starts.
     */
    private boolean startsInThePast() {
      long launchedMs = clock.nowMs() - ManagementFactory.getRuntimeMXBean().getUptime();
      return schedule.boundaryAfter(nextMs) + leadInMs() <= launchedMs;
    }

    private long leadInMs() {
      return ComposedQuery.leadInMs(history.get().job(history.get().first()));
    }

    /**
     * Moves to its next boundary. A record that cannot be read must not stop the cuts for good, so
     * the broker's search and the records' own timestamps each stand in for the other.
     *
     * @param found what the broker's search gave, or null if that failed
     * @return false if the leader is away
     */
    boolean search(ListOffsetsResultInfo found, ProducerTimestampReader probe) {
      int partition = end.partition();
      if (found == null && !answers(partition)) {
        return false;
      }
      long from = from();
      Stamp hint =
          found == null
              ? new Stamp(from, Long.MAX_VALUE)
              : found.offset() < 0 ? null : new Stamp(found.offset(), found.timestamp());
      var search =
          new BoundaryOffsetSearch(
              o -> probe.read(partition, o, end.offset()), end.offset(), clock.nowMs());
      try {
        at = isFirstCut ? search.findFirst(from, nextMs, hint) : search.find(from, nextMs, hint);
        if (isFirstCut && !fromLogStart && at.timestampMs() < nextMs + leadInMs()) {
          // It was not quiet during the lead-in.
          believedAfter = start + BoundaryOffsetSearch.NEIGHBOURS;
        }
        if (isFirstCut && found != null && found.offset() == start && at.offset() > start) {
          List<Stamp> first = probe.read(partition, start, end.offset());
          // Markers that were written after the first boundary date nothing.
          believedAfter =
              Math.max(believedAfter, first.isEmpty() ? end.offset() : first.get(0).offset());
        }
      } catch (TimeoutException | OffsetOutOfRangeException e) {
        if (!answers(partition)) {
          return false;
        }
        LOG.warn("A boundary is cut without a look at the records: {}", e.getMessage());
        at = search.byHintAlone(from, found == null ? null : hint);
      }
      return true;
    }

    /** Moves to its next boundary without a search, if this node read its end there. */
    boolean movesToEndThatWasRead(String topicId) {
      seenEnd = awaiting.at(topicId, nextMs, end.partition());
      seenEnd.ifPresent(
          offset -> at = new Stamp(Math.max(from(), Math.min(offset, end.offset())), nextMs));
      return seenEnd.isPresent();
    }

    private long from() {
      return Math.max(Math.max(start, at.offset()), readBefore(nextMs));
    }

    /** How far readers have put offsets in the windows before a boundary. */
    private long readBefore(long boundaryMs) {
      long read = reported.map(at -> at.readBefore(boundaryMs)).orElse(0L);
      return Math.min(end.offset(), Math.max(reached, read));
    }

    /** A job that takes the whole log leaves its lead-in empty, since that has no plain results. */
    void stayAtLogStart() {
      if (fromLogStart && (isFirstCut || nextMs <= leadInEndMs())) {
        at = new Stamp(isFirstCut ? start : stretch.leastCut(), leadInEndMs());
      }
    }

    private long leadInEndMs() {
      return history.get().first().firstWindowMs() + leadInMs();
    }

    /** This partition's entry in the cut at a boundary. */
    WindowBoundaryCut.End cut(long boundaryMs, boolean isBelieved) {
      stretch.hadReached(Math.max(readBefore(nextMs), seenEnd.orElse(0)));
      long offset = stretch.cut(at.offset(), believedAfter);
      CutDoubt doubt = stretch.doubtOf(offset);
      if (isBelieved) {
        doubt = stretch.believe(offset, isFirstCut);
      } else if (seenEnd.isPresent()) {
        doubt = CutDoubt.of(seenEnd.getAsLong(), offset, seenEnd.getAsLong());
      }
      boolean isTruncated = end.truncated() || isShortOfResult;
      isFirstCut = isShortOfResult = false;
      nextMs = schedule.boundaryAfter(boundaryMs);
      return new WindowBoundaryCut.End(
          end.partition(), offset, end.leaderEpoch(), isTruncated, doubt);
    }
  }

  private final String node;
  private final boolean fromLogStart;
  private final CutSchedule schedule;
  private final JobHistoryFollower history;
  private final LogClock clock;
  private final InputOffsetLookups offsets;
  private final CutsTopic cuts;
  private final EndsAwaitingCut awaiting;
  private final PublishedReach results;
  private final TimestampSearchers searchers;

  /** A node that starts can read nothing until the cuts are made, so it waits for no other. */
  private boolean isStarting = true;

  MissedBoundaryCutter(
      InputSourceContext setup,
      InputOffsetLookups offsets,
      CutsTopic cuts,
      EndsAwaitingCut awaiting) {
    node = setup.node();
    searchers = new TimestampSearchers(setup.kafka(), offsets.input());
    clock = setup.clock();
    fromLogStart = setup.isFromLogStart();
    this.offsets = offsets;
    this.cuts = cuts;
    this.awaiting = awaiting;
    schedule = cuts.schedule();
    history = setup.history();
    results = new PublishedReach(setup.kafka(), setup.topics(), setup::ownPart);
  }

  /** Nodes look at different moments, so that one mostly does the work for all. */
  @Override
  public void step() {
    WorkerThread.rest(LOOK_MS + ThreadLocalRandom.current().nextLong(LOOK_MS));
    isStarting = false;
    catchUp();
  }

  /** Returns when every partition that can be reached is cut up to the present. */
  void catchUp() {
    try {
      while (cutSome()) {
        WorkerThread.noteProgress(); // A long outage leaves minutes of work.
      }
    } catch (InterruptException | AuthorizationException e) {
      throw e;
    } catch (KafkaException e) {
      LOG.info("Missed boundaries cannot be cut yet: {}", e.getMessage());
    } finally {
      finish();
    }
  }

  /** The topic is proven after the boundaries, so a partition that it lacks was empty at them. */
  private boolean cutSome() {
    long lastMs = schedule.lastMissedMs(clock.nowMs());
    TopicLeaders known = offsets.leaders().lastProven();
    if (partitionsToCut(known, cuts.accepted().ofTopic(known.topicId()), lastMs).isEmpty()) {
      return false;
    }
    TopicLeaders topic =
        KafkaFutures.await(offsets.leaders().prove(TopicLeadersProbe.USUAL_PATIENCE));
    AcceptedCuts accepted = cuts.accepted().ofTopic(topic.topicId());
    List<Behind> behind = partitionsBehind(topic, accepted, lastMs);
    long firstMs = behind.stream().mapToLong(each -> each.nextMs).min().orElse(0);
    Future<?> saved = null;
    long reachedMs = 0;
    for (int made = 0; made < CUTS_AT_A_TIME; made++) {
      WindowBoundaryCut cut = nextCut(topic, behind, lastMs);
      if (cut == null) {
        break;
      }
      WorkerThread.noteProgress();
      saved = cuts.propose(cut.byClock(clock.isDisputed()));
      reachedMs = cut.boundaryMs();
    }
    if (saved == null) {
      return false;
    }
    KafkaFutures.await(saved);
    LOG.info(
        "No node read the input's end offsets at the boundaries from {} to {}, so {} partition(s)"
            + " were cut there by their producers' timestamps",
        Instant.ofEpochMilli(firstMs),
        Instant.ofEpochMilli(reachedMs),
        behind.size());
    cuts.await(
        now -> behind.stream().allMatch(b -> hasReached(now.ofTopic(topic.topicId()), b)),
        PROPAGATION_MS);
    return true;
  }

  private boolean hasReached(AcceptedCuts accepted, Behind partition) {
    return schedule.nextBoundaryMs(accepted.of(partition.end.partition())) >= partition.nextMs;
  }

  private List<Behind> partitionsBehind(TopicLeaders topic, AcceptedCuts accepted, long lastMs) {
    List<Integer> partitions = partitionsToCut(topic, accepted, lastMs);
    List<Behind> behind = new ArrayList<>();
    if (!partitions.isEmpty()) {
      history.refresh(); // The panes may have changed their length while this node was away.
      var checked = checked(gather(offsets.leaders().ends(partitions, READ_COMMITTED)), accepted);
      var logEnds = gather(offsets.leaders().ends(checked.keySet(), READ_UNCOMMITTED));
      gather(offsets.leaders().starts(logEnds.keySet()))
          .forEach(
              (p, start) ->
                  behind.add(
                      new Behind(
                          checked.get(p), start.offset(), logEnds.get(p).offset(), accepted)));
      Map<Integer, Checkpoint> reported = checkpoints(topic, behind);
      behind.forEach(b -> b.reported = Optional.ofNullable(reported.get(b.end.partition())));
      notePublished(topic, behind.stream().filter(this::mayHaveResult).toList());
    }
    return behind;
  }

  private List<Integer> partitionsToCut(TopicLeaders topic, AcceptedCuts accepted, long lastMs) {
    Map<Integer, Long> missedMs = new TreeMap<>();
    IntStream.range(0, topic.partitions())
        .forEach(p -> missedMs.put(p, schedule.nextBoundaryMs(accepted.of(p))));
    missedMs.values().removeIf(boundaryMs -> boundaryMs > lastMs);
    IntPredicate wasRead = p -> awaiting.at(topic.topicId(), missedMs.get(p), p).isPresent();
    List<Integer> ownTurn = cuts.sightings().mayCut(missedMs, wasRead, clock.nowMs());
    return missedMs.keySet().stream()
        .filter(p -> isStarting || accepted.of(p).isEmpty() || ownTurn.contains(p))
        .filter(p -> topic.leaderOf(p).isPresent())
        .toList();
  }

  /** Without a cut, a result is published no sooner than the cutoff. */
  private boolean mayHaveResult(Behind partition) {
    long windowMs = schedule.boundaryBefore(partition.nextMs);
    return !partition.isFirstCut
        && clock.nowMs() >= new DeadlineSchedule(history.get().jobAt(windowMs)).cutoffMs(windowMs);
  }

  /** A result may have used partials whose checkpoints were never committed. */
  private void notePublished(TopicLeaders topic, List<Behind> behind) {
    NavigableMap<Long, Integer> shards = new TreeMap<>();
    behind.stream()
        .map(each -> schedule.boundaryBefore(each.nextMs))
        .forEach(windowMs -> shards.put(windowMs, history.get().at(windowMs).shards()));
    Map<Long, Map<Integer, Long>> reached = results.of(shards, topic.topicId());
    for (Behind each : behind) {
      long published =
          reached
              .getOrDefault(schedule.boundaryBefore(each.nextMs), Map.of())
              .getOrDefault(each.end.partition(), 0L);
      each.reached = Math.max(each.reached, published);
      each.isShortOfResult = published > each.end.offset();
    }
  }

  /** The entries of those partitions whose leaders could be asked about truncation in time. */
  private Map<Integer, WindowBoundaryCut.End> checked(
      Map<Integer, ListOffsetsResultInfo> ends, AcceptedCuts accepted) {
    Map<Integer, WindowBoundaryCut.End> checked = new HashMap<>();
    long giveUpNs = System.nanoTime() + CHECK_PATIENCE.toNanos();
    var truncation = new TruncationCheck(new EpochEndLookups(offsets.leaders()));
    while (checked.size() < ends.size() && System.nanoTime() < giveUpNs) {
      ends.forEach(
          (p, end) -> truncation.endOf(p, end, accepted.of(p)).ifPresent(e -> checked.put(p, e)));
      WorkerThread.rest(checked.size() < ends.size() ? CHECK_POLL_MS : 0);
    }
    return checked;
  }

  /**
   * The cut for the oldest missed boundary and for any later ones with the same offsets. Null if
   * none is left. A partition whose leader is away is dropped, and holds up no other.
   */
  private WindowBoundaryCut nextCut(TopicLeaders topic, List<Behind> behind, long lastMs) {
    long nextMs = behind.stream().mapToLong(each -> each.nextMs).min().orElse(Long.MAX_VALUE);
    if (nextMs > lastMs) {
      return null;
    }
    List<Behind> due = behind.stream().filter(each -> each.nextMs == nextMs).toList();
    List<Behind> moving = new ArrayList<>(due);
    moving.removeIf(
        each -> each.movesToEndThatWasRead(topic.topicId()) || each.at.timestampMs() >= nextMs);
    List<Integer> searched = moving.stream().map(each -> each.end.partition()).toList();
    var found = gather(offsets.leaders().firstFrom(searched, nextMs));
    if (behind.removeAll(search(moving, found))) {
      return nextCut(topic, behind, lastMs);
    }
    // A source that a change added had no backlog: its first window was still to come.
    JobHistory versions = history.get();
    boolean isOriginal =
        versions.firstWith(versions.inputTopics().indexOf(topic.topic())).equals(versions.first());
    long firstCutMs = isOriginal ? cuts.firstTakenAtMs() : 0;
    boolean isBelieved = nextMs <= firstCutMs;
    long untilMs = isBelieved ? Math.min(lastMs, firstCutMs) : lastMs;
    for (Behind each : due) {
      each.stayAtLogStart();
      untilMs = Math.min(untilMs, each.isFirstCut ? nextMs : each.at.timestampMs());
    }
    long boundaryMs = schedule.boundaryBy(untilMs);
    return new WindowBoundaryCut(
        schedule.boundaryBefore(nextMs),
        boundaryMs,
        clock.nowMs(),
        true,
        node,
        topic.topicId(),
        topic.partitions(),
        due.stream().map(each -> each.cut(boundaryMs, isBelieved)).toList());
  }

  /**
   * Timestamps that run ahead would place a cut before offsets that readers have already reported.
   * If their checkpoints cannot be had, readers withdraw such a window, and it is recounted.
   */
  private Map<Integer, Checkpoint> checkpoints(TopicLeaders topic, List<Behind> behind) {
    JobHistory versions = history.get();
    Map<Integer, Checkpoint> found = new HashMap<>();
    behind.stream()
        .filter(each -> !each.isFirstCut)
        .map(each -> versions.at(each.nextMs - 1))
        .distinct()
        .sorted(Comparator.comparingInt(JobManifest::jobVersion))
        .forEach(
            version -> {
              var names = new TopicNames(versions.job(version).namespace(), version.jobVersion());
              offsets
                  .committed(names.group())
                  .forEach(
                      (p, text) ->
                          CommittedCheckpoint.progressIn(text, version)
                              .ifPresent(at -> found.put(p, at)));
            });
    found.values().removeIf(at -> !at.topicId().equals(topic.topicId()));
    return found;
  }

  private boolean answers(int partition) {
    return !gather(offsets.leaders().ends(List.of(partition), READ_COMMITTED)).isEmpty();
  }

  /** Gives those whose leaders are away. */
  private List<Behind> search(List<Behind> moving, Map<Integer, ListOffsetsResultInfo> found) {
    return searchers.failuresAmong(
        moving,
        each -> each.end.partition(),
        (each, probe) -> each.search(found.get(each.end.partition()), probe));
  }

  @Override
  public void finish() {
    searchers.close();
  }
}
