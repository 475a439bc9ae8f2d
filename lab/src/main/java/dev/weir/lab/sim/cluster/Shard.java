package dev.weir.lab.sim.cluster;

import dev.weir.core.control.Plan;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Pulse;
import dev.weir.core.sample.Partial;
import dev.weir.lab.sim.model.Jobs;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** What Kafka holds for one shard: its partials, ledger and plans, and who may publish it. */
final class Shard {

  private final Broker leader;
  private final Map<Long, Partial> partials = new HashMap<>();
  private final NavigableMap<Long, Plan> plansByArrival = new TreeMap<>();
  private final NavigableMap<Long, Pulse> pulses = new TreeMap<>();
  private long end;
  private Ledger ledger = Ledger.startingAt(Jobs.START_MS);
  private int epoch;
  private String claimant = "";

  Shard(Broker leader) {
    this.leader = leader;
  }

  Broker leader() {
    return leader;
  }

  void append(byte[] partial) {
    Partial.parse(partial).ifPresent(parsed -> partials.put(end, parsed));
    end++;
  }

  void append(Pulse pulse) {
    pulses.put(end++, pulse);
  }

  Optional<Pulse> pulseAt(long offset) {
    return Optional.ofNullable(pulses.get(offset));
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
    return ++epoch;
  }

  int epoch() {
    return epoch;
  }

  String claimant() {
    return claimant;
  }

  Ledger ledger() {
    return ledger;
  }

  void commit(Ledger next) {
    ledger = next;
    partials.keySet().removeIf(offset -> offset < next.resumeOffset());
    pulses.headMap(next.resumeOffset()).clear();
  }

  void announce(Plan plan, long arrivalMs) {
    plansByArrival.put(arrivalMs, plan);
  }

  Optional<Plan> planAt(long nowMs) {
    return Optional.ofNullable(plansByArrival.floorEntry(nowMs)).map(Map.Entry::getValue);
  }
}
