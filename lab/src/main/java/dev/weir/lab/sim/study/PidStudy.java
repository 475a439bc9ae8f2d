package dev.weir.lab.sim.study;

import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.sim.cluster.Blueprint;
import dev.weir.lab.sim.rival.CentralPid;
import dev.weir.lab.sim.rival.CentralPid.Tuning;
import dev.weir.lab.traffic.Bursts;
import dev.weir.lab.verify.audit.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The two loops against a central PID on latency. For each period and delay the PID is given the
 * gains, out of a grid, that do best on the very traffic by which it is then judged.
 */
@Command(name = "pid", description = "Compare the two loops with a central PID on latency.")
public final class PidStudy extends Study {

  private static final int WINDOWS = 8;

  private record Workload(String name, Fleet fleet, Bursts bursts) {}

  private static final List<Workload> WORKLOADS =
      List.of(
          new Workload("5x", Fleet.SIZED, Bursts.step(17_000, 40_000, 5)),
          new Workload("5x, undersized", Fleet.UNDERSIZED, Bursts.step(17_000, 40_000, 5)),
          new Workload("flapping", Fleet.SIZED, new Bursts(10_000, 3_000, 7_000, 5, 0)));

  private record Entry(String name, String gains, List<Response> responses) {
    long missed() {
      return responses.stream().mapToLong(Response::windowsMissed).sum();
    }

    double good() {
      return responses.stream().mapToDouble(r -> r.summary().goodByGroup()).sum();
    }
  }

  @Option(names = "--readers", description = "Default: ${DEFAULT-VALUE}.")
  private int readers = 20;

  @Override
  void run() {
    Function<Workload, Response> product =
        load -> Response.of(fleet(load).withPlanDelayMs(3_000), WINDOWS, cluster -> {});
    List<Entry> entries =
        List.of(
            new Entry("two loops, plan 3 s late", "-", inParallel(WORKLOADS, product)),
            tuned("PID each 0.1 s, no delay", 100, 0),
            tuned("PID each 1 s, no delay", 1_000, 0),
            tuned("PID each 1 s, 3 s late", 1_000, 3_000),
            tuned("PID each window", 10_000, 0));
    Table table =
        new Table(
            "controller",
            "kp, ki, kd",
            "load",
            "late or incomplete",
            "worst lag",
            "switches",
            "good",
            "decoded");
    for (Entry entry : entries) {
      for (int i = 0; i < WORKLOADS.size(); i++) {
        Response response = entry.responses().get(i);
        Report.Summary summary = response.summary();
        table.add(
            entry.name(),
            entry.gains(),
            WORKLOADS.get(i).name(),
            response.windowsMissed() + " of " + WINDOWS,
            "%.2f s".formatted(response.worstLagS()),
            response.mostSwitches(),
            percent(summary.goodByGroup(), 1),
            percent((double) summary.eventsDecoded() / summary.events(), 1));
      }
    }
    print(table);
    plot("pid.svg", () -> figure(List.of(entries.get(0), entries.get(2), entries.get(3))));
  }

  private Entry tuned(String name, long periodMs, long delayMs) {
    List<Tuning> grid = new ArrayList<>();
    for (double kp : List.of(0.1, 0.3, 1.0, 3.0)) {
      for (double ki : List.of(0.03, 0.15, 0.75)) {
        Stream.of(0.0, kp / 4).forEach(kd -> grid.add(new Tuning(kp, ki, kd, periodMs, delayMs)));
      }
    }
    Function<Tuning, Entry> trial =
        tuning ->
            new Entry(
                name,
                tuning.kp() + ", " + tuning.ki() + ", " + tuning.kd(),
                WORKLOADS.stream().map(load -> respond(load, tuning)).toList());
    return Collections.min(
        inParallel(grid, trial),
        Comparator.comparingLong(Entry::missed).thenComparingDouble(entry -> -entry.good()));
  }

  private Response respond(Workload load, Tuning tuning) {
    CentralPid pid = new CentralPid(tuning);
    return Response.of(
        fleet(load).withControllers(pid::follower),
        WINDOWS,
        cluster -> pid.observe(cluster.elapsedMs(), Response.worstLagS(cluster.readers())));
  }

  private Blueprint fleet(Workload load) {
    return load.fleet().under(load.bursts(), readers, seed());
  }

  private static Figure figure(List<Entry> entries) {
    List<Chart> charts = new ArrayList<>();
    for (int row = 0; row < 2; row++) {
      for (Entry entry : entries) {
        charts.add(entry.responses().get(0).charts(entry.name()).get(row));
      }
    }
    return new Figure(
        "A fivefold step from 17 s to 57 s. ./weir simulate pid", entries.size(), charts);
  }
}
