package dev.weir.lab.sim.cluster;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What Kafka holds for one shard: its partials, ledger and plans, and who may publish it. */
final class SimulatedShardTopics {

  private final SimulatedBroker leader;
  private final Map<Long, Partial> partials = new HashMap<>();
  private final NavigableMap<Long, SamplePlan> plansByArrival = new TreeMap<>();
  private final NavigableMap<Long, Heartbeat> heartbeats = new TreeMap<>();
  private final NavigableMap<Long, Integer> sizes = new TreeMap<>();
  private long end;
  private final List<Consumer<ShardLog.Listener>> ledger = new ArrayList<>();
  private int epoch;
  private String claimant = "";

  SimulatedShardTopics(SimulatedBroker leader) {
    this.leader = leader;
  }

  SimulatedBroker leader() {
    return leader;
  }

  void append(byte[] partial) {
    Partial.parse(partial).ifPresent(parsed -> partials.put(end, parsed));
    sizes.put(end++, partial.length);
  }

  /** Heartbeats, and records that no merger needs, count for nothing. */
  int bytesAt(long offset) {
    return sizes.getOrDefault(offset, 0);
  }

  void append(Heartbeat heartbeat) {
    heartbeats.put(end++, heartbeat);
  }

  Optional<Heartbeat> heartbeatAt(long offset) {
    return Optional.ofNullable(heartbeats.get(offset));
  }

  /** Empty if it is corrupt, or so old that no merger needs it. */
  Optional<Partial> partialAt(long offset) {
    return Optional.ofNullable(partials.get(offset));
  }

  long end() {
    return end;
  }

  /** Fences every earlier publisher, and gives the new one's epoch. */
  int claim(String node) {
    claimant = node;
    long offset = ledger.size();
    ledger.add(listener -> listener.claimed(node, offset));
    return ++epoch;
  }

  int epoch() {
    return epoch;
  }

  String claimant() {
    return claimant;
  }

  long ledgerEnd() {
    return ledger.size();
  }

  void deliverLedgerRecord(long offset, ShardLog.Listener listener) {
    ledger.get((int) offset).accept(listener);
  }

  void commit(PublicationLedger next) {
    ledger.add(listener -> listener.published(next));
    partials.keySet().removeIf(offset -> offset < next.resumeOffset());
    sizes.headMap(next.resumeOffset()).clear();
    heartbeats.headMap(next.resumeOffset()).clear();
  }

  void announce(SamplePlan plan, long arrivalMs) {
    plansByArrival.put(arrivalMs, plan);
  }

  Optional<SamplePlan> planAt(long nowMs) {
    return Optional.ofNullable(plansByArrival.floorEntry(nowMs)).map(Map.Entry::getValue);
  }
}
