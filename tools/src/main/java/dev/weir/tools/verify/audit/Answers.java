package dev.weir.tools.verify.audit;

import dev.weir.core.job.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Everything that one topic holds, sorted by window and query but not judged. */
final class Answers {

  private final Job job;
  private final NavigableMap<Long, List<Answer>> byWindow = new TreeMap<>();
  private final List<String> malformed = new ArrayList<>();

  Answers(Job job) {
    this.job = job;
  }

  void add(ResultDelivery delivery) {
    if (delivery.result() instanceof Result.WellFormed result) {
      byWindow
          .computeIfAbsent(result.heading().windowStartMs(), this::unanswered)
          .get(job.queries().indexOf(result.heading().query()))
          .add(result, delivery);
    } else {
      malformed.add(((Result.Malformed) delivery.result()).problem());
    }
  }

  NavigableMap<Long, List<Answer>> byWindow() {
    return byWindow;
  }

  boolean has(long startMs) {
    return byWindow.containsKey(startMs);
  }

  /** An answer for each query, which is empty if nothing was published. */
  List<Answer> of(long startMs) {
    return has(startMs) ? byWindow.get(startMs) : unanswered(startMs);
  }

  boolean isComplete(long startMs) {
    return has(startMs) && of(startMs).stream().allMatch(Answer::isComplete);
  }

  List<String> malformed() {
    return malformed;
  }

  private List<Answer> unanswered(long startMs) {
    return job.queries().stream()
        .map(query -> new Answer(query, startMs, startMs + job.windowLengthMs()))
        .toList();
  }
}
