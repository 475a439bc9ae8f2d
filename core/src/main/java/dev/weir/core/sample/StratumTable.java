package dev.weir.core.sample;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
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
  private final GroupDictionary keys = new GroupDictionary();

  /** By stratum; 0 for one without a cell. */
  private int[] cellNumbers = {0};

  private BitSet beganWithCell = new BitSet();

  /** Written only so that the compiler cannot drop the loads of {@link #findKeys}. */
  @SuppressWarnings("unused")
  private long touched;

  // For a block: those of its events that have keys, and the strata that have no cell.
  private final int[] listedIndexes = new int[EventBlock.MOST_EVENTS];
  private final int[] listedStarts = new int[EventBlock.MOST_EVENTS];
  private final int[] listedLengths = new int[EventBlock.MOST_EVENTS];
  private final int[] listedNumbers = new int[EventBlock.MOST_EVENTS];
  private final int[] withoutCells = new int[EventBlock.MOST_EVENTS];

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
    Arrays.fill(cellNumbers, 0);
    keys.clear();
    names.clear();
    plain.clear();
    byte[] overflow = Stratum.OVERFLOW.name();
    keys.add(overflow);
    plain.begin(names.add(overflow, 0, overflow.length), 0);
  }

  /**
   * Does {@link #numberOfKey} for a block of keys, and loads their gates or sums into the cache. A
   * number holds until the partial ends, but an unknown key may come to have one.
   */
  void findKeys(byte[] buffer, int[] starts, int[] lengths, int count, int[] numbers) {
    if (keys.size() < MANY) {
      for (int i = 0; i < count; i++) {
        numbers[i] = numberOfKey(buffer, starts[i], lengths[i]);
      }
      return;
    }
    int listed = 0;
    for (int i = 0; i < count; i++) {
      numbers[i] = UNKNOWN;
      listedIndexes[listed] = i;
      listedStarts[listed] = starts[i];
      listedLengths[listed] = lengths[i];
      listed += -lengths[i] >>> 31;
    }
    findNames(buffer, listedStarts, listedLengths, listed, listedNumbers);
    for (int i = 0; i < listed; i++) {
      if (mayBeKey(buffer, listedStarts[i], listedLengths[i])) {
        numbers[listedIndexes[i]] = listedNumbers[i];
      }
    }
  }

  /** The same for the names of events that have no key. */
  void findNames(byte[] buffer, int[] starts, int[] lengths, int count, int[] numbers) {
    if (keys.size() < MANY) {
      for (int i = 0; i < count; i++) {
        numbers[i] = find(buffer, starts[i], lengths[i]);
      }
      return;
    }
    keys.findAll(buffer, starts, lengths, count, numbers);
    long sum = 0;
    int small = 0;
    for (int i = 0; i < count; i++) {
      numbers[i] = Math.max(UNKNOWN, numbers[i]);
      sum += gates.touch(gateOf(numbers[i]));
      withoutCells[small] = numbers[i];
      small += (gateOf(numbers[i]) - 1) >>> 31;
    }
    for (int i = 0; i < small; i++) {
      sum += plain.touch(withoutCells[i]);
    }
    touched = sum;
  }

  /** The number of a key's stratum, or {@link #UNKNOWN}. */
  int numberOfKey(byte[] buffer, int start, int length) {
    return mayBeKey(buffer, start, length) ? find(buffer, start, length) : UNKNOWN;
  }

  private static boolean mayBeKey(byte[] buffer, int start, int length) {
    return length > 0 && buffer[start + length - 1] != GroupNames.END;
  }

  private int find(byte[] buffer, int start, int length) {
    return Math.max(UNKNOWN, keys.find(buffer, start, length));
  }

  private int spell(Event event) {
    return Stratum.spell(stratumFields, event, name, name.length - Decoder.PADDING);
  }

  /**
   * Gives an unknown key a stratum, which is the overflow if there is no room.
   *
   * @return {@link #NO_KEY} if the key is not well formed
   */
  int enterKey(byte[] buffer, int start, int length, int partition) {
    if (length == 0 || !decoder.readKey(buffer, start, length, keyFields)) {
      return NO_KEY;
    }
    int nameLength = spell(keyFields);
    return length > nameLength + MOST_KEY_PADDING
        ? UNKNOWN
        : enter(buffer, start, length, name, 0, nameLength, partition);
  }

  /** The stratum of an event without a key, whose stratum fields have been read. */
  int enterFields(Event event, int partition) {
    int length = spell(event);
    return length < 0 ? UNKNOWN : enterName(name, 0, length, partition);
  }

  /** The same if its name has been spelt. */
  int enterName(byte[] buffer, int start, int length, int partition) {
    if (length > name.length - Decoder.PADDING) {
      return UNKNOWN;
    }
    int known = find(buffer, start, length);
    return known != UNKNOWN
        ? known
        : enter(buffer, start, length, buffer, start, length, partition);
  }

  private int enter(
      byte[] key, int start, int length, byte[] spelt, int at, int nameLength, int partition) {
    int needed =
        1 + (hasPlainSums ? Math.max(length, nameLength) : nameLength) / NAME_BYTES_PER_ROOM;
    if (nameLength < 0 || needed > roomLeft) {
      return UNKNOWN;
    }
    roomLeft -= needed;
    int stratum = keys.add(key, start, length);
    names.add(spelt, at, nameLength);
    plain.begin(stratum, partition);
    if (stratum == cellNumbers.length) {
      cellNumbers = FlatArrays.reserve(cellNumbers, stratum + 1);
    }
    if (!hasPlainSums) {
      giveCell(stratum);
    } else if (hasRoomForCell()
        && (isReplay ? beganWithCell.get(stratum) : cells.find(keys.names(), stratum) != null)) {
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
    GroupNames ofKeys = keys.names();
    StratumCell cell = cells.find(ofKeys, stratum);
    if (cell == null) {
      byte[] own = names.copyOf(stratum);
      boolean keyed = mayBeKey(ofKeys.buffer(), ofKeys.start(stratum), ofKeys.length(stratum));
      cell = new StratumCell(compiled, new Stratum(own), shardOf(stratum), keyed);
      cells.add(ofKeys, stratum, cell);
    }
    cells.enter(cell, stratum, plain);
    cellNumbers[stratum] = cell.number;
    roomLeft -= hasPlainSums ? ROOM_OF_A_CELL : 0;
  }

  int shardOf(int stratum) {
    return stratum == UNKNOWN || cellNumbers[stratum] != 0
        ? cells.get(cellNumbers[stratum]).shard
        : shards.shardOf(names.buffer(), names.start(stratum));
  }

  /** The number of a stratum's gate in the {@link ThresholdCache}. */
  int gateOf(int stratum) {
    return cellNumbers[stratum];
  }

  /** Whether a stratum's next event is sure to go to its plain sums. */
  boolean isSmall(int stratum) {
    return cellNumbers[stratum] == 0
        && stratum != UNKNOWN
        && plain.events(stratum) < EVENTS_WORTH_A_CELL;
  }

  /** The cell that takes a stratum's next event, up to date; null if its plain sums do. */
  StratumCell cellOf(int stratum) {
    if (stratum == UNKNOWN) {
      if (!cells.overflow.inPartial) {
        cells.enter(cells.overflow, UNKNOWN, plain);
      }
      return cells.overflow;
    }
    if (cellNumbers[stratum] == 0) {
      if (isSmall(stratum) || !hasRoomForCell()) {
        return null;
      }
      giveCell(stratum);
    }
    StratumCell cell = cells.get(cellNumbers[stratum]);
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
