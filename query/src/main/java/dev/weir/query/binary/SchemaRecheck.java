package dev.weir.query.binary;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Asks a registry whether events that have been read were read by the right schemas. A producer can
 * use an id only once the registry has given it out, so an answer that is asked for after the
 * reading shows any schema that they can have been written with. For any thread.
 */
public final class SchemaRecheck {

  /** A restored registry has lost its latest ids, so the highest are asked about. */
  private static final int MOST_IDS = 16;

  private static final int THREADS = 4;

  private final SchemaCache schemas;
  private final ExecutorService askers = Executors.newFixedThreadPool(THREADS, SchemaCache::daemon);

  /** Questions that have not been put yet, and that later readings can therefore share. */
  private final Map<Integer, CompletableFuture<Void>> queued = new ConcurrentHashMap<>();

  /** By id, the latest wait for its answer. A question that has outlived that is dropped. */
  private final Map<Integer, CompletableFuture<Void>> waits = new ConcurrentHashMap<>();

  SchemaRecheck(SchemaCache schemas) {
    this.schemas = schemas;
  }

  public static SchemaRecheck at(String address) {
    return SchemaCache.at(address).recheck();
  }

  /**
   * Whether one of some ids has turned out to have another schema than it was read by. A registry
   * that does not answer in time is taken to have changed nothing.
   *
   * @param editions as a decoder noted them
   */
  public CompletableFuture<Boolean> findsChange(Map<Integer, Integer> editions, long patienceMs) {
    CompletableFuture<Void> wait = new CompletableFuture<>();
    CompletableFuture<?>[] answers =
        editions.keySet().stream()
            .sorted(Comparator.reverseOrder())
            .limit(MOST_IDS)
            .map(id -> answer(id, wait))
            .toArray(CompletableFuture<?>[]::new);
    var unused =
        CompletableFuture.allOf(answers).whenComplete((done, failure) -> wait.complete(null));
    return wait.completeOnTimeout(null, patienceMs, TimeUnit.MILLISECONDS)
        .handle(
            (done, failure) ->
                editions.entrySet().stream()
                    .anyMatch(read -> schemas.hasChangedSince(read.getKey(), read.getValue())));
  }

  private CompletableFuture<Void> answer(int id, CompletableFuture<Void> wait) {
    waits.put(id, wait);
    return queued.computeIfAbsent(id, this::askSoon);
  }

  private CompletableFuture<Void> askSoon(int id) {
    return CompletableFuture.runAsync(
        () -> {
          queued.remove(id);
          if (!waits.get(id).isDone()) {
            schemas.refresh(id);
          }
        },
        askers);
  }
}
