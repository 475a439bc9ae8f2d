package dev.weir.engine.table;

import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.query.table.FollowedTable;
import java.util.ArrayList;
import java.util.List;

/**
 * The other tables of a job that have one table's topic, from the latest.
 *
 * @param firstPaneMs when the table takes over from them, or else {@link Long#MAX_VALUE}
 */
record Forerunners(List<FollowedTable> tables, long firstPaneMs) {

  static final Forerunners NONE = new Forerunners(List.of(), Long.MAX_VALUE);

  /** Those of every version, for a table whose earlier panes need no rows. */
  static Forerunners all(FollowedTable table, JobHistory job) {
    return new Forerunners(othersIn(job.versions(), table, job), Long.MAX_VALUE);
  }

  /** Those of the versions before the table's first. If there are none, it takes over from none. */
  static Forerunners earlier(FollowedTable table, JobHistory job) {
    List<JobManifest> before =
        job.versions().stream()
            .takeWhile(
                version ->
                    FollowedTable.of(job.outline(version)).stream()
                        .noneMatch(its -> its.id().equals(table.id())))
            .toList();
    List<FollowedTable> tables = othersIn(before, table, job);
    return tables.isEmpty() || before.size() == job.versions().size()
        ? all(table, job)
        : new Forerunners(tables, job.versions().get(before.size()).firstWindowMs());
  }

  private static List<FollowedTable> othersIn(
      List<JobManifest> versions, FollowedTable table, JobHistory job) {
    List<FollowedTable> all = new ArrayList<>();
    versions.forEach(version -> all.addAll(0, FollowedTable.readBy(job.outline(version))));
    return all.stream()
        .filter(other -> table.isOfBudget() || !other.isOfBudget())
        .filter(other -> other.topic().equals(table.topic()) && !other.id().equals(table.id()))
        .distinct()
        .toList();
  }
}
