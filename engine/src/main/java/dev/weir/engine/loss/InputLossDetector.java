package dev.weir.engine.loss;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import dev.weir.core.loss.BrokerMarks;
import dev.weir.core.loss.BrokerMarks.Mark;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputEnds;
import dev.weir.core.loss.InputEnds.End;
import dev.weir.core.loss.InputLoss;
import dev.weir.core.loss.LeaderChange;
import dev.weir.core.loss.LeaderChange.Seam;
import dev.weir.core.loss.LeaderChange.Witness;
import dev.weir.engine.Durability;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.BrokerClient.Leader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;

/**
 * Compares the input with the ends that it was seen to have. A log loses its tail only at a change
 * of leader, and the new leader knows where the old one's records now end. If that is before an end
 * that was seen, a loss is proved. Otherwise the {@link LeaderChange} is clean, or leaves a doubt.
 * One thread owns an instance.
 */
final class InputLossDetector implements AutoCloseable {

  /** A longer gap between steps is taken for a pause of the process. */
  private static final Duration ASLEEP = Duration.ofSeconds(8);

  private static final Duration REFRESH = Duration.ofSeconds(1);

  /** Twice as long as Linux, by default, leaves a write in memory. */
  private static final long UNFLUSHED_MS = 70_000;

  /**
   * What one look found.
   *
   * @param ends those that leaders gave
   * @param unexplained the changes of leader that are not clean, by partition
   * @param isComplete whether every partition that had an end was compared
   */
  record Finding(
      InputEnds before,
      InputEnds ends,
      Map<Integer, LeaderChange> unexplained,
      Optional<InputLoss> loss,
      boolean isComplete) {

    boolean isClean() {
      return loss.isEmpty() && unexplained.isEmpty();
    }

    boolean hasCompared(int partition) {
      return isComplete || ends.byPartition().containsKey(partition);
    }

    /** The ends that can be saved without hiding a doubt. */
    InputEnds cleanEnds() {
      Map<Integer, End> clean = new HashMap<>(loss.isEmpty() ? ends.byPartition() : Map.of());
      clean.keySet().removeAll(unexplained.keySet());
      return new InputEnds(ends.topicId(), clean);
    }
  }

  /** When a leader was first found, and the end that it gave. */
  private record Found(End end, long timeNs) {}

  private final BrokerClient brokers;
  private final InputLeaders input;
  private final BrokerUptimes uptimes;

  /** The same on the connections that it uses anyway, which do not outlast a silence. */
  private final BrokerUptimes answering;

  private final BrokerMarker marker;
  private final LoneBrokerBoots boots;
  private final LongSupplier clock;
  private final Supplier<Durability> durability;
  private final Duration patience;

  /** By partition, who was last seen in sync with the leader whose end is known. */
  private final Map<Integer, List<Node>> wereInSync = new HashMap<>();

  /** By partition, the epoch of the known end after which Kafka was last seen to have no leader. */
  private final Map<Integer, Integer> leaderlessAfter = new HashMap<>();

  /** By partition, the leader that has followed that one. */
  private final Map<Integer, Found> successors = new HashMap<>();

  private Map<Integer, Leader> leaders = Map.of();
  private long steppedNs = System.nanoTime();
  private long awakeSinceNs = steppedNs;
  private long refreshedNs = steppedNs;

  // A process that is cut off from the brokers runs on, but cannot see who falls out of sync.
  private int metadataVersion;
  private long heardNs = steppedNs;
  private long hearingSinceNs = steppedNs;

  /** It spends at most {@code patience} on a question, and as much on narrowing doubts. */
  InputLossDetector(
      KafkaSettings kafka,
      Admin admin,
      String topic,
      Supplier<Durability> durability,
      LongSupplier clock,
      Duration patience) {
    this.clock = clock;
    this.durability = durability;
    this.patience = patience;
    brokers = new BrokerClient(kafka, topic);
    input = new InputLeaders(brokers, patience);
    uptimes = new BrokerUptimes(brokers, 1);
    answering = new BrokerUptimes(brokers, 0);
    marker = new BrokerMarker(brokers, clock);
    boots = new LoneBrokerBoots(admin, brokers);
  }

  /** Grows with each new connection to a broker, and so after any restart of one. */
  int connections() {
    return brokers.connectionsMade();
  }

  /** Keeps the replicas in sight, so that a later look can vouch for a change of leader. */
  void witness(InputEnds known) {
    leaders = input.find();
    leaders.forEach(
        (partition, leader) -> {
          End end = known.byPartition().get(partition);
          if (end == null || leader.epoch() <= end.leaderEpoch()) {
            wereInSync.put(partition, leader.inSync());
            leaderlessAfter.remove(partition); // The metadata only lacked this leader's address.
          }
        });
    known
        .byPartition()
        .forEach(
            (partition, end) -> {
              if (!leaders.containsKey(partition) && input.isOffline(partition)) {
                leaderlessAfter.put(partition, end.leaderEpoch());
              }
            });
    Set<Node> replicas = inSync(leaders.keySet());
    uptimes.keep(replicas);
    answering.keep(replicas);
    noteAwake();
    if (System.nanoTime() - refreshedNs > REFRESH.toNanos()) {
      refreshedNs = System.nanoTime();
      brokers.refresh(); // Nothing else would show a new partition, or who is in sync.
    }
  }

  /** See {@link BrokerMarker#renew}. */
  Optional<BrokerMarks> renew(BrokerMarks saved) {
    return marker.renew(saved, leaders.values());
  }

  private void noteAwake() {
    long nowNs = System.nanoTime();
    awakeSinceNs = nowNs - steppedNs > ASLEEP.toNanos() ? nowNs : awakeSinceNs;
    steppedNs = nowNs;
    hearingSinceNs = nowNs - heardNs > ASLEEP.toNanos() ? nowNs : hearingSinceNs;
    if (metadataVersion != brokers.metadataVersion()) {
      metadataVersion = brokers.metadataVersion();
      heardNs = nowNs;
    }
  }

  /** Partitions whose leaders do not answer soon are left for the next look. */
  Finding look(InputEndsTopic saved) {
    InputEnds known = saved.ends();
    witness(known);
    probeReplicasOfSilent(known);
    String topicId =
        leaders.values().stream().map(Leader::topicId).findAny().orElse(known.topicId());
    Map<Integer, End> before = topicId.equals(known.topicId()) ? known.byPartition() : Map.of();
    Map<Integer, End> now = ends(saved);
    Map<Integer, End> succeeded = noteSuccessors(before, now);
    Map<Integer, Long> surviving = input.survivingEnds(succeeded);
    now.keySet().removeIf(p -> succeeded.containsKey(p) && !surviving.containsKey(p));
    succeeded.keySet().retainAll(surviving.keySet());
    Map<Integer, LeaderChange> unexplained = unexplained(succeeded, saved.marks());
    surviving.entrySet().removeIf(end -> end.getValue() >= before.get(end.getKey()).offset());
    return new Finding(
        known,
        new InputEnds(topicId, now),
        unexplained,
        surviving.isEmpty()
            ? Optional.empty()
            : Optional.of(date(surviving, before, saved.losses())),
        now.keySet().containsAll(before.keySet()));
  }

  private void probeReplicasOfSilent(InputEnds known) {
    long silentSinceMs = clock.getAsLong() - REFRESH.toMillis();
    known
        .byPartition()
        .forEach(
            (partition, end) -> {
              if (end.watchedMs() < silentSinceMs) {
                answering.probe(wereInSync.getOrDefault(partition, List.of()));
              }
            });
  }

  private Map<Integer, End> ends(InputEndsTopic saved) {
    long askedMs = clock.getAsLong();
    Map<Integer, Long> offsets = input.ends();
    long seenMs = clock.getAsLong();
    OptionalLong boot =
        offsets.isEmpty()
            ? OptionalLong.empty()
            : boots.of(inSync(leaders.keySet()), saved.ends(), saved.marks());
    Map<Integer, End> ends = new HashMap<>();
    if (boot.isPresent()) {
      offsets.forEach(
          (p, offset) ->
              ends.put(
                  p,
                  new End(leaders.get(p).epoch(), offset, seenMs, askedMs, boot.getAsLong())
                      .ledBy(leaders.get(p).node().id())));
    }
    return ends;
  }

  /** Gives the known ends of the partitions that have a new leader. */
  private Map<Integer, End> noteSuccessors(Map<Integer, End> before, Map<Integer, End> now) {
    Map<Integer, End> succeeded = new HashMap<>();
    long nowNs = System.nanoTime();
    now.forEach(
        (p, end) -> {
          if (before.containsKey(p) && before.get(p).isSucceededBy(end)) {
            succeeded.put(p, before.get(p));
            successors.merge(
                p, new Found(end, nowNs), (old, last) -> old.end().isSucceededBy(end) ? last : old);
          } else {
            successors.remove(p);
          }
        });
    return succeeded;
  }

  private Map<Integer, LeaderChange> unexplained(Map<Integer, End> succeeded, BrokerMarks saved) {
    OptionalLong foundNs =
        succeeded.keySet().stream().mapToLong(p -> successors.get(p).timeNs()).max();
    foundNs.ifPresent(timeNs -> uptimes.confirm(inSync(succeeded.keySet()), timeNs));
    noteAwake();
    // A process that was watching knows better than the marks who was in sync.
    BrokerMarks marks =
        succeeded.values().stream().allMatch(this::sawWhoWasInSync) ? BrokerMarks.NONE : saved;
    Predicate<Mark> isFound = marker.find(marks, foundNs.orElse(0));
    Map<Integer, LeaderChange> changes = new HashMap<>();
    succeeded.forEach(
        (partition, old) -> changes.put(partition, changeOf(partition, old, marks, isFound)));
    changes.values().removeIf(LeaderChange::isClean);
    // A node of an older build is running, and judges the change itself.
    changes.keySet().removeIf(partition -> succeeded.get(partition).watchedMs() == 0);
    return changes;
  }

  private LeaderChange changeOf(
      int partition, End old, BrokerMarks marks, Predicate<Mark> isFound) {
    Leader leader = leaders.get(partition);
    Found found = successors.get(partition);
    List<Node> inSync = wereInSync.getOrDefault(partition, List.of());
    long watchedNs = watchedNs(old);
    Durability settings = durability.get();
    List<Node> stayedUp =
        inSync.stream()
            .filter(replica -> uptimes.ranThrough(replica, watchedNs, found.timeNs()))
            .toList();
    // Unseen, those that stayed up may all have fallen behind, and one been elected by force.
    boolean oneHadEveryEvent =
        sawWhoWasInSync(old) || inSync.size() - stayedUp.size() < settings.fewestCopies();
    var witness =
        new Witness(
            couldVouch(partition, old),
            inSync.stream().anyMatch(replica -> replica.id() == leader.node().id()),
            (oneHadEveryEvent && leader.inSync().stream().anyMatch(stayedUp::contains))
                || marks
                    .withAsFewAs(settings.fewestCopies())
                    .showThatAReplicaStayedUp(
                        old.watchedMs(), leader.inSync().stream().map(Node::id).toList(), isFound));
    // Within one epoch, new events can hide the loss even of those that were seen.
    boolean mayHideLoss = old.leaderEpoch() == leader.epoch() && !settings.isFlushed();
    return new LeaderChange(
        old.watchedMs() - (mayHideLoss ? UNFLUSHED_MS : 0),
        found.end().seenMs(),
        settings.allowsUnclean(),
        settings.isFlushed(),
        mayHaveBeenForced(partition, old, found.end())
            ? new Witness(witness.wasAwake(), false, false)
            : witness);
  }

  /**
   * Such an election loses events though no broker restarts, if all that had them were offline. The
   * questions that cost least come first.
   */
  private boolean mayHaveBeenForced(int partition, End old, End now) {
    return !sawWhoWasInSync(old)
        && old.leavesRoomForAForcedElection(now, epoch -> false)
        && input.mayElectWithout(partition, durability.get().fewestCopies())
        && old.leavesRoomForAForcedElection(now, epoch -> input.hasRecordsOf(partition, epoch));
  }

  /**
   * The doubt, so far without an end, that is sure to come if a partition which has not answered
   * gets a new leader. Readers may find that leader first, so results must not wait for a look.
   */
  Optional<InputDoubt> comingDoubt(Finding finding) {
    return doubtAtBest(finding, false);
  }

  /**
   * The same if the replicas that have fallen silent, or that Kafka has given up, are dead. They
   * may only be frozen, but a machine that loses power ends no connection.
   */
  Optional<InputDoubt> likelyDoubt(Finding finding) {
    return doubtAtBest(finding, true);
  }

  private Optional<InputDoubt> doubtAtBest(Finding finding, boolean isSilenceDeath) {
    return finding.before().byPartition().entrySet().stream()
        .filter(end -> !finding.hasCompared(end.getKey()) && end.getValue().watchedMs() > 0)
        .map(end -> bestChangeOf(end.getKey(), end.getValue(), isSilenceDeath))
        .filter(change -> !change.isClean())
        .map(change -> new InputDoubt(change.watchedMs(), Long.MAX_VALUE))
        .reduce(InputDoubt::through);
  }

  private LeaderChange bestChangeOf(int partition, End old, boolean isSilenceDeath) {
    List<Node> inSync = wereInSync.getOrDefault(partition, List.of());
    long watchedNs = watchedNs(old);
    boolean wasOffline = Objects.equals(leaderlessAfter.get(partition), old.leaderEpoch());
    Predicate<Node> mayBeUp =
        replica ->
            uptimes.mayHaveRunSince(replica, watchedNs)
                && (!isSilenceDeath
                    || (!wasOffline && answering.mayHaveRunSince(replica, watchedNs)));
    Durability settings = durability.get();
    var witness =
        new Witness(
            couldVouch(partition, old),
            !inSync.isEmpty() && !settings.allowsUnclean(),
            inSync.stream().anyMatch(mayBeUp));
    return new LeaderChange(
        old.watchedMs(),
        clock.getAsLong(),
        settings.allowsUnclean(),
        settings.isFlushed(),
        witness);
  }

  private boolean wasAwake(End since) {
    return awakeSinceNs - watchedNs(since) <= 0;
  }

  private boolean sawWhoWasInSync(End since) {
    return wasAwake(since) && hearingSinceNs - watchedNs(since) <= 0;
  }

  /** Silence is as bad as sleep where Kafka itself may elect a replica that fell behind in it. */
  private boolean couldVouch(int partition, End since) {
    boolean mayElectAnother =
        durability.get().allowsUnclean()
            && wereInSync.getOrDefault(partition, List.of()).size() > 1;
    return mayElectAnother ? sawWhoWasInSync(since) : wasAwake(since);
  }

  private long watchedNs(End end) {
    return System.nanoTime() - MILLISECONDS.toNanos(clock.getAsLong() - end.watchedMs());
  }

  private Set<Node> inSync(Set<Integer> partitions) {
    return partitions.stream().flatMap(p -> leaders.get(p).inSync().stream()).collect(toSet());
  }

  /** The doubts of the last look, as narrow as brokers' stamps make them in the time allowed. */
  List<InputDoubt> narrowDoubts(Finding finding) {
    long giveUpNs = System.nanoTime() + patience.toNanos();
    List<InputDoubt> doubts = new ArrayList<>();
    finding
        .unexplained()
        .forEach(
            (p, change) -> {
              int epoch = finding.before().byPartition().get(p).leaderEpoch();
              doubts.addAll(change.doubts(seamsSince(epoch, p, giveUpNs)));
            });
    return InputDoubt.joined(doubts);
  }

  private List<Seam> seamsSince(int oldEpoch, int partition, long giveUpNs) {
    Map<Long, Seam> seams = new HashMap<>();
    for (int epoch = oldEpoch; epoch < leaders.get(partition).epoch(); epoch++) {
      Optional<Long> end =
          System.nanoTime() - giveUpNs < 0 ? input.endOfEpoch(partition, epoch) : Optional.empty();
      if (end.isEmpty()) {
        return List.of(Seam.UNDATED);
      }
      seams.computeIfAbsent(
          end.get(),
          at -> new Seam(input.stampAt(partition, at - 1), input.stampAt(partition, at)));
    }
    return seams.isEmpty() ? List.of(Seam.UNDATED) : List.copyOf(seams.values());
  }

  /**
   * The loss lies between the records on either side of the cut. It was over by the first new
   * record in any of these partitions, and by the time at which any node noticed it.
   */
  private InputLoss date(
      Map<Integer, Long> cuts, Map<Integer, End> before, Collection<InputLoss> known) {
    long seenMs = cuts.keySet().stream().mapToLong(p -> before.get(p).seenMs()).min().orElseThrow();
    long lastSeenMs =
        cuts.keySet().stream().mapToLong(p -> before.get(p).seenMs()).max().orElseThrow();
    long fromMs = seenMs;
    List<Long> overByMs = new ArrayList<>(known.stream().map(InputLoss::toMs).toList());
    for (var cut : cuts.entrySet()) {
      fromMs = Math.min(fromMs, input.stampAt(cut.getKey(), cut.getValue() - 1).orElse(0L));
      input.stampAt(cut.getKey(), cut.getValue()).ifPresent(overByMs::add);
    }
    long toMs =
        overByMs.stream()
            .filter(timeMs -> timeMs > lastSeenMs)
            .reduce(Math.max(lastSeenMs, clock.getAsLong()), Math::min);
    return new InputLoss(fromMs, seenMs, toMs);
  }

  @Override
  public void close() {
    brokers.close();
  }
}
