package dev.weir.gateway.health;

import static dev.weir.gateway.health.TroubleFigureFormatter.clock;
import static dev.weir.gateway.health.TroubleFigureFormatter.duration;
import static dev.weir.gateway.health.TroubleFigureFormatter.list;
import static dev.weir.gateway.health.TroubleFigureFormatter.named;
import static dev.weir.gateway.health.TroubleFigureFormatter.percent;
import static dev.weir.gateway.health.TroubleFigureFormatter.whole;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.ShardAdvice;
import dev.weir.gateway.health.Trouble.Cause;
import dev.weir.gateway.health.Trouble.Severity;
import dev.weir.query.decode.KeyCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules that turn evidence into troubles. Nodes report through Kafka, so while Kafka takes no
 * writes their silence says nothing about them, and neither does the producers'.
 */
public final class TroubleDetector {

  /** After Kafka recovers, nodes and producers get this long to be heard from again. */
  private static final long RECOVERY_MS = 8000;

  private static final long NO_INPUT_MS = 8000;

  /**
   * If the last window had this many events, a silent input is unlikely to be an ordinary gap
   * between events.
   */
  private static final long BUSY_WINDOW_EVENTS = 100;

  private static final long BAD_INPUT_MS = 30_000;

  private final Job job;
  private final HealthEvidence evidence;
  private final long nowMs;
  private final List<Trouble> troubles = new ArrayList<>();

  private TroubleDetector(Job job, HealthEvidence evidence) {
    this.job = job;
    this.evidence = evidence;
    nowMs = evidence.nowMs();
  }

  /**
   * The troubles, with the headline first. That is the worst fault, which is listed ahead of its
   * effect on results.
   */
  public static List<Trouble> of(Job job, HealthEvidence evidence) {
    return new TroubleDetector(job, evidence).all();
  }

  private List<Trouble> all() {
    KafkaHealthReport kafka = evidence.kafka();
    ofBrokers(kafka).ifPresent(troubles::add);
    checkInputTopic(job.topic(), kafka.input());
    new TreeMap<>(kafka.otherInputs()).forEach(this::checkInputTopic);
    boolean kafkaWorks = !kafka.unreachable() && nowMs - kafka.lastStuckMs() > RECOVERY_MS;
    if (kafkaWorks && evidence.current()) {
      troubles.addAll(NodeTroubleDetector.absences(evidence.nodes(), nowMs));
      // Nodes cannot read a misconfigured topic, and that must not be reported as slowness or
      // overload.
      if (kafka.hasFitInputs()) {
        NodeTroubleDetector.fetchQuota(evidence.nodes()).ifPresent(troubles::add);
        troubles.addAll(NodeTroubleDetector.slowNodes(evidence.nodes()));
        sureSilences().forEach(this::reportSilence);
        checkNoInput(kafka);
        checkOverload(kafka.input());
      }
    } else if (troubles.isEmpty()) {
      troubles.add(kafkaWorks ? gatewayBehind() : recovering(kafka));
    }
    troubles.addAll(InputTroubleDetector.of(job, evidence));
    checkDeadLetters();
    checkRoom();
    evidence
        .unused()
        .forEach(
            (query, lately) -> lately.trouble(query, job.tolerance()).ifPresent(troubles::add));
    boolean explained = troubles.stream().anyMatch(TroubleDetector::explainsResults);
    if (evidence.current()) {
      troubles.addAll(
          ofResults(
              explained
                  ? "This follows from the trouble above."
                  : "Look at where the window's time went, and at the nodes' recent errors."));
    }
    troubles.sort(
        Comparator.comparing((Trouble each) -> !explainsResults(each))
            .thenComparing(Trouble::severity)
            .thenComparing(Trouble::cause));
    return List.copyOf(troubles);
  }

  private static boolean explainsResults(Trouble trouble) {
    return trouble.severity() != Severity.NOTICE
        && switch (trouble.cause()) {
          case KAFKA, NODE -> true;
          case BAD_INPUT -> trouble.severity() == Severity.ALARM;
          default -> false;
        };
  }

  /** What is wrong with the brokers, which can be known when nothing else can. */
  public static Optional<Trouble> ofBrokers(KafkaHealthReport kafka) {
    if (kafka.unreachable()) {
      return Optional.of(
          new Trouble(
              Cause.KAFKA,
              Severity.ALARM,
              "",
              "Kafka cannot be reached",
              "No broker answers, so nothing is known about Weir's nodes or results.",
              "Check the brokers, and the network between them and this machine."));
    }
    List<KafkaHealthReport.Broker> down = kafka.down();
    if (down.isEmpty() && kafka.stuck().isEmpty()) {
      return Optional.empty();
    }
    List<Integer> ids = down.stream().map(KafkaHealthReport.Broker::id).toList();
    String what =
        down.isEmpty()
            ? "Kafka's replicas are not in sync"
            : "Kafka %s %s down".formatted(named("broker", ids), ids.size() == 1 ? "is" : "are");
    String seen =
        "%d of %d brokers answer."
                .formatted(kafka.brokers().size() - down.size(), kafka.brokers().size())
            + down.stream().map(TroubleDetector::whereAndWhen).collect(Collectors.joining());
    String advice =
        (down.isEmpty()
                ? "Look for brokers that are starting or slow."
                : "Restart %s, or mend the network.".formatted(named("broker", ids)))
            + " Do not restart Weir's nodes, and do not lower any replication setting.";
    String subject = ids.stream().map(id -> "broker " + id).collect(Collectors.joining(", "));
    if (kafka.stuck().isEmpty()) {
      String effect = " The others have taken over, but one more failure may stop all results.";
      return Optional.of(
          new Trouble(Cause.KAFKA, Severity.WARNING, subject, what, seen + effect, advice));
    }
    String effect =
        (" Writes to %s cannot be acknowledged. Weir's nodes report through Kafka, so their"
                + " silence is not their fault. They publish what is owed once it is back.")
            .formatted(list(kafka.stuck()));
    return Optional.of(
        new Trouble(
            Cause.KAFKA,
            Severity.ALARM,
            subject,
            what + ", and writes are failing",
            seen + effect,
            advice));
  }

  private static String whereAndWhen(KafkaHealthReport.Broker broker) {
    if (broker.address().isEmpty()) {
      return "";
    }
    String when = broker.heardMs() == 0 ? "" : ", and last answered at " + clock(broker.heardMs());
    return " Broker %d was at %s%s.".formatted(broker.id(), broker.address(), when);
  }

  /** The start of a command for one of Kafka's tools. */
  private String command(String tool) {
    return evidence.kafka().brokers().stream()
        .filter(KafkaHealthReport.Broker::up)
        .findFirst()
        .map(broker -> tool + " --bootstrap-server " + broker.address())
        .orElse(tool);
  }

  private static Trouble recovering(KafkaHealthReport kafka) {
    return new Trouble(
        Cause.KAFKA,
        Severity.WARNING,
        "",
        "Kafka is recovering",
        "Every broker answers, but some writes were failing until %s."
            .formatted(clock(kafka.lastStuckMs())),
        "Wait a few seconds for the nodes to be heard from.");
  }

  private static Trouble gatewayBehind() {
    return new Trouble(
        Cause.NODE,
        Severity.WARNING,
        "this gateway",
        "This gateway is behind the results topic",
        "Kafka's brokers answer, but what this gateway knows of nodes and results may be old.",
        "Wait if it has just started. Otherwise ask another gateway, and read this one's log.");
  }

  private void checkInputTopic(String topic, KafkaHealthReport.Input input) {
    if (!input.fault().isEmpty()) {
      add(
          Cause.KAFKA,
          Severity.ALARM,
          "topic " + topic,
          "Kafka topic %s is misconfigured".formatted(topic),
          "Until it is put right, Weir cannot count its events, and windows are missing input.",
          input.fault());
    }
    if (!input.heldBack().isEmpty()) {
      String where = named("partition", input.heldBack());
      add(
          Cause.BAD_INPUT,
          Severity.ALARM,
          where,
          "A producer's open transaction holds back " + where,
          "Nothing behind it can be read until it ends. Windows that follow the brokers' stamps are missing input meanwhile, and windows by arrival get its events later.",
          "Find the producer with: %s describe-producers --topic %s --partition %d"
              .formatted(command("kafka-transactions.sh"), topic, input.heldBack().get(0)));
    }
  }

  /** One that this process only suspects is sure if a gateway that ran earlier has seen it. */
  private List<SilentSource> sureSilences() {
    return evidence.silentSources().stream()
        .flatMap(
            source ->
                source.isSure()
                    ? Stream.of(source)
                    : evidence.nodes().stream()
                        .filter(node -> !node.silent())
                        .flatMap(node -> node.status().input().silences().stream())
                        .filter(seen -> source.topic().equals(seen.topic()))
                        .limit(1)
                        .map(seen -> source.surelySince(seen.sinceMs())))
        .toList();
  }

  private void reportSilence(SilentSource source) {
    add(
        Cause.NO_INPUT,
        Severity.ALARM,
        "topic " + source.topic(),
        "No input: nothing is being written to "
            + source.topic()
            + (job.sources().areSeveral() ? ", the topic of source " + source.name() : ""),
        "It has had no event since %s, %s ago, and may be silent for %s. The totals of the queries that read it are stale."
            .formatted(
                clock(source.sinceMs()),
                duration(nowMs - source.sinceMs()),
                duration(source.limitMs())),
        "Check its producers or its mirror, and their way to Kafka. If such a pause is usual, give the source a longer max_silence.");
  }

  /** A job that gets nothing at all is reported at once, unless its file says how long may pass. */
  private void checkNoInput(KafkaHealthReport kafka) {
    long lastMs = -1;
    for (int source = 0; source < job.sources().count(); source++) {
      long itsMs = kafka.inputOf(job, source).lastEventMs();
      if (itsMs == 0 || job.sources().maxSilenceMs(job.topics().get(source)).isPresent()) {
        return;
      }
      lastMs = Math.max(lastMs, itsMs);
    }
    if (nowMs - lastMs < NO_INPUT_MS || !sureSilences().isEmpty()) {
      return;
    }
    boolean wasBusy = evidence.windows().stream().anyMatch(w -> w.events() >= BUSY_WINDOW_EVENTS);
    add(
        Cause.NO_INPUT,
        wasBusy ? Severity.ALARM : Severity.WARNING,
        "topic " + job.topic(),
        "No input: nothing is being written to " + String.join(" or ", job.topics()),
        (lastMs < 0
                ? "The topic holds no events."
                : "Its last event came at %s, %s ago."
                    .formatted(clock(lastMs), duration(nowMs - lastMs)))
            + " Kafka takes writes, and windows close empty.",
        "Check the producers, and their way to Kafka. Weir needs no action.");
  }

  private void checkDeadLetters() {
    evidence.deadLetters().stream()
        .filter(entry -> nowMs - entry.lastMs() <= BAD_INPUT_MS)
        .limit(3)
        .forEach(
            entry -> {
              DeadLetter letter = entry.latest();
              String topic = Objects.requireNonNullElse(letter.topic(), job.topic());
              boolean isOfKey = letter.reason().startsWith(KeyCheck.ABOUT_A_KEY);
              add(
                  Cause.BAD_INPUT,
                  Severity.WARNING,
                  fieldIn(letter.reason()).orElse("topic " + topic),
                  "A producer has sent "
                      + (isOfKey ? "wrong keys: " : "malformed events: ")
                      + letter.reason(),
                  "At least %s, the latest %s ago. %s"
                      .formatted(
                          whole((double) entry.count()),
                          duration(Math.max(0, nowMs - entry.lastMs())),
                          isOfKey
                              ? "Its key is "
                                  + letter.value()
                                  + ". Mend the keys, or take `key` out of the job."
                              : "They add nothing to the sums of the queries that cannot read them. Other events are not affected."),
                  ("Tell the producer's owner. See the latest, and its key, with: %s --topic %s"
                          + " --partition %d --offset %d --max-messages 1 --formatter-property print.key=true")
                      .formatted(
                          command("kafka-console-consumer.sh"),
                          topic,
                          letter.partition(),
                          letter.offset()));
            });
  }

  private Optional<String> fieldIn(String reason) {
    List<String> words = Arrays.asList(reason.split("[\\s'\":,]+", -1));
    return job.fields().stream()
        .map(Field::name)
        .filter(words::contains)
        .findFirst()
        .map(name -> "field " + name);
  }

  private static boolean hasTooManyGroups(WindowHealth window) {
    return window.reasons().contains(Cause.TOO_MANY_GROUPS.label());
  }

  private void checkRoom() {
    if (latest().filter(TroubleDetector::hasTooManyGroups).isPresent()) {
      add(
          Cause.TOO_MANY_GROUPS,
          Severity.WARNING,
          "",
          "There are more groups than fit in memory",
          "In the latest window the smallest groups have no rows, and rows that may have lost events have wider bounds.",
          "Give the mergers more memory, add mergers and shards, or group by less. More readers will not help."
              + " If every row is flagged, look for group values of over 1 KB.");
    }
  }

  private void checkOverload(KafkaHealthReport.Input input) {
    List<ClusterState.Member> live = evidence.nodes().stream().filter(n -> !n.silent()).toList();
    double rate = live.stream().mapToDouble(node -> node.status().eventsPerSecond()).sum();
    double read =
        live.stream().mapToDouble(node -> node.readShare() * node.status().eventsPerSecond()).sum();
    Optional<WindowHealth> window = latest();
    boolean offTarget =
        window.filter(w -> w.reasons().contains("accuracy") && !hasTooManyGroups(w)).isPresent();
    boolean sampling = rate >= 1 && read < 0.99 * rate;
    if (!sampling && (!offTarget || window.get().reasons().contains("missing_input"))) {
      return;
    }
    StringBuilder detail = new StringBuilder("Input is %s events a second".formatted(whole(rate)));
    double[] rates =
        evidence.windows().stream().mapToDouble(this::eventsPerSecond).sorted().toArray();
    double usual = rates.length == 0 ? 0 : rates[rates.length / 2];
    if (usual > 0 && rate > 1.5 * usual) {
      detail.append(", up from about ").append(whole(usual));
    }
    detail.append(
        sampling
            ? ". To stay on time the nodes decode only a sample, lately about %s."
                .formatted(percent(read / rate))
            : ". The nodes sampled the latest window, and have now caught up.");
    window
        .filter(w -> w.rows() > 0)
        .map(w -> percent((double) w.rowsOnTarget() / (double) w.rows()))
        .ifPresent(
            share ->
                detail.append(
                    " In the latest window %s of groups met the target.".formatted(share)));
    if (input.busiestShare() > Math.max(0.3, 3.0 / input.partitions())) {
      detail.append(
          " Partition %d has %s of the input, and only one core can read it."
              .formatted(input.busiestPartition(), percent(input.busiestShare())));
    }
    double capacity = live.stream().mapToDouble(node -> node.status().exactCapacity()).sum();
    boolean isCalm = !hasAlarm() && ofResults("").isEmpty();
    String headline =
        !sampling
            ? "The latest window was sampled"
            : isCalm && rate > capacity
                ? "Overloaded, and sampling as designed"
                : "Sampling to stay on time";
    if (sampling && rate <= capacity) {
      detail.append(
          " That is within their usual capacity, so it is uneven or close to that, or they are catching up, still compiling, or short of CPU.");
    }
    add(
        Cause.OVERLOAD,
        Severity.NOTICE,
        "",
        headline,
        detail.toString(),
        (isCalm ? "Nothing now: the bounds allow for it" : "The bounds allow for it")
            + (job.recounts() == Job.Recounts.OFF
                ? "."
                : ", and recounts follow when there is CPU to spare.")
            + " If it lasts, or the bounds are too wide, add readers.");
  }

  private boolean hasAlarm() {
    return troubles.stream()
        .anyMatch(trouble -> trouble.severity() == Severity.ALARM || explainsResults(trouble));
  }

  private double eventsPerSecond(WindowHealth window) {
    long startMs =
        ResultSchedule.of(job, job.mostFrequentQuery()).windows().startOf(window.windowEnd());
    return 1e3 * (double) window.events() / (double) (window.windowEnd() - startMs);
  }

  private List<Trouble> ofResults(String advice) {
    List<Trouble> found = new ArrayList<>();
    Optional<WindowHealth> latest = latest();
    Optional<String> overdue = OverdueResults.describe(job, evidence);
    if (overdue.isPresent()) {
      found.add(
          ofResult(
              "Results are overdue", overdue.get() + " Totals say that they are stale.", advice));
    } else if (latest.isPresent()) {
      WindowHealth window = latest.get();
      String which = "The window that ended at " + clock(window.windowEnd());
      if (window.reasons().contains("missing_input")) {
        found.add(
            ofResult(
                "Input is missing",
                which + " has wider bounds, unless it can be recounted.",
                advice));
      }
      if (window.late()) {
        long deadlineMs = job.mostFrequentQuery().deadlineMs();
        found.add(
            ofResult(
                "The latest window was late",
                which
                    + (window.delayMs() > deadlineMs
                            ? " took %s."
                            : " was committed after %s, but was not seen to be readable in time.")
                        .formatted(duration(window.delayMs())),
                ShardAdvice.forLateWindow(window.rows(), job.shardsOr(1), deadlineMs)
                    .filter(any -> job.mostFrequentQuery().composition().isEmpty())
                    .map(more -> advice + " " + more)
                    .orElse(advice)));
      }
    }
    List<String> behind = OverdueResults.describeDeferred(job, evidence);
    if (overdue.isEmpty() && !behind.isEmpty()) {
      found.add(
          new Trouble(
              Cause.RESULTS,
              Severity.WARNING,
              "low priority",
              "Queries of low priority are overdue",
              String.join(" ", behind) + " Their totals say that they are stale.",
              "They run in spare CPU on the node that publishes shard 0. Give it more, or see its log."));
    }
    if (evidence.auditAlarm()) {
      found.add(
          ofResult(
              "Bounds are failing their audit",
              "Recent recounts found the truth outside them too often.",
              "Trust only recounted totals, and add readers so that less is skipped."));
    }
    return found;
  }

  private Optional<WindowHealth> latest() {
    return evidence.windows().stream().max(Comparator.comparingLong(WindowHealth::windowEnd));
  }

  private static Trouble ofResult(String headline, String detail, String advice) {
    return new Trouble(Cause.RESULTS, Severity.ALARM, "", headline, detail, advice);
  }

  private void add(
      Cause cause,
      Severity severity,
      String subject,
      String headline,
      String detail,
      String advice) {
    troubles.add(new Trouble(cause, severity, subject, headline, detail, advice));
  }
}
