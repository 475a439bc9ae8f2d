package dev.weir.query.table;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupColumn;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.query.format.OpaqueText;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that a table has had, in flat arrays. A <i>version</i> is one row for a span of time.
 * Those with the same join key form a chain from the newest, so if two records claim a key, the
 * later has it for as long as it lasts. Record keys and join keys share one dictionary, since they
 * are mostly the same bytes. A row takes its key, its cells and about 60 bytes.
 *
 * <p>One thread changes an instance, and only for panes that nobody reads yet. Any thread may call
 * {@link #find} and {@link #cell}, which take no lock unless a change is under way.
 */
public final class TableRows {

  static final int NONE = -1;

  /** Stands for every join key that has a bad cell, so that those rows form one chain. */
  private static final byte[] UNKNOWN_KEY = RowCells.spell(new Object[] {RowCells.BAD});

  /** The same for those of them that are lost. */
  private static final byte[] EVERY_KEY = RowCells.asLost(UNKNOWN_KEY);

  private static final long FOR_EVER = Long.MAX_VALUE;
  private static final int BYTES_OF_VERSION = 2 * Long.BYTES + 4 * Integer.BYTES;

  private final FollowedTable table;
  private final StampedLock lock = new StampedLock();
  private final GroupDictionary keys = new GroupDictionary();

  // By key: a version plus one.
  private int[] newestOfJoinKey = {};
  private int[] latestOfRecordKey = {};

  // By version.
  private long[] fromMs = {};
  private long[] toMs = {};
  private int[] older = {};
  private int[] recordKeys = {};
  private int[] starts = {};
  private int[] rooms = {};

  private byte[] cells = {};
  private int cellBytes;
  private int versions;
  private long lastChangeMs;
  private volatile int rows;
  private volatile int badRows;
  private volatile boolean hasHadLostRow;
  private volatile boolean hasLackedRow;

  public TableRows(FollowedTable table) {
    this.table = table;
  }

  /** The version that a join key has in a pane, or {@link #NONE}. */
  int find(byte[] joinKey, long paneMs) {
    return read(
        () -> {
          int key = keys.find(joinKey);
          int version = key == GroupDictionary.ABSENT ? NONE : newestOfJoinKey[key] - 1;
          while (version != NONE && (paneMs < fromMs[version] || paneMs >= toMs[version])) {
            version = Math.min(older[version], version - 1); // Ends even if the read is torn.
          }
          return version;
        });
  }

  /** Whether a pane has a row whose join key is unknown, and so may be that of any event. */
  public boolean hasRowOfUnknownKey(long paneMs) {
    return find(UNKNOWN_KEY, paneMs) != NONE || hasLostRowOfUnknownKey(paneMs);
  }

  /** Whether one such row is a lost one, which may even have replaced an event's row. */
  boolean hasLostRowOfUnknownKey(long paneMs) {
    return find(EVERY_KEY, paneMs) != NONE;
  }

  void noteLackedRow() {
    hasLackedRow = true;
  }

  /** Whether some event has asked for a row that is unknown. For any thread. */
  public boolean hasLackedRow() {
    return hasLackedRow;
  }

  /** Whether a version stands for records that were removed before they were copied. */
  boolean isLost(int version) {
    return hasHadLostRow && read(() -> RowCells.isLost(cells, starts[version]));
  }

  /** As {@link RowCells#cell}. */
  Object cell(int version, int column) {
    return read(() -> RowCells.cell(cells, starts[version], column));
  }

  private <T> T read(Supplier<T> reading) {
    long stamp = lock.tryOptimisticRead();
    try {
      T found = reading.get();
      if (lock.validate(stamp)) {
        return found;
      }
    } catch (IndexOutOfBoundsException torn) {
      // It saw the arrays in the middle of a change.
    }
    stamp = lock.readLock();
    try {
      return reading.get();
    } finally {
      lock.unlockRead(stamp);
    }
  }

  public void apply(List<RowChange> changes) {
    apply(changes, change -> {});
  }

  /** The same, with a listener to those that make a difference. */
  void apply(List<RowChange> changes, Consumer<RowChange> listener) {
    long stamp = lock.writeLock();
    try {
      for (RowChange change : changes) {
        if (apply(change)) {
          listener.accept(change);
        }
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** False if it changes nothing. */
  private boolean apply(RowChange change) {
    int current = currentOf(change.recordKey());
    byte[] before = current == NONE ? null : cellsOf(current);
    byte[] after = change.cells();
    if (Arrays.equals(before, after)) {
      return false;
    }
    count(before, -1);
    count(after, 1);
    int recordKey = number(RowCells.withEnd(change.recordKey()));
    int latest = latestOfRecordKey[recordKey] - 1;
    long sinceMs =
        latest == NONE
            ? change.fromMs()
            : Math.max(change.fromMs(), current == NONE ? toMs[latest] : fromMs[latest]);
    lastChangeMs = Math.max(lastChangeMs, sinceMs);
    // A row that is stated again has only one time, which must be sure.
    sinceMs = Math.max(sinceMs, change.foundMs());
    int joinKey = after == null ? NONE : number(joinKeyOf(after));
    if (current != NONE
        && after != null
        && (fromMs[current] == sinceMs || table.isOfBudget())
        && newestOfJoinKey[joinKey] - 1 == current) {
      write(current, after); // No pane has seen what it held.
      fromMs[current] = sinceMs;
      return true;
    }
    if (current != NONE) {
      toMs[current] = sinceMs;
    }
    if (after != null) {
      write(addVersion(recordKey, joinKey, sinceMs), after);
    }
    return true;
  }

  private byte[] joinKeyOf(byte[] row) {
    byte[] key = RowCells.project(row, table.keyColumns());
    if (!RowCells.hasBad(key)) {
      return key;
    }
    return RowCells.isLost(row, 0) ? EVERY_KEY : UNKNOWN_KEY;
  }

  private void count(byte[] row, int sign) {
    if (row != null) {
      int all = rows + sign;
      int bad = badRows + (RowCells.hasBad(row) || RowCells.isLost(row, 0) ? sign : 0);
      rows = all;
      badRows = bad;
    }
  }

  private int number(byte[] key) {
    int number = keys.add(key);
    newestOfJoinKey = FlatArrays.reserve(newestOfJoinKey, keys.size());
    latestOfRecordKey = FlatArrays.reserve(latestOfRecordKey, keys.size());
    return number;
  }

  private int addVersion(int recordKey, int joinKey, long sinceMs) {
    int version = versions++;
    fromMs = FlatArrays.reserve(fromMs, versions);
    toMs = FlatArrays.reserve(toMs, versions);
    older = FlatArrays.reserve(older, versions);
    recordKeys = FlatArrays.reserve(recordKeys, versions);
    starts = FlatArrays.reserve(starts, versions);
    rooms = FlatArrays.reserve(rooms, versions);
    fromMs[version] = sinceMs;
    toMs[version] = FOR_EVER;
    older[version] = newestOfJoinKey[joinKey] - 1;
    recordKeys[version] = recordKey;
    newestOfJoinKey[joinKey] = latestOfRecordKey[recordKey] = version + 1;
    return version;
  }

  private void write(int version, byte[] row) {
    if (RowCells.isLost(row, 0)) {
      hasHadLostRow = true;
    }
    if (row.length > rooms[version]) {
      starts[version] = cellBytes;
      rooms[version] = row.length;
      cellBytes = Math.addExact(cellBytes, row.length);
      if (cellBytes > cells.length) {
        cells = Arrays.copyOf(cells, GroupColumn.grown(cells.length, cellBytes));
      }
    }
    System.arraycopy(row, 0, cells, starts[version], row.length);
  }

  private int currentOf(byte[] recordKey) {
    int key = keys.find(RowCells.withEnd(recordKey));
    int latest = key == GroupDictionary.ABSENT ? NONE : latestOfRecordKey[key] - 1;
    return latest != NONE && toMs[latest] == FOR_EVER ? latest : NONE;
  }

  private byte[] cellsOf(int version) {
    int start = starts[version];
    return Arrays.copyOfRange(cells, start, RowCells.skip(cells, start, table.columns().size()));
  }

  /** The row that a record key has after every change so far, or null. */
  public byte[] rowOf(byte[] recordKey) {
    int current = currentOf(recordKey);
    return current == NONE ? null : cellsOf(current);
  }

  /** Whether any row has had Debezium's mark for an unsent column as a value. */
  public boolean hasHadMark() {
    return IntStream.range(0, versions).mapToObj(this::cellsOf).anyMatch(OpaqueText::holdsMark);
  }

  /** A row's join key, unless that has a null or bad cell, so that no event can find it. */
  public Optional<ByteBuffer> findableKeyOf(byte[] row) {
    byte[] key = joinKeyOf(row);
    return RowCells.hasBad(key) || RowCells.hasNull(key)
        ? Optional.empty()
        : Optional.of(ByteBuffer.wrap(key));
  }

  /** All that have had a row's join key, from the newest. */
  public IntStream versionsWithJoinKeyOf(byte[] row) {
    int key = keys.find(joinKeyOf(row));
    return key == GroupDictionary.ABSENT
        ? IntStream.empty()
        : IntStream.iterate(newestOfJoinKey[key] - 1, each -> each != NONE, each -> older[each]);
  }

  /** Whether another record key holds a row's join key, after every change so far. */
  public boolean hasRival(byte[] recordKey, byte[] row) {
    int key = keys.find(joinKeyOf(row));
    int version = key == GroupDictionary.ABSENT ? NONE : newestOfJoinKey[key] - 1;
    while (version != NONE && toMs[version] != FOR_EVER) {
      version = older[version];
    }
    return version != NONE && version != currentOf(recordKey);
  }

  /** The record keys that hold a row's join key ahead of one, with the foremost last. */
  public List<byte[]> rivalsAheadOf(byte[] recordKey, byte[] row) {
    int own = currentOf(recordKey);
    return findableKeyOf(row).isEmpty()
        ? List.of()
        : versionsWithJoinKeyOf(row)
            .takeWhile(version -> version != own)
            .sorted()
            .mapToObj(this::restate)
            .filter(Objects::nonNull)
            .map(RowChange::recordKey)
            .toList();
  }

  /** The latest time from which any change so far holds. */
  public long lastChangeMs() {
    return lastChangeMs;
  }

  /** They are numbered from 0 in the order in which they came. */
  public int versions() {
    return versions;
  }

  /** A copy for a table that {@linkplain FollowedTable#canBeMadeOf can be made of} this one. */
  public TableRows as(FollowedTable other) {
    var conversion = new RowParser(other).conversionFrom(table);
    TableRows copy = new TableRows(other);
    for (int version = 0; version < versions; version++) {
      byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(version).array();
      copy.apply(
          new RowChange(
              key,
              conversion.apply(new RowChange(key, cellsOf(version), 0)).cells(),
              fromMs[version]));
      if (toMs[version] != FOR_EVER) {
        copy.apply(new RowChange(key, null, toMs[version]));
      }
    }
    return copy;
  }

  /** A version as a change that states it again, or null if it has ended. */
  public RowChange restate(int version) {
    if (toMs[version] != FOR_EVER) {
      return null;
    }
    byte[] name = keys.names().copyOf(recordKeys[version]);
    return new RowChange(Arrays.copyOf(name, name.length - 1), cellsOf(version), fromMs[version]);
  }

  /** The same for every row that it has after every change so far. */
  public Stream<RowChange> restateAll() {
    return IntStream.range(0, versions).mapToObj(this::restate).filter(Objects::nonNull);
  }

  /** How many rows it has after every change so far. For any thread. */
  public int rows() {
    return rows;
  }

  /** How many of those have a bad cell. For any thread. */
  public int badRows() {
    return badRows;
  }

  /** What its versions would take with no room to grow. */
  long usedBytes() {
    return cellBytes + (long) BYTES_OF_VERSION * versions;
  }

  /** The heap that it takes. */
  public long bytes() {
    return keys.bytes()
        + 2L * Integer.BYTES * newestOfJoinKey.length
        + (long) BYTES_OF_VERSION * fromMs.length
        + cells.length;
  }
}
