package dev.weir.query.expression;

import dev.weir.query.expression.RegexStep.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns the everyday part of RE2's syntax into {@link RegexStep}s. It reads only a pattern's
 * structure, and asks RE2/J which characters each class holds.
 */
final class RegexStepParser {

  /** Each takes some frames of stack to parse, or to pass through. */
  private static final int MOST_GROUPS_AND_ASSERTIONS = 100;

  private static final int UNLIMITED = Integer.MAX_VALUE;

  private static final String IGNORING_CASE = "(?i)";

  /** One character, or one of a class. Classes do not nest. */
  private static final Pattern ATOM =
      Pattern.compile(
          "[ -~&&[^\\\\\\[\\](){}|^$*+?]]|\\\\[\\p{Punct}dDwWsStnr]"
              + "|\\[\\^?+(?:[ -~&&[^\\\\\\[\\]]]|\\\\[\\p{Punct}dDwWsStnr])++]");

  private static final Pattern COUNT = Pattern.compile("\\{(0|[1-9]\\d{0,3})(,([1-9]\\d{0,3})?)?}");
  private static final Pattern CAPTURE = Pattern.compile("\\((?:\\?P?<\\w+>|(?!\\?))");

  private record Part(boolean mayBeEmpty, UnaryOperator<RegexStep> link) {
    /** Makes its steps, which lead to another, and gives the first. */
    RegexStep before(RegexStep next) {
      return link.apply(next);
    }
  }

  private record Repeat(int least, int most, boolean isLazy) {
    List<RegexStep> inOrder(RegexStep again, RegexStep onward) {
      return isLazy ? List.of(onward, again) : List.of(again, onward);
    }
  }

  private final String regex;
  private final String flags;
  private final Map<String, boolean[]> classes = new HashMap<>();
  private int at;
  private int groups;
  private int groupsAndAssertions;
  private boolean isRefused;

  private RegexStepParser(String regex) {
    this.regex = regex;
    flags = take(IGNORING_CASE) ? IGNORING_CASE : "";
  }

  /** The first step of a pattern that RE2/J accepts, unless it has rarer syntax. */
  static Optional<RegexStep> parse(String regex) {
    RegexStepParser parser = new RegexStepParser(regex);
    Part whole = captured(0, parser.alternatives());
    return parser.at < regex.length() || parser.isRefused
        ? Optional.empty()
        : Optional.of(whole.before(new RegexStep(Kind.MATCH, null)));
  }

  private Part alternatives() {
    List<Part> all = new ArrayList<>();
    do {
      all.add(sequence());
    } while (take("|"));
    return new Part(
        all.stream().anyMatch(Part::mayBeEmpty),
        next -> RegexStep.choice(all.stream().map(each -> each.before(next)).toList()));
  }

  private Part sequence() {
    List<Part> parts = new ArrayList<>();
    for (Part part = part(); part != null; part = part()) {
      parts.add(part);
    }
    return inTurn(parts);
  }

  private static Part inTurn(List<Part> parts) {
    return new Part(
        parts.stream().allMatch(Part::mayBeEmpty),
        next -> {
          RegexStep first = next;
          for (int i = parts.size() - 1; i >= 0; i--) {
            first = parts.get(i).before(first);
          }
          return first;
        });
  }

  /** Null at the end of a sequence, and at syntax that it does not know. */
  private Part part() {
    if (isRefused) {
      return null;
    } else if (take("^")) {
      return assertion(Kind.TEXT_START);
    } else if (take("$")) {
      return assertion(Kind.TEXT_END);
    } else if (take("\\b")) {
      return assertion(Kind.WORD_BOUNDARY);
    } else if (take("(?:")) {
      return repeated(restOfGroup());
    } else if (take(CAPTURE) != null) {
      int group = ++groups;
      return repeated(captured(group, restOfGroup()));
    }
    Matcher atom = take(ATOM);
    return atom == null ? null : run(classes.computeIfAbsent(atom.group(), this::classOf));
  }

  private Part assertion(Kind kind) {
    isRefused |= ++groupsAndAssertions > MOST_GROUPS_AND_ASSERTIONS;
    return new Part(true, next -> new RegexStep(kind, next));
  }

  private Part restOfGroup() {
    isRefused |= ++groupsAndAssertions > MOST_GROUPS_AND_ASSERTIONS;
    Part inner = alternatives();
    isRefused |= !take(")");
    return inner;
  }

  private static Part captured(int group, Part inner) {
    return new Part(
        inner.mayBeEmpty(),
        next -> RegexStep.mark(2 * group, inner.before(RegexStep.mark(2 * group + 1, next))));
  }

  private Part run(boolean[] accepts) {
    Repeat times = repeat();
    return new Part(
        times.least() == 0,
        next -> RegexStep.run(accepts, times.least(), times.most(), times.isLazy(), next));
  }

  /** Engines differ on a group that is never taken, and on repeating one that takes nothing. */
  private Part repeated(Part group) {
    Repeat times = repeat();
    isRefused |= times.most() == 0 || (times.most() > 1 && group.mayBeEmpty());
    List<Part> copies = new ArrayList<>(Collections.nCopies(times.least(), group));
    if (times.most() != UNLIMITED) {
      copies.add(new Part(true, next -> optionalCopies(group, times, next)));
    } else if (copies.isEmpty()) {
      copies.add(new Part(true, next -> loop(group, times, next)));
    } else {
      copies.set(copies.size() - 1, new Part(false, next -> loop(group, times, next)));
    }
    return inTurn(copies);
  }

  /** Its body is also the last copy that is required, or each nested + would double the steps. */
  private static RegexStep loop(Part group, Repeat times, RegexStep next) {
    RegexStep choice = new RegexStep(Kind.CHOICE, null);
    RegexStep body = group.before(choice);
    choice.choices = times.inOrder(body, next).toArray(RegexStep[]::new);
    return times.least() == 0 ? choice : body;
  }

  private static RegexStep optionalCopies(Part group, Repeat times, RegexStep next) {
    RegexStep first = next;
    for (int copy = times.least(); copy < times.most(); copy++) {
      first = RegexStep.choice(times.inOrder(group.before(first), next));
    }
    return first;
  }

  private Repeat repeat() {
    if (take("*")) {
      return new Repeat(0, UNLIMITED, take("?"));
    } else if (take("+")) {
      return new Repeat(1, UNLIMITED, take("?"));
    } else if (take("?")) {
      return new Repeat(0, 1, take("?"));
    }
    Matcher count = take(COUNT);
    if (count == null) {
      return new Repeat(1, 1, false);
    }
    int least = Integer.parseInt(count.group(1));
    int ifUnsaid = count.group(2) == null ? least : UNLIMITED;
    int most = count.group(3) == null ? ifUnsaid : Integer.parseInt(count.group(3));
    return new Repeat(least, most, take("?"));
  }

  private boolean[] classOf(String atom) {
    var alone = com.google.re2j.Pattern.compile(flags + atom);
    boolean[] accepts = new boolean[RegexStep.NOT_ASCII + 1];
    for (char sign = 0; sign < accepts.length; sign++) {
      accepts[sign] = alone.matches(String.valueOf(sign));
    }
    return accepts;
  }

  private boolean take(String sign) {
    boolean isNext = regex.startsWith(sign, at);
    at += isNext ? sign.length() : 0;
    return isNext;
  }

  private Matcher take(Pattern token) {
    Matcher found = token.matcher(regex).region(at, regex.length());
    if (!found.lookingAt()) {
      return null;
    }
    at = found.end();
    return found;
  }
}
