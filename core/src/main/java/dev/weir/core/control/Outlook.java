package dev.weir.core.control;

import dev.weir.core.digest.Terms;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.Foresight;
import dev.weir.core.sample.Reservoir;
import java.util.HashMap;
import java.util.Map;

/** {@link Plans} as a tap holds them, knowing a job only by its terms. Immutable. */
public final class Outlook {

  private final Terms terms;
  private final Map<Integer, Plan> byShard;

  public Outlook(Terms terms) {
    this(terms, Map.of());
  }

  private Outlook(Terms terms, Map<Integer, Plan> byShard) {
    this.terms = terms;
    this.byShard = byShard;
  }

  public Outlook with(int shard, Plan plan) {
    Map<Integer, Plan> updated = new HashMap<>(byShard);
    updated.put(shard, plan);
    return new Outlook(terms, updated);
  }

  /** Tells a tap what readers have been told about a stratum. */
  public void brief(Foresight foresight, Stratum stratum) {
    Plan plan = byShard.values().stream().filter(p -> p.has(stratum)).findAny().orElse(null);
    Reservoir planned = new Reservoir();
    for (int channel = 0; channel <= terms.summed().size(); channel++) {
      float share = channel == 0 ? terms.countShare() : 1;
      if (plan == null || !plan.size(planned, stratum, channel, share)) {
        planned.resize(terms.unplannedCapacity() * share, Float.POSITIVE_INFINITY, 1);
      }
      foresight.follow(channel, planned);
    }
    foresight.expect(plan == null ? 0 : plan.mostEvents(stratum));
  }

  /** The most events that any plan found in a partition. */
  public long eventsIn(int partition) {
    return byShard.values().stream().mapToLong(plan -> plan.eventsIn(partition)).max().orElse(0);
  }
}
