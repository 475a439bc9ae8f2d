package dev.weir.query.binary;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.query.binary.SchemaRegistry.Registered;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a schema registry has said about each id of one subject, shared by a process's threads.
 *
 * <p>An event is never called invalid for want of an answer, since the window would be published as
 * exact without it and replay would disagree. Nor is "no such schema" believed at once, since a
 * replica of the registry may lag. A live reader asks {@link #isSettled} first, and leaves a batch
 * unread if an id is not. Replay and recounts have no deadline, and wait in {@link #find}.
 */
final class SchemaCache {

  /** When the registry first said that it has no schema with an id, and when it last did. */
  private record Denial(long firstNanos, long atNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(SchemaCache.class);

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

  private static final long LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(Decoder.SCHEMA_LAG_MS);
  private static final long RETRY_MS = 250;
  private static final long REMINDER_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MOST_IDS = 10_000;
  private static final int MOST_PENDING = 16;
  private static final int MOST_EXPECTED = 250_000;

  private final SubjectCaches shared;
  private final SchemaRegistry registry;
  private final String subject;
  private final LongSupplier nanos;
  private final Map<Integer, Denial> denials =
      Collections.synchronizedMap(
          new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Integer, Denial> eldest) {
              return size() > MOST_IDS;
            }
          });

  /** Only the registry can add to these, so no flood of junk ids can push one out. */
  private final Map<Integer, Registered> known = new ConcurrentHashMap<>();

  /** An id has several copies if a registry that had lost its schema gave the id to another. */
  private final NavigableMap<Integer, Set<Registered>> saved = new ConcurrentSkipListMap<>();

  private final AtomicInteger edition;

  /** By id, the edition in which it last got a further schema. */
  private final Map<Integer, Integer> changedIn = new ConcurrentHashMap<>();

  /** By id, when the last question was put whose answer agreed with all that events are read by. */
  private final Map<Integer, Long> confirmedNanos = new ConcurrentHashMap<>();

  /** By id, why the registry's answer is of no use. */
  private final Map<Integer, String> ambiguities = new ConcurrentHashMap<>();

  private final Map<Integer, CompletableFuture<Boolean>> pending = new ConcurrentHashMap<>();
  private final ExecutorService asker = Executors.newSingleThreadExecutor(SchemaCache::daemon);

  /** Ids that {@link #find} will be asked about, in that order. */
  private final Set<Integer> expected = new LinkedHashSet<>();

  private final ExecutorService askersAhead = Executors.newCachedThreadPool(SchemaCache::daemon);

  private final AtomicBoolean isLooking = new AtomicBoolean();
  private volatile int lastSoughtId = -1;
  private volatile int lastCheckedId = -1;

  private volatile boolean givenUp;
  private volatile boolean failing;
  private volatile long waitsFromNanos;
  private volatile long warnedNanos = System.nanoTime() - REMINDER_NANOS;

  SchemaCache(SubjectCaches shared, String subject, LongSupplier nanos) {
    this.shared = shared;
    this.subject = subject;
    this.nanos = nanos;
    waitsFromNanos = nanos.getAsLong();
    registry = shared.registry;
    edition = shared.edition;
  }

  /** The encoding must have a registry. */
  static SchemaCache of(Encoding encoding) {
    return SubjectCaches.at(encoding.registry().orElseThrow()).of(encoding.subject());
  }

  String subject() {
    return subject;
  }

  static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "weir-schema-registry");
    thread.setDaemon(true);
    return thread;
  }

  /** Whether an id has a schema that is known already. That never ceases to be true. */
  boolean hasSchema(int id) {
    return known.containsKey(id);
  }

  /** Takes note of a copy that is kept elsewhere, for when the registry has lost the schema. */
  synchronized void noteSaved(int id, Registered schema) {
    boolean isNew = !copiesOf(id).contains(schema);
    saved.computeIfAbsent(id, any -> new CopyOnWriteArraySet<>()).add(schema);
    if (isNew) {
      noteCopy(id, schema);
    }
  }

  /** Takes note of a copy that has just been added, unless that is of another context. */
  synchronized void noteCopy(int id, Registered schema) {
    if (!copiesOf(id).contains(schema)) {
      return;
    }
    nextEdition(id, hasSchema(id) && !schema.equals(known.get(id)));
    if (denials.containsKey(id)) {
      known.putIfAbsent(id, schema);
    }
  }

  /** Whether an id's events may have been read, and not by this schema. */
  private boolean isFurther(int id, Registered schema) {
    return hasSchema(id) && !schema.equals(known.get(id)) && !copiesOf(id).contains(schema);
  }

  private void nextEdition(int id, boolean hasChanged) {
    int next = edition.incrementAndGet();
    if (hasChanged) {
      changedIn.put(id, next);
    }
  }

  Optional<Registered> saved(int id) {
    return copiesOf(id).stream().findFirst();
  }

  Set<Registered> copiesOf(int id) {
    Set<Registered> own = saved.getOrDefault(id, Set.of());
    Set<Registered> others = shared.ofNoSubject.get(id);
    return others == null
            || Stream.concat(own.stream(), Stream.ofNullable(known.get(id)))
                .anyMatch(Registered::isLinked)
        ? own
        : Stream.concat(own.stream(), others.stream())
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  Stream<Integer> savedIdsFrom(int id) {
    return Stream.of(saved, shared.ofNoSubject)
        .flatMap(copies -> copies.tailMap(id).keySet().stream());
  }

  /** Grows whenever the schemas that an id is read by may have changed. */
  int edition() {
    return edition.get();
  }

  synchronized boolean hasChangedSince(int id, int readIn) {
    return changedIn.getOrDefault(id, 0) > readIn;
  }

  Set<Integer> knownIds() {
    return known.keySet();
  }

  /** Whether the registry has confirmed an id's schema since a {@link System#nanoTime}. */
  boolean isConfirmed(int id, long sinceNanos) {
    return confirmedNanos.getOrDefault(id, sinceNanos - 1) - sinceNanos >= 0;
  }

  Map<Integer, Registered> unsaved() {
    Map<Integer, Registered> unsaved = new TreeMap<>(known);
    unsaved.entrySet().removeIf(each -> copiesOf(each.getKey()).contains(each.getValue()));
    return unsaved;
  }

  /**
   * Asks again about the next few ids that have a schema, since a registry that was restored may
   * have given one to another. Such a schema becomes {@link #unsaved}, and its events unreadable.
   */
  void checkAgain() {
    for (int id : nextFew(known.keySet(), lastCheckedId)) {
      lastCheckedId = id;
      if (!refresh(id)) {
        return;
      }
    }
  }

  /** The same in the background for ids that had no schema, unless it is still at the last few. */
  void lookFor(Set<Integer> ids) {
    if (isLooking.compareAndSet(false, true)) {
      askersAhead.execute(
          () -> {
            try {
              List<Integer> next = nextFew(ids, lastSoughtId);
              next.forEach(id -> lastSoughtId = id);
              // The lowest are the likeliest to come, so they do not wait their turn behind a
              // flood.
              Stream.concat(nextFew(ids, -1).stream(), next.stream())
                  .distinct()
                  .forEach(this::refresh);
            } finally {
              isLooking.set(false);
            }
          });
    }
  }

  private static List<Integer> nextFew(Set<Integer> ids, int after) {
    return ids.stream()
        .sorted(Comparator.comparing((Integer id) -> id <= after).thenComparing(id -> id))
        .limit(MOST_PENDING)
        .toList();
  }

  /** False if the registry does not answer. */
  boolean refresh(int id) {
    try {
      long askedNanos = System.nanoTime();
      Optional<Registered> answer = fetch(id);
      boolean isAsRead =
          Registered.areAlike(
              Stream.of(answer.stream(), Stream.ofNullable(known.get(id)), copiesOf(id).stream())
                  .flatMap(each -> each)
                  .distinct()
                  .toList());
      answer.ifPresent(schema -> replace(id, schema));
      if (isAsRead && (hasSchema(id) || saved(id).isPresent())) {
        confirmedNanos.merge(id, askedNanos, Math::max);
      }
      return true;
    } catch (IOException e) {
      LOG.debug("The schema registry at {} does not answer", registry.address(), e);
      return false;
    }
  }

  /**
   * Asks about a known id in the background. It gives false only if the registry now has another
   * schema, and the id's events would still be read by the old one, which is yet to be saved.
   */
  CompletableFuture<Boolean> askBeforeReading(int id, long askedNanos) {
    long patienceMs = isSilent() ? RETRY_MS : PATIENCE_MS; // Readers may be waiting for the table.
    return CompletableFuture.supplyAsync(
            () -> !refresh(id) || isConfirmed(id, askedNanos) || isReused(id), askersAhead)
        .completeOnTimeout(true, patienceMs, TimeUnit.MILLISECONDS);
  }

  /** Whether an id's events are unreadable, since it has stood for two schemas. */
  boolean isReused(int id) {
    return !Registered.areAlike(
        Stream.concat(Stream.ofNullable(known.get(id)), copiesOf(id).stream()).distinct().toList());
  }

  /** An id that the job has used keeps its context, whatever others the registry gains. */
  private Optional<Registered> fetch(int id) throws IOException {
    Optional<Registered> answer = registry.schema(subject, id);
    if (answer.isPresent() && !hasSchema(id) && saved(id).isEmpty()) {
      registry.requireOneContext(subject, id, answer.get());
    }
    return answer;
  }

  boolean isSilent() {
    return registry.isSilent();
  }

  /** A schema is not replaced before it is saved. */
  private synchronized void replace(int id, Registered schema) {
    if (!hasSchema(id) || copiesOf(id).contains(known.get(id))) {
      boolean isFurther = isFurther(id, schema);
      known.put(id, schema);
      if (isFurther) {
        nextEdition(id, true);
      }
    }
  }

  /**
   * Whether {@link #find} would return at once, with a schema or with none that has been missing
   * for long. The registry is asked in the background as needed.
   */
  boolean isSettled(int id) {
    if (!isAnswered(id, ASK_AGAIN_AFTER) && pending.size() < MOST_PENDING) {
      boolean waits =
          !failing && nanos.getAsLong() - waitsFromNanos >= 0 && !isAnswered(id, PASSED_FOR);
      CompletableFuture<Boolean> asked = pending.computeIfAbsent(id, this::askSoon);
      if (waits) {
        await(id, asked);
      }
    }
    return hasSchema(id)
        || denial(id, PASSED_FOR).filter(no -> no.atNanos - no.firstNanos >= LAG_NANOS).isPresent();
  }

  /** Whether the registry has just said that it has no schema with an id. */
  boolean isDenied(int id) {
    return denial(id, PASSED_FOR).isPresent();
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
   * as the registry gives no answer and there is no copy, or until its patience ends.
   *
   * @throws CancellationException if the thread is interrupted while it waits
   */
  Optional<Registered> find(int id) {
    long beganNanos = nanos.getAsLong();
    while (!isAnswered(id, TRUSTED_FOR)) {
      if (givenUp) {
        saved(id).ifPresent(copy -> known.putIfAbsent(id, copy));
        break;
      }
      CompletableFuture<?>[] ahead = askAhead(id);
      if (ask(id)) {
        CompletableFuture.allOf(ahead).join();
      } else if (nanos.getAsLong() - beganNanos >= shared.patience.nanos) {
        givenUp = true;
      } else {
        pause();
      }
    }
    return Optional.ofNullable(known.get(id));
  }

  /** Whether the last question about an id that has no copy went unanswered. */
  boolean isFailing() {
    return failing;
  }

  void waitAgain() {
    givenUp = false;
  }

  /** Why an event is not read, if {@link #find} had no schema for it. */
  String whyNone(int id) {
    return givenUp && shared.patience == RegistryPatience.OF_COMMAND
        ? "schema "
            + id
            + Decoder.UNREADABLE_SCHEMA
            + ambiguities.getOrDefault(
                id, "the registry at " + registry.address() + " does not answer")
        : Decoder.NO_SCHEMA + id;
  }

  /** Notes that {@link #find} will be asked about an id, so that many can share a round trip. */
  void expect(int id) {
    synchronized (expected) {
      if (expected.size() < MOST_EXPECTED && !isAnswered(id, TRUSTED_FOR)) {
        expected.add(id);
      }
    }
  }

  /** Only a few at a time, since an answer that is not used soon is no longer trusted. */
  private CompletableFuture<?>[] askAhead(int id) {
    synchronized (expected) {
      expected.remove(id);
      List<Integer> next = expected.stream().limit(failing ? 0 : MOST_PENDING).toList();
      next.forEach(expected::remove);
      return next.stream()
          .map(other -> CompletableFuture.runAsync(() -> ask(other), askersAhead))
          .toArray(CompletableFuture<?>[]::new);
    }
  }

  /** A schema never changes, but an id that is not in use may be given out later. */
  private boolean isAnswered(int id, Duration age) {
    return hasSchema(id) || denial(id, age).isPresent();
  }

  private Optional<Denial> denial(int id, Duration age) {
    return Optional.ofNullable(denials.get(id))
        .filter(no -> nanos.getAsLong() - no.atNanos < age.toNanos());
  }

  /** Asks once, and says whether there was an answer. */
  private boolean ask(int id) {
    try {
      Optional<Registered> schema = askOrUseCopy(id);
      long now = nanos.getAsLong();
      if (schema.isPresent()) {
        known.putIfAbsent(id, schema.get());
      } else {
        denials.merge(id, new Denial(now, now), (old, latest) -> new Denial(old.firstNanos, now));
      }
      failing = false;
      return true;
    } catch (IOException e) {
      failing = true;
      if (e instanceof SchemaRegistry.AmbiguousIdException) {
        ambiguities.put(id, e.getMessage());
      }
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

  /**
   * A registry may have lost a schema, or have moved since the version of the job that names it.
   */
  private Optional<Registered> askOrUseCopy(int id) throws IOException {
    try {
      return fetch(id).or(() -> saved(id));
    } catch (IOException noAnswer) {
      return Optional.of(saved(id).orElseThrow(() -> noAnswer));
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
