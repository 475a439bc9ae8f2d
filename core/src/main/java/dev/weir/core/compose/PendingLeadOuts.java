package dev.weir.core.compose;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The windows that closed with a version's last pane, while they wait for those of its {@link
 * LeadOut}s. A ledger has one time for them all, so they are published together.
 */
record PendingLeadOuts(List<ComposedWindow> closed, List<LeadOut> leadOuts) {

  /** Other composed queries' recounts wait too, so where there are any it waits no longer. */
  private static final long PATIENCE_MS = 15 * 60_000;

  /** Reads one more pane, unless it is too soon. */
  boolean advance(ComposerLog log, JobVersions versions) {
    LeadOut next = leadOuts.stream().filter(each -> !each.isDone()).findFirst().orElseThrow();
    long nowMs = log.nowMs();
    if (next.closeMs() - nowMs > PATIENCE_MS && versions.at(nowMs).compiled().job().composes()) {
      next.giveUp();
      return true;
    }
    Optional<List<PaneResult>> panes = log.recount(next.version(), next.query(), next.nextPaneMs());
    panes.ifPresent(next::add);
    return panes.isPresent();
  }

  boolean isDone() {
    return leadOuts.stream().allMatch(LeadOut::isDone);
  }

  List<ComposedWindow> windows() {
    return Stream.concat(
            closed.stream(), leadOuts.stream().flatMap(each -> each.windows().stream()))
        .toList();
  }
}
