package dev.weir.engine.transaction;

import static dev.weir.kafka.KafkaFutures.await;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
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
  }

  private final List<String> ids;
  private final Map<String, TransactionDescription> known;
  private final List<Entry> entries;
  private final BooleanSupplier endingRaisesEpoch;

  private TransactionSurvey(
      List<String> ids,
      Map<String, TransactionDescription> known,
      List<Entry> entries,
      BooleanSupplier endingRaisesEpoch) {
    this.ids = ids;
    this.known = known;
    this.entries = entries;
    this.endingRaisesEpoch = endingRaisesEpoch;
  }

  /** The ids come oldest first. They and the probe have one coordinator, and go in one request. */
  static TransactionSurvey take(
      Admin admin, List<String> ids, String probe, List<TopicPartition> partitions) {
    List<String> asked = new ArrayList<>(ids);
    asked.add(probe);
    List<TopicPartition> existing = existing(admin, partitions);
    List<Entry> entries = entries(admin, existing);
    var described =
        admin.describeTransactions(asked, new DescribeTransactionsOptions().timeoutMs(ANSWER_MS));
    Map<String, TransactionDescription> known = new HashMap<>();
    for (String id : asked) {
      try {
        known.put(id, await(described.description(id)));
      } catch (TransactionalIdNotFoundException | TransactionalIdAuthorizationException unused) {
        // No writer has used it, or none may.
      }
    }
    entries.retainAll(entries(admin, existing));
    return new TransactionSurvey(ids, known, entries, () -> endingRaisesEpoch(admin));
  }

  /** Kafka's client would wait for the others to be created. */
  private static List<TopicPartition> existing(Admin admin, List<TopicPartition> partitions) {
    List<String> names = partitions.stream().map(TopicPartition::topic).distinct().toList();
    var options = new DescribeTopicsOptions().timeoutMs(ANSWER_MS);
    var topics = admin.describeTopics(names, options).topicNameValues();
    List<TopicPartition> existing = new ArrayList<>();
    for (TopicPartition each : partitions) {
      try {
        if (each.partition() < await(topics.get(each.topic())).partitions().size()) {
          existing.add(each);
        }
      } catch (UnknownTopicOrPartitionException absent) {
        // It holds no transaction.
      }
    }
    return existing;
  }

  private static List<Entry> entries(Admin admin, List<TopicPartition> partitions) {
    List<Entry> entries = new ArrayList<>();
    var options = new DescribeProducersOptions().timeoutMs(ANSWER_MS);
    var states = admin.describeProducers(partitions, options);
    for (TopicPartition partition : partitions) {
      try {
        await(states.partitionResult(partition))
            .activeProducers()
            .forEach(each -> entries.add(new Entry(partition, each)));
      } catch (TopicAuthorizationException hidden) {
        // An export may have the right only to write to its topic.
      }
    }
    return entries;
  }

  /** It does from version 2 of Kafka's transaction protocol on. */
  private static boolean endingRaisesEpoch(Admin admin) {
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
    return epoch > markerEpoch
        || (epoch == markerEpoch && entry.isOpen() && endingRaisesEpoch.getAsBoolean());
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
              ProducerState producer = entry.producer();
              // With a later epoch, the partition goes on refusing the marker of a stuck id.
              int epoch = producer.producerEpoch() + (isStuck(id) ? 1 : 0);
              abandoned.add(
                  new AbortTransactionSpec(
                      entry.partition(),
                      producer.producerId(),
                      (short) epoch,
                      producer.coordinatorEpoch().orElse(0)));
            }
          }
        });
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
