package dev.weir.tools.verify.truth;

/**
 * What became of the events that the log acknowledged.
 *
 * @param saved those that are in the log, at their offsets and unchanged
 * @param lost those in a range that is not
 * @param expired those in a range that retention has cut into
 */
public record AckTally(long saved, long lost, long expired) {

  public static final AckTally NONE = new AckTally(0, 0, 0);

  public AckTally plus(AckTally other) {
    return new AckTally(saved + other.saved, lost + other.lost, expired + other.expired);
  }
}
