package dev.weir.kafka;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of everything that a job keeps in Kafka. Each version of the job has its own group, and
 * its own topics between readers and mergers. The rest are shared by all versions. Each of its
 * sources has its own {@link #cuts} and {@link #inputEnds}.
 *
 * @param topicsOf the version whose topics between readers and mergers it uses. That is an earlier
 *     one if Kafka would not let it have its own
 */
public record TopicNames(String namespace, int jobVersion, int source, int topicsOf) {

  /** What Weir's own topics accept: room for the largest partial. */
  public static final int LARGEST_RECORD_BYTES = 16 << 20;

  /** The partition of the rescue topic that has readers' progress. */
  public static final int RESCUE_PROGRESS = 0;

  /** The partition of the rescue topic that every node follows: orders, summaries and proofs. */
  public static final int RESCUE_PLANS = 1;

  /** The partition of the input-ends topic for losses and stragglers. The first has the ends. */
  public static final int INPUT_LOSSES = 1;

  /** Where Kafka records which transactions are committed. */
  public static final String TRANSACTION_LOG = "__transaction_state";

  private static final Pattern VERSION_NAMESPACE = Pattern.compile("(.+)\\.v([2-9]|[1-9]\\d+)");

  /** The names for a job's first version. */
  public TopicNames(String namespace) {
    this(namespace, 1);
  }

  public TopicNames(String namespace, int jobVersion) {
    this(namespace, jobVersion, 0, jobVersion);
  }

  public TopicNames ofSource(int number) {
    return new TopicNames(namespace, jobVersion, number, topicsOf);
  }

  private String ownedBySource(String name) {
    return namespace + "." + name + (source == 0 ? "" : "-" + (source + 1));
  }

  /** Those of a version that has its own topics. A stored version's manifest knows if it has. */
  public TopicNames ofVersion(int version) {
    return new TopicNames(namespace, version);
  }

  /** What the names of this version's own topics begin with. No other job may have it. */
  public String versionNamespace() {
    return jobVersion == 1 ? namespace : namespace + ".v" + jobVersion;
  }

  /** The namespace of the job, if there were one, of which this looks like a later version. */
  public Optional<String> resemblesVersionOf() {
    Matcher name = VERSION_NAMESPACE.matcher(namespace);
    return name.matches() ? Optional.of(name.group(1)) : Optional.empty();
  }

  private String topicOfVersion(String name) {
    return ofVersion(topicsOf).ownedByVersion(name);
  }

  /** Whether it uses an earlier version's topics. */
  public boolean sharesTopics() {
    return topicsOf != jobVersion;
  }

  /** A key in its ledger. Versions that share one have their own, so that compaction keeps each. */
  public String keyInLedger(String key) {
    return sharesTopics() ? key + "." + jobVersion : key;
  }

  private String ownedByVersion(String name) {
    return versionNamespace() + "." + name;
  }

  /** The key of a reader's record in the decisions topic. */
  public static byte[] samplingRecordKey() {
    return "trail".getBytes(StandardCharsets.UTF_8);
  }

  /** The key of a reader's note of lost input, there in every shard's partition. */
  public static byte[] lossNoteKey() {
    return "loss".getBytes(StandardCharsets.UTF_8);
  }

  /** The key of a merger's record in the decisions topic. */
  public static byte[] resultKey() {
    return "result".getBytes(StandardCharsets.UTF_8);
  }

  /** The key of a composer's record in the decisions topic. */
  public static byte[] composedKey(boolean ofRecounts) {
    return (ofRecounts ? "composed recount" : "composed").getBytes(StandardCharsets.UTF_8);
  }

  /** The key of what was published for the queries that drop copies, there and in a ledger. */
  public static byte[] uniqueKey() {
    return "unique".getBytes(StandardCharsets.UTF_8);
  }

  /** The key of a merger's shared proofs, among the orders in the rescue topic. */
  public static byte[] proofsKey() {
    return "proofs".getBytes(StandardCharsets.UTF_8);
  }

  /** The key of a shard's gaps, among readers' reports in the rescue topic. */
  public static byte[] gapsKey() {
    return "gaps".getBytes(StandardCharsets.UTF_8);
  }

  /** The key of a merger replica's heartbeat in the partials topic. */
  public static byte[] heartbeatKey() {
    return "pulse".getBytes(StandardCharsets.UTF_8);
  }

  /** The key of a recount's largest events in the partials topic. */
  public static byte[] largestEventsKey() {
    return "largest".getBytes(StandardCharsets.UTF_8);
  }

  /** One partition, kept for ever: the {@code JobHistory}. */
  public String job() {
    return namespace + ".job";
  }

  /** Final results, one partition for each shard, stamped with the log's clock. */
  public String results() {
    return namespace + ".results";
  }

  /** Past windows computed again exactly, in the format of results; a partition for each shard. */
  public String recounts() {
    return namespace + ".recounts";
  }

  /** Windows that were read again for stragglers that came after their one recount. */
  public String corrections() {
    return namespace + ".corrections";
  }

  /** Which windows await a recount; written in the same transaction as each recount. */
  public String recountLedger() {
    return namespace + ".recount-ledger";
  }

  /** Exact sums from readers for the recounts in hand, one partition for each shard. */
  public String recountPartials() {
    return namespace + ".recount-partials";
  }

  /** Sums from readers to mergers, one partition for each shard. */
  public String partials() {
    return topicOfVersion("partials");
  }

  /** What replay needs: every reader's thresholds, and which partials each result used. */
  public String decisions() {
    return namespace + ".decisions";
  }

  /** Which windows each shard has published; written in the same transaction as the result. */
  public String ledger() {
    return topicOfVersion("ledger");
  }

  /** Reservoir sizes from mergers to readers, the latest for each shard. */
  public String plan() {
    return topicOfVersion("plan");
  }

  /** How far each reader has got, and who is to sample what a silent or slow one has left. */
  public String rescue() {
    return topicOfVersion("rescue");
  }

  /** Each broker leads a partition. Writing to that reads that broker's clock. */
  public String clock() {
    return namespace + ".clock";
  }

  /** The same for one broker, if nodes may not add a partition for it. */
  public String clockOf(int broker) {
    return clock() + "-" + broker;
  }

  public boolean isClockOfABroker(String topic) {
    return topic.matches(Pattern.quote(clock()) + "-\\d+");
  }

  /** For windows by arrival, in place of the clock topic: each boundary's offsets, as JSON. */
  public String cuts() {
    return ownedBySource("cuts");
  }

  /**
   * A {@code NodeStatus} as JSON from every node, every two seconds, and its {@code NodeNote}s and
   * {@code WindowCloseReport}s, keyed by node.
   */
  public String status() {
    return namespace + ".status";
  }

  /** The partition, offset and reason of invalid events, as JSON, at a bounded rate. */
  public String deadLetters() {
    return namespace + ".dead-letters";
  }

  /** How far the input has reached, and what it has lost. */
  public String inputEnds() {
    return ownedBySource("input-ends");
  }

  /** A copy of each schema that nodes have had from a registry. Only such a job has it. */
  public String schemas() {
    return namespace + ".schemas";
  }

  /** The history of a lookup table that follows a topic, by the table's id. */
  public String table(String id) {
    return namespace + ".table-" + id;
  }

  /** The day's sums, which gateways save so that a new one can start from them. */
  public String sums() {
    return namespace + ".sums";
  }

  /** The index of all durable rollups in one partition, and those of whole days in the other. */
  public String rollups() {
    return namespace + ".rollups";
  }

  /** The durable rollups of quarters of an hour. */
  public String quarterHours() {
    return namespace + ".quarter-hours";
  }

  /** The alerts of budgets, as JSON. Only a job that asks for some has it. */
  public String alerts() {
    return namespace + ".alerts";
  }

  /** The results that a composer adds into windows, one partition for each shard. */
  public String panes() {
    return namespace + ".panes";
  }

  /** The same panes computed again exactly, one partition for each shard. */
  public String paneRecounts() {
    return namespace + ".pane-recounts";
  }

  /** Which composed windows are published: a partition for results, and one for recounts. */
  public String composerLedger() {
    return namespace + ".composer-ledger";
  }

  /** The latest snapshot of the open composed windows, partitioned in the same way. */
  public String composerSnapshots() {
    return namespace + ".composer-snapshots";
  }

  /** The topics that nodes make only for a job with a composed query. */
  public List<String> ofComposers() {
    return List.of(panes(), paneRecounts(), composerLedger(), composerSnapshots());
  }

  /** The topics that a gateway writes to. */
  public List<String> ofGateways() {
    return List.of(status(), sums(), rollups(), quarterHours());
  }

  /** Whether nodes write to a topic. */
  public boolean isOwn(String topic) {
    return all().contains(topic)
        || ofComposers().contains(topic)
        || topic.equals(cuts())
        || topic.startsWith(cuts() + "-")
        || topic.startsWith(inputEnds() + "-")
        || topic.equals(schemas())
        || topic.equals(alerts())
        || topic.startsWith(table(""))
        || topic.startsWith(clock() + "-");
  }

  /** The topics that nodes make for every job whose input brokers stamp. */
  public List<String> all() {
    return List.of(
        job(),
        results(),
        recounts(),
        recountLedger(),
        recountPartials(),
        inputEnds(),
        corrections(),
        partials(),
        decisions(),
        ledger(),
        plan(),
        rescue(),
        clock(),
        status(),
        sums(),
        rollups(),
        quarterHours(),
        deadLetters());
  }

  /** The topics whose records may be as large as {@link #LARGEST_RECORD_BYTES}. */
  public List<String> withLargeRecords() {
    return List.of(partials(), recountPartials(), decisions(), plan(), ledger());
  }

  /** The topics that are of no use once every window of this version is published. */
  public List<String> scratch() {
    return List.of(partials(), plan(), rescue());
  }

  /** Whether a topic of some version's own is among its {@link #scratch}. */
  public static boolean isScratch(String topic) {
    return topic.endsWith(".partials") || topic.endsWith(".plan") || topic.endsWith(".rescue");
  }

  /** The consumer group through which nodes share partitions and shards. */
  public String group() {
    return ownedByVersion("nodes");
  }

  /** The consumer group whose offsets say how far results have been checked for lateness. */
  public String lateMarkGroup() {
    return namespace + ".late-marks";
  }

  public String changeTransactionalId() {
    return namespace + ".changer";
  }

  public String alertTransactionalId() {
    return namespace + ".alerter";
  }

  public String recountTransactionalId() {
    return namespace + ".recounter";
  }

  public String composerTransactionalId(boolean ofRecounts) {
    return namespace + (ofRecounts ? ".recount-composer" : ".composer");
  }

  public String transactionalId(int shard) {
    return ownedByVersion("merger-" + shard);
  }
}
