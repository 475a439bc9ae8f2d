package dev.weir.core.merge;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What a merger chose for one result. With the readers' trails and the input log, it gives the same
 * result again.
 *
 * @param method the {@link #METHOD} that made the result. Of a decision by another, only the
 *     window, the shard, the input's id and each partition's extent and loss can be read.
 * @param inputId Kafka's id for the topic that the extents are in; empty if that is not known
 * @param used for each partition, the partials that were added; in the order of adding
 * @param room how many strata the merger had room for
 * @param late for each query, whether its answer is marked late
 */
public record Decision(
    long windowMs,
    int shard,
    int method,
    String inputId,
    List<Used> used,
    int room,
    Doubts doubts,
    List<Boolean> late) {

  /**
   * The version of the way from partials to a result. Raise it with any change that could move a
   * digit, so that replay declines older windows instead of giving other rows for them.
   */
  public static final int METHOD = 8;

  private static final int FIRST_METHOD_WITH_EXTENTS = 7;

  /** Before there were methods, the room was written in that place, and it was at least this. */
  private static final int LEAST_ROOM = 1000;

  /** The ids of a partition's spans, in log order, and the offsets that they reach over. */
  public record Used(int partition, List<Long> spans, boolean lossy, Extent extent) {

    static Used of(int partition, Tiling tiling) {
      return new Used(
          partition,
          tiling.partials().stream().map(p -> p.span().id()).toList(),
          tiling.lossy(),
          tiling.extent());
    }
  }

  /** One that does not yet say which topic it is about. */
  public Decision(
      long windowMs,
      int shard,
      int method,
      List<Used> used,
      int room,
      Doubts doubts,
      List<Boolean> late) {
    this(windowMs, shard, method, "", used, room, doubts, late);
  }

  Decision withLate(List<Boolean> marks) {
    return new Decision(windowMs, shard, method, inputId, used, room, doubts, marks);
  }

  public Decision withInputId(String topicId) {
    return new Decision(windowMs, shard, method, topicId, used, room, doubts, late);
  }

  public byte[] toBytes() {
    // Bills are checked against this first part long after an upgrade, so it must never change.
    Out out = new Out().number(windowMs).number(shard).number(method);
    out.text(inputId).number(used.size());
    used.forEach(each -> each.extent().write(out.number(each.partition()).flag(each.lossy())));

    out.number(room);
    for (Used each : used) {
      out.number(each.spans().size());
      each.spans().forEach(out::word);
    }
    doubts.write(out);
    late.forEach(out::flag);
    return out.seal();
  }

  public static Optional<Decision> parse(byte[] bytes) {
    return In.parse(bytes, Decision::read);
  }

  private static Decision read(In in) {
    long windowMs = in.number();
    int shard = in.integer();
    int method = in.integer();
    String inputId = "";
    List<Used> extents = List.of();
    if (method == FIRST_METHOD_WITH_EXTENTS) {
      extents = readInterleavedExtents(in);
    } else if (method > FIRST_METHOD_WITH_EXTENTS && method < LEAST_ROOM) {
      inputId = Objects.requireNonNull(in.text());
      extents = readExtents(in);
    }
    if (method != METHOD) {
      Doubts none = new Doubts(false, List.of(), List.of());
      return new Decision(windowMs, shard, method, inputId, extents, 0, none, List.of());
    }
    int room = in.integer();
    List<Used> used = new ArrayList<>();
    extents.forEach(e -> used.add(new Used(e.partition(), readSpans(in), e.lossy(), e.extent())));
    Doubts doubts = Doubts.read(in);
    List<Boolean> late = new ArrayList<>();
    doubts.plannedTooSmall().forEach(query -> late.add(in.flag()));
    return new Decision(windowMs, shard, method, inputId, used, room, doubts, late);
  }

  private static List<Used> readExtents(In in) {
    List<Used> used = new ArrayList<>();
    for (int partitions = in.count(); partitions > 0; partitions--) {
      used.add(new Used(in.integer(), List.of(), in.flag(), Extent.read(in)));
    }
    return used;
  }

  /** The layout of {@link #FIRST_METHOD_WITH_EXTENTS}, which had them among its spans. */
  private static List<Used> readInterleavedExtents(In in) {
    in.integer(); // The room.
    List<Used> used = new ArrayList<>();
    for (int partitions = in.count(); partitions > 0; partitions--) {
      used.add(new Used(in.integer(), readSpans(in), in.flag(), Extent.read(in)));
    }
    return used;
  }

  private static List<Long> readSpans(In in) {
    List<Long> spans = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      spans.add(in.word());
    }
    return spans;
  }
}
