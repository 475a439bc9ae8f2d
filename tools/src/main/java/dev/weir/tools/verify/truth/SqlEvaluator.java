package dev.weir.tools.verify.truth;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Field;
import dev.weir.core.job.FieldComputation;
import dev.weir.core.job.Job;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What a job's conditions and aggregates mean for one event, worked out afresh from their data. */
final class SqlEvaluator {

  private SqlEvaluator() {}

  /**
   * Fills in an event's computed fields, then those of its key if that is not null, and says
   * whether it is still valid. The formulas are the engine's own, so it is the comparison with
   * DuckDB that checks those.
   */
  static boolean compute(Job job, int first, Object[] fields, Object[] fromKey) {
    List<Condition> failed = new ArrayList<>();
    for (int index = first; index < fields.length; index++) {
      Field field = job.fields().get(index);
      FieldComputation computation = field.computation().orElseThrow();
      boolean legal;
      try {
        fields[index] = computation.formula().evaluate(fields);
        legal = fields[index] != null || field.optional();
      } catch (RuntimeException noValue) {
        legal = false;
      }
      if (!legal || (fields[index] instanceof Long n && (n < field.min() || n > field.max()))) {
        failed.add(computation.needed());
        fields[index] = field.standIn();
      }
    }
    if (fromKey != null) {
      job.keyFields().forEach(field -> fields[field] = fromKey[field]);
    }
    return !someIs(true, failed, Arrays.asList(fields));
  }

  /** What an event adds to an aggregate. */
  static long contribution(Aggregate aggregate, List<Object> fields) {
    if (!holds(aggregate.filter(), fields)) {
      return 0;
    }
    if (aggregate.field() == Aggregate.COUNT) {
      return 1;
    }
    return fields.get(aggregate.field()) instanceof Long number ? number : 0;
  }

  /**
   * Whether an event gives an aggregate a value. In a sum, an invalid event's required field is 0.
   */
  static boolean hasValue(Job job, Aggregate sum, List<Object> fields) {
    return sum.field() != Aggregate.COUNT
        && holds(sum.filter(), fields)
        && (fields.get(sum.field()) != null
            || !(sum.isExtreme() || job.fields().get(sum.field()).optional()));
  }

  static boolean holds(Condition condition, List<Object> fields) {
    if (condition instanceof Condition.All all) {
      return !someIs(false, all.parts(), fields);
    }
    if (condition instanceof Condition.Any any) {
      return someIs(true, any.parts(), fields);
    }
    if (condition instanceof Condition.TextIn in) {
      return fields.get(in.field()) instanceof String text
          && in.negated() != in.values().contains(text);
    }
    if (condition instanceof Condition.Between range) {
      return fields.get(range.field()) instanceof Long number
          && range.negated() == (number < range.low() || number > range.high());
    }
    Condition.Present present = (Condition.Present) condition;
    return present.negated() == (fields.get(present.field()) == null);
  }

  private static boolean someIs(boolean wanted, List<Condition> parts, List<Object> fields) {
    for (int i = 0; i < parts.size(); i++) {
      if (holds(parts.get(i), fields) == wanted) {
        return true;
      }
    }
    return false;
  }
}
