package dev.weir.core.compose;

import java.util.List;
import java.util.stream.Stream;

/**
 * The windows that closed with a pane, while they wait for those of the {@link LeadOut}s that are
 * due with it. A ledger has one time for them all, so they are published together.
 */
record PendingLeadOuts(List<ComposedWindow> closed, List<LeadOut> leadOuts) {

  /** Other composed queries' recounts wait too, so where there are any it waits no longer. */
  private static final long PATIENCE_MS = 15 * 60_000;

  /** Reads one more pane, unless it is too soon. */
  boolean advance(ComposerLog log, JobVersions versions) {
    if (isDone()) {
      return true;
    }
    LeadOut next = leadOuts.stream().filter(each -> !each.isDone()).findFirst().orElseThrow();
    long nowMs = log.nowMs();
    if (next.closeMs() - nowMs > PATIENCE_MS && versions.at(nowMs).compiled().job().composes()) {
      next.giveUp();
      return true;
    }
    return next.advance(log);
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
