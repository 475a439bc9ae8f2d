package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.query.json.FieldReader;
import java.util.Arrays;
import java.util.List;

/**
 * What has been found in a binary event. Text and integers that are plainly legal go straight into
 * the {@link Event}, with no allocation. Any other value waits here as an object, to be judged. One
 * thread owns an instance.
 */
public final class FoundValues {
  /** By field, as for {@link RecordReader#read}. */
  final Object[] objects;

  private final FieldReader[] readers;
  private final boolean[] isInEvent;
  private Event event;

  FoundValues(List<Field> fields) {
    objects = new Object[fields.size()];
    isInEvent = new boolean[fields.size()];
    readers = new FieldReader[fields.size()];
    Arrays.setAll(readers, field -> new FieldReader(field, fields.get(field)));
  }

  /** An enum's symbol, as {@link #setSymbol} takes it. */
  static byte[] symbol(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return Arrays.copyOf(bytes, bytes.length + Decoder.PADDING);
  }

  void fill(Event into) {
    if (event != into) {
      event = into;
    }
  }

  boolean isInEvent(int field) {
    return isInEvent[field];
  }

  void clear() {
    for (int field = 0; field < objects.length; field++) {
      isInEvent[field] = false;
      objects[field] = null;
    }
  }

  /** The bytes must be valid UTF-8. */
  void setText(int[] fields, byte[] buffer, int start, int end) {
    for (int field : fields) {
      isInEvent[field] = readers[field].takesText(buffer, start, end, event);
      if (!isInEvent[field]) {
        objects[field] = new String(buffer, start, end - start, UTF_8);
      }
    }
  }

  void setSymbol(int[] fields, byte[] symbol) {
    setText(fields, symbol, 0, symbol.length - Decoder.PADDING);
  }

  void setInteger(int[] fields, long value) {
    for (int field : fields) {
      isInEvent[field] = readers[field].takesInteger(value, event);
      if (!isInEvent[field]) {
        objects[field] = value;
      }
    }
  }
}
