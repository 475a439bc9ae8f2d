package dev.weir.engine;

import dev.weir.core.loss.InputDoubt;
import java.util.List;
import java.util.Objects;

/**
 * What a node has found out about the input and its brokers, for its {@code NodeStatus}.
 *
 * @param doubts those that wait for an operator
 * @param slowClocks the brokers whose clocks are well behind the others'
 * @param tables those that follow a topic
 * @param budgets those that its gateway cannot judge
 * @param silences the sources that its gateway has seen fall silent
 * @param slowLanes the queries of low priority that are losing ground on it
 */
public record InputFindings(
    List<InputDoubt> doubts,
    List<SlowClock> slowClocks,
    List<Table> tables,
    List<UnjudgedBudget> budgets,
    List<Silence> silences,
    List<SlowLane> slowLanes) {

  public static final InputFindings NONE =
      new InputFindings(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  /** A source's topic has had no event since a time, which is longer than it may. */
  public record Silence(String topic, long sinceMs) {}

  /**
   * Queries of low priority that go through their input more slowly than it comes.
   *
   * @param behindMs since the end of the window that they owe
   * @param coveredMs the length of the windows that they have read in the last {@code takenMs}
   */
  public record SlowLane(List<String> queries, long behindMs, long coveredMs, long takenMs) {
    public static final String REMEDY =
        "Only the node that publishes shard 0 works on them, in spare CPU, so more nodes do not"
            + " help. If its log names no other cause, give it more cores and heap, or no reader role, or give"
            + " the queries fewer groups. Or else give them a job of their own, without 'priority'"
            + " and 'unique'.";

    public SlowLane {
      queries = present(queries);
    }

    /** Of the input's rate. */
    public double share() {
      return (double) coveredMs / (double) Math.max(1, takenMs);
    }

    public String describe() {
      return ("The results of %s are %d s behind, and have gained only %d s of input in the last %d s."
              + " A window whose input expires before it is read will have no rows.")
          .formatted(String.join(", ", queries), behindMs / 1000, coveredMs / 1000, takenMs / 1000);
    }
  }

  /** A broker's clock is behind by at least so much. */
  public record SlowClock(int broker, long behindMs) {}

  /**
   * A lookup table, as one node has it.
   *
   * @param lagMs how far its rows are behind its topic, at most
   */
  public record Table(
      String name, String topic, int rows, int badRows, long lagMs, TableState state) {}

  /** Whether a table's rows can be used. */
  public enum TableState {
    CURRENT,
    TOPIC_DELETED,
    /** A transaction has long been open on its topic, and later changes wait behind it. */
    HELD_BACK,
    /** Nobody has recorded the rows of the present pane, or this node cannot read that. */
    UNKNOWN,
    TOO_LARGE
  }

  /**
   * One reason why some or all of a budget's rows are not safe, and get no alerts.
   *
   * @param rows how many, or 0 if it is all of them or their number is unknown
   * @param why the refusal, or empty
   */
  public record UnjudgedBudget(String name, BudgetFault fault, int rows, String why) {}

  /** What keeps a budget from being judged. */
  public enum BudgetFault {
    STALE_TABLE,
    BAD_ROWS,
    /** Some of its table's records are lost or unreadable, and their groups are unknown. */
    LACKING_ROWS,
    /** The gateway lacks its table, or some totals. */
    REFUSED
  }

  /** A status record may have been written by anybody, so nulls are passed over. */
  public InputFindings {
    doubts = present(doubts);
    slowClocks = present(slowClocks);
    tables = present(tables);
    budgets = present(budgets);
    silences = present(silences);
    slowLanes = present(slowLanes);
  }

  /** What a gateway adds to its node's. */
  public static InputFindings ofGateway(List<UnjudgedBudget> budgets, List<Silence> silences) {
    return new InputFindings(List.of(), List.of(), List.of(), budgets, silences, List.of());
  }

  private static <T> List<T> present(List<T> items) {
    return items == null ? List.of() : items.stream().filter(Objects::nonNull).toList();
  }
}
