package dev.weir.gateway.health;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.weir.core.fetch.InputLog.Question;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.OffsetRequests;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Watches the input's end offsets and settings, so that what producers do is known without asking
 * the readers, which may be the ones in trouble. For the thread of its {@link BrokerLivenessProbe}.
 */
final class InputTopicProbe {

  private static final int ANSWER_MS = 1000;
  private static final int ANY_EPOCH = -1;
  private static final int HELD_BACK_ROUNDS = 8;

  /** The weight that a partition's recent growth keeps after each round. */
  private static final double GROWTH_KEPT = 0.7;

  /** The ends of one partition. */
  private static final class Ends {
    long written = -1;
    long readable = -1;
    double growth;
    int heldRounds;
    long heldSinceMs;
  }

  private final KafkaSettings kafka;
  private final Admin admin;
  private final String topic;
  private final boolean byArrival;
  private final LongSupplier clock;
  private final OffsetRequests written;
  private final OffsetRequests readable;
  private final Map<Integer, Ends> ends = new TreeMap<>();
  private final Set<Node> asking = new HashSet<>();

  private long rounds;

  // The admin client's thread writes these too.
  private final AtomicLong lastEventMs = new AtomicLong();
  private volatile String fault;

  InputTopicProbe(
      KafkaSettings kafka,
      Admin admin,
      BrokerClient brokers,
      InputProbeConfig input,
      LongSupplier clock) {
    this.kafka = kafka;
    this.admin = admin;
    topic = input.topic();
    byArrival = input.byArrival();
    this.clock = clock;
    written = OffsetRequests.ofUncommitted(brokers, topic);
    readable = new OffsetRequests(brokers, topic);
  }

  String topic() {
    return topic;
  }

  boolean isInformed() {
    return fault != null && (lastEventMs.get() != 0 || !fault.isEmpty());
  }

  /** Sends a round's questions, and waits for nothing. */
  void ask(List<PartitionInfo> partitions) {
    askForSettings();
    // Stamps are consulted only once the log has not grown. Producers' may be wrong, and a broker
    // finds none while its newest record is not yet flushed or replicated.
    boolean mayAsk = rounds++ >= 2;
    if (lastEventMs.get() == 0 && !partitions.isEmpty() && mayAsk) {
      askForLastStamp(partitions);
    }
    ends.keySet().removeIf(partition -> partition >= partitions.size());
    partitions.forEach(each -> ends.computeIfAbsent(each.partition(), any -> new Ends()));
    partitions.stream()
        .filter(each -> each.leader() != null)
        .collect(
            groupingBy(
                PartitionInfo::leader,
                mapping(each -> new Question(each.partition(), ANY_EPOCH, 0), toList())))
        .forEach(this::askForEnds);
  }

  private void askForSettings() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var unused =
        admin
            .describeConfigs(List.of(resource), new DescribeConfigsOptions().timeoutMs(ANSWER_MS))
            .values()
            .get(resource)
            .whenComplete(
                (config, failure) -> {
                  if (config != null) {
                    fault =
                        InputSettingsWatcher.faultOf(config, topic, kafka, byArrival).orElse("");
                  } else if (failure instanceof UnknownTopicOrPartitionException) {
                    fault =
                        "Topic %s does not exist. Create it again%s."
                            .formatted(
                                topic,
                                byArrival ? "" : ", with message.timestamp.type=LogAppendTime");
                  } else if (failure instanceof TopicAuthorizationException && byArrival) {
                    fault = "";
                  }
                });
  }

  /** This costs the broker a read of each partition, so it is only for the start. */
  private void askForLastStamp(List<PartitionInfo> partitions) {
    Map<TopicPartition, OffsetSpec> specs =
        partitions.stream()
            .collect(
                toMap(
                    each -> new TopicPartition(topic, each.partition()),
                    any -> OffsetSpec.maxTimestamp()));
    var unused =
        admin
            .listOffsets(specs, new ListOffsetsOptions().timeoutMs(ANSWER_MS))
            .all()
            .thenApply(
                found ->
                    lastEventMs.compareAndSet(
                        0,
                        found.values().stream()
                            .mapToLong(at -> Math.min(at.timestamp(), clock.getAsLong()))
                            .max()
                            .orElse(-1)));
  }

  private void askForEnds(Node leader, List<Question> questions) {
    if (asking.add(leader)) {
      written.ends(leader, questions, found -> found.forEach(this::sawWritten));
      readable.ends(
          leader,
          questions,
          found -> {
            asking.remove(leader);
            found.forEach(this::sawReadable);
          });
    }
  }

  private void sawWritten(int partition, long end) {
    Ends known = ends.getOrDefault(partition, new Ends());
    long more = known.written < 0 ? 0 : Math.max(0, end - known.written);
    known.written = end;
    known.growth = GROWTH_KEPT * known.growth + (double) more;
    if (more > 0) {
      lastEventMs.set(clock.getAsLong());
    }
  }

  private void sawReadable(int partition, long end) {
    Ends known = ends.getOrDefault(partition, new Ends());
    known.heldRounds = end == known.readable && end < known.written ? known.heldRounds + 1 : 0;
    if (end >= known.written) {
      known.heldSinceMs = 0;
    } else if (end != known.readable || known.heldSinceMs == 0) {
      known.heldSinceMs = clock.getAsLong();
    }
    known.readable = end;
  }

  KafkaHealthReport.Input state() {
    double growth = ends.values().stream().mapToDouble(each -> each.growth).sum();
    int busiest =
        ends.keySet().stream().max(Comparator.comparingDouble(p -> ends.get(p).growth)).orElse(0);
    return new KafkaHealthReport.Input(
        ends.size(),
        lastEventMs.get(),
        busiest,
        growth < 1 ? 0 : ends.get(busiest).growth / growth,
        ends.keySet().stream().filter(p -> ends.get(p).heldRounds >= HELD_BACK_ROUNDS).toList(),
        ends.values().stream()
            .mapToLong(each -> each.heldSinceMs)
            .filter(ms -> ms != 0)
            .min()
            .orElse(0),
        fault == null ? "" : fault);
  }
}
