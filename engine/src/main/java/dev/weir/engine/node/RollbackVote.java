package dev.weir.engine.node;

import java.util.List;

/**
 * Decides whether this node brings back the earlier version that it was started with.
 *
 * <p>When all nodes are restarted with that version's file, the last of them finds only agreement,
 * and makes the change. A node that has found one which disagrees never does: if that one is later
 * absent, it may only be restarting.
 */
final class RollbackVote {

  private boolean wasOpposed;

  /** Takes what every running node asks for now, and says whether to go back. */
  boolean isWon(int version, List<Integer> askedFor) {
    wasOpposed |= askedFor.stream().anyMatch(other -> other != version);
    return !wasOpposed && !askedFor.isEmpty();
  }
}
