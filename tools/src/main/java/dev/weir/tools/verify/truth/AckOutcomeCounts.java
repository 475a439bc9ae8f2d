package dev.weir.tools.verify.truth;

/**
 * What became of the events that the log acknowledged.
 *
 * @param saved those that are in the log, at their offsets and unchanged
 * @param lost those in a range that is not
 * @param expired those in a range that retention has cut into
 */
public record AckOutcomeCounts(long saved, long lost, long expired) {

  public static final AckOutcomeCounts NONE = new AckOutcomeCounts(0, 0, 0);

  public AckOutcomeCounts plus(AckOutcomeCounts other) {
    return new AckOutcomeCounts(saved + other.saved, lost + other.lost, expired + other.expired);
  }
}
