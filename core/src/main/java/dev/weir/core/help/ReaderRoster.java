package dev.weir.core.help;

import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.Checkpoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a planner knows of the readers: which are alive, and which offsets each means to read.
 *
 * <p>It has no clock: time is what the log stamped on their reports. A node's silence is counted in
 * rounds in which others were heard, so a stalled broker makes nobody look dead.
 *
 * <p>If most readers' partials are slow to save, Kafka is slow, and help would only add to its
 * work. If only a few readers' are, those have lost their way to some broker, and count as dead.
 */
final class ReaderRoster {

  /** Under a CPU quota a healthy node often misses two rounds, and a needless rescue hurts. */
  private static final int SILENT_ROUNDS = 3;

  /** No save that is quicker than this is a sign of trouble. */
  private static final long SLOW_SAVE_MS = 1000;

  /** A reader cannot save if it has waited so many times as long as most do. */
  private static final int TIMES_THE_USUAL_SAVE = 3;

  private static final long JUST_LENT_MS = 1000;

  private static final long FORGET_AFTER_MS = 60_000;

  /** A node's last report. */
  record Heard(ReaderStatus status, long round, long atMs) {}

  /**
   * The last checkpoint that a node gave for a partition, which it may since have ceased to list.
   *
   * @param movedMs when it first gave that one
   */
  record Claim(String node, Checkpoint at, long movedMs) {}

  private final HelpSchedule times;
  private final Map<String, Heard> nodes = new HashMap<>();

  /** Their names, in an order that is the same for every planner. */
  private final NavigableSet<String> names = new TreeSet<>();

  /** By partition, and then by node. */
  private final Map<Integer, Map<String, Claim>> claims = new HashMap<>();

  /** The round in which a node was given a task, until it is next heard. */
  private final Map<String, Long> askedInRound = new HashMap<>();

  /** When a node last offered offsets that it had no time for. */
  private final Map<String, Long> lentMs = new HashMap<>();

  private long round;
  private long roundEndMs;
  private long nowMs;
  private long settledBeforeMs;

  /** When reports last came again after none had come for a while. */
  private long resumedMs;

  /** Most readers' saves took at least this long when the round began. */
  private long usualSaveMs;

  ReaderRoster(HelpSchedule times) {
    this.times = times;
  }

  /** Takes the next report in the log, and says whether it begins a round. */
  boolean hear(ReaderStatus status, long loggedMs) {
    resumedMs =
        round > 0 && loggedMs - nowMs > longestPauseMs() ? loggedMs : Math.min(resumedMs, loggedMs);
    nowMs = loggedMs;
    boolean startsRound = loggedMs >= roundEndMs || loggedMs < roundEndMs - 2 * times.roundMs();
    if (startsRound) {
      round++;
      roundEndMs = loggedMs - loggedMs % times.roundMs() + times.roundMs();
      if (nodes.values().removeIf(heard -> Math.abs(loggedMs - heard.atMs()) > FORGET_AFTER_MS)) {
        names.retainAll(nodes.keySet());
        askedInRound.keySet().retainAll(nodes.keySet());
        lentMs.keySet().retainAll(nodes.keySet());
        claims.values().forEach(byNode -> byNode.keySet().retainAll(nodes.keySet()));
      }
    }
    if (nodes.put(status.node(), new Heard(status, round, loggedMs)) == null) {
      names.add(status.node());
    }
    askedInRound.remove(status.node());
    usualSaveMs = startsRound ? medianSaveMs() : usualSaveMs;
    // A successor lends a tail too, as a later attempt, and only because a rescuer has it.
    if (status.work().lent().stream()
        .anyMatch(task -> task.attempt() == 0 || !task.gap().isTail())) {
      lentMs.put(status.node(), loggedMs);
    }
    status.checkpoints().forEach((p, at) -> note(p, new Claim(status.node(), at, loggedMs)));
    return startsRound;
  }

  private long medianSaveMs() {
    long[] sorted =
        nodes.values().stream()
            .filter(heard -> silentMs(heard) <= longestPauseMs() + usualSaveMs)
            .filter(
                heard ->
                    !heard.status().checkpoints().isEmpty()
                        || heard.status().saves().unsavedMs() > 0)
            .mapToLong(heard -> heard.status().saves().expectedMs())
            .sorted()
            .toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /** Whether saves take so long that no help could be in time. */
  boolean isKafkaSlow() {
    return usualSaveMs >= Math.max(SLOW_SAVE_MS, times.schedule().deadlineMs() / 2);
  }

  /**
   * Whether a reader has read a partition's window to its end, and a rival's partial would take as
   * long to save. If others' saves are quick, it is the reader that is slow.
   */
  boolean onlyWaitsForKafka(ReaderStatus reader, int partition) {
    return usualSaveMs >= 2 * times.roundMs() && reader.saves().closing().contains(partition);
  }

  private boolean cannotSave(Heard heard) {
    return heard.status().saves().unsavedMs()
        >= Math.max(SLOW_SAVE_MS, TIMES_THE_USUAL_SAVE * usualSaveMs);
  }

  private void note(int partition, Claim claim) {
    claims
        .computeIfAbsent(partition, p -> new TreeMap<>())
        .merge(claim.node(), claim, (old, next) -> old.at().equals(next.at()) ? old : next);
  }

  /** From now on the node must report in every round. */
  void asked(String node) {
    askedInRound.putIfAbsent(node, round);
  }

  boolean hasJustLent(String node) {
    return lentMs.containsKey(node) && Math.abs(nowMs - lentMs.get(node)) < JUST_LENT_MS;
  }

  /** How many nodes it remembers. */
  int size() {
    return nodes.size();
  }

  Heard heard(String node) {
    return nodes.get(node);
  }

  List<ReaderStatus> alive() {
    return names.stream().filter(this::isAlive).map(name -> nodes.get(name).status()).toList();
  }

  /** Away from a close a calm node reports once a second, until it is given a task. */
  boolean isAlive(String node) {
    Heard heard = nodes.get(node);
    if (heard == null || cannotSave(heard)) {
      return false;
    } else if (isKafkaSlow()) { // So are the reports.
      return silentMs(heard) <= longestPauseMs() + usualSaveMs;
    } else if (round - heard.round() <= SILENT_ROUNDS) { // The current one has only begun.
      return true;
    }
    long windowMs = times.window(nowMs);
    return !heard.status().work().reportsEveryRound()
        && round - askedInRound.getOrDefault(node, round) <= SILENT_ROUNDS
        && silentMs(heard) <= longestPauseMs()
        && (nowMs < times.rescueFromMs(windowMs) || windowMs < settledBeforeMs);
  }

  private long longestPauseMs() {
    return StatusTimer.PERIOD_MS + SILENT_ROUNDS * times.roundMs();
  }

  /** How long a node has not been heard while others were. */
  long silentMs(Heard heard) {
    return nowMs - Math.max(heard.atMs(), resumedMs);
  }

  /** Whether Kafka has just come back, so that readers have had no time to show that they are. */
  boolean hasJustResumed() {
    return nowMs - resumedMs < 2 * times.roundMs();
  }

  /** Calm nodes stop reporting in every round once the window that was closing is published. */
  void settledBefore(long windowMs) {
    settledBeforeMs = windowMs;
  }

  /** The claims of the nodes that are alive and still list a partition. */
  List<Claim> owners(int partition) {
    List<Claim> owners = new ArrayList<>(1);
    for (Claim claim : claimsOf(partition)) {
      if (nodes.get(claim.node()).status().checkpoints().containsKey(partition)
          && isAlive(claim.node())) {
        owners.add(claim);
      }
    }
    return owners;
  }

  /** The partitions that have any {@link #owners}. */
  BitSet owned() {
    BitSet owned = new BitSet();
    for (Heard heard : nodes.values()) {
      if (isAlive(heard.status().node())) {
        heard.status().checkpoints().keySet().forEach(owned::set);
      }
    }
    return owned;
  }

  /** The claim that has got furthest in a partition, whether or not its node still reads that. */
  Optional<Claim> furthest(int partition) {
    return claimsOf(partition).stream()
        .reduce((one, other) -> one.at().orFurther(other.at()).equals(one.at()) ? one : other);
  }

  /** The same among those that name an offset. */
  Optional<Claim> furthestLocated(int partition) {
    return claimsOf(partition).stream()
        .filter(claim -> claim.at().offset() != Checkpoint.UNLOCATED)
        .max(Comparator.comparingLong(claim -> claim.at().offset()));
  }

  private Collection<Claim> claimsOf(int partition) {
    return claims.getOrDefault(partition, Map.of()).values();
  }

  /** How many partitions the readers have listed. */
  int partitions() {
    return claims.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .mapToInt(entry -> entry.getKey() + 1)
        .max()
        .orElse(0);
  }

  /** A partition's last reader's zone, which is nearly always its leader's. */
  String zoneOf(int partition) {
    return furthest(partition).map(claim -> nodes.get(claim.node()).status().zone()).orElse("");
  }

  /** About how fast a partition grows, as its last reader's partitions do on average. */
  double arrivingPerMs(int partition) {
    return furthest(partition)
        .map(claim -> nodes.get(claim.node()).status())
        .map(s -> s.work().workload().arrivingPerMs() / Math.max(1, s.checkpoints().size()))
        .orElse(0.0);
  }
}
