package dev.weir.engine.read;

import dev.weir.core.read.Cursor;
import dev.weir.core.read.Reader;
import dev.weir.engine.LogClock;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Fetcher;
import dev.weir.engine.log.Offsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.kafka.common.Node;

/**
 * Closes windows in partitions where no later record has come to close them. Silence proves
 * nothing, so the proof has four steps, in this order:
 *
 * <ol>
 *   <li>The clock of every in-sync replica has passed the window's end. None of them, leader now or
 *       elected next, will stamp another record inside it.
 *   <li>The leader says where its log ends, unreplicated records included, and the other replicas
 *       agree on the leader epoch. A deposed leader that has not heard would fail here.
 *   <li>The leader confirms that this is still the log which the cursor has been reading: not a new
 *       topic of the same name, nor one that was cut back and has grown again.
 *   <li>The cursor has read exactly that far.
 * </ol>
 */
final class IdleProofs {

  private static final long RETRY_MS = 40;
  private static final long GIVE_UP_MS = 400;

  /** One attempt for one cursor. */
  private static final class Proof {
    final Cursor cursor;
    final Brokers.Leader leader;
    final long clockMs;
    final Fetcher.Want place;
    int awaited;
    long logEnd = Offsets.FOLLOWER;
    boolean refuted;

    Proof(Cursor cursor, Brokers.Leader leader, long clockMs) {
      this.cursor = cursor;
      this.leader = leader;
      this.clockMs = clockMs;
      place =
          new Fetcher.Want(
              cursor.partition(), leader.epoch(), cursor.position(), cursor.lastEpoch());
      awaited = leader.inSync().size() + 1;
    }
  }

  private final Reader reader;
  private final Brokers brokers;
  private final Offsets offsets;
  private final Fetcher fetcher;
  private final LogClock clock;
  private final WindowEdges edges;
  private final Map<Cursor, Long> nextAttemptMs = new WeakHashMap<>();

  IdleProofs(Reader reader, Brokers brokers, Fetcher fetcher, LogClock clock, WindowEdges edges) {
    this.edges = edges;
    this.reader = reader;
    this.brokers = brokers;
    this.fetcher = fetcher;
    this.clock = clock;
    offsets = new Offsets(brokers);
  }

  /** Starts a proof for each cursor that has read all that it can of a window that has ended. */
  void attempt(List<Cursor> cursors, long nowMs) {
    Map<Node, List<Proof>> byReplica = new HashMap<>();
    for (Cursor cursor : cursors) {
      boolean stuck = cursor.isLocated() && cursor.backlog() == 0 && cursor.windowEndMs() <= nowMs;
      if (stuck && nowMs >= nextAttemptMs.getOrDefault(cursor, 0L)) {
        if (nowMs - cursor.windowEndMs() > GIVE_UP_MS) {
          brokers.refresh(); // A replica that we are waiting for may have left the in-sync set.
        }
        brokers.leaderOf(cursor.partition()).ifPresent(l -> begin(cursor, l, byReplica, nowMs));
      }
    }
    byReplica.forEach(this::ask);
  }

  private void begin(
      Cursor cursor, Brokers.Leader leader, Map<Node, List<Proof>> byReplica, long nowMs) {
    long clockMs = leader.inSync().stream().mapToLong(n -> clock.passedMs(n.id())).min().orElse(0);
    if (clockMs >= cursor.windowEndMs() && leader.topicId().equals(cursor.topicId())) {
      nextAttemptMs.put(cursor, nowMs + GIVE_UP_MS);
      Proof proof = new Proof(cursor, leader, clockMs);
      leader.inSync().forEach(n -> byReplica.computeIfAbsent(n, r -> new ArrayList<>()).add(proof));
    }
  }

  private void ask(Node replica, List<Proof> proofs) {
    offsets.logEnds(
        replica,
        proofs.stream()
            .map(proof -> new Offsets.Question(proof.cursor.partition(), proof.leader.epoch(), 0))
            .toList(),
        ends -> proofs.forEach(proof -> hear(proof, replica, ends.get(proof.cursor.partition()))));
    List<Proof> led = proofs.stream().filter(p -> p.leader.node().id() == replica.id()).toList();
    if (!led.isEmpty()) {
      fetcher.probe(
          replica,
          led.stream().map(proof -> proof.place).toList(),
          answers -> led.forEach(proof -> hear(proof, answers.get(proof.cursor.partition()))));
    }
  }

  private void hear(Proof proof, Fetcher.Fetched probed) {
    proof.refuted |= probed == null || probed.outcome() != Fetcher.Outcome.READ;
    conclude(proof);
  }

  private void hear(Proof proof, Node replica, Long logEnd) {
    boolean fromLeader = replica.id() == proof.leader.node().id();
    if (logEnd == null || fromLeader == (logEnd == Offsets.FOLLOWER)) {
      proof.refuted = true;
      brokers.refresh();
    } else if (fromLeader) {
      proof.logEnd = logEnd;
    }
    conclude(proof);
  }

  private void conclude(Proof proof) {
    if (--proof.awaited == 0) {
      nextAttemptMs.put(proof.cursor, clock.nowMs() + RETRY_MS);
      boolean sameTopic = proof.leader.topicId().equals(proof.cursor.topicId());
      if (!proof.refuted && sameTopic && reader.owns(proof.cursor)) {
        proof.cursor.provenEnd(proof.logEnd, proof.clockMs);
        edges.provenEnd(proof.cursor, proof.logEnd, proof.clockMs);
      }
    }
  }
}
