package dev.weir.core.job;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/**
 * How the value in an event becomes a field's.
 *
 * @param strict whether only the plainest spelling of a value is legal, and no path leads into an
 *     array
 * @param header the Kafka header that holds it, if it is not in the value
 * @param unit of a timestamp that is a number
 * @param zone of a timestamp that has no offset
 * @param nullIf the values that stand for null
 * @param rounds whether a decimal with too many digits after its point is rounded, and not illegal
 * @param isId whether it is read to tell events apart, and so just as it was written: with no
 *     default from a schema, no stand-in for half a surrogate pair, and in a header whatever the
 *     record's value is
 */
public record FieldReading(
    boolean strict,
    Optional<String> header,
    EpochUnit unit,
    ZoneId zone,
    List<String> nullIf,
    boolean rounds,
    boolean isId) {
  public static final FieldReading USUAL =
      new FieldReading(
          false, Optional.empty(), EpochUnit.MILLISECONDS, ZoneOffset.UTC, List.of(), true);

  public static final FieldReading STRICT =
      new FieldReading(
          true, Optional.empty(), EpochUnit.MILLISECONDS, ZoneOffset.UTC, List.of(), false);

  /** One that is no id. */
  public FieldReading(
      boolean strict,
      Optional<String> header,
      EpochUnit unit,
      ZoneId zone,
      List<String> nullIf,
      boolean rounds) {
    this(strict, header, unit, zone, nullIf, rounds, false);
  }

  FieldReading asId() {
    return new FieldReading(strict, header, unit, zone, nullIf, rounds, true);
  }

  /** Null if a time must have an offset. */
  public ZoneId zoneOrNull() {
    return strict ? null : zone;
  }

  /** Whether a value in its plainest spelling means just what it says. */
  public boolean isLiteral() {
    return unit == EpochUnit.MILLISECONDS && nullIf.isEmpty();
  }
}
