package dev.weir.core.sample;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A scanner's cells: finds the one for an event, and admits a bounded number to each partial.
 *
 * <p>Cells outlive partials, so a steady stream allocates nothing. Replay starts with no cells, so
 * nothing may depend on which ones exist: admission counts only those in the current partial, and
 * the state that a cell carries into a partial is written down as it enters.
 *
 * <p>The overflow cell has the number {@link #UNKNOWN}, and its gate is never opened. So an unknown
 * name needs no test of its own: it finds a closed gate.
 */
final class StratumTable {

  /** One shard's part of a partial. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried to the partial.
  record Share(InvalidEvents invalid, int strata, byte[] sums, boolean hasLargeSum) {
    Share(InvalidEvents invalid, int strata, WireWriter sums) {
      this(invalid, strata, sums.toBytes(), sums.hasLargeWhole());
    }
  }

  /** The number that an unknown key or name has. */
  static final int UNKNOWN = 0;

  /** A key is kept whole but charged as its name, and a decimal may have any number of zeros. */
  private static final int MOST_KEY_PADDING = 256;

  private static final int NAME_BYTES_PER_ROOM = 64;

  /**
   * With fewer names than this, the table and the gates fit in the CPU's cache without prefetching.
   */
  private static final int MANY = 2048;

  private static final int AHEAD = 64;

  /**
   * Two cells can have the same name, so the order must not depend on which is older, or replay
   * would differ.
   */
  private static final Comparator<StratumCell> BY_NAME =
      (one, other) -> {
        int byName = Arrays.compareUnsigned(one.stratum.name(), other.stratum.name());
        return byName != 0 ? byName : Integer.compare(one.entry, other.entry);
      };

  private final CompiledJob compiled;
  private final Decoder decoder;
  private final int shards;
  private final int[] stratumFields;

  /** Each cell's key or, for events without one, its name. Only a name ends as names do. */
  private final GroupDictionary keys = new GroupDictionary();

  private final ThresholdCache gates;
  private final StratumCell overflow;
  private final Event keyFields;
  private final byte[] name;

  /** Indexed by cell number. */
  private final List<StratumCell> cells = new ArrayList<>();

  /** Kept in the order of the last sort, so that sorting again takes one pass. */
  private final List<StratumCell> byName = new ArrayList<>();

  private final List<StratumCell> entered = new ArrayList<>();

  private final int[] startsAhead = new int[AHEAD];
  private final int[] lengthsAhead = new int[AHEAD];
  private final int[] numbersAhead = new int[AHEAD];

  /** Written only so that the compiler cannot drop the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long touched;

  private long windowMs;
  private long earlierWindowMs;
  private double headStart;
  private int roomLeft;
  private boolean shrankRows;
  private SampleAllocation allocation;
  private WireReader recorded;
  private WireWriter record = new WireWriter();

  StratumTable(CompiledJob compiled, Decoder decoder, int shards, ThresholdCache gates) {
    keys.add(Stratum.OVERFLOW.name());
    this.compiled = compiled;
    this.decoder = decoder;
    this.shards = shards;
    this.gates = gates;
    name = new byte[compiled.longestStratumBytes() + Decoder.PADDING];
    stratumFields = compiled.job().strata().stream().mapToInt(Integer::intValue).toArray();
    overflow = register(new StratumCell(compiled, Stratum.OVERFLOW, 0, false));
    keyFields = new Event(compiled.job().fields().size());
  }

  /** Reservoirs are sized by {@code allocation}, or restored from {@code recorded} if not null. */
  void beginPartial(long windowMs, int room, SampleAllocation allocation, WireReader recorded) {
    gates.closeAll();
    entered.forEach(StratumCell::leavePartial);
    entered.clear();
    long lastWindowMs = this.windowMs;
    if (cells.size() > room + 1) {
      retain(cell -> false);
    } else if (windowMs > lastWindowMs) {
      retain(cell -> cell.windowMs >= lastWindowMs);
    }
    earlierWindowMs = windowMs == lastWindowMs ? earlierWindowMs : lastWindowMs;
    headStart = 0;
    this.windowMs = windowMs;
    this.roomLeft = room;
    this.allocation = allocation;
    this.recorded = recorded;
    record.cutTo(0);
    shrankRows = false;
  }

  /** Sets the factor for {@link PpsReservoir#pad}, before any cell has entered the partial. */
  void headStart(double factor) {
    headStart = factor;
  }

  /**
   * Drops the cells that are not wanted, if there are enough of them to justify rebuilding the
   * tables.
   */
  private void retain(Predicate<StratumCell> wanted) {
    List<StratumCell> kept =
        cells.stream().filter(cell -> cell == overflow || wanted.test(cell)).toList();
    if (kept.size() < cells.size() * 3 / 4) {
      keys.retain(number -> number == UNKNOWN || wanted.test(cells.get(number)));
      cells.clear();
      byName.clear();
      kept.forEach(this::register);
    }
  }

  private StratumCell register(StratumCell cell) {
    cell.number = cells.size();
    cells.add(cell);
    byName.add(cell);
    gates.reserve(cells.size());
    return cell;
  }

  /**
   * Brings the slots and gates of the next events' keys into the cache. Java has no prefetch, but
   * in loops this short the processor waits for all their loads at once.
   *
   * @return how many events to take before calling again
   */
  int prefetch(EventBatch.Events at) {
    if (keys.size() < MANY) {
      return AHEAD;
    }
    int count = at.keysAhead(startsAhead, lengthsAhead);
    keys.findAll(at.buffer(), startsAhead, lengthsAhead, count, numbersAhead);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += gates.touch(Math.max(UNKNOWN, numbersAhead[i]));
    }
    touched = sum;
    return count;
  }

  /** The number of a key's cell, or {@link #UNKNOWN}. */
  int numberOfKey(byte[] buffer, int start, int length) {
    return length > 0 && buffer[start + length - 1] != GroupNames.END
        ? find(buffer, start, length)
        : UNKNOWN;
  }

  private int find(byte[] buffer, int start, int length) {
    return Math.max(UNKNOWN, keys.find(buffer, start, length));
  }

  /** The same for an event without a key, whose stratum fields have been read. */
  int numberOfFields(Event event) {
    int length = spell(event);
    return length >= 0 ? find(name, 0, length) : UNKNOWN;
  }

  /**
   * The cell for a key, up to date, or null if the key is not well formed.
   *
   * @param number what {@link #numberOfKey} gave
   */
  StratumCell ofKey(int number, byte[] buffer, int start, int length, int partition) {
    if (number != UNKNOWN) {
      return known(cells.get(number), partition);
    }
    if (length == 0 || !decoder.readKey(buffer, start, length, keyFields)) {
      return null;
    }
    int nameLength = spell(keyFields);
    if (length > nameLength + MOST_KEY_PADDING || !takeRoom(nameLength)) {
      return overflow();
    }
    StratumCell cell = create(nameLength, true);
    keys.add(buffer, start, length);
    return enter(cell, partition);
  }

  /** The cell for an event without a key, whose stratum fields have been read. */
  StratumCell ofFields(Event event, int partition) {
    int length = spell(event);
    int number = length < 0 ? UNKNOWN : find(name, 0, length);
    if (number != UNKNOWN) {
      return known(cells.get(number), partition);
    }
    if (!takeRoom(length)) {
      return overflow();
    }
    StratumCell cell = create(length, false);
    keys.add(name, 0, length);
    return enter(cell, partition);
  }

  private int spell(Event event) {
    return Stratum.spell(stratumFields, event, name, name.length - Decoder.PADDING);
  }

  private StratumCell known(StratumCell cell, int partition) {
    if (cell.inPartial) {
      gates.collect(cell);
      return cell;
    }
    return takeRoom(cell.stratum.name().length) ? enter(cell, partition) : overflow();
  }

  private boolean takeRoom(int nameLength) {
    int needed = 1 + nameLength / NAME_BYTES_PER_ROOM;
    if (nameLength < 0 || needed > roomLeft) {
      return false;
    }
    roomLeft -= needed;
    return true;
  }

  private StratumCell create(int nameLength, boolean hasKey) {
    Stratum stratum = new Stratum(Arrays.copyOf(name, nameLength));
    return register(new StratumCell(compiled, stratum, compiled.shardOf(stratum, shards), hasKey));
  }

  private StratumCell overflow() {
    return overflow.inPartial ? overflow : enter(overflow, 0);
  }

  private StratumCell enter(StratumCell cell, int partition) {
    for (int channel = 0; channel < compiled.channels(); channel++) {
      PpsReservoir reservoir = cell.reservoirs[channel];
      if (recorded == null) {
        if (cell.windowMs != windowMs) {
          reservoir.empty(cell.windowMs == earlierWindowMs);
        }
        reservoir.pad(headStart);
        allocation.size(reservoir, cell.stratum, cell.shard, channel, cell.keyed);
      } else if (recorded.remaining() > 0) {
        reservoir.read(recorded);
      }
      reservoir.write(record);
    }
    for (int division = 0; division < cell.rows.length; division++) {
      cell.rows[division] =
          new BreakdownRowReservoir(
              new BreakdownRowReservoir.Capacity(compiled.job().labelsPerStratum(), rowCapacity()));
    }
    for (int extreme = 0; extreme < cell.extremes.length; extreme++) {
      cell.extremes[extreme] =
          new MinMaxTable(
              new BreakdownRowReservoir.Capacity(
                  compiled.job().labelsPerStratum(), compiled.job().rowsPerStratum()));
    }
    cell.windowMs = windowMs;
    cell.home = partition;
    cell.inPartial = true;
    cell.entry = entered.size();
    entered.add(cell);
    return cell;
  }

  private int rowCapacity() {
    int rows = compiled.job().rowsPerStratum();
    if (recorded == null) {
      rows =
          Math.max(
              BreakdownRowReservoir.Capacity.LEAST.rows(), (int) (rows * allocation.rowShare()));
    } else if (recorded.remaining() > 0) {
      rows = recorded.integer();
    }
    shrankRows |= rows != compiled.job().rowsPerStratum();
    record.number(rows);
    return rows;
  }

  /** Whether the partial's reservoirs of rows are smaller than the job asks for. */
  boolean shrankRows() {
    return shrankRows;
  }

  /** Every cell, by number. */
  List<StratumCell> cells() {
    return cells;
  }

  /** How many more strata the current partial admits, if their names are short. */
  int roomLeft() {
    return roomLeft;
  }

  /** How many cells the current partial has. */
  int entered() {
    return entered.size();
  }

  /**
   * Each shard's cells. All shards get the overflow. They are in the order of their names, which
   * compresses well and lets a merger pass through its own strata in step with them.
   */
  List<Share> shares(InvalidEventTally invalid, boolean withBlocks) {
    gates.closeAll();
    WireWriter[] sums =
        IntStream.range(0, shards).mapToObj(shard -> new WireWriter()).toArray(WireWriter[]::new);
    int[] strata = new int[shards];

    byName.sort(BY_NAME);
    for (StratumCell cell : byName) {
      if (!cell.inPartial) {
        continue;
      }

      int last = isOverflow(cell) ? shards - 1 : cell.shard;
      for (int shard = cell.shard; shard <= last; shard++) {
        cell.write(sums[shard], withBlocks);
        strata[shard]++;
      }
    }
    return IntStream.range(0, shards)
        .mapToObj(shard -> new Share(invalid.ofShard(shard), strata[shard], sums[shard]))
        .toList();
  }

  byte[] record() {
    return record.toBytes();
  }

  boolean isOverflow(StratumCell cell) {
    return cell == overflow;
  }
}
