package dev.weir.engine;

import static dev.weir.engine.kafka.Replies.await;

import dev.weir.core.digest.Terms;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.kafka.Json;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.query.JobFile;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does before it can work: checks the input, makes the topics, agrees the charter. */
final class Founding {

  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

  private static final Duration ANSWER_TIME = Duration.ofSeconds(3);
  private static final String TRANSACTION_LOG = "__transaction_state";
  private static final int TRANSACTION_LOG_ATTEMPTS = 20;
  private static final int MOST_REPLICAS = 3;
  private static final int PARTITIONS_PER_SHARD = 25;
  private static final int SESSION_TIMEOUT_MS = 1500;
  private static final int STOCK_SESSION_TIMEOUT_MS = 6000;

  private final KafkaSettings kafka;
  private final Admin admin;
  private final Job job;
  private final Retrier retrier;
  private final Topics topics;
  private final List<Integer> brokers;
  private final int partitions;
  private final int replicas;
  private boolean waitedForInput;

  /** Returns once Kafka answers, and the input topic exists and is fit to read. */
  Founding(KafkaSettings kafka, Admin admin, Job job, Retrier retrier) {
    this.kafka = kafka;
    this.admin = admin;
    this.job = job;
    this.retrier = retrier;
    topics = new Topics(job.namespace());
    awaitBrokers();
    List<TopicPartitionInfo> input =
        retrier.waitFor("the input topic " + job.topic(), this::inputPartitions);
    partitions = input.size();
    checkInput();
    brokers = awaitBrokers();
    // A cluster that is still starting has more brokers than are live.
    replicas = Math.min(MOST_REPLICAS, Math.max(brokers.size(), input.get(0).replicas().size()));
  }

  private List<Integer> awaitBrokers() {
    return retrier.waitFor("a Kafka broker to answer", () -> kafka.liveBrokers(admin, ANSWER_TIME));
  }

  private List<TopicPartitionInfo> inputPartitions() {
    try {
      return partitionsOf(job.topic());
    } catch (UnknownTopicOrPartitionException e) {
      waitedForInput = true;
      throw e;
    }
  }

  private void checkInput() {
    Config config = persist(() -> config(ConfigResource.Type.TOPIC, job.topic()));
    Optional<String> fault = InputWatch.faultOf(config, job.topic(), kafka);
    if (fault.isPresent()) {
      throw new SetupException(fault.get());
    }
  }

  private Config config(ConfigResource.Type type, String name) {
    ConfigResource resource = new ConfigResource(type, name);
    return await(admin.describeConfigs(List.of(resource)).values().get(resource));
  }

  /** The quickest failure detection that the brokers allow. */
  int sessionTimeoutMs() {
    try {
      Config config =
          persist(() -> config(ConfigResource.Type.BROKER, awaitBrokers().get(0).toString()));
      int least = Integer.parseInt(config.get("group.min.session.timeout.ms").value());
      return Math.max(SESSION_TIMEOUT_MS, least);
    } catch (KafkaException refused) {
      return STOCK_SESSION_TIMEOUT_MS;
    }
  }

  /** The topics that are needed to agree a charter. */
  void createFirstTopics() {
    // A new cluster makes its coordinators when first asked for one, which takes seconds.
    admin.describeConsumerGroups(List.of(topics.group()));
    admin.describeTransactions(List.of(topics.transactionalId(0)));
    Map<Integer, List<Integer>> pinned = new HashMap<>();
    brokers.forEach(broker -> pinned.put(pinned.size(), List.of(broker)));
    Map<String, String> clock = new HashMap<>(keptFor(Duration.ofMinutes(10)));
    clock.put("min.insync.replicas", "1");
    clock.put("unclean.leader.election.enable", "true");
    create(
        List.of(
            new NewTopic(topics.clock(), pinned).configs(clock),
            topic(topics.job(), 1, forEver()),
            topic(topics.status(), 1, keptFor(Duration.ofHours(1))),
            topic(topics.deadLetters(), 1, keptFor(Duration.ofDays(7)))));
  }

  void createShardedTopics(int shards) {
    Map<String, String> latest =
        Map.of("cleanup.policy", "compact", "segment.ms", "600000", "segment.bytes", "16777216");
    create(
        List.of(
            topic(topics.recounts(), shards, keptFor(Duration.ofDays(7))),
            topic(topics.recountLedger(), 1, latest),
            topic(topics.rescue(), 2, keptFor(Duration.ofMinutes(10))),
            topic(topics.recountPartials(), shards, keptFor(Duration.ofHours(1)))));
    createOn(coordinatorReplicas(shards), List.of(topic(topics.ledger(), shards, latest)));
    createBesideLedger(
        List.of(
            topic(topics.partials(), shards, keptFor(Duration.ofHours(6))),
            topic(topics.plan(), shards, latest),
            topic(topics.results(), shards, keptFor(Duration.ofDays(7))),
            topic(topics.decisions(), shards, keptFor(Duration.ofDays(7)))));
    int found = persist(() -> partitionsOf(topics.results())).size();
    if (found < shards) {
      throw new SetupException(
          "Topic %s has %d partitions, but the job has %d shards. Add partitions to it."
              .formatted(topics.results(), found, shards));
    }
  }

  /**
   * Gives a shard's partitions one leader, so that a result joins its transaction in one step.
   * Three leaders would each ask the coordinator, which serves one and tells the others to retry.
   */
  private void createBesideLedger(List<NewTopic> wanted) {
    Map<Integer, List<Integer>> homes = new HashMap<>();
    for (TopicPartitionInfo partition : persist(() -> partitionsOf(topics.ledger()))) {
      homes.put(partition.partition(), replicasOf(partition));
    }
    createOn(homes, wanted);
  }

  /**
   * The replicas of the transaction log's partition for each shard, or none if they are hidden or
   * too few. A ledger on the same replicas is led by the broker that coordinates its transactions,
   * so a split between two brokers cannot come between them.
   */
  private Map<Integer, List<Integer>> coordinatorReplicas(int shards) {
    for (int attempt = 0; attempt < TRANSACTION_LOG_ATTEMPTS; attempt++) {
      try {
        List<TopicPartitionInfo> log = partitionsOf(TRANSACTION_LOG);
        Map<Integer, List<Integer>> homes = new HashMap<>();
        for (int shard = 0; shard < shards; shard++) {
          int partition = Utils.abs(topics.transactionalId(shard).hashCode()) % log.size();
          homes.put(shard, replicasOf(log.get(partition)));
        }
        return homes.get(0).size() == replicas ? homes : Map.of();
      } catch (UnknownTopicOrPartitionException notMadeYet) {
        Worker.rest(50);
      } catch (ApiException refused) {
        break;
      }
    }
    return Map.of();
  }

  private static List<Integer> replicasOf(TopicPartitionInfo partition) {
    return partition.replicas().stream().map(replica -> replica.id()).toList();
  }

  private void createOn(Map<Integer, List<Integer>> homes, List<NewTopic> wanted) {
    if (homes.isEmpty()) {
      create(wanted);
      return;
    }
    try {
      create(wanted.stream().map(t -> new NewTopic(t.name(), homes).configs(t.configs())).toList());
    } catch (ApiException refused) { // Some hosted clusters let nobody choose replicas.
      LOG.debug("Leaving it to Kafka to choose replicas", refused);
      create(wanted);
    }
  }

  private List<TopicPartitionInfo> partitionsOf(String topic) {
    return describe(topic).partitions();
  }

  private TopicDescription describe(String topic) {
    return await(admin.describeTopics(List.of(topic)).topicNameValues().get(topic));
  }

  private static Map<String, String> keptFor(Duration retention) {
    return Map.of(
        "message.timestamp.type",
        "LogAppendTime",
        "retention.ms",
        Long.toString(retention.toMillis()),
        "retention.bytes",
        "-1",
        "segment.ms",
        Long.toString(retention.toMillis() / 2));
  }

  private static Map<String, String> forEver() {
    return Map.of("retention.ms", "-1", "retention.bytes", "-1");
  }

  private NewTopic topic(String name, int partitionCount, Map<String, String> own) {
    Map<String, String> configs = new HashMap<>();
    configs.put("cleanup.policy", "delete");
    configs.put("min.insync.replicas", replicas == MOST_REPLICAS ? "2" : "1");
    configs.put("unclean.leader.election.enable", "false");
    configs.put("max.message.bytes", Integer.toString(Topics.LARGEST_RECORD_BYTES));
    configs.putAll(own);
    return new NewTopic(name, partitionCount, (short) replicas).configs(configs);
  }

  /** Looks first, since creating needs the controller and a restart should not. */
  private void create(List<NewTopic> wanted) {
    persist(
        () -> {
          var existing = await(admin.listTopics().names());
          List<NewTopic> absent = new ArrayList<>(wanted);
          absent.removeIf(topic -> existing.contains(topic.name()));
          for (var created : admin.createTopics(absent).values().values()) {
            try {
              await(created);
            } catch (TopicExistsException e) {
              // Another node was quicker.
            }
          }
          return absent;
        });
  }

  /** The charter in force, which is this node's proposal if there was none. */
  Charter agree(Producer<byte[], byte[]> producer, Node.Options options, LogClock clock) {
    Optional<Charter> charter = persist(() -> Charter.read(kafka, topics));
    if (charter.isEmpty()) {
      int shards = job.shards() > 0 ? job.shards() : Math.max(1, partitions / PARTITIONS_PER_SHARD);
      long startMs = startMs(options.startMs(), clock.nowMs());
      String inputId = persist(() -> describe(job.topic())).topicId().toString();
      Charter proposal =
          new Charter(options.jobFile(), job.windowOf(startMs), options.seed(), shards, inputId);
      var record = new ProducerRecord<byte[], byte[]>(topics.job(), 0, null, Json.write(proposal));
      record.headers().add(Terms.HEADER, Terms.of(job, proposal.seed()).toBytes());
      await(producer.send(record));
    }
    while (charter.isEmpty()) {
      charter = persist(() -> Charter.read(kafka, topics));
    }
    String agreed = charter.get().jobFile();
    if (!agreed.equals(options.jobFile()) && !JobFile.parse(agreed).equals(job)) {
      throw new SetupException(
          ("A different job already runs as '%s'. Pass its file with --job (the first record of"
                  + " topic %s has it), or give this job its own `namespace:`.")
              .formatted(job.namespace(), topics.job()));
    }
    return charter.get();
  }

  /**
   * Unless told otherwise, a job begins with the window in which this process started. If there was
   * no input topic yet, it owes nothing for the empty windows before its first event.
   */
  private long startMs(OptionalLong asked, long nowMs) {
    if (asked.isPresent() && asked.getAsLong() != Node.EARLIEST) {
      return asked.getAsLong();
    }
    long launchedMs = nowMs - ManagementFactory.getRuntimeMXBean().getUptime();
    if (asked.isEmpty() && !waitedForInput) {
      return launchedMs;
    }
    return Math.min(
        nowMs, firstEventMs(asked.isPresent() ? 0 : job.windowOf(launchedMs)).orElse(nowMs));
  }

  private OptionalLong firstEventMs(long sinceMs) {
    Map<TopicPartition, OffsetSpec> first = new HashMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      first.put(new TopicPartition(job.topic(), partition), OffsetSpec.forTimestamp(sinceMs));
    }
    return persist(() -> await(admin.listOffsets(first).all())).values().stream()
        .filter(found -> found.offset() >= 0)
        .mapToLong(found -> found.timestamp())
        .min();
  }

  private <T> T persist(Supplier<T> call) {
    return retrier.waitFor("Kafka to serve the job's topics", call);
  }
}
