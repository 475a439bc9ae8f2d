package dev.weir.engine.unique;

import dev.weir.core.job.Job;
import dev.weir.core.job.Unique;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.recount.SecondReading;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.engine.NodeContext;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.engine.recount.RecordSpool.Records;
import dev.weir.engine.unique.LanePositions.Position;
import dev.weir.engine.unique.SecondReadings.Run;
import dev.weir.engine.unique.UniqueResultLog.Move;
import dev.weir.engine.unique.UniqueWindows.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;

/**
 * Knows which of a lane's published windows are to be read again, and writes their recounts and
 * corrections. One thread owns an instance.
 */
final class LaneMender {
  private final LanePublisher.Shared shared;
  private final NodeContext context;
  private final Lane lane;
  private final LaneInput input;
  private final JobTopicRangeReader reader;
  private final NoticedStragglers stragglers;

  /** What notices call for. It is not saved, since any publisher can work it out again. */
  private SecondReadings noticed = SecondReadings.NONE;

  /** The versions whose tables do not fit this node. Their windows stay owed. */
  private final Set<Integer> outgrown = new HashSet<>();

  LaneMender(LanePublisher.Shared shared, Lane lane, LaneInput input) {
    this.shared = shared;
    context = shared.context();
    this.lane = lane;
    this.input = input;
    reader = new JobTopicRangeReader(context.kafka(), context.admin());
    stragglers = new NoticedStragglers(context, reader);
  }

  private JobHistory history() {
    return context.history().get();
  }

  /**
   * What is owed once a window has these results.
   *
   * @param isPutOff whether one was given up only for lack of time to write it, or of heap
   */
  SecondReadings owedAfter(
      SecondReadings owed, long windowMs, List<Answer> answers, boolean isPutOff) {
    Job job = history().outline(history().at(windowMs));
    boolean lacksInput =
        answers.stream()
            .filter(its -> !its.isStoppedBy(UnrecountableReason.TOO_LARGE))
            .anyMatch(its -> !its.outcome().isComplete());
    boolean needsRecount = job.recounts() != Job.Recounts.OFF && (isPutOff || lacksInput);
    Run own = Run.ofWindow(windowMs, windowMs + job.windowLengthMs(), false);
    SecondReadings all = withShortWindow(needsRecount ? owed.plus(own) : owed, windowMs, answers);
    // Reading the windows between two joined runs parts them, so only a new run may join any.
    return all.runs().size() > owed.runs().size()
        ? all.shortened(ms -> history().at(ms).jobVersion())
        : all;
  }

  /** If its stragglers reach further back, that window's reading will find them before it too. */
  private SecondReadings withShortWindow(SecondReadings owed, long windowMs, List<Answer> answers) {
    long beforeMs = history().windowBefore(windowMs);
    boolean isShort =
        answers.stream().anyMatch(its -> its.stragglers().before() > 0)
            && shared.windows().has(beforeMs, lane);
    return isShort ? owed.plus(Run.ofWindow(beforeMs, windowMs, true)) : owed;
  }

  /** Reads all the windows that are owed and in no doubt. */
  void mend(Position start) {
    heedNotices(start.nextMs());
    Position position = start;
    EarlierReadings earlier = null;
    long readToMs = 0;
    for (Optional<Run> next = next(position); next.isPresent(); next = next(position)) {
      Run run = next.get();
      JobManifest version = history().at(run.fromMs());
      long mostToMs = Math.min(run.toMs(), history().endMs(version));
      if (!shared.windows().lanesOf(version).contains(lane)) { // It was owed by all lanes as one.
        var left = position.owed().without(Run.ofWindow(run.fromMs(), mostToMs, false));
        position = commit(version, position, left, List.of(), List.of());
        continue;
      }
      input.begin(version);
      if (run.fromMs() != readToMs) {
        input.forget(); // What it knows may be from while there was doubt, or before stragglers.
      }
      if (earlier == null || run.fromMs() < readToMs) {
        earlier = new EarlierReadings(reader, context.topics(), run.fromMs() + run.lengthMs());
      }
      input.read(run.fromMs(), mostToMs, false);
      if (input.lacksHeap()) {
        outgrown.add(version.jobVersion());
        return;
      }
      readToMs = run.fromMs() + run.lengthMs();
      Run window = Run.ofWindow(run.fromMs(), readToMs, run.isCorrection());
      Optional<Position> moved = publish(version, window, position, earlier);
      if (moved.isEmpty()) {
        return;
      }
      position = moved.get();
      noticed = noticed.without(window);
    }
  }

  private void heedNotices(long publishedToMs) {
    NavigableMap<Long, Long> news = stragglers.news(publishedToMs);
    if (news.isEmpty()) {
      return;
    }
    var earlier = new EarlierReadings(reader, context.topics(), news.firstKey());
    news.forEach(
        (endMs, count) -> {
          long windowMs = history().windowBefore(endMs);
          if (shared.windows().has(windowMs, lane)
              && lane.queriesIn(history().outline(history().at(windowMs))).stream()
                  .anyMatch(query -> !earlier.hasCorrectionFor(count, query.name(), endMs))) {
            noticed = noticed.plus(Run.ofWindow(windowMs, endMs, true));
          }
        });
    stragglers.heed(news);
  }

  private Optional<Run> next(Position position) {
    SecondReadings owed = position.owed();
    for (Run run : noticed.runs()) {
      owed = owed.plus(run);
    }
    InputGaps gaps = input.gaps();
    return owed.next(
        windowMs ->
            !outgrown.contains(history().at(windowMs).jobVersion())
                && isBeyondDoubt(windowMs, gaps));
  }

  private boolean isBeyondDoubt(long windowMs, InputGaps gaps) {
    JobHistory history = history();
    Job job = history.outline(history.at(windowMs));
    long withinMs =
        job.queries().stream()
            .flatMap(query -> query.unique().stream())
            .mapToLong(Unique::withinMs)
            .reduce(0, Math::max);
    long oldestMs = Math.max(0, windowMs - withinMs);
    long fromMs = history.outline(history.at(oldestMs)).windowOf(oldestMs);
    return !gaps.isInDoubt(fromMs, windowMs + job.windowLengthMs());
  }

  /** Empty if a loss or a doubt has come meanwhile. A doubt is no reason to give up for good. */
  private Optional<Position> publish(
      JobManifest version, Run window, Position position, EarlierReadings earlier) {
    long count = stragglers.in(window.toMs());
    try (var spool = input.newSpool()) {
      List<Answer> answers =
          input.answers((sums, query) -> sums.secondAnswer(query, window.fromMs(), count, spool));
      if (!input.isSound(window.fromMs(), window.toMs())
          || !isBeyondDoubt(window.fromMs(), input.gaps())
          || answers.stream().anyMatch(its -> its.isStoppedBy(UnrecountableReason.IN_DOUBT))) {
        return Optional.empty();
      }
      List<Records> recounts = new ArrayList<>();
      List<Records> corrections = new ArrayList<>();
      Job.Recounts setting = history().outline(version).recounts();
      for (Answer answer : answers) {
        SecondReading kind = kindOf(answer, window, count, setting, earlier);
        if (kind.isRecount()) {
          recounts.add(answer.records());
        }
        if (kind.isCorrection()) {
          corrections.add(answer.records());
        }
      }
      var left = withShortWindow(position.owed().without(window), window.fromMs(), answers);
      return Optional.of(commit(version, position, left, recounts, corrections));
    }
  }

  /** It leaves out a correction that has nothing new, or that would replace a good reading. */
  private static SecondReading kindOf(
      Answer answer, Run window, long noticed, Job.Recounts setting, EarlierReadings earlier) {
    String query = answer.query().name();
    long endMs = window.toMs();
    boolean hasObstacle = answer.outcome().obstacle().isPresent();
    long count =
        hasObstacle
            ? Math.max(noticed, window.isCorrection() ? 1 : 0)
            : answer.stragglers().included();
    boolean isDone = window.isCorrection() || earlier.hasRecount(query, endMs);
    var kind = SecondReading.of(setting, isDone, () -> isDone, hasObstacle, count > 0);
    return new SecondReading(
        kind.isRecount(),
        kind.isCorrection()
            && (count > 0 || window.isCorrection())
            && !earlier.hasCorrectionFor(count, query, endMs)
            && !(hasObstacle && earlier.hasRecountWith(count, query, endMs)));
  }

  private Position commit(
      JobManifest version,
      Position from,
      SecondReadings left,
      List<Records> recounts,
      List<Records> corrections) {
    var to = new Position(from.nextMs(), left);
    shared.log().writeSecond(new Move(lane, version, from, to), recounts, corrections);
    return to;
  }
}
