package dev.weir.core.compose;

import dev.weir.core.job.Job;
import dev.weir.core.job.WindowSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A query's windows for as long as the versions of its job keep them the same. One series begins
 * where the one before it ends, so any time is in at most one.
 */
final class WindowSeries {

  private static final long FOR_EVER = Long.MAX_VALUE;

  /** A version, which publishes the windows that end by a time and after its predecessor's. */
  private record Publisher(QueryVersion version, long untilMs) {}

  private final List<Publisher> publishers = new ArrayList<>();
  private final long fromMs;
  private long toMs = FOR_EVER;

  /** Its windows that end by this time were published by an earlier series with the same ones. */
  private long inheritedUntilMs;

  private WindowSeries(long fromMs) {
    this.fromMs = fromMs;
  }

  /** All that a query has had, oldest first. */
  static List<WindowSeries> of(JobVersions versions, String name) {
    List<WindowSeries> all = new ArrayList<>();
    for (var version = versions.at(0); ; version = versions.at(version.endMs())) {
      Optional<QueryVersion> query = QueryVersion.in(version.compiled().job(), name);
      if (query.isPresent()) {
        if (all.isEmpty() || last(all).toMs != FOR_EVER) {
          long beganMs = all.isEmpty() ? 0 : last(all).toMs;
          var next = new WindowSeries(Math.max(beganMs, firstMs(versions, version, query.get())));
          all.stream()
              .filter(earlier -> earlier.any().windows().equals(query.get().windows()))
              .forEach(next::follow);
          all.add(next);
        }
        last(all).add(query.get(), versions, version.endMs());
      }
      if (version.endMs() == FOR_EVER) {
        return all;
      }
    }
  }

  /** Where a new query's first window starts. It is 0 if the query follows on from an earlier. */
  private static long firstMs(
      JobVersions versions, JobVersions.Version version, QueryVersion query) {
    Job before = versions.at(version.firstMs() - 1).compiled().job();
    return QueryVersion.in(before, query.query().name()).isPresent()
        ? 0
        : query.windows().startOf(query.windows().endAfter(version.firstMs()));
  }

  private void follow(WindowSeries earlier) {
    inheritedUntilMs = Math.max(inheritedUntilMs, last(earlier.publishers).untilMs());
  }

  /**
   * Whether a window was published by another clock or lateness. Only cumulative ones can be, since
   * they share their start with later ones.
   */
  boolean inherits(long endMs) {
    return endMs <= inheritedUntilMs;
  }

  private void add(QueryVersion query, JobVersions versions, long endMs) {
    if (endMs == FOR_EVER) {
      publishers.add(new Publisher(query, FOR_EVER));
      return;
    }
    Job nextJob = versions.at(endMs).compiled().job();
    Optional<QueryVersion> next = QueryVersion.in(nextJob, query.query().name());
    long untilMs = query.handoverMs(endMs, nextJob);
    publishers.add(new Publisher(query, untilMs));
    if (next.filter(query::hasSameTiming).isPresent()) {
      return;
    }
    WindowSpec windows = query.windows();
    if (next.filter(successor -> successor.windows().equals(windows)).isPresent()) {
      toMs = windows.startOf(windows.endAfter(untilMs));
    } else {
      // By the log's clock even a window that was cut short can be billed, up to the cut.
      toMs = query.query().isInEventTime() ? windows.endAtOrBefore(untilMs) : untilMs;
    }
    toMs = Math.max(fromMs, toMs);
  }

  private static <T> T last(List<T> list) {
    return list.get(list.size() - 1);
  }

  long fromMs() {
    return fromMs;
  }

  long toMs() {
    return toMs;
  }

  /** The start of its first whole window, or its own end if it has none. */
  long firstStartMs() {
    long endMs = any().windows().firstEndStartingFrom(fromMs);
    return endMs > lastEndMs() ? toMs : Math.min(toMs, any().windows().startOf(endMs));
  }

  /** The end of the last window that it publishes, or that a change cuts short. */
  long lastEndMs() {
    long untilMs = last(publishers).untilMs();
    return untilMs == FOR_EVER ? FOR_EVER : any().windows().endAfter(untilMs - 1);
  }

  /** Any of its versions, since they all have the same windows. */
  QueryVersion any() {
    return publishers.get(0).version();
  }

  /** The versions that publish the windows with ends from one time to another, oldest first. */
  List<QueryVersion> publishersOf(long firstEndMs, long lastEndMs) {
    return publishers.subList(indexOf(firstEndMs), indexOf(lastEndMs) + 1).stream()
        .map(Publisher::version)
        .toList();
  }

  private int indexOf(long endMs) {
    int index = 0;
    while (index < publishers.size() - 1 && publishers.get(index).untilMs() < endMs) {
      index++;
    }
    return index;
  }
}
