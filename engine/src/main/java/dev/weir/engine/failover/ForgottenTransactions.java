package dev.weir.engine.failover;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For a command that reads results and decisions while no node may be running. A transaction that
 * Kafka forgot in a power cut hides the end of those topics until somebody aborts it.
 */
public final class ForgottenTransactions {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenTransactions.class);

  private ForgottenTransactions() {}

  /** Aborts them if it has the rights of a node. It leaves a live transaction alone. */
  public static void end(KafkaSettings kafka, Admin admin, JobHistory history) {
    TopicNames topics = new TopicNames(history.outline(history.latest()).namespace());
    IntStream.range(0, history.latest().shards())
        .forEach(shard -> endIn(kafka, admin, history, topics, shard));
  }

  private static void endIn(
      KafkaSettings kafka, Admin admin, JobHistory history, TopicNames topics, int shard) {
    List<TopicPartition> read =
        List.of(
            new TopicPartition(topics.decisions(), shard),
            new TopicPartition(topics.results(), shard));
    List<String> writers = new ArrayList<>();
    for (JobManifest version : history.unfinished()) {
      TopicNames own = topics.ofVersion(version.jobVersion());
      writers.add(WriterIds.nameOfMergers(own, version.coordinators(), shard));
    }
    writers.add(WriterIds.nameOfLateMarkers(topics, history.latest().coordinators(), shard));
    if (shard == 0) {
      writers.add(WriterIds.nameOfComposers(topics, false));
      writers.add(topics.composerTransactionalId(true));
      writers.add(WriterIds.nameOfUniquePublishers(topics));
    }
    try {
      for (String writer : writers) {
        if (hasOpenTransaction(admin, read)) {
          new TransactionalId(kafka, admin, writer, read).abortForgotten();
        }
      }
    } catch (KafkaException e) {
      LOG.debug("Open transactions cannot be checked, and may well end by themselves", e);
    }
  }

  private static boolean hasOpenTransaction(Admin admin, List<TopicPartition> partitions) {
    var options = new DescribeProducersOptions().timeoutMs(TransactionSurvey.ANSWER_MS);
    return await(admin.describeProducers(partitions, options).all()).values().stream()
        .flatMap(state -> state.activeProducers().stream())
        .anyMatch(producer -> producer.currentTransactionStartOffset().isPresent());
  }
}
