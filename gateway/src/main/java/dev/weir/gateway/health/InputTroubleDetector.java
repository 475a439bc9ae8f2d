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
import java.util.Optional;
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
    findings.stream()
        .flatMap(each -> each.tables().stream())
        .filter(table -> table.state() != null)
        .flatMap(table -> ofTable(table, bootstrap).stream())
        .filter(
            trouble ->
                troubles.stream().map(Trouble::headline).noneMatch(trouble.headline()::equals))
        .forEachOrdered(troubles::add);
    findings.stream()
        .flatMap(each -> each.slowLanes().stream())
        .forEach(lane -> troubles.add(slowLane(lane)));
    troubles.addAll(BudgetTroubleDetector.of(job, findings));
    return troubles;
  }

  private static Optional<Trouble> ofTable(InputFindings.Table table, String bootstrap) {
    String subject = "table " + table.name();
    String unread = "Until then its windows miss input. They are recounted afterwards.";
    return Optional.ofNullable(
        switch (table.state()) {
          case TOO_LARGE ->
              new Trouble(
                  Cause.NODE,
                  Severity.ALARM,
                  subject,
                  "Table %s does not fit in a node".formatted(table.name()),
                  "That node reads no events until it is started again. " + unread,
                  "Give nodes a larger heap, as with WEIR_JAVA_OPTS=-Xmx8g, or declare fewer columns.");
          case UNKNOWN ->
              new Trouble(
                  Cause.KAFKA,
                  Severity.ALARM,
                  subject,
                  "The rows of table %s are not known".formatted(table.name()),
                  "The job reads no events until it has caught up with topic %s, which is %d s ahead. %s"
                      .formatted(table.topic(), table.lagMs() / 1000, unread),
                  "See that the topic exists, and that nodes may read it and its schemas. Their logs give the error.");
          case HELD_BACK ->
              new Trouble(
                  Cause.BAD_INPUT,
                  Severity.WARNING,
                  subject,
                  "An open transaction holds table %s back".formatted(table.name()),
                  "It has been open on topic %s for %d s. Changes in it or behind it hold only once it ends."
                      .formatted(table.topic(), table.lagMs() / 1000),
                  "Have that topic's producers commit more often, or restart one that hangs.");
          case TOPIC_DELETED ->
              new Trouble(
                  Cause.BAD_INPUT,
                  Severity.WARNING,
                  subject,
                  "Topic %s has been deleted".formatted(table.topic()),
                  "Table %s keeps the %,d rows that it had.".formatted(table.name(), table.rows()),
                  "Make the topic again and fill it. Its rows will replace those.");
          case CURRENT ->
              table.badRows() == 0
                  ? null
                  : new Trouble(
                      Cause.BAD_INPUT,
                      Severity.WARNING,
                      subject,
                      "Table %s has bad rows".formatted(table.name()),
                      "%,d of its %,d rows have a missing or illegal value. Events that need one are invalid, as are all that find no row if its ON column is one."
                          .formatted(table.badRows(), table.rows()),
                      "Write those rows again. To see one, run this with the job's file: weir check --bootstrap %s --job FILE"
                          .formatted(bootstrap));
        });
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

  private static Trouble slowLane(InputFindings.SlowLane lane) {
    return new Trouble(
        Cause.RESULTS,
        Severity.WARNING,
        "low priority: " + String.join(", ", lane.queries()),
        "Queries of low priority are losing ground",
        lane.describe(),
        InputFindings.SlowLane.REMEDY);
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
