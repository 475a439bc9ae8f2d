package dev.weir.engine.loss;

import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputEnds;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.loss.InputLoss;
import dev.weir.core.loss.LeaderChange;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.loss.InputLossDetector.Finding;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps watch over one source, and tells a node's mergers what is lost or in doubt. A power cut, an
 * unclean election or a restore takes the input's tail together with the partials and checkpoints
 * that could have shown it. So the input's ends are saved to disk several times a second, with the
 * time until which they were watched, and each change of leader is judged against them.
 */
public final class InputLossWatcher implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(InputLossWatcher.class);

  /** How long a change of leader is left for a node that saw more of it to vouch for. */
  static final Duration GRACE = Duration.ofSeconds(3);

  private static final Duration EVERY = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Idle ends are saved at each multiple of this, and so just after every window's end. */
  private static final long IDLE_SAVE_MS = 1000;

  /** If the saved ends are older, every node looks for itself. */
  private static final long STALE_MS = 2000;

  /** After this, a partition that has not answered no longer holds results up. */
  private static final Duration FIRST_LOOK_PATIENCE = Duration.ofSeconds(10);

  /** No step takes as long, unless the process was paused. */
  private static final Duration LONGEST_STEP = Duration.ofSeconds(5);

  private final NodeContext context;
  private final BooleanSupplier savesEnds;
  private final RestoreWatcher restores;
  private final InputEndsTopic topic;
  private final LostFindings lostFindings;
  private final TopicRecreation recreation;
  private final InputLossDetector detector;
  private final ResultHold hold = new ResultHold(FIRST_LOOK_PATIENCE, System::nanoTime);

  private boolean hasCaughtUp;
  private long savedMs;
  private int connections;
  private long connectedNs = System.nanoTime();

  // What it has found, but not recorded yet.
  private final Set<InputLoss> losses = new HashSet<>();
  private final Map<Integer, LeaderChange> suspected = new HashMap<>();
  private long suspectedNs;
  private Optional<InputDoubt> coming = Optional.empty();
  private Optional<InputDoubt> likely = Optional.empty();

  /** When the last look began that compared every partition. */
  private volatile OptionalLong comparedNs = OptionalLong.empty();

  /** Empty while the node has had no shard. */
  private volatile OptionalLong neededSinceNs = OptionalLong.empty();

  private volatile boolean hasLooked;
  private volatile long steppedNs = System.nanoTime();
  private volatile long wokeNs = steppedNs - LONGEST_STEP.toNanos();
  private volatile InputGaps gaps = InputGaps.ALL_IN_DOUBT;
  private volatile InputGaps recorded = InputGaps.NONE;

  /** Only a few nodes need save the ends. The others follow those, and stand by as witnesses. */
  public InputLossWatcher(
      NodeContext context, int source, RestoreWatcher restores, BooleanSupplier savesEnds) {
    this.context = context;
    this.restores = restores;
    this.savesEnds = savesEnds;

    lostFindings = new LostFindings(context.kafka(), context.admin(), source);
    topic =
        new InputEndsTopic(
            context.kafka(),
            context.topics().ofSource(source),
            () -> lostFindings.lastResultMs(context.topics()));
    topic.whenSaved(restores::noteWrite);
    recreation =
        new TopicRecreation(context.admin(), context.topics().ofSource(source).inputEnds());
    detector =
        new InputLossDetector(
            context.kafka(),
            context.admin(),
            context.compiled().job().topics().get(source),
            context.input(source)::durability,
            context.clock()::nowMs,
            PATIENCE);
  }

  /** Tells it that the node has a shard, whose results wait for its first look. */
  public void beginLooking() {
    if (neededSinceNs.isEmpty()) {
      neededSinceNs = OptionalLong.of(System.nanoTime());
    }
  }

  /** Whether mergers may publish: not before its first look, nor its first after a pause. */
  public boolean hasLooked() {
    long nowNs = System.nanoTime();
    return hasLooked
        ? !hasPaused()
            && (nowNs - wokeNs >= LONGEST_STEP.toNanos() || restores.hasCheckedSince(wokeNs))
        : nowNs - neededSinceNs.orElse(nowNs) > FIRST_LOOK_PATIENCE.toNanos();
  }

  /** Meanwhile Kafka may have been restored, or the job removed and another given its topics. */
  private void noteAnyPause() {
    if (hasLooked && hasPaused()) {
      connectedNs = System.nanoTime();
      wokeNs = connectedNs;
    }
  }

  private boolean hasPaused() {
    return System.nanoTime() - steppedNs >= LONGEST_STEP.toNanos();
  }

  /**
   * With the doubts that another node may yet dispel. All time is in doubt until it has read what
   * is recorded. For any thread.
   */
  public InputGaps gaps() {
    return gaps;
  }

  /** What mergers go by, since they do not wait for a look at each close. For any thread. */
  public ResultHold hold() {
    return hold;
  }

  /**
   * Whether it has compared every partition with its known end since a {@link System#nanoTime}, so
   * that its gaps allow for any change of leader before then. For any thread.
   */
  public boolean hasComparedSince(long timeNs) {
    return comparedNs.stream().anyMatch(beganNs -> beganNs - timeNs >= 0);
  }

  /** Only what the topic of ends holds. For any thread. */
  public InputGaps recorded() {
    return recorded;
  }

  @Override
  public void step() {
    long beganNs = System.nanoTime();
    noteAnyPause();
    try {
      if (!hasCaughtUp) {
        topic.catchUp();
        lostFindings
            .doubt(topic, context.history(), context.clock()::nowMs)
            .ifPresent(doubt -> recordFirst(doubt, InputDoubt.CAUSE));
        lostFindings
            .doubtOfMove(topic, context.history(), context.clock()::nowMs)
            .ifPresent(doubt -> recordFirst(doubt, InputDoubt.CAUSE_OF_MOVE));
        hasCaughtUp = true;
      }
      recreation.check(topic::saveAgain);
      boolean isUnsure = !hasLooked || !suspected.isEmpty() || likely.isPresent();
      if (isUnsure || savesEnds.getAsBoolean() || isStale()) {
        look();
      } else {
        detector.witness(topic.ends());
      }
      announce();
      long nowNs = System.nanoTime();
      steppedNs = nowNs - beganNs < LONGEST_STEP.toNanos() ? nowNs : beganNs;
      topic.follow(hasLooked || neededSinceNs.isEmpty() ? EVERY : EVERY.dividedBy(10));
    } catch (KafkaException e) {
      LOG.debug("The input's ends cannot be checked or saved", e);
      announce();
      noteAnyPause();
      steppedNs = System.nanoTime();
      WorkerThread.rest(EVERY.toMillis());
    }
  }

  private void recordFirst(InputDoubt doubt, String cause) {
    topic.replaceLostFindings(doubt);
    report(doubt, cause);
  }

  private boolean isStale() {
    return context.clock().nowMs() - topic.savedEnds().watchedMs().orElse(0) > STALE_MS;
  }

  private void look() {
    long beganNs = System.nanoTime();
    Finding finding = detector.look(topic);
    suspect(finding);
    if (finding.isComplete() && finding.loss().isEmpty()) {
      comparedNs = OptionalLong.of(beganNs);
    }
    hasLooked |= finding.isComplete() && finding.loss().isEmpty() && !awaitsFirstEnds(finding);
    if (finding.ends().byPartition().isEmpty() || !isSameKafka()) {
      return;
    }
    topic.note(finding.cleanEnds());
    if (finding.loss().isPresent() || (!finding.isClean() && isGraceOver())) {
      record();
    } else if (awaitsFirstEnds(finding)
        || (savesEnds.getAsBoolean() ? isDue() : hasNewLeader(finding.cleanEnds()))) {
      savedMs = topic.ends().watchedMs().orElse(0);
      topic.saveEndsSoon();
    }
    if (savesEnds.getAsBoolean() && finding.isComplete() && finding.isClean()) {
      detector.renew(topic.marks()).ifPresent(topic::saveSoon);
    }
  }

  /** Results with no ends on record would later be taken to mean that the record was lost. */
  private boolean awaitsFirstEnds(Finding finding) {
    return topic.isBlank()
        && topic.savedEnds().byPartition().isEmpty()
        && !finding.ends().byPartition().isEmpty();
  }

  private void suspect(Finding finding) {
    if (suspected.isEmpty()) {
      suspectedNs = System.nanoTime();
    } else if (finding.unexplained().isEmpty()) {
      topic.catchUp(); // Another node has vouched for the change, or has recorded the doubt.
    }
    forgetAnswered(finding);
    suspected.putAll(finding.unexplained());
    announce();
  }

  private void forgetAnswered(Finding finding) {
    suspected.keySet().removeIf(finding::hasCompared);
    coming = detector.comingDoubt(finding);
    likely = detector.likelyDoubt(finding);
  }

  private boolean isGraceOver() {
    return System.nanoTime() - suspectedNs > GRACE.toNanos();
  }

  /**
   * Nothing that was learnt on a new connection, or after a pause, counts until a restore has been
   * ruled out.
   */
  private boolean isSameKafka() {
    if (connections != detector.connections()) {
      connections = detector.connections();
      connectedNs = System.nanoTime();
    }
    return !(hasLooked && hasPaused()) && restores.hasCheckedSince(connectedNs);
  }

  private boolean isDue() {
    return topic.ends().reachBeyond(topic.savedEnds())
        || context.clock().nowMs() / IDLE_SAVE_MS != savedMs / IDLE_SAVE_MS;
  }

  private boolean hasNewLeader(InputEnds ends) {
    var saved = topic.savedEnds().byPartition();
    return ends.byPartition().entrySet().stream()
        .anyMatch(
            end ->
                saved.containsKey(end.getKey())
                    && saved.get(end.getKey()).isSucceededBy(end.getValue()));
  }

  private void record() {
    // This node may have been paused, while another recorded the same long ago.
    topic.catchUp();
    Finding finding = detector.look(topic);
    finding.loss().ifPresent(this::report);
    List<InputDoubt> doubts = detector.narrowDoubts(finding);
    topic.save(finding, doubts);
    forgetAnswered(finding);
    doubts.forEach(doubt -> report(doubt, InputDoubt.CAUSE));
  }

  private void report(InputDoubt doubt, String cause) {
    LOG.error(
        "The time {} is in doubt: {}. {}",
        doubt,
        cause,
        doubt.advice(context.kafka().bootstrap(), context.topics().namespace()));
  }

  private void report(InputLoss loss) {
    LOG.error(
        "The input has lost events that it had acknowledged, as after a power cut without flush.messages=1. Windows from {} to {} cannot be exact",
        Instant.ofEpochMilli(loss.seenMs()),
        Instant.ofEpochMilli(loss.toMs()));
    losses.add(loss);
    announce();
  }

  /** Lets other threads see what it knows. */
  private void announce() {
    losses.addAll(topic.losses());
    recorded = new InputGaps(topic.losses(), topic.doubts());
    List<InputDoubt> doubts = new ArrayList<>(recorded.doubts());
    doubts.addAll(LeaderChange.widestDoubts(suspected.values()));
    coming.ifPresent(doubts::add);
    if (!hasCaughtUp) {
      doubts.addAll(InputGaps.ALL_IN_DOUBT.doubts());
    }
    gaps = new InputGaps(Set.copyOf(losses), List.copyOf(doubts));
    hold.update(gaps, likely.filter(doubt -> !doubts.contains(doubt)));
  }

  @Override
  public void finish() {
    detector.close();
    topic.close();
  }
}
