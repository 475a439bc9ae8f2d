package dev.weir.cli.author;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Sources;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Says what one node can do for a query of low priority, and whether a topic asks for more. The
 * figures are from {@code journal/decisions/lanes-that-fall-behind.md}.
 */
public final class LaneAdvice {
  private static final int MOST_CORES = 8;
  private static final long EVENTS_A_SECOND_OF_A_CORE = 2_000_000;

  // One thread compares all ids, and then builds all rows.
  private static final long IDS_A_SECOND = 2_000_000;
  private static final long ROWS_A_SECOND = 40_000;

  private static final long RATE_OVER_MS = 60_000;

  private LaneAdvice() {}

  private static long mostEventsASecond(Query query) {
    return query.unique().isPresent() ? IDS_A_SECOND : MOST_CORES * EVENTS_A_SECOND_OF_A_CORE;
  }

  private static long mostGroups(Job job) {
    return ROWS_A_SECOND * job.windowLengthMs() / 1000;
  }

  /** What can be said without the topic. */
  static String limitsOf(Job job, Query query) {
    return String.format(
        Locale.ROOT,
        "It falls behind for good beyond about %,d events a second (on %d spare cores) or %,d groups in a window, however many nodes there are.",
        mostEventsASecond(query),
        MOST_CORES,
        mostGroups(job));
  }

  /** A line for each such query of a topic that asks too much of one node. */
  public static List<String> after(Job job, KafkaSettings kafka, int source) {
    List<Query> queries =
        job.deferredQueries().stream()
            .filter(query -> Sources.has(job.sourcesOf(query), source))
            .toList();
    if (queries.isEmpty()) {
      return List.of();
    }
    String topic = job.topics().get(source);
    long rate = recordsASecond(kafka, topic);
    long inWindow = rate * job.windowLengthMs() / 1000;
    if (inWindow <= mostGroups(job)) {
      return of(job, queries, rate, any -> 0);
    }
    var trial =
        new JobTrial(job, TopicSample.take(kafka, topic, BlocksAdvice.LARGE_SAMPLE_EVENTS, false));
    return of(job, queries, rate, query -> trial.groupsAmong(inWindow, query));
  }

  static List<String> of(Job job, List<Query> queries, long rate, ToLongFunction<Query> groups) {
    return queries.stream()
        .flatMap(query -> of(job, query, rate, groups.applyAsLong(query)).stream())
        .toList();
  }

  private static Optional<String> of(Job job, Query query, long rate, long groups) {
    List<String> causes = new ArrayList<>();
    if (rate > mostEventsASecond(query)) {
      causes.add(String.format(Locale.ROOT, "its topic has %,d records a second", rate));
    }
    if (groups > mostGroups(job)) {
      causes.add(
          String.format(Locale.ROOT, "a window may have %,d groups", groups / 10_000 * 10_000));
    }
    return causes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("The query %s is unlikely to keep up: %s. Only one node works on it. Give it a job of"
                    + " its own, without 'priority' and 'unique'%s.")
                .formatted(
                    query.name(),
                    String.join(", and ", causes),
                    groups > mostGroups(job) ? ", or fewer groups" : ""));
  }

  private static long recordsASecond(KafkaSettings kafka, String topic) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      List<TopicPartition> partitions =
          KafkaFutures.await(admin.describeTopics(List.of(topic)).allTopicNames())
              .get(topic)
              .partitions()
              .stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .toList();
      long nowMs = System.currentTimeMillis();
      var firsts = offsets(admin, partitions, OffsetSpec.forTimestamp(nowMs - RATE_OVER_MS));
      var ends = offsets(admin, partitions, OffsetSpec.latest());
      // A busy topic may keep less than that time, and a load may have just begun.
      return Math.round(
          partitions.stream()
              .filter(its -> firsts.get(its).offset() >= 0)
              .mapToDouble(
                  its ->
                      1e3
                          * (double) (ends.get(its).offset() - firsts.get(its).offset())
                          / (double) Math.max(1000, nowMs - firsts.get(its).timestamp()))
              .sum());
    }
  }

  private static Map<TopicPartition, ListOffsetsResultInfo> offsets(
      Admin admin, List<TopicPartition> partitions, OffsetSpec place) {
    var asked = partitions.stream().collect(Collectors.toMap(its -> its, any -> place));
    return KafkaFutures.await(admin.listOffsets(asked).all());
  }
}
