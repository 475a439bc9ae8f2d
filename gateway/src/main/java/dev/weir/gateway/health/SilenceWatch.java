package dev.weir.gateway.health;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.toMap;

import dev.weir.core.job.Job;
import dev.weir.engine.arrival.CutLookup;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the silent sources of a job's latest version, with a {@link SilenceJudge} for each. A
 * source's offsets at a boundary come from its brokers' stamps or, if producers stamp it, from the
 * job's cuts. It blocks, and is for one thread.
 */
public final class SilenceWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SilenceWatch.class);
  private static final int ANSWER_MS = 3000;

  private final KafkaSettings kafka;
  private final JobManifest version;
  private final Job job;
  private final List<SilenceJudge> judges = new ArrayList<>();
  private final List<EventFinder> finders = new ArrayList<>();

  public SilenceWatch(KafkaSettings kafka, JobHistory history) {
    this.kafka = kafka;
    version = history.latest();
    job = history.outline(version);
    for (int source = 0; source < job.sources().count(); source++) {
      int number = source;
      long firstMs = history.firstWith(source).firstWindowMs();
      boolean isStamped = !version.isByArrival(job.topics().get(source));
      finders.add(new EventFinder(kafka, job, source));
      List<Job> versions =
          history.versions().stream()
              .map(history::outline)
              .filter(its -> number < its.sources().count())
              .toList();
      judges.add(
          new SilenceJudge(
              job, versions, source, firstMs, isStamped, viewer -> look(number, viewer)));
    }
  }

  public List<SilentSource> step(KafkaHealthReport probed, long nowMs) {
    for (int source = 0; source < judges.size(); source++) {
      try {
        judges.get(source).step(probed.inputOf(job, source), nowMs);
      } catch (InterruptException e) {
        throw e;
      } catch (KafkaException e) {
        // The judge has a verdict even so, and searches again at the next step.
        LOG.debug("Cannot tell whether {} is silent", job.topics().get(source), e);
      }
    }
    return judges.stream().flatMap(judge -> judge.verdict().stream()).toList();
  }

  private void look(int source, Consumer<SourceActivity> viewer) {
    try (Admin admin = ProvenAdmin.of(kafka);
        Look look = new Look(admin, source)) {
      viewer.accept(look);
    }
  }

  /** Asks Kafka each thing once, and only if it is needed. */
  private final class Look implements SourceActivity, AutoCloseable {
    private final Admin admin;
    private final int source;
    private final String topic;
    private final Map<Integer, Long> ends;
    private final Map<Long, Optional<Map<Integer, Long>>> atBoundaries = new HashMap<>();

    /** Null until it is needed. */
    private CutLookup cuts;

    Look(Admin admin, int source) {
      this.admin = admin;
      this.source = source;
      topic = job.topics().get(source);
      var described =
          admin.describeTopics(List.of(topic), new DescribeTopicsOptions().timeoutMs(ANSWER_MS));
      List<Integer> partitions =
          await(described.allTopicNames()).get(topic).partitions().stream()
              .map(TopicPartitionInfo::partition)
              .toList();
      ends = offsets(admin, topic, partitions, OffsetSpec.latest());
    }

    @Override
    public Map<Integer, Long> ends() {
      return ends;
    }

    @Override
    public Optional<Map<Integer, Long>> offsetsAt(long boundaryMs) {
      return atBoundaries.computeIfAbsent(
          boundaryMs,
          any ->
              version.isByArrival(topic)
                  ? cuts().offsetsAt(boundaryMs)
                  : Optional.of(byStamps(admin, topic, ends, boundaryMs)));
    }

    @Override
    public boolean hasEventsBetween(Map<Integer, Long> from, Map<Integer, Long> to) {
      return finders.get(source).anyBetween(from, to);
    }

    @Override
    public boolean hasExpiredSince(long boundaryMs) {
      if (version.isByArrival(topic)) {
        return ends.values().stream().anyMatch(end -> end > 0)
            && cuts().reader().start(new TopicPartition(cuts().cutsTopic(), 0)) > 0;
      }
      Map<Integer, Long> then = offsetsAt(boundaryMs).orElseThrow();
      return offsets(admin, topic, ends.keySet(), OffsetSpec.earliest()).entrySet().stream()
          .anyMatch(start -> start.getValue() > 0 && start.getValue() >= then.get(start.getKey()));
    }

    private CutLookup cuts() {
      if (cuts == null) {
        var reader =
            new TopicReader(kafka, IsolationLevel.READ_COMMITTED, Duration.ofMillis(ANSWER_MS));
        cuts = new CutLookup(reader, new TopicNames(job.namespace()).ofSource(source).cuts());
      }
      return cuts;
    }

    @Override
    public void close() {
      finders.get(source).disconnect();
      if (cuts != null) {
        cuts.reader().close();
      }
    }
  }

  private static Map<Integer, Long> byStamps(
      Admin admin, String topic, Map<Integer, Long> ends, long timeMs) {
    Map<Integer, Long> found =
        offsets(admin, topic, ends.keySet(), OffsetSpec.forTimestamp(timeMs));
    found.replaceAll((partition, offset) -> offset < 0 ? ends.get(partition) : offset);
    return found;
  }

  /** Of committed records, as cuts are. */
  private static Map<Integer, Long> offsets(
      Admin admin, String topic, Collection<Integer> partitions, OffsetSpec which) {
    var asked = partitions.stream().collect(toMap(p -> new TopicPartition(topic, p), p -> which));
    var options = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(ANSWER_MS);
    Map<Integer, Long> found = new HashMap<>();
    await(admin.listOffsets(asked, options).all())
        .forEach((partition, at) -> found.put(partition.partition(), at.offset()));
    return found;
  }
}
