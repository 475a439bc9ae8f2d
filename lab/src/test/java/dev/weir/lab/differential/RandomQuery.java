package dev.weir.lab.differential;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A random windowed query over {@link RandomSale}s, as pieces of SQL that Weir and DuckDB both
 * read. Only the windows are not shared: DuckDB has no window functions of Flink's kind.
 *
 * @param groupBy fields of a sale, or the column {@code city} of the lookup table
 * @param join {@code JOIN}, {@code LEFT JOIN}, or empty if the lookup table is not used
 */
record RandomQuery(
    String name,
    Window window,
    List<String> groupBy,
    String join,
    String where,
    List<Column> columns,
    Optional<String> having,
    Optional<Top> top) {

  /** Results call the nth column {@code mN}. */
  record Column(String kind, String sql) {}

  /** The first rows by one column, in each window or in each region of it. */
  record Top(int limit, int column, boolean descending, boolean byRegion) {

    String orderBy(String value) {
      return "ORDER BY " + value + (descending ? " DESC NULLS LAST" : " ASC NULLS FIRST");
    }
  }

  /** One of Flink's window functions, over {@code log_time} or {@code sold}. */
  record Window(String function, String time, int sizeS, int slideS, int offsetS) {

    boolean isInEventTime() {
      return time.equals("sold");
    }

    String intervals() {
      return (function.equals("TUMBLE") ? "" : interval(slideS) + ", ")
          + interval(sizeS)
          + (offsetS == 0 ? "" : ", " + interval(offsetS));
    }

    private static String interval(int seconds) {
      return "INTERVAL '" + seconds + "' SECOND";
    }
  }

  private static final List<Column> COLUMNS =
      """
      count: COUNT(*)
      count: COUNT(tip)
      count: COUNT(*) FILTER (WHERE qty > 6)
      sum: SUM(qty)
      sum: SUM(tip)
      sum: SUM(qty) FILTER (WHERE price > 40)
      decimal sum: SUM(price)
      decimal sum: SUM(price * qty)
      signed sum: SUM(delta)
      signed sum: SUM(price - 20)
      mean: AVG(price)
      mean: AVG(tip)
      mean: AVG(delta)
      ratio: COUNT(*) FILTER (WHERE paid) / COUNT(*)
      ratio: 100 * SUM(tip) / NULLIF(SUM(price), 0)
      arithmetic: SUM(price) - 2 * SUM(qty)
      arithmetic: (SUM(price) + COALESCE(SUM(tip), 0)) / COUNT(*)
      arithmetic: ABS(SUM(delta)) + COUNT(*)
      arithmetic: AVG(price) * AVG(qty)
      arithmetic: STDDEV_POP(qty)
      arithmetic: MAX(price) - MIN(price)
      arithmetic: CASE WHEN SUM(qty) > 4.5 * COUNT(*) THEN SUM(price) ELSE 0 END
      min or max: MAX(price)
      min or max: MIN(delta)
      min or max: MAX(tip) FILTER (WHERE qty = 0)"""
          .lines()
          .map(line -> line.split(": ", -1))
          .map(parts -> new Column(parts[0], parts[1]))
          .toList();

  private static final List<List<String>> GROUPS =
      List.of(
          List.of(),
          List.of("shop"),
          List.of("shop"),
          List.of("shop", "region"),
          List.of("region", "paid"),
          List.of("shop", "qty"),
          List.of("city"),
          List.of("city", "region"));

  /**
   * Draws a query.
   *
   * @param turn any eight consecutive ones have every kind of window, on both clocks
   * @param unitS every length of time is a multiple of this
   * @param eventsPerSecond lets a limit in HAVING fall among the groups
   */
  static RandomQuery draw(Random random, String name, int turn, int unitS, int eventsPerSecond) {
    Window window = window(random, turn, unitS);
    List<String> groupBy = pick(random, GROUPS);
    List<Column> columns = new ArrayList<>(COLUMNS);
    Collections.shuffle(columns, random);
    columns = new ArrayList<>(columns.subList(0, 1 + random.nextInt(5)));
    boolean joins = groupBy.contains("city");
    if (joins) {
      columns.add(new Column("lookup", "SUM(price * tax)"));
    }
    int typicalCount = eventsPerSecond * window.sizeS() / 20;
    List<String> havings =
        List.of(
            "COUNT(*) > " + typicalCount,
            "SUM(price) <= " + 20 * typicalCount,
            "AVG(qty) >= 4.5",
            "SUM(delta) > COUNT(*) OR MAX(price) < 100",
            "COUNT(*) >= " + typicalCount + " AND NOT SUM(tip) < 83 * COUNT(*)");
    Top top =
        new Top(
            1 + random.nextInt(3),
            random.nextInt(columns.size()),
            random.nextInt(4) > 0,
            groupBy.contains("region") && random.nextBoolean());
    return new RandomQuery(
        name,
        window,
        groupBy,
        joins ? pick(random, List.of("JOIN", "LEFT JOIN")) : "",
        pick(random, List.of("TRUE", "TRUE", "paid", "qty > 2 OR region = 'north'", "price < 30")),
        List.copyOf(columns),
        Optional.of(pick(random, havings)).filter(any -> random.nextInt(4) == 0),
        Optional.of(top).filter(any -> !groupBy.isEmpty() && random.nextInt(4) == 0));
  }

  private static Window window(Random random, int turn, int unitS) {
    String time = turn % 8 < 4 ? "sold" : "log_time";
    int slide = 1 + random.nextInt(2);
    int offsetS = slide == 2 && random.nextInt(3) == 0 ? unitS : 0;
    return switch (turn % 4) {
      case 0 -> new Window("TUMBLE", time, unitS, unitS, 0);
      case 1 -> new Window("TUMBLE", time, unitS * 3 * slide, unitS * 3 * slide, offsetS);
      case 2 -> new Window("HOP", time, unitS * (3 + random.nextInt(4)), unitS * slide, offsetS);
      default -> new Window("CUMULATE", time, unitS * slide * 3, unitS * slide, offsetS);
    };
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** The kinds of window and clause that it has, under which its answers are scored. */
  List<String> kinds(long paneMs) {
    List<String> kinds = new ArrayList<>();
    boolean isLong = window.function().equals("TUMBLE") && 1000L * window.sizeS() > paneMs;
    kinds.add(
        (isLong ? "long " : "")
            + window.function()
            + (window.isInEventTime() ? " in event time" : ""));
    having.ifPresent(any -> kinds.add("HAVING"));
    top.ifPresent(any -> kinds.add("top-N"));
    return kinds;
  }

  boolean isSelective() {
    return having.isPresent() || top.isPresent();
  }

  /** The group fields, each after a comma. */
  String groups() {
    return groupBy.stream().map(field -> ", " + field).collect(joining());
  }

  /** The columns, each after a comma. */
  String measures() {
    return IntStream.range(0, columns.size())
        .mapToObj(i -> ", " + columns.get(i).sql() + " AS m" + i)
        .collect(joining());
  }

  /** The join, if there is one, of a table that is called {@code s}. */
  String lookup() {
    return join.isEmpty() ? "" : " " + join + " shops AS l ON s.shop = l.id";
  }

  /** In Flink's dialect. */
  String sql() {
    String aggregate =
        "SELECT window_start, window_end%s%s FROM TABLE(%s(TABLE sales, DESCRIPTOR(%s), %s)) AS s%s WHERE %s GROUP BY window_start, window_end%1$s%s"
            .formatted(
                groups(),
                measures(),
                window.function(),
                window.time(),
                window.intervals(),
                lookup(),
                where,
                having.map(" HAVING "::concat).orElse(""));
    return top.map(
            first ->
                "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end%s %s) AS place FROM (%s)) WHERE place <= %d"
                    .formatted(
                        first.byRegion() ? ", region" : "",
                        first.orderBy("m" + first.column()),
                        aggregate,
                        first.limit()))
        .orElse(aggregate);
  }
}
