package dev.weir.core.loss;

import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * What is known of how a partition got its present leader, or of how its only replica restarted.
 * The old leader may have acknowledged events after it was last watched. This decides whether they
 * must still be in the log, and if not, which time is in doubt.
 *
 * @param watchedMs until when the old leader was watched
 * @param foundMs by when the new leader had answered
 * @param allowsUnclean whether the topic lets a replica that is out of sync be elected
 * @param isFlushed whether the topic has each event on disk before it is acknowledged
 */
public record LeaderChange(
    long watchedMs, long foundMs, boolean allowsUnclean, boolean isFlushed, Witness witness) {

  /** No broker restarts as quickly. */
  static final long HANDOVER_MS = 1500;

  /**
   * What one process saw between those two times.
   *
   * @param wasAwake whether it ran throughout, so that it would have seen Kafka go back
   * @param leaderWasInSync whether the new leader was in sync with the old, when last seen
   * @param replicaStayedUp whether a replica that was in sync then, and is now, never restarted
   */
  public record Witness(boolean wasAwake, boolean leaderWasInSync, boolean replicaStayedUp) {}

  /** The brokers' stamps on either side of an offset at which one leader's records end. */
  public record Seam(Optional<Long> beforeMs, Optional<Long> afterMs) {
    public static final Seam UNDATED = new Seam(Optional.empty(), Optional.empty());
  }

  /**
   * Whether every acknowledged event survived, in a running replica or on the new leader's disk.
   */
  public boolean isClean() {
    return (witness.replicaStayedUp && (witness.wasAwake || !allowsUnclean))
        || (isFlushed && witness.wasAwake && witness.leaderWasInSync)
        || isHandover(watchedMs, foundMs);
  }

  /** For one that is not clean. Lost events would have lain at one of the seams. */
  public List<InputDoubt> doubts(List<Seam> seams) {
    return InputDoubt.joined(seams.stream().flatMap(seam -> doubtAt(seam).stream()).toList());
  }

  /** All the time that such changes leave unwatched, before the log is asked to narrow it. */
  public static List<InputDoubt> widestDoubts(Collection<LeaderChange> changes) {
    return InputDoubt.joined(
        changes.stream().flatMap(change -> change.doubtAt(Seam.UNDATED).stream()).toList());
  }

  private Optional<InputDoubt> doubtAt(Seam seam) {
    long fromMs = Math.max(watchedMs, seam.beforeMs.filter(ms -> ms <= foundMs).orElse(watchedMs));
    long toMs = Math.min(foundMs, seam.afterMs.filter(ms -> ms >= watchedMs).orElse(foundMs));
    return isHandover(fromMs, toMs)
        ? Optional.empty()
        : Optional.of(new InputDoubt(Math.min(fromMs, toMs), Math.max(fromMs, toMs)));
  }

  private boolean isHandover(long fromMs, long toMs) {
    return !allowsUnclean && Math.abs(toMs - fromMs) < HANDOVER_MS;
  }
}
