package dev.weir.core.help;

import dev.weir.core.help.HelpOrders.Order;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A planner's record of the tasks that it has given, and of what helpers have delivered. */
final class TaskBook {

  /** A task that is not finished. */
  static final class Given {
    final String node;
    HelpTask.Progress progress;

    /** Whether its node has said that it has it, so that the node's backlog includes it. */
    boolean isConfirmed;

    /** For a rescue, the owner that may yet finish the window itself. */
    String standsInFor = "";

    /** Whether it would only replace a sample. */
    boolean isOptional;

    /**
     * The task as it was given. A rescue keeps its rivals after an owner has lent the same tail.
     */
    private final HelpTask asGiven;

    private Given(String node, HelpTask task) {
      this.node = node;
      asGiven = task;
      progress = HelpTask.Progress.none(task);
    }

    HelpTask task() {
      return progress.task();
    }
  }

  /** The offsets [from, to) were in saved partials by a time. */
  private record Delivery(HelpTask task, long from, long to, long atMs) {}

  private record Place(long windowMs, int partition) {}

  /** What it knows of one partition in one window. */
  private static final class Page {
    final List<Given> open = new ArrayList<>();
    final List<Delivery> deliveries = new ArrayList<>();

    /** Every task and offer that it has dealt with. A slow node may name any of them again. */
    final Set<HelpTask.Id> known = new HashSet<>();

    long usedMs;
    boolean isHedged;

    boolean hasRescueSince(long timeMs) {
      return open.stream().anyMatch(given -> given.asGiven.isRescue())
          || deliveries.stream().anyMatch(each -> each.task().isRescue() && each.atMs() >= timeMs);
    }
  }

  /** Longer than mergers wait for a late window of which nothing is heard. */
  private static final long FORGET_AFTER_MS = 60_000;

  private static final Page EMPTY = new Page();

  private final Map<Place, Page> pages = new LinkedHashMap<>();

  private Page read(Gap gap) {
    return pages.getOrDefault(new Place(gap.windowMs(), gap.partition()), EMPTY);
  }

  private Page write(Gap gap, long nowMs) {
    Page page = pages.computeIfAbsent(new Place(gap.windowMs(), gap.partition()), p -> new Page());
    page.usedMs = nowMs;
    return page;
  }

  Given give(String node, HelpTask task, long nowMs) {
    Given given = new Given(node, task);
    write(task.gap(), nowMs).open.add(given);
    note(task, nowMs);
    return given;
  }

  void note(HelpTask task, long nowMs) {
    write(task.gap(), nowMs).known.add(task.id());
  }

  boolean knows(HelpTask task) {
    return read(task.gap()).known.contains(task.id());
  }

  /** Takes a node's word on a task. It may have that from another planner, or from itself. */
  void hear(String node, HelpTask.Progress progress, long nowMs) {
    HelpTask task = progress.task();
    if (!knows(task) && !isBeingRead(task.gap())) {
      give(node, task, nowMs);
    }
    for (Given given : List.copyOf(read(task.gap()).open)) {
      if (given.node.equals(node) && given.task().id().equals(task.id())) {
        advance(given, progress, nowMs);
      }
    }
  }

  private void advance(Given given, HelpTask.Progress progress, long nowMs) {
    Page page = write(given.task().gap(), nowMs);
    given.isConfirmed = true;
    if (progress.reached() > given.progress.reached()) {
      page.deliveries.add(
          new Delivery(given.asGiven, given.progress.reached(), progress.reached(), nowMs));
      given.progress = new HelpTask.Progress(given.task(), progress.left());
    }
    if (progress.isFinished()) {
      page.open.remove(given);
    }
  }

  /**
   * Notes that an owner has lent a tail.
   *
   * @return whether a helper has that already, and so is now sure to be needed
   */
  boolean settleTail(Gap gap) {
    List<Given> helping = read(gap).open.stream().filter(g -> g.task().gap().isTail()).toList();
    helping.forEach(
        g -> g.progress = new HelpTask.Progress(g.task().uncontested(), g.progress.left()));
    return !helping.isEmpty() || hasDeliveredTail(gap);
  }

  /** Whether a helper has the rest of a gap's window for a node that may yet finish it itself. */
  boolean standsInFor(String owner, Gap gap) {
    return read(gap).open.stream().anyMatch(given -> given.standsInFor.equals(owner));
  }

  /** Notes that an owner will not finish a window, so that none of its rescues is called off. */
  void relyOnRescuers(String owner, long windowMs) {
    open()
        .filter(given -> given.standsInFor.equals(owner) && given.task().windowMs() == windowMs)
        .forEach(given -> given.standsInFor = "");
  }

  /** Whether a second reader was asked for some of a gap's partition, as a slow one's rival. */
  boolean isHedged(Gap gap) {
    return read(gap).isHedged;
  }

  void hedged(Gap gap, long nowMs) {
    write(gap, nowMs).isHedged = true;
  }

  /** Whether a helper has, or has finished, the rest of a gap's window as its owner's rival. */
  boolean isRescued(Gap gap) {
    return hasDeliveredTail(gap) || read(gap).open.stream().anyMatch(g -> g.task().isRescue());
  }

  boolean isBeingRead(Gap gap) {
    return read(gap).open.stream().anyMatch(given -> given.progress.left().overlaps(gap));
  }

  /** Whether a helper has read a gap's partition to the window's end. */
  boolean hasDeliveredTail(Gap gap) {
    return read(gap).deliveries.stream().anyMatch(delivery -> delivery.to() == Gap.END);
  }

  /**
   * The first offset of a gap that is being read, or was delivered after a time, or {@link Gap#END}
   * if there is none. It is the gap's own start or less if the gap begins with such offsets.
   */
  long underWayFrom(Gap gap, long sinceMs) {
    long from = Gap.END;
    for (Given given : read(gap).open) {
      if (given.progress.left().overlaps(gap)) {
        from = Math.min(from, given.progress.reached());
      }
    }
    for (Delivery delivery : read(gap).deliveries) {
      if (delivery.atMs() >= sinceMs && delivery.to() > gap.start()) {
        from = Math.min(from, delivery.from());
      }
    }
    return from;
  }

  /**
   * Whether a rescuer has delivered a gap, and a shard that had read up to a time may yet use that.
   * Until the window's other rescuers are done too, it may prefer a partial that the owner sent on
   * its return, and then lacks all that follows. A second copy would clash with the first.
   */
  boolean awaitsOtherRescuers(Gap gap, long readToMs) {
    return read(gap).deliveries.stream().anyMatch(d -> d.task().isRescue() && d.to() > gap.start())
        && pages.entrySet().stream()
            .filter(entry -> entry.getKey().windowMs() == gap.windowMs())
            .anyMatch(entry -> entry.getValue().hasRescueSince(readToMs));
  }

  /** How often a gap's first offset was read by a contested task since a time, to no effect. */
  long vainAttempts(Gap gap, long sinceMs) {
    return read(gap).deliveries.stream()
        .filter(each -> each.task().isContested() && each.atMs() > sinceMs)
        .filter(each -> each.from() <= gap.start() && gap.start() < each.to())
        .count();
  }

  /** An attempt that no task in the gap's partition and window has had. */
  int nextAttempt(Gap gap) {
    return 1 + read(gap).known.stream().mapToInt(HelpTask.Id::attempt).max().orElse(-1);
  }

  /** Takes back the tasks that pass a test, and gives them. */
  List<Given> withdraw(Predicate<Given> goes) {
    List<Given> going = open().filter(goes).toList();
    going.forEach(given -> read(given.task().gap()).open.remove(given));
    return going;
  }

  void forget(long settledBeforeMs, long nowMs) {
    pages.keySet().removeIf(place -> place.windowMs() < settledBeforeMs);
    pages.values().removeIf(page -> Math.abs(nowMs - page.usedMs) > FORGET_AFTER_MS);
  }

  Stream<Given> open() {
    return pages.values().stream().flatMap(page -> page.open.stream());
  }

  List<Order> orders() {
    Stream<Order> finished =
        pages.values().stream()
            .flatMap(page -> page.deliveries.stream())
            .filter(delivery -> delivery.to() == Gap.END && delivery.task().isRescue())
            .map(delivery -> new Order(Order.NOBODY, delivery.task()));
    return Stream.concat(open().map(given -> new Order(given.node, given.task())), finished)
        .toList();
  }
}
