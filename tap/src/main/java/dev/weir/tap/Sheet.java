package dev.weir.tap;

import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Some events that were sent to one partition: for each, all that an outline needs, its arrays, and
 * the future that will tell its offset. One thread at a time adds them, and one other settles them.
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

  // The objects that are held for an event.
  private static final int KEY = 0;
  private static final int VALUE = 1;
  private static final int ANSWER = 2;
  private static final int HELD = 3;

  // A row. The key's hash and each size take two ints. The turn changes with the sending thread.
  private static final int LENGTH = 0;
  private static final int CHECKSUM = 1;
  private static final int TURN = 2;
  private static final int KEY_HASH = 3;
  private static final int SIZES = 5;

  /** An AtomicInteger would be one more cache line for a send to wait for. */
  private static final AtomicIntegerFieldUpdater<Sheet> ROWS =
      AtomicIntegerFieldUpdater.newUpdater(Sheet.class, "rows");

  /** About what the held objects take, besides an event's bytes. */
  private static final int HELD_BYTES = 100;

  final int transaction;

  private final Holdings holdings;
  private final boolean onePartition;
  private final int length;
  private final int summed;
  private final int width;
  private final int[] table;

  /** Null once settled. */
  private final Object[] held;

  private volatile int rows;
  private volatile boolean closed;
  private long sender;
  private int turn;
  private int firstUnsettled;

  /** Without {@code onePartition} its events may have gone anywhere, and each is looked at. */
  Sheet(Holdings holdings, int length, int summed, int transaction, boolean onePartition) {
    this.holdings = holdings;
    this.length = length;
    this.summed = summed;
    this.transaction = transaction;
    this.onePartition = onePartition;
    width = SIZES + 2 * summed;
    table = new int[length * width];
    held = new Object[length * HELD];
  }

  static int rowBytes(int summed) {
    return Integer.BYTES * (SIZES + 2 * summed) + HELD_BYTES;
  }

  boolean isFull() {
    return rows == length;
  }

  /** Starts the next row. It counts only once it has its sizes and is {@link #await}ed. */
  void describe(long keyHash, int checksum, int eventBytes) {
    int at = rows * width;
    table[at + LENGTH] = eventBytes;
    table[at + CHECKSUM] = checksum;
    setLong(at + KEY_HASH, keyHash);
  }

  void size(int which, long size) {
    setLong(rows * width + SIZES + 2 * which, size);
  }

  void await(byte[] key, byte[] value, Future<RecordMetadata> answer) {
    long threadId = Thread.currentThread().getId();
    int row = rows;
    if (threadId != sender || !onePartition) {
      sender = threadId;
      turn++;
    }
    table[row * width + TURN] = turn;
    held[row * HELD + KEY] = key;
    held[row * HELD + VALUE] = value;
    held[row * HELD + ANSWER] = answer;
    ROWS.lazySet(this, row + 1);
  }

  /** Says that no more will be added. */
  void close() {
    closed = true;
  }

  /**
   * Hands over the events that are saved, and forgets those that failed. If holdings are crowded it
   * waits for none, so settle the oldest sheets first.
   *
   * @return whether that was the last of them
   */
  boolean settle(Saved saved) {
    boolean wasClosed = closed;
    int end = rows;
    boolean waits = !holdings.areCrowded();
    for (int row = firstUnsettled; row < end; ) {
      row = isSettled(row) ? row + 1 : settleFrom(row, end, waits, saved);
    }
    while (firstUnsettled < end && isSettled(firstUnsettled)) {
      firstUnsettled++;
    }
    return wasClosed && firstUnsettled == end;
  }

  /** Gives the next row to look at. */
  private int settleFrom(int row, int end, boolean waits, Saved saved) {
    int turnEnd = endOfTurn(row, end);
    if (waits && !answer(row).isDone()) {
      return turnEnd;
    }
    RecordMetadata first = savedAt(row);
    int to = first == null ? row + 1 : endOfRun(first, row, turnEnd);
    holdings.release(heldBytes(row, to));
    if (first != null) {
      saved.accept(this, row, to, first);
    }
    Arrays.fill(held, row * HELD, to * HELD, null);
    firstUnsettled = firstUnsettled == row ? to : firstUnsettled;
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
      return answer(row).isDone()
              && answer(row).get() instanceof RecordMetadata where
              && where.hasOffset()
              && where.hasTimestamp()
              && Math.max(0, where.serializedKeySize()) + Math.max(0, where.serializedValueSize())
                  == eventBytes(row)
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

  private boolean isSettled(int row) {
    return held[row * HELD + ANSWER] == null;
  }

  private Future<?> answer(int row) {
    return (Future<?>) held[row * HELD + ANSWER];
  }

  /** The application may have changed it, and its {@link #value}, since the send. */
  byte[] key(int row) {
    return (byte[]) held[row * HELD + KEY];
  }

  byte[] value(int row) {
    return (byte[]) held[row * HELD + VALUE];
  }

  int checksum(int row) {
    return table[row * width + CHECKSUM];
  }

  /** Those of the key and the value. */
  int eventBytes(int row) {
    return table[row * width + LENGTH];
  }

  private long heldBytes(int from, int to) {
    long bytes = (long) (to - from) * rowBytes(summed);
    for (int row = from; row < to; row++) {
      bytes += eventBytes(row);
    }
    return bytes;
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
