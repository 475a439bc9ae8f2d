package dev.weir.core.merge;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/**
 * One shard's merger: holds partials, says when a window is due, and drafts its result. Publisher
 * and standby run the same logic on the same partials; the host does the fencing and the writing.
 * One thread owns an instance.
 */
public final class Merger {

  /** How long late windows wait after the last sign of progress. */
  public static final long PATIENCE_MS = 15_000;

  /** A result of this size fails for some other reason than its size. */
  private static final int MOST_ROWS_NEVER_HALVED = 10_000;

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
  private final AwaitedPartials awaited = new AwaitedPartials();
  private final PartialMemory memory;
  private final PendingWindows windows;
  private final DueWindows due;
  private final Rehearsals rehearsals;

  private long transactionsCheckedToMs = Long.MAX_VALUE;
  private int mostRatesBytes = PastStratumRates.MOST_BYTES;
  private boolean standsBy;
  private long nextOffset;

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
    schedule = new DeadlineSchedule(compiled.job());
    running = new IncrementalWindowSums(compiled, settings.room());
    learner = new ShardLearner(compiled, running);
    rehearsals = new Rehearsals(compiled);
    memory = new PartialMemory(settings, ledger.settledBeforeMs());
    nextOffset = ledger.resumeOffset();
    windows = new PendingWindows(compiled, ledger, partitions);
    due = new DueWindows(schedule, settings.waitsForAll(), windows, memory, awaited, startedMs);
  }

  /** Gives it room for the sums of partials beyond its memory. */
  public void spillsTo(SumsSpool sumsSpool) {
    memory.spillsTo(sumsSpool);
  }

  /** Tells it the largest record that the log takes. A decision is one, and half may be rates. */
  public void limitDecisionsTo(int bytes) {
    mostRatesBytes = Math.min(PastStratumRates.MOST_BYTES, bytes / 2);
  }

  /** Gives it another share of its node's heap, as in its {@link Settings}. */
  public void resize(int room, long maxBytes) {
    running.resize(room);
    memory.limitTo(maxBytes);
  }

  /** Tells it whether another replica is expected to publish. */
  public void standsBy(boolean isStandby) {
    standsBy = isStandby;
  }

  /** Tells it, before any partial, in which partitions windows lie between recorded cuts. */
  public void windowsAreByArrivalIn(IntPredicate partitions) {
    windows.isByArrival = partitions;
  }

  /** Tells it how many partitions the input has now. */
  public void inputHas(int partitionCount) {
    windows.inputHas(partitionCount);
  }

  /**
   * Tells it that the input was deleted and created again, perhaps with fewer partitions. Windows
   * that had begun by then may have had events in partitions that no reader will ever report.
   */
  public void inputWasReplaced(long byMs, int partitionCount) {
    windows.inputWasReplaced(byMs, partitionCount);
  }

  /** Tells it where each source's log has lost its tail, or may have. */
  public void sourcesHave(List<InputGaps> found) {
    windows.sourcesHave(found);
  }

  /** Tells it whether Kafka can replace any of the input's leaders, which is worth waiting for. */
  public void inputIsReplicated(boolean isReplicated) {
    due.inputIsReplicated(isReplicated);
  }

  /** Tells it that the input has transactions, though readers may have skipped all of them. */
  public void inputHasTransactions() {
    if (windows.ledger.outliers().emptyShare() == 0) {
      windows.ledger = windows.ledger.remembering(windows.ledger.outliers().withAMarker());
      windows.forgetDrafts();
    }
  }

  /**
   * Tells it up to when all the input's leaders have said whether it has transactions. A host whose
   * input cannot have any need not call this.
   */
  public void transactionsAreCheckedTo(long timeMs) {
    windows.byStart.forEach(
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
   * Takes the partial at an offset of the shard's partition of the partials topic.
   *
   * @return false if it had no memory for the partial, whose input will be missing
   */
  public boolean accept(Partial partial, long offset, long nowMs) {
    nextOffset = offset + 1;
    long windowMs = partial.windowMs();
    if (settings.waitsForAll()) {
      awaited.saw(partial);
      if (awaited.isReadAgain(offset)) {
        wasInterrupted(nowMs);
      }
    }
    if (windows.ledger.has(windowMs)) {
      return true;
    }
    if (memory.hasNoRoomFor(windowMs)) {
      leaveOut(partial, offset);
      return settings.waitsForAll() && !awaited.isTooLarge(windowMs);
    }
    windows.notePartitionsOf(partial);
    PendingWindow window = windows.get(windowMs);
    boolean isNew = window.wants(partial, windows.partitions);
    if (isNew) {
      window.add(memory.hold(partial, offset, learner::catchUp), offset, nowMs);
    }
    window.heardMs = nowMs;
    if (schedule.isLate(windowMs, nowMs)) {
      due.sawProgress(nowMs);
    }
    if (isNew && addsAtOnce(windowMs, nowMs)) {
      addWhatIsSure(windowMs, nowMs);
    }
    return true;
  }

  /**
   * Tells it which gaps helpers are to read as others' rivals, and has it add the partials that
   * have waited long enough to hear of one. Call it whenever no window is due.
   */
  public void expectRivals(List<Gap> contested, long nowMs) {
    long windowMs = schedule.liveWindow(nowMs);
    if (contested.stream().anyMatch(gap -> gap.windowMs() == windowMs && gap.isTail())) {
      due.awaitHelpers(windowMs);
    }
    PendingWindow window = windows.byStart.get(windowMs);
    if (window == null || window.draft != null) {
      return;
    }
    // After the close, an added partial is more likely to be used than its rival.
    if (window.toAdd.expect(contested, windowMs)
        && nowMs < schedule.endMs(windowMs)
        && window.toAdd.takeBackRivalled()) {
      running.forget(windowMs);
    }
    if (hasLongWindows() && addsAtOnce(windowMs, nowMs)) {
      addWhatIsSure(windowMs, nowMs);
    }
  }

  /**
   * A reader may die after it has sent a partial, and before it has told the planners so. Rescuers
   * then read those offsets again. So in a long window a partial waits for the orders to show that,
   * or for its reader to end the window.
   */
  private void addWhatIsSure(long windowMs, long nowMs) {
    PendingWindow window = windows.get(windowMs);
    boolean isOpen = nowMs < schedule.endMs(windowMs);
    long heardOfMs = nowMs - new HelpSchedule(schedule).rescueIsHeardOfMs();
    boolean isLong = hasLongWindows();
    List<Partial> sure =
        window.toAdd.sure(
            each ->
                !isLong
                    || ((each.atMs() <= heardOfMs || window.toAdd.hasReaderEnded(each.partial()))
                        && (isOpen
                            || each.partial().ranges().isEmpty()
                            || !window.hasFewSamples())));
    if (running.lacksAnyOf(windowMs, sure)) {
      learner.catchUp();
      try {
        running.offer(windowMs, sure);
      } catch (SpoolUnavailableException leftForLater) {
        running.forget(windowMs);
      }
    }
  }

  /**
   * Passes over a partial. Its offsets are missing, unless it is {@linkplain #rewind read again}.
   */
  public void leaveOut(Partial partial, long offset) {
    nextOffset = offset + 1;
    long windowMs = partial.windowMs();
    if (settings.waitsForAll()) {
      awaited.dropped(windowMs, offset);
    } else if (!windows.ledger.has(windowMs)
        && (windows.byStart.containsKey(windowMs) || !memory.hasNoRoomFor(windowMs))) {
      windows.get(windowMs).leaveOut(partial);
    }
  }

  /** While a long window closes, a standby leaves the CPU to the shards that its node leads. */
  private boolean addsAtOnce(long windowMs, long nowMs) {
    if (schedule.isLate(windowMs, nowMs) || windowMs > schedule.windowOf(nowMs)) {
      return running.holds(windowMs);
    }
    return !standsBy
        || !hasLongWindows()
        || nowMs < schedule.endMs(windowMs)
        || !running.holds(windowMs);
  }

  /**
   * Forgets the partial of an {@link UnreadablePartialException}, so that its input is missing. A
   * spool seldom loses only one, and each would cost a new pass over the window, so those go with
   * it.
   *
   * @return their offsets
   */
  public List<Long> discard(Partial partial) {
    running.forget(partial.windowMs());
    PendingWindow window = windows.get(partial.windowMs());
    List<Long> offsets = new ArrayList<>();
    for (Partial lost : PartialMemory.lostWith(partial, window.partials())) {
      memory.discard(lost);
      offsets.add(window.discard(lost));
    }
    return offsets;
  }

  /** The offset from which the host must now feed it the partials again, if it dropped any. */
  public OptionalLong rewind(long nowMs) {
    long oldest = windows.ledger.settledBeforeMs();
    OptionalLong from = awaited.rewindFor(oldest, nextOffset);
    if (from.isPresent()) {
      nextOffset = from.getAsLong();
      wasInterrupted(nowMs);
    }
    return from;
  }

  /**
   * Tells it that it was cut off from the log, so that readers' silence until now is not held
   * against them.
   */
  public void wasInterrupted(long nowMs) {
    due.wasInterrupted(nowMs);
  }

  /**
   * The window to publish next: one that can still be on time if there is one, else the oldest.
   *
   * @param readToMs every partial that was saved before this time has been accepted
   */
  public Optional<Long> due(long nowMs, long readToMs) {
    return due.next(nowMs, readToMs, hasLongWindows());
  }

  /**
   * The time at which it starts to ask leaders about an unfinished window. Most windows are
   * finished by then.
   */
  public long countsFromMs(long windowMs) {
    return due.countsFromMs(windowMs);
  }

  /** The offsets that it lacks, and that some reader should be asked for. */
  public List<Gap> gaps(long nowMs) {
    return windows.gaps(nowMs, settings.waitsForAll()).stream()
        .filter(gap -> !awaited.hasYetToRead(gap.windowMs(), nextOffset))
        .toList();
  }

  /** The offsets that it has only a sample of, and that idle readers might read in full. */
  public List<Gap> worthReadingAgain(long nowMs) {
    return settings.waitsForAll() ? List.of() : windows.worthReadingAgain(nowMs);
  }

  /** What the host should ask of the input's leaders now, and answer with {@link #hear}. */
  public List<LeaderWindowOffsets.Request> edgesWanted(long nowMs) {
    return due.edgesWanted(nowMs);
  }

  /**
   * Whether a standby has waited long enough for a leader that is alive to publish a due window. It
   * waits longer if the window is already late, since fencing a leader that is merely slow adds to
   * the delay.
   */
  public boolean standbyShouldPublish(long windowMs, long nowMs) {
    return due.standbyShouldPublish(windowMs, nowMs, running.tailStrata());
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
    return windows.meetNeighbours(windowMs, nowMs, decided);
  }

  /** Takes what leaders have said so far of a window's edges, by partition. */
  public void hear(long windowMs, Map<Integer, LeaderWindowOffsets> found) {
    if (!windows.ledger.has(windowMs)) {
      windows.get(windowMs).hear(found);
    }
  }

  /** The same for what they have told the shard's other replica. */
  public void hearRelayed(long windowMs, Map<Integer, LeaderWindowOffsets> found) {
    if (windows.byStart.containsKey(windowMs)) {
      windows.get(windowMs).hearRelayed(found);
    }
  }

  /** Takes the note of a partial that it may have missed. */
  public void hearOfLoss(LossNote note) {
    if (!windows.ledger.has(note.windowMs())) {
      windows.get(note.windowMs()).hear(note);
    }
  }

  /** Whether the host should publish what is due before it reads more partials. */
  public boolean isFull() {
    return memory.isFull();
  }

  /** How many strata its windows have beyond those that it studies one by one. */
  public int tailStrata() {
    return running.tailStrata();
  }

  /** How many partials drafts have thrown away the sums of, since the last call. */
  public int takeAddedInVain() {
    return running.takeAddedInVain();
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
    PendingWindow window = windows.get(windowMs);
    if (window.draft == null) {
      learner.catchUp();
      List<MergeDecision.Used> used = windows.used(windowMs);
      List<Partial> chosen = window.cover().partials();
      WindowSums sums =
          window.lessRoom > 0
              ? running.squeezed(chosen, window.lessRoom)
              : running.take(windowMs, chosen);
      window.draft = draft(windowMs, sums, used, window.isFinished(windows.partitions));
    }
    return window.draft;
  }

  /**
   * Tells it that writing a draft took long and then failed. Twice may be a passing delay, and each
   * new attempt has longer. After that a large result is halved each time, or it might hold up the
   * shard for ever.
   */
  public void couldNotWrite(Draft draft) {
    PendingWindow window = windows.byStart.get(draft.result().windowMs());
    int rows = draft.result().answers().stream().mapToInt(answer -> answer.rows().size()).sum();
    if (window != null && ++window.slowFailures > 2 && rows > MOST_ROWS_NEVER_HALVED) {
      window.lessRoom = draft.sums().table().roomForHalf();
      window.draft = null;
    }
  }

  /** A throwaway draft, if one of its {@link Rehearsals} is due. */
  public Optional<Draft> rehearsal(long windowMs) {
    Optional<Rehearsals.Window> next =
        Optional.ofNullable(windows.byStart.get(windowMs))
            .flatMap(window -> rehearsals.next(window.partials(), hasLongWindows()));
    try {
      return next.map(
          window -> {
            WindowSums sums = running.emptySums();
            sums.add(window.partial());
            return draft(windowMs, sums, window.used(), false);
          });
    } catch (UnreadablePartialException | SpoolUnavailableException leftToTheClose) {
      return Optional.empty();
    }
  }

  private Draft draft(
      long windowMs, WindowSums sums, List<MergeDecision.Used> used, boolean isWhole) {
    sums.close(used, learner.pastRates(), mostRatesBytes);
    boolean isChecked = schedule.endMs(windowMs) <= transactionsCheckedToMs;
    PriorWindowEvidence priorEvidence =
        learner.priorEvidence(sums, windows.ledger.outliers(), isChecked);
    List<Long> ids = sums.partials().stream().map(partial -> partial.header().id()).toList();
    int shard = settings.shard();
    Result result = ResultBuilder.result(compiled, windowMs, shard, sums, priorEvidence);
    return new Draft(
        result.withStragglers(Stragglers.before(used)),
        new MergeDecision(
            windowMs,
            shard,
            MergeDecision.METHOD,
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
    windows.ledger = windows.ledger.remembering(windows.ledger.outliers().after(recount));
  }

  /** The ledger to commit together with a window's result. */
  public PublicationLedger ledgerWith(long windowMs) {
    long resume = Math.min(nextOffset, awaited.firstDropped());
    for (var entry : windows.byStart.entrySet()) {
      if (entry.getKey() != windowMs) {
        resume = Math.min(resume, entry.getValue().firstOffset);
      }
    }
    Draft draft = windows.get(windowMs).draft;
    OutlierMemory outliers = windows.ledger.outliers();
    return windows
        .ledger
        .plus(windowMs, schedule.endMs(windowMs), resume)
        .reaching(schedule.endMs(windowMs), windows.extents(windowMs))
        .remembering(draft == null ? outliers : outliers.after(compiled, draft.sums()));
  }

  /** Takes a committed ledger, its own or another's, and learns from the windows in it. */
  public void settle(PublicationLedger committed, long nowMs) {
    due.ledgerMoved(committed.settledBeforeMs() > windows.ledger.settledBeforeMs(), nowMs);
    windows.byStart.keySet().stream()
        .filter(committed::has)
        .toList()
        .forEach(this::postponeLearning);
    windows.byStart.keySet().stream()
        .filter(committed::has)
        .forEach(windowMs -> due.committed(windowMs, hasLongWindows(), nowMs));
    windows.ledger = committed;
    awaited.settle(committed);
    for (long windowMs : List.copyOf(windows.byStart.keySet())) {
      if (committed.has(windowMs)) {
        PendingWindow window = windows.byStart.remove(windowMs);
        running.forget(windowMs);
        memory.release(windowMs);
        long previousMs = windowMs - schedule.windowLengthMs();
        if (window.draft != null && !committed.has(previousMs)) {
          windows.get(previousMs).precedes(window.draft.decision().used());
        }
        if (window.draft != null && learner.wants(windowMs) && window.isWorthLearning()) {
          learner.learn(windowMs, window.draft.sums());
        }
        if (window.draft != null) {
          running.release(window.draft.sums());
        }
      } else if (committed.boundaries().byTime().containsKey(windowMs)) {
        // That draft may have been made before the end of the previous window was known.
        windows.byStart.get(windowMs).draft = null;
      }
    }
    memory.oldestIs(committed.settledBeforeMs());
  }

  /** A standby learns from a long window after the close, when the next one's partials come. */
  private void postponeLearning(long windowMs) {
    PendingWindow window = windows.get(windowMs);
    if (window.draft == null
        && hasLongWindows()
        && learner.wants(windowMs)
        && !memory.hasSpilled(windowMs)
        && window.isFinished(windows.partitions)
        && running.carriesOn(windowMs, window.cover().partials())) {
      List<MergeDecision.Used> used = windows.used(windowMs);
      learner.postpone(windowMs, running.takeLater(windowMs, window.cover().partials()), used);
    }
  }

  public PublicationLedger ledger() {
    return windows.ledger;
  }

  /** The end of the oldest window that is not published. */
  public long owedSinceMs() {
    return schedule.endMs(windows.ledger.settledBeforeMs());
  }

  /** What readers should be told now. */
  public SamplePlan plan() {
    return learner.plan().settledBefore(windows.ledger.settledBeforeMs()).withGrace(due.graceMs());
  }

  public double rowsKeptShare() {
    return learner.rowsKeptShare();
  }

  public long bytesHeld() {
    return memory.bytes();
  }
}
