package dev.weir.core.sample;

/**
 * Says when a partial must end if it is to fit in one record of the log. Its size is known only
 * once it is written, so this goes by the size of the last for each stratum, and stops at half the
 * limit. That leaves room for the next batch of events. For one thread.
 */
public final class PartialSizeLimit {

  /** The header of a smaller partial would be taken for a cost of its strata. */
  private static final int LEAST_ROOM_TO_LEARN_FROM = 64;

  /**
   * A run may pack a cell into two bytes. The next partial's may take many times that, if ids are
   * of another kind or cells have more events. So each is taken to have had this many more.
   */
  private static final int MARGIN_OF_A_CELL = 12;

  private final int largestBytes;

  /** At first, about twice what a sampled stratum with a few measures takes. */
  private double bytesPerRoom = 256;

  /** The same for the strata of the certain sums, which take far less. */
  private double bytesPerCertainRoom = 256;

  public PartialSizeLimit(int largestBytes) {
    this.largestBytes = largestBytes;
  }

  /** Whether a scanner's partial should be finished before it reads more. */
  public boolean isNear(BatchScanner scanner) {
    double learnedBytes =
        bytesPerRoom * scanner.roomOfSampledStrata()
            + bytesPerCertainRoom * scanner.roomOfCertainStrata();
    // The last partial's names may have been short, and packed into a few bytes each.
    return Math.max(learnedBytes, (double) scanner.longNameBytesPerShard())
            + (double) (scanner.detailBytes() + scanner.sketchWireBytes())
        > largestBytes / 2.0;
  }

  /** Finishes a scanner's partial, and learns from its largest shard. */
  public BatchScanner.Output finish(BatchScanner scanner, Partial.Header header) {
    int room = scanner.roomOfSampledStrata();
    int certainRoom = scanner.roomOfCertainStrata();
    long sketchBytes = scanner.sketchWireBytes();
    long detailBytes = scanner.detailBytes();
    BatchScanner.Output output = scanner.finish(header);
    int largest = output.partials().stream().mapToInt(Partial::bytes).max().orElse(0);
    long ofStrata = largest - sketchBytes - detailBytes / output.partials().size();
    if (room >= LEAST_ROOM_TO_LEARN_FROM && ofStrata > 0) {
      // It falls slowly, since more of the next partial's strata may have cells.
      bytesPerRoom = Math.max((double) ofStrata / room, 0.9 * bytesPerRoom);
    }
    if (certainRoom >= Math.max(LEAST_ROOM_TO_LEARN_FROM, room) && ofStrata > 0) {
      int cells = output.partials().stream().mapToInt(Partial::strata).max().orElse(0);
      double withMargin = (double) (ofStrata + (long) MARGIN_OF_A_CELL * cells);
      bytesPerCertainRoom = Math.max(withMargin / certainRoom, bytesPerCertainRoom / 2);
    }
    return output;
  }
}
