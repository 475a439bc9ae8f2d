package dev.weir.lab.firehose;

import dev.weir.tools.traffic.Scenario;
import java.util.Collection;
import java.util.Locale;

/** What keys events have, and how they are sent to partitions. */
public enum KeyPartitioning {
  /** Keyed by group, and sent to any partition. */
  SPREAD(Scenario.SPREAD_KEYS),
  /** Keyed by group, and hashed to a partition as Kafka's producer does it. */
  HASHED(Scenario.REFERENCE),
  /** No keys. */
  NONE(Scenario.NO_KEYS);

  private final Scenario scenario;

  KeyPartitioning(Scenario scenario) {
    this.scenario = scenario;
  }

  /** The keys that some scenarios ask for. */
  public static KeyPartitioning of(Collection<Scenario> scenarios) {
    if (scenarios.contains(NONE.scenario)) {
      return NONE;
    }
    return scenarios.contains(SPREAD.scenario) ? SPREAD : HASHED;
  }

  public Scenario scenario() {
    return scenario;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
