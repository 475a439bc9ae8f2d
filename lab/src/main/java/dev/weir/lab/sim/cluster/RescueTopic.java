package dev.weir.lab.sim.cluster;

import dev.weir.core.rescue.ReadProgress;
import dev.weir.core.rescue.RescuePlan;
import java.util.ArrayList;
import java.util.List;

/** What Kafka holds of readers' progress and of rescue plans. Both go through their wire form. */
final class RescueTopic {

  record Report(ReadProgress progress, long loggedMs) {}

  private final SimulatedBroker leader;
  private final List<Report> reports = new ArrayList<>();
  private RescuePlan plan = RescuePlan.NONE;

  RescueTopic(SimulatedBroker leader) {
    this.leader = leader;
  }

  SimulatedBroker leader() {
    return leader;
  }

  boolean isUp(long nowMs) {
    return leader.isUp(nowMs);
  }

  void append(ReadProgress progress) {
    reports.add(new Report(ReadProgress.parse(progress.toBytes()).orElseThrow(), leader.clockMs()));
  }

  void append(RescuePlan newPlan) {
    RescuePlan parsed = RescuePlan.parse(newPlan.toBytes()).orElseThrow();
    plan = parsed.replaces(plan) ? parsed : plan;
  }

  List<Report> reports() {
    return reports;
  }

  RescuePlan plan() {
    return plan;
  }
}
