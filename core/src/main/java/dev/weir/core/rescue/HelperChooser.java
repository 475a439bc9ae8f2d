package dev.weir.core.rescue;

import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.LentRange;
import dev.weir.core.read.ReaderLoad;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Chooses who reads for another: a node among the cluster's, or a thread among a node's. It is the
 * only place where a helper is chosen. An instance serves one plan, and counts what it has given.
 *
 * @param <K> names a helper
 */
public final class HelperChooser<K> {

  /**
   * One that may be asked.
   *
   * @param partitions how many of its own it reads
   * @param rescues how many of others' it has been given
   * @param zone empty if it names none
   */
  public record Helper(double cpus, int partitions, int rescues, ReaderLoad workload, String zone) {
    Helper plus(int moreRescues, double offsets) {
      return new Helper(
          cpus, partitions, rescues + moreRescues, workload.plusBacklog(offsets), zone);
    }
  }

  /**
   * Near a close, one of a helper's own partitions costs it about this share of what a rescued one
   * does.
   */
  private static final double OWN_PARTITION_WEIGHT = 0.25;

  /** A helper in another zone is asked once those nearby would have this much more to rescue. */
  private static final double FAR_RESCUE_WEIGHT = 1.5;

  /** A helper in the partition's zone is preferred while it needs no more of its free time. */
  private static final double EASY_STRAIN = 0.6;

  private final RescueSchedule times;
  private final long nowMs;
  private final Map<K, Helper> helpers = new LinkedHashMap<>();
  private final double usualSpeed;
  private K last;
  private String lastZone;
  private double givenToLast;

  /** Of helpers that are equally free, it chooses the first. */
  public HelperChooser(Map<K, Helper> all, RescueSchedule times, long nowMs) {
    this.times = times;
    this.nowMs = nowMs;
    helpers.putAll(all);
    helpers.values().removeIf(helper -> helper.cpus() <= 0);
    usualSpeed = ReaderLoad.usualSpeed(all.values().stream().map(Helper::workload).toList());
  }

  /** For a silent reader's partition, whose size is not known: the one with fewest for its CPU. */
  public Optional<K> forRescue(String zone) {
    Optional<K> chosen =
        least(
            h ->
                (h.zone().equals(zone) ? 1 : FAR_RESCUE_WEIGHT)
                    * (h.rescues() + 1 + OWN_PARTITION_WEIGHT * h.partitions())
                    / h.cpus());
    chosen.ifPresent(name -> give(name, 1, 0));
    return chosen;
  }

  /**
   * For a lent range: the one that it leaves with most time to spare. Each helper must send a
   * partial, so short ranges go to the same one until they make a round's work, or a quarter of
   * that after the close.
   */
  public Optional<K> forRange(LentRange range, String zone) {
    boolean hasEnded = nowMs >= times.schedule().endMs(range.windowMs());
    double workMs = (double) times.schedule().roundMs() / (hasEnded ? 4 : 1);
    if (last == null
        || !zone.equals(lastZone)
        || givenToLast + (double) range.offsets()
            > workloadOf(helpers.get(last)).eventsPerMs() * workMs) {
      last = freestFor(range, zone).orElse(null);
      lastZone = zone;
      givenToLast = 0;
    }
    if (last != null) {
      givenToLast += (double) range.offsets();
      give(last, 0, (double) range.offsets());
    }
    return Optional.ofNullable(last);
  }

  private Optional<K> freestFor(LentRange range, String zone) {
    ToDoubleFunction<Helper> strain = helper -> strain(workloadOf(helper), range);
    ToDoubleFunction<Helper> ifNear =
        helper -> helper.zone().equals(zone) ? strain.applyAsDouble(helper) : Double.MAX_VALUE;
    return least(ifNear)
        .filter(name -> ifNear.applyAsDouble(helpers.get(name)) <= EASY_STRAIN)
        .or(() -> least(strain));
  }

  /** The share of its free time, until the range is due, that its backlog would then take. */
  private double strain(ReaderLoad workload, LentRange range) {
    long toCloseMs = Math.max(0, times.schedule().endMs(range.windowMs()) - nowMs);
    long toDueMs = Math.max(times.roundMs(), times.dueMs(range.windowMs()) - nowMs);
    double free =
        workload.eventsPerMs() * (double) toDueMs - workload.arrivingPerMs() * (double) toCloseMs;
    double share = (workload.backlog() + (double) range.offsets()) / Math.max(1, free);
    // Idle CPU is of no use without input, so one that is starved in every thread comes last.
    return workload.starved() >= Math.ceil(workload.cpus()) ? Double.MAX_VALUE : share;
  }

  private ReaderLoad workloadOf(Helper helper) {
    return helper.workload().judgedBy(usualSpeed);
  }

  private Optional<K> least(ToDoubleFunction<Helper> cost) {
    return helpers.entrySet().stream()
        .min(Map.Entry.comparingByValue(Comparator.comparingDouble(cost)))
        .map(Map.Entry::getKey);
  }

  private void give(K name, int rescues, double offsets) {
    helpers.put(name, helpers.get(name).plus(rescues, offsets));
  }
}
