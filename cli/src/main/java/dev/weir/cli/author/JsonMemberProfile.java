package dev.weir.cli.author;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** What a sample of events shows of one member: its type, its range and how varied it is. */
final class JsonMemberProfile {

  /** A number with more digits after its point than this is taken for a binary fraction. */
  private static final int MOST_SCALE = 9;

  private static final int MOST_DIGITS = 18;

  /** A member is a number if at least this share of its values are. The rest are broken events. */
  private static final double LEAST_SHARE_OF_NUMBERS = 0.99;

  /** Epoch milliseconds from 2001 to 2100. */
  private static final long EARLIEST_MS = 1_000_000_000_000L;

  private static final long LATEST_MS = 4_102_444_800_000L;

  private static final Pattern WITH_SECONDS = Pattern.compile("\\d{4}-.{5}T.{5}:.*(Z|[-+].{5})");
  private static final Pattern TIME_NAME =
      Pattern.compile("(?i)(.*[^a-z])?(ts|at)(_?ms)?|.*(time|date).*|(?-i:.*[a-z]At)");
  private static final Pattern LABEL_NAME =
      Pattern.compile("(?i)(.*[^a-z])?(id|code|status|port|version|zip|seq|ts)|(?-i:.*[a-z]Id)");

  private final List<String> path;
  private final Set<Field.Type> types = EnumSet.noneOf(Field.Type.class);
  private final Set<String> distinct = new HashSet<>();
  private final EventTimeSuitability times = new EventTimeSuitability();
  private int present;
  private int numbers;
  private int scale;
  private int wholeDigits;
  private boolean negative;
  private boolean couldBeEpochMs = true;
  private boolean tooManyDigits;
  private String obstacle;

  JsonMemberProfile(List<String> path) {
    this.path = path;
  }

  /** Notes a value that is not null, and the timestamp of its record. */
  void add(JsonNode value, long recordMs) {
    present++;
    distinct.add(value.asText());
    if (value.isNumber()) {
      addNumber(value);
      times.add(value.longValue(), recordMs);
    } else if (value.isBoolean()) {
      types.add(Field.Type.BOOLEAN);
    } else if (value.isTextual() && isTime(value.textValue())) {
      types.add(Field.Type.TIMESTAMP);
      times.add(OffsetDateTime.parse(value.textValue()).toInstant().toEpochMilli(), recordMs);
    } else if (value.isTextual() && !value.textValue().isEmpty()) {
      types.add(Field.Type.TEXT);
    } else {
      obstacle =
          value.isTextual() ? "it can be empty text" : "it can be a list, an object or bytes";
    }
  }

  /** Notes the events in which it was an object, whose own members have profiles. */
  void addObjects(int count) {
    present += count;
    obstacle = count > 0 ? "it can be an object" : obstacle;
  }

  private void addNumber(JsonNode value) {
    types.add(value.isIntegralNumber() ? Field.Type.INTEGER : Field.Type.DECIMAL);
    numbers++;
    BigDecimal number = value.decimalValue();
    scale = Math.max(scale, number.scale());
    wholeDigits = Math.max(wholeDigits, number.precision() - number.scale());
    negative |= number.signum() < 0;
    couldBeEpochMs &= number.doubleValue() >= EARLIEST_MS && number.doubleValue() < LATEST_MS;
    if (scale > MOST_SCALE
        || (wholeDigits + scale > MOST_DIGITS && (scale > 0 || !value.canConvertToLong()))) {
      tooManyDigits = true;
    }
  }

  private static boolean isTime(String text) {
    try {
      return WITH_SECONDS.matcher(text).matches() && OffsetDateTime.parse(text).getYear() > 1;
    } catch (DateTimeParseException e) {
      return false;
    }
  }

  List<String> path() {
    return path;
  }

  private boolean isNumber() {
    return numbers >= LEAST_SHARE_OF_NUMBERS * present;
  }

  /** How many of a number's values were something else, and would make their events invalid. */
  int misfits() {
    return isNumber() ? present - numbers : 0;
  }

  /** Why no field would read what was seen. */
  Optional<String> obstacle() {
    if (isNumber()) {
      return Optional.of("it has more digits than a decimal is likely to")
          .filter(why -> tooManyDigits);
    }
    boolean oneKind =
        numbers == 0
            && (EnumSet.of(Field.Type.TEXT, Field.Type.TIMESTAMP).containsAll(types)
                || types.size() == 1);
    return Optional.ofNullable(oneKind ? obstacle : "its values are of several types");
  }

  Field.Type type() {
    if (types.contains(Field.Type.DECIMAL)) {
      return Field.Type.DECIMAL;
    }
    if (types.contains(Field.Type.INTEGER) && couldBeEpochMs && isNamed(TIME_NAME)) {
      return Field.Type.TIMESTAMP;
    }
    return isNumber()
        ? Field.Type.INTEGER
        : types.iterator().next(); // Text comes before timestamp.
  }

  /** At least cents, since a sample of prices may happen to have none. */
  int scale() {
    return Math.max(scale, Math.min(2, MOST_DIGITS - wholeDigits));
  }

  /** Empty unless windows over it would have taken nearly all of so many events. */
  Optional<Long> safeLatenessMs(int events, long nowMs) {
    return type() == Field.Type.TIMESTAMP ? times.latenessMs(events, nowMs) : Optional.empty();
  }

  int present() {
    return present;
  }

  int distinctValues() {
    return distinct.size();
  }

  /** Whether it looks like an amount that is worth adding up. */
  boolean isAmount() {
    boolean numeric = type() == Field.Type.INTEGER || type() == Field.Type.DECIMAL;
    return numeric && !isNamed(LABEL_NAME) && !couldBeEpochMs;
  }

  boolean wasNegative() {
    return negative;
  }

  private boolean isNamed(Pattern pattern) {
    return pattern.matcher(path.get(path.size() - 1)).matches();
  }
}
