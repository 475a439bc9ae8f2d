package dev.weir.engine.merge;

import dev.weir.core.job.InputIds;
import dev.weir.core.job.Job;
import dev.weir.engine.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** The {@link TopicPartitionCount}s of all a job's sources, in the job's partition numbers. */
public final class PartitionCountWatcher {
  private final NodeContext context;
  private final Job job;
  private final List<TopicPartitionCount> bySource;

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
    return isCurrent && context.numbering().coverSoon(byTopic());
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

  TopicPartitionCount of(int source) {
    return bySource.get(source);
  }

  /** The topics' {@link InputIds}. Only once it {@link #isCurrent}. */
  String topicIds() {
    return InputIds.of(
        bySource.stream().map(each -> Objects.requireNonNullElse(each.topicId(), "")).toList());
  }
}
