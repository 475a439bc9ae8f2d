package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.SetupException;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.status.NodeStatus;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what a job keeps in Kafka. It goes by the exact names that the job's versions give, never
 * by a prefix, and by the ids of the topics that nodes created. It spares any topic that a job
 * reads or that another job would also call its own.
 */
public final class JobRemoval {

  private static final Logger LOG = LoggerFactory.getLogger(JobRemoval.class);

  private static final long LOOK_EVERY_MS = 100;
  private static final int MOST_LOOKS = 100;

  private final KafkaSettings kafka;
  private final JobHistory history;
  private final Admin admin;
  private final TopicNames names;
  private final Set<String> topics = new TreeSet<>();
  private final Set<String> groups = new TreeSet<>();
  private final Set<String> spared = new TreeSet<>();
  private final Set<String> adopted = new TreeSet<>();
  private boolean hasMembers;

  /**
   * Finds what there is to delete, and changes nothing.
   *
   * @param withAdopted whether the topics go too that somebody else made, and nodes adopted
   */
  public JobRemoval(
      KafkaSettings kafka, Admin admin, TopicNames names, JobHistory history, boolean withAdopted) {
    this.kafka = kafka;
    this.admin = admin;
    this.names = names;
    this.history = history;
    Set<String> existing = await(admin.listTopics().names());
    Set<String> needed = TopicClashes.readBy(history);
    Set<String> ownGroups = groupsOf(names, history);
    for (String topic : existing) {
      Optional<TopicNames> other = jobDefinedIn(topic, existing);
      other
          .flatMap(this::otherHistory)
          .ifPresent(
              its -> {
                needed.addAll(TopicClashes.readBy(its));
                needed.addAll(ownedBy(other.get(), its, existing));
                ownGroups.removeAll(groupsOf(other.get(), its));
              });
    }
    new TopicOwnership(kafka, admin, names)
        .originsOf(specsOf(names, history))
        .forEach(
            (topic, origin) -> {
              if (origin != TopicOwnership.Origin.FOREIGN) {
                (withAdopted || origin == TopicOwnership.Origin.CREATED ? topics : adopted)
                    .add(topic);
              }
            });
    existing.stream().filter(this::isClockOfABroker).forEach(topics::add);
    topics.removeAll(needed);
    adopted.removeAll(needed);
    existing.stream()
        .filter(
            topic ->
                topic.startsWith(names.namespace() + ".")
                    && !topics.contains(topic)
                    && !adopted.contains(topic))
        .forEach(spared::add);
    admin.describeConsumerGroups(ownGroups).describedGroups().values().forEach(this::noteGroup);
  }

  /** The job topic does not say which of these nodes have made, so their settings must. */
  private boolean isClockOfABroker(String topic) {
    return names.isClockOfABroker(topic)
        && InputSettingsWatcher.settingsOf(admin, topic, new DescribeConfigsOptions())
            .filter(TopicSpec.ofClock(topic)::wasUsedFor)
            .isPresent();
  }

  /** The names of another job, if this looks like its job topic. */
  private Optional<TopicNames> jobDefinedIn(String topic, Set<String> existing) {
    return Optional.of(new TopicNames(topic.substring(0, Math.max(0, topic.lastIndexOf('.')))))
        .filter(its -> its.job().equals(topic) && existing.contains(its.decisions()))
        .filter(its -> !its.equals(names));
  }

  private Optional<JobHistory> otherHistory(TopicNames other) {
    try {
      return JobHistory.read(kafka, other);
    } catch (SetupException e) {
      throw new SetupException(
          "Cannot tell which topics the job '%s' needs, so nothing is deleted. %s"
              .formatted(other.namespace(), e.getMessage()),
          e);
    }
  }

  /** Of every version, each topic once. */
  private static Collection<TopicSpec> specsOf(TopicNames names, JobHistory history) {
    List<TopicSpec> specs =
        new ArrayList<>(TopicSpec.unsharded(names, history.first().byArrival()));
    for (JobManifest version : history.versions()) {
      TopicNames its = version.namesIn(names);
      specs.addAll(
          JobTopicMaintainer.specsOf(
              its, history.job(version), version.shards(), version::isByArrival));
    }
    return specs.stream()
        .collect(Collectors.toMap(TopicSpec::name, spec -> spec, (first, later) -> later))
        .values();
  }

  static Set<String> ownedBy(TopicNames names, JobHistory history, Set<String> existing) {
    Set<String> own = new HashSet<>(specsOf(names, history).stream().map(TopicSpec::name).toList());
    own.retainAll(existing);
    return own;
  }

  private static Set<String> groupsOf(TopicNames names, JobHistory history) {
    Set<String> own = new HashSet<>(Set.of(names.lateMarkGroup()));
    history.versions().forEach(each -> own.add(names.ofVersion(each.jobVersion()).group()));
    return own;
  }

  private void noteGroup(Future<ConsumerGroupDescription> described) {
    try {
      ConsumerGroupDescription group = await(described);
      groups.add(group.groupId());
      hasMembers |= !group.members().isEmpty();
    } catch (GroupIdNotFoundException expired) {
      // Kafka drops a group that has been idle for long.
    }
  }

  public Set<String> topics() {
    return topics;
  }

  public Set<String> groups() {
    return groups;
  }

  /** The job's topics that stay only because nodes did not create them. */
  public Set<String> adopted() {
    return adopted;
  }

  /** The other topics whose names begin with the job's namespace. */
  public Set<String> spared() {
    return spared;
  }

  /**
   * Throws a {@link SetupException} if a reader or merger runs, since it would make the topics
   * again.
   */
  public void requireNoNodes() {
    List<String> nodes =
        Stream.of(topics, adopted, spared).anyMatch(some -> some.contains(names.status()))
            ? RunningNodeFinder.read(kafka, names, System.currentTimeMillis()).stream()
                .map(NodeStatus::node)
                .toList()
            : List.of();
    if (hasMembers || !nodes.isEmpty()) {
      throw new SetupException(
          ("The job still has running nodes%s, so nothing is deleted. Stop them first. One that was"
                  + " killed counts for a few more seconds.")
              .formatted(nodes.isEmpty() ? "" : " " + nodes));
    }
  }

  /** The job's definition goes last, so that a removal which fails can be run again. */
  public void run() {
    requireNoNodes();
    try {
      WriterIds.fenceAll(admin, names, history);
    } catch (KafkaException e) {
      LOG.warn(
          "Nodes that are frozen cannot be fenced, so end any such process: {}", e.getMessage());
    }
    admin.deleteConsumerGroups(groups).deletedGroups().values().forEach(JobRemoval::awaitGone);
    delete(topics.stream().filter(topic -> !topic.equals(names.job())).toList());
    delete(topics.stream().filter(names.job()::equals).toList());
    awaitUnlisted();
  }

  /** Brokers hear of a deletion after the controller, and a load would wait for such a topic. */
  private void awaitUnlisted() {
    for (int looks = 0;
        looks < MOST_LOOKS && !Collections.disjoint(topics, await(admin.listTopics().names()));
        looks++) {
      WorkerThread.rest(LOOK_EVERY_MS);
    }
  }

  private void delete(List<String> some) {
    admin.deleteTopics(some).topicNameValues().values().forEach(JobRemoval::awaitGone);
  }

  private static void awaitGone(Future<Void> deletion) {
    try {
      await(deletion);
    } catch (GroupIdNotFoundException | UnknownTopicOrPartitionException goneAlready) {
      // That is all that was wanted.
    }
  }
}
