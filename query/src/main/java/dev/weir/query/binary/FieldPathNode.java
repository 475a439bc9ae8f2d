package dev.weir.query.binary;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.weir.core.job.Each;
import dev.weir.core.job.Field;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.OpaqueText;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node in the tree of a job's paths: the fields that end here, and the members further in. */
final class FieldPathNode {

  /** Stands for every member that no path leads to. */
  static final FieldPathNode UNWANTED = new FieldPathNode();

  /** What a field gets if its path meets an array, and has no index there. */
  private static final RecordReader.Unusable LACKS_INDEX =
      new RecordReader.Unusable("an array on its path. Say which item, as in bids[0].price");

  static final RecordReader.Unusable BYTES = new RecordReader.Unusable("bytes");

  /** What a field gets if its value may lie within one that Weir does not parse. */
  static final RecordReader.Unusable HIDDEN =
      new RecordReader.Unusable("within text, bytes or a Struct, into which no path can lead");

  final Map<String, FieldPathNode> inner = new HashMap<>();

  /** Those of the inner nodes whose names are indexes. */
  private final Map<Integer, FieldPathNode> items = new HashMap<>();

  private final List<Integer> fields = new ArrayList<>();

  /** By timestamp field. */
  private final Map<Integer, ZoneId> zones = new HashMap<>();

  private boolean entersCollections;
  private boolean leadsToList;
  private boolean isId;

  static FieldPathNode treeOf(List<Field> members) {
    FieldPathNode top = new FieldPathNode();
    for (int index = 0; index < members.size(); index++) {
      Field field = members.get(index);
      FieldPathNode member = top;
      int stepsToList = field.path().lastIndexOf(Each.ITEM);
      for (String name : field.path()) {
        member.leadsToList |= stepsToList-- > 0;
        member.entersCollections = !field.reading().strict();
        FieldPathNode next = member.inner.computeIfAbsent(name, unused -> new FieldPathNode());
        member.noteIfItem(name, next);
        member = next;
      }
      member.fields.add(index);
      member.isId |= field.reading().isId();
      if (field.type() == Field.Type.TIMESTAMP) {
        member.zones.put(index, field.reading().zone());
      }
    }
    return top;
  }

  /** The node of a member that the paths of both nodes lead to. */
  FieldPathNode with(FieldPathNode other) {
    if (this == UNWANTED) {
      return other;
    }
    FieldPathNode both = new FieldPathNode();
    for (FieldPathNode each : List.of(this, other)) {
      each.inner.forEach((name, next) -> both.inner.merge(name, next, FieldPathNode::with));
      both.fields.addAll(each.fields);
      both.zones.putAll(each.zones);
      both.entersCollections |= each.entersCollections;
      both.leadsToList |= each.leadsToList;
      both.isId |= each.isId;
    }
    both.inner.forEach(both::noteIfItem);
    return both;
  }

  private void noteIfItem(String name, FieldPathNode next) {
    if (FieldPaths.indexIn(name) != FieldPaths.NO_INDEX) {
      items.put(FieldPaths.indexIn(name), next);
    }
  }

  /** The fields that end here. */
  int[] fields() {
    return fields.stream().mapToInt(Integer::intValue).toArray();
  }

  FieldPathNode at(String name) {
    return inner.getOrDefault(name, UNWANTED);
  }

  /** The node of every item, if this member is a list that {@code each} goes through. */
  FieldPathNode eachItem() {
    return at(Each.ITEM);
  }

  /** Whether a list that {@code each} goes through lies further in. */
  boolean leadsToList() {
    return leadsToList;
  }

  /** Whether an id ends here, which a schema's default is not. */
  boolean isId() {
    return isId;
  }

  /** Whether some path goes on from here. */
  boolean leadsOn() {
    return !inner.isEmpty();
  }

  /** Whether some path goes on if this member is an array or a map. */
  boolean entersCollections() {
    return entersCollections;
  }

  /** Whether the paths that go on from here enter no array or map. */
  boolean isStrict() {
    return !entersCollections;
  }

  /** The node of an item, if this member is an array. */
  FieldPathNode item(int index) {
    return entersCollections ? items.getOrDefault(index, eachItem()) : UNWANTED;
  }

  /** Notes that this member is an array with items, so that a path which names none is wrong. */
  void requireIndexes(Object[] into) {
    if (entersCollections && items.size() < inner.size()) {
      inner.values().stream()
          .filter(next -> !items.containsValue(next))
          .forEach(next -> next.setFromHereOn(LACKS_INDEX, into));
    }
  }

  /** Gives one value to every field that ends here or further in. */
  void setFromHereOn(Object value, Object[] into) {
    set(value, into);
    inner.values().forEach(next -> next.setFromHereOn(value, into));
  }

  /** A date is its midnight to a timestamp field, and a number of days to any other. */
  void setDate(long epochDay, Object[] into) {
    set(epochDay, into);
    zones.forEach(
        (field, zone) ->
            into[field] = LocalDate.ofEpochDay(epochDay).atStartOfDay(zone).toInstant());
  }

  /**
   * Gives each timestamp field the time that UTC's clocks show at a moment, to read in its zone.
   */
  void inZones(Instant asUtc, Object[] into) {
    zones.keySet().forEach(field -> into[field] = LocalDateTime.ofInstant(asUtc, ZoneOffset.UTC));
  }

  void set(Object value, Object[] into) {
    for (int i = 0; i < fields.size(); i++) {
      into[fields.get(i)] = value;
    }
    if (leadsOn()
        && (BYTES.equals(value)
            || (value instanceof String text && OpaqueText.mayHaveMembers(text)))) {
      hideMembers(into);
    }
  }

  /** Notes that no path can lead on from this member's value. */
  void hideMembers(Object[] into) {
    inner.values().forEach(next -> next.setFromHereOn(HIDDEN, into));
  }

  /**
   * A float or a double in its shortest digits, such as 0.1. Java 17's own are not always those.
   */
  static Object decimal(Number binary) {
    String text =
        binary instanceof Float single
            ? NumberOutput.toString(single.floatValue(), true)
            : NumberOutput.toString(binary.doubleValue(), true);
    return Double.isFinite(binary.doubleValue())
        ? new BigDecimal(text)
        : new RecordReader.Unusable(text);
  }
}
