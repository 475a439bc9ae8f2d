package dev.weir.core.adhoc;

/** The offsets [from, to) of a partition, by its number in the job. */
public record OffsetStretch(int partition, long from, long to) {
  public long length() {
    return to - from;
  }
}
