package dev.weir.core.recount;

import dev.weir.core.job.Job;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Which windows await a recount, in what order, and which are settled: recounted, or in no need of
 * it. It is saved in the same transaction as each recount, and is complete in itself, so only the
 * last one saved is needed. Seeing a result again changes nothing. One thread owns an instance.
 */
public final class RecountBacklog {

  /** How badly a result needs a recount, from the most to the least. */
  public enum Need {
    /** Input was missing. */
    OPEN,
    /** An estimate that is flagged for another reason. */
    DEGRADED,
    SAMPLED,
    NONE;

    public Need orWorse(Need other) {
      return compareTo(other) <= 0 ? this : other;
    }
  }

  private static final int VERSION = 1;

  /** Once shards have been raised, it says how many there are. */
  private static final int VERSION_WITH_SHARDS = 2;

  /** About eleven days of 10 s windows, and 300 kB when saved. */
  private static final int MOST_WINDOWS = 100_000;

  /** An older pane that is absent has merely expired, and by default so has its input. */
  private static final long LOST_PANE_PATIENCE_MS = 6 * 24 * 3_600_000L;

  /** A window of which some shards have no result yet. */
  private record Incomplete(BitSet shards, Need need) {}

  private final LongFunction<Job> jobAt;
  private final String recountsId;
  private final long[] resultOffsets;
  private final long[] paneOffsets;

  /** By version of the job and shard, the time before which it has looked for absent panes. */
  private final Map<Long, long[]> passedToMs = new HashMap<>();

  private final NavigableMap<Long, Incomplete> incomplete = new TreeMap<>();
  private final Map<Need, NavigableSet<Long>> waiting = new EnumMap<>(Need.class);

  private ThinWindows thin = new ThinWindows();

  /** Its resume offset is in shard 0's partition of the recounts topic. */
  private PublicationLedger settled;

  /**
   * An empty backlog, for the recounts topic that Kafka knows by this id.
   *
   * @param jobAt the version of the job that holds in a window
   */
  public RecountBacklog(
      LongFunction<Job> jobAt, int shards, long firstWindowMs, String recountsId) {
    this.jobAt = jobAt;
    this.recountsId = recountsId;
    resultOffsets = new long[shards];
    paneOffsets = new long[shards];
    settled = PublicationLedger.startingAt(firstWindowMs);
    Stream.of(Need.OPEN, Need.DEGRADED, Need.SAMPLED).forEach(n -> waiting.put(n, new TreeSet<>()));
  }

  /** Takes one shard's result, which ends just before an offset of the results topic. */
  public void saw(long windowMs, int shard, Need need, long nextOffset) {
    resultOffsets[shard] = nextOffset;
    saw(windowMs, shard, need);
  }

  /** Notes how much of a window a shard's result skipped, before that result is taken. */
  public void sawSkipped(long windowMs, long events, long unopened) {
    if (!settled.has(windowMs)) {
      thin.saw(windowMs, events, unopened);
    }
  }

  /** Takes a pane of a job with a composed query, which speaks for all its queries. */
  public void sawPane(long paneMs, int shard, Need need, long nextOffset) {
    paneOffsets[shard] = nextOffset;
    saw(paneMs, shard, need);
  }

  /**
   * Notes that it has been given all that is left of a shard's panes of a version of the job, from
   * {@code versionMs} to {@code toMs}. The others were deleted unread, and may have been estimates.
   */
  public void passPanes(int shard, long versionMs, long toMs, long nowMs) {
    long[] passed = passedToMs.computeIfAbsent(versionMs, ms -> new long[shardsAt(ms)]);
    long lengthMs = jobAt.apply(versionMs).windowLengthMs();
    long oldestMs = Math.max(nowMs - LOST_PANE_PATIENCE_MS, toMs - MOST_WINDOWS * lengthMs);
    long doneMs = Math.max(versionMs, Math.max(passed[shard], settled.settledBeforeMs()));
    for (long ms = toMs - lengthMs; ms >= Math.max(oldestMs, doneMs); ms -= lengthMs) {
      if (!incomplete.containsKey(ms) || !incomplete.get(ms).shards().get(shard)) {
        saw(ms, shard, Need.DEGRADED);
      }
    }
    passed[shard] = Math.max(passed[shard], toMs);
  }

  /** Whether {@link #passPanes} has nothing more to find in a version before a time. */
  public boolean hasPassed(long versionMs, long toMs) {
    return settled.settledBeforeMs() >= toMs
        || Arrays.stream(passedToMs.getOrDefault(versionMs, new long[1]))
            .allMatch(ms -> ms >= toMs);
  }

  /** Notes that a shard's results before an offset say nothing that it needs. */
  public void passResults(int shard, long nextOffset) {
    resultOffsets[shard] = nextOffset;
  }

  private void saw(long windowMs, int shard, Need need) {
    if (hasSeen(windowMs)) {
      return;
    }
    Incomplete before = incomplete.getOrDefault(windowMs, new Incomplete(new BitSet(), need));
    before.shards().set(shard);
    Need worst = need.orWorse(before.need());
    if (before.shards().cardinality() < shardsAt(windowMs)) {
      incomplete.put(windowMs, new Incomplete(before.shards(), worst));
    } else if (!isWanted(worst, jobAt.apply(windowMs).recounts())) {
      settle(windowMs, settled.resumeOffset());
    } else {
      incomplete.remove(windowMs);
      waiting.get(worst).add(windowMs);
    }
  }

  private int shardsAt(long windowMs) {
    return jobAt.apply(windowMs).shardsOr(resultOffsets.length);
  }

  /** Takes a window whose result has turned out to lack input, though it may be settled. */
  public void reopen(long windowMs) {
    incomplete.remove(windowMs);
    waiting.values().forEach(windows -> windows.remove(windowMs));
    waiting.get(Need.OPEN).add(windowMs);
  }

  /** Whether every shard's result of a window has come. */
  public boolean hasSeen(long windowMs) {
    return settled.has(windowMs) || isWaiting(windowMs);
  }

  /** Whether a window has been recounted, or was found not to need it, even if it was reopened. */
  public boolean wasSettled(long windowMs) {
    return settled.has(windowMs);
  }

  public static boolean isWanted(Need need, Job.Recounts setting) {
    return switch (setting) {
      case ALL -> need != Need.NONE;
      case DEGRADED -> need == Need.OPEN || need == Need.DEGRADED;
      case OFF -> need == Need.OPEN; // Not to be recounted, but stragglers may lie before it.
    };
  }

  private boolean isWaiting(long windowMs) {
    return waiting.values().stream().anyMatch(windows -> windows.contains(windowMs));
  }

  /**
   * Notes that a window will never be recounted again.
   *
   * @param recountsOffset every recount before this offset has been settled
   */
  public void settle(long windowMs, long recountsOffset) {
    incomplete.remove(windowMs);
    waiting.values().forEach(windows -> windows.remove(windowMs));
    thin.remove(windowMs);
    if (!settled.has(windowMs)) {
      settled =
          settled.plus(windowMs, windowMs + jobAt.apply(windowMs).windowLengthMs(), recountsOffset);
    }
  }

  /**
   * Open windows, then {@link ThinWindows}, then the others by their need. Among equals the oldest
   * goes first, whose input will expire first.
   */
  public List<Long> next(int count) {
    return next(count, windowMs -> true);
  }

  /** The same among those that are ready. The others keep their places. */
  public List<Long> next(int count, LongPredicate isReady) {
    return Stream.concat(
            Stream.concat(
                waiting.get(Need.OPEN).stream(), thin.thinnestFirst().filter(this::isWaiting)),
            waiting.values().stream().flatMap(NavigableSet::stream))
        .distinct()
        .filter(isReady::test)
        .limit(count)
        .toList();
  }

  public RecountUrgency urgency(long windowMs) {
    return waiting.get(Need.OPEN).contains(windowMs) ? RecountUrgency.OPEN : thin.urgency(windowMs);
  }

  /** They are saved in a record of their own, which older builds pass over. */
  public ThinWindows thinWindows() {
    return thin;
  }

  /** Takes the thin windows that were saved with it, or before. */
  public void restore(ThinWindows saved) {
    thin = saved;
    saved.thinnestFirst().filter(settled::has).toList().forEach(saved::remove);
  }

  public int waiting(Need need) {
    return waiting.get(need).size();
  }

  public OptionalLong oldestWaitingMs() {
    return waiting.values().stream()
        .filter(windows -> !windows.isEmpty())
        .mapToLong(NavigableSet::first)
        .min();
  }

  /** If so, further results should stay unread until some windows are settled. */
  public boolean isFull() {
    while (incomplete.size() > MOST_WINDOWS) {
      incomplete.pollFirstEntry(); // The rest of its result has expired, or was deleted.
    }
    return waiting.values().stream().mapToInt(NavigableSet::size).sum() >= MOST_WINDOWS;
  }

  /** Where to go on reading a shard's results. */
  public long resultOffset(int shard) {
    return resultOffsets[shard];
  }

  public long paneOffset(int shard) {
    return paneOffsets[shard];
  }

  public long recountsOffset() {
    return settled.resumeOffset();
  }

  public byte[] toBytes() {
    WireWriter out =
        resultOffsets.length == shardsAt(0)
            ? new WireWriter().number(VERSION)
            : new WireWriter().number(VERSION_WITH_SHARDS).number(resultOffsets.length);
    out.bytes(settled.toBytes());
    for (long offset : resultOffsets) {
      out.number(offset);
    }
    for (NavigableSet<Long> all : waiting.values()) {
      List<Long> windows = all.stream().filter(windowMs -> !settled.has(windowMs)).toList();
      out.number(windows.size());
      long previousMs = 0;
      for (long windowMs : windows) {
        out.number(windowMs - previousMs);
        previousMs = windowMs;
      }
    }
    out.number(incomplete.size());
    incomplete.forEach(
        (windowMs, seen) ->
            out.number(windowMs).bytes(seen.shards().toByteArray()).text(seen.need().name()));
    out.text(recountsId);
    List<Long> reopened = waiting.get(Need.OPEN).stream().filter(settled::has).toList();
    if (!reopened.isEmpty() || Arrays.stream(paneOffsets).anyMatch(offset -> offset > 0)) {
      Arrays.stream(paneOffsets).forEach(out::number);
    }
    // Older builds stop reading before these, whose recounts they might write a second time.
    reopened.forEach(out::number);
    return out.seal();
  }

  /**
   * Empty if the bytes are not a backlog, or belong to a recounts topic that has been deleted. In
   * that case the windows that they list as settled must be recounted again.
   */
  public static Optional<RecountBacklog> parse(
      LongFunction<Job> jobAt, int shards, String recountsId, byte[] bytes) {
    return WireReader.parse(
        bytes,
        in -> {
          long version = in.number();
          var backlog = new RecountBacklog(jobAt, shards, 0, recountsId);
          if (version == VERSION_WITH_SHARDS) {
            return backlog.read(in, in.count());
          }
          return version == VERSION ? backlog.read(in, backlog.shardsAt(0)) : null;
        });
  }

  private RecountBacklog read(WireReader in, int savedShards) {
    settled = PublicationLedger.parse(in.bytes()).orElseThrow();
    for (int shard = 0; shard < savedShards; shard++) {
      resultOffsets[shard] = in.number();
    }
    for (NavigableSet<Long> windows : waiting.values()) {
      long windowMs = 0;
      for (int left = in.count(); left > 0; left--) {
        windowMs += in.number();
        windows.add(windowMs);
      }
    }
    for (int left = in.count(); left > 0; left--) {
      incomplete.put(
          in.number(), new Incomplete(BitSet.valueOf(in.bytes()), Need.valueOf(in.text())));
    }
    boolean hasId = in.remaining() > Integer.BYTES; // More than the checksum is left.
    if (hasId && !recountsId.equals(in.text())) {
      return null;
    }
    if (in.remaining() > Integer.BYTES) {
      Arrays.setAll(paneOffsets, shard -> shard < savedShards ? in.number() : 0);
    }
    while (in.remaining() > Integer.BYTES) {
      reopen(in.number());
    }
    return this;
  }
}
