package dev.weir.lab.sim.cluster;

import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.rescue.NodeLoans;
import dev.weir.core.rescue.ProgressReportTimer;
import dev.weir.core.rescue.ReadProgress;
import dev.weir.core.rescue.RescuePlan;
import dev.weir.core.rescue.RescuePlanner;
import dev.weir.core.rescue.StallWatch;
import java.util.List;

/** A node's part in rescues: it reports its progress, follows plans, and may make them. */
final class SimulatedRescuer {

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final RescueTopic topic;
  private final RescueSchedule times;
  private final ProgressReportTimer reporter;
  private final StallWatch stalls;
  private final NodeLoans loans;
  private RescuePlanner planner;
  private int reportsRead;
  private RescuePlan followed = RescuePlan.NONE;

  SimulatedRescuer(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    topic = cluster.rescueTopic();
    times = new RescueSchedule(cluster.blueprint().job());
    reporter = new ProgressReportTimer(times);
    stalls = new StallWatch(times);
    loans = new NodeLoans(node.name(), times);
  }

  NodeLoans loans() {
    return loans;
  }

  RescuePlan followed() {
    return followed;
  }

  /** Does a step's reading and writing. */
  void step(long nowMs, boolean plans) {
    if (node.machine().reads()) {
      report(nowMs);
      follow(nowMs);
    }
    if (!topic.isUp(nowMs)) {
      return;
    }
    if (!plans) {
      planner = null;
    } else if (node.hears()) {
      plan(nowMs);
    }
  }

  private void report(long nowMs) {
    ReaderLoad workload = node.readerThread().workload();
    boolean everyRound = loans.reportsEveryRound(workload);
    if (nowMs >= reporter.nextMs(nowMs, node.plans().settledBeforeMs(), everyRound)) {
      reporter.reported(nowMs);
      var all =
          new ReadProgress(
              node.name(),
              node.machine().cores(),
              node.readerThread().saved(),
              loans.report(workload, nowMs));
      node.readerThread().reader().borrow(loans.borrowed(), loans.clusterHasRoom(), nowMs);
      var marks = StallWatch.marksOf(node.readerThread().reader(), nowMs);
      stalls.answered(StallWatch.answersOf(node.readerThread().reader(), nowMs));
      var progress = stalls.withoutStalled(all, marks, nowMs);
      if (topic.isUp(nowMs)) {
        reporter.sends(progress);
        write(progress.toBytes(), () -> topic.append(progress));
      }
    }
  }

  private void write(byte[] record, Runnable append) {
    node.controlProducer()
        .send(topic.leader(), record.length, (double) cluster.nowMs(), append, () -> {});
  }

  private void follow(long nowMs) {
    RescuePlan plan = topic.plan();
    if (node.hears() && topic.isUp(nowMs) && !plan.equals(followed)) {
      followed = plan;
      node.readerThread().rescue(plan.tasksOf(node.name()), plan.tasks().keySet(), nowMs);
      loans.follow(plan);
      node.readerThread().reader().borrow(loans.borrowed(), loans.clusterHasRoom(), nowMs);
    }
  }

  private void plan(long nowMs) {
    List<RescueTopic.Report> reports = topic.reports();
    if (planner == null) {
      planner = new RescuePlanner(times);
      planner.inputHas(cluster.blueprint().partitions());
      long sinceMs = nowMs - times.schedule().windowLengthMs();
      reportsRead = reports.size();
      while (reportsRead > 0 && reports.get(reportsRead - 1).loggedMs() >= sinceMs) {
        reportsRead--;
      }
    }
    planner.settledBefore(node.plans().settledBeforeMs());
    for (RescueTopic.Report report : reports.subList(reportsRead, reports.size())) {
      planner
          .hear(report.progress(), report.loggedMs())
          .ifPresent(plan -> write(plan.toBytes(), () -> topic.append(plan)));
    }
    reportsRead = reports.size();
  }
}
