package dev.weir.core.job;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.stream.Stream;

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

  /** The one unit, if any, in which a number is a time from 2001 to 2099. */
  public static Optional<EpochUnit> likelyFor(BigDecimal count) {
    return Stream.of(values())
        .filter(
            unit ->
                count.doubleValue() * unit.nanos >= 1e18
                    && count.doubleValue() * unit.nanos < 4.1e18)
        .findAny();
  }

  /** As a job file writes it. */
  public String word() {
    return word;
  }

  public long nanos() {
    return nanos;
  }
}
