package dev.weir.core.merge;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** All of one shard's sketches in one window. They take their room from that of its strata. */
final class WindowSketches {

  /** The rest of a window's room is always left to its strata. */
  private static final double MOST_OF_ROOM = 0.75;

  private static final double KEPT_IN_AN_EVICTION = 0.75;

  /** At the close a sketch is also held as bytes, in its row. */
  private static final int COPIES = 2;

  private final CompiledJob compiled;
  private final Job job;
  private final Optional<QueryGroupShare> share;
  private final long mostBytes;

  /** By the number of each query that has any. */
  private final Map<Integer, QuerySketches> byQuery = new TreeMap<>();

  private boolean hasEvicted;

  WindowSketches(CompiledJob compiled, int roomUnits, Optional<QueryGroupShare> share) {
    this.compiled = compiled;
    job = compiled.job();
    this.share = share;
    mostBytes = (long) (MOST_OF_ROOM * WindowRoom.BYTES_PER_UNIT * roomUnits);
    for (int query = 0; query < job.queries().size(); query++) {
      if (job.queries().get(query).hasSketches()) {
        byQuery.put(query, new QuerySketches(job.queries().get(query)));
      }
    }
  }

  /** Adds those with which a partial's sums end. */
  void add(WireReader in) {
    byQuery.forEach((query, sketches) -> sketches.held.merge(in, name -> isWanted(query, name)));
    while (bytes() > mostBytes) {
      QuerySketches largest =
          Collections.max(byQuery.values(), Comparator.comparingLong(each -> each.held.bytes()));
      hasEvicted = true;
      largest.shrinkTo((long) (KEPT_IN_AN_EVICTION * (double) largest.held.bytes()));
    }
  }

  private boolean isWanted(int query, byte[] name) {
    if (share.isEmpty()) {
      return true;
    }
    List<String> whole = new ArrayList<>(GroupNames.values(name, 0, name.length));
    List<Integer> fields = job.queries().get(query).groupBy();
    CompiledJob.Output output = compiled.outputs().get(query);
    List<Integer> labelFields =
        output.breakdown()
            ? compiled.divisions().get(output.sources().get(0).division()).fields()
            : List.of();
    List<String> labels =
        labelFields.stream().map(field -> whole.get(fields.indexOf(field))).toList();
    for (int i = 0; i < fields.size(); i++) {
      whole.set(i, job.strata().contains(fields.get(i)) ? whole.get(i) : null);
    }
    return share.get().has(query, whole) && share.get().hasLabels(labels);
  }

  QuerySketches of(int query) {
    return byQuery.get(query);
  }

  private long bytes() {
    return COPIES * byQuery.values().stream().mapToLong(each -> each.held.bytes()).sum();
  }

  boolean hasEvicted() {
    return hasEvicted;
  }

  long roomUnits() {
    return bytes() / WindowRoom.BYTES_PER_UNIT;
  }
}
