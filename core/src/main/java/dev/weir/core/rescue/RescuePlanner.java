package dev.weir.core.rescue;

import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.LentRange;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.rescue.RescuePlan.Loan;
import dev.weir.core.rescue.RescuePlan.Task;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads all nodes' {@link ReadProgress}, notices partitions whose readers are dead, frozen or
 * {@linkplain StallWatch stalled}, and gives them to other nodes. It does the same with the ranges
 * that slow readers lend, and tells them whether the cluster has room for any. One thread owns an
 * instance.
 *
 * <p>It has no clock: time is what the log stamped on the reports. So two planners that read the
 * same reports make the same plans, and either may die. A node's silence is counted in rounds in
 * which others were heard, so a stalled broker makes nobody look dead.
 *
 * <p>No guarantee depends on a plan. A rescue starts at a checkpoint, so its partials adjoin the
 * earlier ones, and if the reader reports the same offsets after all, mergers use each offset once.
 */
public final class RescuePlanner {

  /** Under a CPU quota a healthy node often misses two rounds, and a needless rescue hurts. */
  private static final int SILENT_ROUNDS = 3;

  // The load below which the cluster comes to have room, and above which it ceases to.
  private static final double ROOM_BELOW = 0.78;
  private static final double NO_ROOM_ABOVE = 0.85;

  /** While one reader still starves after several did, helpers try again only this seldom. */
  private static final long SLOW_BROKER_MS = 120_000;

  /** A plan that has room is repeated this often, for nodes that have started since. */
  private static final long REPEAT_MS = 5000;

  /** A stamp that is further behind the last plan's shows that a clock was set back. */
  private static final long MOST_TIED_MS = 1000;

  private static final long FORGET_AFTER_MS = 60_000;

  /** A node's last report, and its checkpoints, with those that it has lately ceased to list. */
  private record Heard(
      ReadProgress progress, Map<Integer, Checkpoint> saved, long round, long atMs) {}

  private final RescueSchedule times;
  private final Map<String, Heard> nodes = new TreeMap<>();
  private final LoanBook book = new LoanBook();

  /** The round in which a node was given a range, until it is next heard. */
  private final Map<String, Long> askedInRound = new HashMap<>();

  /** By partition: its last reader's zone, which is nearly always its leader's. */
  private final Map<Integer, String> zones = new HashMap<>();

  private RescuePlan last = RescuePlan.NONE;
  private long settledBeforeMs;
  private long brokerSlowMs;
  private int partitions;
  private long round;
  private long roundEndMs;

  public RescuePlanner(RescueSchedule times) {
    this.times = times;
  }

  /** Tells it how many partitions the input has now, since a new one is in nobody's report. */
  public void inputHas(int partitionCount) {
    partitions = partitionCount;
  }

  /** Tells it that the windows which start before a time are published, and need no help. */
  public void settledBefore(long windowMs) {
    settledBeforeMs = windowMs;
  }

  /**
   * Takes the next report in the log, and gives a plan if there is a new one.
   *
   * @param loggedMs the log's stamp on the report
   */
  public Optional<RescuePlan> hear(ReadProgress progress, long loggedMs) {
    boolean startsRound = loggedMs >= roundEndMs || loggedMs < roundEndMs - 2 * times.roundMs();
    if (startsRound) {
      round++;
      roundEndMs = loggedMs - loggedMs % times.roundMs() + times.roundMs();
      nodes.values().removeIf(heard -> Math.abs(loggedMs - heard.atMs()) > FORGET_AFTER_MS);
      askedInRound.keySet().retainAll(nodes.keySet());
    }
    Heard before = nodes.get(progress.node());
    boolean isBack =
        before != null && !last.tasks().isEmpty() && isOverdue(progress.node(), loggedMs);
    Map<Integer, Checkpoint> saved = before == null ? new HashMap<>() : before.saved();
    long window = times.window(loggedMs);
    saved.values().removeIf(at -> at.windowMs() < window);
    saved.putAll(progress.checkpoints());
    progress.checkpoints().keySet().forEach(partition -> zones.put(partition, progress.zone()));
    nodes.put(progress.node(), new Heard(progress, saved, round, loggedMs));
    askedInRound.remove(progress.node());
    boolean hasLent = book.hear(progress);
    return startsRound || hasLent || (isBack && last.hasRoom()) ? plan(loggedMs) : Optional.empty();
  }

  private Optional<RescuePlan> plan(long nowMs) {
    long window = times.window(nowMs);
    book.forgetWindows(lent -> lent < settledBeforeMs || nowMs > times.loanEndsMs(lent));
    Map<String, HelperChooser.Helper> helpers = helpers(nowMs);
    boolean hasRoom = hasRoom(helpers.values().stream().map(h -> h.workload()).toList(), nowMs);
    boolean isEarly = hasRoom || !last.tasks().isEmpty();
    long fromMs = isEarly ? times.earlyRescueFromMs(window) : times.rescueFromMs(window);
    Map<Integer, Task> tasks =
        nowMs >= fromMs && window >= settledBeforeMs ? rescues(window, helpers, nowMs) : Map.of();
    var chooser = new HelperChooser<>(helpers, times, nowMs);
    book.assign(
        helpers::containsKey,
        range -> {
          Optional<String> chosen = chooser.forRange(range, zoneOf(range.partition()));
          chosen.ifPresent(node -> askedInRound.putIfAbsent(node, round));
          return chosen;
        });
    var next = new RescuePlan(last.madeMs(), tasks, hasRoom, book.loans(), leftByLenders(nowMs));
    if (next.equals(last) && !(hasRoom && Math.abs(nowMs - last.madeMs()) >= REPEAT_MS)) {
      return Optional.empty();
    }
    boolean isTied = nowMs <= last.madeMs() && nowMs > last.madeMs() - MOST_TIED_MS;
    long madeMs = isTied ? last.madeMs() + 1 : nowMs;
    last = new RescuePlan(madeMs, tasks, hasRoom, next.loans(), next.leftByLenders());
    return Optional.of(last);
  }

  /** The nodes that are not overdue, each with the ranges that it has yet to hear of. */
  private Map<String, HelperChooser.Helper> helpers(long nowMs) {
    Map<String, Double> unheard = new HashMap<>();
    for (Loan loan : last.loans()) {
      Heard heard = nodes.get(loan.node());
      LentRange.Id id = loan.range().id();
      if (heard != null
          && heard.progress().loans().borrowed().stream().noneMatch(r -> r.id().equals(id))) {
        unheard.merge(loan.node(), (double) loan.range().offsets(), Double::sum);
      }
    }
    Map<String, HelperChooser.Helper> helpers = new LinkedHashMap<>();
    nodes.forEach(
        (node, heard) -> {
          ReadProgress said = heard.progress();
          ReaderLoad workload =
              said.loans().workload().plusBacklog(unheard.getOrDefault(node, 0.0));
          if (!isOverdue(node, nowMs)) {
            helpers.put(
                node,
                new HelperChooser.Helper(
                    said.cpus(), said.checkpoints().size(), 0, workload, said.zone()));
          }
        });
    return helpers;
  }

  /**
   * Whether all readers together can keep up, and can work off their backlogs by the next close. If
   * not, some offsets will be skipped in any case, and lending would only add to the work. The same
   * holds if several lag for want of input, since a broker is then too slow for helpers too.
   */
  private boolean hasRoom(List<ReaderLoad> workloads, long nowMs) {
    ReaderLoad all = ReaderLoad.total(workloads);
    brokerSlowMs = all.starved() > 1 ? nowMs : all.starved() == 1 ? brokerSlowMs : 0;
    long window = times.schedule().windowOf(nowMs);
    double usable = (last.hasRoom() ? NO_ROOM_ABOVE : ROOM_BELOW) * all.eventsPerMs();
    double left =
        all.backlog() + all.arrivingPerMs() * (double) (times.schedule().endMs(window) - nowMs);
    return all.cpus() > (workloads.size() > 1 ? 0 : 1)
        && Math.abs(nowMs - brokerSlowMs) > SLOW_BROKER_MS
        && all.arrivingPerMs() <= usable
        && left <= usable * (double) (times.dueMs(window) - nowMs);
  }

  /** Before the close, a rescue is called off if the partition's reader is heard again. */
  private Map<Integer, Task> rescues(
      long window, Map<String, HelperChooser.Helper> helpers, long nowMs) {
    boolean isEarly = nowMs < times.rescueFromMs(window);
    Map<String, HelperChooser.Helper> alive = new LinkedHashMap<>(helpers);
    alive.keySet().removeIf(node -> !isEarly && isSilent(node));
    Set<Integer> beingRead = new HashSet<>();
    alive.keySet().forEach(n -> beingRead.addAll(nodes.get(n).progress().checkpoints().keySet()));
    Map<Integer, Task> tasks = new TreeMap<>();
    Map<Integer, Checkpoint> orphaned = new TreeMap<>();
    unfinished(window)
        .forEach(
            (partition, from) -> {
              Task task = last.tasks().get(partition);
              if (task != null
                  && task.from().windowMs() == window
                  && alive.containsKey(task.node())
                  && !(isEarly && beingRead.contains(partition))) {
                tasks.put(partition, task);
                alive.compute(task.node(), (node, helper) -> helper.plus(1, 0));
              } else if (!beingRead.contains(partition)) {
                orphaned.put(partition, from);
              }
            });
    var chooser = new HelperChooser<>(alive, times, nowMs);
    orphaned.forEach(
        (partition, from) ->
            chooser
                .forRescue(zoneOf(partition))
                .ifPresent(n -> tasks.put(partition, new Task(n, from))));
    return tasks;
  }

  /**
   * For each partition that has not been read to the window's end, its furthest checkpoint in the
   * window.
   */
  private Map<Integer, Checkpoint> unfinished(long window) {
    Map<Integer, Checkpoint> furthest = new TreeMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      furthest.put(partition, Checkpoint.startOf(window));
    }
    for (Heard heard : nodes.values()) {
      heard
          .saved()
          .forEach(
              (partition, at) -> {
                Checkpoint best = furthest.getOrDefault(partition, Checkpoint.startOf(window));
                furthest.put(partition, best.orFurther(at));
              });
    }
    furthest.values().removeIf(at -> at.windowMs() > window);
    return furthest;
  }

  /** The last checkpoints of the nodes that have lent a range and then fallen silent. */
  private Map<Integer, Checkpoint> leftByLenders(long nowMs) {
    Map<Integer, Checkpoint> left = new TreeMap<>();
    book.lenders().stream()
        .filter(node -> nodes.containsKey(node) && isOverdue(node, nowMs))
        .forEach(
            node ->
                nodes
                    .get(node)
                    .saved()
                    .forEach((p, at) -> left.merge(p, at, Checkpoint::orFurther)));
    return left;
  }

  private String zoneOf(int partition) {
    return zones.getOrDefault(partition, "");
  }

  /** The current round has only begun, so it does not count as missed. */
  private boolean isSilent(String node) {
    return round - nodes.get(node).round() > SILENT_ROUNDS;
  }

  /** Away from a close a calm node reports once a second, until it is given a range. */
  private boolean isOverdue(String node, long nowMs) {
    Heard heard = nodes.get(node);
    return isSilent(node)
        && (heard.progress().loans().reportsEveryRound()
            || round - askedInRound.getOrDefault(node, round) > SILENT_ROUNDS
            || nowMs - heard.atMs()
                > ProgressReportTimer.PERIOD_MS + SILENT_ROUNDS * times.roundMs());
  }
}
