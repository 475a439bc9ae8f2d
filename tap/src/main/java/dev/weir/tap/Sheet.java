package dev.weir.tap;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Some events that were sent to one partition: for each, all that an outline needs, and the future
 * that will tell its offset. One thread at a time adds them, and one other settles them.
 *
 * <p>By then a future has left the cache, and to look at each cost as much as all the rest of
 * digesting. So only a few are looked at. An idempotent producer keeps a thread's order, so if that
 * thread's first and nth events are n - 1 offsets apart and were stamped in the same millisecond,
 * the rest lie between them. None of those can have failed: the producer would have had to start
 * its sequence again, and one that fails at once is not put on a partition's sheet.
 */
final class Sheet {

  /** Hears of the events that the log has saved. */
  interface Saved {
    /** Rows [from, to) have consecutive offsets, and one time. */
    void accept(Sheet sheet, int from, int to, RecordMetadata first);
  }

  // A row. The key's hash and each size take two ints. The turn changes with the sending thread.
  private static final int PAGE = 0;
  private static final int START = 1;
  private static final int KEY_LENGTH = 2;
  private static final int VALUE_LENGTH = 3;
  private static final int TURN = 4;
  private static final int KEY_HASH = 5;
  private static final int SIZES = 7;

  /** An AtomicInteger would be one more cache line for a send to wait for. */
  private static final AtomicIntegerFieldUpdater<Sheet> ROWS =
      AtomicIntegerFieldUpdater.newUpdater(Sheet.class, "rows");

  /** About what the producer's future takes. */
  private static final int ANSWER_BYTES = 52;

  final int transaction;

  private final Pages pages;
  private final boolean onePartition;
  private final int width;
  private final int[] table;

  /** Null once settled. */
  private final Future<?>[] answers;

  private volatile int rows;
  private volatile boolean closed;
  private long sender;
  private int turn;
  private int firstUnsettled;

  /** Without {@code onePartition} its events may have gone anywhere, and each is looked at. */
  Sheet(Pages pages, int length, int summed, int transaction, boolean onePartition) {
    this.pages = pages;
    this.transaction = transaction;
    this.onePartition = onePartition;
    width = SIZES + 2 * summed;
    table = new int[length * width];
    answers = new Future<?>[length];
  }

  static int rowBytes(int summed) {
    return Integer.BYTES * (SIZES + 2 * summed) + ANSWER_BYTES;
  }

  boolean isFull() {
    return rows == answers.length;
  }

  /** Starts the next row. It counts only once it has its sizes and is {@link #await}ed. */
  void describe(Page page, int start, Copy copy, long keyHash) {
    int at = rows * width;
    table[at + PAGE] = page.number;
    table[at + START] = start;
    table[at + KEY_LENGTH] = copy.keyLength;
    table[at + VALUE_LENGTH] = copy.valueLength;
    setLong(at + KEY_HASH, keyHash);
  }

  void size(int summed, long size) {
    setLong(rows * width + SIZES + 2 * summed, size);
  }

  void await(Future<RecordMetadata> answer) {
    long threadId = Thread.currentThread().getId();
    int row = rows;
    if (threadId != sender || !onePartition) {
      sender = threadId;
      turn++;
    }
    table[row * width + TURN] = turn;
    answers[row] = answer;
    ROWS.lazySet(this, row + 1);
  }

  /** Says that no more will be added. */
  void close() {
    closed = true;
  }

  /**
   * Hands over the events that are saved, and forgets those that failed or are overdue.
   *
   * @return whether that was the last of them
   */
  boolean settle(Saved saved) {
    boolean wasClosed = closed;
    int end = rows;
    for (int row = firstUnsettled; row < end; ) {
      row = answers[row] == null ? row + 1 : settleFrom(row, end, saved);
    }
    while (firstUnsettled < end && answers[firstUnsettled] == null) {
      firstUnsettled++;
    }
    return wasClosed && firstUnsettled == end;
  }

  /** Gives the next row to look at. */
  private int settleFrom(int row, int end, Saved saved) {
    int turnEnd = endOfTurn(row, end);
    if (!answers[row].isDone() && !page(row).overdue) {
      return turnEnd;
    }
    RecordMetadata first = savedAt(row);
    int to = first == null ? row + 1 : endOfRun(first, row, turnEnd);
    if (first != null) {
      saved.accept(this, row, to, first);
    }
    for (int settled = row; settled < to; settled++) {
      answers[settled] = null;
      page(settled).settleOne();
    }
    return to;
  }

  private int endOfTurn(int row, int end) {
    int to = turn(end - 1) == turn(row) ? end : row + 1;
    while (to < end && turn(to) == turn(row)) {
      to++;
    }
    return to;
  }

  /** Often the run is all of them. If not, it takes ever longer steps and then a binary search. */
  private int endOfRun(RecordMetadata first, int from, int end) {
    if (follows(first, from, end - 1)) {
      return end;
    }
    int inside = from;
    int outside = end - 1;
    for (int step = 1; outside - inside > 1; step = Math.min(8 * step, end)) {
      int row = inside + Math.min(step, (outside - inside) / 2);
      if (follows(first, from, row)) {
        inside = row;
      } else {
        outside = row;
      }
    }
    return outside;
  }

  private boolean follows(RecordMetadata first, int from, int row) {
    RecordMetadata where = row == from ? first : savedAt(row);
    return where != null
        && where.offset() == first.offset() + row - from
        && where.timestamp() == first.timestamp()
        && where.partition() == first.partition();
  }

  /** Null if the log has not said where the event is. It may confirm a retry without saying. */
  private RecordMetadata savedAt(int row) {
    try {
      return answers[row].isDone()
              && answers[row].get() instanceof RecordMetadata where
              && where.hasOffset()
              && where.hasTimestamp()
              && Math.max(0, where.serializedKeySize()) == keyLength(row)
              && Math.max(0, where.serializedValueSize()) == valueLength(row)
          ? where
          : null;
    } catch (ExecutionException notSaved) {
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    }
  }

  private int turn(int row) {
    return table[row * width + TURN];
  }

  Page page(int row) {
    return pages.get(table[row * width + PAGE]);
  }

  /** Where in its page the key is, which the value follows. */
  int start(int row) {
    return table[row * width + START];
  }

  int keyLength(int row) {
    return table[row * width + KEY_LENGTH];
  }

  int valueLength(int row) {
    return table[row * width + VALUE_LENGTH];
  }

  long keyHash(int row) {
    return getLong(row * width + KEY_HASH);
  }

  /** Fills in every channel but the count's. */
  void sizesTo(int row, double[] byChannel) {
    for (int channel = 1; channel < byChannel.length; channel++) {
      byChannel[channel] = (double) getLong(row * width + SIZES + 2 * (channel - 1));
    }
  }

  private void setLong(int at, long value) {
    table[at] = (int) value;
    table[at + 1] = (int) (value >>> Integer.SIZE);
  }

  private long getLong(int at) {
    return (long) table[at + 1] << Integer.SIZE | Integer.toUnsignedLong(table[at]);
  }
}
