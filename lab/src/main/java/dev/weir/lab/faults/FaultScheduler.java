package dev.weir.lab.faults;

import static dev.weir.lab.faults.FaultSequence.WINDOW_MS;

import dev.weir.lab.faults.FaultSequence.Step;
import dev.weir.lab.faults.judge.InjectedFault;
import dev.weir.lab.faults.model.FaultKind;
import dev.weir.lab.faults.model.FaultTarget;
import dev.weir.lab.faults.rig.CurrentRoles;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.Wait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Aims each step at its victim and its moment, and sees it through. For any thread. */
final class FaultScheduler {

  /** Asking Kafka who has a role takes time, so the victim is chosen this far ahead. */
  private static final long AIM_MS = 700;

  private static final int MOST_AIMS = 30;

  private static final Set<FaultKind> RESTARTS =
      Set.of(FaultKind.KILL, FaultKind.STOP, FaultKind.EMPTY_DISK, FaultKind.OLD_DISK);

  private final TestCluster cluster;
  private final CurrentRoles roles;
  private final FaultInjector injector;
  private final Optional<KafkaOperatorFaults> operator;
  private final StartupAnswerProbe firstAnswers;
  private final Set<FaultableHost> inTrouble = ConcurrentHashMap.newKeySet();

  FaultScheduler(
      TestCluster cluster,
      CurrentRoles roles,
      FaultInjector injector,
      Optional<KafkaOperatorFaults> operator,
      StartupAnswerProbe firstAnswers) {
    this.cluster = cluster;
    this.roles = roles;
    this.injector = injector;
    this.operator = operator;
    this.firstAnswers = firstAnswers;
  }

  /** Waits for the step's phase in a window in which its target can be had. */
  InjectedFault strike(Step step) {
    for (int aims = 0; aims < MOST_AIMS; aims++) {
      long earliestMs = System.currentTimeMillis() + AIM_MS;
      long atMs = earliestMs + Math.floorMod(step.phaseMs() - earliestMs, WINDOW_MS);
      Wait.untilTime(atMs - AIM_MS);
      Optional<FaultableHost> victim = candidates(step).filter(inTrouble::add).findFirst();
      Wait.untilTime(atMs);
      if (victim.isPresent() || step.target() == FaultTarget.CLUSTER) {
        try {
          return carryOut(step, victim);
        } finally {
          victim.ifPresent(inTrouble::remove);
        }
      }
    }
    long nowMs = System.currentTimeMillis();
    return new InjectedFault(
        step.fault(), step.target(), "", nowMs, nowMs, nowMs, false, "no such host");
  }

  private InjectedFault carryOut(Step step, Optional<FaultableHost> victim) {
    long startMs = System.currentTimeMillis();
    boolean fired = true;
    String evidence;
    try {
      evidence = victim.isPresent() ? injector.onHost(step, victim.get()) : onCluster(step);
    } catch (RuntimeException e) {
      fired = false;
      evidence = e.toString();
    }
    long undoneMs = System.currentTimeMillis();
    if (RESTARTS.contains(step.fault())) {
      victim.filter(host -> !host.isBroker()).ifPresent(firstAnswers::await);
    }
    boolean back =
        injector.awaitBack(undoneMs, victim.map(List::of).orElseGet(() -> victimsOf(step.fault())))
            && operator.map(o -> o.awaitWholeWindow(undoneMs)).orElse(true);
    if (!back) {
      evidence += roles.underReplicated().map(list -> "; under-replicated: " + list).orElse("");
    }
    return new InjectedFault(
        step.fault(),
        step.target(),
        victim.map(FaultableHost::name).orElse(""),
        startMs,
        undoneMs,
        back ? System.currentTimeMillis() : InjectedFault.NEVER,
        fired,
        evidence);
  }

  private String onCluster(Step step) {
    return step.fault().isOperators() ? operator.orElseThrow().act(step) : injector.onCluster(step);
  }

  private List<FaultableHost> victimsOf(FaultKind fault) {
    return switch (fault) {
      case RETENTION, TENTH_OF_NODES_DOWN, ALL_NODES_DOWN -> cluster.nodes();
      case BLACKOUT -> Stream.concat(cluster.nodes().stream(), cluster.brokers().stream()).toList();
      default -> List.of();
    };
  }

  /** The best fit first. */
  private Stream<FaultableHost> candidates(Step step) {
    Random dice = new Random(step.dice());
    Predicate<FaultableHost> standsBy = node -> roles.isSeated(node) && !roles.publishes(node);
    return switch (step.target()) {
      case READER ->
          Stream.concat(
              among(cluster.nodes(), node -> !roles.isSeated(node) && !roles.publishes(node), dice),
              among(cluster.nodes(), standsBy, dice));
      case PUBLISHER -> among(cluster.nodes(), roles::publishes, dice);
      case STANDBY -> among(cluster.nodes(), standsBy, dice);
      case BROKER ->
          roles.controller().stream()
              .flatMap(c -> among(cluster.brokers(), b -> b != c, dice))
              .toList()
              .stream();
      case CONTROLLER -> roles.controller().stream();
      case GROUP_COORDINATOR -> roles.groupCoordinator().stream();
      case TRANSACTION_COORDINATOR -> roles.transactionCoordinator().stream();
      case CLUSTER -> Stream.empty();
    };
  }

  private static Stream<FaultableHost> among(
      List<FaultableHost> hosts, Predicate<FaultableHost> fits, Random dice) {
    List<FaultableHost> shuffled = new ArrayList<>(hosts);
    Collections.shuffle(shuffled, dice);
    return shuffled.stream().filter(FaultableHost::isAlive).filter(fits);
  }
}
