package dev.weir.core.help;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.weir.core.help.ReaderRoster.Claim;
import dev.weir.core.help.TaskBook.Given;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.merge.Merger;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import dev.weir.core.slice.ShardGaps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gives the gaps that nobody is about to read to readers with time. It learns of a gap in one of
 * three ways:
 *
 * <ul>
 *   <li>A reader that is behind passes some offsets unread, and <i>lends</i> them.
 *   <li>A reader is dead, frozen, {@linkplain StallWatch stalled} or unable to save, so the rest of
 *       its window is <i>rescued</i> from its last checkpoints.
 *   <li>A shard says that it lacks offsets, and no reader means to read them. That mends whatever
 *       the first two have missed, and any partial that was lost or could not be used.
 * </ul>
 *
 * <p>If time is left over, it also has offsets read a second time: those of a partial that skipped,
 * and those that a slow reader still owes near the cutoff.
 *
 * <p>Where windows wait for all their input, nothing is urgent. It then only mends what shards
 * lack. So it does while Kafka is slow to save partials, since all other help means more of them.
 *
 * <p>Its orders follow from the reports and their stamps alone. So two planners that read the same
 * reports give the same orders, and either may die. No guarantee depends on them: if two readers
 * report the same offsets, mergers use each once. One thread owns an instance.
 */
public final class HelpPlanner {

  /** Orders that say that there is room are repeated this often, for nodes that have started. */
  private static final long REPEAT_MS = 5000;

  /** A stamp that is further behind the last orders' shows that a clock was set back. */
  private static final long MOST_TIED_MS = 1000;

  /** A shard that lacks anything says so more often than this. */
  private static final long GAPS_LAST_MS = 2500;

  /** Offsets that helpers have lately read this often are left alone, since more would not help. */
  private static final int MOST_ATTEMPTS = 3;

  /** By then only a merger that waits for all still lacks them, as when a schema is late. */
  private static final long TRY_AGAIN_AFTER_MS = Merger.PATIENCE_MS + 5000;

  /** A checkpoint is about this old by the time that it is heard of. */
  private static final long CHECKPOINT_AGE_MS = 150;

  /** A second reading may take this share of the time that readers seem to have left over. */
  private static final double SPARE_SHARE = 0.6;

  /** A plan's cost grows with the nodes and partitions. So many earn it a rest of 1 ms. */
  private static final int SIZE_PER_MS_OF_REST = 100;

  /** Fewer rivals would take about as long as the reader that they are to overtake. */
  private static final int FEWEST_IN_A_TEAM = 3;

  /** A reader that still owes some offsets, and the owner that may yet send them itself. */
  private record Debtor(String reader, String owner) {}

  /** More that are late at once share a cause, such as a broker, which a helper would meet too. */
  private static final int PARTITIONS_FOR_EACH_OF_A_FEW = 8;

  private record Reported(ShardGaps gaps, long atMs) {}

  private final HelpSchedule times;
  private final boolean onlyMends;
  private final ReaderRoster roster;
  private final ClusterRoom room;
  private final TaskBook book = new TaskBook();
  private final Map<Integer, Reported> shards = new TreeMap<>();

  /** What was lent, or left by a silent helper, and has no helper yet. */
  private final List<HelpTask> waiting = new ArrayList<>();

  private HelpOrders last = HelpOrders.NONE;
  private long settledBeforeMs;
  private int partitions;
  private long plannedMs;

  /** Whether a report since the last plan should not wait for the next round. */
  private boolean hasNews;

  // Of the orders that are being made.
  private long nowMs;
  private HelperChooser<String> chooser;

  public HelpPlanner(HelpSchedule times, boolean onlyMends) {
    this.times = times;
    this.onlyMends = onlyMends;
    roster = new ReaderRoster(times);
    room = new ClusterRoom(times);
  }

  /** Tells it how many partitions the input has now, since a new one is in nobody's report. */
  public void inputHas(int partitionCount) {
    partitions = partitionCount;
  }

  /** Tells it that the windows which start before a time are published, and need no help. */
  public void settledBefore(long windowMs) {
    settledBeforeMs = windowMs;
    roster.settledBefore(windowMs);
  }

  /**
   * Takes the next report in the log, with the log's stamp on it. It counts from the next round.
   */
  public void hear(ShardGaps gaps, long loggedMs) {
    shards.put(gaps.shard(), new Reported(gaps, loggedMs));
  }

  /** The same for a reader's, and gives the orders if there are new ones. */
  public Optional<HelpOrders> hear(ReaderStatus status, long loggedMs) {
    nowMs = loggedMs;
    boolean wasSilent = !roster.isAlive(status.node()) && !last.orders().isEmpty();
    boolean startsRound = roster.hear(status, loggedMs);
    hasNews |= wasSilent && roster.isAlive(status.node());
    status.work().tasks().forEach(progress -> book.hear(status.node(), progress, loggedMs));
    for (HelpTask lent : status.work().lent()) {
      if (!book.knows(lent)) {
        takeOffer(status.node(), lent);
        hasNews = true;
      }
    }
    boolean hasRested =
        Math.abs(nowMs - plannedMs) >= (roster.size() + partitions) / SIZE_PER_MS_OF_REST;
    return startsRound || (hasNews && hasRested) ? plan(startsRound) : Optional.empty();
  }

  /**
   * A lender that was out of touch may have lost the partition, and its successor reads on. But a
   * rescue that goes on beside its owner is of no use without the ranges that it has lent.
   *
   * <p>An owner that wakes during a close may lend what its rescuers have already. Nobody reads
   * that for it, so its own partial leaves a hole, and only all of the rescuers' together can
   * replace it.
   */
  private void takeOffer(String lender, HelpTask lent) {
    Gap gap = lent.gap();
    boolean isOwed =
        roster.owners(gap.partition()).stream()
            .filter(owner -> !owner.node().equals(lender))
            .filter(owner -> owner.at().windowMs() == gap.windowMs())
            .anyMatch(owner -> owner.at().owesFrom(gap.windowMs()) < gap.to());
    if (isClosing(gap.windowMs()) && book.isRescued(gap)) {
      book.relyOnRescuers(lender, gap.windowMs());
    }
    if (gap.isTail() && !book.standsInFor(lender, gap) && book.settleTail(gap)) {
      book.note(lent, nowMs);
    } else if (!isOwed || (lent.isContested() && book.isRescued(gap))) {
      book.note(lent, nowMs);
      waiting.add(lent.offsets() > 0 ? lent : lent.ofSize(guessSize(gap)));
    }
  }

  private Optional<HelpOrders> plan(boolean startsRound) {
    plannedMs = nowMs;
    hasNews = false;
    book.forget(settledBeforeMs, nowMs);
    shards.values().removeIf(reported -> Math.abs(nowMs - reported.atMs()) > GAPS_LAST_MS);
    book.withdraw(this::isOwnerBack);
    for (Given given : book.withdraw(each -> !roster.isAlive(each.node))) {
      Gap left = given.progress.left();
      HelpTask task = given.task().forPart(left);
      waiting.add(new HelpTask(left, book.nextAttempt(left), task.isContested(), task.offsets()));
    }
    Map<String, HelperChooser.Helper> helpers = helpers();
    boolean hasRoom =
        !onlyMends
            && room.judge(
                helpers.values().stream().map(h -> h.workload()).toList(),
                roster.isKafkaSlow(),
                nowMs);
    book.withdraw(given -> given.isOptional && !room.allowsSecondReadings(nowMs));
    chooser = new HelperChooser<>(helpers, times, nowMs);
    if (chooser.hasHelpers()) {
      waiting.forEach(task -> handOut(task, book.underWayFrom(task.gap(), Long.MAX_VALUE)));
      waiting.clear();
      rescue(times.window(nowMs));
      if (startsRound) {
        mend();
      }
      if (room.allowsSecondReadings(nowMs)) {
        shards.values().forEach(reported -> readAgain(reported.gaps(), times.window(nowMs)));
        hedge(times.window(nowMs));
      }
    }
    waiting.removeIf(task -> task.windowMs() < settledBeforeMs);
    return ordersIfNew(hasRoom);
  }

  private Optional<HelpOrders> ordersIfNew(boolean hasRoom) {
    long skippedMs = room.skippedWindowMs();
    var next = new HelpOrders(last.madeMs(), hasRoom, skippedMs, book.orders());
    if (next.equals(last) && !(hasRoom && Math.abs(nowMs - last.madeMs()) >= REPEAT_MS)) {
      return Optional.empty();
    }
    boolean isTied = nowMs <= last.madeMs() && nowMs > last.madeMs() - MOST_TIED_MS;
    last = new HelpOrders(isTied ? last.madeMs() + 1 : nowMs, hasRoom, skippedMs, next.orders());
    return Optional.of(last);
  }

  /** The nodes that are alive, each with the tasks that it has yet to hear of in its backlog. */
  private Map<String, HelperChooser.Helper> helpers() {
    Map<String, Double> unheard = new HashMap<>();
    Map<String, Integer> tasks = new HashMap<>();
    for (Given given : book.open().toList()) {
      tasks.merge(given.node, 1, Integer::sum);
      unheard.merge(given.node, given.isConfirmed ? 0.0 : given.task().offsets(), Double::sum);
    }
    Map<String, HelperChooser.Helper> helpers = new LinkedHashMap<>();
    for (ReaderStatus said : roster.alive()) {
      ReaderLoad workload =
          said.work().workload().plusBacklog(unheard.getOrDefault(said.node(), 0.0));
      int given = tasks.getOrDefault(said.node(), 0);
      helpers.put(
          said.node(),
          new HelperChooser.Helper(
              said.cpus(),
              said.checkpoints().size(),
              given,
              workload,
              said.zone(),
              roster.hasJustLent(said.node())));
    }
    return helpers;
  }

  /**
   * Whether a rescue is to be called off. From the close on, both the owner and the helper go on
   * until the owner is done, since either may be too slow.
   */
  private boolean isOwnerBack(Given given) {
    if (!given.task().isRescue()) {
      return false;
    }
    long windowMs = given.task().windowMs();
    for (Claim owner : roster.owners(given.task().gap().partition())) {
      if (owner.at().owesFrom(windowMs) != Gap.END) {
        return nowMs < times.rescueFromMs(windowMs);
      } else if (owner.node().equals(given.standsInFor)) {
        return true;
      }
    }
    return false;
  }

  private boolean isClosing(long windowMs) {
    return windowMs == times.window(nowMs) && nowMs >= times.rescueFromMs(windowMs);
  }

  /** Hands out the rest of a window in each partition that has no owner. */
  private void rescue(long windowMs) {
    if (onlyMends
        || windowMs < settledBeforeMs
        || roster.hasJustResumed()
        || roster.isKafkaSlow()
        || !(room.hasTime() || nowMs >= times.rescueFromMs(windowMs))) {
      return;
    }
    int count = Math.max(partitions, roster.partitions());
    BitSet owned = roster.owned();
    for (int p = owned.nextClearBit(0); p < count; p = owned.nextClearBit(p + 1)) {
      Optional<Claim> last = roster.furthest(p);
      Checkpoint start = Checkpoint.startOf(windowMs);
      Checkpoint from = last.map(claim -> start.orFurther(claim.at())).orElse(start);
      Gap tail = from.gapTo(p, Gap.END);
      if (from.windowMs() == windowMs
          && (nowMs >= times.earlyRescueFromMs(windowMs) || isLongGone(last, windowMs))
          && !book.isBeingRead(tail)
          && !book.hasDeliveredTail(tail)) {
        String owner = last.map(Claim::node).orElse("");
        handOut(contested(tail), Gap.END).forEach(given -> given.standsInFor = owner);
      }
    }
  }

  /** Whether a busy reader has been silent for so long that help should not wait for the close. */
  private boolean isLongGone(Optional<Claim> last, long windowMs) {
    return last.filter(claim -> claim.at().windowMs() == windowMs)
        .map(claim -> roster.heard(claim.node()))
        .filter(heard -> heard.status().work().workload().isBusy())
        .filter(heard -> roster.silentMs(heard) >= times.silenceWorthARescueMs(windowMs, nowMs))
        .isPresent();
  }

  /** Hands out what shards lack, as far as no reader has it in hand or has just sent it. */
  private void mend() {
    // Most gaps are every shard's, and the one that has read furthest knows best.
    Map<Gap, Long> lacking = new LinkedHashMap<>();
    for (Reported each : shards.values()) {
      each.gaps().gaps().forEach(gap -> lacking.merge(gap, each.gaps().readToMs(), Math::max));
    }
    Set<Long> heldUp = heldUpByAFew(lacking.keySet());
    lacking.forEach(
        (gap, readToMs) -> {
          long owedFrom = owedFrom(gap, readToMs, !heldUp.contains(gap.windowMs()));
          long until = Math.min(owedFrom, book.underWayFrom(gap, readToMs));
          if (until > gap.from()
              && vainAttempts(gap) < MOST_ATTEMPTS
              && !book.awaitsOtherRescuers(gap, readToMs)) {
            handOut(contested(gap), until);
          }
        });
  }

  /**
   * The late windows that lack only a few partitions, while the readers have time. Their owners are
   * alive but crawl, and a late window would wait for them for as long as they send anything.
   */
  private Set<Long> heldUpByAFew(Set<Gap> lacking) {
    if (onlyMends || !room.hasTime() || roster.isKafkaSlow()) {
      return Set.of();
    }
    Map<Long, Set<Integer>> byWindow =
        lacking.stream()
            .filter(gap -> times.schedule().isLate(gap.windowMs(), nowMs))
            .collect(groupingBy(Gap::windowMs, mapping(Gap::partition, toSet())));
    byWindow.values().removeIf(its -> its.size() * PARTITIONS_FOR_EACH_OF_A_FEW > partitions);
    return byWindow.keySet();
  }

  private long vainAttempts(Gap gap) {
    return book.vainAttempts(gap, nowMs - TRY_AGAIN_AFTER_MS);
  }

  /**
   * A sample gives way only to a reading of all its partial's offsets, so it asks for all or none.
   */
  private void readAgain(ShardGaps shard, long windowMs) {
    if (nowMs >= times.schedule().endMs(windowMs) && book.open().findAny().isPresent()) {
      return; // What is not read at all comes first, and there is no time to find out if both fit.
    }
    List<HelpTask> tasks = new ArrayList<>();
    for (Gap gap : shard.sampled()) {
      long until = book.underWayFrom(gap, shard.readToMs());
      if (gap.windowMs() == windowMs && until > gap.from()) {
        if (vainAttempts(gap) >= MOST_ATTEMPTS - 1) {
          return;
        }
        tasks.add(contested(gap.before(until)));
      }
    }
    if (fits(tasks, windowMs)) {
      tasks.forEach(task -> handOut(task, Gap.END).forEach(given -> given.isOptional = true));
    }
  }

  /**
   * Gives what is still owed near the cutoff to the readers that are done. A reader that has just
   * lost most of its CPU goes on reporting, and takes a while to learn how slow it is.
   */
  private void hedge(long windowMs) {
    if (nowMs < times.hedgeFromMs(windowMs) || windowMs < settledBeforeMs) {
      return;
    }
    Map<String, HelperChooser.Helper> idle = helpers();
    Map<HelpTask, Debtor> owed = new LinkedHashMap<>();
    for (Given given : book.open().filter(each -> each.task().windowMs() == windowMs).toList()) {
      idle.remove(given.node);
      owed.put(contested(given.progress.left()), new Debtor(given.node, given.standsInFor));
    }
    for (ReaderStatus status : roster.alive()) {
      ReaderLoad workload = status.work().workload();
      new TreeMap<>(status.checkpoints())
          .forEach(
              (partition, at) -> {
                Gap tail = at.gapTo(partition, Gap.END);
                if (at.windowMs() == windowMs) {
                  idle.remove(status.node());
                  if (workload.isBusy()
                      && !roster.onlyWaitsForKafka(status, partition)
                      && !book.isBeingRead(tail)
                      && !book.hasDeliveredTail(tail)) {
                    owed.put(contested(tail), new Debtor(status.node(), status.node()));
                  }
                }
              });
    }
    owed.keySet().removeIf(task -> book.isHedged(task.gap()));
    chooser = new HelperChooser<>(idle, times, nowMs);
    if (fits(owed.keySet(), windowMs)) {
      Map<String, HelperChooser<String>> teams = teams(idle, owed.values());
      owed.forEach(
          (task, debtor) -> {
            chooser = teams.getOrDefault(debtor.reader(), chooser);
            book.hedged(task.gap(), nowMs);
            handOut(task, Gap.END).forEach(given -> given.standsInFor = debtor.owner());
          });
    }
  }

  /**
   * Gives each slow reader rivals of its own; empty if there are too few. A partial that replaced
   * two readers could be chosen over one that shards have added already, and they would then add
   * the whole window again.
   */
  private Map<String, HelperChooser<String>> teams(
      Map<String, HelperChooser.Helper> idle, Collection<Debtor> debtors) {
    List<String> slow = debtors.stream().map(Debtor::reader).distinct().toList();
    List<String> able = idle.keySet().stream().filter(node -> idle.get(node).cpus() > 0).toList();
    Map<String, HelperChooser<String>> teams = new HashMap<>();
    for (int n = 0; n < slow.size() && able.size() >= FEWEST_IN_A_TEAM * slow.size(); n++) {
      Map<String, HelperChooser.Helper> team = new LinkedHashMap<>();
      for (int place = n; place < able.size(); place += slow.size()) {
        team.put(able.get(place), idle.get(able.get(place)));
      }
      teams.put(slow.get(n), new HelperChooser<>(team, times, nowMs));
    }
    return teams;
  }

  private boolean fits(Collection<HelpTask> tasks, long windowMs) {
    double spare = chooser.spareOffsets(windowMs, times.dueMs(windowMs, nowMs) - times.roundMs());
    return (double) tasks.stream().mapToLong(HelpTask::offsets).sum() < SPARE_SHARE * spare;
  }

  /**
   * The first offset of a gap's window that the partition's owner, or its next, is to send.
   *
   * @param waitsForOwner whether to count what it has yet to read, or only what it has just sent
   */
  private long owedFrom(Gap gap, long readToMs, boolean waitsForOwner) {
    List<Claim> claims = roster.owners(gap.partition());
    if (claims.isEmpty() && !book.hasDeliveredTail(gap)) {
      claims = roster.furthest(gap.partition()).stream().toList();
      if (claims.isEmpty()) {
        return Gap.START;
      }
    }
    long from = Gap.END;
    for (Claim claim : claims) {
      // The shard may have yet to read the partial that moved the checkpoint.
      boolean isOnItsWay = gap.isTail() && claim.movedMs() >= readToMs;
      long owed = waitsForOwner ? claim.at().owesFrom(gap.windowMs()) : Gap.END;
      from = Math.min(from, isOnItsWay ? Gap.START : owed);
    }
    return from;
  }

  private HelpTask contested(Gap gap) {
    return new HelpTask(gap, book.nextAttempt(gap), true, guessSize(gap)).forPart(gap);
  }

  /**
   * Counts from the gap's start to the last checkpoint that is known, and from then by the rate.
   */
  private long guessSize(Gap gap) {
    double perMs = roster.arrivingPerMs(gap.partition());
    long endMs = times.schedule().endMs(gap.windowMs());
    double offsets = perMs * (double) (endMs - gap.windowMs());
    Optional<Claim> known = roster.furthestLocated(gap.partition());
    if (!gap.opens() && known.isPresent()) {
      Checkpoint at = known.get().at();
      long readMs = Math.max(at.windowMs(), known.get().movedMs() - CHECKPOINT_AGE_MS);
      long leftMs = at.windowMs() > gap.windowMs() ? 0 : Math.max(0, endMs - readMs);
      offsets = (double) (at.offset() - gap.from()) + perMs * (double) leftMs;
    }
    return 1 + (long) Math.max(offsets, perMs * CHECKPOINT_AGE_MS);
  }

  /**
   * Hands out a task's offsets before a limit, in pieces. Any after it wait until a shard says that
   * it lacks them, since it alone knows in which log their first was reached.
   */
  private List<Given> handOut(HelpTask task, long limit) {
    List<Given> given = new ArrayList<>();
    if (limit > task.gap().from() && task.windowMs() >= settledBeforeMs) {
      String zone = roster.zoneOf(task.gap().partition());
      for (HelpTask piece : chooser.cut(task.forPart(task.gap().before(limit)))) {
        String node = chooser.choose(piece, zone);
        roster.asked(node);
        given.add(book.give(node, piece, nowMs));
      }
    }
    return given;
  }
}
