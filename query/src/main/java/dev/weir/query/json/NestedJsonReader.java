package dev.weir.query.json;

import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.FullEventReader;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads JSON events whose fields lie at any depth. Each object or array on the way to a field has a
 * {@link ValidatingJsonScanner} of its own, which passes over it once more. One thread owns an
 * instance.
 */
public final class NestedJsonReader implements FullEventReader {
  /** An object or an array that leads to some fields. */
  private final class Level {
    final ValidatingJsonScanner validator;

    // By member: the fields that it holds, those further in, and the way to those, or null.
    final int[][] leaves;
    final int[][] deeper;
    final Level[] inner;

    /** By member, the item of an array that its name stands for. */
    final int[] indexes;

    final int lastIndex;

    Level(List<Integer> wanted, int depth) {
      List<String> names = wanted.stream().map(f -> path(f).get(depth)).distinct().toList();
      validator = new ValidatingJsonScanner(names);
      indexes = names.stream().mapToInt(FieldPaths::indexIn).toArray();
      lastIndex = IntStream.of(indexes).max().orElse(FieldPaths.NO_INDEX);
      leaves = new int[names.size()][];
      deeper = new int[names.size()][];
      inner = new Level[names.size()];
      for (int member = 0; member < names.size(); member++) {
        String name = names.get(member);
        List<Integer> within =
            wanted.stream().filter(f -> path(f).get(depth).equals(name)).toList();
        List<Integer> further = within.stream().filter(f -> path(f).size() > depth + 1).toList();
        leaves[member] =
            within.stream().filter(f -> !further.contains(f)).mapToInt(f -> f).toArray();
        deeper[member] = further.stream().mapToInt(f -> f).toArray();
        inner[member] = further.isEmpty() ? null : new Level(further, depth + 1);
      }
    }

    /** Notes where the values begin in the object that the validator has just passed. */
    void locateMembers(byte[] buffer, int end) {
      for (int member = 0; member < leaves.length; member++) {
        locate(member, buffer, validator.valueStart(member), end);
      }
    }

    void locateItems(byte[] buffer, int array, int end) {
      int at = JsonTokens.skipSpace(buffer, array + 1, end);
      for (int item = 0; buffer[at] != ']'; item++) {
        for (int member = 0; member < indexes.length; member++) {
          if (indexes[member] == item) {
            locate(member, buffer, at, end);
          } else if (indexes[member] == FieldPaths.NO_INDEX) {
            setAll(leaves[member], JsonFields.LACKS_INDEX);
            setAll(deeper[member], JsonFields.LACKS_INDEX);
          }
        }
        if (item >= lastIndex) {
          return;
        }
        at = JsonTokens.nextItem(buffer, at, end);
      }
    }

    private void locate(int member, byte[] buffer, int at, int end) {
      setAll(leaves[member], at);
      if (inner[member] == null || at == ValidatingJsonScanner.ABSENT) {
        return;
      }
      if (buffer[at] == '{') {
        // The check stops at the object's end. Its only possible complaint is that more bytes
        // follow, so that is ignored.
        inner[member].validator.check(buffer, at, end);
        inner[member].locateMembers(buffer, end);
      } else if (buffer[at] == '[' && entersArrays) {
        inner[member].locateItems(buffer, at, end);
      }
    }

    private void setAll(int[] some, int at) {
      for (int field : some) {
        valueStarts[field] = at;
      }
    }
  }

  private final List<Field> fields;
  private final JsonFields values;
  private final boolean entersArrays;
  private final int[] valueStarts;
  private final Level top;

  public NestedJsonReader(Job job) {
    fields = job.members();
    values = new JsonFields(job);
    entersArrays = !job.rules().isBeforeFormat4();
    valueStarts = new int[fields.size()];
    top = new Level(IntStream.range(0, fields.size()).boxed().toList(), 0);
  }

  private List<String> path(int field) {
    return fields.get(field).path();
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    String problem = values.check(top.validator, buffer, start, length, into);
    if (problem != null) {
      return problem;
    }
    Arrays.fill(valueStarts, ValidatingJsonScanner.ABSENT);
    top.locateMembers(buffer, start + length);
    return values.read(buffer, valueStarts, start + length, into);
  }

  @Override
  public String illegalValue() {
    return values.illegalValue();
  }
}
