package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.SetupException;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.job.InputNumbering;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SpareManifests;
import dev.weir.engine.table.NodeTables;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the job's own topics in order while it runs, as {@link JobBootstrap} did at the start, and
 * writes the job's versions again if the job topic has lost them or soon will. It ends the node if
 * that topic defines another job, or has gone back to an earlier version.
 */
final class JobTopicRepairLoop {

  private static final Logger LOG = LoggerFactory.getLogger(JobTopicRepairLoop.class);

  private final NodeContext context;
  private final JobTopicMaintainer ownTopics;
  private final NodeTables tables;
  private final JobTopicWatcher watcher;
  private volatile String fault = "";
  private long nextLookMs;
  private int versionsWithSpares;
  private InputPartitions numbersWithSpare;

  JobTopicRepairLoop(
      NodeContext context, Admin routine, JobTopicMaintainer ownTopics, NodeTables tables) {
    this.tables = tables;
    this.context = context;
    this.ownTopics = ownTopics;
    watcher = new JobTopicWatcher(context.kafka(), routine, context.topics(), context.history());
    Metric.TOPICS_UNFIT.gauge(
        context.meters(), () -> fault.isEmpty() && context.input().isFit() ? 0 : 1);
  }

  /**
   * A node that is not elected to repair topics looks only at the job's definition, unless that
   * fails.
   */
  void check(boolean isElected) {
    try {
      keepHistory(); // First, so that it repairs no other job's topics.
      if (!isElected) {
        report("");
        return;
      }
    } catch (KafkaException e) {
      LOG.debug("The job topic may itself need repair", e);
    }
    try {
      repair();
    } finally {
      keepHistory();
    }
    ownTopics.jobRetentionMs().ifPresent(this::renewHistory);
    keepSpares();
  }

  private void keepSpares() {
    JobHistory history = context.history().get();
    InputPartitions numbers = history.partitions();
    if (history.versions().size() > versionsWithSpares || !numbers.equals(numbersWithSpare)) {
      SpareManifests.lacking(context.kafka(), context.topics(), history)
          .forEach(spare -> await(context.producer().send(spare)));
      versionsWithSpares = history.versions().size();
      numbersWithSpare = numbers;
    }
  }

  /**
   * Where retention is capped, keeps a copy of every version that is younger than a quarter of it.
   * A node looks before it writes, so that there is about one copy however many nodes there are.
   */
  private void renewHistory(long retentionMs) {
    long nowMs = context.clock().nowMs();
    if (nowMs < nextLookMs) {
      return;
    }
    Set<Integer> young = new HashSet<>();
    try (TopicReader reader = new TopicReader(context.kafka())) {
      reader.readSince(
          new TopicPartition(context.topics().job(), 0),
          nowMs - retentionMs / 5,
          RecordSink.of(
              record ->
                  JobManifest.parse(record.value())
                      .map(JobManifest::jobVersion)
                      .ifPresent(young::add)));
    }
    if (young.size() < context.history().refresh().versions().size()) {
      writeHistory();
    }
    nextLookMs = nowMs + ThreadLocalRandom.current().nextLong(1 + retentionMs / 20);
  }

  private void repair() {
    try {
      ownTopics.ensure(
          context.topics(), TopicSpec.unsharded(context.topics(), context.manifest().byArrival()));
      JobHistory history = context.history().get();
      history.unfinished().forEach(version -> ownTopics.ensure(version, history.job(version)));
      report(String.join(" ", ownTopics.takeShortcomings()));
    } catch (ForeignTopicException endsTheNode) {
      throw endsTheNode;
    } catch (SetupException refusal) {
      report(refusal.getMessage());
    }
  }

  private void report(String found) {
    if (!found.isEmpty() && !found.equals(fault)) {
      LOG.error(found);
    }
    fault = found;
  }

  private void keepHistory() {
    watcher.check(
        () -> {
          LOG.warn(
              "Topic {} has lost the job's definition, so this node writes it again",
              context.topics().job());
          writeHistory();
        });
  }

  private void writeHistory() {
    ownTopics
        .ownership()
        .requireOwn(TopicSpec.named(context.topics(), List.of(context.topics().job())));
    ownTopics.ownership().register().saveAll(); // First, so that other nodes know the topic by it.
    tables.marks().forEach(mark -> await(context.producer().send(mark)));
    JobHistory history = context.history().get();
    history
        .unverified()
        .accepted()
        .forEach(each -> await(context.producer().send(each.toRecord(context.topics()))));
    if (!history.partitions().isOpen()) {
      await(context.producer().send(InputNumbering.record(context.topics(), history.partitions())));
    }
    List<JobManifest> versions = new ArrayList<>(history.versions());
    Collections.reverse(versions); // So that no node finds the job at an earlier version.
    versions.forEach(
        each -> await(context.producer().send(each.toRecord(context.compiled().job()))));
    versions.removeAll(history.unfinished());
    for (JobManifest done : versions) {
      await(
          context.producer().send(JobHistory.finishedRecord(context.topics(), done.jobVersion())));
    }
  }
}
