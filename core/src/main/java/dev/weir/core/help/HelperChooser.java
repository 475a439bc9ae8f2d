package dev.weir.core.help;

import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Chooses who reads for another: a node among the cluster's, or a thread among a node's. It is the
 * only place where a helper is chosen. An instance serves one round, and counts what it has given.
 *
 * @param <K> names a helper
 */
public final class HelperChooser<K> {

  /**
   * One that may be asked.
   *
   * @param partitions how many of its own it reads
   * @param tasks how many it has been given
   * @param zone empty if it names none
   * @param hasJustLent whether one of its threads has lately had more than it could read
   */
  public record Helper(
      double cpus,
      int partitions,
      int tasks,
      ReaderLoad workload,
      String zone,
      boolean hasJustLent) {}

  /** A reader that has lost its core lends for a second or two before its speed shows that. */
  private static final double STRAIN_OF_A_LENDER = 0.5;

  /** However few its offsets, a task takes about this share of a helper's time near a close. */
  private static final double LEAST_STRAIN_OF_A_TASK = 0.005;

  /** One of a helper's own partitions counts as this much of a task. */
  private static final double OWN_PARTITION_WEIGHT = 0.25;

  /** A helper in the partition's zone is preferred while it needs no more of its free time. */
  private static final double EASY_SHARE = 0.6;

  /** After that, one in another zone counts as this much busier than it is. */
  private static final double FAR_WEIGHT = 1.1;

  /** While a window is open, a piece is this share of the time that is left, since each is sent. */
  private static final double PIECE_SHARE = 1 / 16.0;

  /** Limits the size of reports and orders. */
  private static final int MOST_PIECES = 32;

  /** A helper, with what it has been given in this round. */
  private static final class Candidate<K> {
    final K key;
    final String zone;
    final double speed;
    final double arrivingPerMs;
    final double strainOfATask;
    final boolean isLender;

    /** Idle CPU is of no use without input, so one that is starved in every thread comes last. */
    final boolean isStarved;

    double backlog;
    double tasks;

    Candidate(K key, Helper helper, double usualSpeed, double meanCpus) {
      this.key = key;
      ReaderLoad load = helper.workload().judgedBy(usualSpeed);
      zone = helper.zone();
      speed = load.eventsPerMs();
      arrivingPerMs = load.arrivingPerMs();
      strainOfATask = LEAST_STRAIN_OF_A_TASK * meanCpus / helper.cpus();
      isLender = helper.hasJustLent() && helper.cpus() <= 1;
      isStarved = load.starved() >= Math.ceil(helper.cpus());
      backlog = load.backlog();
      tasks = helper.tasks() + OWN_PARTITION_WEIGHT * helper.partitions();
    }

    /** The share of its time, until a task is due, that it would then need for all its work. */
    double strain(double offsets, double openMs, double toDueMs) {
      double work = backlog + offsets + arrivingPerMs * openMs;
      return isStarved
          ? Double.MAX_VALUE
          : (speed == 0 ? 0 : work / (speed * toDueMs))
              + strainOfATask * (1 + tasks)
              + (isLender ? STRAIN_OF_A_LENDER : 0);
    }

    boolean findsEasy(double offsets, double openMs, double toDueMs) {
      double free = speed * toDueMs - arrivingPerMs * openMs;
      return !isStarved && !isLender && (speed == 0 || backlog + offsets <= EASY_SHARE * free);
    }
  }

  private final HelpSchedule times;
  private final long nowMs;
  private final List<Candidate<K>> helpers = new ArrayList<>();
  private final double usualSpeed;
  private Candidate<K> last;
  private String lastZone;
  private double givenToLast;

  /** Of helpers that are equally free, it chooses the first. */
  public HelperChooser(Map<K, Helper> all, HelpSchedule times, long nowMs) {
    this.times = times;
    this.nowMs = nowMs;
    usualSpeed = ReaderLoad.usualSpeed(all.values().stream().map(Helper::workload).toList());
    double meanCpus =
        all.values().stream().mapToDouble(Helper::cpus).filter(c -> c > 0).average().orElse(0);
    all.forEach(
        (key, helper) -> {
          if (helper.cpus() > 0) {
            helpers.add(new Candidate<>(key, helper, usualSpeed, meanCpus));
          }
        });
  }

  boolean hasHelpers() {
    return !helpers.isEmpty();
  }

  /** How many offsets of a window they could read by a time, beside all that they have to. */
  double spareOffsets(long windowMs, long untilMs) {
    double openMs = openMs(windowMs);
    return helpers.stream()
        .mapToDouble(
            h -> h.speed * (double) (untilMs - nowMs) - h.arrivingPerMs * openMs - h.backlog)
        .sum();
  }

  /** Cuts a task into pieces that several helpers can share, if its ends are known. */
  List<HelpTask> cut(HelpTask task) {
    Gap gap = task.gap();
    if (!gap.isBounded() || usualSpeed == 0) {
      return List.of(task);
    }
    double pieceMs =
        Math.max((double) times.schedule().roundMs(), PIECE_SHARE * openMs(task.windowMs()));
    long pieces =
        Math.min(MOST_PIECES, 1 + (long) ((double) task.offsets() / usualSpeed / pieceMs));
    long length = (task.offsets() + pieces - 1) / pieces;
    List<HelpTask> all = new ArrayList<>();
    for (long from = gap.from(); from < gap.to(); from += length) {
      all.add(task.forPart(gap.onFrom(from).before(from + length)));
    }
    return all;
  }

  /**
   * The one that would be done with a task first. Each helper must send a partial, so short tasks
   * go to the same one until they make a round's work, or a quarter of that after the close. The
   * size of a rescue is too poor a guess for that.
   */
  public K choose(HelpTask task, String zone) {
    double workMs = (double) times.schedule().roundMs() / (openMs(task.windowMs()) == 0 ? 4 : 1);
    if (last == null
        || task.isRescue()
        || !zone.equals(lastZone)
        || givenToLast + (double) task.offsets() > last.speed * workMs) {
      last = freest(task, zone);
      lastZone = zone;
      givenToLast = 0;
    }
    givenToLast += (double) task.offsets();
    last.backlog += (double) task.offsets();
    last.tasks++;
    return last.key;
  }

  /** It looks at every helper for each task, so it allocates nothing. */
  private Candidate<K> freest(HelpTask task, String zone) {
    double offsets = (double) task.offsets();
    double openMs = openMs(task.windowMs());
    double toDueMs = (double) Math.max(times.roundMs(), times.dueMs(task.windowMs()) - nowMs);
    Candidate<K> best = helpers.get(0);
    double leastStrain = Double.POSITIVE_INFINITY;
    boolean isBestEasy = false;
    for (Candidate<K> each : helpers) {
      boolean isNear = each.zone.equals(zone);
      boolean isEasy = isNear && each.findsEasy(offsets, openMs, toDueMs);
      double strain = each.strain(offsets, openMs, toDueMs) * (isNear ? 1 : FAR_WEIGHT);
      if (isEasy == isBestEasy ? strain < leastStrain : isEasy) {
        best = each;
        leastStrain = strain;
        isBestEasy = isEasy;
      }
    }
    return best;
  }

  /** How long input will still arrive for a window. */
  private double openMs(long windowMs) {
    return (double) Math.max(0, times.schedule().endMs(windowMs) - nowMs);
  }
}
