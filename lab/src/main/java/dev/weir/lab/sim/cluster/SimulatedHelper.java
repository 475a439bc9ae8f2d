package dev.weir.lab.sim.cluster;

import dev.weir.core.help.HeldTasks;
import dev.weir.core.help.HelpOrders;
import dev.weir.core.help.HelpPlanner;
import dev.weir.core.help.OrderSender;
import dev.weir.core.help.ReaderStatus;
import dev.weir.core.help.StallWatch;
import dev.weir.core.help.StatusTimer;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.Reader;
import dev.weir.core.read.ReaderLoad;
import java.util.List;
import java.util.Set;

/** A node's part in helping: it reports its status, follows orders, and may give them. */
final class SimulatedHelper {

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final RescueTopic topic;
  private final HelpSchedule times;
  private final StatusTimer reporter;
  private final StallWatch stalls;
  private final HeldTasks held;
  private final OrderSender sender;
  private HelpPlanner planner;
  private int reportsRead;
  private int ordersRead;
  private int unsavedReports;
  private HelpOrders followed = HelpOrders.NONE;

  SimulatedHelper(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    topic = cluster.rescueTopic();
    times = new HelpSchedule(cluster.blueprint().job());
    reporter = new StatusTimer(times);
    sender = new OrderSender(times);
    stalls = new StallWatch(times);
    held = new HeldTasks(node.name(), times);
    ordersRead = topic.orders().size();
  }

  HeldTasks held() {
    return held;
  }

  /** Does a step's reading and writing. */
  void step(long nowMs, Set<Integer> shards) {
    if (node.machine().reads() && node.isAvailable()) {
      report(nowMs);
    }
    follow(nowMs);
    if (!topic.isUp(nowMs)) {
      return;
    }
    if (!OrderSender.plans(shards)) {
      planner = null;
    } else if (node.hears()) {
      plan(shards, nowMs);
    }
  }

  private void report(long nowMs) {
    ReaderLoad workload = node.readerThread().workload();
    boolean everyRound = held.reportsEveryRound(workload);
    if (nowMs
        >= reporter.nextMs(nowMs, node.plans().settledBeforeMs(), everyRound, held.hasNews())) {
      reporter.reported(nowMs);
      var all =
          new ReaderStatus(
              node.name(),
              node.machine().cores(),
              node.readerThread().saved(),
              held.report(workload, node.plans().settledBeforeMs(), nowMs),
              node.readerThread().delay(nowMs));
      tellReader(nowMs);
      var marks = StallWatch.marksOf(node.readerThread().reader(), nowMs);
      stalls.answered(StallWatch.answersOf(node.readerThread().reader(), nowMs));
      var progress = stalls.withoutStalled(all, marks, nowMs);
      if (topic.isUp(nowMs) && unsavedReports < StatusTimer.MOST_UNSAVED) {
        reporter.sends(progress);
        unsavedReports++;
        write(progress.toBytes(), () -> topic.append(progress), () -> unsavedReports--);
      }
    }
  }

  private void write(byte[] record, Runnable append, Runnable saved) {
    node.controlProducer()
        .send(topic.leader(), record.length, (double) cluster.nowMs(), append, saved);
  }

  private void follow(long nowMs) {
    while (node.hears() && topic.isUp(nowMs) && ordersRead < topic.orders().size()) {
      HelpOrders orders = topic.orders().get(ordersRead++);
      if (orders.replaces(followed)) {
        followed = orders;
        node.replicas().forEach(each -> each.replica().expectRivals(orders.contested()));
        held.follow(orders);
        tellReader(nowMs);
      }
    }
  }

  private void tellReader(long nowMs) {
    node.readerThread()
        .help(
            new Reader.Help(
                held.tasks(), held.rescued(), held.clusterHasRoom(), held.skippedWindowMs()),
            nowMs);
  }

  private void plan(Set<Integer> shards, long nowMs) {
    List<RescueTopic.Report> reports = topic.reports();
    if (planner == null) {
      planner = new HelpPlanner(times, cluster.blueprint().isExact());
      planner.inputHas(cluster.blueprint().partitions());
      long sinceMs = nowMs - times.schedule().windowLengthMs();
      reportsRead = reports.size();
      while (reportsRead > 0 && reports.get(reportsRead - 1).loggedMs() >= sinceMs) {
        reportsRead--;
      }
    }
    planner.settledBefore(node.plans().settledBeforeMs());
    reports.subList(reportsRead, reports.size()).stream()
        .flatMap(report -> report.tell().apply(planner).stream())
        .forEach(sender::made);
    sender
        .due(shards, followed, nowMs)
        .ifPresent(orders -> write(orders.toBytes(), () -> topic.append(orders), () -> {}));
    reportsRead = reports.size();
  }
}
