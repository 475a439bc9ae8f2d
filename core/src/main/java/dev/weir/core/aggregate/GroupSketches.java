package dev.weir.core.aggregate;

import dev.weir.core.job.Query;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One query's sketches, by the name that each group has in its results. Unlike sums they are not
 * kept by stratum, since a stratum's would be as large as its whole group's.
 */
public final class GroupSketches {

  /** A group's places in the dictionary, and its count. */
  private static final int BYTES_PER_GROUP = 28;

  private final GroupDictionary groups = new GroupDictionary();
  private final SketchColumn[] columns;

  /** By group, the events that were read. */
  private long[] events = {};

  /** Has a column for each of a query's {@linkplain Query#sketches sketches}. */
  public GroupSketches(Query query) {
    columns = query.sketches().stream().map(SketchColumn::new).toArray(SketchColumn[]::new);
  }

  /** Counts some events of a group, and gives its number. */
  public int enter(byte[] name, int length, long moreEvents) {
    int group = groups.add(name, 0, length);
    if (group == events.length) {
      events = FlatArrays.reserve(events, group + 1);
      for (SketchColumn column : columns) {
        column.reserve(events.length);
      }
    }
    events[group] += moreEvents;
    return group;
  }

  /** The caller must not change it. */
  public GroupDictionary groups() {
    return groups;
  }

  public int size() {
    return groups.size();
  }

  public long events(int group) {
    return events[group];
  }

  public SketchColumn column(int sketch) {
    return columns[sketch];
  }

  public void write(WireWriter out) {
    GroupNames names = groups.names();
    int[] all = IntStream.range(0, size()).toArray();
    out.number(size());
    for (int group : all) {
      out.bytes(names.buffer(), names.start(group), names.length(group)).number(events[group]);
    }
    for (SketchColumn column : columns) {
      column.write(all, all.length, out);
    }
  }

  /** Adds those of the groups that {@link #write} wrote whose names are wanted. */
  public void merge(WireReader in, Predicate<byte[]> isWanted) {
    int[] numbers = new int[in.count()];
    for (int i = 0; i < numbers.length; i++) {
      byte[] name = in.bytes();
      long more = in.number();
      numbers[i] = isWanted.test(name) ? enter(name, name.length, more) : GroupDictionary.ABSENT;
    }
    for (SketchColumn column : columns) {
      column.merge(numbers, numbers.length, in);
    }
  }

  /** As {@link GroupDictionary#retain}. */
  public int[] retain(IntPredicate wanted) {
    int[] kept = groups.retain(wanted);
    FlatArrays.retain(events, kept);
    for (SketchColumn column : columns) {
      column.retain(kept);
    }
    return kept;
  }

  public void clear() {
    retain(group -> false);
  }

  private long fixedBytesEach() {
    return BYTES_PER_GROUP + (long) SketchColumn.REFERENCE_BYTES * columns.length;
  }

  public long bytesOf(int group) {
    long bytes = fixedBytesEach() + groups.names().length(group);
    for (SketchColumn column : columns) {
      bytes += column.bytesOf(group);
    }
    return bytes;
  }

  /** No less than {@link #write} would write. */
  public long wireBytes() {
    long bytes = (long) Long.BYTES * size() + groups.names().start(size());
    for (SketchColumn column : columns) {
      bytes += column.wireBytes();
    }
    return bytes;
  }

  /** The heap that its groups take. It does not depend on how its arrays grew. */
  public long bytes() {
    long bytes = size() * fixedBytesEach() + groups.names().start(size());
    for (SketchColumn column : columns) {
      bytes += column.sketchBytes();
    }
    return bytes;
  }
}
