package dev.weir.lab.faults.slowness;

import static dev.weir.lab.firehose.WindowReport.WINDOW_MS;

import dev.weir.cli.local.ChildProcess;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.NetworkLink;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.lab.faults.slowness.DisturbanceEpisode.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Does things to a cluster, one at a time, and takes evidence from the kernel that each happened. A
 * whole undisturbed window comes before each, to compare with.
 */
final class DisturbanceInjector {

  private static final long EARLIEST_MS = -3000;
  private static final long LATEST_MS = 1000;
  private static final long SLOW_BROKER_MS = 60_000;
  private static final int KILLED = 128 + 9;

  /** A queue this long is enough for TCP to fill a narrow link. */
  private static final int QUEUE_MS = 50;

  /** What was seen, and whether it shows the intended effect. */
  private record Evidence(boolean fired, String text) {
    Evidence(boolean fired, String format, Object... figures) {
      this(fired, String.format(Locale.ROOT, format, figures));
    }
  }

  private final OverloadedCluster cluster;
  private final Random dice;
  private final List<Kind> deck = new ArrayList<>();

  DisturbanceInjector(OverloadedCluster cluster, long seed) {
    this.cluster = cluster;
    dice = new Random(new Random(seed).nextLong());
  }

  /** Disturbs a random node. Kinds are dealt from a shuffled deck, so each is as frequent. */
  DisturbanceEpisode oneNode() {
    if (deck.isEmpty()) {
      Stream.of(Kind.values()).filter(k -> k.experiment == ExperimentKind.NODES).forEach(deck::add);
      Collections.shuffle(deck, dice);
    }
    Kind kind = deck.remove(0);
    FaultableHost victim = cluster.nodes().get(dice.nextInt(cluster.nodes().size()));
    long startMs = nearClose();
    NetworkLink.Bytes perWindow = bytesInWindowBefore(startMs, victim);
    String who = cluster.describe(victim);
    startMs = System.currentTimeMillis();
    Evidence evidence =
        switch (kind) {
          case PAUSE -> pause(victim, dice.nextLong(200, 5001));
          case BUSY_NEIGHBOUR -> crowd(victim);
          case SLOW_LINK -> slowLink(victim, perWindow.received());
          case KILL -> kill(List.of(victim));
          case CUT_OFF -> cutOff(victim);
          default -> throw new IllegalArgumentException(kind + " is not for one node");
        };
    return ended(kind, startMs, List.of(victim), who, evidence);
  }

  /**
   * Pauses a random reader for a second, crowds it or kills it, by turns. Half of the strikes come
   * in the last 2 s before a close or just after it, and the rest at any time in its window.
   */
  DisturbanceEpisode oneReader(int turn, long closeMs) {
    Kind kind = List.of(Kind.PAUSE, Kind.BUSY_NEIGHBOUR, Kind.KILL).get(turn % 3);
    FaultableHost victim = cluster.readers().get(dice.nextInt(cluster.readers().size()));
    Wait.untilTime(closeMs + dice.nextLong(dice.nextBoolean() ? -2000 : 500 - WINDOW_MS, 500));
    long startMs = System.currentTimeMillis();
    Evidence evidence =
        switch (kind) {
          case PAUSE -> pause(victim, 1000);
          case BUSY_NEIGHBOUR -> crowd(victim);
          default -> kill(List.of(victim));
        };
    return ended(kind, startMs, List.of(victim), cluster.describe(victim), evidence);
  }

  /** The close of the first window that starts from now on. */
  static long nextWholeWindowsCloseMs() {
    return WindowArithmetic.next(System.currentTimeMillis(), WINDOW_MS) + WINDOW_MS;
  }

  DisturbanceEpisode tenthOfNodes() {
    List<FaultableHost> nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, dice);
    List<FaultableHost> victims = nodes.subList(0, Math.max(2, (nodes.size() + 9) / 10));
    Wait.untilTime(nearClose());
    String who = String.join(" and ", victims.stream().map(cluster::describe).toList());
    return ended(Kind.TENTH_KILLED, System.currentTimeMillis(), victims, who, kill(victims));
  }

  DisturbanceEpisode rollingRestart() {
    Wait.untilTime(afterQuietWindow());
    long startMs = System.currentTimeMillis();
    int restarted = 0;
    for (FaultableHost node : cluster.nodes()) {
      boolean wasRunning = node.isAlive();
      node.stop();
      node.start();
      restarted +=
          cluster.awaitBack(List.of(node), System.currentTimeMillis()) && wasRunning ? 1 : 0;
    }
    int all = cluster.nodes().size();
    Evidence evidence = new Evidence(restarted == all, "%d of %d came back", restarted, all);
    return ended(Kind.ROLLING_RESTART, startMs, List.of(), "every node", evidence);
  }

  /** Caps what a broker sends at half of what it sent in the last ten seconds. */
  DisturbanceEpisode slowBroker() {
    FaultableHost broker = cluster.brokers().get(dice.nextInt(cluster.brokers().size()));
    long dueMs = afterQuietWindow() + dice.nextLong(WINDOW_MS - 2000);
    double asked = megabits(bytesInWindowBefore(dueMs, broker).sent(), WINDOW_MS);
    long startMs = System.currentTimeMillis();
    long sentBefore = broker.link().bytes().sent();
    long held =
        broker.link().throttleOutput((int) Math.max(1, asked / 2), QUEUE_MS, SLOW_BROKER_MS);
    double sent = megabits(broker.link().bytes().sent() - sentBefore, SLOW_BROKER_MS);
    Evidence evidence =
        new Evidence(
            held > 0 && sent < 0.55 * asked,
            "sent %.0f Mbit/s, down from %.0f; packets were held %d times",
            sent,
            asked,
            held);
    return ended(Kind.SLOW_BROKER, startMs, List.of(), broker.name(), evidence);
  }

  private Evidence pause(FaultableHost victim, long holdMs) {
    String state = victim.freeze(holdMs);
    return new Evidence(state.equals("T"), "in state %s after %d ms", state, holdMs);
  }

  /** Beside a node that never rests, one neighbour should still get about half of the core. */
  private Evidence crowd(FaultableHost victim) {
    long holdMs = dice.nextLong(3000, 8001);
    List<String> spin = cluster.coreOf(victim).pin(List.of("sh", "-c", "while :; do :; done"));
    List<ChildProcess> neighbours =
        Stream.generate(() -> ChildProcess.start(spin, cluster.folder().resolve("neighbours.log")))
            .limit(dice.nextInt(1, 4))
            .toList();
    Wait.millis(holdMs);
    long takenMs = neighbours.stream().mapToLong(DisturbanceInjector::cpuMs).sum();
    neighbours.forEach(ChildProcess::kill);
    return new Evidence(
        takenMs > holdMs / 5,
        "%d neighbours took %d of %d ms on its core",
        neighbours.size(),
        takenMs,
        holdMs);
  }

  private static long cpuMs(ChildProcess child) {
    return ProcessHandle.of(child.pid())
        .flatMap(process -> process.info().totalCpuDuration())
        .orElse(Duration.ZERO)
        .toMillis();
  }

  /** Narrows the way to a node to between a tenth and a half of what it has been receiving. */
  private Evidence slowLink(FaultableHost victim, long bytesPerWindow) {
    long holdMs = dice.nextLong(3000, 8001);
    double usual = megabits(bytesPerWindow, WINDOW_MS);
    int cap = (int) Math.max(1, usual * dice.nextDouble(0.1, 0.5));
    long held = victim.link().throttle(cap, QUEUE_MS, holdMs);
    return new Evidence(
        held > 0,
        "%d Mbit/s for %d ms, down from %.0f; packets were held %d times",
        cap,
        holdMs,
        usual,
        held);
  }

  private Evidence cutOff(FaultableHost victim) {
    long holdMs = dice.nextLong(1000, 8001);
    long lost = victim.link().cutOff(holdMs);
    return new Evidence(lost > 0, "%d packets lost in %d ms", lost, holdMs);
  }

  private Evidence kill(List<FaultableHost> victims) {
    long holdMs = dice.nextLong(3001);
    List<Integer> codes = victims.parallelStream().map(FaultableHost::kill).toList();
    Wait.millis(holdMs);
    victims.forEach(FaultableHost::start);
    return new Evidence(
        codes.stream().allMatch(code -> code == KILLED),
        "exit codes %s; started again after %d ms",
        codes,
        holdMs);
  }

  private DisturbanceEpisode ended(
      Kind kind, long startMs, List<FaultableHost> victims, String who, Evidence seen) {
    cluster.awaitBack(victims, System.currentTimeMillis());
    long endMs = System.currentTimeMillis();
    String evidence = who + ", " + seen.text();
    return new DisturbanceEpisode(
        kind, startMs, endMs, seen.fired(), evidence, cluster.readers().size());
  }

  /** The deadline of the first window that starts from now on. */
  static long afterQuietWindow() {
    return nextWholeWindowsCloseMs() + 2000;
  }

  /** A random time near the close after that one. */
  private long nearClose() {
    long closeMs = WindowArithmetic.next(afterQuietWindow(), WINDOW_MS);
    return closeMs + dice.nextLong(EARLIEST_MS, LATEST_MS);
  }

  /** Waits until a time, and says what crossed a host's link in the ten seconds before it. */
  private static NetworkLink.Bytes bytesInWindowBefore(long timeMs, FaultableHost host) {
    Wait.untilTime(timeMs - WINDOW_MS);
    NetworkLink.Bytes before = host.link().bytes();
    Wait.untilTime(timeMs);
    NetworkLink.Bytes after = host.link().bytes();
    return new NetworkLink.Bytes(
        after.sent() - before.sent(), after.received() - before.received());
  }

  private static double megabits(long bytes, long inMs) {
    return 8.0 * bytes / 1000 / inMs;
  }
}
