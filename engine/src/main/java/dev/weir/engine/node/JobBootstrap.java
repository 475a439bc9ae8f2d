package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SetupException;
import dev.weir.engine.LogClock;
import dev.weir.engine.arrival.ProducerTimestampReader;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.query.JobFile;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does before it can work: checks the input, makes the topics, agrees the manifest. */
final class JobBootstrap {

  private static final Logger LOG = LoggerFactory.getLogger(JobBootstrap.class);
  private static final String A_BROKER = "a Kafka broker to answer";
  private static final String THE_TOPICS = "Kafka to serve the job's topics";
  private static final Duration ANSWER_TIME = Duration.ofSeconds(3);

  /** A producer's timestamp that is older than this does not say where a job begins. */
  private static final Duration OLDEST_BELIEVED = Duration.ofDays(31);

  private static final int SESSION_TIMEOUT_MS = 1500;
  private static final int STOCK_SESSION_TIMEOUT_MS = 6000;

  private final KafkaSettings kafka;
  private final Admin admin;
  private final Job job;
  private final StartupRetrier retrier;
  private final TopicNames topics;
  private final JobTopicMaintainer ownTopics;
  private final boolean byArrival;

  /** Of a job that has run before, one of several may be gone. */
  private final List<InputTopicFacts> inputs = new ArrayList<>();

  private final Optional<JobHistory> existing;
  private boolean waitedForInput;

  /**
   * The latest version of the job that runs in a namespace, if there is one. It waits for Kafka.
   */
  static Optional<Job> runningJob(
      KafkaSettings kafka, Admin admin, TopicNames topics, StartupRetrier retrier) {
    retrier.waitFor(A_BROKER, () -> kafka.liveBrokers(admin, ANSWER_TIME));
    try {
      return retrier
          .waitFor(THE_TOPICS, () -> JobManifest.read(kafka, topics))
          .map(JobManifest::job);
    } catch (AuthorizationException e) {
      return Optional.empty(); // Making the topics will meet the same refusal, and explain it.
    }
  }

  /**
   * The job of a given file. One that would be refused as a new version is still accepted if it is
   * a stored one, so that the commands of a deployment still work after an upgrade.
   */
  static Job givenJob(String jobFile, Function<TopicNames, Optional<JobHistory>> stored) {
    try {
      return JobFile.parse(jobFile);
    } catch (SetupException refusal) {
      String namespace =
          Stream.of(
                  EnumSet.of(JobTrait.UNCHECKED, JobTrait.ROUNDED_SUMS),
                  EnumSet.allOf(JobTrait.class))
              .flatMap(traits -> namespaceOf(jobFile, traits).stream())
              .findFirst()
              .orElseThrow(() -> refusal);
      return stored
          .apply(new TopicNames(namespace))
          .flatMap(history -> history.find(jobFile).map(history::job))
          .orElseThrow(() -> refusal);
    }
  }

  private static Optional<String> namespaceOf(String jobFile, Set<JobTrait> traits) {
    try {
      return Optional.of(JobFile.parse(jobFile, traits).namespace());
    } catch (SetupException refused) {
      return Optional.empty();
    }
  }

  /** It waits for Kafka. */
  static Optional<JobHistory> storedHistory(
      KafkaSettings kafka, TopicNames topics, StartupRetrier retrier) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      return runningJob(kafka, admin, topics, retrier)
          .flatMap(any -> retrier.waitFor(THE_TOPICS, () -> JobHistory.read(kafka, topics)));
    }
  }

  /** Returns once Kafka answers, and the input topic exists and is fit to read. */
  JobBootstrap(KafkaSettings kafka, Admin admin, Job job, StartupRetrier retrier) {
    this.kafka = kafka;
    this.admin = admin;
    this.job = job;
    this.retrier = retrier;
    topics = new TopicNames(job.namespace());
    awaitBrokers();
    job.topics()
        .forEach(
            topic ->
                retrier
                    .waitFor("the input topic " + topic, () -> look(topic))
                    .ifPresent(inputs::add));
    existing = existingHistory();
    byArrival =
        existing
            .map(history -> history.first().byArrival())
            .orElse(inputs.stream().allMatch(InputTopicFacts::byArrival));
    int replicas = inputs.get(0).description().partitions().get(0).replicas().size();
    ownTopics = new JobTopicMaintainer(kafka, admin, topics, awaitBrokers(), replicas);
  }

  private List<Integer> awaitBrokers() {
    return retrier.waitFor(A_BROKER, () -> kafka.liveBrokers(admin, ANSWER_TIME));
  }

  /**
   * Empty for a source that a running job has lost or cannot use, if the node can do without it.
   */
  private Optional<InputTopicFacts> look(String topic) {
    Optional<JobHistory> running = existingHistory();
    try {
      return Optional.of(
          InputTopicFacts.of(
              kafka,
              admin,
              topic,
              running.flatMap(history -> InputTopicFacts.settledBy(history, topic))));
    } catch (UnknownTopicOrPartitionException e) {
      if (canDoWithout(topic, running)) {
        LOG.error(
            "Topic {} is gone, so what it feeds is missing input until it is made again", topic);
        return Optional.empty();
      }
      waitedForInput |= topic.equals(job.topic());
      throw e;
    } catch (SetupException unfit) {
      if (!canDoWithout(topic, running)) {
        throw unfit;
      }
      LOG.error("What topic {} feeds may be missing input. {}", topic, unfit.getMessage());
      return Optional.empty();
    }
  }

  /** Whether a topic is a running job's, and another of its sources is fit or may yet be. */
  private boolean canDoWithout(String topic, Optional<JobHistory> running) {
    boolean isLastHope = inputs.isEmpty() && job.topics().indexOf(topic) == job.topics().size() - 1;
    return !isLastHope
        && running.filter(history -> history.inputTopics().contains(topic)).isPresent();
  }

  private Optional<JobHistory> existingHistory() {
    try {
      return history();
    } catch (AuthorizationException e) {
      return Optional.empty(); // Making the topics will meet the same refusal, and explain it.
    }
  }

  /** Whether windows are cut at recorded offsets, and not by the brokers' stamps. */
  boolean byArrival() {
    return byArrival;
  }

  private Config config(ConfigResource.Type type, String name) {
    ConfigResource resource = new ConfigResource(type, name);
    return await(admin.describeConfigs(List.of(resource)).values().get(resource));
  }

  /** The quickest failure detection that the brokers allow. */
  int sessionTimeoutMs() {
    return sessionTimeoutMs(
        retrier, () -> config(ConfigResource.Type.BROKER, awaitBrokers().get(0).toString()));
  }

  static int sessionTimeoutMs(StartupRetrier retrier, Supplier<Config> ofABroker) {
    try {
      Config config = retrier.waitFor(THE_TOPICS, ofABroker);
      int least = Integer.parseInt(config.get("group.min.session.timeout.ms").value());
      return Math.max(SESSION_TIMEOUT_MS, least);
    } catch (KafkaException refused) {
      return STOCK_SESSION_TIMEOUT_MS;
    }
  }

  /** Stops a node that may not join the job in its namespace, before it has changed anything. */
  void requireJoinable() {
    existing.ifPresent(this::requireRunnable);
    existing.ifPresent(
        history ->
            retrier.waitFor(
                "Kafka and the schema registry to answer",
                () -> {
                  MovedRegistries.requireSameIds(kafka, history, job);
                  return history;
                }));
    Optional<String> owner = topics.resemblesVersionOf().filter(any -> existing.isEmpty());
    if (owner.isPresent() && exists(new TopicNames(owner.get()).job())) {
      throw new SetupException(
          ("The job '%s' names the topics of a later version '%s'. Give this job a `namespace:` that"
                  + " does not end in '.v' and a number.")
              .formatted(owner.get(), job.namespace()));
    }
    if (existing.isEmpty()) {
      TopicClashes.requireNoneIn(job);
      persist(
          () -> {
            ownTopics.ownership().requireOwn(firstSpecs());
            return topics;
          });
    }
  }

  private List<TopicSpec> firstSpecs() {
    List<TopicSpec> specs = new ArrayList<>(TopicSpec.unsharded(topics, byArrival));
    specs.addAll(
        JobTopicMaintainer.specsOf(
            topics, job, 1, InputTopicFacts.namesByArrival(inputs)::contains));
    return specs;
  }

  /** The topics that are needed to agree a manifest. */
  void createFirstTopics() {
    // A new cluster makes its coordinators when first asked for one, which takes seconds.
    persist(
        () -> {
          admin.describeConsumerGroups(List.of(topics.group()));
          admin.describeTransactions(List.of(topics.transactionalId(0)));
          ownTopics.ensure(topics, TopicSpec.unsharded(topics, byArrival));
          return topics;
        });
  }

  void createShardedTopics(JobHistory history) {
    for (JobManifest version : history.unfinished()) {
      persist(
          () -> {
            ownTopics.ensure(version, history.job(version));
            return version;
          });
    }
  }

  /**
   * Called by a node that would take part in publishing. A gateway can still serve the results that
   * exist.
   */
  void requireRecordOfResults(JobHistory history) {
    JobManifest first = history.first();
    OffsetSpec ofThisJob =
        OffsetSpec.forTimestamp(first.firstWindowMs() + history.job(first).windowLengthMs());
    String ledger = history.latest().namesIn(topics).ledger();
    if (offsetIn(topics.results(), ofThisJob) >= 0
        && isEmpty(ledger)
        && isEmpty(topics.decisions())) {
      throw new SetupException(
          ("Topic %s has results, but %s and %s, which say what was published, are empty. Windows"
                  + " would be published twice. Give the job a new `namespace:`, or begin again"
                  + " with 'weir remove', and delete %s too if it keeps that.")
              .formatted(topics.results(), ledger, topics.decisions(), topics.results()));
    }
  }

  JobTopicMaintainer ownTopics() {
    return ownTopics;
  }

  private boolean isEmpty(String topic) {
    return offsetIn(topic, OffsetSpec.latest()) == 0;
  }

  /** An offset in shard 0's partition of a topic, which is taken as typical of all shards. */
  private long offsetIn(String topic, OffsetSpec spec) {
    TopicPartition first = new TopicPartition(topic, 0);
    return persist(() -> await(admin.listOffsets(Map.of(first, spec)).partitionResult(first)))
        .offset();
  }

  /** The job's history, which begins with this node's proposal if there was none. */
  JobHistory agree(Producer<byte[], byte[]> producer, Node.Options options, LogClock clock) {
    Optional<JobHistory> history = existing.or(this::history);
    if (history.isEmpty() && hasRunBefore()) {
      history = history(); // Another node may just have begun.
      if (history.isEmpty()) {
        throw new SetupException(
            ("Topic %s has lost its first record, which defined the job, but %s shows that one has"
                    + " run. A node that is still running writes it again within seconds. If there"
                    + " is none, give the job a new `namespace:`, or begin again by deleting the"
                    + " topics that nodes made. Mind that an input or another job's topics may begin"
                    + " with '%s.' too.")
                .formatted(topics.job(), topics.ledger(), job.namespace()));
      }
    }
    if (history.isEmpty() && persist(() -> JobArrival.hasBegun(kafka, admin, topics))) {
      history = Optional.of(history().orElseThrow(() -> JobArrival.unfinished(topics)));
    }
    if (history.isEmpty()) {
      int shards = job.shards() > 0 ? job.shards() : defaultShards(clock.nowMs());
      long startMs = startMs(options.startMs(), clock.nowMs());
      JobManifest proposal =
          new JobManifest(
                  options.jobFile(),
                  Math.max(0, job.windowOf(startMs) - ComposedQuery.leadInMs(job)),
                  options.seed(),
                  shards,
                  inputId())
              .withInputs(numbering())
              .coordinatedBy(persist(() -> ownTopics.evenCoordinators(topics, shards)));
      List<String> cut = InputTopicFacts.namesByArrival(inputs);
      if (!cut.isEmpty()) {
        boolean takesAll =
            options.startMs().isPresent()
                ? options.startMs().getAsLong() == Node.EARLIEST
                : waitedForInput;
        proposal = proposal.withArrival(new JobManifest.Arrival(takesAll, byArrival ? null : cut));
      }
      var record = proposal.toRecord(job);
      persist(() -> await(producer.send(record)));
    }
    while (history.isEmpty()) {
      history = history();
    }
    requireRunnable(history.get());
    if (history.get().first().byArrival() != byArrival) {
      throw new SetupException(
          "The settings of topic %s changed while the job began. Start this node again."
              .formatted(job.topic()));
    }
    return withInputId(history.get(), producer);
  }

  private Optional<JobHistory> history() {
    return persist(() -> JobHistory.read(kafka, topics));
  }

  private void requireRunnable(JobHistory history) {
    JobChanger.requireChangeable(history, job);
  }

  /** A job from before ids were recorded takes the topic that it finds to be its input. */
  private JobHistory withInputId(JobHistory agreed, Producer<byte[], byte[]> producer) {
    JobHistory history = agreed;
    if (history.first().inputId() == null) {
      var record = agreed.first().withInputId(inputId()).toRecord(job);
      persist(() -> await(producer.send(record)));
    }
    while (history.first().inputId() == null) {
      history = history().orElse(agreed);
    }
    return history;
  }

  private String inputId() {
    return InputTopicFacts.ids(inputs);
  }

  /** Topics that an administrator has made may not be ours to grow. */
  private int defaultShards(long nowMs) {
    var shards = new DefaultShards(kafka, admin, job, numbering().upTo(partitions()));
    return exists(topics.results()) ? shards.forPartitions() : shards.forGroups(nowMs);
  }

  private boolean hasRunBefore() {
    return exists(topics.ledger()) && !isEmpty(topics.ledger());
  }

  private boolean exists(String topic) {
    return persist(() -> await(admin.listTopics().names())).contains(topic);
  }

  /**
   * Unless told otherwise, a job begins with the window in which this process started. If there was
   * no input topic yet, it owes nothing for the empty windows before its first event. Those in
   * event time that were still open when that event came need not be empty.
   */
  private long startMs(OptionalLong asked, long nowMs) {
    if (asked.isPresent() && asked.getAsLong() != Node.EARLIEST) {
      return asked.getAsLong();
    }
    long launchedMs = nowMs - ManagementFactory.getRuntimeMXBean().getUptime();
    if (asked.isEmpty() && !waitedForInput) {
      return launchedMs;
    }
    if (asked.isPresent()) {
      requireRecentBeginning(nowMs);
    }
    long sinceMs = asked.isPresent() ? 0 : job.windowOf(launchedMs);
    long firstMs = Math.min(nowMs, firstEventMs(sinceMs, nowMs).orElse(nowMs));
    long latenessMs =
        job.queries().stream()
            .mapToLong(query -> ResultSchedule.of(job, query).latenessMs())
            .reduce(0, Math::max);
    return Math.max(Math.min(sinceMs, firstMs), firstMs - latenessMs);
  }

  /** Otherwise all that is older than the job's first window would be counted in that window. */
  private void requireRecentBeginning(long nowMs) {
    if (inputs.stream().noneMatch(InputTopicFacts::byArrival)) {
      return;
    }
    try (ProducerTimestampReader probe = new ProducerTimestampReader(kafka, numbering())) {
      long oldestMs = persist(probe::typicalOldestMs).orElse(nowMs);
      if (oldestMs < nowMs - OLDEST_BELIEVED.toMillis()) {
        throw new SetupException(
            ("The input's oldest records are stamped %s, which is over %d days ago, and may be a"
                    + " producer's mistake. Give --start a time in place of `earliest`: that one, or"
                    + " a later one to leave the older records out.")
                .formatted(Instant.ofEpochMilli(oldestMs), OLDEST_BELIEVED.toDays()));
      }
    }
  }

  private OptionalLong firstEventMs(long sinceMs, long nowMs) {
    if (inputs.stream().anyMatch(InputTopicFacts::byArrival)) {
      try (ProducerTimestampReader probe = new ProducerTimestampReader(kafka, numbering())) {
        return persist(() -> probe.oldestMs(Math.max(sinceMs, nowMs - OLDEST_BELIEVED.toMillis())));
      }
    }
    List<TopicPartition> all = numbering().upTo(partitions());
    try {
      return persist(() -> new TimeSearch(admin).first(all, sinceMs)).values().stream()
          .mapToLong(TimeSearch.Found::stampMs)
          .min();
    } catch (InvalidRecordException | UnknownServerException stoppedAtAMalformedBatch) {
      try (ProducerTimestampReader probe = new ProducerTimestampReader(kafka, numbering())) {
        return persist(probe::firstMs).stream().map(firstMs -> Math.max(sinceMs, firstMs)).min();
      }
    }
  }

  private InputPartitions numbering() {
    return InputTopicFacts.numbering(inputs);
  }

  private int partitions() {
    return inputs.stream().mapToInt(InputTopicFacts::partitions).sum();
  }

  private <T> T persist(Supplier<T> call) {
    return retrier.waitFor(THE_TOPICS, call);
  }
}
