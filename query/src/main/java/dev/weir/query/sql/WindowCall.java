package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.EventTimeSlotFormula;
import dev.weir.core.job.Field;
import dev.weir.core.job.WindowSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.IntervalExpression;
import net.sf.jsqlparser.expression.OracleNamedFunctionParameter;
import net.sf.jsqlparser.schema.Column;

/**
 * A call of TUMBLE, HOP or CUMULATE, as a table function in FROM or as a term of GROUP BY.
 *
 * @param time what places an event in a window
 */
record WindowCall(WindowSpec windows, Expression time) {

  static final String EXAMPLE = "TUMBLE(INTERVAL '10' SECOND)";

  static final WindowCall WHOLE_RANGE =
      new WindowCall(WindowSpec.WHOLE_RANGE, new Column(SqlTableSchema.LOG_TIME));

  /** Each function's parameters after the time, by Flink's names. The last may be left out. */
  private static final Map<String, List<String>> INTERVALS =
      Map.of(
          "TUMBLE", List.of("SIZE", "OFFSET"),
          "HOP", List.of("SLIDE", "SIZE", "OFFSET"),
          "CUMULATE", List.of("STEP", "SIZE", "OFFSET"));

  private static final Pattern EDGE =
      Pattern.compile("(WINDOW|TUMBLE|HOP|CUMULATE|SESSION)_(START|END|TIME|ROWTIME|PROCTIME)");
  private static final Pattern INTERVAL =
      Pattern.compile("INTERVAL '?(-?\\d{1,9})'? (SECOND|MINUTE|HOUR|DAY|WEEK)S?'?( ?\\(\\d\\))?");
  private static final Map<String, Long> UNIT_MS =
      Map.of(
          "SECOND",
          1000L,
          "MINUTE",
          60_000L,
          "HOUR",
          3_600_000L,
          "DAY",
          86_400_000L,
          "WEEK",
          604_800_000L);
  private static final long LONGEST_MS = 1000 * UNIT_MS.get("DAY");

  // What the two clocks that need no field are called, here and in other engines.
  private static final Set<String> LOG_CLOCK =
      Set.of(SqlTableSchema.LOG_TIME, "proctime", "proc_time", "proctime()");
  private static final Set<String> RECORD_CLOCK =
      Set.of(SqlTableSchema.RECORD_TIME, "rowtime", "$rowtime");

  static boolean isWindow(Expression expression) {
    return expression instanceof Function call
        && (INTERVALS.containsKey(SqlParsing.nameOf(call))
            || SqlParsing.nameOf(call).equals("SESSION"));
  }

  /** Whether an expression is the window's start or end, which every result carries anyway. */
  static boolean isEdge(Expression expression) {
    return edge(expression).isPresent();
  }

  static boolean isEdgeName(String column) {
    String name = column.toUpperCase(Locale.ROOT);
    return name.startsWith("WINDOW_") && EDGE.matcher(name).matches();
  }

  private static Optional<String> edge(Expression wrapped) {
    Expression expression = SqlParsing.unwrap(wrapped);
    String name = expression instanceof Function call ? SqlParsing.nameOf(call) : "";
    if (expression instanceof Column column) {
      name = SqlParsing.unquote(column.getColumnName()).toUpperCase(Locale.ROOT);
    }
    Matcher edge = EDGE.matcher(name);
    return edge.matches() && (expression instanceof Function || edge.group(1).equals("WINDOW"))
        ? Optional.of(edge.group(2))
        : Optional.empty();
  }

  /** Whether some terms tell each window from all others. Cumulative windows share their start. */
  boolean isIdentifiedBy(List<Expression> terms) {
    return windows.equals(WindowSpec.WHOLE_RANGE)
        || terms.stream()
            .flatMap(term -> edge(term).stream())
            .anyMatch(edge -> !edge.equals("START") || windows.kind() != WindowSpec.Kind.CUMULATE);
  }

  /** A table function's arguments in order, whether they were given so or by name. */
  static List<Expression> tableArguments(Function call) {
    List<String> names = new ArrayList<>(List.of("DATA", "TIMECOL"));
    names.addAll(intervalsOf(SqlParsing.nameOf(call)));
    List<Expression> given = SqlParsing.arguments(call);
    Expression[] ordered = new Expression[given.size()];
    for (int i = 0; i < ordered.length; i++) {
      Expression value = given.get(i);
      int place = i;
      if (value instanceof OracleNamedFunctionParameter named) {
        place = names.indexOf(SqlParsing.unquote(named.getName()).toUpperCase(Locale.ROOT));
        value = named.getExpression();
      }
      if (place < 0 || place >= ordered.length || ordered[place] != null) {
        throw new SqlException(
            "`" + call + "` lacks an argument, or has one that is unknown or repeated",
            "Give " + String.join(", ", names) + ". The last may be left out.");
      }
      ordered[place] = value;
    }
    return List.of(ordered);
  }

  private static List<String> intervalsOf(String function) {
    if (!INTERVALS.containsKey(function)) {
      throw sessionsAreRefused();
    }
    return INTERVALS.get(function);
  }

  static SqlException edgeIsNoValue(String name) {
    return new SqlException(
        name + " is not a value of an event or a group: every result carries it, in milliseconds",
        "Select it as it is, and compute from it in the results.");
  }

  static SqlException sessionsAreRefused() {
    return new SqlException(
        "a session ends at a gap between events, and a sample has gaps that the stream has not",
        "Use TUMBLE or HOP.");
  }

  static WindowCall of(Function groupWindow) {
    return of(SqlParsing.nameOf(groupWindow), SqlParsing.arguments(groupWindow));
  }

  /** The arguments are the time, which may be left out, and then the intervals. */
  static WindowCall of(String function, List<Expression> arguments) {
    List<String> names = intervalsOf(function);
    boolean hasTime = arguments.size() > 1 && !(arguments.get(0) instanceof IntervalExpression);
    List<Long> ms = arguments.stream().skip(hasTime ? 1 : 0).map(WindowCall::lengthMs).toList();
    int needed = names.size() - 1;
    if (ms.size() < needed || ms.size() > names.size()) {
      throw new SqlException(
          "%s has %d intervals".formatted(function, ms.size()),
          "Give it the time, then %s, as in %s."
              .formatted(String.join(" and ", names.subList(0, needed)), EXAMPLE));
    }
    long offsetMs = ms.size() > needed ? ms.get(needed) : 0;
    try {
      return new WindowCall(
          new WindowSpec(
              WindowSpec.Kind.valueOf(function), ms.get(needed - 1), ms.get(0), offsetMs),
          hasTime ? described(arguments.get(0)) : new Column(SqlTableSchema.LOG_TIME));
    } catch (IllegalArgumentException e) {
      throw new SqlException(
          ms.stream().limit(needed).anyMatch(length -> length <= 0)
              ? "an interval of 0 or less is not a window length"
              : e.getMessage(),
          "The order is " + String.join(", ", names) + ".");
    }
  }

  private static Expression described(Expression time) {
    return time instanceof Function call
            && SqlParsing.nameOf(call).equals("DESCRIPTOR")
            && SqlParsing.arguments(call).size() == 1
        ? SqlParsing.unwrap(SqlParsing.arguments(call).get(0))
        : SqlParsing.unwrap(time);
  }

  private static long lengthMs(Expression length) {
    Matcher interval = INTERVAL.matcher(length.toString().toUpperCase(Locale.ROOT));
    if (interval.matches()) {
      long ms = Long.parseLong(interval.group(1)) * UNIT_MS.get(interval.group(2));
      if (Math.abs(ms) <= LONGEST_MS) {
        return ms;
      }
    }
    throw new SqlException(
        "`" + length + "` is not a window length",
        "Give a whole number of seconds, minutes, hours, days or weeks, up to 1000 days, as in %s."
            .formatted(EXAMPLE));
  }

  /**
   * The timestamp field that places events, or {@link EventTimeSlotFormula#RECORD_TIME}. Empty if
   * the log's clock does.
   */
  Optional<Integer> timeField(FieldResolver scope, Condition where) {
    String name = time instanceof Column column ? column.getColumnName() : time.toString();
    String clock = SqlParsing.unquote(name).toLowerCase(Locale.ROOT);
    if (scope.find(time.toString()) < 0) {
      if (LOG_CLOCK.contains(clock)) {
        return Optional.empty();
      }
      if (RECORD_CLOCK.contains(clock)) {
        return Optional.of(EventTimeSlotFormula.RECORD_TIME);
      }
      if (time instanceof Column) {
        throw notATime("is not declared under `fields`");
      }
    }
    int field = scope.fieldOf(time, where);
    if (scope.field(field).type() != Field.Type.TIMESTAMP) {
      throw notATime("has the type " + scope.field(field).type().word());
    }
    return Optional.of(field);
  }

  private SqlException notATime(String why) {
    return new SqlException(
        "a window needs a time, but `" + time + "` " + why,
        ("Declare a timestamp field, or write %s for the Kafka record's own timestamp, %s for the"
                + " time of arrival, or TO_TIMESTAMP_LTZ(field, 0) for seconds since the epoch.")
            .formatted(SqlTableSchema.RECORD_TIME, SqlTableSchema.LOG_TIME));
  }

  /** Refuses an edge, such as {@code HOP_END(ts, ...)}, whose arguments give another window. */
  void checkIfEdge(Expression edge, FieldResolver scope, Condition where) {
    if (isEdge(edge)
        && SqlParsing.unwrap(edge) instanceof Function call
        && !SqlParsing.arguments(call).isEmpty()) {
      String function = SqlParsing.nameOf(call).replaceFirst("_.*", "");
      WindowCall meant =
          of(
              function.equals("WINDOW") ? windows.kind().name() : function,
              SqlParsing.arguments(call));
      if (!meant.windows.equals(windows)
          || !meant.timeField(scope, where).equals(timeField(scope, where))) {
        throw new SqlException(
            "`" + edge + "` is the edge of another window than the query's",
            "Give it the arguments that the window has.");
      }
    }
  }

  /** Whether an expression is a name for the log's clock or the record's, if no field has it. */
  static boolean isClock(Expression expression) {
    String name = SqlParsing.unquote(expression.toString()).toLowerCase(Locale.ROOT);
    return LOG_CLOCK.contains(name) || RECORD_CLOCK.contains(name);
  }
}
