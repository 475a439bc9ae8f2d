package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.InputSettingsWatcher;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Judges those of a job's topics that nodes did not create. An operator or a broker may have made
 * one for the job, or another program for itself, and while it is empty nothing says which. So its
 * records are looked at before it is changed or deleted, and for as long as it is compacted. For
 * one thread.
 */
final class HandMadeTopics {

  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(5);

  /** Few, since records can be large, but enough to pass the markers of transactions. */
  private static final int OFFSETS_AT_AN_END = 4;

  private final KafkaSettings kafka;
  private final Admin admin;
  private final TopicNames names;
  private final Set<Uuid> accepted = new HashSet<>();
  private final Map<Uuid, Map<TopicPartition, Long>> searchedTo = new HashMap<>();
  private final Set<Uuid> shared = new HashSet<>();

  HandMadeTopics(KafkaSettings kafka, Admin admin, TopicNames names) {
    this.kafka = kafka;
    this.admin = admin;
    this.names = names;
  }

  /** For a node that repairs no topics. It passes over those that it may not look at. */
  void requireOwn(List<TopicSpec> specs) {
    for (TopicSpec spec : specs) {
      try {
        var described = admin.describeTopics(List.of(spec.name())).topicNameValues();
        Uuid id = await(described.get(spec.name())).topicId();
        settingsOf(spec).ifPresent(config -> requireOwn(spec, config, id));
      } catch (UnknownTopicOrPartitionException | TopicAuthorizationException unused) {
        // Then this node writes nothing to it.
      }
    }
  }

  /** Junk in a topic that has already been put in order for the job does not make it another's. */
  void requireOwn(TopicSpec spec, Config config, Uuid id) {
    boolean isInOrder =
        spec.unmetBy(name -> JobTopicMaintainer.valueOf(config, name).orElse(null)).isEmpty();
    if (spec.wasUsedFor(config)
        || (isInOrder && (accepted.contains(id) || ForeignTopics.hasWeirsBatchSize(config)))) {
      return;
    }
    try (TopicReader reader = reader()) {
      List<TopicPartition> partitions = reader.partitionsOf(spec.name());
      Map<TopicPartition, Long> starts = reader.starts(partitions);
      Map<TopicPartition, Long> ends = reader.ends(partitions);
      Map<TopicPartition, Long> afterFirst = new HashMap<>(ends);
      afterFirst.replaceAll(
          (its, end) -> Math.min(end, isInOrder ? 1 : starts.get(its) + OFFSETS_AT_AN_END));
      // Junk beside manifests is passed over, and that topic deletes nothing.
      boolean toleratesJunk = spec.isKeptForEver() && partitions.size() == 1;
      if (!toleratesJunk
          && (hasOthers(reader, starts::get, afterFirst)
              || (!isInOrder && endsWithOthers(reader, starts, ends)))) {
        throw new ForeignTopicException(List.of(spec.name()));
      }
    }
    accepted.add(id);
  }

  /** Whether another program has written to it too. Each call reads what is new. */
  boolean isShared(TopicSpec spec, Config config, Uuid id) {
    if (!spec.wasSurelyUsedFor(config)
        && !shared.contains(id)
        && search(spec.name(), searchedTo.computeIfAbsent(id, any -> new HashMap<>()))) {
      shared.add(id);
    }
    return shared.contains(id);
  }

  /** Those of a job's topics that nodes created, or in which no other program's record is found. */
  List<String> deletable(Stream<TopicSpec> specs) {
    return specs.filter(this::mayDelete).map(TopicSpec::name).toList();
  }

  private boolean mayDelete(TopicSpec spec) {
    try {
      Optional<Config> config = settingsOf(spec);
      return config.filter(spec::wasSurelyUsedFor).isPresent()
          || (config.filter(spec::matchesInFull).isPresent() && !beginsWithOthers(spec.name()))
          || !search(spec.name(), new HashMap<>());
    } catch (UnknownTopicOrPartitionException gone) {
      return false;
    }
  }

  private boolean search(String topic, Map<TopicPartition, Long> positions) {
    try (TopicReader reader = reader()) {
      List<TopicPartition> partitions = reader.partitionsOf(topic);
      reader.starts(partitions).forEach((its, start) -> positions.merge(its, start, Math::max));
      Map<TopicPartition, Long> ends = reader.ends(partitions);
      boolean isFound =
          hasOthers(reader, positions::get, ends) || endsWithOthers(reader, positions, ends);
      positions.putAll(ends);
      return isFound;
    }
  }

  private boolean beginsWithOthers(String topic) {
    try (TopicReader reader = reader()) {
      List<TopicPartition> partitions = reader.partitionsOf(topic);
      Map<TopicPartition, Long> starts = reader.starts(partitions);
      Map<TopicPartition, Long> afterFirst = new HashMap<>(reader.ends(partitions));
      afterFirst.replaceAll((its, end) -> Math.min(end, starts.get(its) + 1));
      return hasOthers(reader, starts::get, afterFirst);
    }
  }

  private boolean endsWithOthers(
      TopicReader reader, Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends) {
    return hasOthers(
        reader, its -> Math.max(starts.get(its), ends.get(its) - OFFSETS_AT_AN_END), ends);
  }

  private boolean hasOthers(
      TopicReader reader, ToLongFunction<TopicPartition> from, Map<TopicPartition, Long> to) {
    long beganNs = System.nanoTime();
    AtomicBoolean isFound = new AtomicBoolean();
    reader.readRanges(
        from,
        to,
        RecordSink.of(record -> isFound.compareAndSet(false, !OwnRecords.include(record, names))),
        () -> isFound.get() || System.nanoTime() - beganNs > LONGEST_SEARCH.toNanos());
    return isFound.get();
  }

  private Optional<Config> settingsOf(TopicSpec spec) {
    return InputSettingsWatcher.settingsOf(admin, spec.name(), new DescribeConfigsOptions());
  }

  private TopicReader reader() {
    return new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, PATIENCE);
  }
}
