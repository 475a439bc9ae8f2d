package dev.weir.query.json;

import static dev.weir.query.json.ByteLanes.LANES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.query.json.VectorJsonScanner.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The shapes of the events that have been learnt, as a graph of {@link ShapeStep}s. Every path from
 * its start to its end spells one JSON object.
 *
 * <p>That holds because a step is only ever copied from a valid event, and leads from one
 * <i>place</i> to another. A place is the end of a scalar value, or of a part of a number, and is
 * named by its kind and by the members and arrays around it. Whatever followed a place in one valid
 * event may follow it in any, so optional members and arrays of any length need few steps. The name
 * also has the event's first member, which keeps apart producers that use different orders.
 */
final class ShapeGraph {
  private static final int MOST_STEPS = 4096;
  private static final int MOST_DEPTH = 16;
  private static final int LONGEST_PATH = 512;

  /** Trying more than this at one place would take longer than reading the name. */
  private static final int MOST_ALTERNATIVES = 12;

  private static final int UNWANTED = -2;

  /** The first step from a place, and the one that takes the rest of a long run before it. */
  private record Place(ShapeStep first, ShapeStep overflow) {}

  final ShapeStep start = new ShapeStep();
  final ShapeStep end = new ShapeStep();

  private final Map<String, Place> places = new HashMap<>();

  // By a member's number plus one, which makes the event itself 0: the members inside it.
  private final int[][] children;
  private final FieldNameMatcher[] childNames;

  private int steps;

  // The event that is being learnt, and the step that is being gathered from it.
  private byte[] buffer;
  private int at;
  private int limit;

  /** The first step at the current place; null once the event has been given up. */
  private ShapeStep from;

  private final int[] required = new int[LANES];
  private int count;
  private int member;
  private int memberLane;

  ShapeGraph(List<Member> members) {
    children = new int[members.size() + 1][];
    childNames = new FieldNameMatcher[members.size() + 1];
    for (int index = 0; index <= members.size(); index++) {
      int parent = index - 1;
      children[index] =
          IntStream.range(0, members.size())
              .filter(m -> members.get(m).parent() == parent)
              .toArray();
      childNames[index] =
          new FieldNameMatcher(
              IntStream.of(children[index]).mapToObj(m -> members.get(m).name()).toList());
    }
  }

  /** It grows whenever more can be matched. */
  int steps() {
    return steps;
  }

  boolean isFull() {
    return steps >= MOST_STEPS;
  }

  /** Adds as much of a valid JSON object's shape as there is room for. */
  void learn(byte[] valid, int first, int stop) {
    buffer = valid;
    at = first;
    limit = stop;
    from = start;
    count = 0;
    member = ShapeStep.NO_MEMBER;
    int name = JsonTokens.skipSpace(buffer, JsonTokens.skipSpace(buffer, at, limit) + 1, limit);
    String producer = buffer[name] == '"' ? nameAt(name) : "";
    value(producer, VectorJsonScanner.TOP, 0);
    endStep(ShapeStep.NOTHING, new Place(end, end));
    buffer = null;
  }

  private String nameAt(int quote) {
    int length = JsonTokens.string(buffer, quote, limit) - quote;
    return new String(buffer, quote, Math.min(length, LONGEST_PATH + 1), ISO_8859_1);
  }

  private void value(String path, int wanted, int depth) {
    if (depth > MOST_DEPTH || path.length() > LONGEST_PATH) {
      from = null;
      at = limit;
      return;
    }
    takeSpace();
    if (wanted >= 0) {
      mark(wanted);
    }
    switch (buffer[at]) {
      case '{', '[' -> container(path, wanted, depth);
      case '"' -> {
        int closingQuote = JsonTokens.string(buffer, at, limit) - 1;
        take(at + 1);
        at = closingQuote;
        endStep(ShapeStep.TEXT, path + " text");
        take(at + 1);
      }
      case 't', 'f', 'n' -> {
        take(JsonTokens.scalar(buffer, at, limit));
        endStep(ShapeStep.NOTHING, path + " word");
      }
      default -> number(path);
    }
  }

  private void container(String path, int wanted, int depth) {
    boolean isObject = buffer[at] == '{';
    take(at + 1);
    takeSpace();
    while (at < limit && buffer[at] != '}' && buffer[at] != ']') {
      if (buffer[at] == ',') {
        take(at + 1);
        takeSpace();
      }
      if (isObject) {
        String inner = path + '{' + nameAt(at);
        int child = childAt(wanted);
        take(JsonTokens.sign(':', buffer, JsonTokens.string(buffer, at, limit), limit));
        value(inner, child, depth + 1);
      } else {
        value(path + '[', UNWANTED, depth + 1);
      }
      takeSpace();
    }
    take(at + 1);
  }

  private int childAt(int parent) {
    int child =
        parent == UNWANTED ? FieldNameMatcher.NONE : childNames[parent + 1].find(buffer, at, limit);
    return child == FieldNameMatcher.NONE ? UNWANTED : children[parent + 1][child];
  }

  private void number(String path) {
    take(buffer[at] == '-' ? at + 1 : at);
    if (buffer[at] == '0') {
      take(at + 1);
      endStep(ShapeStep.NOTHING, path + " zero");
    } else {
      digits(ShapeStep.LEADING_DIGIT, path + " integer");
    }
    if (buffer[at] == '.') {
      take(at + 1);
      digits(ShapeStep.DIGIT, path + " fraction");
    }
    if (buffer[at] == 'e' || buffer[at] == 'E') {
      take(buffer[at + 1] == '+' || buffer[at + 1] == '-' ? at + 2 : at + 1);
      digits(ShapeStep.DIGIT, path + " exponent");
    }
  }

  private void digits(int first, String place) {
    require(first);
    while (buffer[at] >= '0' && buffer[at] <= '9') {
      at++;
    }
    endStep(ShapeStep.DIGIT, place);
  }

  private void takeSpace() {
    take(JsonTokens.skipSpace(buffer, at, limit));
  }

  /** Requires the event's own bytes, up to a position. */
  private void take(int to) {
    for (; at < Math.min(to, limit); at++) {
      require(ShapeStep.exactly(buffer[at]));
    }
  }

  private void require(int rule) {
    if (count == LANES) {
      endStep(ShapeStep.NOTHING, (Place) null);
    }
    required[count++] = rule;
  }

  /** A step can note only one member. */
  private void mark(int wanted) {
    if (count == LANES || member != ShapeStep.NO_MEMBER) {
      endStep(ShapeStep.NOTHING, (Place) null);
    }
    member = wanted;
    memberLane = count;
  }

  private void endStep(int run, String name) {
    if (from != null && !isFull()) {
      endStep(run, places.computeIfAbsent(name, any -> newPlace(run)));
    } else {
      from = null;
      count = 0;
    }
  }

  /** Finds or adds the step that has been gathered. With no place, it leads to one of its own. */
  private void endStep(int run, Place to) {
    ShapeStep step = from;
    for (int tried = 1; step != null && !step.isBlank() && !step.has(required, count, run); ) {
      if (step.alternative == null && tried < MOST_ALTERNATIVES && !isFull()) {
        step.addAlternative();
      }
      step = step.alternative;
      tried++;
    }
    if (step != null && step.isBlank() && !isFull()) {
      Place place = to == null ? newPlace(ShapeStep.NOTHING) : to;
      step.set(required, count, run, place.first, place.overflow);
      step.member = member;
      step.memberLane = memberLane;
      steps++;
    }
    from = step == null ? null : step.next;
    count = 0;
    member = ShapeStep.NO_MEMBER;
  }

  private Place newPlace(int run) {
    ShapeStep first = new ShapeStep();
    if (run == ShapeStep.NOTHING) {
      return new Place(first, first);
    }
    first.afterText = run == ShapeStep.TEXT ? first : null;
    ShapeStep overflow = new ShapeStep();
    overflow.set(required, 0, run, first, overflow);
    steps++;
    return new Place(first, overflow);
  }
}
