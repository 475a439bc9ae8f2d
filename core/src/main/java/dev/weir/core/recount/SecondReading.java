package dev.weir.core.recount;

import dev.weir.core.job.Job;
import java.util.function.BooleanSupplier;

/**
 * What is published for a window that has been read again, whatever the priority of its query. A
 * window has at most one recount, and any later reading is a correction.
 */
public record SecondReading(boolean isRecount, boolean isCorrection) {

  /**
   * Decides it.
   *
   * @param isReopened whether the window had already got all that its own result called for
   * @param isRecounted asked only of a reopened window
   * @param hasObstacle whether the reading was given up. A window that lacks stragglers then gets a
   *     correction in any case, since an export goes on believing its result after such a recount.
   */
  public static SecondReading of(
      Job.Recounts setting,
      boolean isReopened,
      BooleanSupplier isRecounted,
      boolean hasObstacle,
      boolean lacksStragglers) {
    boolean isRecount =
        setting != Job.Recounts.OFF && !(isReopened && (hasObstacle || isRecounted.getAsBoolean()));
    return new SecondReading(isRecount, hasObstacle ? lacksStragglers : !isRecount);
  }
}
