package dev.weir.lab.sim.model;

import dev.weir.core.job.Job;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.verify.truth.ParsedEvent;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * What one window really holds. Events that differ only in cost are added up first, and then the
 * verifier works out the answers, by logic that it does not share with the engine.
 */
public final class ExactWindowAnswers {

  private static final class Alike {
    long events;
    long cost;
  }

  private final Map<Long, Alike> kinds = new HashMap<>();
  private long abortedOffsets;

  public void add(PackedBatch batch) {
    abortedOffsets += batch.nextOffset() - batch.baseOffset() - batch.events();
    for (int i = 0; i < batch.events(); i++) {
      long event = batch.event(i);
      Alike alike = kinds.computeIfAbsent(PackedEvent.withCost(event, 0), kind -> new Alike());
      alike.events++;
      alike.cost += PackedEvent.cost(event);
    }
  }

  /** No query of the job may filter or group by cost. */
  public WindowTruth answers(Job job) {
    WindowTruth truth = new WindowTruth();
    truth.addOtherOffsets(abortedOffsets);
    kinds.forEach(
        (kind, alike) -> {
          truth.add(job, parsed(kind, alike.cost), 1);
          truth.add(job, parsed(kind, 0), alike.events - 1);
        });
    return truth;
  }

  private static ParsedEvent parsed(long kind, long cost) {
    boolean valid = !PackedEvent.is(kind, PackedEvent.INVALID);
    if (!valid && PackedEvent.is(kind, PackedEvent.UNKEYED)) {
      return ParsedEvent.NOTHING;
    }
    return new ParsedEvent(
        Arrays.asList(
            GeneratedAdEvent.campaignId(PackedEvent.campaign(kind)),
            GeneratedAdEvent.REGIONS.get(PackedEvent.region(kind)),
            SimulatedJobs.TYPES.get(PackedEvent.type(kind)),
            valid ? cost : null,
            valid ? GeneratedAdEvent.DEVICES.get(PackedEvent.device(kind)) : null),
        valid);
  }
}
