package dev.weir.core.job;

/** The unit of a time that is a number since the epoch. */
public enum EpochUnit {
  SECONDS("s", 1_000_000_000),
  MILLISECONDS("ms", 1_000_000),
  MICROSECONDS("us", 1000),
  NANOSECONDS("ns", 1);

  private final String word;
  private final long nanos;

  EpochUnit(String word, long nanos) {
    this.word = word;
    this.nanos = nanos;
  }

  /** As a job file writes it. */
  public String word() {
    return word;
  }

  public long nanos() {
    return nanos;
  }
}
