package dev.weir.engine.unique;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.query.table.FollowedTable;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The queries of low priority that read the same input, under any version of the job. Each lane
 * goes through the windows at its own pace, so input that is stuck holds up only what reads it.
 *
 * @param sources a bit for each source
 * @param tables the names of the followed tables, sorted
 */
public record Lane(long sources, List<String> tables) {
  static Lane of(Job job, Query query) {
    return new Lane(
        UniqueInput.sourcesOf(job, query),
        FollowedTable.joinedBy(job, query).stream()
            .map(FollowedTable::name)
            .distinct()
            .sorted()
            .toList());
  }

  /** Each with its queries, in the job's order. */
  static Map<Lane, List<Query>> allOf(Job job) {
    return job.deferredQueries().stream().collect(Collectors.groupingBy(query -> of(job, query)));
  }

  List<Query> queriesIn(Job job) {
    return allOf(job).getOrDefault(this, List.of());
  }

  void write(WireWriter out) {
    out.number(sources).list(tables, (table, to) -> to.text(table));
  }

  static Lane read(WireReader in) {
    return new Lane(in.number(), in.list(WireReader::text));
  }
}
