package dev.weir.engine.recount;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.recount.AwaitedSchemas;
import dev.weir.core.recount.SchemaMiss;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.binary.SchemaRecheck;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/**
 * Looks out for schemas that windows were read without. It holds their recounts back for a time,
 * and names the windows to read again when a schema comes, or an id turns out to have been given to
 * another. It never blocks on the registry. One thread owns an instance.
 */
final class LateSchemaWatcher {

  private static final long EVERY_MS = 1000;

  /** Each costs a flushed write. */
  private static final int MOST_WINDOWS_AT_ONCE = 100;

  /** Half of the time for which a window's decisions are kept, which its recount needs. */
  private static final long LONGEST_WAIT_MS = 3 * 24 * 3_600_000L;

  private final AwaitedSchemas awaited;
  private final LongFunction<Job> jobAt;
  private final LongPredicate hasResult;

  /** By window. A miss that stands for many ids is due again only once another is saved. */
  private final NavigableMap<Long, Integer> savedAtReopening = new TreeMap<>();

  private long lookedMs;

  LateSchemaWatcher(AwaitedSchemas awaited, LongFunction<Job> jobAt, LongPredicate hasResult) {
    this.awaited = awaited;
    this.jobAt = jobAt;
    this.hasResult = hasResult;
  }

  /**
   * Says whether it let go of any. A miss is kept until {@code reopen} has returned for its window.
   */
  boolean look(long nowMs, LongConsumer reopen) {
    if (Math.abs(nowMs - lookedMs) < EVERY_MS) {
      return false;
    }
    lookedMs = nowMs;
    List<SchemaMiss> misses = awaited.at(nowMs);
    savedAtReopening.headMap(misses.isEmpty() ? nowMs : misses.get(0).windowMs()).clear();
    misses.stream()
        .filter(miss -> miss.kind() != SchemaMiss.Kind.ACCEPTED)
        .collect(groupingBy(this::registryOf, mapping(SchemaMiss::id, toSet())))
        .forEach((registry, ids) -> registry.ifPresent(at -> SavedSchema.lookFor(at, ids)));
    Set<SchemaMiss> confirmed =
        misses.stream().filter(miss -> isConfirmed(miss, nowMs)).collect(toSet());
    confirmed.stream()
        .map(SchemaMiss::windowMs)
        .distinct()
        .forEach(windowMs -> awaited.settle(windowMs, confirmed::contains));
    List<Long> due =
        misses.stream()
            .filter(miss -> hasCome(miss) && hasResult.test(miss.windowMs()))
            .map(SchemaMiss::windowMs)
            .distinct()
            .limit(MOST_WINDOWS_AT_ONCE)
            .toList();
    for (long windowMs : due) {
      int saved =
          jobAt.apply(windowMs).encoding().registry().map(LateSchemaWatcher::savedIds).orElse(0);
      reopen.accept(windowMs);
      savedAtReopening.put(windowMs, saved);
      awaited.settle(windowMs, this::hasCome);
    }
    return !due.isEmpty() || !confirmed.isEmpty();
  }

  /**
   * Whether a window's recount must wait: for a silent registry to confirm an id, or for a denied
   * id's schema to come. No wait takes over half of the time for which the input is kept.
   */
  boolean holds(long windowMs, long nowMs, double inputKeptMs) {
    Set<SchemaMiss> misses = awaited.unacceptedIn(windowMs);
    if (misses.isEmpty()) {
      return false;
    }
    Job job = jobAt.apply(windowMs);
    long waitedMs = ageMs(windowMs, nowMs);
    // A registry that the job no longer names may never answer.
    return waitedMs < Math.min(LONGEST_WAIT_MS, inputKeptMs / 2)
        && job.encoding().registry().equals(jobAt.apply(nowMs).encoding().registry())
        && misses.stream()
            .anyMatch(
                miss ->
                    miss.kind() == SchemaMiss.Kind.UNCONFIRMED
                        ? !isConfirmed(miss, nowMs)
                        : waitedMs < Decoder.SCHEMA_WAIT_MS);
  }

  /**
   * Whether all that has come for a window is schemas that its recount still waits for. Its result
   * has room for their events, so nothing needs correcting.
   */
  boolean cameInTime(long windowMs, long nowMs) {
    Set<SchemaMiss> misses = awaited.unacceptedIn(windowMs);
    return !misses.isEmpty()
        && ageMs(windowMs, nowMs) < Decoder.SCHEMA_WAIT_MS
        && !wasMisread(windowMs);
  }

  /** Whether a window was read by a schema whose id the registry had given to another. */
  boolean wasMisread(long windowMs) {
    return awaited.in(windowMs).stream()
        .anyMatch(miss -> miss.kind() == SchemaMiss.Kind.UNCONFIRMED && hasCome(miss));
  }

  private long ageMs(long windowMs, long nowMs) {
    return nowMs - windowMs - jobAt.apply(windowMs).windowLengthMs();
  }

  /** Only once it is saved, since any node may be the one to read the window again. */
  private boolean hasCome(SchemaMiss miss) {
    return registryOf(miss)
        .filter(
            at ->
                switch (miss.kind()) {
                  case ACCEPTED -> false;
                  case UNKNOWN -> SavedSchema.isSaved(at, miss.id());
                  case UNKNOWN_FROM ->
                      SavedSchema.savedIdsFrom(at, miss.id()) > 0
                          && savedIds(at) > savedAtReopening.getOrDefault(miss.windowMs(), 0);
                  case UNCONFIRMED -> SavedSchema.isReused(at, miss.id());
                })
        .isPresent();
  }

  private static int savedIds(String registry) {
    return SavedSchema.savedIdsFrom(registry, Integer.MIN_VALUE);
  }

  private boolean isConfirmed(SchemaMiss miss, long nowMs) {
    if (miss.kind() != SchemaMiss.Kind.UNCONFIRMED) {
      return false;
    }
    var age = Duration.ofMillis(ageMs(miss.windowMs(), nowMs));
    return registryOf(miss)
        .filter(at -> SchemaRecheck.at(at).isConfirmed(miss.id(), age))
        .isPresent();
  }

  private Optional<String> registryOf(SchemaMiss miss) {
    return jobAt.apply(miss.windowMs()).encoding().registry();
  }
}
