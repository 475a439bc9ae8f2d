package dev.weir.query.json;

import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.FullEventReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decodes JSON events, whose fields may lie at any depth. A {@link VectorJsonScanner} takes those
 * that it can. For the rest, each object on the way to a field has a {@link ValidatingJsonScanner}
 * of its own, which passes over it once more. One thread owns an instance.
 */
public final class JsonEventReader implements FullEventReader {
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

    /** The number of its first member among those of all levels. The others follow. */
    final int first;

    Level(List<Integer> wanted, int depth, int parent) {
      List<String> names = wanted.stream().map(f -> path(f).get(depth)).distinct().toList();
      first = members.size();
      names.forEach(name -> members.add(new VectorJsonScanner.Member(name, parent, depth)));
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
        inner[member] = further.isEmpty() ? null : new Level(further, depth + 1, first + member);
      }
    }

    /** Notes where the values begin in the object that the validator has just passed. */
    void locateMembers(byte[] buffer, int end) {
      for (int member = 0; member < leaves.length; member++) {
        locate(member, buffer, validator.valueStart(member), end);
      }
    }

    /** The same from what vectors found, which is all but what lies in arrays. */
    void takeMembers(int[] found, byte[] buffer, int end) {
      for (int member = 0; member < leaves.length; member++) {
        int at = found[proved + first + member];
        if (inner[member] != null && at != ValidatingJsonScanner.ABSENT && buffer[at] == '{') {
          setAll(leaves[member], at);
          inner[member].takeMembers(found, buffer, end);
        } else {
          locate(member, buffer, at, end);
        }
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

  /** If so, the members that a scanner finds are the fields themselves, in order. */
  private final boolean isFlat;

  private final int[] valueStarts;
  private final List<VectorJsonScanner.Member> members = new ArrayList<>();
  private final Level top;
  private final boolean suitsVectors;

  /** Made when vectors are first used. */
  private VectorJsonScanner vectors;

  /** What it said of the last event. */
  private int proved;

  public JsonEventReader(Job job) {
    fields = job.members();
    values = new JsonFields(job);
    entersArrays = !job.rules().isBeforeFormat4();
    isFlat = isFlat(job);
    valueStarts = new int[fields.size()];
    top = new Level(IntStream.range(0, fields.size()).boxed().toList(), 0, VectorJsonScanner.TOP);
    suitsVectors = VectorJsonScanner.canFind(members);
  }

  /** Whether each field that a job reads is a top-level member of its own. */
  public static boolean isFlat(Job job) {
    List<Field> fields = job.members();
    return fields.stream().allMatch(field -> field.path().size() == 1)
        && fields.stream().map(Field::path).distinct().count() == fields.size();
  }

  public JsonFields fields() {
    return values;
  }

  private List<String> path(int field) {
    return fields.get(field).path();
  }

  @Override
  public void expect(byte[] buffer, int[] starts, int[] lengths, int count) {
    // With only four lanes, vectors lose to the scalar scanner for as long as that can predict.
    VectorLoop loop = VectorLoop.VALIDATION;
    boolean gains =
        suitsVectors
            && loop.isFast()
            && (Planes.GROUP > 4 || top.validator.hasMetManyShapes() || loop.isForced());
    if (vectors == null && gains) {
      vectors = new VectorJsonScanner(members);
    }
    if (vectors != null) {
      vectors.expect(buffer, starts, lengths, gains ? count : 0);
    }
  }

  /** Whether vectors prove an event to be JSON. Only an expected one can be. */
  public boolean isProved(byte[] buffer, int start, int length) {
    proved = vectors == null ? VectorJsonScanner.NOT_PROVED : vectors.prove(buffer, start);
    return proved != VectorJsonScanner.NOT_PROVED
        && buffer[values.jsonStart(buffer, start, length)] == '{';
  }

  /** Where a flat job's field begins in the event just proved; negative if it is absent. */
  public int provedStart(int field) {
    return vectors.valueStarts()[proved + field];
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    if (!isProved(buffer, start, length)) {
      return judge(buffer, start, length, into);
    }
    into.forgetBadFields();
    if (isFlat) {
      return values.read(buffer, vectors.valueStarts(), proved, start + length, into);
    }
    Arrays.fill(valueStarts, ValidatingJsonScanner.ABSENT);
    top.takeMembers(vectors.valueStarts(), buffer, start + length);
    return values.read(buffer, valueStarts, 0, start + length, into);
  }

  private String judge(byte[] buffer, int start, int length, Event into) {
    String problem = values.check(top.validator, buffer, start, length, into);
    if (problem != null) {
      return problem;
    }
    int end = start + length;
    if (!isFlat) {
      Arrays.fill(valueStarts, ValidatingJsonScanner.ABSENT);
      top.locateMembers(buffer, end);
    }
    return values.read(buffer, isFlat ? top.validator.valueStarts() : valueStarts, 0, end, into);
  }

  @Override
  public String illegalValue() {
    return values.illegalValue();
  }
}
