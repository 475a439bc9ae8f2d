package dev.weir.core.compose;

import java.util.ArrayList;
import java.util.List;

/**
 * The panes from after a query in event time was removed that its last windows draw on. No reader
 * answers the query for those, so its last results lack them. For their recounts the panes are read
 * again under the query's last version, as those of a {@link LeadIn} are.
 */
public final class LeadOut {

  private final QueryComposer query;
  private final JobVersions.Version version;
  private final long lastEndMs;
  private final List<ComposedWindow> windows = new ArrayList<>();
  private long nextPaneMs;

  /** For the windows that end by a time, which is where the version does. */
  LeadOut(QueryComposer query, JobVersions.Version version, long lastEndMs) {
    this.query = query;
    this.version = version;
    this.lastEndMs = lastEndMs;
    nextPaneMs = lastEndMs;
  }

  String query() {
    return query.name();
  }

  public JobVersions.Version version() {
    return version;
  }

  public long nextPaneMs() {
    return nextPaneMs;
  }

  /** When the last window takes no more events. */
  long closeMs() {
    return query.closeMs(lastEndMs);
  }

  public boolean isDone() {
    return nextPaneMs >= closeMs();
  }

  /** Takes every shard's result for the next pane. */
  public void add(List<PaneResult> panes) {
    query.add(nextPaneMs, panes);
    nextPaneMs += version.compiled().job().windowLengthMs();
    windows.addAll(query.close(Math.min(nextPaneMs, closeMs()), Composer.Demand.ALL));
  }

  /** Closes the windows that are left without the panes that they lack. */
  void giveUp() {
    windows.addAll(query.closeForGood(nextPaneMs, lastEndMs, Composer.Demand.ALL));
    nextPaneMs = closeMs();
  }

  public List<ComposedWindow> windows() {
    return List.copyOf(windows);
  }
}
