package dev.weir.query;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.json.FieldReader;
import dev.weir.query.json.Validator;
import java.util.List;

/** Reads events that are JSON objects. One thread owns an instance. */
public final class JsonDecoder implements Decoder {

  private final Job job;
  private final List<Field> fields;
  private final int[] strata;
  private final int[] summed;
  private final FieldReader[] readers;
  private final Validator validator;
  private final String[] missing;
  private final String[] illegal;
  private final Event scratch;

  public JsonDecoder(Job job) {
    this.job = job;
    fields = job.fields();
    strata = job.strata().stream().mapToInt(Integer::intValue).toArray();
    summed = job.summedFields().stream().mapToInt(Integer::intValue).toArray();
    readers = new FieldReader[fields.size()];
    java.util.Arrays.setAll(readers, field -> new FieldReader(field, fields.get(field)));
    validator = new Validator(fields);
    missing = fields.stream().map(f -> f.name() + " is missing").toArray(String[]::new);
    illegal =
        fields.stream()
            .map(f -> f.name() + " is ill-formed or out of range")
            .toArray(String[]::new);
    scratch = new Event(fields.size());
  }

  @Override
  public boolean readKey(byte[] buffer, int start, int length, Event into) {
    if (job.keySeparator().isEmpty() || length <= 0) {
      return false;
    }
    char separator = job.keySeparator().get();
    int end = start + length;
    int at = start;
    for (int field : strata) {
      int stop = at;
      while (stop < end && buffer[stop] != separator) {
        stop++;
      }
      if (!readers[field].readBare(buffer, at, stop, false, into)) {
        return false;
      }
      at = stop + 1;
    }
    return at == end + 1;
  }

  @Override
  public void peekSizes(byte[] buffer, int start, int length, Event into) {
    boolean valid = job.peek() && decode(buffer, start, length, scratch) == null;
    for (int field : summed) {
      into.setNumber(
          field, valid ? scratch.number(field) : job.peek() ? 0 : fields.get(field).max());
    }
  }

  @Override
  public boolean peek(byte[] buffer, int start, int length, Event into) {
    if (decode(buffer, start, length, into) != null) {
      return false;
    }
    for (int field : summed) {
      into.setNumber(field, job.peek() ? into.number(field) : fields.get(field).max());
    }
    return true;
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    int end = start + length;
    String problem = validator.check(buffer, start, end);
    if (problem != null) {
      return problem;
    }
    for (int field = 0; field < readers.length; field++) {
      int at = validator.valueStart(field);
      if (at == Validator.ABSENT || !readers[field].readJson(buffer, at, end, into)) {
        if (!fields.get(field).optional()) {
          return at == Validator.ABSENT ? missing[field] : illegal[field];
        }
        into.setNull(field);
      }
    }
    return null;
  }
}
