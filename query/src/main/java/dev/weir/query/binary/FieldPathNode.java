package dev.weir.query.binary;

import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node in the tree of a job's paths: the fields that end here, and the members further in. */
final class FieldPathNode {

  /** Stands for every member that no path leads to. */
  static final FieldPathNode UNWANTED = new FieldPathNode();

  final Map<String, FieldPathNode> inner = new HashMap<>();
  private final List<Integer> fields = new ArrayList<>();
  private final List<Integer> timestampFields = new ArrayList<>();

  /** Only the top of a tree lists them. */
  private final List<Integer> requiredFields = new ArrayList<>();

  static FieldPathNode treeOf(List<Field> members) {
    FieldPathNode top = new FieldPathNode();
    for (int field = 0; field < members.size(); field++) {
      FieldPathNode member = top;
      for (String name : members.get(field).path()) {
        member = member.inner.computeIfAbsent(name, unused -> new FieldPathNode());
      }
      member.fields.add(field);
      if (!members.get(field).optional()) {
        top.requiredFields.add(field);
      }
      if (members.get(field).type() == Field.Type.TIMESTAMP) {
        member.timestampFields.add(field);
      }
    }
    return top;
  }

  boolean lacksRequiredField(Object[] values) {
    return requiredFields.stream().anyMatch(field -> values[field] == null);
  }

  FieldPathNode at(String name) {
    return inner.getOrDefault(name, UNWANTED);
  }

  /** A date is its midnight in UTC to a timestamp field, and a number of days to any other. */
  void setDate(long epochDay, Object[] into) {
    set(epochDay, into);
    for (int field : timestampFields) {
      into[field] = Instant.EPOCH.plus(epochDay, ChronoUnit.DAYS);
    }
  }

  void set(Object value, Object[] into) {
    for (int i = 0; i < fields.size(); i++) {
      into[fields.get(i)] = value;
    }
  }

  /** A float or a double as the JDK writes it: 0.1, and not 0.1000000000000000055. */
  static Object decimal(Number binary) {
    return Double.isFinite(binary.doubleValue())
        ? new BigDecimal(binary.toString())
        : new RecordReader.Unusable(binary.toString());
  }
}
