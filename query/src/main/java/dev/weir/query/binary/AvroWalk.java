package dev.weir.query.binary;

import static dev.weir.query.binary.FieldPathNode.UNWANTED;
import static dev.weir.query.binary.Varints.BAD;

import dev.weir.query.json.Utf8;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.Schema;

/**
 * The fast path for one Avro schema: a flat list of steps for each record, with the job's fields
 * already placed. It allocates nothing for text, integers and enums, and passes a wanted value of
 * any other type, alone, to an {@link AvroReader}.
 *
 * <p>It only accepts. Malformed events, deep nesting and floods of values are left to that reader
 * too, which judges. One thread owns an instance.
 */
final class AvroWalk {
  private static final int DEEPEST = 32;

  // Kinds of step.
  private static final int VARINT = 0;
  private static final int BYTES = 1;
  private static final int FIXED = 2;
  private static final int ENUM = 3;
  private static final int UNION = 4;
  private static final int RECORD = 5;
  private static final int ITEMS = 6;

  /** How to pass one value. */
  private static final class Step {
    Schema type;
    FieldPathNode member;
    int kind;

    /** The length of a fixed value, the longest varint, or the number of symbols. */
    int size;

    /** The job's fields that take its text or integer. Null if there are none. */
    int[] fields;

    byte[][] symbols;

    /** Null unless it is wanted in another way. */
    AvroReader reader;

    /** Its fields, branches, or one item. Made when first needed, as a type may contain itself. */
    Step[] inner;
  }

  private final IdentityHashMap<Schema, Step> unwanted = new IdentityHashMap<>();
  private final Step[] top;
  private int valuesLeft;

  AvroWalk(Schema schema, FieldPathNode wanted) {
    top = new Step[] {step(schema, wanted)};
  }

  private Step step(Schema type, FieldPathNode member) {
    return member == UNWANTED
        ? unwanted.computeIfAbsent(type, first -> newStep(type, member))
        : newStep(type, member);
  }

  private static Step newStep(Schema type, FieldPathNode member) {
    Step step = new Step();
    step.type = type;
    step.member = member;
    step.kind =
        switch (type.getType()) {
          case INT, LONG -> VARINT;
          case STRING, BYTES -> BYTES;
          case NULL, BOOLEAN, FLOAT, DOUBLE, FIXED -> FIXED;
          case ENUM -> ENUM;
          case UNION -> UNION;
          case RECORD -> RECORD;
          case ARRAY, MAP -> ITEMS;
        };
    step.size =
        switch (type.getType()) {
          case BOOLEAN -> 1;
          case FLOAT -> Float.BYTES;
          case DOUBLE -> Double.BYTES;
          case INT -> 5;
          case LONG -> 10;
          case FIXED -> Math.min(type.getFixedSize(), Integer.MAX_VALUE - BAD);
          case ENUM -> type.getEnumSymbols().size();
          default -> 0;
        };
    boolean hasFields = member.fields().length > 0;
    boolean mayHideMembers =
        member.leadsOn() && (step.kind == BYTES || type.getType() == Schema.Type.FIXED);
    boolean isPlain =
        step.kind == ENUM
            || type.getType() == Schema.Type.STRING
            || (step.kind == VARINT && type.getLogicalType() == null);
    if (hasFields && isPlain && !mayHideMembers) {
      step.fields = member.fields();
      if (step.kind == ENUM) {
        step.symbols =
            type.getEnumSymbols().stream().map(FoundValues::symbol).toArray(byte[][]::new);
      }
    } else if (step.kind == ITEMS
        ? member != UNWANTED
        : (hasFields || mayHideMembers)
            && step.kind != UNION
            && type.getType() != Schema.Type.NULL) {
      step.reader = new AvroReader(type, member);
      step.member = UNWANTED;
    }
    return step;
  }

  private Step[] inner(Step step) {
    return step.inner == null ? makeInner(step) : step.inner;
  }

  private Step[] makeInner(Step step) {
    Schema type = step.type;
    List<Step> inner = new ArrayList<>();
    switch (type.getType()) {
      case UNION -> type.getTypes().forEach(branch -> inner.add(step(branch, step.member)));
      case RECORD -> {
        FieldPathNode[] members = AvroAliases.membersOf(type, step.member);
        type.getFields().forEach(field -> inner.add(step(field.schema(), members[field.pos()])));
      }
      case ARRAY -> inner.add(step(type.getElementType(), UNWANTED));
      default -> {
        inner.add(newStep(Schema.create(Schema.Type.STRING), UNWANTED));
        inner.add(step(type.getValueType(), UNWANTED));
      }
    }
    step.inner = inner.toArray(Step[]::new);
    return step.inner;
  }

  boolean accepts(byte[] buffer, int start, int end, FoundValues into) {
    // A union and its branch are one step here, and two values to the judge.
    valuesLeft = AvroReader.SPARE_VALUES / 2;
    return pass(top, buffer, start, end, into, 0) == end;
  }

  /** Gives the position after some values, which is beyond the end if they are declined. */
  private int pass(Step[] steps, byte[] buffer, int start, int end, FoundValues into, int depth) {
    valuesLeft -= steps.length;
    if (depth > DEEPEST || valuesLeft < 0) {
      return BAD;
    }
    int at = start;
    for (Step next : steps) {
      Step step = next;
      if (step.kind == UNION) {
        Step[] branches = inner(step);
        int index = buffer[at++];
        if ((index & 0x81) != 0 || index >> 1 >= branches.length) {
          return BAD;
        }
        step = branches[index >> 1];
      }
      int first = at;
      int value = at;
      if (step.kind == BYTES) {
        if ((buffer[at] & 0x81) == 0) {
          value = at + 1;
          at = value + (buffer[at] >> 1);
        } else {
          value = Varints.end(buffer, at);
          int length = natural(buffer, at, value);
          at = length < 0 ? BAD : value + length;
        }
      } else if (step.kind == VARINT) {
        at = Varints.end(buffer, at);
        boolean isTooLong = step.size == 5 && at - first == 5 && buffer[at - 1] > 15;
        at = isTooLong || at - first > step.size ? BAD : at;
      } else if (step.kind == FIXED) {
        at += step.size;
      } else if (step.kind == ENUM) {
        at = Varints.end(buffer, at);
        int symbol = natural(buffer, first, at);
        at = symbol < 0 || symbol >= step.size ? BAD : at;
      } else if (step.kind == RECORD) {
        at = pass(inner(step), buffer, at, end, into, depth + 1);
      } else {
        at = step.kind == ITEMS ? passItems(inner(step), buffer, at, end, into, depth + 1) : BAD;
      }
      if (at > end
          || (step.fields != null && !read(step, buffer, value, at, into))
          || (step.reader != null
              && step.reader.read(buffer, first, at - first, into.objects) != null)) {
        return BAD;
      }
    }
    return at;
  }

  /** A block whose count is negative has its size next. */
  private int passItems(
      Step[] item, byte[] buffer, int start, int end, FoundValues into, int depth) {
    for (int at = start; at < end; ) {
      int after = Varints.end(buffer, at);
      if (after - at > 2) {
        return BAD;
      }
      int count = (int) Varints.unzigzag(Varints.value(buffer, at, after));
      if (count == 0) {
        return after;
      }
      at = count < 0 ? Varints.end(buffer, after) : after;
      for (int left = Math.abs(count); left > 0 && at <= end; left--) {
        at = pass(item, buffer, at, end, into, depth);
      }
    }
    return BAD;
  }

  /** The value of a varint, or a negative number if it is that, or is huge. */
  private static int natural(byte[] buffer, int at, int end) {
    return end - at > 4 ? -1 : (int) Varints.unzigzag(Varints.value(buffer, at, end));
  }

  private static boolean read(Step step, byte[] buffer, int start, int end, FoundValues into) {
    if (step.kind == VARINT) {
      into.setInteger(step.fields, Varints.unzigzag(Varints.value(buffer, start, end)));
    } else if (step.kind == ENUM) {
      into.setSymbol(step.fields, step.symbols[natural(buffer, start, end)]);
    } else if (Utf8.isValid(buffer, start, end)) {
      into.setText(step.fields, buffer, start, end);
    } else {
      return false;
    }
    return true;
  }
}
