package dev.weir.query.sql;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.IntervalExpression;
import net.sf.jsqlparser.schema.Column;

/**
 * The window of a query. Flink's spellings are accepted too, so that a query can be pasted, but
 * windows follow the log's clock and so their time column must not be a field of the event.
 */
final class Tumble {

  static final String EXAMPLE = "TUMBLE(INTERVAL '10' SECOND)";

  private static final Set<String> WINDOWS = Set.of("TUMBLE", "HOP", "SESSION", "CUMULATE");
  private static final Set<String> EDGES =
      Set.of("WINDOW_START", "WINDOW_END", "TUMBLE_START", "TUMBLE_END");
  private static final Map<String, Long> UNIT_MS =
      Map.of("SECOND", 1000L, "MINUTE", 60_000L, "HOUR", 3_600_000L);
  private static final Pattern INTERVAL =
      Pattern.compile("INTERVAL '?([1-9]\\d{0,8})'? (SECOND|MINUTE|HOUR)S?'?");
  private static final Pattern TIME_COLUMN = Pattern.compile("(?i:DESCRIPTOR)\\((.*)\\)");

  private Tumble() {}

  static boolean isWindow(Expression expression) {
    return expression instanceof Function call && WINDOWS.contains(upper(call.getName()));
  }

  /** Whether an expression is the window's start or end, which every result carries anyway. */
  static boolean isEdge(Expression expression) {
    return (expression instanceof Column column && EDGES.contains(upper(column.getColumnName())))
        || (expression instanceof Function call && EDGES.contains(upper(call.getName())));
  }

  static long lengthMs(Function window, Schema schema) {
    var arguments = window.getParameters();
    if (!upper(window.getName()).equals("TUMBLE") || arguments == null || arguments.isEmpty()) {
      throw new SqlException("`" + window + "` is not a tumbling window", "Use " + EXAMPLE + ".");
    }
    for (Expression argument : arguments.subList(0, arguments.size() - 1)) {
      String name = Syntax.unquote(TIME_COLUMN.matcher(argument.toString()).replaceFirst("$1"));
      if (argument instanceof IntervalExpression || schema.names().contains(name)) {
        throw new SqlException(
            "windows follow the log's clock from the epoch, so `" + argument + "` has no effect",
            "Use " + EXAMPLE + ".");
      }
    }
    Expression length = arguments.get(arguments.size() - 1);
    Matcher interval = INTERVAL.matcher(upper(length.toString()));
    if (!interval.matches()) {
      throw new SqlException(
          "`" + length + "` is not a window length",
          "Give a positive whole number of seconds, minutes or hours, as in " + EXAMPLE + ".");
    }
    return Long.parseLong(interval.group(1)) * UNIT_MS.get(interval.group(2));
  }

  private static String upper(String text) {
    return text.toUpperCase(Locale.ROOT);
  }
}
