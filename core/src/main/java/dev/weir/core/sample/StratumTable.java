package dev.weir.core.sample;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.ShardChooser;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The strata that a scanner has met while sampling for one partial, numbered in the order in which
 * they came. It finds the one for an event without decoding that, admits a bounded number, and
 * forgets them all with the partial.
 *
 * <p>At first all of a stratum's events are decoded, and go to the {@link CertainSums}. Only one
 * that proves large gets a {@link StratumCell}, which can sample. Replay starts with no cells, so
 * it is recorded which strata had one from their first event.
 */
final class StratumTable {
  /**
   * The number of the overflow stratum, which an unknown key has too. It finds a gate that is never
   * opened, as a stratum without a cell does, so neither needs a test of its own.
   */
  static final int UNKNOWN = 0;

  static final int NO_KEY = -1;

  /** Sampling fewer events than this would save less than a cell costs. */
  static final int EVENTS_WORTH_A_CELL = 32;

  /** A cell takes about the heap of this many strata without one. */
  private static final int ROOM_OF_A_CELL = 3;

  /** A key is kept whole, and a decimal in it may have any number of zeros. */
  private static final int MOST_KEY_PADDING = 256;

  /** With fewer names than this, the table and the gates fit in the CPU's cache. */
  private static final int MANY = 2048;

  final StratumCells cells;

  private final CompiledJob compiled;
  private final boolean hasPlainSums;
  private final Decoder decoder;
  private final ShardChooser shards;
  private final int[] stratumFields;
  private final ThresholdCache gates;
  private final GroupNames names = new GroupNames();
  private final Event keyFields;
  private final byte[] name;

  /** Each stratum's key or, for events without one, its name. Only a name ends as names do. */
  private final KeyIndex index = new KeyIndex();

  private final PackedKeys packedName = new PackedKeys();

  /**
   * By stratum: its cell's number, or else minus its events so far, as far as they matter. It is
   * all that an event needs in order to know where it goes.
   */
  private int[] states = {0};

  /** By stratum, its cell's number in ranges. */
  private int[] entries = {CertainSums.OVERFLOW};

  private BitSet beganWithCell = new BitSet();

  /** Written only so that the compiler cannot drop the loads of {@link #findAll}. */
  @SuppressWarnings("unused")
  private long touched;

  private int room;
  private int roomLeft;
  private long longNameBytes;
  private boolean isReplay;

  StratumTable(BatchScanner.Setup setup, ThresholdCache gates, CertainSums certain) {
    compiled = setup.compiled();
    decoder = setup.decoder();
    shards = new ShardChooser(compiled, setup.shards());
    this.gates = gates;
    hasPlainSums = compiled.hasPlainSums();
    cells = new StratumCells(compiled, gates, certain, hasPlainSums ? EVENTS_WORTH_A_CELL : 0);
    name = new byte[compiled.longestStratumBytes() + Decoder.PADDING];
    stratumFields = compiled.job().strata().stream().mapToInt(Integer::intValue).toArray();
    keyFields = new Event(compiled.job().fields().size());
  }

  /** About how much heap one unit of room takes. */
  static long heapBytesOfRoom(CompiledJob compiled) {
    long ofCell = 400 + 200L * compiled.terms().size() + 60L * compiled.channels();
    return compiled.hasPlainSums() ? ofCell / ROOM_OF_A_CELL : ofCell;
  }

  /** Reservoirs are sized by {@code allocation}, or restored from {@code recorded} if not null. */
  void beginPartial(long windowMs, int room, SampleAllocation allocation, WireReader recorded) {
    this.room = room;
    roomLeft = room;
    longNameBytes = 0;
    isReplay = recorded != null;
    beganWithCell = isReplay && hasPlainSums ? BitSet.valueOf(recorded.bytes()) : new BitSet();
    cells.beginPartial(windowMs, hasPlainSums ? room / ROOM_OF_A_CELL : room, allocation, recorded);
    index.clear();
    names.clear();
    byte[] overflow = Stratum.OVERFLOW.name();
    names.add(overflow, 0, overflow.length);
  }

  /**
   * Does {@link #find} for a block, and loads the gates into the cache. A number holds until the
   * partial ends, but an unknown key may come to have one.
   */
  void findAll(PackedKeys keys, int[] places, int count, int[] numbers) {
    if (names.size() < MANY) {
      for (int i = 0; i < count; i++) {
        numbers[i] = find(keys, places[i]);
      }
      return;
    }
    index.findAll(keys, places, count, numbers);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += gates.touch(gateOf(numbers[i]));
    }
    touched = sum;
  }

  /** The number of the stratum with a key or a name, or {@link #UNKNOWN}. */
  int find(PackedKeys keys, int place) {
    return index.find(keys, place);
  }

  /** False for a key that can never have a stratum of its own, and must not be looked for. */
  boolean mayBeKey(byte[] buffer, int start, int length) {
    return length - MOST_KEY_PADDING <= name.length && buffer[start + length - 1] != GroupNames.END;
  }

  private int spell(Event event) {
    return Stratum.spell(stratumFields, event, name, name.length - Decoder.PADDING);
  }

  /**
   * Gives an unknown key a stratum, which is the overflow if there is no room.
   *
   * @return {@link #NO_KEY} if the key is not well formed
   */
  int enterKey(PackedKeys keys, int place, byte[] buffer, int start, int length, int partition) {
    if (!decoder.readKey(buffer, start, length, keyFields)) {
      return NO_KEY;
    }
    int nameLength = spell(keyFields);
    return length > nameLength + MOST_KEY_PADDING
        ? UNKNOWN
        : enter(keys, place, name, 0, nameLength, partition);
  }

  /** The stratum of an event without a key, whose stratum fields have been read. */
  int enterFields(Event event, int partition) {
    int length = spell(event);
    if (length < 0) {
      return UNKNOWN;
    }
    packedName.cutTo(packedName.first());
    int place = packedName.add(name, 0, length);
    int known = find(packedName, place);
    return known != UNKNOWN ? known : enterName(packedName, place, name, 0, partition);
  }

  /** Gives an unknown name a stratum. It comes both packed and as it is spelt. */
  int enterName(PackedKeys keys, int place, byte[] spelt, int at, int partition) {
    return keys.length(place) > name.length - Decoder.PADDING
        ? UNKNOWN
        : enter(keys, place, spelt, at, keys.length(place), partition);
  }

  private int enter(
      PackedKeys keys, int place, byte[] spelt, int at, int nameLength, int partition) {
    int length = keys.length(place);
    int needed =
        1
            + (hasPlainSums ? Math.max(length, nameLength) : nameLength)
                / CertainSums.NAME_BYTES_PER_ROOM;
    if (nameLength < 0 || needed > roomLeft) {
      return UNKNOWN;
    }
    roomLeft -= needed;
    longNameBytes += nameLength > CertainSums.NAME_BYTES_PER_ROOM ? nameLength : 0;
    int stratum = index.add(keys, place);
    names.add(spelt, at, nameLength);
    if (stratum == states.length) {
      states = FlatArrays.reserve(states, stratum + 1);
      entries = Arrays.copyOf(entries, states.length);
    }
    states[stratum] = 0;
    if (!hasPlainSums) {
      giveCell(stratum, partition);
    } else if (hasRoomForCell()
        && (isReplay ? beganWithCell.get(stratum) : cells.has(nameOf(stratum), isKey(stratum)))) {
      beganWithCell.set(stratum);
      giveCell(stratum, partition);
    }
    return stratum;
  }

  /** A stratum without a cell only costs decodes, so cells never take the last half of the room. */
  private boolean hasRoomForCell() {
    return roomLeft - ROOM_OF_A_CELL >= room / 2;
  }

  /** Two keys that spell one name share its cell. */
  private void giveCell(int stratum, int partition) {
    StratumCell cell = cells.of(nameOf(stratum), shardOf(stratum), isKey(stratum));
    if (!cell.inPartial) {
      cells.enter(cell, partition);
    }
    states[stratum] = cell.number;
    entries[stratum] = cell.entry;
    roomLeft -= hasPlainSums ? ROOM_OF_A_CELL : 0;
  }

  private Stratum nameOf(int stratum) {
    return new Stratum(names.copyOf(stratum));
  }

  /** Sets an event's stratum fields to a stratum's, and returns it. */
  Event fieldsOf(int stratum, Event into) {
    Stratum.copy(compiled.job(), names.buffer(), names.start(stratum), into);
    return into;
  }

  int shardOf(int stratum) {
    return shards.shardOf(names.buffer(), names.start(stratum));
  }

  /** That of an event whose stratum fields have been read, or 0 if its name is too long. */
  int shardOf(Event event) {
    return spell(event) < 0 ? 0 : shards.shardOf(name, 0);
  }

  private boolean isKey(int stratum) {
    int place = index.placeOf(stratum);
    return index.keys.length(place) > 0 && index.keys.lastByte(place) != GroupNames.END;
  }

  /** The number in ranges of a stratum that has a cell. */
  int entryOf(int stratum) {
    return entries[stratum];
  }

  /** The number of a stratum's gate in the {@link ThresholdCache}. */
  int gateOf(int stratum) {
    return Math.max(0, states[stratum]);
  }

  /** Whether a stratum's next event is sure to go to the certain sums. */
  boolean isSmall(int stratum) {
    return states[stratum] <= 0 && states[stratum] > -EVENTS_WORTH_A_CELL && stratum != UNKNOWN;
  }

  /** Whether a known stratum's next event goes there, for its size or for lack of room. */
  private boolean staysPlain(int stratum) {
    return states[stratum] <= 0 && (states[stratum] > -EVENTS_WORTH_A_CELL || !hasRoomForCell());
  }

  /** Must be told of each event of a stratum that goes there. */
  void countPlain(int stratum) {
    states[stratum] = Math.max(states[stratum] - 1, -EVENTS_WORTH_A_CELL);
  }

  /** The cell that takes a stratum's next event, up to date; null if the certain sums do. */
  StratumCell cellOf(int stratum, int partition) {
    if (stratum == UNKNOWN) {
      if (!cells.overflow.inPartial) {
        cells.enter(cells.overflow, 0);
      }
      return cells.overflow;
    }
    if (staysPlain(stratum)) {
      return null;
    } else if (states[stratum] <= 0) {
      giveCell(stratum, partition);
    }
    StratumCell cell = cells.get(states[stratum]);
    gates.collect(cell);
    return cell;
  }

  int roomUsed() {
    return room - roomLeft;
  }

  long longNameBytes() {
    return longNameBytes;
  }

  /** What replay needs. That includes the reservoirs' states only if something rests on them. */
  byte[] record(boolean withReservoirs) {
    WireWriter out = new WireWriter();
    if (hasPlainSums) {
      out.bytes(beganWithCell.toByteArray());
    }
    return (withReservoirs ? out.append(cells.record()) : out).toBytes();
  }
}
