package dev.weir.tools.verify.audit;

import dev.weir.core.job.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Everything that one topic holds, sorted by window and query but not judged. */
final class PublishedWindows {

  private final Job job;
  private final NavigableMap<Long, List<PublishedWindow>> byWindow = new TreeMap<>();
  private final List<String> malformed = new ArrayList<>();

  PublishedWindows(Job job) {
    this.job = job;
  }

  void add(ResultDelivery delivery) {
    if (delivery.result() instanceof ResultRecord.WellFormed result) {
      byWindow
          .computeIfAbsent(result.heading().windowStartMs(), this::unanswered)
          .get(job.queries().indexOf(result.heading().query()))
          .add(result, delivery);
    } else {
      malformed.add(((ResultRecord.Malformed) delivery.result()).problem());
    }
  }

  NavigableMap<Long, List<PublishedWindow>> byWindow() {
    return byWindow;
  }

  boolean has(long startMs) {
    return byWindow.containsKey(startMs);
  }

  /** An answer for each query, which is empty if nothing was published. */
  List<PublishedWindow> of(long startMs) {
    return has(startMs) ? byWindow.get(startMs) : unanswered(startMs);
  }

  boolean isComplete(long startMs) {
    return has(startMs) && of(startMs).stream().allMatch(PublishedWindow::isComplete);
  }

  List<String> malformed() {
    return malformed;
  }

  private List<PublishedWindow> unanswered(long startMs) {
    return job.queries().stream()
        .map(query -> new PublishedWindow(query, startMs, startMs + job.windowLengthMs()))
        .toList();
  }
}
