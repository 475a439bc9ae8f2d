package dev.weir.engine.cluster;

import dev.weir.engine.cluster.WorkPlacement.Member;
import dev.weir.engine.status.NodeStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Estimates how much work a CPU of each node does, where 1 is typical. Machines of one kind differ
 * twofold, mostly by how busy their hosts are, and the slowest reader sets every group's accuracy.
 *
 * <p>An event's cost changes with the load and with what is shed, so nodes are compared only with
 * each other, over the same seconds. That works before a burst as well as during one. An estimate
 * changes only if it has been wrong in one direction for several windows, since among dozens of
 * nodes one is always having a bad moment.
 *
 * <p>Among nearly idle readers, ordinary differences do not matter. But each close waits for one
 * that is <i>starved</i>, however little it has to read, so that one gives up most or all of it.
 */
final class NodeSpeedEstimator {

  /** A node's first reports are ignored, since its code is still being compiled. */
  private static final int REPORTS_WHILE_COLD = 10;

  private static final int REPORTS_COMPARED = 5;

  /** Below this share of their capacity, even a fivefold burst would fit, and costs are noisy. */
  private static final double BUSY_ENOUGH = 0.12;

  /** Fixed costs exaggerate differences: a ratio of 2.2 before a burst was 1.8 during it. */
  private static final double DAMPING = 0.75;

  private static final double CLEAR_RATIO = 1.2;
  private static final int LASTING_WINDOWS = 3;

  /**
   * A node that is wrongly taken to be fast makes a window late, and one taken to be slow does not.
   */
  private static final int LASTING_WINDOWS_IF_FASTER = 9;

  /** Of their capacity, as in a burst. */
  private static final double BUSY = 0.4;

  private static final double OVERLOADED = 0.9;
  private static final double MOST_RATIO = 2;

  /** Idle readers differ by up to three times, with the age of their compiled code. */
  private static final double STARVED_BELOW = 0.25;

  private static final double STARVED_SPEED = 0.125;

  /** A starved node that has nothing to read cannot be measured, so it is then tried again. */
  private static final int WINDOWS_UNTIL_TRIED_AGAIN = 60;

  private static final class Reports {
    final ArrayDeque<NodeStatus> recent = new ArrayDeque<>();
    int heard;
    int windowsOverloaded;
    int windowsMisjudged;
    int windowsUnmeasured;

    /** The sum, over those windows, of the log of its measured speed over the believed one. */
    double logErrors;

    void endWindow(double errorRatio) {
      windowsUnmeasured = recent.isEmpty() ? windowsUnmeasured + 1 : 0;
      long overloaded =
          recent.stream().filter(its -> its.decodedShare() < 1 || useOf(its) > OVERLOADED).count();
      windowsOverloaded = 2 * overloaded > REPORTS_COMPARED ? windowsOverloaded + 1 : 0;
      double error = Math.log(errorRatio);
      boolean isClear = Math.abs(error) > Math.log(CLEAR_RATIO);
      if (!isClear || error * logErrors < 0) {
        forgetErrors();
      }
      windowsMisjudged += isClear ? 1 : 0;
      logErrors += isClear ? error : 0;
    }

    boolean isLongMisjudged() {
      return windowsMisjudged >= (logErrors < 0 ? LASTING_WINDOWS : LASTING_WINDOWS_IF_FASTER);
    }

    void forgetErrors() {
      windowsMisjudged = 0;
      logErrors = 0;
    }

    boolean isSampling() {
      return recent.stream().allMatch(status -> status.decodedShare() < 1);
    }
  }

  private final Map<String, Reports> byNode = new HashMap<>();
  private final Map<String, Double> believed = new HashMap<>();

  /**
   * Sets which nodes to follow, and forgets the rest. A new one starts with the speed that an
   * earlier leader gave it.
   */
  void follow(List<Member> members) {
    List<String> nodes = members.stream().map(Member::node).toList();
    byNode.keySet().retainAll(nodes);
    believed.keySet().retainAll(nodes);
    for (Member member : members) {
      byNode.putIfAbsent(member.node(), new Reports());
      believed.putIfAbsent(member.node(), member.speed());
    }
  }

  double of(String node) {
    return believed.get(node);
  }

  void hear(NodeStatus status) {
    Reports reports = byNode.get(status.node());
    if (reports == null || ++reports.heard <= REPORTS_WHILE_COLD) {
      return;
    }
    if (status.partitions().isEmpty() || status.exactThroughput() <= 0) {
      reports.recent.clear();
    } else if (reports.recent.add(status) && reports.recent.size() > REPORTS_COMPARED) {
      reports.recent.remove();
    }
  }

  /**
   * Whether partitions are best left where they are: readers are busy, and none has been overloaded
   * for long. A handover then costs more than a better balance gains.
   */
  boolean isBusyButCoping() {
    return mean(warm(), NodeSpeedEstimator::useOf) > BUSY
        && byNode.values().stream().allMatch(each -> each.windowsOverloaded < LASTING_WINDOWS);
  }

  private static double useOf(NodeStatus status) {
    return status.eventsPerSecond() / status.exactThroughput();
  }

  private List<Reports> warm() {
    return byNode.values().stream().filter(each -> each.recent.size() == REPORTS_COMPARED).toList();
  }

  /** Call once a window. */
  void compareNodes() {
    Map<String, Double> measured = measure();
    byNode.forEach(
        (node, reports) -> reports.endWindow(measured.getOrDefault(node, of(node)) / of(node)));
  }

  /** Corrects the estimates that have long been wrong, and says whether there were any. */
  boolean revise() {
    boolean hasChanged = false;
    for (var entry : byNode.entrySet()) {
      Reports reports = entry.getValue();
      if (reports.isLongMisjudged()) {
        // A saturated node's estimate moves only half way, since it looks slower than it will once
        // it has less to do.
        double step = reports.isSampling() ? 0.5 : 1;
        double ratio = Math.exp(step * reports.logErrors / reports.windowsMisjudged);
        believed.put(entry.getKey(), limited(of(entry.getKey()) * ratio, STARVED_SPEED));
        reports.forgetErrors();
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  private static double limited(double speed, double least) {
    return Math.max(least, Math.min(MOST_RATIO, speed));
  }

  /**
   * Measures the nodes' relative speeds. While most nodes are exact it compares their exact
   * throughputs, using the last one known for a node that is now sampling. Once most are sampling
   * it compares their scan throughputs.
   */
  private Map<String, Double> measure() {
    List<Reports> warm = warm();
    List<Reports> sampling = warm.stream().filter(Reports::isSampling).toList();
    Map<String, Double> speeds;
    if (mean(warm, NodeSpeedEstimator::useOf) < BUSY_ENOUGH) {
      speeds = amongIdle(warm);
    } else {
      speeds =
          2 * sampling.size() > warm.size()
              ? compare(sampling, NodeStatus::scanThroughput, 1)
              : compare(warm, NodeStatus::exactThroughput, DAMPING);
      speeds.replaceAll((node, speed) -> limited(speed, 1 / MOST_RATIO));
    }
    byNode.forEach(
        (node, reports) -> {
          if (isTakenAsStarved(node) && reports.windowsUnmeasured >= WINDOWS_UNTIL_TRIED_AGAIN) {
            speeds.put(node, 1.0);
          }
        });
    return speeds;
  }

  /** Names only the nodes that are starved, or no longer are. One with few events may seem slow. */
  private Map<String, Double> amongIdle(List<Reports> warm) {
    Map<String, Double> speeds = new HashMap<>();
    if (!warm.isEmpty()) {
      compare(warm, NodeStatus::exactThroughput, 1)
          .forEach(
              (node, speed) -> {
                double use = mean(List.of(byNode.get(node)), NodeSpeedEstimator::useOf);
                if (speed < STARVED_BELOW && use >= BUSY_ENOUGH) {
                  speeds.put(node, STARVED_SPEED);
                } else if (isTakenAsStarved(node) && speed >= 1 / MOST_RATIO) {
                  speeds.put(node, 1.0);
                }
              });
    }
    return speeds;
  }

  private boolean isTakenAsStarved(String node) {
    return isStarved(of(node));
  }

  static boolean isStarved(double speed) {
    return speed > 0 && speed < 1 / MOST_RATIO;
  }

  /** The relative speeds of some nodes, scaled so that the median node's is as believed. */
  private Map<String, Double> compare(
      List<Reports> peers, ToDoubleFunction<NodeStatus> capacity, double damping) {
    // A partition is read by one thread, so a node with few partitions cannot use all its CPUs.
    ToDoubleFunction<NodeStatus> throughput =
        s ->
            damping
                * Math.log(capacity.applyAsDouble(s) / Math.min(s.cpus(), s.partitions().size()));
    double[] shifts =
        peers.stream()
            .mapToDouble(
                peer ->
                    mean(List.of(peer), s -> Math.log(of(s.node())) - throughput.applyAsDouble(s)))
            .sorted()
            .toArray();
    double shift = (shifts[(shifts.length - 1) / 2] + shifts[shifts.length / 2]) / 2;
    Map<String, Double> speeds = new HashMap<>();
    for (Reports peer : peers) {
      double speed = Math.exp(mean(List.of(peer), throughput) + shift);
      speeds.put(peer.recent.element().node(), speed);
    }
    return speeds;
  }

  private static double mean(List<Reports> nodes, ToDoubleFunction<NodeStatus> figure) {
    return nodes.stream().flatMap(n -> n.recent.stream()).mapToDouble(figure).average().orElse(0);
  }
}
