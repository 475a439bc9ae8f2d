package dev.weir.cli.author;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.kafka.KafkaSettings;
import java.util.List;
import java.util.Locale;

/** Says when a job has so many rows that it should publish them as blocks alone. */
public final class BlocksAdvice {

  public static final String REMEDY =
      "If the consumers of results can read Arrow, set `results: blocks` in the job."
          + " They then have the rows in about a tenth of the time.";

  /** One thread parses about ten times as many, so these take it a tenth of the deadline. */
  private static final long ROWS_PER_MS_OF_DEADLINE = 50;

  /** The usual sample cannot tell thousands of groups from millions. This one can. */
  static final int LARGE_SAMPLE_EVENTS = 100_000;

  private BlocksAdvice() {}

  /** Whether blocks would pay for a query with so many rows in a window. */
  public static boolean pays(Job job, Query query, long rows) {
    return job.output().hasJsonRows() && rows >= ROWS_PER_MS_OF_DEADLINE * query.deadlineMs();
  }

  /** Reads more of a topic, but only if a trial on its latest events has met many groups. */
  public static List<String> after(JobTrial trial, Job job, KafkaSettings kafka, String topic) {
    boolean mayPay =
        job.output().hasJsonRows()
            && job.queries().stream()
                .anyMatch(query -> trial.leastGroups(query) > TopicSample.USUAL_EVENTS);
    return mayPay
        ? of(job, new JobTrial(job, TopicSample.take(kafka, topic, LARGE_SAMPLE_EVENTS, false)))
        : List.of();
  }

  /** A line for each query that would gain. */
  static List<String> of(Job job, JobTrial trial) {
    return job.queries().stream()
        .filter(query -> query.composition().flatMap(how -> how.top()).isEmpty())
        .filter(query -> pays(job, query, trial.leastGroups(query)))
        .map(
            query ->
                String.format(
                    Locale.ROOT,
                    "The query %s seems to have %,d groups or more. As JSON, a window with that many is slow to read. %s",
                    query.name(),
                    trial.leastGroups(query) / 1000 * 1000,
                    REMEDY))
        .toList();
  }
}
