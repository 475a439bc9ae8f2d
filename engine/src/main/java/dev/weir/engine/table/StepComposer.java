package dev.weir.engine.table;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import dev.weir.query.table.TableStep.SourceReach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides what each step of a table's history says: which changes, how far panes are settled, and
 * where chapters begin and end. The history must take each step before the next is asked for. One
 * thread owns an instance.
 */
final class StepComposer {

  private static final long LONGEST_CHAPTER_MS = Duration.ofDays(1).toMillis();

  /** Readers are done with the chapter before by then, and nodes may forget it. */
  private static final long SHORTEST_CHAPTER_MS = 20_000;

  /**
   * The sizes of steps and chapters.
   *
   * @param partBytes of a step's changes, and of the rows that it states again
   * @param growthBytes a chapter that has grown by less is not worth another
   * @param catchUpGrowthBytes the same while the copy is behind
   */
  record Sizes(int partBytes, long growthBytes, long catchUpGrowthBytes) {
    /** A step fits in Kafka's usual megabyte. */
    static final Sizes USUAL = new Sizes(350_000, 4 << 20, 16 << 20);
  }

  private final TableHistory history;
  private final TableCopier copier;
  private final Sizes sizes;
  private final long firstPaneMs;
  private final BooleanSupplier hadHistory;
  private final LongSupplier spareBytes;

  // The chapter that is being written, if there is one.
  private Restatement restatement;
  private boolean pausesCopy;

  /** Changes that wait until the rows which they displace have been stated again, or null. */
  private List<RowChange> waiting;

  /**
   * For one node's turn at writing.
   *
   * @param firstPaneMs see {@link Forerunners}
   * @param hadHistory whether the table has had another history, which was lost
   */
  StepComposer(
      TableHistory history,
      TableCopier copier,
      Sizes sizes,
      long firstPaneMs,
      BooleanSupplier hadHistory,
      LongSupplier spareBytes) {
    this.history = history;
    this.copier = copier;
    this.sizes = sizes;
    this.firstPaneMs = firstPaneMs;
    this.hadHistory = hadHistory;
    this.spareBytes = spareBytes;
    copier.followLostCopyIf(hadHistory);
  }

  /** The step after the history's last, if there is anything to say. */
  Optional<TableStep> next(SettlingSchedule schedule, long nowMs) {
    TableStep step =
        history.chapter().isWhole() ? later(schedule, nowMs) : ofFirst(schedule, nowMs);
    boolean saysSomething =
        !step.changes().isEmpty()
            || restatement != null
            || step.completesFromMs() != TableStep.NEVER
            || (history.chapter().isWhole()
                && step.source().freshMs() + schedule.leadMs() >= schedule.nextDueMs(history));
    return saysSomething ? Optional.of(step) : Optional.empty();
  }

  /**
   * The rows that the topic has when it is first read hold for all earlier panes too. But a table
   * that takes over from another must date each change that it copies after its first pane began.
   */
  private TableStep ofFirst(SettlingSchedule schedule, long nowMs) {
    boolean isLate = nowMs > firstPaneMs && copier.hasEarlierRows();
    if (isLate && nowMs - firstPaneMs > SHORTEST_CHAPTER_MS && isOutgrowingRoom()) {
      copier.stopDatingChanges();
    }
    List<RowChange> changes =
        copier.next(
            history.rows(),
            isLate ? firstPaneMs : 0,
            isLate ? nowMs : 0,
            2 * sizes.partBytes,
            nowMs);
    long freshMs = copier.reach().freshMs();
    long fromMs = TableStep.NEVER;
    if (copier.hasCaughtUp()) {
      fromMs = hadHistory.getAsBoolean() ? nowMs : Long.MIN_VALUE;
    }
    boolean begins = history.lastOffset() == TableStep.NO_OFFSET;
    return step(begins, fromMs, schedule.settledBy(freshMs), copier.reach(), changes);
  }

  private TableStep later(SettlingSchedule schedule, long nowMs) {
    TableRows rows = history.rows();
    boolean begins = restatement == null && beginChapterIfDue(nowMs);
    if (waiting == null && !pausesCopy) {
      if (isFarBehindAndGrown(nowMs) && isOutgrowingRoom()) {
        copier.stopDatingChanges();
      }
      waiting = copier.next(rows, history.settledMs() + 1, nowMs, sizes.partBytes, nowMs);
    }
    List<RowChange> changes = new ArrayList<>();
    if (restatement != null) {
      restatement.hurryRivalsOf(pausesCopy ? List.of() : waiting);
      changes.addAll(restatement.next(sizes.partBytes));
    }
    long settledMs = history.settledMs();
    SourceReach reach = history.source();
    if (pausesCopy) {
      settledMs = Math.max(settledMs, rows.lastChangeMs() - 1);
    } else if (restatement == null || !restatement.hasUrgentRows()) {
      changes.addAll(waiting);
      waiting = null;
      reach = copier.reach();
      // Never on rows that may be stale, since answers from those would pass for exact.
      settledMs = Math.max(settledMs, schedule.settledBy(reach.freshMs()));
    }
    // Only the last version of each row is stated again, so none may hold from after the chapter.
    boolean completes =
        restatement != null && restatement.isDone() && (pausesCopy || settledMs >= nowMs);
    if (completes) {
      restatement = null;
      pausesCopy = false;
    }
    return step(begins, completes ? settledMs + 1 : TableStep.NEVER, settledMs, reach, changes);
  }

  /**
   * The changes of a long outage need not fit in memory together. The copy then pauses for a
   * chapter, which settles the panes that its records' timestamps have passed.
   */
  private boolean beginChapterIfDue(long nowMs) {
    long ageMs = nowMs - history.wholeSinceMs();
    boolean isOldOrGrown =
        ageMs > LONGEST_CHAPTER_MS
            || (ageMs > SHORTEST_CHAPTER_MS && history.hasOutgrownChapter(sizes.growthBytes));
    pausesCopy = isFarBehindAndGrown(nowMs) && copier.readsInTimeOrder();
    if (pausesCopy || (isOldOrGrown && nowMs <= history.settledMs())) {
      restatement = new Restatement(history.rows());
    }
    return restatement != null;
  }

  private boolean isOutgrowingRoom() {
    return spareBytes.getAsLong() < 2 * history.bytes();
  }

  private boolean isFarBehindAndGrown(long nowMs) {
    return nowMs - history.source().freshMs() > SHORTEST_CHAPTER_MS
        && history.hasOutgrownChapter(sizes.catchUpGrowthBytes);
  }

  private TableStep step(
      boolean begins, long fromMs, long settledMs, SourceReach reach, List<RowChange> changes) {
    return new TableStep(
        history.lastOffset(), history.chapter(), begins, fromMs, settledMs, reach, changes);
  }
}
