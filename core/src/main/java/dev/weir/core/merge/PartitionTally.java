package dev.weir.core.merge;

/**
 * Works out where a stratum's events were from what its cells say, which is little: each names the
 * partition of its first event, and counts the events there. It follows the two partitions that
 * have most, since a flush of strays may lead for a while.
 */
final class PartitionTally {

  // For the cells that began in each: the events there, their other events, and their reader.
  private int first = KeyPartitioningDetector.NONE;
  private double inFirst;
  private double besideFirst;
  private long readerOfFirst;
  private int second = KeyPartitioningDetector.NONE;
  private double inSecond;
  private double besideSecond;
  private long readerOfSecond;

  // The other events of the cells that began with a stray, for the reader that has most of them.
  private double behindAStray;
  private long readerBehindAStray;

  private int lastPlace = -1;
  private boolean hasEventsWithoutKeys;

  /**
   * Adds a cell.
   *
   * @param place its partial's index among those of the window
   */
  void add(int partition, double there, double others, long reader, int place) {
    hasEventsWithoutKeys |= place == lastPlace; // They have a cell of their own.
    lastPlace = place;
    if (partition == first) {
      inFirst += there;
      besideFirst += others;
    } else if (partition == second) {
      inSecond += there;
      besideSecond += others;
    } else if (there > inSecond) {
      drop(inSecond, besideSecond, readerOfSecond);
      setSecond(partition, there, others, reader);
    } else {
      drop(there, others, reader);
    }
    if (inSecond > inFirst) {
      overtake(second, inSecond, besideSecond, readerOfSecond);
    }
  }

  private void overtake(int partition, double there, double others, long reader) {
    setSecond(first, inFirst, besideFirst, readerOfFirst);
    first = partition;
    inFirst = there;
    besideFirst = others;
    readerOfFirst = reader;
  }

  private void setSecond(int partition, double there, double others, long reader) {
    second = partition;
    inSecond = there;
    besideSecond = others;
    readerOfSecond = reader;
  }

  private void drop(double there, double others, long reader) {
    if (others > there && reader == readerBehindAStray) {
      behindAStray += others;
    } else if (others > Math.max(there, behindAStray)) {
      behindAStray = others;
      readerBehindAStray = reader;
    }
  }

  /** The partition that is known to have had most events. */
  int partition() {
    return Math.max(0, first);
  }

  /**
   * How many it had. If a cell began with a stray, and its reader also reads that partition, the
   * rest of the cell is taken to have been there.
   */
  double eventsThere() {
    if (hasEventsWithoutKeys || besideFirst >= inFirst) {
      return inFirst;
    }
    return inFirst
        + (readerBehindAStray == readerOfFirst ? behindAStray : 0)
        + (readerOfSecond == readerOfFirst && besideSecond > inSecond ? besideSecond : 0);
  }
}
