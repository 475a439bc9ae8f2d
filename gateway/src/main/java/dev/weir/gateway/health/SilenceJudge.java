package dev.weir.gateway.health;

import dev.weir.core.job.Job;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.Sources;
import dev.weir.core.job.WindowArithmetic;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Judges whether one source is silent: after its {@code max_silence} or, if it has none and is
 * {@linkplain Steadiness steady}, after three windows without events.
 *
 * <p>It goes by the committed events that it finds in the log. A probe sees only offsets grow, so
 * that merely says when to look, and dates what is found. A new judge that cannot learn the
 * source's past calls it silent, as of now, since an earlier judge may have. One that can date the
 * last event only roughly <i>suspects</i> a silence from the earliest time that it may have begun,
 * until it sees an event for itself. For one thread.
 */
final class SilenceJudge {

  private static final int SILENT_WINDOWS = 3;
  private static final long NEVER = Long.MAX_VALUE;

  /** Among records without events, the last event is dated no better than the looks are apart. */
  private static final int LOOKS_IN_A_LIMIT = 4;

  private static final long LONGEST_REST_MS = 5000;

  /** Reads the source while it is being looked at. It may throw. */
  interface Log {
    void look(Consumer<SourceActivity> viewer);
  }

  /** The last event came between these times. */
  private record Between(long fromMs, long toMs) {

    /** The probe's time may be a producer's or a marker's, so it counts only if it lies between. */
    long dated(long probedMs) {
      return probedMs >= fromMs ? Math.min(probedMs, toMs) : toMs;
    }
  }

  private final Job job;
  private final int source;
  private final long firstMs;
  private final Log log;
  private final long limitMs;

  /** How finely the first look dates the last event. */
  private final long grainMs;

  /**
   * One for each length of window that the job has had, so that a change does not forget a steady
   * past. Empty if the source has a limit of its own.
   */
  private final List<Steadiness> steadiness;

  // Of the last look. The first two are null until one has succeeded.
  private Between lastEvent;
  private Map<Integer, Long> ends;
  private long lookedMs;
  private long probedThenMs;
  private boolean hadGrown;

  /** Whether the limit has passed since the last event, and the source has been judged for it. */
  private boolean isQuiet;

  private OptionalLong silentSinceMs = OptionalLong.empty();

  /** Whether the last event came between two of this judge's own looks. */
  private boolean hasSeenEvent;

  private OptionalLong suspectedSinceMs = OptionalLong.empty();

  /**
   * @param firstMs when the job began to read the source
   * @param isStamped whether brokers stamp it, so that its offsets at any time can be found
   */
  SilenceJudge(Job job, int source, long firstMs, boolean isStamped, Log log) {
    this(job, List.of(), source, firstMs, isStamped, log);
  }

  /** The same for a job that has had earlier versions with the source. */
  SilenceJudge(Job job, List<Job> earlier, int source, long firstMs, boolean isStamped, Log log) {
    this.job = job;
    this.source = source;
    this.firstMs = firstMs;
    this.log = log;
    OptionalLong own = job.sources().maxSilenceMs(job.topics().get(source));
    long windowMs = windowMs(job, source);
    limitMs = own.orElse(SILENT_WINDOWS * windowMs);
    grainMs = isStamped ? 1000 : job.windowLengthMs();
    steadiness =
        Stream.concat(Stream.of(job), earlier.stream())
            .filter(any -> own.isEmpty())
            .map(version -> windowMs(version, source))
            .distinct()
            .map(itsWindowMs -> new Steadiness(itsWindowMs, firstMs))
            .toList();
  }

  /** The shortest time between the results of a query that reads it. A pane may be far shorter. */
  private static long windowMs(Job job, int source) {
    return job.queries().stream()
        .filter(query -> Sources.has(job.sourcesOf(query), source))
        .mapToLong(query -> ResultSchedule.of(job, query).slideMs())
        .min()
        .orElse(job.windowLengthMs());
  }

  /** If the log cannot be searched it throws, and keeps any verdict that it has. */
  void step(KafkaHealthReport.Input probed, long nowMs) {
    if (limitMs == NEVER || !isDue(probed, nowMs)) {
      return;
    }
    // So early no run of windows can have been followed by a silence.
    long youthMs =
        limitMs + (steadiness.isEmpty() ? 0 : (Steadiness.IN_A_ROW - 1) * limitMs / SILENT_WINDOWS);
    if (nowMs - firstMs < youthMs) {
      steadiness.forEach(Steadiness::sawStart);
    } else if (ends == null && silentSinceMs.isEmpty()) {
      silentSinceMs = OptionalLong.of(nowMs - limitMs); // It stands unless the look knows better.
    }
    log.look(activity -> look(activity, probed, nowMs));
  }

  private boolean isDue(KafkaHealthReport.Input probed, long nowMs) {
    if (ends == null || nowMs - lookedMs >= Math.min(LONGEST_REST_MS, limitMs / LOOKS_IN_A_LIMIT)) {
      return true;
    }
    boolean mayHaveResumed = !hadGrown && probed.lastEventMs() != probedThenMs;
    if (isQuiet) {
      return mayHaveResumed;
    }
    long dueMs = earliestEventMs(probed) + limitMs;
    return nowMs - lastEventMs(probed) >= limitMs
        || (nowMs >= dueMs && (lookedMs < dueMs || mayHaveResumed));
  }

  private void look(SourceActivity activity, KafkaHealthReport.Input probed, long nowMs) {
    if (ends == null) {
      lastEvent = search(activity, nowMs);
    } else if (activity.hasEventsBetween(ends, activity.ends())) {
      lastEvent = new Between(lookedMs + 1, nowMs);
      isQuiet = false;
      hasSeenEvent = true;
    }
    hadGrown = ends != null && !ends.equals(activity.ends());
    ends = activity.ends();
    lookedMs = nowMs;
    probedThenMs = probed.lastEventMs();
    if (!isQuiet) {
      long lastMs = lastEventMs(probed);
      boolean isOver = nowMs - lastMs >= limitMs;
      long earliestMs = earliestEventMs(probed);
      boolean mayBeSilent =
          nowMs - earliestMs >= limitMs
              && (steadiness.isEmpty()
                  || steadiness.stream().anyMatch(its -> its.isSteady(activity, nowMs)));
      silentSinceMs = mayBeSilent && isOver ? OptionalLong.of(lastMs) : OptionalLong.empty();
      suspectedSinceMs = mayBeSilent ? OptionalLong.of(earliestMs) : OptionalLong.empty();
      isQuiet = isOver;
    }
  }

  private Between search(SourceActivity activity, long nowMs) {
    long fromMs = WindowArithmetic.floor(firstMs, grainMs);
    OptionalLong found =
        activity.lastWindowMs(fromMs, WindowArithmetic.floor(nowMs, grainMs), grainMs);
    if (found.isEmpty()) {
      // If the last event has expired, older totals need not be stale for it.
      long atMs = steadiness.isEmpty() ? firstMs : Math.max(firstMs, nowMs - limitMs);
      return new Between(atMs, atMs);
    }
    long endMs = found.getAsLong() + grainMs;
    // Unless the end of that time is recorded, its events may have come at any later time.
    return new Between(
        found.getAsLong(), activity.offsetsAt(endMs).isPresent() ? Math.min(nowMs, endMs) : nowMs);
  }

  private long lastEventMs(KafkaHealthReport.Input probed) {
    return withHeldRecords(lastEvent.dated(probed.lastEventMs()), probed);
  }

  /** For an event from before the first look, the probe's time proves nothing. */
  private long earliestEventMs(KafkaHealthReport.Input probed) {
    long lastMs = lastEventMs(probed);
    return hasSeenEvent ? lastMs : Math.min(lastMs, withHeldRecords(lastEvent.fromMs, probed));
  }

  /**
   * What lies behind an open transaction may be events, if that began before the limit had passed.
   * A producer that only aborts is silent all the same, since its next one begins later.
   */
  private long withHeldRecords(long committedMs, KafkaHealthReport.Input probed) {
    return probed.heldSinceMs() != 0 && probed.heldSinceMs() - committedMs < limitMs
        ? Math.max(committedMs, probed.lastEventMs())
        : committedMs;
  }

  Optional<SilentSource> verdict() {
    String topic = job.topics().get(source);
    String name = job.sources().areSeveral() ? job.sources().list().get(source).name() : topic;
    boolean isSure = silentSinceMs.isPresent();
    return (isSure ? silentSinceMs : suspectedSinceMs)
        .stream()
            .mapToObj(sinceMs -> new SilentSource(source, name, topic, sinceMs, limitMs, isSure))
            .findAny();
  }
}
