package dev.weir.engine.merge;

import dev.weir.core.job.InputIds;
import dev.weir.core.job.Job;
import dev.weir.engine.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The {@link TopicPartitionCount}s of all a job's sources, in the job's partition numbers. */
public final class PartitionCountWatcher {
  private static final long NUMBERING_PATIENCE_MS = 1000;

  private final NodeContext context;
  private final Job job;
  private final List<TopicPartitionCount> bySource;
  private long lacksNumbersSinceMs = Long.MAX_VALUE;
  private volatile Set<Integer> unnumbered = Set.of();

  public PartitionCountWatcher(NodeContext context) {
    this.context = context;
    job = context.compiled().job();
    bySource =
        IntStream.range(0, job.sources().count())
            .mapToObj(source -> new TopicPartitionCount(context, source))
            .toList();
  }

  /** Whether what it says can be relied on for every window that has ended. */
  public boolean isCurrent(long nowMs) {
    boolean isCurrent = true;
    for (TopicPartitionCount source : bySource) {
      isCurrent &= source.isCurrent(nowMs);
    }
    if (!isCurrent) {
      return false;
    } else if (context.numbering().coverSoon(byTopic())) {
      lacksNumbersSinceMs = Long.MAX_VALUE;
      unnumbered = Set.of();
      return true;
    }
    lacksNumbersSinceMs = Math.min(lacksNumbersSinceMs, nowMs);
    unnumbered =
        IntStream.range(0, bySource.size())
            .filter(
                s -> !context.numbering().covers(Map.of(job.topics().get(s), of(s).partitions())))
            .boxed()
            .collect(Collectors.toSet());
    return nowMs - lacksNumbersSinceMs > NUMBERING_PATIENCE_MS;
  }

  /**
   * Whether a source had partitions without numbers when it was last current. Nobody reads those,
   * so its results can have no upper bound.
   */
  boolean lacksNumbers(int source) {
    return unnumbered.contains(source);
  }

  private Map<String, Integer> byTopic() {
    Map<String, Integer> counts = new HashMap<>();
    for (int source = 0; source < bySource.size(); source++) {
      counts.put(job.topics().get(source), bySource.get(source).partitions());
    }
    return counts;
  }

  public int partitions() {
    return context.numbering().count(job, byTopic());
  }

  boolean areReplicated() {
    return bySource.stream().allMatch(TopicPartitionCount::isReplicated);
  }

  TopicPartitionCount of(int source) {
    return bySource.get(source);
  }

  /** The topics' {@link InputIds}. Only once it {@link #isCurrent}. */
  String topicIds() {
    return InputIds.of(
        bySource.stream().map(each -> Objects.requireNonNullElse(each.topicId(), "")).toList());
  }
}
