package dev.weir.query.json;

import dev.weir.query.json.VectorJsonScanner.Member;
import java.util.Arrays;
import java.util.List;

/**
 * Proves that an event is a JSON object by matching it against the shapes of earlier ones, with
 * about one vector for each member, and notes where some members' values begin. Producers write
 * events in a few shapes, so nearly all match. It takes one event at a time, and serves samples and
 * small batches as well as full blocks.
 *
 * <p>It only accepts. The {@link ValidatingJsonScanner} judges the rest, and the valid ones are
 * then learnt. One thread owns an instance. {@code journal/shape-matching.md} has the measurements.
 */
final class ShapeMatcher {
  /** A lesson takes as long as a hundred matches. */
  private static final int MOST_LESSONS = 1024;

  /** After so many events that it could not learn, it starts again, in case shapes changed. */
  private static final int MISSES_BEFORE_FORGETTING = 1 << 21;

  /** Once misses are this far ahead of matches, only a few events are tried. */
  private static final int MOST_WASTED = 64;

  private static final int EVENTS_BETWEEN_TRIES = 32;

  private final VectorLoop.Watch watch = VectorLoop.SHAPES.new Watch();
  private final List<Member> members;

  private final int[] valueStarts;

  private ShapeGraph graph;
  private long events;
  private int lessons;
  private int misses;
  private int wasted;

  // Where it last stopped following steps, and how many lanes matched there.
  private int stoppedAt;
  private int stoppedLanes;

  ShapeMatcher(List<Member> members) {
    this.members = members;
    valueStarts = new int[members.size()];
    graph = new ShapeGraph(members);
  }

  /** Whether events have too many shapes for it. */
  boolean isOutdone() {
    return wasted == MOST_WASTED;
  }

  /** Whether the bytes, which have no space after them, are sure to be one JSON object. */
  boolean matches(byte[] buffer, int start, int end) {
    boolean isTried = ++events % EVENTS_BETWEEN_TRIES == 0 || !isOutdone();
    if (isTried && end <= buffer.length - ByteLanes.LANES) {
      boolean isTimed = watch.begin();
      boolean matches = reachesEnd(buffer, start, end);
      if (isTimed) {
        watch.end(end - start);
      }
      if (matches) {
        wasted = Math.max(0, wasted - 1);
        return true;
      }
    }
    if (!canLearn()) {
      wasted = Math.min(MOST_WASTED, isTried ? wasted + 1 : wasted);
      if (++misses == MISSES_BEFORE_FORGETTING) {
        graph = new ShapeGraph(members);
        lessons = misses = wasted = 0;
      }
    }
    return false;
  }

  /** Where the last value of each member begins in the event just matched, or ABSENT. */
  int[] valueStarts() {
    return valueStarts;
  }

  /** Takes a valid event that did not match, with no space after it. */
  void learn(byte[] buffer, int start, int end) {
    if (canLearn() && end <= buffer.length - ByteLanes.LANES) {
      lessons++;
      graph.learn(buffer, start, end);
    }
  }

  private boolean canLearn() {
    return lessons < MOST_LESSONS && !graph.isFull();
  }

  /** Positions only rise, so a path that stops at the end has matched no byte beyond it. */
  private boolean reachesEnd(byte[] buffer, int start, int end) {
    Arrays.fill(valueStarts, ValidatingJsonScanner.ABSENT);
    ShapeStep step = follow(graph.start, buffer, start, end);
    while (stoppedAt < end) {
      if (stoppedLanes >= step.least) {
        step.surprise(stoppedLanes, events);
        step = follow(step, buffer, stoppedAt, end);
      } else if (step.afterText == null || buffer[stoppedAt] == '"') {
        return false;
      } else { // The text has an escape or is not ASCII, if it is valid at all.
        int after = JsonTokens.string(buffer, stoppedAt - 1, end);
        if (after == JsonTokens.BAD) {
          return false;
        }
        step = follow(step.afterText, buffer, after - 1, end);
      }
    }
    return stoppedAt == end && step == graph.end;
  }

  /**
   * Takes steps until the event ends or something is unusual, and gives the step that it stopped
   * at. It calls nothing, since a call would push the loop's variables out of their registers.
   */
  private ShapeStep follow(ShapeStep first, byte[] buffer, int start, int end) {
    ShapeStep step = first;
    int at = start;
    while (at < end) {
      int lanes = step.matchingLanes(buffer, at);
      int usual = step.usual;
      if (lanes == usual) {
        // The next load needs only a predicted branch, and not the 20 cycles that a count takes.
        noteMember(step, at);
        at += usual;
        step = step.afterUsual;
      } else if (lanes >= step.leastIfVarying) {
        noteMember(step, at);
        at += lanes;
        step = step.after(lanes);
      } else if (lanes < step.leastIfAlternative) {
        step = step.alternative;
      } else {
        stoppedLanes = lanes;
        break;
      }
    }
    stoppedAt = at;
    return step;
  }

  private void noteMember(ShapeStep step, int at) {
    if (step.member != ShapeStep.NO_MEMBER) {
      valueStarts[step.member] = at + step.memberLane;
    }
  }
}
