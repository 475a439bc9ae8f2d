package dev.weir.core.sample;

import dev.weir.core.estimate.OpenedBlock;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A scanner's cells: finds the one for an event, and admits a bounded number to each partial.
 *
 * <p>Cells outlive partials, so a steady stream allocates nothing. Replay starts with no cells, so
 * nothing may depend on which ones exist: admission counts only those in the current partial, and
 * the state that a cell carries into a partial is written down as it enters.
 */
final class Strata {

  private static final int FEWEST_ROWS = 16;
  private static final int NAME_BYTES_PER_ROOM = 64;

  private final Layout layout;
  private final Decoder decoder;
  private final int shards;
  private final int[] stratumFields;
  private final Sieve keyed;
  private final Sieve unkeyed;
  private final Cell overflow;
  private final Event keyFields;
  private final byte[] name = new byte[Stratum.MAX_BYTES + Decoder.PADDING];
  private final List<Cell> entered = new ArrayList<>();

  private long windowMs;
  private int roomLeft;
  private double rowShare;
  private Allocation allocation;
  private In recorded;
  private Out record;

  Strata(Layout layout, Decoder decoder, int shards) {
    this.layout = layout;
    this.decoder = decoder;
    this.shards = shards;
    stratumFields = layout.job().strata().stream().mapToInt(Integer::intValue).toArray();
    keyed = new Sieve(layout.channels());
    unkeyed = new Sieve(layout.channels());
    overflow = new Cell(layout, Stratum.OVERFLOW, 0, false);
    keyFields = new Event(layout.job().fields().size());
  }

  /** Reservoirs are sized by {@code allocation}, or restored from {@code recorded} if not null. */
  void beginPartial(long windowMs, int room, Allocation allocation, In recorded) {
    closeGates();
    entered.forEach(Cell::leavePartial);
    entered.clear();
    boolean crowded = keyed.size() + unkeyed.size() > room;
    if (crowded || windowMs != this.windowMs) {
      long lastWindowMs = this.windowMs;
      keyed.retain(cell -> !crowded && cell.windowMs == lastWindowMs);
      unkeyed.retain(cell -> !crowded && cell.windowMs == lastWindowMs);
    }
    this.windowMs = windowMs;
    this.roomLeft = room;
    this.allocation = allocation;
    this.recorded = recorded;
    record = new Out();
  }

  /** Fewer rows are held as fewer ranges are read, and as fewer events are decoded. */
  void effort(double effort, double blockKeep) {
    rowShare = Math.min(1, effort) * blockKeep;
    keyed.effort(effort);
    unkeyed.effort(effort);
  }

  /** See {@link Sieve#prefetch}. */
  int prefetch(Block.Events at) {
    return keyed.prefetch(at);
  }

  /** The sieve, turned to this key's gate, if that is open; else null. */
  Sieve gateOfKey(byte[] buffer, int start, int length) {
    return length > 0 && keyed.seek(buffer, start, length) ? keyed : null;
  }

  /** The same for an event without a key, whose stratum fields have been read. */
  Sieve gateOfFields(Event event) {
    int length = Stratum.spell(stratumFields, event, name);
    return length >= 0 && unkeyed.seek(name, 0, length) ? unkeyed : null;
  }

  /** Lets a cell's next events use its gate. The overflow has none. */
  void open(Cell cell) {
    if (cell != overflow) {
      (cell.keyed ? keyed : unkeyed).open(cell);
    }
  }

  /** Call before reading any cell but one that was just found. */
  void closeGates() {
    keyed.closeAll();
    unkeyed.closeAll();
  }

  /** The cell for a key, or null if the key is not well formed. */
  Cell ofKey(byte[] buffer, int start, int length) {
    if (length == 0) {
      return null;
    }
    Cell cell = keyed.get(buffer, start, length);
    if (cell != null && cell.inPartial) {
      keyed.collect(cell);
      return cell;
    }
    return admitKey(cell, buffer, start, length);
  }

  /** The cell for an event without a key, whose stratum fields have been read. */
  Cell ofFields(Event event) {
    int length = Stratum.spell(stratumFields, event, name);
    Cell cell = length < 0 ? null : unkeyed.get(name, 0, length);
    if (cell != null && cell.inPartial) {
      unkeyed.collect(cell);
      return cell;
    }
    if (!takeRoom(length)) {
      return overflow();
    }
    if (cell == null) {
      cell = create(length, false);
      unkeyed.put(name, 0, length, cell);
    }
    return enter(cell);
  }

  private Cell admitKey(Cell known, byte[] buffer, int start, int length) {
    if (known != null) {
      return takeRoom(known.stratum.name().length) ? enter(known) : overflow();
    }
    if (!decoder.readKey(buffer, start, length, keyFields)) {
      return null;
    }
    int nameLength = Stratum.spell(stratumFields, keyFields, name);
    if (!takeRoom(nameLength)) {
      return overflow();
    }
    Cell cell = create(nameLength, true);
    keyed.put(buffer, start, length, cell);
    return enter(cell);
  }

  private boolean takeRoom(int nameLength) {
    int needed = roomFor(nameLength);
    if (nameLength < 0 || needed > roomLeft) {
      return false;
    }
    roomLeft -= needed;
    return true;
  }

  private static int roomFor(int nameLength) {
    return 1 + nameLength / NAME_BYTES_PER_ROOM;
  }

  private Cell create(int nameLength, boolean hasKey) {
    Stratum stratum = new Stratum(Arrays.copyOf(name, nameLength));
    return new Cell(layout, stratum, layout.shardOf(stratum, shards), hasKey);
  }

  private Cell overflow() {
    return overflow.inPartial ? overflow : enter(overflow);
  }

  private Cell enter(Cell cell) {
    for (int channel = 0; channel < layout.channels(); channel++) {
      Reservoir reservoir = cell.reservoirs[channel];
      if (recorded == null) {
        if (cell.windowMs != windowMs) {
          reservoir.empty();
        }
        allocation.size(reservoir, cell.stratum, cell.shard, channel, cell.keyed);
      } else if (recorded.remaining() > 0) {
        reservoir.read(recorded);
      }
      reservoir.write(record);
    }
    for (int division = 0; division < cell.rows.length; division++) {
      cell.rows[division] = new RowReservoir(rowCapacity());
    }
    cell.windowMs = windowMs;
    cell.inPartial = true;
    entered.add(cell);
    return cell;
  }

  private RowReservoir.Capacity rowCapacity() {
    int rows = (int) Math.ceil(layout.job().rowsPerStratum() * rowShare);
    return new RowReservoir.Capacity(layout.job().labelsPerStratum(), Math.max(FEWEST_ROWS, rows));
  }

  /** How many cells the current partial has. */
  int entered() {
    return entered.size();
  }

  /** Each shard's share of the cells, in the order of their first events. All get the overflow. */
  List<Partial> partials(Span span, Counts counts, List<OpenedBlock> opened) {
    closeGates();
    Out[] sums = IntStream.range(0, shards).mapToObj(shard -> new Out()).toArray(Out[]::new);
    int[] cells = new int[shards];
    long[] invalid = new long[shards];
    invalid[0] = counts.invalid(); // Shard 0 counts those that belong to no group.
    for (Cell cell : entered) {
      invalid[0] -= cell.invalid;
      invalid[cell.shard] += cell.invalid;
      int last = isOverflow(cell) ? shards - 1 : cell.shard;
      for (int shard = cell.shard; shard <= last; shard++) {
        cell.write(sums[shard], !opened.isEmpty());
        cells[shard]++;
      }
    }
    return IntStream.range(0, shards)
        .mapToObj(
            at -> new Partial(span, counts, opened, invalid[at], cells[at], sums[at].toBytes()))
        .toList();
  }

  byte[] record() {
    return record.toBytes();
  }

  boolean isOverflow(Cell cell) {
    return cell == overflow;
  }
}
