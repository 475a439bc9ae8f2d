package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.Sources;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.health.SilentSource;
import dev.weir.gateway.store.ResultStore;
import java.util.List;
import java.util.stream.Stream;

/**
 * Why an answer may lack the latest events.
 *
 * @param ms how long a window has been overdue or a source silent, whichever is longer; 0 if fresh
 * @param sources the names of the silent sources
 * @param regions the names of the peers that did not answer
 */
record Staleness(long ms, boolean isOverdue, List<String> sources, List<String> regions) {

  static Staleness ofOverdue(long ms) {
    return new Staleness(ms, ms > 0, List.of(), List.of());
  }

  static Staleness ofRegion(String name, long silentMs) {
    return new Staleness(silentMs, false, List.of(), List.of(name));
  }

  /**
   * @param reachMs the end of the time that the answer is about, which is now if it has the latest
   *     window. A silence counts if it had passed its limit by then.
   */
  static Staleness of(
      long overdueMs, List<SilentSource> silent, Job job, Query query, long reachMs) {
    List<SilentSource> its =
        silent.stream()
            .filter(source -> source.number() < job.sources().count())
            .filter(source -> Sources.has(job.sourcesOf(query), source.number()))
            .filter(source -> reachMs - source.sinceMs() >= source.limitMs())
            .toList();
    return new Staleness(
        its.stream().mapToLong(source -> reachMs - source.sinceMs()).reduce(overdueMs, Math::max),
        overdueMs > 0,
        its.stream().map(SilentSource::name).toList(),
        List.of());
  }

  /** How long ago the window after one was due. */
  static long overdueMs(ResultStore store, Query query, long lastEndMs, long nowMs) {
    ResultSchedule schedule = store.versions().scheduleAt(query, lastEndMs);
    return Math.max(0, nowMs - schedule.dueMs(schedule.roundUp(lastEndMs + 1)));
  }

  Staleness plus(Staleness other) {
    return new Staleness(
        Math.max(ms, other.ms),
        isOverdue || other.isOverdue,
        Stream.concat(sources.stream(), other.sources.stream()).toList(),
        Stream.concat(regions.stream(), other.regions.stream()).toList());
  }

  /** For a peer. */
  void write(WireWriter out) {
    out.number(ms).flag(isOverdue).list(sources, (name, to) -> to.text(name));
  }

  static Staleness read(WireReader in, String region) {
    return new Staleness(
        in.number(), in.flag(), in.list(from -> region + "/" + from.text()), List.of());
  }

  boolean isStale() {
    return ms > 0;
  }
}
