package dev.weir.engine.failover;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.toSet;

import dev.weir.kafka.CommitLabel;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.log.KafkaInternalRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Compares what a coordinator knows of some transactional ids with what partitions know. The
 * partitions are asked both before and after it, and only what they said both times counts, so a
 * transaction that is merely in progress shows no difference.
 */
final class TransactionSurvey {

  static final int ANSWER_MS = 3000;

  /** What a partition knows of one producer. */
  private record Entry(TopicPartition partition, ProducerState producer) {

    boolean isOpen() {
      return producer.currentTransactionStartOffset().isPresent();
    }

    AbortTransactionSpec abort(int epochsLater) {
      return new AbortTransactionSpec(
          partition,
          producer.producerId(),
          (short) (producer.producerEpoch() + epochsLater),
          producer.coordinatorEpoch().orElse(0));
    }
  }

  private final Admin admin;
  private final List<String> ids;
  private final Map<String, TransactionDescription> known = new HashMap<>();
  private final List<Entry> entries;
  private final List<Entry> lastEntries;
  private final Map<TopicPartition, List<Node>> inSync = new HashMap<>();
  private final Map<TopicPartition, LabelledPartition> readable = new LinkedHashMap<>();

  /** The open transactions of these ids under a producer id that the coordinator has forgotten. */
  private final List<Entry> orphans;

  /** The ids come oldest first. They and the probe have one coordinator, and go in one request. */
  TransactionSurvey(
      KafkaSettings kafka,
      Admin admin,
      List<String> ids,
      String probe,
      List<TopicPartition> partitions) {
    this.admin = admin;
    this.ids = ids;
    List<String> asked = new ArrayList<>(ids);
    asked.add(probe);
    findExisting(kafka, partitions);
    entries = entries();
    var described =
        admin.describeTransactions(asked, new DescribeTransactionsOptions().timeoutMs(ANSWER_MS));
    for (String id : asked) {
      try {
        known.put(id, await(described.description(id)));
      } catch (TransactionalIdNotFoundException | TransactionalIdAuthorizationException unused) {
        // No writer has used it, or none may.
      }
    }
    lastEntries = entries();
    entries.retainAll(lastEntries);
    orphans = entries.stream().filter(this::isOrphan).toList();
  }

  private boolean isOrphan(Entry entry) {
    ProducerState producer = entry.producer();
    return isOpenUnderUnknownId(entry)
        && readable.containsKey(entry.partition())
        && readable
            .get(entry.partition())
            .isOwn(producer.currentTransactionStartOffset().orElseThrow());
  }

  private boolean isOpenUnderUnknownId(Entry entry) {
    return entry.isOpen() && isOfUnknownId(entry);
  }

  private boolean isOfUnknownId(Entry entry) {
    long producerId = entry.producer().producerId();
    return known.values().stream().noneMatch(each -> each.producerId() == producerId);
  }

  ReplicasSeen.Holders holders() {
    Set<Entry> others =
        readable.keySet().stream()
            .limit(1)
            .flatMap(ledger -> lastEntries.stream().filter(each -> each.partition().equals(ledger)))
            .filter(this::isOfUnknownId)
            .collect(toSet());
    return new ReplicasSeen.Holders(
        inSync,
        known.values().stream().mapToInt(TransactionDescription::coordinatorId).findAny(),
        others,
        others.stream().noneMatch(Entry::isOpen));
  }

  /** Whether a transaction is open that the coordinator does not know to be of these ids. */
  boolean showsAnothersTransaction() {
    return entries.stream().anyMatch(this::isOpenUnderUnknownId);
  }

  /**
   * Kafka's client would wait for the others to be created. Each is read at its leader, since other
   * brokers may be frozen.
   */
  private void findExisting(KafkaSettings kafka, List<TopicPartition> partitions) {
    Set<Long> writers = ids.stream().map(CommitLabel::writerOf).collect(toSet());
    List<String> names = partitions.stream().map(TopicPartition::topic).distinct().toList();
    var options = new DescribeTopicsOptions().timeoutMs(ANSWER_MS);
    var topics = admin.describeTopics(names, options).topicNameValues();
    for (TopicPartition each : partitions) {
      try {
        List<TopicPartitionInfo> existing = await(topics.get(each.topic())).partitions();
        if (each.partition() < existing.size()) {
          inSync.put(each, existing.get(each.partition()).isr());
          Node leader = existing.get(each.partition()).leader();
          KafkaSettings entry =
              leader == null || leader.isEmpty()
                  ? kafka
                  : kafka.at(KafkaInternalRules.address(leader));
          readable.put(each, new LabelledPartition(PartitionTail.readersOf(entry), each, writers));
        }
      } catch (UnknownTopicOrPartitionException absent) {
        // It holds no transaction.
      }
    }
  }

  private List<Entry> entries() {
    List<TopicPartition> partitions = List.copyOf(readable.keySet());
    List<Entry> found = new ArrayList<>();
    var options = new DescribeProducersOptions().timeoutMs(ANSWER_MS);
    var states = admin.describeProducers(partitions, options);
    for (TopicPartition partition : partitions) {
      try {
        await(states.partitionResult(partition))
            .activeProducers()
            .forEach(each -> found.add(new Entry(partition, each)));
      } catch (TopicAuthorizationException hidden) {
        readable.remove(partition); // An export may have the right only to write to its topic.
      }
    }
    return found;
  }

  /** It does from version 2 of Kafka's transaction protocol on. */
  private boolean endingRaisesEpoch() {
    var options = new DescribeFeaturesOptions().timeoutMs(ANSWER_MS);
    var version =
        await(admin.describeFeatures(options).featureMetadata())
            .finalizedFeatures()
            .get("transaction.version");
    return version != null && version.maxVersionLevel() >= 2;
  }

  /** The last id that has been used, or else the first. */
  String latestId() {
    return ids.stream().filter(known::containsKey).reduce(ids.get(0), (earlier, later) -> later);
  }

  /** Those that exist and may be read, in the order in which they were given. */
  List<LabelledPartition> partitions() {
    return List.copyOf(readable.values());
  }

  boolean isSound() {
    return !isStuck(latestId()) && abandoned().isEmpty();
  }

  /** Whether the coordinator has heard of an id's epoch. */
  boolean knows(String id, long producerId, int epoch) {
    TransactionDescription found = known.get(id);
    return found != null && found.producerId() == producerId && found.producerEpoch() >= epoch;
  }

  /** Whether its transaction waits for a marker that a partition will refuse as too old. */
  boolean isStuck(String id) {
    TransactionDescription transaction = known.get(id);
    return transaction != null
        && isEnding(transaction)
        && entriesOf(transaction).stream()
            .filter(entry -> transaction.topicPartitions().contains(entry.partition()))
            .anyMatch(entry -> hasPassed(entry, transaction.producerEpoch()));
  }

  private boolean hasPassed(Entry entry, int markerEpoch) {
    int epoch = entry.producer().producerEpoch();
    return epoch > markerEpoch || (epoch == markerEpoch && entry.isOpen() && endingRaisesEpoch());
  }

  /** The transactions that are open in a partition, and that no coordinator will ever end. */
  List<AbortTransactionSpec> abandoned() {
    List<AbortTransactionSpec> abandoned = new ArrayList<>();
    known.forEach(
        (id, transaction) -> {
          for (Entry entry : entriesOf(transaction)) {
            boolean isTracked =
                (isEnding(transaction) || transaction.state() == TransactionState.ONGOING)
                    && transaction.topicPartitions().contains(entry.partition());
            if (entry.isOpen() && (!isTracked || isStuck(id))) {
              // With a later epoch, the partition goes on refusing the marker of a stuck id.
              abandoned.add(entry.abort(isStuck(id) ? 1 : 0));
            }
          }
        });
    orphans.forEach(entry -> abandoned.add(entry.abort(0)));
    return abandoned;
  }

  private List<Entry> entriesOf(TransactionDescription transaction) {
    return entries.stream()
        .filter(entry -> entry.producer().producerId() == transaction.producerId())
        .toList();
  }

  private static boolean isEnding(TransactionDescription transaction) {
    return transaction.state() == TransactionState.PREPARE_ABORT
        || transaction.state() == TransactionState.PREPARE_COMMIT;
  }
}
