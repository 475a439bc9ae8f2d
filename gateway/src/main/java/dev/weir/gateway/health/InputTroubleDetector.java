package dev.weir.gateway.health;

import static dev.weir.gateway.health.TroubleFigureFormatter.duration;

import dev.weir.core.job.Job;
import dev.weir.core.loss.InputDoubt;
import dev.weir.engine.InputFindings;
import dev.weir.gateway.health.Trouble.Cause;
import dev.weir.gateway.health.Trouble.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rules of {@link TroubleDetector} about what nodes have found in the input. */
public final class InputTroubleDetector {

  private InputTroubleDetector() {}

  static List<Trouble> of(Job job, HealthEvidence evidence) {
    List<InputFindings> findings =
        evidence.nodes().stream()
            .filter(node -> !node.silent())
            .map(node -> node.status().input())
            .toList();
    String bootstrap =
        evidence.kafka().brokers().stream()
            .filter(KafkaHealthReport.Broker::up)
            .map(KafkaHealthReport.Broker::address)
            .findFirst()
            .orElse("HOST:PORT");
    List<InputDoubt> doubts = findings.stream().flatMap(each -> each.doubts().stream()).toList();
    List<Trouble> troubles = new ArrayList<>(ofDoubts(doubts, bootstrap, job.namespace()));
    Map<Integer, Long> behindMs = new TreeMap<>();
    findings.stream()
        .flatMap(each -> each.slowClocks().stream())
        .forEach(clock -> behindMs.merge(clock.broker(), clock.behindMs(), Math::max));
    behindMs.forEach((broker, ms) -> troubles.add(slowClock(job, broker, ms)));
    return troubles;
  }

  /** One for each stretch of time, with the command that accepts it. */
  public static List<Trouble> ofDoubts(
      List<InputDoubt> doubts, String bootstrap, String namespace) {
    return InputDoubt.joined(doubts).stream()
        .map(
            doubt ->
                new Trouble(
                    Cause.RESULTS,
                    Severity.ALARM,
                    "time in doubt",
                    "The input %s is in doubt".formatted(doubt),
                    InputDoubt.CAUSE
                        + ". Totals over that time have no upper bound, and it has no bill.",
                    doubt.advice(bootstrap, namespace)))
        .toList();
  }

  private static Trouble slowClock(Job job, int broker, long behindMs) {
    return new Trouble(
        Cause.KAFKA,
        behindMs > job.deadlineMs() ? Severity.ALARM : Severity.WARNING,
        "broker " + broker,
        "The clock of Kafka broker %d is %s behind".formatted(broker, duration(behindMs)),
        "The partitions that it leads close each window that much later. Results that cannot wait"
            + " so long miss input until they are recounted.",
        "Bring that machine's clock into step, as with NTP.");
  }
}
