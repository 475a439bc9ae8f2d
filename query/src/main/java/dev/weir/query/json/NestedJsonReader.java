package dev.weir.query.json;

import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.query.format.FullEventReader;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads JSON events whose fields lie at any depth. Each object on the way to a field has a {@link
 * ValidatingJsonScanner} of its own, which passes over it once more. One thread owns an instance.
 */
public final class NestedJsonReader implements FullEventReader {

  /** An object that leads to some fields. */
  private final class Level {
    final ValidatingJsonScanner validator;

    // By member: the fields that it holds, and the object that it is, or null.
    final int[][] leaves;
    final Level[] inner;

    Level(List<Integer> wanted, int depth) {
      List<String> names = wanted.stream().map(f -> path(f).get(depth)).distinct().toList();
      validator = new ValidatingJsonScanner(names);
      leaves = new int[names.size()][];
      inner = new Level[names.size()];
      for (int member = 0; member < names.size(); member++) {
        String name = names.get(member);
        List<Integer> within =
            wanted.stream().filter(f -> path(f).get(depth).equals(name)).toList();
        List<Integer> deeper = within.stream().filter(f -> path(f).size() > depth + 1).toList();
        leaves[member] =
            within.stream().filter(f -> !deeper.contains(f)).mapToInt(f -> f).toArray();
        inner[member] = deeper.isEmpty() ? null : new Level(deeper, depth + 1);
      }
    }

    /** Notes where the values begin in the object that the validator has just passed. */
    void locate(byte[] buffer, int end) {
      for (int member = 0; member < leaves.length; member++) {
        int at = validator.valueStart(member);
        for (int field : leaves[member]) {
          valueStarts[field] = at;
        }
        if (inner[member] != null && at != ValidatingJsonScanner.ABSENT && buffer[at] == '{') {
          // The check stops at the object's end. Its only possible complaint is that more bytes
          // follow, so that is ignored.
          inner[member].validator.check(buffer, at, end);
          inner[member].locate(buffer, end);
        }
      }
    }
  }

  private final List<Field> fields;
  private final FieldReader[] readers;
  private final LastIllegalValue illegal = new LastIllegalValue();
  private final int[] valueStarts;
  private final Level top;

  public NestedJsonReader(List<Field> fields) {
    this.fields = fields;
    readers = new FieldReader[fields.size()];
    Arrays.setAll(readers, field -> new FieldReader(field, fields.get(field)));
    valueStarts = new int[fields.size()];
    top = new Level(IntStream.range(0, fields.size()).boxed().toList(), 0);
  }

  private List<String> path(int field) {
    return fields.get(field).path();
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    int end = start + length;
    String problem = top.validator.check(buffer, start, end);
    if (problem != null) {
      illegal.set(buffer, ValidatingJsonScanner.ABSENT, end);
      return problem;
    }
    Arrays.fill(valueStarts, ValidatingJsonScanner.ABSENT);
    top.locate(buffer, end);
    for (int field = 0; field < readers.length; field++) {
      int at = valueStarts[field];
      if (at == ValidatingJsonScanner.ABSENT || !readers[field].readJson(buffer, at, end, into)) {
        if (!fields.get(field).optional()
            || (at != ValidatingJsonScanner.ABSENT && buffer[at] != 'n')) {
          illegal.set(buffer, at, end);
          return at == ValidatingJsonScanner.ABSENT
              ? readers[field].missing()
              : readers[field].illegal();
        }
        into.setNull(field);
      }
    }
    return null;
  }

  @Override
  public String illegalValue() {
    return illegal.text();
  }
}
