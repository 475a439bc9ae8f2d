package dev.weir.core.recount;

import dev.weir.core.loss.InputDoubt;
import java.util.Locale;

/** Why a window cannot be recounted. */
public enum UnrecountableReason {
  INPUT_DELETED(
      "retention has deleted some of its input, or the cuts of a window by arrival are gone"),
  INPUT_LOST(
      "the log has lost some of its input, or holds events that no broker stamped in time; the"
          + " topic may have been truncated, compacted or created again"),
  TOO_LARGE("it has more groups, longer names or a larger table than can be kept exactly"),
  NO_DECISION("the record of which offsets its result covered is gone from the decisions topic"),
  AFTER_STRAGGLERS(
      "a broker with a slow clock stamped events inside a pane that was already final, so"
          + " only a correction can have them"),
  /** Only a bill gives this reason. Nodes wait for the doubt to be accepted. */
  IN_DOUBT(InputDoubt.CAUSE),
  ROWS_GONE("the history of a lookup table no longer has the rows that it had then"),
  /** Only a correction gives this reason. */
  RECOUNTS_OFF("the job has recounts off");

  private final String explanation;

  UnrecountableReason(String explanation) {
    this.explanation = explanation;
  }

  /** Its name in a record of the recounts topic. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String explanation() {
    return explanation;
  }
}
