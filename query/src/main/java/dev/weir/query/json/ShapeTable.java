package dev.weir.query.json;

import static dev.weir.core.job.EventColumns.MOST_ROWS;
import static dev.weir.query.json.ByteLanes.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * A {@link ShapeGraph} as the flat table of a state machine, which takes one step for each of a
 * block's events in turn. A step then never waits for the one before it, and no branch depends on
 * an event's shape. Each event goes as far as the table can take it, and says where it stopped.
 * {@code journal/large-load-scan.md} has the measurements.
 */
final class ShapeTable {
  // An event's state is one long. From the lowest bits up, it has its position in the buffer; the
  // event; the column in which the state is to be noted; how far back that member's value began;
  // the next step; and whether it goes on. A move sets the last four and adds to the position.
  private static final int EVENT = 32;
  private static final int COLUMN = 40;
  private static final int BACK = 46;
  private static final int STEP = 53;
  private static final int GOES_ON = 63;
  private static final long POSITION_AND_EVENT = (1L << COLUMN) - 1;

  // The columns: one that nobody reads, one for where events stopped, and one for each member.
  private static final int UNREAD = 0;
  private static final int STOPPED = 1;
  private static final int FIRST_MEMBER = 2;

  private static final int MOST_STEPS = 1 << (GOES_ON - STEP);
  private static final int MOST_MEMBERS = (1 << (BACK - COLUMN)) - FIRST_MEMBER;

  /** An event that is cut short can run on through those after it, and this limits the waste. */
  private static final int MOST_ROUNDS = 512;

  private static final long ABSENT = Integer.toUnsignedLong(ValidatingJsonScanner.ABSENT);

  private final int members;
  private final long[] going = new long[MOST_ROWS];
  private final long[] noted;
  private final List<ShapeStep> steps = new ArrayList<>();
  private final IdentityHashMap<ShapeStep, Integer> numbers = new IdentityHashMap<>();
  private ShapeStep[] byNumber = {};
  private byte[] rules = {};

  /** By step, and then by the number of lanes that matched. */
  private long[] moves = {};

  ShapeTable(int members) {
    this.members = members;
    noted = new long[(FIRST_MEMBER + Math.min(members, MOST_MEMBERS)) * MOST_ROWS];
  }

  /** Becomes a copy of a graph, and says whether there was room for it. */
  boolean copy(ShapeGraph graph) {
    steps.clear();
    numbers.clear();
    number(graph.start);
    for (int i = 0; i < steps.size() && i <= MOST_STEPS; i++) {
      number(steps.get(i).next);
      number(steps.get(i).overflow);
      number(steps.get(i).alternative);
    }
    if (steps.size() > MOST_STEPS || members > MOST_MEMBERS) {
      return false;
    }
    byNumber = steps.toArray(ShapeStep[]::new);
    rules = new byte[byNumber.length * ShapeStep.RULE_BYTES];
    moves = new long[byNumber.length * (LANES + 1)];
    for (int i = 0; i < byNumber.length; i++) {
      byNumber[i].copyRules(rules, i * ShapeStep.RULE_BYTES);
      for (int lanes = 0; lanes <= LANES; lanes++) {
        moves[i * (LANES + 1) + lanes] = move(byNumber[i], lanes, graph.end);
      }
    }
    return true;
  }

  private void number(ShapeStep step) {
    if (step != null && numbers.putIfAbsent(step, steps.size()) == null) {
      steps.add(step);
    }
  }

  private long move(ShapeStep step, int lanes, ShapeStep end) {
    if (lanes < step.least) {
      return step.alternative == null ? stopAt(step) : goTo(step.alternative, UNREAD);
    } else if (step.isBlank()) {
      return stopAt(step);
    }
    ShapeStep next = step.after(lanes);
    if (step.member == ShapeStep.NO_MEMBER) {
      return lanes | (next == end ? stopAt(end) : goTo(next, UNREAD));
    }
    return lanes | goTo(next, FIRST_MEMBER + step.member) | (long) (lanes - step.memberLane) << BACK;
  }

  private long goTo(ShapeStep step, long column) {
    return 1L << GOES_ON | numbers.get(step).longValue() << STEP | column << COLUMN;
  }

  private long stopAt(ShapeStep step) {
    return goTo(step, STOPPED) & ~(1L << GOES_ON);
  }

  /** Takes events from their starts until they stop, or pass a limit that has a vector after it. */
  void follow(byte[] buffer, int[] starts, int count, int limit) {
    for (int member = 0; member < members; member++) {
      int column = (FIRST_MEMBER + member) * MOST_ROWS;
      Arrays.fill(noted, column, column + count, ABSENT);
    }
    for (int i = 0; i < count; i++) {
      // One that is given up has stopped at its start.
      noted[STOPPED * MOST_ROWS + i] = going[i] = (long) i << EVENT | starts[i];
    }
    for (int round = 0, left = count; left > 0 && round < MOST_ROUNDS; round++) {
      left = stepAll(buffer, left, limit);
    }
  }

  /** Says how many of the events go on. */
  private int stepAll(byte[] buffer, int count, int limit) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      long state = going[i];
      if ((int) state <= limit) {
        int step = bits(state, STEP, GOES_ON);
        int lanes = ShapeStep.matchingLanes(rules, step * ShapeStep.RULE_BYTES, buffer, (int) state);
        state = (state & POSITION_AND_EVENT) + moves[step * (LANES + 1) + lanes];
        noted[bits(state, EVENT, BACK)] = state;
        going[left] = state;
        left += (int) (state >>> GOES_ON);
      }
    }
    return left;
  }

  private static int bits(long state, int from, int to) {
    return (int) (state >>> from) & ((1 << (to - from)) - 1);
  }

  /** The step that an event would have to take next. */
  ShapeStep stoppedBefore(int event) {
    return byNumber[bits(noted[STOPPED * MOST_ROWS + event], STEP, GOES_ON)];
  }

  int stoppedAt(int event) {
    return (int) noted[STOPPED * MOST_ROWS + event];
  }

  /** Where the last value of a member that an event passed begins, or ABSENT. */
  int valueStart(int member, int event) {
    long state = noted[(FIRST_MEMBER + member) * MOST_ROWS + event];
    return (int) state - bits(state, BACK, STEP);
  }
}
