package dev.weir.query.binary;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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

  /** By id, when the last question was put whose answer agreed with all that events are read by. */
  private final Map<Integer, Long> confirmedNanos = new ConcurrentHashMap<>();

  SchemaRecheck(SchemaCache schemas) {
    this.schemas = schemas;
  }

  public static SchemaRecheck at(String address) {
    return SchemaCache.at(address).recheck();
  }

  /**
   * Whether one of some ids has turned out to have another schema than it was read by. A registry
   * that does not answer in time is taken to have changed nothing, until it does: see {@link
   * #unconfirmedAmong}.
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

  void noteConfirmed(int id, long askedNanos) {
    confirmedNanos.merge(id, askedNanos, Math::max);
  }

  /** Whether the registry's word shows that an id's events of this age were read rightly. */
  public boolean isConfirmed(int id, Duration age) {
    Long askedNanos = confirmedNanos.get(id);
    return askedNanos != null && System.nanoTime() - askedNanos <= age.toNanos();
  }

  /** The same for all of its events so far. It asks, and waits for a few seconds at most. */
  public boolean confirms(int id) {
    confirmedNanos.remove(id);
    return schemas.refresh(id) && (confirmedNanos.containsKey(id) || schemas.saved(id).isEmpty());
  }

  /**
   * Those of some ids that have not been confirmed since a {@link System#nanoTime}. It leaves out
   * any that is known to be reused, since no event is read by that.
   */
  public List<Integer> unconfirmedAmong(Collection<Integer> ids, long sinceNanos) {
    return ids.stream()
        .filter(id -> confirmedNanos.getOrDefault(id, sinceNanos - 1) - sinceNanos < 0)
        .filter(id -> SchemaRegistry.Registered.areAlike(schemas.copiesOf(id)))
        .toList();
  }

  /** The same among all that this process has read by. */
  public List<Integer> unconfirmed(long sinceNanos) {
    return unconfirmedAmong(schemas.knownIds(), sinceNanos);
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
