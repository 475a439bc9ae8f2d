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
import java.util.BitSet;

/**
 * The strata of the partial that a scanner is building, numbered in the order in which they came.
 * It finds the one for an event, admits a bounded number, and forgets them all with the partial.
 *
 * <p>A stratum begins as a row of {@link PlainSums}, and all its events are decoded. Only one that
 * proves large gets a {@link StratumCell}, which can sample. Replay starts with no cells, so it is
 * recorded which strata had one from their first event.
 */
final class StratumTable {
  /**
   * The number of the overflow stratum, which an unknown key has too. It finds a gate that is never
   * opened, as a stratum without a cell does, so neither needs a test of its own.
   */
  static final int UNKNOWN = 0;

  static final int NO_KEY = -1;

  /** Sampling fewer events than this would save less than a cell costs. */
  private static final int EVENTS_WORTH_A_CELL = 32;

  /** A cell takes about the heap of this many strata without one. */
  private static final int ROOM_OF_A_CELL = 3;

  /** A key is kept whole, and a decimal in it may have any number of zeros. */
  private static final int MOST_KEY_PADDING = 256;

  private static final int NAME_BYTES_PER_ROOM = 64;

  /** With fewer names than this, the table and the gates fit in the CPU's cache. */
  private static final int MANY = 2048;

  final GroupNames names = new GroupNames();
  final PlainSums plain;
  final StratumCells cells;

  private final CompiledJob compiled;
  private final boolean hasPlainSums;
  private final Decoder decoder;
  private final ShardChooser shards;
  private final int[] stratumFields;
  private final ThresholdCache gates;
  private final Event keyFields;
  private final byte[] name;

  /** Each stratum's key or, for events without one, its name. Only a name ends as names do. */
  private final KeyIndex index = new KeyIndex();

  private final PackedKeys packedName = new PackedKeys();

  /**
   * By stratum: its cell's number, or else minus the events in its plain sums, as far as they
   * matter. It is all that an event needs in order to know where it goes.
   */
  private int[] states = {0};

  private BitSet beganWithCell = new BitSet();

  /** Written only so that the compiler cannot drop the loads of {@link #findAll}. */
  @SuppressWarnings("unused")
  private long touched;

  private int room;
  private int roomLeft;
  private boolean isReplay;

  StratumTable(CompiledJob compiled, Decoder decoder, int shards, ThresholdCache gates) {
    this.compiled = compiled;
    this.decoder = decoder;
    this.shards = new ShardChooser(compiled, shards);
    this.gates = gates;
    hasPlainSums = compiled.hasPlainSums();
    plain = new PlainSums(compiled);
    cells = new StratumCells(compiled, gates, hasPlainSums ? EVENTS_WORTH_A_CELL : 0);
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
    isReplay = recorded != null;
    beganWithCell = isReplay && hasPlainSums ? BitSet.valueOf(recorded.bytes()) : new BitSet();
    cells.beginPartial(windowMs, hasPlainSums ? room / ROOM_OF_A_CELL : room, allocation, recorded);
    index.clear();
    names.clear();
    plain.clear();
    byte[] overflow = Stratum.OVERFLOW.name();
    plain.begin(names.add(overflow, 0, overflow.length), 0);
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
        1 + (hasPlainSums ? Math.max(length, nameLength) : nameLength) / NAME_BYTES_PER_ROOM;
    if (nameLength < 0 || needed > roomLeft) {
      return UNKNOWN;
    }
    roomLeft -= needed;
    int stratum = index.add(keys, place);
    names.add(spelt, at, nameLength);
    plain.begin(stratum, partition);
    if (stratum == states.length) {
      states = FlatArrays.reserve(states, stratum + 1);
    }
    states[stratum] = 0;
    if (!hasPlainSums) {
      giveCell(stratum);
    } else if (hasRoomForCell()
        && (isReplay ? beganWithCell.get(stratum) : cells.find(keys, place) != null)) {
      beganWithCell.set(stratum);
      giveCell(stratum);
    }
    return stratum;
  }

  /** A stratum without a cell only costs decodes, so cells never take the last half of the room. */
  private boolean hasRoomForCell() {
    return roomLeft - ROOM_OF_A_CELL >= room / 2;
  }

  private void giveCell(int stratum) {
    int place = index.placeOf(stratum);
    StratumCell cell = cells.find(index.keys, place);
    if (cell == null) {
      byte[] own = names.copyOf(stratum);
      boolean keyed = index.keys.length(place) > 0 && index.keys.lastByte(place) != GroupNames.END;
      cell = new StratumCell(compiled, new Stratum(own), shardOf(stratum), keyed);
      cells.add(index.keys, place, cell);
    }
    cells.enter(cell, stratum, plain);
    states[stratum] = cell.number;
    roomLeft -= hasPlainSums ? ROOM_OF_A_CELL : 0;
  }

  int shardOf(int stratum) {
    return stratum == UNKNOWN || states[stratum] > 0
        ? cells.get(states[stratum]).shard
        : shards.shardOf(names.buffer(), names.start(stratum));
  }

  /** The number of a stratum's gate in the {@link ThresholdCache}. */
  int gateOf(int stratum) {
    return Math.max(0, states[stratum]);
  }

  /** Whether a stratum's next event is sure to go to its plain sums. */
  boolean isSmall(int stratum) {
    return states[stratum] <= 0 && states[stratum] > -EVENTS_WORTH_A_CELL && stratum != UNKNOWN;
  }

  /**
   * Whether a known stratum's next event goes to its plain sums, for its size or for lack of room.
   */
  boolean staysPlain(int stratum) {
    return states[stratum] <= 0 && (states[stratum] > -EVENTS_WORTH_A_CELL || !hasRoomForCell());
  }

  /** Must be told of each event that counts in a stratum's plain sums. */
  void countPlain(int stratum) {
    states[stratum] = Math.max(states[stratum] - 1, -EVENTS_WORTH_A_CELL);
  }

  /** The cell that takes a stratum's next event, up to date; null if its plain sums do. */
  StratumCell cellOf(int stratum) {
    if (stratum == UNKNOWN) {
      if (!cells.overflow.inPartial) {
        cells.enter(cells.overflow, UNKNOWN, plain);
      }
      return cells.overflow;
    }
    if (staysPlain(stratum)) {
      return null;
    } else if (states[stratum] <= 0) {
      giveCell(stratum);
    }
    StratumCell cell = cells.get(states[stratum]);
    gates.collect(cell);
    return cell;
  }

  /** How many more strata the current partial admits, if their names are short. */
  int roomLeft() {
    return roomLeft;
  }

  /** How many strata the current partial has. */
  int size() {
    return names.size() - (cells.overflow.inPartial ? 0 : 1);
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
