package dev.weir.core.compose;

import java.util.List;

/**
 * The panes from before a query began that its first windows draw on. No reader answered the query
 * for those, so its first results lack them. For their recounts the panes are read again under the
 * new version, into a second composer of the query, which then takes the place of the first.
 */
public final class LeadIn {

  /** One thread reads it, and all later recounts of composed windows wait for that. */
  static final long LONGEST_MS = 3_600_000;

  private final QueryComposer query;
  private final long paneMs;
  private final long endMs;
  private long nextPaneMs;

  LeadIn(QueryComposer unfed, JobVersions.Version version) {
    paneMs = version.compiled().job().windowLengthMs();
    endMs = version.firstMs();
    nextPaneMs = unfed.openMs();
    query = unfed.beginningAt(nextPaneMs);
  }

  /** Whether a query that has yet to get its first pane should have one. */
  static boolean isNeeded(QueryComposer query, JobVersions.Version version, JobVersions versions) {
    long openMs = query.openMs();
    long earliestMs = Math.max(versions.at(0).firstMs(), version.firstMs() - LONGEST_MS);
    if (query.sinceMs() != version.firstMs()
        || openMs >= version.firstMs()
        || openMs < earliestMs) {
      return false;
    }
    // Under other fields, events that were valid when they came might be taken for invalid.
    QueryVersion own = QueryVersion.in(version.compiled().job(), query.name()).orElseThrow();
    return versions.between(openMs, version.firstMs()).stream()
        .flatMap(earlier -> QueryVersion.in(earlier.compiled().job(), query.name()).stream())
        .allMatch(own::readsTheSameAs);
  }

  QueryComposer query() {
    return query;
  }

  public long nextPaneMs() {
    return nextPaneMs;
  }

  public boolean isDone() {
    return nextPaneMs >= endMs;
  }

  /** Takes every shard's result for the next pane. */
  public void add(List<PaneResult> panes) {
    query.add(nextPaneMs, panes);
    nextPaneMs += paneMs;
  }
}
