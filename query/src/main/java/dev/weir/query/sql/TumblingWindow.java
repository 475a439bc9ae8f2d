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
 * The window of a query. Flink's spellings are accepted too, but windows follow the log's clock, so
 * the only time column is {@link SqlTableSchema#LOG_TIME}.
 */
final class TumblingWindow {

  static final String EXAMPLE = "TUMBLE(INTERVAL '10' SECOND)";

  private static final Set<String> WINDOWS = Set.of("TUMBLE", "HOP", "SESSION", "CUMULATE");
  private static final Set<String> EDGES =
      Set.of("WINDOW_START", "WINDOW_END", "TUMBLE_START", "TUMBLE_END");
  private static final Map<String, Long> UNIT_MS =
      Map.of("SECOND", 1000L, "MINUTE", 60_000L, "HOUR", 3_600_000L);
  private static final Pattern INTERVAL =
      Pattern.compile("INTERVAL '?([1-9]\\d{0,8})'? (SECOND|MINUTE|HOUR)S?'?");
  private static final Pattern TIME_COLUMN = Pattern.compile("(?i:DESCRIPTOR)\\((.*)\\)");

  private TumblingWindow() {}

  static boolean isWindow(Expression expression) {
    return expression instanceof Function call && WINDOWS.contains(upper(call.getName()));
  }

  /** Whether an expression is the window's start or end, which every result carries anyway. */
  static boolean isEdge(Expression expression) {
    return (expression instanceof Column column && EDGES.contains(upper(column.getColumnName())))
        || (expression instanceof Function call && EDGES.contains(upper(call.getName())));
  }

  /** Refuses an edge, such as {@code TUMBLE_END(ts, ...)}, that names another time column. */
  static void checkEdge(Expression edge) {
    if (edge instanceof Function call && call.getParameters() != null) {
      call.getParameters().stream()
          .filter(argument -> !(argument instanceof IntervalExpression))
          .forEach(TumblingWindow::checkTimeColumn);
    }
  }

  private static void checkTimeColumn(Expression argument) {
    String name = SqlParsing.unquote(TIME_COLUMN.matcher(argument.toString()).replaceFirst("$1"));
    if (!name.equals(SqlTableSchema.LOG_TIME)) {
      throw new SqlException(
          "events are put in windows by the log's clock, from the epoch, and not by `" + name + "`",
          "If the time at which a broker saved an event will do, name the column %s or write %s."
              .formatted(SqlTableSchema.LOG_TIME, EXAMPLE));
    }
  }

  /**
   * The length of a window.
   *
   * @param first the index of the first argument that is not the table
   */
  static long lengthMs(Function window, int first) {
    var arguments = window.getParameters();
    String kind = upper(window.getName());
    if (kind.equals("SESSION")) {
      throw new SqlException(
          "a session ends at a gap between events, and a sample has gaps that the stream has not",
          "Use " + EXAMPLE + ".");
    }
    if (!kind.equals("TUMBLE")) {
      throw new SqlException(
          kind + " is not supported: Weir publishes each event in one window only",
          "Use " + EXAMPLE + " with the slide or step, and ask the API for totals over a range.");
    }
    if (arguments == null || arguments.size() <= first) {
      throw new SqlException("`" + window + "` is not a tumbling window", "Use " + EXAMPLE + ".");
    }
    arguments.subList(first, arguments.size() - 1).forEach(TumblingWindow::checkTimeColumn);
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
