package dev.weir.core.read;

import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.OffsetSpan.Doubt;
import dev.weir.core.scan.BatchSlice;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import dev.weir.core.slice.LogMark;
import java.util.Optional;

/**
 * A position in one partition, and the window that it is in. It does no I/O: the host asks the log
 * what the cursor needs to know, and reports back.
 *
 * <p>A cursor moves in two ways. It takes the batch at its position, or it passes a whole range of
 * offsets by reading a {@link CircularSample} of them. A window closes only on proof: a record that
 * a broker stamped at or after its end, or {@link #provenEnd}.
 */
public final class PartitionCursor {

  /** For whom it reads. Only cursors of one role share a partial. */
  enum Role {
    OWN,
    /** For a task whose offsets no other reader will report. */
    LENT,
    /** For a {@linkplain HelpTask#isContested contested} one. */
    CONTESTED
  }

  /** What a search by time found: the offsets before {@code until} are in no later window. */
  private record Searched(long windowMs, long until, boolean isWindowEnd, boolean isRecorded) {
    static final Searched NOTHING = new Searched(-1, 0, false, false);
  }

  /**
   * A timestamp that is further ahead of the clock than this closes windows only as fast as the
   * clock advances.
   */
  private static final long MOST_AHEAD_MS = 60_000;

  final PartitionGrowthTracker growth = new PartitionGrowthTracker();
  final PartitionReadTimeShare timeShare = new PartitionReadTimeShare();

  private final SeenLogEnd seenEnd = new SeenLogEnd();
  private final DoubtedWindows doubted = new DoubtedWindows();

  /** How many runs of offsets it has left unread in its window. */
  int gaps;

  /** The offsets of other cursors in its partition and window, which wait for it. */
  double queuedBehind;

  /** How many such cursors there are. */
  int rangesQueued;

  /** The window at which it took over from a live cursor that was too late, if it did. */
  long succeededAtMs = -1;

  /** When its task should be done, while that can be on time. */
  long taskDueMs;

  private final int partition;
  private final long windowLengthMs;

  /** Null if it reads one of its reader's own partitions. */
  private HelpTask task;

  private OpenPartials partials;

  private long windowMs;
  private long untilMs = Long.MAX_VALUE;
  private long untilOffset = Long.MAX_VALUE;
  private long heldAtMs = Long.MAX_VALUE;
  private long position;
  private CircularSample circularSample;
  private Checkpoint reported;

  // Which log the position is in, and the epoch of its present leader.
  private String topicId;
  private int lastEpoch;
  private int leaderEpoch = EventBatch.UNKNOWN_EPOCH;

  /** Whether the present leader has confirmed that its log leads up to the position. */
  private boolean isConfirmed;

  // The span that is being read.
  private long from;
  private int epochBeforeFrom;
  private boolean opens;
  private boolean lossy;
  private boolean followsUnreadable;

  /**
   * Whether the last window was closed exactly at this one's start, in which case no batch with an
   * older stamp should follow.
   */
  private boolean startWasProven;

  private boolean isInScan;
  private long readToMs;
  private Searched searched = Searched.NOTHING;
  private long parkedUntilMs;

  /** Where its last sampled range ended, or where that of the last owner may have. */
  private long skippedTo;

  PartitionCursor(int partition, long windowLengthMs, Checkpoint at) {
    this.partition = partition;
    this.windowLengthMs = windowLengthMs;
    startAt(at);
  }

  /** One that reads a task's gap, and then stops. */
  PartitionCursor(HelpTask task, long windowLengthMs) {
    this(task.gap().partition(), windowLengthMs, Checkpoint.startOf(task.gap()));
    this.task = task;
    untilMs = windowEndMs();
    untilOffset = task.gap().to();
  }

  Role role() {
    return task == null ? Role.OWN : task.isContested() ? Role.CONTESTED : Role.LENT;
  }

  boolean isOwn() {
    return task == null;
  }

  /** Whether it reads for a task, and has yet to hear from the log. */
  public boolean isNewTask() {
    return task != null && growth.heardMs() == 0;
  }

  /** Sets the partials to which it reports from now on. Its current span must be empty. */
  void reportTo(OpenPartials newPartials) {
    partials = newPartials;
  }

  /** Ends the current span, and continues from a checkpoint. */
  void moveTo(Checkpoint at) {
    endSpan();
    startAt(at);
  }

  /** Forgets what it has read since it last reported. */
  void startAgain() {
    startAt(untilOffset == Long.MAX_VALUE || reported.offset() >= 0 ? reported : nextWindow());
  }

  private Checkpoint nextWindow() {
    return Checkpoint.startOf(Math.min(windowEndMs(), untilMs));
  }

  private void startAt(Checkpoint at) {
    windowMs = at.windowMs();
    gaps = 0;
    position = at.offset();
    topicId = at.topicId();
    lastEpoch = at.lastEpoch();
    startWasProven = isLocated() && at.opens();
    isConfirmed = false;
    searched = Searched.NOTHING;
    circularSample = null;
    skippedTo = at.opens() ? Checkpoint.UNLOCATED : at.offset();
    reported = at;
    beginSpan(at.opens());
  }

  public int partition() {
    return partition;
  }

  public long windowMs() {
    return windowMs;
  }

  public long windowEndMs() {
    return windowMs + windowLengthMs;
  }

  /** The first offset that it has not passed, once it is located. */
  public long position() {
    return position;
  }

  /** The topic that its position is in; empty until it {@link #follows} one. */
  public String topicId() {
    return topicId;
  }

  /** The leader epoch of the record before its position, or {@link EventBatch#UNKNOWN_EPOCH}. */
  public int lastEpoch() {
    return lastEpoch;
  }

  /** The timestamp of the last batch that it read. */
  public long readToMs() {
    return readToMs;
  }

  public boolean isLocated() {
    return position != Checkpoint.UNLOCATED;
  }

  /**
   * How many offsets it has not yet passed, of those that were visible when it last heard from the
   * log.
   */
  public long backlog() {
    boolean onlyKnowsItsRange = growth.visibleEnd() < 0 && untilOffset != Long.MAX_VALUE;
    long end = onlyKnowsItsRange ? untilOffset : Math.min(growth.visibleEnd(), untilOffset);
    return isLocated() ? Math.max(0, end - position) : 0;
  }

  /** Says whether the reader is working through a response that has batches for it. */
  public void setInScan(boolean inScan) {
    isInScan = inScan;
  }

  public boolean isInScan() {
    return isInScan;
  }

  /** A number that changes when it reads, or hears that there is nothing to read. */
  public long progressMark() {
    return position + readToMs + (isLocated() && backlog() == 0 ? growth.heardMs() : 0);
  }

  /** When it asked the last question that the log has answered. */
  public long heardMs() {
    return growth.heardMs();
  }

  /** Says that it is fetched for only this often, so that the time between is not lag. */
  public void restFor(long ms) {
    growth.restMs = ms;
  }

  public double eventsPerSecond() {
    return growth.eventsPerSecond();
  }

  /** The same, or 0 if it is not to read what arrives now. */
  double arrivingPerSecond() {
    boolean followsLog = untilOffset == Gap.END && !isDone() && growth.heardMs() < untilMs;
    return isOwn() || followsLog ? eventsPerSecond() : 0;
  }

  /** Notes how far the log could be read at a time. */
  public void sawEnd(long offset, long timeMs) {
    sawEnd(offset, timeMs, timeMs);
  }

  /** The same for the answer to a question that was asked at one time, and is heard at another. */
  public void sawEnd(long offset, long askedMs, long nowMs) {
    growth.sawEnd(offset, askedMs, nowMs - askedMs < CursorGroup.SILENT_MS);
    seenEnd.sawEnd(offset);
  }

  public SeenLogEnd seenEnd() {
    return seenEnd;
  }

  /**
   * Tells it which topic has the input's name now. Call it before asking the log anything.
   *
   * @return false if that is a new topic, in which its offsets mean nothing; it then starts again
   */
  public boolean follows(String currentTopicId, int currentLeaderEpoch, long nowMs) {
    boolean same = topicId.isEmpty() || topicId.equals(currentTopicId);
    if (!same) {
      truncated(0, nowMs);
    }
    if (currentLeaderEpoch != leaderEpoch) {
      searched = Searched.NOTHING; // A new leader may not have all that the last one had.
      isConfirmed = false;
      endCircularSample();
    }
    seenEnd.ledIn(currentLeaderEpoch, lastEpoch >= 0 ? position : 0);
    topicId = currentTopicId;
    leaderEpoch = currentLeaderEpoch;
    return same;
  }

  /**
   * Gives an unlocated cursor its position.
   *
   * @param offset the first stamped at or after the window's start, or any earlier one
   * @param logStart the first offset that the log still holds
   */
  public void located(long offset, long logStart, long nowMs) {
    position = Math.max(offset, logStart);
    if (logStart > 0 && offset <= logStart) {
      // The records just before this were deleted, and may have been in this window.
      doubted.beganAtLogStart(nowMs);
    }
    beginSpan(true);
    if (logStart > untilOffset) {
      suspectLoss(nowMs); // Or else mergers would go on asking for the hole.
    }
    endRangeIfPassed();
  }

  /** Gives an unlocated cursor the offset that is known to be its window's first. */
  public void locatedExactly(long offset) {
    position = offset;
    beginSpan(true);
    endRangeIfPassed();
  }

  /**
   * Reads the batch at its position.
   *
   * @return false if the batch was not taken to its end, in which case no later one will be either
   */
  boolean take(EventBatch batch, boolean decodesAll, long nowMs) {
    isConfirmed = true;
    if (batch.baseOffset() > position || !batch.isSound()) {
      // Compaction has left a gap, or no broker has said when these events came.
      suspectLoss(nowMs);
    }
    if (batch.isSound() ? !closeBefore(batch, nowMs) : isDone()) {
      return false;
    }
    if (partials.holds(this)) {
      return false;
    }
    boolean beforeWindow = isAtStart() && (!batch.isSound() || batch.timestampMs() < windowMs);
    boolean unread = !beforeWindow && batch.isSound() && !partials.mayRead(this, batch);
    if (unread) {
      leaveUnread(batch.nextOffset());
    }
    position = batch.nextOffset();
    lastEpoch = batch.leaderEpoch();
    if (beforeWindow) {
      if (startWasProven && batch.isSound()) {
        partials.straggled(batch.events());
      }
      beginSpan(true);
    } else if (batch.isSound()) {
      readToMs = batch.timestampMs();
      if (!unread) {
        position = partials.read(this, batch, decodesAll);
      }
    }
    endRangeIfPassed();
    return position == batch.nextOffset() && !isDone();
  }

  /** A hole ends without closing its window. If the log now begins after it, it stays missing. */
  private void endRangeIfPassed() {
    if (position >= untilOffset && !isDone()) {
      position = untilOffset;
      if (from <= untilOffset) {
        partials.add(windowMs, span(false));
      } else if (suspectsLoss()) {
        beginSpan(false);
        partials.add(windowMs, span(false));
      }
      windowMs = untilMs;
      beginSpan(true);
    }
  }

  /** The offset at which it stops, if it reads a hole. */
  long stopsAtOffset() {
    return untilOffset;
  }

  /**
   * Whether it could leave offsets to another reader. Where input may be lost it must see for
   * itself.
   */
  boolean mayLend() {
    return isLocated() && !isAtStart() && !suspectsLoss() && !doubted.mayFollowDeleted(windowMs);
  }

  /** Passes {@link #passable} offsets for another reader, and leaves a gap between its spans. */
  HelpTask lend(long offsets) {
    HelpTask lent = endSpanAndLend(position + offsets, offsets);
    position += offsets;
    lastEpoch = lastEpoch == leaderEpoch ? lastEpoch : EventBatch.UNKNOWN_EPOCH;
    beginSpan(false);
    leaveRange();
    return lent;
  }

  /** Leaves the rest of its window to another reader, and goes on from the next one's start. */
  HelpTask lendRest() {
    HelpTask lent = endSpanAndLend(Gap.END, 1 + (long) leftOfWindow());
    startAt(Checkpoint.startOf(windowEndMs()));
    return lent;
  }

  private HelpTask endSpanAndLend(long to, long offsets) {
    partials.add(windowMs, span(false));
    timeShare.holdBack();
    LogMark mark = new LogMark(topicId, lastEpoch);
    Gap gap = new Gap(windowMs, partition, position, false, to, mark, lastEpoch == leaderEpoch);
    // What a helper passes on of a rescue stays contested, but is no longer called off with it.
    boolean isContested = role() == Role.CONTESTED && to != Gap.END;
    return new HelpTask(gap, isOwn() ? 0 : task.attempt() + 1, isContested, offsets);
  }

  /** Moves on and leaves a gap between spans, which mergers count as missing. */
  private void leaveUnread(long until) {
    if (until <= position) {
      return;
    }
    if (position > from || opens || suspectsLoss()) {
      partials.add(windowMs, span(false));
      gaps++;
    }
    position = until;
    beginSpan(false);
    followsUnreadable = true;
  }

  private void suspectLoss(long nowMs) {
    doubted.lostUntil(Math.max(nowMs, windowMs));
    lossy |= !isAtStart();
  }

  /**
   * Closes the windows that end before a sound batch at its position.
   *
   * @return false if the batch is not to be taken
   */
  boolean closeBefore(EventBatch batch, long nowMs) {
    doubted.sawBatch(batch);
    seenEnd.sawBatch(batch);
    while (batch.timestampMs() >= windowEndMs() && !isDone()) {
      if (isHeld()) {
        return false;
      } else if (windowMs > nowMs + MOST_AHEAD_MS) {
        parkedUntilMs = nowMs + windowLengthMs;
        return false;
      }
      close();
    }
    return !isDone();
  }

  /**
   * Takes the result of the leader's search for a window's end. The offsets before that end may be
   * skipped without being fetched.
   *
   * @param until the first offset stamped at or after the end, or the visible end if there is none
   * @param isRecorded whether that is a recorded cut. A broker's answer is only the offset that a
   *     record claims, so the last offset before it is never skipped, and its stamp checks the
   *     rest.
   */
  public void searched(long ofWindowMs, long until, long visibleEnd, boolean isRecorded) {
    searched =
        until >= untilOffset
            ? new Searched(ofWindowMs, untilOffset, true, true)
            : new Searched(ofWindowMs, until, until < visibleEnd, isRecorded);
  }

  /** Whether its next batch shows that a false search has let it skip into a later window. */
  boolean hasSkippedTooFar(EventBatch batch) {
    return (circularSample != null || position == skippedTo)
        && searched.windowMs() == windowMs
        && Math.max(position, batch.baseOffset()) < searched.until()
        && isAfterWindow(batch);
  }

  private boolean isAfterWindow(EventBatch batch) {
    return batch.isSound() && batch.timestampMs() >= windowEndMs();
  }

  /** Whether a batch would close its window, though it has not seen the batch before that. */
  public boolean wouldCloseUnseen(EventBatch next) {
    return circularSample == null && position == skippedTo && position > 0 && isAfterWindow(next);
  }

  /** Takes the batch before its position, if the log still has that. */
  public void lookedBack(Optional<? extends EventBatch> before) {
    skippedTo = Checkpoint.UNLOCATED;
    if (before.filter(this::isAfterWindow).isPresent()) {
      leaveToRecount();
    }
  }

  /** Whether it has learned where its window ends. */
  public boolean knowsWindowEnd() {
    return searched.windowMs() == windowMs && searched.isWindowEnd();
  }

  /**
   * How many offsets from its position are known to be in the window, and so may be skipped. That
   * is 0 until it has seen the window's first batch, and while the leader's log may differ from the
   * one that it has read.
   */
  long passable() {
    long until = searched.isRecorded() ? searched.until() : searched.until() - 1;
    return isSearchUsable() ? Math.max(0, until - position) : 0;
  }

  /** Whether the leader's next answer is likely to make more offsets {@link #passable}. */
  boolean expectsMorePassable() {
    return isSearchUsable() && !searched.isWindowEnd();
  }

  private boolean isSearchUsable() {
    boolean isSameLog = isConfirmed || (lastEpoch == leaderEpoch && lastEpoch >= 0);
    return searched.windowMs() == windowMs && isLocated() && !isAtStart() && isSameLog;
  }

  /**
   * About how many offsets of its window it has not yet passed, including those still to arrive.
   */
  double leftOfWindow() {
    long heardMs = growth.heardMs();
    if (knowsWindowEnd() && position <= searched.until()) {
      return (double) (searched.until() - position);
    } else if (untilOffset != Long.MAX_VALUE) {
      return isLocated() ? (double) (untilOffset - position) : (double) task.offsets();
    } else if (heardMs > windowEndMs()) {
      long fromMs = Math.max(windowMs, Math.min(readToMs, windowEndMs() - 1));
      return (double) backlog() * (double) (windowEndMs() - fromMs) / (double) (heardMs - fromMs);
    }
    double toComeMs = (double) Math.min(windowLengthMs, windowEndMs() - heardMs);
    return (double) backlog() + eventsPerSecond() * toComeMs / 1e3;
  }

  /** Like {@link #leftOfWindow}, for any window. */
  double leftOf(long someWindowMs) {
    if (someWindowMs == windowMs) {
      return leftOfWindow();
    }
    return someWindowMs < windowMs || !isOwn()
        ? 0
        : eventsPerSecond() * (double) windowLengthMs / 1e3;
  }

  /** Starts to pass a range of {@link #passable} offsets, of which it will read {@code length}. */
  void beginCircularSample(long range, long length) {
    circularSample =
        new CircularSample(
            position, position + range, length, partials.rankOf(partition, position));
  }

  /** The circular sample that it is reading, or null. */
  CircularSample circularSample() {
    return circularSample;
  }

  /**
   * Reads the part of a batch that lies in the circular sample's current piece.
   *
   * @return whether it read all of that, and the piece goes on after the batch
   */
  boolean takeSampled(EventBatch batch, boolean decodesAll, long nowMs) {
    long pieceEnd = circularSample.pieceEnd();
    if (batch.baseOffset() > circularSample.next() || !batch.isSound()) {
      suspectLoss(nowMs);
    }
    EventBatch part = BatchSlice.of(batch, circularSample.next(), pieceEnd);
    long readTo = part.nextOffset();
    if (batch.isSound() && !partials.mayRead(this, part)) {
      abandonCircularSample();
      return false;
    } else if (batch.isSound()) {
      readToMs = Math.max(readToMs, batch.timestampMs());
      readTo = partials.readInRange(this, part, decodesAll);
    }
    if (batch.leaderEpoch() == leaderEpoch) {
      lastEpoch = leaderEpoch; // Every later record in the range has that epoch too.
    }
    circularSample.readTo(Math.min(pieceEnd, readTo));
    if (circularSample.isComplete()) {
      endCircularSample();
    }
    return readTo == part.nextOffset() && batch.nextOffset() < pieceEnd;
  }

  /**
   * Ends the circular sample, and moves past its range, weighting what was read. If nothing was
   * read, it forgets the circular sample.
   */
  public void endCircularSample() {
    CircularSample ended = circularSample;
    circularSample = null;
    if (ended == null || ended.read() == 0) {
      return;
    }
    partials.endRange(this, ended);
    position = ended.rangeTo();
    leaveRange();
  }

  /**
   * Gives up the circular sample, and leaves the rest of its range unread. A circular sample with a
   * hole is not a valid sample.
   */
  private void abandonCircularSample() {
    CircularSample ended = circularSample;
    circularSample = null;
    partials.abandonRange(this, ended);
    ended.forEachRunRead(
        (start, end) -> {
          leaveUnread(start);
          position = end;
        });
    leaveUnread(ended.rangeTo());
    leaveRange();
  }

  private void leaveRange() {
    lastEpoch = lastEpoch == leaderEpoch ? lastEpoch : EventBatch.UNKNOWN_EPOCH;
    skippedTo = position;
    endRangeIfPassed();
    if (knowsWindowEnd() && searched.isRecorded() && position == searched.until()) {
      close();
    }
  }

  /**
   * Closes windows without a batch, given proof that nothing from {@code offset} on is stamped
   * before {@code clockMs}. In an idle partition the log's end is such an offset, provided that the
   * broker's clock had passed that time before it reported the end, and that it was the leader
   * throughout.
   */
  public void provenEnd(long offset, long clockMs) {
    boolean isProven =
        position == offset && circularSample == null && seenEnd.unconfirmed().isEmpty();
    while (isProven && windowEndMs() <= clockMs && !isDone() && !isHeld()) {
      close();
    }
  }

  /** Passes offsets that cannot be read: deleted by retention, or corrupt. */
  public void lost(long resumeAt, long nowMs) {
    suspectLoss(nowMs);
    endCircularSample();
    boolean atStart = isAtStart();
    position = Math.max(position, resumeAt);
    lastEpoch = EventBatch.UNKNOWN_EPOCH;
    if (atStart) {
      beginSpan(true);
    }
    endRangeIfPassed();
  }

  /**
   * Withdraws the window's partials, because the log no longer holds all that went into them.
   *
   * @param keptTo where the log was cut back to
   */
  public void truncated(long keptTo, long nowMs) {
    searched = Searched.NOTHING;
    doubted.truncated(keptTo, nowMs);
    partials.sendAll();
    growth.forgetEnd();
    seenEnd.forget();
    partials.add(windowMs, new OffsetSpan(partition, 0, 0, true, true, true));
    // A hole is gone for good, and its owner reads the window again.
    startAt(untilOffset == Long.MAX_VALUE ? Checkpoint.startOf(windowMs) : nextWindow());
    partials.sendAll();
  }

  /**
   * Withdraws the window's partials, because its end was recorded before offsets that went into
   * them. The log is whole, so the window is left to a recount.
   */
  public void ranPastEnd(long cut) {
    if (lastEpoch != EventBatch.UNKNOWN_EPOCH) {
      seenEnd.doubt(position, lastEpoch);
    }
    withdraw(cut);
  }

  /** Withdraws the window's partials, and goes on from the next window's start. */
  public void leaveToRecount() {
    withdraw(0); // It does not know the end, and a leader that is asked would be wrong again.
  }

  private void withdraw(long end) {
    partials.sendAll();
    partials.add(
        windowMs, new OffsetSpan(partition, end, end, true, true, suspectsLoss(), Doubt.WITHDRAWN));
    startAt(Checkpoint.startOf(windowEndMs()));
    partials.sendAll();
  }

  /**
   * Tells it that its next batch is stamped in the future. Windows follow the log, so that batch
   * closes them all the same. But what comes once the broker's clock is put right will be counted
   * long after its time, so those that it closes far too soon are flagged.
   */
  public void expectStampAhead(long stampMs) {
    doubted.expectStampAhead(stampMs);
  }

  private void close() {
    if (doubt(false) == Doubt.FOLLOWS_DELETED && doubt(true) == Doubt.CLOSED_EARLY) {
      partials.add(windowMs, span(false)); // A span has room for only one doubt.
      beginSpan(false);
    }
    partials.add(windowMs, span(true));
    windowMs += windowLengthMs;
    gaps = 0;
    startWasProven = true;
    beginSpan(true);
  }

  /** Adds the current span to its window's partial, unless it has nothing to report. */
  void endSpan() {
    if (circularSample != null && circularSample.read() > 0) {
      endCircularSample();
    }
    if (isLocated() && !isDone() && (position > from || suspectsLoss())) {
      partials.add(windowMs, span(false));
      beginSpan(isAtStart());
    }
  }

  /** Tells mergers that the window is still being read, when there is nothing else to report. */
  void remind() {
    partials.add(windowMs, span(false));
    beginSpan(isAtStart());
  }

  private OffsetSpan span(boolean closes) {
    boolean isLossy = suspectsLoss();
    Doubt doubt = isLossy ? Doubt.NONE : doubt(closes);
    LogMark mark = closes ? LogMark.UNKNOWN : new LogMark(topicId, lastEpoch);
    return new OffsetSpan(
        partition,
        from,
        position,
        opens,
        closes,
        isLossy,
        doubt,
        mark,
        followsUnreadable,
        role() == Role.CONTESTED);
  }

  private Doubt doubt(boolean closes) {
    return doubted.ofSpan(windowMs, windowEndMs(), opens, closes);
  }

  private void beginSpan(boolean opensWindow) {
    from = position;
    epochBeforeFrom = lastEpoch;
    opens = opensWindow;
    lossy = false;
    followsUnreadable = false;
  }

  /** Whether it has seen a sign that the log has lost some of its window. */
  boolean suspectsLoss() {
    return lossy || doubted.mayBeLossy(windowMs) || seenEnd.mayHaveLost(windowMs, position);
  }

  /** Whether it has not yet read any batch of its window. */
  boolean isAtStart() {
    return opens && from == position;
  }

  boolean hasUnreportedOffsets() {
    return position > from;
  }

  /**
   * Notes that everything before the current span has been sent. If input may have been lost, or
   * the window's first offset is not proven, the checkpoint is the window's start, so that the next
   * owner finds that out for itself.
   */
  void markReported() {
    reported =
        doubted.mayBeLossy(windowMs)
                || doubted.mayFollowDeleted(windowMs)
                || (isAtStart() && !startWasProven)
            ? Checkpoint.startOf(windowMs)
            : new Checkpoint(windowMs, from, opens, windowMs, topicId, epochBeforeFrom);
  }

  /** Where a successor would start, once all that has been sent is saved. */
  Checkpoint reported() {
    return reported;
  }

  /** Makes it stop at the start of a window. */
  void stopAt(long windowStartMs) {
    untilMs = windowStartMs;
  }

  /** Makes it fetch nothing before a time. */
  void parkUntil(long timeMs) {
    parkedUntilMs = timeMs;
  }

  /** Makes it wait at the start of a window, until it is told of a later one. */
  void holdAt(long windowStartMs) {
    heldAtMs = windowStartMs;
  }

  private boolean isHeld() {
    return windowMs >= heldAtMs;
  }

  long stopsAtMs() {
    return untilMs;
  }

  boolean isDone() {
    return windowMs >= untilMs;
  }

  /**
   * Whether it has reached the window at which it stops, and has reported everything before that.
   */
  boolean isSpent() {
    return reported.windowMs() >= untilMs;
  }

  boolean isParked(long nowMs) {
    return nowMs < parkedUntilMs || isHeld() || partials.holds(this);
  }
}
