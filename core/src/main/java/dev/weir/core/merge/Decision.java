package dev.weir.core.merge;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a merger chose for one result. With the readers' trails and the input log, it gives the same
 * result again.
 *
 * @param method the {@link #METHOD} that made the result. Of a decision by another, only the window
 *     and the shard can be read.
 * @param used for each partition, the partials that were added; in the order of adding
 * @param room how many strata the merger had room for
 * @param late for each query, whether its answer is marked late
 */
public record Decision(
    long windowMs,
    int shard,
    int method,
    List<Used> used,
    int room,
    Doubts doubts,
    List<Boolean> late) {

  /**
   * The version of the way from partials to a result. Raise it with any change that could move a
   * digit, so that replay declines older windows instead of giving other rows for them.
   */
  public static final int METHOD = 7;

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

  Decision withLate(List<Boolean> marks) {
    return new Decision(windowMs, shard, method, used, room, doubts, marks);
  }

  public byte[] toBytes() {
    Out out =
        new Out().number(windowMs).number(shard).number(method).number(room).number(used.size());
    for (Used each : used) {
      out.number(each.partition()).number(each.spans().size());
      each.spans().forEach(out::word);
      each.extent().write(out.flag(each.lossy()));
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
    if (method != METHOD) {
      Doubts none = new Doubts(false, List.of(), List.of());
      return new Decision(windowMs, shard, method, List.of(), 0, none, List.of());
    }
    int room = in.integer();
    List<Used> used = new ArrayList<>();
    for (int partitions = in.integer(); partitions > 0; partitions--) {
      int partition = in.integer();
      List<Long> spans = new ArrayList<>();
      for (int left = in.integer(); left > 0; left--) {
        spans.add(in.word());
      }
      used.add(new Used(partition, spans, in.flag(), Extent.read(in)));
    }
    Doubts doubts = Doubts.read(in);
    List<Boolean> late = new ArrayList<>();
    doubts.plannedTooSmall().forEach(query -> late.add(in.flag()));
    return new Decision(windowMs, shard, method, used, room, doubts, late);
  }
}
