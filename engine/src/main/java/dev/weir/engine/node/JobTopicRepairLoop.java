package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.SetupException;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.TopicSpec;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the job's own topics in order while it runs, as {@link JobBootstrap} did at the start, and
 * writes the job's versions again if the job topic has lost them. It ends the node if that topic
 * defines another job, or has gone back to an earlier version.
 */
final class JobTopicRepairLoop {

  private static final Logger LOG = LoggerFactory.getLogger(JobTopicRepairLoop.class);

  private final NodeContext context;
  private final JobTopicMaintainer ownTopics;
  private final JobTopicWatcher watcher;
  private volatile String fault = "";

  JobTopicRepairLoop(NodeContext context, JobTopicMaintainer ownTopics) {
    this.context = context;
    this.ownTopics = ownTopics;
    watcher =
        new JobTopicWatcher(context.kafka(), context.admin(), context.topics(), context.history());
    Gauge.builder("weir.topics.unfit", () -> fault.isEmpty() && context.input().isFit() ? 0 : 1)
        .description("1 while the input or one of the job's topics has a setting that must change")
        .register(context.meters());
  }

  void check() {
    try {
      keepHistory(); // First, so that it repairs no other job's topics.
    } catch (KafkaException e) {
      LOG.debug("The job topic may itself need repair", e);
    }
    try {
      repair();
    } finally {
      keepHistory();
    }
  }

  private void repair() {
    try {
      ownTopics.ensure(
          context.topics(), TopicSpec.unsharded(context.topics(), context.manifest().byArrival()));
      JobHistory history = context.history().get();
      history.unfinished().forEach(version -> ownTopics.ensure(version, history.job(version)));
      report(String.join(" ", ownTopics.takeShortcomings()));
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
    watcher.check(this::writeHistory);
  }

  private void writeHistory() {
    LOG.warn(
        "Topic {} has lost the job's definition, so this node writes it again",
        context.topics().job());
    List<JobManifest> versions = new ArrayList<>(context.history().get().versions());
    Collections.reverse(versions); // So that no node finds the job at an earlier version.
    versions.forEach(
        each -> await(context.producer().send(each.toRecord(context.compiled().job()))));
  }
}
