package dev.weir.core.merge;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Sources;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One shard's merger: holds partials, says when a window is due, and drafts its result. Publisher
 * and standby run the same logic on the same partials; the host does the fencing and the writing.
 * One thread owns an instance.
 *
 * <p>A window is due as soon as its partials cover every partition. If they do not, it is due at
 * the cutoff, with input missing, and by then it has asked the partitions' leaders how much. But a
 * window that is already late has no deadline left to meet, so it waits for as long as readers are
 * still sending what they owe.
 */
public final class Merger {

  /** How long late windows wait after the last sign of progress. */
  public static final long PATIENCE_MS = 15_000;

  /**
   * After a node starts, it waits this long for readers, which may have started at the same time
   * and must first find their offsets.
   */
  private static final long START_GRACE_MS = 10_000;

  /**
   * To publish at the cutoff, a merger must have consumed the partials topic to within this of the
   * cutoff.
   */
  private static final long UNREAD_AT_CUTOFF_MS = 250;

  /**
   * If a merger only reaches a window at its cutoff, it waits this long for partition leaders to
   * say what is missing.
   */
  private static final long EDGES_WAIT_MS = 150;

  /** The same wait for a window that is already late. */
  private static final long LATE_EDGES_WAIT_MS = 500;

  /**
   * Leaders are asked about the live window, and about this many of the oldest unpublished ones.
   */
  private static final int OLD_WINDOWS_COUNTED = 16;

  /** A result of this size fails for some other reason than its size. */
  private static final int MOST_ROWS_NEVER_HALVED = 10_000;

  // How long a standby waits for a leader that is alive but stuck. A dead leader is detected
  // sooner, by its missing heartbeats.
  private static final long STANDBY_WAIT_MS = 1000;
  private static final long STANDBY_WAIT_WHEN_LATE_MS = 3000;

  /**
   * It waits a millisecond longer for so many strata of a tail. A node closes all its shards at
   * once, and a standby that fenced a leader for being busy would only begin the same work again.
   */
  private static final int TAIL_STRATA_PER_MS = 8;

  private static final int LONG_TAIL_STRATA = 5000;

  /**
   * What one merger is given.
   *
   * @param waitsForAll whether to be late rather than incomplete
   * @param room how many strata a window may have
   * @param maxBytes how many bytes of partials to hold
   */
  public record Settings(int shard, boolean waitsForAll, int room, long maxBytes) {}

  /** A result that is ready to publish, except that its late marks are not yet decided. */
  public record Draft(Result result, MergeDecision decision, WindowSums sums, boolean isWhole) {}

  private final CompiledJob compiled;
  private final Settings settings;
  private final DeadlineSchedule schedule;
  private final ShardLearner learner;
  private final IncrementalWindowSums running;
  private final long startedMs;
  private final NavigableMap<Long, PendingWindow> pending = new TreeMap<>();
  private final AwaitedPartials awaited = new AwaitedPartials();

  private final PartialSlabs slabs = new PartialSlabs();
  private PublicationLedger ledger;
  private SumsSpool spool = SumsSpool.NONE;
  private IntPredicate isByArrival = partition -> false;
  private int partitions;
  private long replacedMs = -1;
  private long transactionsCheckedToMs = Long.MAX_VALUE;
  private List<InputGaps> gaps = List.of(InputGaps.NONE);
  private long bytesHeld;
  private long nextOffset;
  private long progressMs;
  private long resumedMs;
  private long ledgerMovedMs;

  private boolean hasRehearsed;
  private boolean hasRehearsedSkipping;

  /**
   * Feed it the shard's partials from the ledger's resume offset on.
   *
   * @param startedMs when its node started
   */
  public Merger(
      CompiledJob compiled,
      Settings settings,
      PublicationLedger ledger,
      int partitions,
      long startedMs) {
    this.compiled = compiled;
    this.settings = settings;
    this.ledger = ledger;
    this.partitions = partitions;
    schedule = new DeadlineSchedule(compiled.job());
    running = new IncrementalWindowSums(compiled, settings.room());
    learner = new ShardLearner(compiled, running);
    nextOffset = ledger.resumeOffset();
    this.startedMs = startedMs;
    progressMs = startedMs;
  }

  /** Gives it room beyond its memory, which only a merger that waits for all uses. */
  public void spillsTo(SumsSpool sumsSpool) {
    spool = sumsSpool;
  }

  /** Tells it, before any partial, in which partitions windows lie between recorded cuts. */
  public void windowsAreByArrivalIn(IntPredicate partitions) {
    isByArrival = partitions;
  }

  /** Tells it how many partitions the input has now. */
  public void inputHas(int partitionCount) {
    if (partitionCount > partitions) {
      partitions = partitionCount;
      pending.values().forEach(window -> window.draft = null);
    }
  }

  /** Tells it that the input has transactions, though readers may have skipped all of them. */
  public void inputHasTransactions() {
    if (ledger.outliers().emptyShare() == 0) {
      ledger = ledger.remembering(ledger.outliers().withAMarker());
      pending.values().forEach(window -> window.draft = null);
    }
  }

  /**
   * Tells it up to when all the input's leaders have said whether it has transactions. A host whose
   * input cannot have any need not call this.
   */
  public void transactionsAreCheckedTo(long timeMs) {
    pending.forEach(
        (windowMs, window) -> {
          long endMs = schedule.endMs(windowMs);
          boolean changes = (endMs <= timeMs) != (endMs <= transactionsCheckedToMs);
          if (changes && window.draft != null && window.draft.sums().skipsAny()) {
            window.draft = null;
          }
        });
    transactionsCheckedToMs = timeMs;
  }

  /**
   * Tells it that the input was deleted and created again, perhaps with fewer partitions. Windows
   * that had begun by then may have had events in partitions that no reader will ever report.
   */
  public void inputWasReplaced(long byMs, int partitionCount) {
    if (byMs > replacedMs) {
      replacedMs = byMs;
      partitions = partitionCount;
      pending.values().forEach(window -> window.draft = null);
    }
  }

  /** Tells it where each source's log has lost its tail, or may have. */
  public void sourcesHave(List<InputGaps> found) {
    if (!found.equals(gaps)) {
      gaps = found;
      pending.values().forEach(window -> window.draft = null);
    }
  }

  /** Whether every source has, so that nothing is left to count. */
  private boolean hasLostInput(long windowMs) {
    return gaps.stream().allMatch(its -> isLost(its, windowMs));
  }

  private boolean isLost(InputGaps ofSource, long windowMs) {
    return windowMs <= replacedMs || ofSource.isLost(windowMs, schedule.endMs(windowMs));
  }

  private InputGaps gapsOf(int partition) {
    int source = gaps.size() == 1 ? 0 : compiled.job().sourceOf(partition);
    return source == Sources.NONE ? InputGaps.NONE : gaps.get(source);
  }

  private MergeDecision.Used allowingForGaps(MergeDecision.Used used, long windowMs) {
    InputGaps its = gapsOf(used.partition());
    if (isLost(its, windowMs)) {
      return used.asLossy();
    }
    return its.isInDoubt(windowMs, schedule.endMs(windowMs)) ? used.inDoubt() : used;
  }

  /** Takes the partial at an offset of the shard's partition of the partials topic. */
  public void accept(Partial partial, long offset, long nowMs) {
    nextOffset = offset + 1;
    long windowMs = partial.windowMs();
    if (settings.waitsForAll()) {
      awaited.saw(partial);
      if (awaited.isReadAgain(offset)) {
        wasInterrupted(nowMs);
      }
    }
    if (ledger.has(windowMs)) {
      return;
    }
    if (isOverfull(windowMs)) {
      if (settings.waitsForAll()) {
        awaited.dropped(windowMs, offset);
      }
      return;
    }
    if (windowMs > replacedMs) {
      inputHas(partial.header().partitions());
    }
    Partial held = hold(partial);
    boolean isNew = pending(windowMs).add(held, offset, partitions);
    pending(windowMs).heardMs = nowMs;
    bytesHeld += isNew ? held.bytes() : 0;
    if (schedule.isLate(windowMs, nowMs)) {
      progressMs = nowMs;
    }
    boolean isLive = !schedule.isLate(windowMs, nowMs) && windowMs <= schedule.windowOf(nowMs);
    if (isNew && (isLive || running.holds(windowMs))) {
      learner.catchUp();
      running.offer(windowMs, pending(windowMs).partials());
    }
  }

  private Partial hold(Partial partial) {
    if (spills(partial)) {
      return partial.withSumsIn(spool::add);
    }
    PendingWindow window = pending(partial.windowMs());
    if (window.bytes < PartialSlabs.WORTHWHILE_BYTES || !window.wants(partial, partitions)) {
      return partial;
    }
    learner.catchUp(); // It may still need what is in the free slabs.
    return partial.withSumsCopiedBy(bytes -> slabs.hold(partial.windowMs(), bytes));
  }

  /**
   * Forgets the partial of an {@link UnreadablePartialException}, so that its input is missing, and
   * gives its offset.
   */
  public long discard(Partial partial) {
    running.forget(partial.windowMs());
    bytesHeld -= partial.bytes();
    return pending(partial.windowMs()).discard(partial);
  }

  /** The offset from which the host must now feed it the partials again, if it dropped any. */
  public OptionalLong rewind(long nowMs) {
    long oldest = ledger.settledBeforeMs();
    OptionalLong from = awaited.rewindFor(oldest, nextOffset);
    if (from.isPresent()) {
      nextOffset = from.getAsLong();
      wasInterrupted(nowMs);
    }
    return from;
  }

  /**
   * Whether memory is so full that a partial must be dropped, which makes its offsets missing
   * unless it {@linkplain #rewind reads it again}. The oldest window may use 50% more, so that it
   * can always be published.
   */
  private boolean isOverfull(long windowMs) {
    return bytesHeld > settings.maxBytes() * (windowMs == ledger.settledBeforeMs() ? 3 : 2) / 2
        && !pending.isEmpty();
  }

  /** Half of the oldest window's extra memory is kept for the offsets of spilled partials. */
  private boolean spills(Partial partial) {
    return settings.waitsForAll()
        && partial.windowMs() == ledger.settledBeforeMs()
        && bytesHeld + partial.bytes() > settings.maxBytes() + settings.maxBytes() / 4;
  }

  /**
   * Tells it that it was cut off from the log, so that readers' silence until now is not held
   * against them.
   */
  public void wasInterrupted(long nowMs) {
    progressMs = resumedMs = nowMs;
  }

  /**
   * The window to publish next: one that can still be on time if there is one, else the oldest.
   *
   * @param readToMs every partial that was saved before this time has been accepted
   */
  public Optional<Long> due(long nowMs, long readToMs) {
    for (long w = schedule.liveWindow(nowMs) - schedule.windowLengthMs();
        schedule.endMs(w) <= nowMs;
        w += schedule.windowLengthMs()) {
      if (!ledger.has(w) && !schedule.isLate(w, nowMs)) {
        if (isReady(w, nowMs) || stopsWaiting(w, nowMs, readToMs)) {
          return Optional.of(markDue(w, nowMs));
        }
      }
    }
    if (awaitsLiveWindow(nowMs) && !isFull()) {
      return Optional.empty();
    }
    for (var entry : pending.headMap(nowMs - schedule.windowLengthMs(), true).entrySet()) {
      if (isReady(entry.getKey(), nowMs)) {
        return Optional.of(markDue(entry.getKey(), nowMs));
      }
    }
    long oldest = ledger.settledBeforeMs();
    // Once readers have moved past this window, their progress in later ones will not fill its
    // gaps.
    PendingWindow window = pending(oldest);
    long heardMs = window.isClosed(partitions) ? Math.max(window.heardMs, resumedMs) : progressMs;
    long quietMs = readToMs - Math.max(heardMs, schedule.cutoffMs(oldest));
    boolean isCounted = nowMs >= window.askedMs + LATE_EDGES_WAIT_MS;
    boolean isQuiet = quietMs > PATIENCE_MS && isCounted;
    boolean givesUp =
        settings.waitsForAll()
            ? isQuiet && awaited.haveReadersPassed(oldest, partitions) && cannotBeFilled(oldest)
            : isQuiet || isFull();
    return givesUp && schedule.isLate(oldest, nowMs)
        ? Optional.of(markDue(oldest, nowMs))
        : Optional.empty();
  }

  /** Whether its readers are done, and leaders have had time to count what those withdrew. */
  private boolean isReady(long windowMs, long nowMs) {
    PendingWindow window = pending(windowMs);
    return window.isFinished(partitions)
        && (!window.needsCount(partitions)
            || hasLostInput(windowMs)
            || window.isCounted(partitions, before(windowMs))
            || (window.askedMs > 0 && nowMs >= window.askedMs + LATE_EDGES_WAIT_MS));
  }

  /**
   * Whether waiting would not make a window whole. Readers that wait for all read it again until it
   * is published, and never get far beyond it, so one that has is of the other kind.
   */
  private boolean cannotBeFilled(long windowMs) {
    return gaps.stream().anyMatch(its -> isLost(its, windowMs))
        || pending(windowMs).isLeftToRecount()
        || awaited.isTooLarge(windowMs)
        || awaited.hasAnyReaderPassed(schedule.backlogHeldAtMs(windowMs));
  }

  /**
   * Whether older windows should wait for the one that has just ended. Transactions commit in
   * order, and after an outage each can take a second, so an old window could make the live one
   * late. The wait is short, and most of the time still goes to the backlog.
   */
  private boolean awaitsLiveWindow(long nowMs) {
    long lastEnded = compiled.job().windowOf(nowMs) - schedule.windowLengthMs();
    return !ledger.has(lastEnded)
        && !schedule.isLate(lastEnded, nowMs)
        && nowMs - schedule.endMs(lastEnded) < schedule.windowLengthMs() / 5;
  }

  private boolean stopsWaiting(long windowMs, long nowMs, long readToMs) {
    return !settings.waitsForAll()
        && nowMs >= schedule.cutoffMs(windowMs)
        && readToMs >= schedule.cutoffMs(windowMs) - UNREAD_AT_CUTOFF_MS
        && nowMs - startedMs > START_GRACE_MS
        && nowMs >= pending(windowMs).askedMs + EDGES_WAIT_MS;
  }

  /**
   * The time at which it starts to ask leaders about an unfinished window. Most windows are
   * finished by then.
   */
  public long countsFromMs(long windowMs) {
    return (schedule.endMs(windowMs) + schedule.cutoffMs(windowMs)) / 2;
  }

  /** What the host should ask of the input's leaders now, and answer with {@link #hear}. */
  public List<LeaderWindowOffsets.Request> edgesWanted(long nowMs) {
    NavigableSet<Long> windows = new TreeSet<>(List.of(schedule.liveWindow(nowMs)));
    LongStream.iterate(ledger.settledBeforeMs(), windowMs -> windowMs <= nowMs, schedule::endMs)
        .filter(windowMs -> !ledger.has(windowMs))
        .limit(OLD_WINDOWS_COUNTED)
        .forEach(windows::add);
    List<LeaderWindowOffsets.Request> requests = new ArrayList<>();
    for (long windowMs : windows) {
      boolean isOwed = !ledger.has(windowMs) && !hasLostInput(windowMs);
      if (isOwed && nowMs >= countsFromMs(windowMs) && pending(windowMs).needsCount(partitions)) {
        requests.add(pending(windowMs).request(windowMs, partitions, before(windowMs), nowMs));
      }
    }
    return requests;
  }

  /** Takes what leaders have said so far of a window's edges, by partition. */
  public void hear(long windowMs, Map<Integer, LeaderWindowOffsets> found) {
    if (!ledger.has(windowMs)) {
      pending(windowMs).hear(found);
    }
  }

  /** The same for what they have told the shard's other replica. */
  public void hearRelayed(long windowMs, Map<Integer, LeaderWindowOffsets> found) {
    if (pending.containsKey(windowMs)) {
      pending(windowMs).hearRelayed(found);
    }
  }

  /** Whether the host should publish what is due before it reads more partials. */
  public boolean isFull() {
    return bytesHeld > settings.maxBytes() * 3 / 4;
  }

  private long markDue(long windowMs, long nowMs) {
    PendingWindow window = pending(windowMs);
    window.dueSinceMs = Math.min(window.dueSinceMs, nowMs);
    return windowMs;
  }

  /**
   * Whether a standby has waited long enough for a leader that is alive to publish a due window. It
   * waits longer if the window is already late, since fencing a leader that is merely slow adds to
   * the delay.
   */
  public boolean standbyShouldPublish(long windowMs, long nowMs) {
    long dueSinceMs = pending(windowMs).dueSinceMs;
    long busyMs = running.tailStrata() / TAIL_STRATA_PER_MS;
    return dueSinceMs + busyMs + STANDBY_WAIT_MS <= schedule.abandonMs(windowMs)
        ? nowMs >= dueSinceMs + busyMs + STANDBY_WAIT_MS
        : nowMs >= Math.max(dueSinceMs, ledgerMovedMs) + busyMs + STANDBY_WAIT_WHEN_LATE_MS;
  }

  /** Whether its windows have so many groups that a close is short of CPU. */
  public boolean hasLongWindows() {
    return running.tailStrata() > LONG_TAIL_STRATA;
  }

  /**
   * Drafts a window's result. It returns the same object until another partial of the window
   * arrives.
   */
  public Draft draft(long windowMs) {
    PendingWindow window = pending(windowMs);
    if (window.draft == null) {
      learner.catchUp();
      List<MergeDecision.Used> used = used(windowMs);
      List<Partial> chosen = window.cover().partials();
      WindowSums sums =
          window.lessRoom > 0
              ? running.squeezed(chosen, window.lessRoom)
              : running.take(windowMs, chosen);
      window.draft = draft(windowMs, sums, used, window.isFinished(partitions));
    }
    return window.draft;
  }

  private List<MergeDecision.Used> used(long windowMs) {
    PendingWindow window = pending(windowMs);
    window.earlier = lastPublishedBefore(windowMs);
    boolean isBeforeFinal = ledger.has(windowMs - schedule.windowLengthMs());
    List<MergeDecision.Used> used = window.used(partitions, before(windowMs), isBeforeFinal);
    used.replaceAll(each -> allowingForGaps(each, windowMs));
    return used;
  }

  /**
   * Tells it that writing a draft took long and then failed. Once may be a broker's fault. After
   * that a large result is halved each time, or it might hold up the shard for ever.
   */
  public void couldNotWrite(Draft draft) {
    PendingWindow window = pending.get(draft.result().windowMs());
    int rows = draft.result().answers().stream().mapToInt(answer -> answer.rows().size()).sum();
    if (window != null && ++window.slowFailures > 1 && rows > MOST_ROWS_NEVER_HALVED) {
      window.lessRoom = draft.sums().table().roomForHalf();
      window.draft = null;
    }
  }

  /**
   * A throwaway draft from one partial, to warm up the JIT before the first close. The first draft
   * takes several times as long as later ones, and so does the first that extrapolates, so it gives
   * one of each.
   */
  public Optional<Draft> rehearsal(long windowMs) {
    PendingWindow window = pending.get(windowMs);
    Optional<Partial> sample =
        window == null || hasRehearsedSkipping ? Optional.empty() : window.sample(hasRehearsed);
    return sample.map(
        partial -> {
          hasRehearsed = true;
          hasRehearsedSkipping = !partial.ranges().isEmpty();
          WindowSums sums = running.emptySums();
          sums.add(partial);
          List<MergeDecision.Used> withUnread = new ArrayList<>();
          for (OffsetSpan span : partial.spans()) {
            PartitionWindowOffsets longer =
                new PartitionWindowOffsets(span.from(), span.to() + 1, true);
            withUnread.add(new MergeDecision.Used(span.partition(), false, longer, true));
          }
          return draft(windowMs, sums, withUnread, false);
        });
  }

  private Draft draft(
      long windowMs, WindowSums sums, List<MergeDecision.Used> used, boolean isWhole) {
    sums.close(used, learner.pastRates());
    boolean isChecked = schedule.endMs(windowMs) <= transactionsCheckedToMs;
    PriorWindowEvidence priorEvidence = learner.priorEvidence(sums, ledger.outliers(), isChecked);
    List<Long> ids = sums.partials().stream().map(partial -> partial.header().id()).toList();
    int shard = settings.shard();
    Result result = ResultBuilder.result(compiled, windowMs, shard, sums, priorEvidence);
    return new Draft(
        result.withStragglers(Stragglers.before(used)),
        new MergeDecision(
            windowMs,
            shard,
            sums.wasCrowded() ? MergeDecision.METHOD : MergeDecision.methodOf(result, used),
            "",
            used,
            ids,
            sums.room(),
            priorEvidence,
            sums.past(),
            List.of()),
        sums,
        isWhole);
  }

  private List<PartitionWindowOffsets> lastPublishedBefore(long windowMs) {
    var last = ledger.boundaries().byTime().floorEntry(windowMs);
    return last != null ? last.getValue() : pending.firstEntry().getValue().predecessor;
  }

  /** Each partition's extent in the window before. */
  private IntFunction<PartitionWindowOffsets> before(long windowMs) {
    IntFunction<PartitionWindowOffsets> ofAny = extentsBefore(windowMs);
    Sources sources = compiled.job().sources();
    return p -> sources.isNewAt(p, windowMs) ? PartitionWindowOffsets.UNKNOWN : ofAny.apply(p);
  }

  private IntFunction<PartitionWindowOffsets> extentsBefore(long windowMs) {
    PendingWindow unpublished = pending.get(windowMs - schedule.windowLengthMs());
    if (unpublished != null) {
      return p -> unpublished.used(p, PartitionWindowOffsets.UNKNOWN).trustedExtent();
    }
    List<PartitionWindowOffsets> extents =
        ledger.boundaries().byTime().getOrDefault(windowMs, pending(windowMs).predecessor);
    return partition -> PublishedEndOffsets.extentIn(extents, partition);
  }

  /**
   * Looks up those published neighbours of a window of which it knows nothing: they are of another
   * version of the job, or the ledger was rebuilt, or they came before this merger started.
   *
   * @param decided as {@code ShardLog.decidedAt}
   * @return false if an answer is still to come
   */
  public boolean meetNeighbours(
      long windowMs, long nowMs, LongFunction<Optional<List<MergeDecision.Used>>> decided) {
    if (ledger.has(windowMs) || windowMs > nowMs) {
      return true;
    }
    PendingWindow window = pending(windowMs);
    Optional<List<MergeDecision.Used>> before = Optional.of(List.of());
    Optional<List<MergeDecision.Used>> after = Optional.of(List.of());
    if (window.predecessor.isEmpty()
        && ledger.has(windowMs - schedule.windowLengthMs())
        && !ledger.boundaries().byTime().containsKey(windowMs)) {
      before = decided.apply(windowMs - 1);
      before.ifPresent(window::follows);
    }
    long endMs = schedule.endMs(windowMs);
    if (window.successor.isEmpty() && ledger.has(endMs) && schedule.isLate(windowMs, nowMs)) {
      after = decided.apply(endMs);
      after.ifPresent(window::precedes);
    }
    return before.isPresent() && after.isPresent();
  }

  /** A draft's decision, with the late marks for a commit requested now. */
  public MergeDecision decide(Draft draft, long nowMs) {
    long windowMs = draft.result().windowMs();
    return draft
        .decision()
        .withLate(
            compiled.job().queries().stream()
                .map(query -> schedule.isLate(windowMs, query.deadlineMs(), nowMs))
                .toList());
  }

  /**
   * Takes the large events that a recount found, to be saved in the next ledger. It does no harm if
   * they are lost.
   */
  public void hear(LargestEventsReport recount) {
    ledger = ledger.remembering(ledger.outliers().after(recount));
  }

  /** The ledger to commit together with a window's result. */
  public PublicationLedger ledgerWith(long windowMs) {
    long resume = Math.min(nextOffset, awaited.firstDropped());
    for (var entry : pending.entrySet()) {
      if (entry.getKey() != windowMs) {
        resume = Math.min(resume, entry.getValue().firstOffset);
      }
    }
    Draft draft = pending(windowMs).draft;
    OutlierMemory outliers = ledger.outliers();
    IntFunction<PartitionWindowOffsets> before = before(windowMs);
    List<PartitionWindowOffsets> extents =
        IntStream.range(0, partitions)
            .mapToObj(p -> pending(windowMs).used(p, before.apply(p)))
            .map(
                used ->
                    isLost(gapsOf(used.partition()), windowMs)
                        ? PartitionWindowOffsets.UNKNOWN
                        : used.trustedExtent())
            .toList();
    return ledger
        .plus(windowMs, schedule.endMs(windowMs), resume)
        .reaching(schedule.endMs(windowMs), extents)
        .remembering(draft == null ? outliers : outliers.after(compiled, draft.sums()));
  }

  /** Takes a committed ledger, its own or another's, and learns from the windows in it. */
  public void settle(PublicationLedger committed, long nowMs) {
    boolean hasNewOldest = committed.settledBeforeMs() > ledger.settledBeforeMs();
    if (settings.waitsForAll() && hasNewOldest) {
      resumedMs = nowMs; // Readers fill gaps one window at a time, oldest first.
    }
    pending.keySet().stream().filter(committed::has).toList().forEach(this::postponeLearning);
    ledger = committed;
    ledgerMovedMs = nowMs;
    awaited.settle(committed);
    for (long windowMs : List.copyOf(pending.keySet())) {
      if (committed.has(windowMs)) {
        PendingWindow window = pending.remove(windowMs);
        running.forget(windowMs);
        bytesHeld -= window.bytes;
        slabs.release(windowMs);
        long previousMs = windowMs - schedule.windowLengthMs();
        if (window.draft != null && !committed.has(previousMs)) {
          pending(previousMs).precedes(window.draft.decision().used());
        }
        if (window.draft != null && learner.wants(windowMs) && window.isWorthLearning()) {
          learner.learn(windowMs, window.draft.sums());
        }
        if (window.draft != null) {
          running.release(window.draft.sums());
        }
      } else if (committed.boundaries().byTime().containsKey(windowMs)) {
        // That draft may have been made before the end of the previous window was known.
        pending.get(windowMs).draft = null;
      }
    }
    if (hasNewOldest) {
      spool.clear();
    }
  }

  /** A standby learns from a long window after the close, when the next one's partials come. */
  private void postponeLearning(long windowMs) {
    PendingWindow window = pending(windowMs);
    if (window.draft == null
        && hasLongWindows()
        && learner.wants(windowMs)
        && window.isFinished(partitions)
        && running.hasAdded(windowMs, window.cover().partials())) {
      List<MergeDecision.Used> used = used(windowMs);
      WindowSums sums = running.take(windowMs, window.cover().partials());
      learner.postpone(windowMs, sums, used);
    }
  }

  public PublicationLedger ledger() {
    return ledger;
  }

  /** The end of the oldest window that is not published. */
  public long owedSinceMs() {
    return schedule.endMs(ledger.settledBeforeMs());
  }

  /** What readers should be told now. */
  public SamplePlan plan() {
    return learner.plan().settledBefore(ledger.settledBeforeMs());
  }

  public double rowsKeptShare() {
    return learner.rowsKeptShare();
  }

  public long bytesHeld() {
    return bytesHeld;
  }

  private PendingWindow pending(long windowMs) {
    return pending.computeIfAbsent(windowMs, w -> new PendingWindow(isByArrival));
  }
}
