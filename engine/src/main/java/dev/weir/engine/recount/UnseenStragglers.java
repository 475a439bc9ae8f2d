package dev.weir.engine.recount;

import dev.weir.core.job.SetupException;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.SavedJob.Closing;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds in the log what was stamped into a closed window, when no later result can tell of it. */
public final class UnseenStragglers {

  private static final Logger LOG = LoggerFactory.getLogger(UnseenStragglers.class);

  private UnseenStragglers() {}

  /**
   * A notice for each window that ends by a boundary, and lacks records which came after the last
   * one's result. There are none if the input cannot be searched, or its topics are others now.
   *
   * @param closings as {@link #closings} gave them for that boundary
   */
  public static List<StragglerNotice> after(
      KafkaSettings kafka, JobHistory history, List<Closing> closings, long boundaryMs) {
    List<StragglerNotice> notices = new ArrayList<>();
    try (Admin admin = ProvenAdmin.of(kafka)) {
      Map<String, String> ids = idsOf(admin, closings.stream().map(Closing::topic));
      Map<TopicPartition, Long> closedAt = new HashMap<>();
      closings.stream()
          .filter(its -> its.topicId().equals(ids.get(its.topic())))
          .forEach(
              its -> closedAt.put(new TopicPartition(its.topic(), its.partition()), its.offset()));
      // They pass through each window in which their partition was idle.
      for (long ms = boundaryMs;
          ms > history.versions().get(0).firstWindowMs();
          ms = history.windowBefore(ms)) {
        long found = count(kafka, admin, closedAt, ms);
        if (found == 0) {
          break;
        }
        notices.add(new StragglerNotice(ms, found));
      }
    } catch (KafkaException e) {
      warn(e);
    }
    return notices;
  }

  /**
   * Where the result before a boundary closed each partition that brokers stamp, if that is known.
   */
  public static List<Closing> closings(KafkaSettings kafka, JobHistory history, long boundaryMs) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      Map<TopicPartition, Long> offsets = closingOffsets(kafka, admin, history, boundaryMs);
      Map<String, String> ids = idsOf(admin, offsets.keySet().stream().map(TopicPartition::topic));
      List<Closing> closings = new ArrayList<>();
      offsets.forEach(
          (at, offset) ->
              closings.add(new Closing(at.topic(), ids.get(at.topic()), at.partition(), offset)));
      return closings;
    } catch (KafkaException | SetupException e) {
      warn(e);
      return List.of();
    }
  }

  private static Map<String, String> idsOf(Admin admin, Stream<String> topics) {
    Map<String, String> ids = new HashMap<>();
    KafkaFutures.await(admin.describeTopics(topics.distinct().toList()).allTopicNames())
        .forEach((name, topic) -> ids.put(name, topic.topicId().toString()));
    return ids;
  }

  /** A bill and a copy must outlive the input. */
  private static void warn(RuntimeException cause) {
    LOG.warn(
        "The input cannot be searched for events that the last window lacks: {}",
        cause.getMessage());
  }

  /** How many records lie between some offsets and the first record of a time. */
  private static long count(
      KafkaSettings kafka, Admin admin, Map<TopicPartition, Long> closedAt, long boundaryMs) {
    if (closedAt.isEmpty()) {
      return 0;
    }
    var found = new AtomicLong();
    try (var reader = new TopicReader(kafka)) {
      // The ends come first, so that no record of a later time is before them unless it is found.
      Map<TopicPartition, Long> ends = new HashMap<>(reader.ends(List.copyOf(closedAt.keySet())));
      new TimeSearch(admin)
          .first(closedAt.keySet(), boundaryMs)
          .forEach((partition, later) -> ends.merge(partition, later.offset(), Math::min));
      ends.entrySet().removeIf(end -> end.getValue() <= closedAt.get(end.getKey()));
      reader.readRanges(
          closedAt::get, ends, RecordSink.of(any -> found.incrementAndGet()), () -> false);
    }
    return found.get();
  }

  /** A cut has no stragglers. */
  private static Map<TopicPartition, Long> closingOffsets(
      KafkaSettings kafka, Admin admin, JobHistory history, long boundaryMs) {
    long windowMs = history.windowBefore(boundaryMs);
    Map<TopicPartition, Long> offsets = new HashMap<>();
    if (history.at(windowMs).byArrival()) {
      return offsets;
    }
    try (var reader = new JobTopicRangeReader(kafka, admin)) {
      PublishedOffsetRanges known = reader.extents(history, windowMs);
      int partitions =
          known.has(windowMs) && known.lostWindows().isEmpty()
              ? known.partitionsToRead(windowMs)
              : 0;
      for (int number = 0; number < partitions; number++) {
        TopicPartition partition = history.partitions().at(number);
        if (known.of(windowMs, number).closed()
            && !history.at(windowMs).isByArrival(partition.topic())) {
          offsets.put(partition, known.of(windowMs, number).to());
        }
      }
    }
    return offsets;
  }
}
