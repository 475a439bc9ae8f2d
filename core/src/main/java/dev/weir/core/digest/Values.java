package dev.weir.core.digest;

import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Arrays;
import java.util.List;

/** How a digest gives a decoded event: the job's fields, but for those in its key. Immutable. */
final class Values {

  private final List<Field> fields;
  private final int[] given;

  Values(Terms terms) {
    fields = terms.fields();
    int[] found = new int[fields.size()];
    int count = 0;
    for (int field = 0; field < found.length; field++) {
      if (!terms.strata().contains(field)) {
        found[count++] = field;
      }
    }
    given = Arrays.copyOf(found, count);
  }

  void write(Out out, Event event) {
    for (int field : given) {
      out.flag(event.has(field));
      if (event.isNumber(field)) {
        out.number(event.number(field));
      } else if (event.has(field)) {
        out.bytes(event.textBuffer(field), event.textStart(field), event.textLength(field));
      }
    }
  }

  /**
   * Text is left where it lies, in the bytes that are being read.
   *
   * @return whether every number was in range
   */
  boolean read(In in, byte[] bytes, Event into) {
    boolean inRange = true;
    for (int index : given) {
      Field field = fields.get(index);
      if (!in.flag()) {
        into.setNull(index);
      } else if (field.type() == Field.Type.INTEGER) {
        long number = in.number();
        inRange &= number >= field.min() && number <= field.max();
        into.setNumber(index, number);
      } else {
        int length = in.integer();
        inRange &= length > 0;
        into.setText(index, bytes, in.skip(length), length);
      }
    }
    return inRange;
  }
}
