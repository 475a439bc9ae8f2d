package dev.weir.core.job;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds the sources that can add to an aggregate. For one source many of a job's fields are
 * constants, and those may settle a condition, or make a sum's every value 0. Whatever they do not
 * settle is taken to be possible.
 */
public final class SourceReach {
  private final Sources sources;

  /** By source, the fields that are the same for all its events. A null value is SQL's. */
  private final List<Map<Integer, Object>> constants;

  private final List<Field> fields;

  public SourceReach(Sources sources, List<Field> fields) {
    this.sources = sources;
    this.fields = fields;
    constants = sources.list().stream().map(this::constantsOf).toList();
  }

  private Map<Integer, Object> constantsOf(JobSource source) {
    Map<Integer, Object> known = new HashMap<>();
    for (int field = 0; field < fields.size(); field++) {
      FieldFormula formula =
          fields.get(field).computation().map(FieldComputation::formula).orElse(null);
      if (formula == null && source.columns().get(field).isConstant()) {
        known.put(field, source.columns().get(field).constant());
      } else if (formula instanceof SourceChoice choice) {
        var value = choice.bySource().get(((Long) known.get(Sources.FIELD)).intValue());
        if (value != null && (value.isConstant() || known.containsKey(value.field()))) {
          known.put(field, value.isConstant() ? value.constant() : known.get(value.field()));
        }
      } else if (formula != null
          && formula.needsOnlyItsInputs()
          && known.keySet().containsAll(formula.inputs())) {
        fold(field, formula, known);
      }
    }
    return known;
  }

  private void fold(int field, FieldFormula formula, Map<Integer, Object> known) {
    Object[] values = new Object[fields.size()];
    known.forEach((input, value) -> values[input] = value);
    try {
      Object value = formula.evaluate(values);
      Field of = fields.get(field);
      if (value instanceof Long units
          ? units >= of.min() && units <= of.max()
          : value != null || of.optional()) {
        known.put(field, value);
      }
    } catch (RuntimeException hasNoValue) {
      // Its events then get a stand-in, of which nothing is assumed.
    }
  }

  /** A field's value in all events of a source, if it has but one, and that is a number. */
  public Optional<Long> numberIn(int source, int field) {
    return constants.get(source).get(field) instanceof Long units
        ? Optional.of(units)
        : Optional.empty();
  }

  /** The sources whose events may pass a condition. */
  public long of(Condition condition) {
    return sources.areSeveral() ? sources.where(s -> mayPass(s, condition)) : Sources.ALL;
  }

  /** The sources whose events may change an aggregate, in a query with this WHERE. */
  public long of(Condition where, Aggregate aggregate) {
    Condition both = new Condition.All(List.of(where, aggregate.filter()));
    return sources.areSeveral()
        ? sources.where(s -> mayPass(s, both) && hasValues(s, aggregate))
        : Sources.ALL;
  }

  private boolean hasValues(int source, Aggregate aggregate) {
    Map<Integer, Object> known = constants.get(source);
    Object value = known.get(aggregate.field());
    return !known.containsKey(aggregate.field())
        || (value != null && !(aggregate.isSum() && value.equals(0L)));
  }

  private boolean mayPass(int source, Condition condition) {
    if (condition instanceof Condition.All all) {
      return all.parts().stream().allMatch(part -> mayPass(source, part));
    } else if (condition instanceof Condition.Any any) {
      return any.parts().stream().anyMatch(part -> mayPass(source, part));
    }
    int field = ((Condition.Leaf) condition).field();
    if (!constants.get(source).containsKey(field)) {
      return true;
    }
    Event event = new Event(fields.size());
    String held = Objects.toString(constants.get(source).get(field), null);
    event.setGroup(fields, List.of(field), Collections.singletonList(held));
    // An invalid event that counts by its key has null for all but the stratum's fields.
    return condition.test(event)
        || (field != Sources.FIELD && condition.test(new Event(fields.size())));
  }
}
