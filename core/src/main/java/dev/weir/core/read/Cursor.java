package dev.weir.core.read;

import dev.weir.core.control.Decay;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;

/**
 * A place in one partition, and the window that it is in. It does no I/O: the host asks the log
 * what the cursor needs to know, and reports back.
 *
 * <p>A window closes only on proof: a block that a broker stamped at or after its end, or {@link
 * #provenEnd}.
 */
public final class Cursor {

  /** What a cursor needs of its reader. */
  interface Owner {
    void begin(Scanner scanner, long windowMs, long readFrom);

    long newSpanId();

    void report(Cursor cursor, Scanner.Output output);

    void straggled(int events);
  }

  /** What the log last said: offsets before {@code until} are not in any window after this. */
  private record Vouched(long windowMs, long until, boolean isWindowEnd) {
    static final Vouched NOTHING = new Vouched(-1, 0, false);
  }

  private static final double RATE_HALF_LIFE_MS = 150;
  private static final double USUAL_RATE_HALF_LIFE_MS = 1000;

  /** A wild timestamp closes windows no faster than the clock does, beyond this. */
  private static final long MOST_AHEAD_MS = 60_000;

  private final Owner owner;
  private final Scanner scanner;
  private final int partition;
  private final long windowLengthMs;

  private long windowMs;
  private long untilMs = Long.MAX_VALUE;
  private long position;

  /** Where it began to read this window. */
  private long enteredAt;

  // Which log the position is in, and the epoch of its present leader.
  private String topicId;
  private int lastEpoch;
  private int leaderEpoch = Block.UNKNOWN_EPOCH;

  // The span in hand.
  private long from;
  private int epochBeforeFrom;
  private boolean opens;
  private boolean lossy;
  private long beganMs;

  /** Windows that start at or before this may have lost events that nobody counted. */
  private long blindUntilMs = -1;

  /** Where the log was last cut back to. Blocks before that say nothing of when the loss ended. */
  private long cutAt;

  /** Whether the last window was closed at this one's start, so no older block should follow. */
  private boolean startWasProven;

  private long visibleEnd = -1;
  private long readToMs;
  private long heardMs;
  private double eventsPerSecond;
  private double usualEventsPerSecond;
  private double blockOffsets;
  private Vouched vouched = Vouched.NOTHING;
  private long parkedUntilMs;

  Cursor(Owner owner, Scanner scanner, int partition, long windowLengthMs, Checkpoint at) {
    this.owner = owner;
    this.scanner = scanner;
    this.partition = partition;
    this.windowLengthMs = windowLengthMs;
    moveTo(at);
  }

  /** Forgets whatever is not reported yet. */
  void moveTo(Checkpoint at) {
    windowMs = at.windowMs();
    position = enteredAt = at.offset();
    topicId = at.topicId();
    lastEpoch = at.lastEpoch();
    startWasProven = isLocated() && at.opens();
    vouched = Vouched.NOTHING;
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

  /** The next offset to read, once it is located. */
  public long position() {
    return position;
  }

  /** The topic that its position is in; empty until it {@link #follows} one. */
  public String topicId() {
    return topicId;
  }

  /** The leader epoch of the record before its position, or {@link Block#UNKNOWN_EPOCH}. */
  public int lastEpoch() {
    return lastEpoch;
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
      vouched = Vouched.NOTHING; // A new leader may not have all that the last one had.
    }
    topicId = currentTopicId;
    leaderEpoch = currentLeaderEpoch;
    return same;
  }

  /** The timestamp of the last block that it read. */
  public long readToMs() {
    return readToMs;
  }

  public boolean isLocated() {
    return position != Checkpoint.UNLOCATED;
  }

  /** The offsets that were visible when it last heard from the log, and are not read. */
  public long backlog() {
    return isLocated() ? Math.max(0, visibleEnd - position) : 0;
  }

  /**
   * Gives an unlocated cursor its place.
   *
   * @param offset the first stamped at or after the window's start, or any earlier one
   * @param logStart the first offset that the log still holds
   */
  public void located(long offset, long logStart, long nowMs) {
    position = Math.max(offset, logStart);
    if (logStart > 0 && offset <= logStart) {
      blindUntilMs = nowMs; // What came just before is gone, and may have been in this window.
    }
    beginSpan(true);
  }

  /** Notes how far the log can be read. */
  public void sawEnd(long offset, long nowMs) {
    if (visibleEnd >= 0 && nowMs > heardMs) {
      double elapsedMs = (double) (nowMs - heardMs);
      double seen = Math.max(0, offset - visibleEnd) * 1e3 / elapsedMs;
      eventsPerSecond = Decay.toward(eventsPerSecond, seen, elapsedMs, RATE_HALF_LIFE_MS);
      usualEventsPerSecond =
          Decay.toward(usualEventsPerSecond, seen, elapsedMs, USUAL_RATE_HALF_LIFE_MS);
    }
    if (visibleEnd < 0 || nowMs > heardMs) {
      visibleEnd = offset;
      heardMs = nowMs;
    }
  }

  /**
   * Reads the next block of the log.
   *
   * @return false if it was not taken, and neither will any after it be
   */
  boolean take(Block block, Budget budget, long nowMs) {
    if (block.baseOffset() > position || !block.isSound()) {
      // Compaction has left a gap, or no broker has said when these events came.
      blindUntilMs = Math.max(nowMs, windowMs);
      lossy |= !isAtStart();
    }
    if (!block.isSound()) {
      return passOver(block);
    }
    if (!closeBefore(block, nowMs)) {
      return false;
    }
    boolean first = isAtStart();
    boolean beforeWindow = first && block.timestampMs() < windowMs;
    position = block.nextOffset();
    lastEpoch = block.leaderEpoch();
    readToMs = block.timestampMs();
    if (beforeWindow) {
      if (startWasProven) {
        owner.straggled(block.events());
      }
      beginSpan(true);
    } else {
      beganMs = beganMs == 0 ? nowMs : beganMs;
      // The first block had to be fetched anyway. With it, no partition's sample is ever empty.
      scanner.offer(block, first ? new Budget(1, budget.effort()) : budget);
    }
    return true;
  }

  /**
   * Closes the windows that end before a sound block at its position.
   *
   * @return false if the block is not to be taken
   */
  boolean closeBefore(Block block, long nowMs) {
    if (block.nextOffset() > cutAt) {
      blindUntilMs = Math.min(blindUntilMs, block.timestampMs());
    }
    while (block.timestampMs() >= windowEndMs() && !isDone()) {
      if (windowMs > nowMs + MOST_AHEAD_MS) {
        parkedUntilMs = nowMs + windowLengthMs;
        return false;
      }
      close();
    }
    return !isDone();
  }

  private boolean passOver(Block unsound) {
    if (isDone()) {
      return false;
    }
    boolean atStart = isAtStart();
    position = unsound.nextOffset();
    lastEpoch = unsound.leaderEpoch();
    if (atStart) {
      beginSpan(true);
    }
    return true;
  }

  /** Moves on without seeing a block. Its epoch is then known only if the leader is the same. */
  private void moveUnseen(long offset) {
    position = offset;
    lastEpoch = lastEpoch == leaderEpoch ? lastEpoch : Block.UNKNOWN_EPOCH;
  }

  /**
   * Takes the log's word on where a window ends, by which offsets can be passed without their
   * blocks.
   *
   * @param until the first offset stamped at or after the end, or the visible end if there is none
   */
  public void vouch(long ofWindowMs, long until, long logVisibleEnd) {
    vouched = new Vouched(ofWindowMs, until, until < logVisibleEnd);
  }

  /**
   * The offsets from the position up to this one are known to be in the window. None is before the
   * window's first block has been seen.
   */
  long vouchedUntil() {
    return isVouchedFor() ? Math.max(position, vouched.until()) : position;
  }

  /** Whether {@link #vouchedUntil} is where the window ends. */
  public boolean knowsWindowEnd() {
    return isVouchedFor() && vouched.isWindowEnd() && position <= vouched.until();
  }

  /** False if it has read past what the log called the window's end, as a false stamp can cause. */
  boolean maySkip() {
    return isLocated() && !(isVouchedFor() && vouched.isWindowEnd() && position > vouched.until());
  }

  private boolean isVouchedFor() {
    return vouched.windowMs() == windowMs && isLocated() && !isAtStart();
  }

  /** The part of the {@link #backlog} that may be in this window. */
  public long backlogInWindow() {
    return knowsWindowEnd() ? vouchedUntil() - position : backlog();
  }

  /** Passes the offsets that are vouched for and shed, up to the next that must be read. */
  void skip(Budget budget, long nowMs) {
    long reached = scanner.skip(position, vouchedUntil(), budget);
    if (reached > position) {
      moveUnseen(reached);
      beganMs = beganMs == 0 ? nowMs : beganMs;
    }
  }

  /**
   * How many offsets to fetch for a cursor that sheds ranges, after {@link #skip}. It is 0 if the
   * cursor must first hear more of where its window ends. A window is opened and closed by a block
   * that was seen, so one is fetched at each edge.
   */
  long offsetsToFetch() {
    if (isAtStart() || (knowsWindowEnd() && position == vouchedUntil())) {
      return 1;
    }
    return Math.min(scanner.offsetsToRead(position), backlogInWindow());
  }

  /** Notes the length of a block that was fetched. */
  void sawBlock(Block block) {
    blockOffsets += (block.nextOffset() - block.baseOffset() - blockOffsets) / 8;
  }

  /** A budget with ranges that suit this partition's windows. */
  Budget inRanges(Budget budget) {
    return budget.inRangesFor((double) (position - enteredAt) + leftOfWindow(), blockOffsets);
  }

  /** About how many offsets of its window it has yet to pass, whether or not they have come. */
  double leftOfWindow() {
    if (knowsWindowEnd()) {
      return (double) backlogInWindow();
    } else if (heardMs > windowEndMs()) {
      long fromMs = Math.max(windowMs, Math.min(readToMs, windowEndMs() - 1));
      return (double) backlog() * (double) (windowEndMs() - fromMs) / (double) (heardMs - fromMs);
    }
    return (double) backlog()
        + eventsPerSecond * (double) Math.min(windowLengthMs, windowEndMs() - heardMs) / 1e3;
  }

  /**
   * Closes windows without a block, on the leader's word that nothing from {@code offset} on is
   * stamped before {@code clockMs}. For an idle log that is its end, if the leader's clock had
   * passed that time before it said so, and it was the leader all along.
   */
  public void provenEnd(long offset, long clockMs) {
    while (position == offset && windowEndMs() <= clockMs && !isDone()) {
      close();
    }
  }

  /** Skips offsets that cannot be read: deleted by retention, or corrupt. */
  public void lost(long resumeAt, long nowMs) {
    flush();
    boolean atStart = isAtStart();
    position = resumeAt;
    lastEpoch = Block.UNKNOWN_EPOCH;
    blindUntilMs = nowMs;
    if (atStart) {
      beginSpan(true);
    } else {
      lossy = true;
      owner.begin(scanner, windowMs, position);
    }
  }

  /** Whether the log has answered it, and has shown no sign of having lost any of its window. */
  boolean trustsLog() {
    return isLocated() && visibleEnd >= 0 && !lossy && windowMs > blindUntilMs;
  }

  /** Whether the span in hand is its window's first. */
  boolean holdsWindowStart() {
    return opens;
  }

  /** Whether it has yet to meet a block of its window. */
  boolean isAtStart() {
    return opens && from == position;
  }

  /**
   * Withdraws the window's partials, because the log no longer holds all that went into them.
   *
   * @param keptTo where the log was cut back to
   */
  public void truncated(long keptTo, long nowMs) {
    blindUntilMs = nowMs;
    cutAt = keptTo;
    visibleEnd = -1;
    moveTo(Checkpoint.startOf(windowMs));
    owner.begin(scanner, windowMs, 0);
    finish(new Span(owner.newSpanId(), windowMs, partition, 0, 0, true, true, true), true);
  }

  private void close() {
    Span span = span(true);

    windowMs += windowLengthMs;
    startWasProven = true;
    finish(span, true);
  }

  /** Reports the offsets read so far, if there are any. */
  void flush() {
    if (isLocated() && position > from) {
      report();
    }
  }

  /** Reports the span in hand, even if it is empty. */
  void report() {
    finish(span(false), false);
  }

  private Span span(boolean closes) {
    boolean blind = lossy || windowMs <= blindUntilMs;
    return new Span(owner.newSpanId(), windowMs, partition, from, position, opens, closes, blind);
  }

  private void finish(Span span, boolean nextOpens) {
    Scanner.Output output = scanner.finish(span);
    beginSpan(nextOpens);
    owner.report(this, output);
  }

  private void beginSpan(boolean opensWindow) {
    from = position;
    if (opensWindow) {
      enteredAt = position;
    }
    epochBeforeFrom = lastEpoch;
    opens = opensWindow;
    lossy = false;
    beganMs = 0;
    owner.begin(scanner, windowMs, position);
  }

  /** Where the span in hand began. A successor must find a loss, or the window, for itself. */
  Checkpoint checkpoint(long owedFromMs) {
    return windowMs <= blindUntilMs || (isAtStart() && !startWasProven)
        ? new Checkpoint(windowMs, Checkpoint.UNLOCATED, true, owedFromMs)
        : new Checkpoint(windowMs, from, opens, owedFromMs, topicId, epochBeforeFrom);
  }

  /** Makes it stop at the start of a window. */
  void stopAt(long windowStartMs) {
    untilMs = windowStartMs;
  }

  /** Lets a successor in the same partition start with what this one knows of the load. */
  void passRateTo(Cursor successor) {
    successor.eventsPerSecond = eventsPerSecond;
    successor.usualEventsPerSecond = usualEventsPerSecond;
  }

  boolean isDone() {
    return windowMs >= untilMs;
  }

  boolean isParked(long nowMs) {
    return nowMs < parkedUntilMs;
  }

  long heardMs() {
    return heardMs;
  }

  public double eventsPerSecond() {
    return eventsPerSecond;
  }

  /** A steadier figure, by which partitions are compared. */
  double usualEventsPerSecond() {
    return usualEventsPerSecond;
  }

  /** How long the span in hand has had events. */
  long spanAgeMs(long nowMs) {
    return beganMs == 0 ? 0 : nowMs - beganMs;
  }

  Scanner scanner() {
    return scanner;
  }
}
