package dev.weir.gateway.health;

/**
 * A source that has had no events for longer than it may.
 *
 * @param number its place among the job's sources
 * @param name that of its topic, if the job has no other source
 * @param sinceMs when its last event came, or when the job began to read it if none has
 * @param limitMs how long it may be silent
 * @param isSure false if a gateway that did not see the last event can only say that it may have
 *     come so long ago. Totals are then stale, but there is no trouble to report
 */
public record SilentSource(
    int number, String name, String topic, long sinceMs, long limitMs, boolean isSure) {

  public SilentSource(int number, String name, String topic, long sinceMs, long limitMs) {
    this(number, name, topic, sinceMs, limitMs, /* isSure= */ true);
  }

  SilentSource surelySince(long timeMs) {
    return new SilentSource(number, name, topic, timeMs, limitMs);
  }
}
