package dev.weir.core.sample;

import static dev.weir.core.sample.EventBlock.MOST_EVENTS;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Stratum;
import java.util.stream.IntStream;

/**
 * A block's events that have no key, decoded before their turns. Their strata are then found all
 * together, as those of keys are, and an event that is peeked at and then drawn is read only once.
 * Each is kept as a row of its stratum's name and its sizes, so this serves only a job that needs
 * nothing else of a valid event.
 */
final class UnkeyedEvents {
  static final int NO_ROW = -1;

  /** An event with a longer name waits for its turn. */
  private static final int LONGEST_NAME = 128;

  private final Decoder decoder;
  private final StratumTable strata;
  private final boolean suitsJob;

  /** All ones, or else zero. */
  private final int ifKeysAreRead;

  private final int[] stratumFields;
  private final int[] sizeFields;
  private final Event event;

  private final int[] rowOfEvent = new int[MOST_EVENTS];
  private int rows;

  // By row.
  private byte[] names;
  private final int[] nameStarts = new int[MOST_EVENTS];
  private final int[] nameLengths = new int[MOST_EVENTS];
  private final int[] numbers = new int[MOST_EVENTS];
  private final long[] sizes;

  UnkeyedEvents(CompiledJob compiled, Decoder decoder, StratumTable strata) {
    this.decoder = decoder;
    this.strata = strata;
    suitsJob =
        compiled.job().peek()
            && compiled.extremes().isEmpty()
            && compiled.terms().stream().allMatch(CompiledJob.Term::isWhole);
    ifKeysAreRead = compiled.job().keySeparator().isPresent() ? -1 : 0;
    stratumFields = compiled.job().strata().stream().mapToInt(Integer::intValue).toArray();
    sizeFields = IntStream.range(1, compiled.channels()).map(compiled::fieldOf).toArray();
    event = new Event(compiled.job().fields().size());
    sizes = new long[MOST_EVENTS * sizeFields.length];
  }

  void take(byte[] buffer, EventBlock block, int count) {
    rows = 0;
    if (!suitsJob || !decoder.canDecodeAhead()) {
      return;
    }
    // They are listed first, since whether an event has a key is often a toss of a coin.
    int unkeyed = 0;
    for (int i = 0; i < count; i++) {
      rowOfEvent[i] = NO_ROW;
      numbers[unkeyed] = i;
      unkeyed += ((block.keyLengths[i] & ifKeysAreRead) - 1) >>> 31;
    }
    if (unkeyed > 0) {
      decode(buffer, block, unkeyed);
      strata.findNames(names, nameStarts, nameLengths, rows, numbers);
      event.clear();
    }
  }

  private void decode(byte[] buffer, EventBlock block, int unkeyed) {
    if (names == null) {
      names = new byte[MOST_EVENTS * LONGEST_NAME + Decoder.PADDING];
    }
    int at = 0;
    for (int listed = 0; listed < unkeyed; listed++) {
      int i = numbers[listed];
      if (decoder.decodeAhead(buffer, block.valueStarts[i], block.valueLengths[i], event)) {
        int end = Stratum.spell(stratumFields, event, names, at, at + LONGEST_NAME);
        if (end >= 0) {
          for (int size = 0; size < sizeFields.length; size++) {
            sizes[rows * sizeFields.length + size] = event.number(sizeFields[size]);
          }
          nameStarts[rows] = at;
          nameLengths[rows] = end - at;
          rowOfEvent[i] = rows++;
          at = end;
        }
      }
    }
  }

  /** The row of one of the block's events, or {@link #NO_ROW}. */
  int rowOf(int index) {
    return rows > 0 ? rowOfEvent[index] : NO_ROW;
  }

  /** Sets the fields that hold a row's sizes. */
  void setSizes(int row, Event into) {
    for (int size = 0; size < sizeFields.length; size++) {
      into.setNumber(sizeFields[size], sizes[row * sizeFields.length + size]);
    }
  }

  /** As {@link StratumTable#enterFields}. */
  int enter(int row, int partition) {
    return numbers[row] != StratumTable.UNKNOWN
        ? numbers[row]
        : strata.enterName(names, nameStarts[row], nameLengths[row], partition);
  }
}
