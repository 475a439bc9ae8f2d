package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import dev.weir.kafka.DaemonThreads;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Has a new gateway of a large job answer some totals to itself before it says that it is ready.
 * Until that code is compiled, it cannot keep up with thousands a second. Thread safe.
 */
final class Rehearsal {
  private static final int LEAST_ROWS = 100_000;
  private static final int TOTALS = 40_000;
  private static final long LONGEST_NS = TimeUnit.SECONDS.toNanos(10);

  private final ApiDataSource source;
  private CompletableFuture<Void> run;

  Rehearsal(ApiDataSource source) {
    this.source = source;
  }

  /** The first call begins it, if the job is large. Call it only once the store is ready. */
  synchronized boolean isOver() {
    if (run == null) {
      Job job = source.store().job();
      run =
          largeWindowOf(job.queries().get(0))
              .map(
                  window ->
                      CompletableFuture.runAsync(
                          () -> rehearse(job, window),
                          task -> new DaemonThreads("weir-rehearsal").newThread(task).start()))
              .orElse(CompletableFuture.completedFuture(null));
    }
    return run.isDone();
  }

  private Optional<WindowResult> largeWindowOf(Query query) {
    try {
      return source
          .store()
          .latest(query)
          .filter(its -> its.sum(s -> s.rows().size()) >= LEAST_ROWS);
    } catch (UnanswerableException notRead) {
      return Optional.empty();
    }
  }

  /** Any refusal ends it, as for a query that has no totals. */
  private void rehearse(Job job, WindowResult window) {
    Query query = job.queries().get(0);
    String filter = "last=today&group." + AuthorizedGroupFilter.names(job, query).get(0) + "=";
    var random = new SplittableRandom(1);
    long beganNs = System.nanoTime();
    for (int nth = 0; nth < TOTALS && System.nanoTime() - beganNs < LONGEST_NS; nth++) {
      ShardResult shard = window.shards().get(nth % window.shards().size());
      if (shard.rows().size() > 0) {
        String value = shard.rows().group(random.nextInt(shard.rows().size())).value(0);
        var params =
            new QueryParameters(
                filter + URLEncoder.encode(Objects.toString(value, ""), StandardCharsets.UTF_8));
        ChunkedBody body =
            new ResultsApi(source, job, params, AccessRights.FULL, Optional.empty(), false)
                .totals(query);
        while (!body.finished()) {
          body.nextChunk();
        }
      }
    }
  }
}
