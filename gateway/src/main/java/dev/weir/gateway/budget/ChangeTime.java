package dev.weir.gateway.budget;

/**
 * When a row of a budget's table was changed. The two times are far apart if a producer stamped the
 * change while no gateway ran.
 *
 * @param stampedMs by its record's stamp, which may be from a slow clock
 * @param surelyMs by when it had been made, whatever the clock
 */
record ChangeTime(long stampedMs, long surelyMs) {

  static ChangeTime of(long timeMs) {
    return new ChangeTime(timeMs, timeMs);
  }

  ChangeTime notBefore(ChangeTime other) {
    return new ChangeTime(Math.max(stampedMs, other.stampedMs), Math.max(surelyMs, other.surelyMs));
  }
}
