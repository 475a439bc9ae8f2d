package dev.weir.engine.failover;

import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;

/**
 * The {@link TransactionalId} of each kind of writer: its name, and what it writes to. A name's
 * hash code chooses its coordinator, so writers of the same partitions get names with the same one.
 */
public final class WriterIds {

  /** An earlier version than these ended long enough ago for its markers to be on disk. */
  private static final int PREDECESSORS = 2;

  /** So many digits in base 31 can spell any hash code. */
  private static final int HASH_DIGITS = 7;

  private WriterIds() {}

  /** The id of a shard's mergers. */
  public static TransactionalId ofMergers(
      KafkaSettings kafka, Admin admin, TopicNames job, JobManifest version, int shard) {
    TopicNames topics = version.namesIn(job);
    return new TransactionalId(
        kafka,
        admin,
        nameOfMergers(topics, version.coordinators(), shard),
        Stream.of(topics.ledger(), topics.decisions(), topics.results(), topics.panes())
            .map(topic -> new TopicPartition(topic, shard))
            .toList());
  }

  /**
   * The same, which also mends what a power cut has left open of the versions just before. They
   * share its results, and may have no mergers any more.
   */
  public static TransactionalId ofMergers(
      KafkaSettings kafka, Admin admin, TopicNames topics, List<JobManifest> versions, int shard) {
    List<TransactionalId> ids =
        versions
            .subList(Math.max(0, topics.jobVersion() - 1 - PREDECESSORS), topics.jobVersion())
            .stream()
            .map(each -> ofMergers(kafka, admin, topics, each, shard))
            .toList();
    TransactionalId own = ids.get(ids.size() - 1);
    own.succeed(ids.subList(0, ids.size() - 1));
    return own;
  }

  /** All versions share the results topic, which was placed beside the first one's coordinator. */
  public static String nameOfMergers(TopicNames topics, List<Integer> coordinators, int shard) {
    String name = topics.transactionalId(shard);
    int hash = hashOfShard(topics, coordinators, shard);
    return topics.jobVersion() == 1 && hash == name.hashCode() ? name : withHash(hash, name + ".");
  }

  /**
   * The number of a partition of the transaction log is a hash code that chooses it. Shard 0 keeps
   * that of its plain name, so that different jobs begin at different brokers.
   */
  private static int hashOfShard(TopicNames topics, List<Integer> coordinators, int shard) {
    return shard == 0 || coordinators.isEmpty()
        ? topics.ofVersion(1).transactionalId(shard).hashCode()
        : coordinators.get(shard % coordinators.size());
  }

  /** The composer of results writes to shard 0's partitions, so it needs their coordinator. */
  public static String nameOfComposers(TopicNames topics, boolean ofRecounts) {
    String name = topics.composerTransactionalId(ofRecounts);
    return !ofRecounts
        ? withHash(topics.ofVersion(1).transactionalId(0).hashCode(), name + ".")
        : name;
  }

  /** So does the publisher of queries that drop copies. */
  public static String nameOfUniquePublishers(TopicNames topics) {
    return sibling(topics.ofVersion(1).transactionalId(0), "unique");
  }

  /** The id of those who mark a shard's late results, beside the coordinator of its mergers. */
  public static TransactionalId ofLateMarkers(
      KafkaSettings kafka, Admin admin, TopicNames topics, List<Integer> coordinators, int shard) {
    return new TransactionalId(
        kafka,
        admin,
        nameOfLateMarkers(topics, coordinators, shard),
        List.of(new TopicPartition(topics.results(), shard)));
  }

  static String nameOfLateMarkers(TopicNames topics, List<Integer> coordinators, int shard) {
    return sibling(nameOfMergers(topics.ofVersion(1), coordinators, shard), "late");
  }

  /** The id of those who change a job from the given version to the next. */
  public static TransactionalId ofChangers(
      KafkaSettings kafka, Admin admin, TopicNames topics, int shards) {
    List<TopicPartition> written =
        TransactionalId.partitionsOf(
            shards,
            topics.ledger(),
            topics.ofVersion(topics.jobVersion() + 1).ledger(),
            topics.job());
    return new TransactionalId(kafka, admin, topics.changeTransactionalId(), written);
  }

  /**
   * Fences all who write a job's outputs. A node that is frozen would otherwise keep its claims
   * through the job's removal, and commit into the topics of the next job with that name.
   */
  public static void fenceAll(Admin admin, TopicNames topics, JobHistory history) {
    List<String> names =
        new ArrayList<>(
            List.of(
                nameOfComposers(topics, false),
                nameOfComposers(topics, true),
                nameOfUniquePublishers(topics),
                topics.recountTransactionalId(),
                topics.alertTransactionalId()));
    for (int shard = 0; shard < history.latest().shards(); shard++) {
      names.add(nameOfLateMarkers(topics, history.latest().coordinators(), shard));
      for (JobManifest version : history.unfinished()) {
        names.add(nameOfMergers(version.namesIn(topics), version.coordinators(), shard));
      }
    }
    TransactionalId.fenceUsed(admin, names);
  }

  /**
   * An id with the same prefix, for ACLs, and the same hash code. So it has the same coordinator,
   * beside which the shard's topics were placed.
   */
  static String sibling(String name, String label) {
    return withHash(name.hashCode(), name + "." + label + ".");
  }

  private static String withHash(int hash, String stem) {
    long rest = Integer.toUnsignedLong(hash - (stem + "A".repeat(HASH_DIGITS)).hashCode());
    char[] digits = new char[HASH_DIGITS];
    for (int i = HASH_DIGITS - 1; i >= 0; i--, rest /= 31) {
      digits[i] = (char) ('A' + rest % 31);
    }
    return stem + new String(digits);
  }
}
