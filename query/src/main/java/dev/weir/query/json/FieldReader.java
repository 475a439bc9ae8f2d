package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.EpochUnit;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.Field;
import dev.weir.query.format.FieldValues;
import dev.weir.query.format.OpaqueText;
import dev.weir.query.format.TextBuffer;
import dev.weir.query.format.TimestampParser;
import dev.weir.query.message.InvalidEventMessages;

/**
 * Sets one field of an {@link Event} from raw bytes, if they hold a legal value for it. Nothing is
 * assumed about the bytes. One thread owns an instance.
 */
public final class FieldReader {

  /** A longer value can only be text that means what it says, and is not worth a copy. */
  private static final int LONGEST_UNUSUAL = 16 * FieldValues.LONGEST_NUMBER;

  /** So many digits fit in 64 bits, unsigned. */
  private static final int MOST_DIGITS = 19;

  private final int index;
  private final Field field;
  private final ByteLiteral[] values;
  private final boolean isLiteral;
  private final boolean isTextId;
  private final boolean isPlainText;
  private final boolean isPlainInteger;

  // Whether what each fast path accepts is sure to mean what it says.
  private final boolean takesPlain;
  private final boolean takesCommon;

  // The messages are made in advance, so that a flood of invalid events allocates nothing.
  private final String missing;
  private final String rule;

  /** Holds text that is not plain ASCII. */
  private final TextBuffer unescaped = new TextBuffer();

  public FieldReader(int index, Field field) {
    this.index = index;
    this.field = field;
    isLiteral = field.reading().isLiteral();
    boolean noNumberIsNull =
        field.isNumeric()
            && field.reading().nullIf().stream()
                .flatMapToInt(String::chars)
                .noneMatch(Character::isDigit);
    takesPlain = isLiteral || noNumberIsNull;
    takesCommon =
        !field.reading().strict() && (field.reading().nullIf().isEmpty() || noNumberIsNull);
    isTextId = field.isText() && field.reading().isId();
    isPlainText = isLiteral && field.isText();
    isPlainInteger = isLiteral && field.type() == Field.Type.INTEGER;
    this.values = field.values().stream().map(ByteLiteral::new).toArray(ByteLiteral[]::new);
    missing = InvalidEventMessages.missing(field);
    rule = InvalidEventMessages.rule(field);
  }

  /** Why an event without this field is invalid. */
  public String missing() {
    return missing;
  }

  /** Why an event is invalid if this field cannot be read. */
  public String illegal() {
    return rule;
  }

  /**
   * Reads the JSON value that begins at a position, in an event that stops at {@code end}. JSON's
   * null is left to the caller.
   */
  public boolean readJson(byte[] buffer, int at, int end, Event into) {
    return (isPlainText
            ? readShortText(buffer, at, end, into)
            : isPlainInteger && readShortInteger(buffer, at, end, into))
        || readAnyJson(buffer, at, end, into);
  }

  private boolean readShortText(byte[] buffer, int quote, int end, Event into) {
    int length = shortTextLength(buffer, quote);
    if (length == 0 || quote + 1 + length >= end) {
      return false;
    }
    into.setText(index, buffer, quote + 1, length);
    return true;
  }

  /** The usual text, with no branch on its length, is 1 to 16 bytes of ASCII. Any other gives 0. */
  private int shortTextLength(byte[] buffer, int quote) {
    long first = SwarBytes.load(buffer, quote + 1);
    long second = SwarBytes.load(buffer, quote + 1 + Long.BYTES);
    int length = SwarBytes.first(JsonTokens.firstSpecial(first));
    length += SwarBytes.first(JsonTokens.firstSpecial(second)) & -(length >> 3);
    boolean isUsual =
        buffer[quote + 1 + length] == '"'
            && buffer[quote] == '"'
            && (values.length == 0 || values[0].is(first, second, length));
    return isUsual ? length : 0;
  }

  private boolean readShortInteger(byte[] buffer, int at, int end, Event into) {
    long word = SwarBytes.load(buffer, at);
    int digits = shortIntegerDigits(word);
    return digits > 0 && at + digits < end && setNumber(SwarBytes.decimal(word, digits), into);
  }

  /** The usual integer has under 8 digits, before a comma or a brace. Any other gives 0. */
  private static int shortIntegerDigits(long word) {
    int digits = SwarBytes.leadingDigits(word) & (Long.BYTES - 1);
    int next = (byte) (word >>> (Byte.SIZE * digits));
    return (next - ',') * (next - '}') == 0 ? digits : 0;
  }

  /**
   * Reads the usual values of some well-formed events into rows, up to the first that is unusual or
   * absent, whose index it gives.
   *
   * @param found has each event's {@link FoundValue} in this field's column
   */
  int readUsual(byte[] buffer, long[] found, int from, int count, EventColumns into, int firstRow) {
    if (isPlainText) {
      return readShortTexts(buffer, found, from, count, into, firstRow);
    }
    return isPlainInteger ? readShortIntegers(buffer, found, from, count, into, firstRow) : from;
  }

  private int readShortTexts(
      byte[] buffer, long[] found, int from, int count, EventColumns into, int firstRow) {
    int column = ShapeTable.columnOf(index);
    for (int i = from; i < count; i++) {
      i =
          values.length == 0
              ? readShortPlainTexts(found, i, count, into, firstRow)
              : readShortFirstValues(buffer, found, i, count, into, firstRow);
      if (i == count) {
        break;
      }
      int start = FoundValue.start(found[column + i]) + 1;
      int plainLength = FoundValue.plainTextLength(found[column + i]);
      int length = start <= 0 ? 0 : otherTextLength(buffer, start, plainLength);
      if (length == 0) {
        return i;
      }
      into.setText(index, firstRow + i, start, length);
    }
    return count;
  }

  // These two call nothing, since a call would push a loop's variables out of their registers.

  private int readShortPlainTexts(
      long[] found, int from, int count, EventColumns into, int firstRow) {
    int column = ShapeTable.columnOf(index);
    for (int i = from; i < count; i++) {
      int length = FoundValue.plainTextLength(found[column + i]);
      if (length <= 0 || length >= OpaqueText.SHORTEST_MARK) {
        return i;
      }
      into.setText(index, firstRow + i, FoundValue.position(found[column + i]) - length, length);
    }
    return count;
  }

  private int readShortFirstValues(
      byte[] buffer, long[] found, int from, int count, EventColumns into, int firstRow) {
    int column = ShapeTable.columnOf(index);
    ByteLiteral first = values[0];
    int length = first.length();
    if (length == 0 || length > 2 * Long.BYTES) {
      return from;
    }
    for (int i = from; i < count; i++) {
      int start = FoundValue.position(found[column + i]) - length;
      if (FoundValue.plainTextLength(found[column + i]) != length
          || !first.is(
              SwarBytes.load(buffer, start), SwarBytes.load(buffer, start + Long.BYTES), length)) {
        return i;
      }
      into.setText(index, firstRow + i, start, length);
    }
    return count;
  }

  /** For text that is long, or whose length is not known. It is 0 if that is unusual. */
  private int otherTextLength(byte[] buffer, int start, int plainLength) {
    boolean isLong =
        plainLength > 2 * Long.BYTES
            && isUsual(buffer, start, plainLength)
            && !OpaqueText.isUnavailable(buffer, start, start + plainLength);
    return isLong ? plainLength : shortTextLength(buffer, start - 1);
  }

  /** Whether some text is the first of the listed values, if there are any. */
  private boolean isUsual(byte[] buffer, int start, int length) {
    return values.length == 0
        || (values[0].length() == length && values[0].isAt(buffer, start, start + length));
  }

  private int readShortIntegers(
      byte[] buffer, long[] found, int from, int count, EventColumns into, int firstRow) {
    int column = ShapeTable.columnOf(index);
    for (int i = from; i < count; i++) {
      int start = FoundValue.start(found[column + i]);
      long word = start < 0 ? 0 : SwarBytes.load(buffer, start);
      int digits = shortIntegerDigits(word);
      long value = SwarBytes.decimal(word, digits);
      if (digits == 0 || !isInRange(value)) {
        return i;
      }
      into.setNumber(index, firstRow + i, value);
    }
    return count;
  }

  private boolean readAnyJson(byte[] buffer, int at, int end, Event into) {
    return at < end
        && ((takesPlain && readPlain(buffer, at, end, into))
            || (takesCommon && readCommon(buffer, at, end, into))
            || readUnusual(buffer, at, end, into));
  }

  /**
   * The next commonest spellings: empty text, a number in quotes or with too many digits, and a
   * time in another unit.
   */
  private boolean readCommon(byte[] buffer, int at, int end, Event into) {
    boolean isQuoted = buffer[at] == '"';
    int start = isQuoted ? at + 1 : at;
    if (isQuoted && start < end && buffer[start] == '"' && field.optional()) {
      if (field.isText() && values.length == 0) {
        into.setText(index, buffer, start, 0);
      } else {
        into.setNull(index);
      }
      return true;
    }
    boolean isTime = field.type() == Field.Type.TIMESTAMP;
    int stop = start;
    while (stop < end && isInNumber(buffer[stop])) {
      stop++;
    }
    if (!(isTime || field.isNumeric())
        || stop == start
        || stop == end
        || JsonTokens.scalar(buffer, start, end) != stop
        || (isQuoted && buffer[stop] != '"')) {
      return false;
    }
    return isTime ? setCount(buffer, start, stop, into) : setRounded(buffer, start, stop, into);
  }

  /** Sets a number that has no exponent. */
  private boolean setRounded(byte[] buffer, int start, int end, Event into) {
    int point = start;
    while (point < end && buffer[point] != '.') {
      point++;
    }
    int firstDropped = point + 1 + field.scale();
    if (firstDropped >= end || field.type() != Field.Type.DECIMAL || !field.reading().rounds()) {
      return setScalar(buffer, start, end, into);
    }
    long units = DecimalParser.units(buffer, start, firstDropped, field.scale());
    int away = buffer[firstDropped] < '5' ? 0 : buffer[start] == '-' ? -1 : 1;
    return units != DecimalParser.ILLEGAL
        && Math.abs(units) < Long.MAX_VALUE
        && setNumber(units + away, into);
  }

  private static boolean isInNumber(byte sign) {
    return (sign >= '0' && sign <= '9') || sign == '.' || sign == '-';
  }

  /** Sets a time that is a whole number of its units since the epoch. */
  private boolean setCount(byte[] buffer, int start, int end, Event into) {
    long count = 0;
    for (int at = start; at < end; at++) {
      if (buffer[at] < '0' || at - start >= MOST_DIGITS) {
        return false;
      }
      count = count * 10 + (buffer[at] - '0');
    }
    long nanos = field.reading().unit().nanos();
    return count >= 0
        && count <= Long.MAX_VALUE / nanos
        && setNumber(count * nanos / EpochUnit.MILLISECONDS.nanos(), into);
  }

  /** A number is passed on as it is spelt, since every field reads it as it would in quotes. */
  private boolean readUnusual(byte[] buffer, int at, int end, Event into) {
    byte first = buffer[at];
    int after =
        field.reading().strict() || first == 'n'
            ? JsonTokens.BAD
            : JsonTokens.scalar(buffer, at, end);
    if (after == JsonTokens.BAD || (isLiteral && isPlainlyIllegal(buffer, at, after))) {
      return false;
    }
    if (first == 't' || first == 'f') {
      return FieldValues.set(index, field, first == 't', into);
    }
    if (after - at > LONGEST_UNUSUAL) {
      return field.isText() && readString(buffer, at, end, into);
    }
    if (first != '"') {
      return FieldValues.set(index, field, new String(buffer, at, after - at, UTF_8), into);
    }
    byte[] text = unescaped.withRoomFor(after - at);
    int length = unescape(buffer, at + 1, after - 1, text);
    if (isTextId && !Utf8.isValid(text, 0, length)) {
      return setValueText(text, 0, length, into); // A String would lose its half of a pair.
    }
    return FieldValues.set(index, field, new String(text, 0, length, UTF_8), into);
  }

  private int unescape(byte[] buffer, int start, int end, byte[] into) {
    return JsonEscapes.unescape(buffer, start, end, into, isTextId);
  }

  /** Whether no other spelling could save a value, so that a flood of such allocates nothing. */
  private boolean isPlainlyIllegal(byte[] buffer, int at, int after) {
    if (buffer[at] == '"') {
      return field.isText()
          ? after - at > 2
          : field.isNumeric() && Character.isLetter(buffer[at + 1]);
    }
    return field.isNumeric() && JsonTokens.integer(buffer, at, after) == after;
  }

  private boolean readPlain(byte[] buffer, int at, int end, Event into) {
    if (field.type() == Field.Type.INTEGER) {
      return readNumber(buffer, at, end, into);
    }
    return field.isText() ? readString(buffer, at, end, into) : readNonText(buffer, at, end, into);
  }

  private boolean readNonText(byte[] buffer, int at, int end, Event into) {
    int after = JsonTokens.scalar(buffer, at, end);
    if (after == JsonTokens.BAD) {
      return false;
    }
    if (buffer[at] != '"') {
      return setScalar(buffer, at, after, into);
    }
    if (field.type() != Field.Type.TIMESTAMP) {
      return false;
    }
    byte[] text = unescaped.withRoomFor(after - at);
    int length = unescape(buffer, at + 1, after - 1, text);
    return setNumber(
        TimestampParser.epochMs(text, 0, length, field.reading().zoneOrNull(), into.recordMs()),
        into);
  }

  /** Reads a well-formed JSON number, true, false or null. */
  private boolean setScalar(byte[] buffer, int start, int end, Event into) {
    byte first = buffer[start];
    if (field.type() == Field.Type.BOOLEAN) {
      return (first == 't' || first == 'f') && setNumber(first == 't' ? 1 : 0, into);
    }
    if (field.type() == Field.Type.DECIMAL) {
      long units =
          first > '9'
              ? DecimalParser.ILLEGAL
              : DecimalParser.units(buffer, start, end, field.scale());
      return units != DecimalParser.ILLEGAL && setNumber(units, into);
    }
    return JsonTokens.integer(buffer, start, end) == end && setInteger(buffer, start, end, into);
  }

  /** Takes valid UTF-8 from a binary format, if that is plainly legal as it stands. */
  public boolean takesText(byte[] buffer, int start, int end, Event into) {
    return isPlainText && setValueText(buffer, start, end, into);
  }

  /** The same for an integer. */
  public boolean takesInteger(long value, Event into) {
    return isPlainInteger && setNumber(value, into);
  }

  /** Reads a part of a key, which is valid UTF-8 with no quotes or escapes. */
  boolean readBare(byte[] buffer, int start, int end, Event into) {
    if (!isLiteral) {
      return FieldValues.set(index, field, new String(buffer, start, end - start, UTF_8), into);
    }
    if (field.type() == Field.Type.TEXT) {
      return setText(buffer, start, end, into);
    }
    if (buffer[start] != '"' && JsonTokens.scalar(buffer, start, end) == end) {
      return setScalar(buffer, start, end, into);
    }
    return field.type() == Field.Type.TIMESTAMP
        && setNumber(TimestampParser.epochMs(buffer, start, end), into);
  }

  private boolean readString(byte[] buffer, int quote, int end, Event into) {
    if (buffer[quote] != '"') {
      return false;
    }
    int start = quote + 1;
    int stop = JsonTokens.plainText(buffer, start, end);
    if (stop < end && buffer[stop] == '"') {
      return setValueText(buffer, start, stop, into);
    }
    int after = JsonTokens.string(buffer, quote, end);
    if (after == JsonTokens.BAD) {
      return false;
    }
    byte[] text = unescaped.withRoomFor(after - start);
    return setValueText(text, 0, unescape(buffer, start, after - 1, text), into);
  }

  private boolean readNumber(byte[] buffer, int start, int end, Event into) {
    long word = SwarBytes.load(buffer, start);
    int digits = SwarBytes.leadingDigits(word);
    // The usual case avoids a loop, whose exit the processor would often mispredict.
    boolean usual = digits > 0 && digits < Long.BYTES;
    int after = usual ? start + digits : JsonTokens.integer(buffer, start, end);
    if (after == JsonTokens.BAD
        || after >= end
        || buffer[after] == '.'
        || (buffer[after] | ' ') == 'e') {
      return false;
    }
    return usual
        ? setNumber(SwarBytes.decimal(word, digits), into)
        : setInteger(buffer, start, after, into);
  }

  private boolean setValueText(byte[] buffer, int start, int end, Event into) {
    return !OpaqueText.isUnavailable(buffer, start, end) && setText(buffer, start, end, into);
  }

  private boolean setText(byte[] buffer, int start, int end, Event into) {
    if (end <= start || !isListed(buffer, start, end)) {
      return false;
    }
    into.setText(index, buffer, start, end - start);
    return true;
  }

  private boolean isListed(byte[] buffer, int start, int end) {
    for (ByteLiteral value : values) {
      if (value.length() == end - start && value.isAt(buffer, start, end)) {
        return true;
      }
    }
    return values.length == 0;
  }

  private boolean setInteger(byte[] buffer, int start, int end, Event into) {
    boolean negative = buffer[start] == '-';
    int first = negative ? start + 1 : start;
    if (end - first > MOST_DIGITS) {
      return false;
    }
    long magnitude = 0; // Nineteen digits fit in 64 bits, unsigned.
    for (int at = first; at < end; at++) {
      magnitude = magnitude * 10 + (buffer[at] - '0');
    }
    long value = negative ? -magnitude : magnitude;
    boolean overflowed = negative ? value > 0 : value < 0;
    return !overflowed && setNumber(value, into);
  }

  private boolean isInRange(long value) {
    return value >= field.min() && value <= field.max();
  }

  private boolean setNumber(long value, Event into) {
    if (!isInRange(value)) {
      return false;
    }
    into.setNumber(index, value);
    return true;
  }
}
