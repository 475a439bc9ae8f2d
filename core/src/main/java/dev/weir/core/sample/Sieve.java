package dev.weir.core.sample;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A table of cells that takes most events without touching their cell.
 *
 * <p>Beside each name is a <i>gate</i>: for each channel, the threshold when the gate was last set,
 * and the sizes that have passed since. At one effort thresholds only rise, so an event that an old
 * threshold sheds would be shed by the true one too. Only the others need their cell, which first
 * collects from its gate. Results are the same however often that happens.
 *
 * <p>A gate is 32 bytes for one summed field, at an address that follows from the hash. A cell is
 * eight objects, four deep, and when keys are spread they are seldom in the cache. {@code
 * journal/scan-layout.md} has the measurements.
 */
final class Sieve {

  private static final int THRESHOLD = 0;
  private static final int PASSED = 1;
  private static final int PER_CHANNEL = 2;

  /** With fewer names than this, the gates stay in the cache by themselves. */
  private static final int MANY = 256;

  private static final int AHEAD = 64;

  private final CellTable table = new CellTable();
  private final List<Cell> opened = new ArrayList<>();
  private final double[] collected;
  private final int width;

  /** By slot. A closed gate is all zeros. */
  private double[] gates;

  private final int[] startsAhead = new int[AHEAD];
  private final int[] lengthsAhead = new int[AHEAD];
  private final int[] slotsAhead = new int[AHEAD];

  /** Written only so that the compiler cannot drop the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long touched;

  private int sought;
  private double effort;

  Sieve(int channels) {
    collected = new double[channels];
    width = channels * PER_CHANNEL;
    gates = new double[table.slots() * width];
  }

  /**
   * Brings the gates of the next events' keys into the cache. Java has no prefetch, but in a loop
   * this short the processor waits for all its loads at once.
   *
   * @return how many events to take before calling again
   */
  int prefetch(Block.Events at) {
    if (table.size() < MANY) {
      return AHEAD;
    }
    int keys = at.keysAhead(startsAhead, lengthsAhead);
    for (int i = 0; i < keys; i++) {
      slotsAhead[i] = table.home(at.buffer(), startsAhead[i], lengthsAhead[i]);
    }
    long sum = 0;
    for (int i = 0; i < keys; i++) {
      int gate = slotsAhead[i] * width;
      sum +=
          table.touch(slotsAhead[i])
              + Double.doubleToRawLongBits(gates[gate] + gates[gate + width - 1]);
    }
    touched = sum;
    return keys;
  }

  /** Goes to a name's gate, and says whether it is open. */
  boolean seek(byte[] buffer, int start, int length) {
    sought = table.slot(buffer, start, length) * width;
    return gates[sought + THRESHOLD] > 0;
  }

  /** Sheds an event at the gate just sought, unless it might be drawn. */
  boolean sheds(double[] sizes, double rank) {
    boolean sheds = Reservoir.sheds(1, rank, gates[sought + THRESHOLD]);
    for (int channel = 1; sheds && channel < sizes.length; channel++) {
      double threshold = gates[sought + channel * PER_CHANNEL + THRESHOLD];
      sheds = Reservoir.sheds(sizes[channel], rank, threshold);
    }
    if (sheds) {
      pass(sizes);
    }
    return sheds;
  }

  /**
   * Counts an event at the gate just sought: as decoded if the effort is infinite, else as shed.
   */
  void pass(double[] sizes) {
    gates[sought + PASSED]++;
    for (int channel = 1; channel < sizes.length; channel++) {
      gates[sought + channel * PER_CHANNEL + PASSED] += sizes[channel];
    }
  }

  /** Sets a cell's gate to its present thresholds. */
  void open(Cell cell) {
    int gate = cell.slot * width;
    if (gates[gate + THRESHOLD] == 0) {
      opened.add(cell);
    }
    for (int channel = 0; channel < collected.length; channel++) {
      gates[gate + channel * PER_CHANNEL + THRESHOLD] = cell.reservoirs[channel].threshold(effort);
    }
  }

  /** Brings a cell up to date with what has passed its gate. */
  void collect(Cell cell) {
    int gate = cell.slot * width;
    if (gates[gate + PASSED] == 0) {
      return;
    }
    for (int channel = 0; channel < collected.length; channel++) {
      collected[channel] = gates[gate + channel * PER_CHANNEL + PASSED];
      gates[gate + channel * PER_CHANNEL + PASSED] = 0;
    }
    if (effort == Double.POSITIVE_INFINITY) {
      cell.know(collected);
    } else {
      cell.shed(collected, cell.keyed, effort);
    }
  }

  /** Brings every cell up to date, and sends the next event of each to it. */
  void closeAll() {
    for (int i = 0; i < opened.size(); i++) {
      collect(opened.get(i));
      gates[opened.get(i).slot * width + THRESHOLD] = 0;
    }
    opened.clear();
  }

  void effort(double effort) {
    if (effort != this.effort) {
      closeAll();
      this.effort = effort;
    }
  }

  /** The cell with this name, or null. */
  Cell get(byte[] buffer, int start, int length) {
    return table.get(buffer, start, length);
  }

  /**
   * Adds a name that is not in the table. If the table grows, gates move with their cells and are
   * not collected: a replay's table grows at other times, and huge sums must round alike.
   */
  void put(byte[] buffer, int start, int length, Cell cell) {
    if (!table.isFull()) {
      table.put(buffer, start, length, cell);
      return;
    }
    double[] oldGates = gates;
    int[] oldSlots = opened.stream().mapToInt(open -> open.slot).toArray();
    table.put(buffer, start, length, cell);
    gates = new double[table.slots() * width];
    for (int i = 0; i < oldSlots.length; i++) {
      System.arraycopy(oldGates, oldSlots[i] * width, gates, opened.get(i).slot * width, width);
    }
  }

  void retain(Predicate<Cell> wanted) {
    closeAll();
    table.retain(wanted);
    if (gates.length != table.slots() * width) {
      gates = new double[table.slots() * width];
    }
  }

  int size() {
    return table.size();
  }
}
