package dev.weir.engine.recount;

import dev.weir.core.compose.PaneMessage;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.InputIds;
import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.loss.RecordedGaps;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.wire.MessageFragments;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.ProvenEnd;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Reads stretches of Weir's own topics, and blocks until it has. One thread owns an instance. */
public final class JobTopicRangeReader implements AutoCloseable {

  /** A decision is stamped after its window's end, but for the skew between brokers. */
  private static final long SKEW_MS = 15_000;

  /** In place of the id of a topic that does not exist. */
  private static final String DELETED = "deleted";

  private final KafkaSettings kafka;
  private final Admin admin;
  private final long sources;
  private final boolean allowsDeleted;
  private final OlderEndSearch olderEnds = new OlderEndSearch(this);

  public JobTopicRangeReader(KafkaSettings kafka, Admin admin) {
    this(kafka, admin, Sources.ALL);
  }

  /** One to which only a set of the job's sources matter. */
  public JobTopicRangeReader(KafkaSettings kafka, Admin admin, long sources) {
    this(kafka, admin, sources, false);
  }

  private JobTopicRangeReader(
      KafkaSettings kafka, Admin admin, long sources, boolean allowsDeleted) {
    this.sources = sources;
    this.allowsDeleted = allowsDeleted;
    this.kafka = kafka;
    this.admin = admin;
  }

  JobTopicRangeReader only(long someSources) {
    return new JobTopicRangeReader(kafka, admin, someSources, allowsDeleted);
  }

  /** One that takes a source's deleted topic for one that was replaced, and does not throw. */
  JobTopicRangeReader allowingDeleted() {
    return new JobTopicRangeReader(kafka, admin, sources, true);
  }

  static boolean hasDeleted(PublishedOffsetRanges.Input input) {
    return InputIds.in(input.id()).contains(DELETED);
  }

  long start(TopicPartition partition) {
    return offset(partition, OffsetSpec.earliest());
  }

  /** The offset after the last record, even if its transaction is still open. */
  public long end(TopicPartition partition) {
    return offset(partition, OffsetSpec.latest());
  }

  private long offset(TopicPartition partition, OffsetSpec spec) {
    return KafkaFutures.await(admin.listOffsets(Map.of(partition, spec)).partitionResult(partition))
        .offset();
  }

  /** Hands over the committed records in [from, to), until the receiver says that it has enough. */
  void read(
      TopicPartition partition,
      long from,
      long to,
      Predicate<ConsumerRecord<byte[], byte[]>> wantsMore) {
    AtomicBoolean hasEnough = new AtomicBoolean();
    try (TopicReader reader = new TopicReader(kafka.patient())) {
      reader.readRange(
          partition,
          from,
          to,
          RecordSink.of(record -> hasEnough.set(!wantsMore.test(record))).mending(),
          hasEnough::get);
    }
  }

  /** What the mergers' decisions say about one window. */
  public PublishedOffsetRanges extents(JobHistory history, long windowMs) {
    return extents(history, windowMs, windowMs + history.jobAt(windowMs).windowLengthMs());
  }

  /**
   * What the decisions say about windows that all have results, for a node that will give up for
   * good on one whose decision is absent. It throws if that may be the word of a deposed leader.
   */
  public PublishedOffsetRanges extentsOfPublished(JobHistory history, long fromMs, long toMs) {
    PublishedOffsetRanges known = extents(history, fromMs, toMs);
    Job job = history.jobAt(fromMs);
    long firstMs = Math.max(fromMs, history.first().firstWindowMs());
    if (LongStream.iterate(firstMs, ms -> ms < toMs, ms -> ms + job.windowLengthMs())
        .allMatch(known::has)) {
      return known;
    }
    for (int shard = 0; shard < history.at(fromMs).shards(); shard++) {
      var decisions = new TopicPartition(new TopicNames(job.namespace()).decisions(), shard);
      ProvenEnd.of(kafka, decisions).requireReachedBy(end(decisions));
    }
    return extents(history, fromMs, toMs);
  }

  /** What the mergers' decisions say about the windows that start in [fromMs, toMs). */
  public PublishedOffsetRanges extents(JobHistory history, long fromMs, long toMs) {
    JobManifest manifest = history.at(fromMs);
    Job job = history.job(manifest);
    long previousMs = history.windowBefore(fromMs);
    PublishedOffsetRanges known =
        new PublishedOffsetRanges(
            previousMs, fromMs, toMs, job.windowLengthMs(), input(history, manifest));
    long firstMs = Math.max(previousMs, history.first().firstWindowMs());
    long windows =
        (firstMs < fromMs ? 1 : 0) + (toMs - Math.max(fromMs, firstMs)) / job.windowLengthMs();
    for (int shard = 0; shard < manifest.shards() && windows > 0; shard++) {
      Set<Long> found = new HashSet<>();
      readSince(
          new TopicPartition(new TopicNames(job.namespace()).decisions(), shard),
          Math.max(firstMs, fromMs),
          record -> {
            if (Arrays.equals(record.key(), TopicNames.resultKey())) {
              MergeDecision.parse(record.value())
                  .filter(decision -> decision.windowMs() >= firstMs && known.add(decision))
                  .ifPresent(decision -> found.add(decision.windowMs()));
            }
            return found.size() < windows;
          });
    }
    return known;
  }

  /**
   * Tells the windows that begin at a time where earlier results closed the partitions whose start
   * they lack.
   *
   * @return by partition, the log's start, where that is just what an earlier result ended at
   */
  public Map<Integer, Long> addOlderEnds(
      JobHistory history, long fromMs, PublishedOffsetRanges known) {
    List<Integer> lacking =
        known.lackingStart().stream()
            .filter(p -> !history.at(fromMs).isByArrival(history.partitions().at(p).topic()))
            .toList();
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    lacking.forEach(p -> asked.put(history.partitions().at(p), OffsetSpec.earliest()));
    Map<Integer, Long> logStarts = new HashMap<>();
    if (!lacking.isEmpty()) {
      var answers = KafkaFutures.await(admin.listOffsets(asked).all());
      lacking.forEach(p -> logStarts.put(p, answers.get(history.partitions().at(p)).offset()));
      logStarts.values().removeIf(start -> start == 0);
      String decisions = new TopicNames(history.jobAt(fromMs).namespace()).decisions();
      olderEnds.complete(known, fromMs, logStarts, new TopicPartition(decisions, 0));
      logStarts
          .entrySet()
          .removeIf(start -> known.olderThanRun(start.getKey()) != start.getValue());
    }
    return logStarts;
  }

  /** The first offset that is stamped at or after a time, or else the end. */
  long offsetAt(TopicPartition partition, long timeMs) {
    return new TimeSearch(admin)
        .first(partition, timeMs)
        .map(TimeSearch.Found::offset)
        .orElseGet(() -> end(partition));
  }

  /** The losses and doubts that nodes have recorded. */
  public InputGaps findings(Job job) {
    return recorded(job).gaps();
  }

  /** The same as if no doubt had been accepted. */
  public InputGaps findingsBeforeAcceptance(Job job) {
    RecordedGaps recorded = recorded(job);
    var doubts = recorded.entries().stream().map(InputDoubt.Entry::doubt).toList();
    return recorded.gaps().plus(new InputGaps(Set.of(), doubts));
  }

  private RecordedGaps recorded(Job job) {
    RecordedGaps recorded = new RecordedGaps();
    for (int source = 0; source < job.sources().count(); source++) {
      if (Sources.has(sources, source)) {
        findings(
            new TopicNames(job.namespace()).ofSource(source),
            record -> recorded.take(record.value()));
      }
    }
    return recorded;
  }

  /** Hands over every record of a loss or of stragglers. */
  public void findings(TopicNames topics, Consumer<ConsumerRecord<byte[], byte[]>> receiver) {
    var partition = new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES);
    read(
        partition,
        0,
        end(partition),
        record -> {
          receiver.accept(record);
          return true;
        });
  }

  /**
   * Shard 0's results of a query that reads no other sources than its own, for those of some
   * windows that have one.
   */
  public NavigableMap<Long, PublishedWindowSummary> results(
      JobHistory history, NavigableSet<Long> windowsMs) {
    return summaries(
        TopicNames::results, 0, history, windowsMs, result -> result.readsOnly(sources));
  }

  /** Whether the recounts topic has a record of a window. */
  boolean isRecounted(JobHistory history, long windowMs) {
    return !summaries(TopicNames::recounts, 0, history, new TreeSet<>(Set.of(windowMs))).isEmpty();
  }

  /** One shard's results or recounts, for those of some windows that have one. */
  public NavigableMap<Long, PublishedWindowSummary> summaries(
      Function<TopicNames, String> topic,
      int shard,
      JobHistory history,
      NavigableSet<Long> windowsMs) {
    return summaries(topic, shard, history, windowsMs, any -> true);
  }

  private NavigableMap<Long, PublishedWindowSummary> summaries(
      Function<TopicNames, String> topic,
      int shard,
      JobHistory history,
      NavigableSet<Long> windowsMs,
      Predicate<PublishedWindowSummary> isWanted) {
    NavigableMap<Long, PublishedWindowSummary> found = new TreeMap<>();
    if (!windowsMs.isEmpty()) {
      Job job = history.jobAt(windowsMs.first());
      readSince(
          new TopicPartition(topic.apply(new TopicNames(job.namespace())), shard),
          windowsMs.first() + job.windowLengthMs(),
          record -> {
            PublishedWindowSummary.of(record, history)
                .filter(result -> windowsMs.contains(result.windowMs()) && isWanted.test(result))
                .ifPresent(result -> found.put(result.windowMs(), result));
            return found.size() < windowsMs.size();
          });
    }
    return found;
  }

  /** The same for what a shard handed to the composers. A refusal to recount is left out. */
  public NavigableMap<Long, Result> panes(
      Function<TopicNames, String> topic,
      int shard,
      JobHistory history,
      NavigableSet<Long> panesMs) {
    NavigableMap<Long, Result> found = new TreeMap<>();
    if (!panesMs.isEmpty()) {
      Job job = history.jobAt(panesMs.first());
      MessageFragments fragments = new MessageFragments();
      readSince(
          new TopicPartition(topic.apply(new TopicNames(job.namespace())), shard),
          panesMs.first() + job.windowLengthMs(),
          record -> {
            fragments
                .join(record.value(), record.offset())
                .flatMap(PaneMessage::parse)
                .filter(message -> panesMs.contains(message.paneMs()))
                .flatMap(message -> message.pane(new CompiledJob(history.jobAt(message.paneMs()))))
                .filter(pane -> !pane.recounted() || pane.obstacle().isEmpty())
                .ifPresent(pane -> found.put(pane.result().windowMs(), pane.result()));
            return found.size() < panesMs.size();
          });
    }
    return found;
  }

  /** Reads what a merger may have written about the window that ends at a time, and later ones. */
  public void readSince(
      TopicPartition partition,
      long windowEndMs,
      Predicate<ConsumerRecord<byte[], byte[]>> wantsMore) {
    new TimeSearch(admin)
        .first(partition, Math.max(0, windowEndMs - SKEW_MS))
        .ifPresent(from -> read(partition, from.offset(), end(partition), wantsMore));
  }

  public PublishedOffsetRanges.Input input(JobHistory history, JobManifest version) {
    Job job = history.job(version);
    List<String> ids = new ArrayList<>(Collections.nCopies(job.sources().count(), ""));
    Map<String, Integer> partitions = new HashMap<>();
    for (int source = 0; source < ids.size(); source++) {
      if (Sources.has(sources, source)) {
        String name = job.topics().get(source);
        Optional<TopicDescription> topic = allowsDeleted ? find(name) : Optional.of(describe(name));
        ids.set(source, topic.map(its -> its.topicId().toString()).orElse(DELETED));
        topic.ifPresent(its -> partitions.put(name, partitionsOf(kafka, its)));
      }
    }
    history.numbering().cover(partitions);
    String id = InputIds.of(ids);
    return new PublishedOffsetRanges.Input(
        id,
        version.isInput(id),
        history.numbering().count(job, partitions),
        job.sources(),
        p -> job.sourceOf(p) != Sources.NONE && Sources.has(sources, job.sourceOf(p)));
  }

  /**
   * A description may be from a broker that is split from the others. Its old count would leave
   * events out, or look like a topic that was made again.
   */
  static int partitionsOf(KafkaSettings kafka, TopicDescription topic) {
    TopicLeaders proven = TopicLeadersProbe.await(kafka, topic.name());
    if (!proven.topicId().equals(topic.topicId().toString())) {
      throw new TimeoutException(
          "A broker describes a topic %s that has been deleted. Is it cut off from the others?"
              .formatted(topic.name()));
    }
    return Math.max(topic.partitions().size(), proven.partitions());
  }

  /** Whether the topics of all its sources exist. */
  public boolean hasTopicsOf(Job job) {
    return IntStream.range(0, job.sources().count())
        .filter(source -> Sources.has(sources, source))
        .allMatch(source -> find(job.topics().get(source)).isPresent());
  }

  private Optional<TopicDescription> find(String topic) {
    try {
      return Optional.of(describe(topic));
    } catch (UnknownTopicOrPartitionException deleted) {
      return Optional.empty();
    }
  }

  public TopicDescription describe(String topic) {
    return KafkaFutures.await(admin.describeTopics(List.of(topic)).topicNameValues().get(topic));
  }

  @Override
  public void close() {}
}
