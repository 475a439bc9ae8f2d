package dev.weir.engine;

import dev.weir.core.loss.InputDoubt;
import java.util.List;
import java.util.Objects;

/**
 * What a node has found out about the input and its brokers, for its {@link NodeStatus}.
 *
 * @param doubts those that wait for an operator
 * @param slowClocks the brokers whose clocks are well behind the others'
 */
public record InputFindings(List<InputDoubt> doubts, List<SlowClock> slowClocks) {

  public static final InputFindings NONE = new InputFindings(List.of(), List.of());

  /** A broker's clock is behind by at least so much. */
  public record SlowClock(int broker, long behindMs) {}

  /** A status record may have been written by anybody, so nulls are passed over. */
  public InputFindings {
    doubts = present(doubts);
    slowClocks = present(slowClocks);
  }

  private static <T> List<T> present(List<T> items) {
    return items == null ? List.of() : items.stream().filter(Objects::nonNull).toList();
  }
}
