package dev.weir.lab.faults;

import dev.weir.lab.faults.FaultSequence.Step;
import dev.weir.lab.faults.model.FaultKind;
import dev.weir.lab.faults.rig.CurrentRoles;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.NetworkLink;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Does each fault, holds it and undoes it. Each method returns evidence that the fault fired, taken
 * from the kernel or the victim and not from the plan, and throws if there is none.
 */
final class FaultInjector {

  static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(2);

  private static final int KILLED = 128 + 9;
  private static final String ASSIGNED = "Reading partitions";

  private final TestCluster cluster;
  private final CurrentRoles roles;
  private final ForgedRecordWriter forgeries;
  private final RollingVerifier verifier;

  FaultInjector(
      TestCluster cluster,
      CurrentRoles roles,
      ForgedRecordWriter forgeries,
      RollingVerifier verifier) {
    this.cluster = cluster;
    this.roles = roles;
    this.forgeries = forgeries;
    this.verifier = verifier;
  }

  String onHost(Step step, FaultableHost victim) {
    long holdMs = step.holdMs();
    Random dice = new Random(step.dice());
    return switch (step.fault()) {
      case KILL -> restart(victim, kill(victim), holdMs);
      case FREEZE -> freeze(victim, holdMs);
      case STOP -> restart(victim, stop(victim), holdMs);
      case EMPTY_DISK ->
          restart(victim, kill(victim) + ", " + some(victim.wipeDisk(), "files deleted"), holdMs);
      case OLD_DISK -> oldDisk(victim, holdMs);
      case FULL_DISK -> expect("0", victim.fillDisk(holdMs), "file size limit");
      case CUT_OFF, DEAF, MUTE, SPLIT, LOSS ->
          some(victim.link().drop(matches(step.fault(), victim, dice), holdMs), "packets dropped");
      case DELAY -> some(victim.link().throttle(dice.nextInt(5, 40), 500, holdMs), "packets held");
      case CLOCK_AHEAD -> shiftClock(victim, dice.nextInt(3, 9), holdMs);
      case CLOCK_BEHIND -> shiftClock(victim, -dice.nextInt(3, 9), holdMs);
      case FROZEN_HEIR -> frozenHeir(victim, holdMs);
      default -> throw new IllegalArgumentException(step.fault() + " is not for one host");
    };
  }

  String onCluster(Step step) {
    Random dice = new Random(step.dice());
    return switch (step.fault()) {
      case REPEATED_PARTIALS -> some(forgeries.repeatPartials(), "copies acknowledged");
      case CORRUPT_PARTIALS -> some(forgeries.corruptPartials(dice), "bad records acknowledged");
      case REPEATED_BATCH -> some(forgeries.repeatInput(), "copies acknowledged");
      case SCALE_OUT -> scaleOut(step.holdMs());
      case ROLLING_NODES -> roll(cluster.nodes());
      case ROLLING_BROKERS -> roll(cluster.brokers());
      case RETENTION -> retention(step.holdMs(), dice);
      case TENTH_OF_NODES_DOWN -> killTenth(step.holdMs(), dice);
      case ALL_NODES_DOWN -> outage(List.of(), step.holdMs());
      case BLACKOUT -> outage(cluster.brokers(), step.holdMs());
      default -> throw new IllegalArgumentException(step.fault() + " is for one host");
    };
  }

  /** Whether they all came back in time. */
  boolean awaitBack(List<FaultableHost> hosts) {
    return awaitBack(System.currentTimeMillis(), hosts);
  }

  boolean awaitBack(long sinceMs, List<FaultableHost> hosts) {
    Duration left = RECOVERY_PATIENCE.minusMillis(System.currentTimeMillis() - sinceMs);
    return Wait.until(left, () -> hosts.stream().allMatch(host -> roles.isBack(host, sinceMs)));
  }

  private static String kill(FaultableHost victim) {
    return expect(KILLED, victim.kill(), "exit code");
  }

  private static String stop(FaultableHost victim) {
    return "exit code " + victim.stop();
  }

  private static String restart(FaultableHost victim, String evidence, long holdMs) {
    Wait.millis(holdMs);
    victim.start();
    return evidence;
  }

  private static String freeze(FaultableHost victim, long holdMs) {
    return expect("T", victim.freeze(holdMs), "process state");
  }

  /** The copy is made of a stopped host, so that it is a disk that really was. */
  private String oldDisk(FaultableHost victim, long holdMs) {
    kill(victim);
    victim.copyDisk();
    victim.start();
    awaitBack(List.of(victim));
    Wait.millis(holdMs);
    return restart(victim, kill(victim) + ", " + some(victim.restoreDisk(), "newer files lost"), 0);
  }

  private List<String> matches(FaultKind fault, FaultableHost victim, Random dice) {
    NetworkLink link = victim.link();
    return switch (fault) {
      case DEAF -> List.of(link.inward());
      case MUTE -> List.of(link.outward());
      case SPLIT -> {
        List<FaultableHost> others =
            cluster.brokers().stream().filter(broker -> broker != victim).toList();
        NetworkLink other = others.get(dice.nextInt(others.size())).link();
        yield List.of(link.outward() + " " + other.inward(), other.outward() + " " + link.inward());
      }
      case LOSS -> {
        String sometimes = " numgen random mod 100 < " + dice.nextInt(2, 21);
        yield List.of(link.inward() + sometimes, link.outward() + sometimes);
      }
      default -> List.of(link.inward(), link.outward());
    };
  }

  private static String shiftClock(FaultableHost victim, int seconds, long holdMs) {
    victim.clock().shift(seconds);
    try {
      Wait.millis(holdMs);
      long beforeMs = System.currentTimeMillis();
      long trueMs = victim.readClockMs() - seconds * 1000L;
      boolean isShifted = trueMs > beforeMs - 1000 && trueMs <= System.currentTimeMillis();
      return expect(true, isShifted, "its clock is off by %+d s:".formatted(seconds));
    } finally {
      victim.clock().shift(0);
    }
  }

  private String frozenHeir(FaultableHost victim, long holdMs) {
    Map<FaultableHost, Long> before =
        cluster.nodes().stream()
            .collect(Collectors.toMap(Function.identity(), n -> n.logged(ASSIGNED)));
    List<FaultableHost> heirs = new ArrayList<>();
    kill(victim);
    try {
      Wait.until(
          RECOVERY_PATIENCE,
          () ->
              heirs.addAll(
                  cluster.nodes().stream()
                      .filter(n -> n.logged(ASSIGNED) > before.get(n))
                      .toList()));
      some(heirs.size(), "heirs");
      return heirs.get(0) + ", " + freeze(heirs.get(0), holdMs);
    } finally {
      victim.start();
    }
  }

  private String scaleOut(long holdMs) {
    cluster.spare().start();
    boolean joined = awaitBack(List.of(cluster.spare()));
    Wait.millis(holdMs);
    return stop(cluster.spare()) + ", " + expect(true, joined, "it was given partitions:");
  }

  private String roll(List<FaultableHost> hosts) {
    for (FaultableHost host : hosts) {
      restart(host, stop(host), 0);
      expect(true, awaitBack(List.of(host)), host + " came back:");
    }
    return hosts.size() + " restarted";
  }

  /** The truth is taken before the deletion, so that the bounds can still be held to it. */
  private String retention(long holdMs, Random dice) {
    long downMs = System.currentTimeMillis();
    cluster.nodes().forEach(FaultInjector::kill);
    try {
      Wait.millis(holdMs);
      long deleted = verifier.deleteInputBefore(downMs + dice.nextLong(2000, 12_000));
      return some(deleted, "events deleted");
    } finally {
      cluster.nodes().forEach(FaultableHost::start);
    }
  }

  private String killTenth(long holdMs, Random dice) {
    List<FaultableHost> nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, dice);
    List<FaultableHost> victims = nodes.subList(0, Math.max(2, (nodes.size() + 9) / 10));
    victims.parallelStream().forEach(FaultInjector::kill);
    Wait.millis(holdMs);
    victims.forEach(FaultableHost::start);
    return victims + " killed";
  }

  private String outage(List<FaultableHost> brokers, long holdMs) {
    List<FaultableHost> all = new ArrayList<>(brokers);
    all.addAll(cluster.nodes());
    all.forEach(FaultInjector::kill);
    Wait.millis(holdMs);
    all.forEach(FaultableHost::start);
    return all.size() + " killed";
  }

  static String expect(Object wanted, Object found, String what) {
    if (!wanted.equals(found)) {
      throw new IllegalStateException(what + " " + found + ", not " + wanted);
    }
    return what + " " + found;
  }

  static String some(long count, String what) {
    if (count <= 0) {
      throw new IllegalStateException("no " + what);
    }
    return count + " " + what;
  }
}
