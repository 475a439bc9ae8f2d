package dev.weir.query.binary;

import dev.weir.core.job.Decoder;
import dev.weir.query.binary.SchemaRegistry.Registered;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a schema registry has said about each id, shared by a process's threads.
 *
 * <p>An event is never called invalid for want of an answer, since the window would be published as
 * exact without it and replay would disagree. Nor is "no such schema" believed at once, since a
 * replica of the registry may lag. A live reader asks {@link #isSettled} first, and leaves a batch
 * unread if an id is not. Replay and recounts have no deadline, and wait in {@link #find}.
 */
final class SchemaCache {

  /**
   * The registry's latest word on an id, which is empty if it has no such schema.
   *
   * @param firstNanos when it first gave any
   */
  private record Answer(Optional<Registered> schema, long firstNanos, long atNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(SchemaCache.class);
  private static final Map<String, SchemaCache> BY_ADDRESS = new ConcurrentHashMap<>();

  /** How long a live reader waits for a registry that has not failed it yet. */
  private static final long PATIENCE_MS = 1000;

  private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(1);

  /** How long a live reader goes by an answer, while a newer one is being fetched. */
  private static final Duration PASSED_FOR = Duration.ofSeconds(3);

  /** After a wait that found no schema, no reader waits for so long. Junk ids are endless. */
  private static final long IMPATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * How long a decode trusts an answer. That is longer than {@link #PASSED_FOR}, so a decode never
   * has to ask about an id that {@link #isSettled} has just passed.
   */
  private static final Duration TRUSTED_FOR = Duration.ofSeconds(5);

  private static final long RETRY_MS = 250;
  private static final long REMINDER_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MOST_IDS = 10_000;
  private static final int MOST_PENDING = 16;

  private final SchemaRegistry registry;
  private final LongSupplier nanos;
  private final Map<Integer, Answer> answers =
      Collections.synchronizedMap(
          new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Integer, Answer> eldest) {
              return size() > MOST_IDS;
            }
          });
  private final Map<Integer, CompletableFuture<Boolean>> pending = new ConcurrentHashMap<>();
  private final ExecutorService asker = Executors.newSingleThreadExecutor(SchemaCache::daemon);

  private volatile boolean failing;
  private volatile long waitsFromNanos;
  private volatile long warnedNanos = System.nanoTime() - REMINDER_NANOS;

  SchemaCache(String address, LongSupplier nanos) {
    this.nanos = nanos;
    waitsFromNanos = nanos.getAsLong();
    registry = new SchemaRegistry(address);
  }

  static SchemaCache at(String address) {
    return BY_ADDRESS.computeIfAbsent(
        address, unused -> new SchemaCache(address, System::nanoTime));
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "weir-schema-registry");
    thread.setDaemon(true);
    return thread;
  }

  /** Whether an id has a schema that is known already. That never ceases to be true. */
  boolean hasSchema(int id) {
    return answer(id, Duration.ZERO).isPresent();
  }

  /**
   * Whether {@link #find} would return at once, with a schema or with none that has been missing
   * for long. The registry is asked in the background as needed.
   */
  boolean isSettled(int id) {
    if (answer(id, ASK_AGAIN_AFTER).isEmpty() && pending.size() < MOST_PENDING) {
      boolean waits =
          !failing && nanos.getAsLong() - waitsFromNanos >= 0 && answer(id, PASSED_FOR).isEmpty();
      CompletableFuture<Boolean> asked = pending.computeIfAbsent(id, this::askSoon);
      if (waits) {
        await(id, asked);
      }
    }
    return answer(id, PASSED_FOR)
        .filter(
            answer ->
                answer.schema.isPresent()
                    || answer.atNanos - answer.firstNanos
                        >= TimeUnit.MILLISECONDS.toNanos(Decoder.SCHEMA_LAG_MS))
        .isPresent();
  }

  private void await(int id, CompletableFuture<Boolean> asked) {
    if (!asked.copy().completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS).join()) {
      failing = true;
    } else if (!hasSchema(id)) {
      waitsFromNanos = nanos.getAsLong() + IMPATIENCE_NANOS;
    }
  }

  private CompletableFuture<Boolean> askSoon(int id) {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    asker.execute(
        () -> {
          try {
            if (answered.complete(ask(id)) && failing) {
              pause();
            }
          } finally {
            pending.remove(id);
          }
        });
    return answered;
  }

  /**
   * The schema with an id, or empty if the registry says that there is none. It waits for as long
   * as the registry gives no answer.
   *
   * @throws CancellationException if the thread is interrupted while it waits
   */
  Optional<Registered> find(int id) {
    Optional<Answer> found = answer(id, TRUSTED_FOR);
    while (found.isEmpty()) {
      if (!ask(id)) {
        pause();
      }
      found = answer(id, TRUSTED_FOR);
    }
    return found.get().schema();
  }

  /** A schema never changes, but an id that is not in use may be given out later. */
  private Optional<Answer> answer(int id, Duration age) {
    return Optional.ofNullable(answers.get(id))
        .filter(
            answer ->
                answer.schema.isPresent() || nanos.getAsLong() - answer.atNanos < age.toNanos());
  }

  /** Asks once, and says whether there was an answer. */
  private boolean ask(int id) {
    try {
      Optional<Registered> schema = registry.schema(id);
      long now = nanos.getAsLong();
      answers.merge(
          id,
          new Answer(schema, now, now),
          (old, latest) -> old.schema.isPresent() ? old : new Answer(schema, old.firstNanos, now));
      failing = false;
      return true;
    } catch (IOException e) {
      failing = true;
      if (System.nanoTime() - warnedNanos >= REMINDER_NANOS) {
        warnedNanos = System.nanoTime();
        LOG.error(
            "Events with schema {} are left unread until the schema registry at {} answers: {}",
            id,
            registry.address(),
            e.toString());
      }
      return false;
    }
  }

  private static void pause() {
    try {
      Thread.sleep(RETRY_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Stopped while waiting for the schema registry");
    }
  }
}
