package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.format.FullEventReader;
import dev.weir.query.format.LargeEvents;
import dev.weir.query.json.TimestampParser;
import dev.weir.query.message.InvalidEventMessages;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/**
 * Decodes a binary event with a {@link RecordReader}, and checks its members against a job's
 * fields. One thread owns an instance.
 */
public final class ValidatingBinaryEventReader implements FullEventReader {

  private final List<Field> fields;
  private final RecordReader records;
  private final Object[] values;
  private final String[] missing;
  private final String[] rules;
  private Object illegal;

  public ValidatingBinaryEventReader(Job job) {
    fields = job.members();
    records = RecordReaderFactory.of(job.encoding(), fields);
    values = new Object[fields.size()];
    missing = fields.stream().map(InvalidEventMessages::missing).toArray(String[]::new);
    rules = fields.stream().map(InvalidEventMessages::rule).toArray(String[]::new);
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    illegal = null;
    // Protobuf would read an empty value as a message of defaults, but in Kafka it may mean that
    // there is no value.
    if (length <= 0) {
      return "no value";
    }
    return LargeEvents.isLarge(length)
        ? LargeEvents.inTurn(() -> read(buffer, start, length, into))
        : read(buffer, start, length, into);
  }

  private String read(byte[] buffer, int start, int length, Event into) {
    String problem = records.read(buffer, start, length, values);
    for (int field = 0; problem == null && field < values.length; field++) {
      if (values[field] == null) {
        into.setNull(field);
        problem = fields.get(field).optional() ? null : missing[field];
      } else if (!set(field, values[field], into)) {
        illegal = InvalidEventMessages.clippedIfText(values[field]);
        problem = rules[field];
      }
    }
    Arrays.fill(values, null); // Now, so that no huge text is kept until the next event.
    return problem;
  }

  private boolean set(int index, Object value, Event into) {
    Field field = fields.get(index);
    if (field.isText()) {
      if (!(value instanceof String text)
          || text.isEmpty()
          || !(field.values().isEmpty() || field.values().contains(text))) {
        return false;
      }
      byte[] bytes = text.getBytes(UTF_8);
      into.setText(index, Arrays.copyOf(bytes, bytes.length + Decoder.PADDING), 0, bytes.length);
      return true;
    }
    try {
      Long units = units(field, value);
      if (units == null || units < field.min() || units > field.max()) {
        return false;
      }
      into.setNumber(index, units);
      return true;
    } catch (ArithmeticException tooManyDigits) {
      return false;
    }
  }

  /** Null if the value is of another type. */
  private static Long units(Field field, Object value) {
    if (field.type() == Field.Type.BOOLEAN) {
      return value instanceof Boolean truth ? Long.valueOf(truth ? 1 : 0) : null;
    }
    if (value instanceof Long whole) {
      return field.scale() == 0 ? whole : scaled(BigDecimal.valueOf(whole), field);
    }
    if (value instanceof BigDecimal decimal) {
      return scaled(decimal, field);
    }
    if (field.type() != Field.Type.TIMESTAMP) {
      return null;
    }
    if (value instanceof String text) {
      byte[] bytes = text.getBytes(UTF_8);
      return TimestampParser.epochMs(bytes, 0, bytes.length);
    }
    return value instanceof Instant time ? Long.valueOf(time.toEpochMilli()) : null;
  }

  private static Long scaled(BigDecimal number, Field field) {
    return number.scaleByPowerOfTen(field.scale()).longValueExact();
  }

  @Override
  public String illegalValue() {
    return illegal == null ? null : InvalidEventMessages.value(illegal.toString());
  }
}
