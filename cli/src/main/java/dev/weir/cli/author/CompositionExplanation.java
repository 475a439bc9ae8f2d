package dev.weir.cli.author;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.EventTimeSlotFormula;
import dev.weir.core.job.Job;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.TopN;
import dev.weir.core.job.WindowSpec;
import java.util.ArrayList;
import java.util.List;

/** Says in words how a query's windows are made of panes, and how its rows are chosen. */
final class CompositionExplanation {

  private final Job job;
  private final ComposedQuery composition;
  private final List<String> lines = new ArrayList<>();

  private CompositionExplanation(Job job, ComposedQuery composition) {
    this.job = job;
    this.composition = composition;
  }

  static List<String> of(Job job, ComposedQuery composition) {
    CompositionExplanation explanation = new CompositionExplanation(job, composition);
    explanation.describeWindows(composition.windows());
    composition.eventTime().ifPresent(explanation::describeEventTime);
    if (!composition.having().equals(PostAggregateCondition.ALWAYS)) {
      explanation.lines.add(
          "HAVING drops the groups that fail it. One whose bound leaves that open is given, and marked uncertain.");
    }
    composition.top().ifPresent(explanation::describeTop);
    return explanation.lines;
  }

  private void describeWindows(WindowSpec windows) {
    String size = JobExplanation.duration(windows.sizeMs());
    String slide = JobExplanation.duration(windows.slideMs());
    String shape =
        switch (windows.kind()) {
          case TUMBLE -> "Windows are %s long".formatted(size);
          case HOP -> "Windows are %s long, and one ends every %s".formatted(size, slide);
          case CUMULATE ->
              "Windows grow by %s at a time, and begin again every %s".formatted(slide, size);
        };
    String offset =
        windows.offsetMs() == 0 ? "" : ", offset by " + JobExplanation.duration(windows.offsetMs());
    lines.add(
        shape + offset + (composition.eventTime().isEmpty() ? ", by the time of arrival." : "."));
    long spanMs = windows.sizeMs() + composition.eventTime().map(EventTime::earlinessMs).orElse(0L);
    if (spanMs > ComposedQuery.leadInMs(job) + job.windowLengthMs()) {
      lines.add(
          "A new job reads only the last %s, so its first windows may be flagged missing_input. --start avoids that."
              .formatted(
                  JobExplanation.duration(ComposedQuery.leadInMs(job) + job.windowLengthMs())));
    }
  }

  private void describeEventTime(EventTime time) {
    int field =
        EventTimeSlotFormula.of(job.fields().get(time.slotField())).orElseThrow().timeField();
    lines.add(
        "Events are placed by %s. A window takes them until %s after its end; later ones count in events_late."
            .formatted(
                field == EventTimeSlotFormula.RECORD_TIME
                    ? "their record's timestamp"
                    : job.fields().get(field).name(),
                JobExplanation.duration(time.latenessMs())));
    lines.add(
        "A time that is null, or over %s ahead of its pane, is in no window and counts in events_wild."
            .formatted(JobExplanation.duration(time.earlinessMs())));
  }

  private void describeTop(TopN top) {
    String within =
        top.partitionBy().isEmpty()
            ? "each window"
            : "each window and " + JobExplanation.names(job, top.partitionBy());
    lines.add(
        top.limit() == Integer.MAX_VALUE
            ? "The rows of %s are given in order.".formatted(within)
            : "It keeps the first %d rows of %s. Any that may or may not be among them are given, and marked uncertain."
                .formatted(top.limit(), within));
  }

  /** What to say of a column that is more than one measure. */
  static String ofComputed(PostAggregateExpression value) {
    return value instanceof PostAggregateExpression.Rank
        ? "the row's place, bounded by the best and the worst that the bounds allow."
        : "computed from the bounds of its parts, so a difference of large parts has a wide bound.";
  }
}
