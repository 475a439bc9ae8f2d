package dev.weir.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;

/**
 * What one of a job's own topics must be like. Nodes create, check and repair topics from these,
 * and {@code doctor} judges by them.
 *
 * @param partitions the fewest that will do
 * @param required the settings that answers depend on
 * @param preferred the settings that it is created with besides, which are the operator's to change
 */
public record TopicSpec(
    String name, int partitions, Map<String, String> required, Map<String, String> preferred) {

  /** With the value 1, each replica has a record on disk before it is acknowledged. */
  public static final String FLUSH = "flush.messages";

  /** With any value but {@link #AS_WRITTEN}, brokers pack each batch again in their own codec. */
  public static final String CODEC = "compression.type";

  public static final String AS_WRITTEN = "producer";

  /** The largest batch that a topic accepts. Kafka's default is too small for a partial. */
  public static final String MAX_BATCH = "max.message.bytes";

  /**
   * What a topic that {@link #mayLoseRecords} needs if it has only two replicas: either of them
   * serves alone, whatever it lacks.
   */
  public static final Map<String, String> OF_TWO_REPLICAS =
      Map.of("min.insync.replicas", "1", "unclean.leader.election.enable", "true");

  /** As a topic's retention, in time or in bytes. */
  public static final String UNLIMITED = "-1";

  /** The usual age of results, and of all that is kept beside them. */
  public static final Duration RESULTS_RETENTION = Duration.ofDays(7);

  /** The usual age of the rollups of quarter hours. */
  public static final Duration QUARTERS_RETENTION = Duration.ofDays(65);

  public static final Duration ROLLUPS_RETENTION = Duration.ofDays(400);

  /** A retention that ends in so many milliseconds is Weir's own, and no operator's choice. */
  private static final long UNTIL_SAVED_MARK_MS = 2;

  /** Brokers stamp every topic, since they refuse a producer's stamp that is an hour ahead. */
  public TopicSpec {
    required = new TreeMap<>(required);
    required.put("message.timestamp.type", "LogAppendTime");
  }

  /** The topics that are needed to agree a manifest. */
  public static List<TopicSpec> unsharded(TopicNames topics, boolean byArrival) {
    return List.of(
        byArrival ? ofCuts(topics) : ofClock(topics.clock()),
        keptForEver(topics.job()).flushed(),
        keptFor(Duration.ofHours(1), topics.status(), 1).readByUsers().neverFlushed(),
        keptFor(RESULTS_RETENTION, topics.deadLetters(), 1).readByUsers());
  }

  private static TopicSpec ofCuts(TopicNames topics) {
    return keptFor(RESULTS_RETENTION, topics.cuts(), 1).flushed();
  }

  private static TopicSpec ofInputEnds(TopicNames topics) {
    return compacted(topics.inputEnds(), 2).flushed();
  }

  /** Those that each of a job's several sources needs. */
  public static List<TopicSpec> ofSource(TopicNames ofSource, boolean byArrival) {
    return byArrival
        ? List.of(ofInputEnds(ofSource), ofCuts(ofSource))
        : List.of(ofInputEnds(ofSource));
  }

  /** A topic that is written only to read brokers' clocks. */
  public static TopicSpec ofClock(String name) {
    return keptFor(Duration.ofMinutes(10), name, 1)
        .neverFlushed()
        .preferring("min.insync.replicas", "1")
        .preferring("unclean.leader.election.enable", "true");
  }

  /** The rest, which depend on the manifest. */
  public static List<TopicSpec> sharded(TopicNames topics, int shards) {
    return List.of(
        keptFor(Duration.ofHours(6), topics.partials(), shards).neverFlushed(),
        keptFor(Duration.ofMinutes(10), topics.rescue(), 2).neverFlushed(),
        keptFor(Duration.ofDays(2), topics.sums(), 2),
        keptLong(ROLLUPS_RETENTION, topics.rollups(), 2),
        keptLong(QUARTERS_RETENTION, topics.quarterHours(), 1).untilSaved(),
        ofInputEnds(topics),
        compacted(topics.plan(), shards),
        compacted(topics.ledger(), shards).flushed(),
        keptFor(RESULTS_RETENTION, topics.results(), shards).readByUsers().flushed().untilSaved(),
        keptFor(RESULTS_RETENTION, topics.decisions(), shards).flushed(),
        keptFor(RESULTS_RETENTION, topics.recounts(), shards).readByUsers().flushed().untilSaved(),
        keptFor(RESULTS_RETENTION, topics.corrections(), shards)
            .readByUsers()
            .flushed()
            .asLongAsTotals(),
        compacted(topics.recountLedger(), 1).flushed(),
        keptFor(Duration.ofHours(1), topics.recountPartials(), shards));
  }

  /** Those that a job with a composed query needs besides. */
  public static List<TopicSpec> ofComposers(TopicNames topics, int shards) {
    return List.of(
        keptFor(RESULTS_RETENTION, topics.panes(), shards).flushed().untilSaved(),
        keptFor(RESULTS_RETENTION, topics.paneRecounts(), shards).flushed().untilSaved(),
        compacted(topics.composerLedger(), 2).flushed(),
        compacted(topics.composerSnapshots(), 2));
  }

  /** The one that a job with a schema registry needs besides. */
  public static TopicSpec ofSchemas(TopicNames topics) {
    return compacted(topics.schemas(), 1).flushed();
  }

  /** It is also the record of which alerts were written, which a lifetime's needs for ever. */
  public static TopicSpec ofAlerts(TopicNames topics) {
    return compacted(topics.alerts(), 1)
        .readByUsers()
        .flushed()
        .preferring("min.compaction.lag.ms", Long.toString(RESULTS_RETENTION.toMillis()))
        .preferring("segment.ms", Long.toString(Duration.ofDays(1).toMillis()));
  }

  /** A followed table's. Its chapters last a day, and must outlive the results that need them. */
  public static TopicSpec ofTable(TopicNames topics, String id) {
    return keptFor(Duration.ofDays(9), topics.table(id), 1)
        .flushed()
        .preferring("segment.ms", Long.toString(Duration.ofDays(1).toMillis()));
  }

  public static List<TopicSpec> all(TopicNames topics, int shards, boolean byArrival) {
    List<TopicSpec> all = new ArrayList<>(unsharded(topics, byArrival));
    all.addAll(sharded(topics, shards));
    return all;
  }

  /** Some of those that every job has, as for one shard. */
  public static List<TopicSpec> named(TopicNames topics, List<String> names) {
    return all(topics, 1, false).stream().filter(spec -> names.contains(spec.name())).toList();
  }

  private static TopicSpec keptFor(Duration retention, String name, int partitions) {
    return new TopicSpec(
        name,
        partitions,
        Map.of("cleanup.policy", "delete"),
        Map.of(
            "retention.ms", Long.toString(retention.toMillis()),
            "retention.bytes", UNLIMITED,
            "segment.ms", Long.toString(retention.toMillis() / 2)));
  }

  private static TopicSpec keptLong(Duration retention, String name, int partitions) {
    return keptFor(retention, name, partitions)
        .flushed()
        .preferring("segment.ms", Long.toString(Duration.ofDays(7).toMillis()));
  }

  private static TopicSpec keptForEver(String name) {
    return new TopicSpec(
        name,
        1,
        Map.of("cleanup.policy", "delete"),
        Map.of("retention.ms", UNLIMITED, "retention.bytes", UNLIMITED));
  }

  private static TopicSpec compacted(String name, int partitions) {
    return new TopicSpec(
        name,
        partitions,
        Map.of("cleanup.policy", "compact"),
        Map.of("segment.ms", "600000", "segment.bytes", "16777216"));
  }

  private TopicSpec asLongAsTotals() {
    return preferring("retention.ms", Long.toString(ROLLUPS_RETENTION.toMillis()));
  }

  /** Kafka keeps it as long as totals, and gateways delete what is saved and past its usual age. */
  private TopicSpec untilSaved() {
    return preferring(
        "retention.ms", Long.toString(ROLLUPS_RETENTION.toMillis() + UNTIL_SAVED_MARK_MS));
  }

  /** Whether a topic's {@code retention.ms} leaves it to gateways to delete old records. */
  public static boolean isUntilSaved(long retentionMs) {
    return retentionMs % 1000 == UNTIL_SAVED_MARK_MS;
  }

  /** A retention of whole seconds at which a cluster may cap a wanted one, with that one's mark. */
  static long retentionUnderCap(long capMs, long wantedMs) {
    return isUntilSaved(wantedMs) && capMs > RESULTS_RETENTION.toMillis()
        ? capMs - 1000 + UNTIL_SAVED_MARK_MS
        : capMs;
  }

  /** Their clients may lack the brokers' codec, or be unable to unpack a large batch in it. */
  private TopicSpec readByUsers() {
    return preferring(CODEC, AS_WRITTEN);
  }

  private TopicSpec flushed() {
    return preferring(FLUSH, "1");
  }

  /** For records that are stale within seconds, even on brokers that flush by default. */
  private TopicSpec neverFlushed() {
    return preferring(FLUSH, Long.toString(Long.MAX_VALUE));
  }

  /** The same with one more setting, which it goes without if the cluster refuses it. */
  public TopicSpec preferring(String setting, String value) {
    Map<String, String> more = new TreeMap<>(preferred);
    more.put(setting, value);
    return new TopicSpec(name, partitions, required, more);
  }

  /** All that it is created with if the cluster allows, but for how it is replicated. */
  public Map<String, String> settings() {
    Map<String, String> all = new TreeMap<>();
    all.put("unclean.leader.election.enable", "false");
    all.put(MAX_BATCH, Integer.toString(TopicNames.LARGEST_RECORD_BYTES));
    all.putAll(preferred);
    all.putAll(required);
    return all;
  }

  /** Whether it is the partials, which are large and can be made again. */
  public boolean mayLoseRecords() {
    return name.endsWith(".partials");
  }

  /** Whether a topic has two replicas on purpose, given the value that it has for each setting. */
  public boolean isContentWith(int replicas, UnaryOperator<String> actual) {
    return mayLoseRecords()
        && replicas == 2
        && OF_TWO_REPLICAS.keySet().stream()
            .allMatch(setting -> OF_TWO_REPLICAS.get(setting).equals(actual.apply(setting)));
  }

  public boolean isCompacted() {
    return "compact".equals(required.get("cleanup.policy"));
  }

  /** Whether its records must be written again before they expire, if the cluster lets them. */
  public boolean isKeptForEver() {
    return UNLIMITED.equals(preferred.get("retention.ms"));
  }

  /** Whether its records should survive every broker losing power at once. */
  public boolean isFlushed() {
    return "1".equals(preferred.get(FLUSH));
  }

  /**
   * Whether a topic's own settings show that it was created from this. Two may differ, for an
   * operator's change. But it must have some {@code segment.ms}, which no repair sets.
   */
  public boolean wasUsedFor(Config topic) {
    return settingsLackedBy(topic).size() <= 2 && ownValueIn(topic, "segment.ms").isPresent();
  }

  /** The settings by which an operator says that a topic is a copy of this one. */
  public Map<String, String> marks() {
    Map<String, String> marks = new TreeMap<>(required);
    marks.put(MAX_BATCH, settings().get(MAX_BATCH));
    return marks;
  }

  public boolean isMarkedIn(Config topic) {
    return marks().keySet().stream().noneMatch(settingsLackedBy(topic)::contains);
  }

  /** The names of those of its {@link #settings} that a topic has otherwise, or only inherits. */
  public Set<String> settingsLackedBy(Config topic) {
    Map<String, String> lacking = settings();
    lacking
        .entrySet()
        .removeIf(its -> ownValueIn(topic, its.getKey()).equals(Optional.of(its.getValue())));
    return lacking.keySet();
  }

  /** Empty if the topic has the brokers' value, which nobody chose for it. */
  public static Optional<String> ownValueIn(Config topic, String setting) {
    return Optional.ofNullable(topic.get(setting))
        .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
        .map(ConfigEntry::value);
  }

  /** The required settings that a topic lacks, given the value that it has for each name. */
  public SortedMap<String, String> unmetBy(UnaryOperator<String> actual) {
    SortedMap<String, String> unmet = new TreeMap<>(required);
    unmet.entrySet().removeIf(wanted -> wanted.getValue().equals(actual.apply(wanted.getKey())));
    return unmet;
  }
}
