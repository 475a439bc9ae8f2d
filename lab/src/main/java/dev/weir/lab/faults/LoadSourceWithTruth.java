package dev.weir.lab.faults;

import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.WindowRange;
import java.util.List;

/** Sends a run's input, and can tell the exact answers afterwards. */
interface LoadSourceWithTruth {

  /** Returns once events are being sent. */
  void start();

  /** Ends the input, and says what went wrong with it, if anything did. */
  List<String> stop();

  /**
   * The truth of the windows that follow those of the last call. It may throw while brokers are in
   * trouble, and can then be called again.
   *
   * @param isLast whether the input has ended
   */
  InputCensus count(WindowRange span, boolean isLast) throws InterruptedException;

  /** The offset from which a partition may hold events that have yet to be checked in the log. */
  default long uncheckedFrom(int partition) {
    return Long.MAX_VALUE;
  }
}
