package dev.weir.core.failover;

import dev.weir.core.loss.InputGaps;
import java.util.List;

/**
 * What is known of a job's input at one moment. It is all that a merger learns of the input's
 * topics, so it does not matter to the merger which node looked.
 *
 * @param partitions how many the input has, which holds for every window that has ended
 * @param replacedMs a time by which the input had been deleted and created again; negative if it
 *     never was
 * @param gaps by source, where the input has lost its tail, or may have
 * @param transactionsCheckedToMs a time up to which every leader has said whether a producer uses
 *     transactions
 * @param hasTransactions whether any has said so, by then or since
 * @param isReplicated whether each partition has a replica that could succeed its leader
 */
public record InputStatus(
    int partitions,
    long replacedMs,
    List<InputGaps> gaps,
    long transactionsCheckedToMs,
    boolean hasTransactions,
    boolean isReplicated) {

  /** That of one topic which has lost nothing, and has no transactions. */
  public static InputStatus intact(int partitions) {
    return new InputStatus(partitions, -1, List.of(InputGaps.NONE), Long.MAX_VALUE, false, false);
  }
}
