package dev.weir.gateway.store;

import static dev.weir.gateway.store.SimulatedJob.JOB;
import static dev.weir.gateway.store.SimulatedJob.SHARDS;
import static dev.weir.gateway.store.SimulatedJob.timeOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.DiskCache;
import java.util.List;
import java.util.function.Predicate;

/** A real store, writer and gap filler, which a test steps in place of a gateway's threads. */
final class SimulatedGateway {
  final ResultStore store;
  final RollupWriter writer;

  private final SimulatedJob job;
  private final GapFiller filler;
  private long read;
  private int indexRead;

  /** It reads the last day, or back to where the rollups end, but saves nothing yet. */
  SimulatedGateway(SimulatedJob job, StoreRoom room) {
    this.job = job;
    store = job.rollups.attach(new ResultStore(JOB, SHARDS, timeOf(0), room));
    store.advanceTo(job.nowMs());
    store.readOldRowsFrom(job);
    writer = new RollupWriter(store, job.rollups);
    filler = new GapFiller(store, job, writer::saveQuarters);
    job.snapshot.ifPresent(store::restore);
    store.archive().takeNewerRollups();
    long sinceMs = Math.min(job.nowMs() - store.horizonMs(), store.archive().resumeMs());
    read(each -> each.committedMs() >= sinceMs);
    store.loaded(ResultsCursor.start(SHARDS), 0);
  }

  static SimulatedGateway large(SimulatedJob job) {
    return withHeap(job, 1L << 30);
  }

  static SimulatedGateway withHeap(SimulatedJob job, long bytes) {
    return new SimulatedGateway(job, new StoreRoom(bytes, DiskCache.NONE));
  }

  /** Takes the new results and recounts. */
  void follow() {
    read(any -> true);
  }

  private void read(Predicate<ShardResult> isWanted) {
    job.from(read, ResultTopic.RESULTS).stream()
        .filter(isWanted)
        .forEach(result -> OldData.readFor(() -> store.add(result)));
    store.tidy();
    job.from(read, ResultTopic.RECOUNTS).stream()
        .filter(isWanted)
        .forEach(recount -> OldData.addRecount(store, recount));
    read = job.written();
  }

  /** Follows, and saves what is due. */
  void save() {
    follow();
    indexRead = job.rollups.tell(store, indexRead);
    writer.advanceTo(job.nowMs());
    writer.saveQuarters();
    job.snapshot = writer.snapshot().or(() -> job.snapshot);
    while (writer.saveNextDay()) {}
    writer.markSaved(store.newestCommitMs());
  }

  /** Does all that a gateway does, once. */
  void work() {
    save();
    if (filler.isDue()) {
      filler.search();
      save();
    }
  }

  /** As on request. */
  void stop() {
    writer.finish();
    save();
  }

  /** What a bill takes from the rollups, which must be all of its range. */
  double bill(int from, int to) {
    return bill(store, timeOf(from), timeOf(to));
  }

  static double bill(ResultStore store, long fromMs, long toMs) {
    var query = store.job().queries().get(0);
    var spend = List.of(query.measures().get(0).numerator());
    var range = new ExactSums.Stretch(fromMs, toMs);
    ExactSums sums = OldData.readFor(() -> new ExactSums(store, query, spend, range));
    while (OldData.readFor(sums::addMore)) {}
    double[] total = {0};
    assertThat(sums.gaps()).isEmpty();
    assertThat(sums.forEachGroup((group, units, sketches) -> total[0] += units[0])).isTrue();
    return total[0];
  }

  ServedBound spend(int from, int to) {
    return OldData.readFor(
            () ->
                store
                    .totals()
                    .sum(
                        JOB.queries().get(0),
                        timeOf(from),
                        timeOf(to),
                        GroupFilter.ALL,
                        new int[0],
                        false))
        .totals()
        .get(0)
        .bounds()
        .get(0);
  }
}
