package dev.weir.core.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says whose an event is that is invalid for a query, as far as its key and its good fields do. For
 * one thread.
 */
public final class InvalidEventOwner {
  private final List<Condition> conjuncts;
  private final int[][] fieldsByConjunct;
  private final int[] groupFields;
  private final int[] stratumFields;
  private final int[] allFields;
  private final Event values;
  private final HashStream64 hash = Hashing.komihash5_0().hashStream();
  private final BitSet known = new BitSet();

  public InvalidEventOwner(Job job, Query query) {
    conjuncts = query.where() instanceof Condition.All all ? all.parts() : List.of(query.where());
    fieldsByConjunct =
        conjuncts.stream()
            .map(part -> part.fields().mapToInt(Integer::intValue).toArray())
            .toArray(int[][]::new);
    groupFields = query.stated().groupBy().stream().mapToInt(Integer::intValue).toArray();
    stratumFields = job.strata().stream().mapToInt(Integer::intValue).toArray();
    allFields = IntStream.range(0, job.fields().size()).toArray();
    values = new Event(allFields.length);
  }

  /** Takes the next event, with a key as for {@link Validity#countedAs}. */
  public void take(Event event, Event key) {
    values.copy(allFields, event);
    for (int field : allFields) {
      known.set(field, event.isKnown(field));
    }
    if (key != null) {
      for (int field : stratumFields) {
        if (key.has(field)) {
          values.take(field, key, field);
          known.set(field);
        }
      }
    }
  }

  private boolean knows(int[] fields) {
    for (int field : fields) {
      if (!known.get(field)) {
        return false;
      }
    }
    return true;
  }

  /** False only if it is known to fail the query's WHERE. */
  public boolean mayBeSelected() {
    for (int i = 0; i < fieldsByConjunct.length; i++) {
      if (knows(fieldsByConjunct[i]) && !conjuncts.get(i).test(values)) {
        return false;
      }
    }
    return true;
  }

  public boolean hasGroup() {
    return groupFields.length > 0 && knows(groupFields);
  }

  public List<String> group() {
    return new GroupKey(IntStream.of(groupFields).mapToObj(this::held).toArray(String[]::new));
  }

  /** Tells groups apart without making an object. */
  public long groupHash() {
    hash.reset();
    for (int field : groupFields) {
      if (!values.has(field)) {
        hash.putInt(-1);
      } else if (values.isNumber(field)) {
        hash.putInt(-2).putLong(values.number(field));
      } else {
        hash.putInt(values.textLength(field))
            .putBytes(values.textBuffer(field), values.textStart(field), values.textLength(field));
      }
    }
    return hash.getAsLong();
  }

  private String held(int field) {
    if (!values.has(field)) {
      return null;
    }
    return values.isNumber(field) ? Long.toString(values.number(field)) : values.text(field);
  }

  /** Lets go of the event's texts, which may be huge. */
  public void release() {
    values.clear();
  }
}
