package dev.weir.core.job;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Sets each group's total of a measure beside a limit in that group's row of a table. Only gateways
 * act on it.
 *
 * @param by the table's columns that name a group. The query groups by fields of the same names.
 * @param limit a column, as are {@code zone} and {@code since}
 * @param since present if and only if the period is {@link Period#LIFETIME}
 * @param notifyAt the shares of a limit at which an alert is written, in rising order
 */
public record Budget(
    String name,
    String query,
    String measure,
    Table table,
    List<Integer> by,
    int limit,
    Period period,
    Optional<Integer> zone,
    Optional<Integer> since,
    List<Double> notifyAt) {

  /** The time over which a total is held to its limit. */
  public enum Period {
    DAY,
    MONTH,
    LIFETIME
  }

  /**
   * A lookup table, whose rows are either in the job or in a topic.
   *
   * @param rows each has a value for each column: text, a {@code Long} of units, or null
   */
  public record Table(
      String name,
      List<Field> columns,
      List<List<Object>> rows,
      Optional<String> topic,
      Encoding encoding) {

    /** Its rows, with each value as text or null. */
    public List<List<String>> cells() {
      return rows.stream()
          .map(row -> row.stream().map(cell -> Objects.toString(cell, null)).toList())
          .toList();
    }
  }

  public Field column(int index) {
    return table.columns.get(index);
  }

  public List<String> byNames() {
    return by.stream().map(this::column).map(Field::name).toList();
  }

  /**
   * The group that a row names, as results spell it. Empty if no group can have its values.
   *
   * @param cells each column's text or units, or null
   * @param fields the query's that match {@code by}
   */
  public Optional<List<String>> groupOf(List<String> cells, List<Field> fields) {
    List<String> values = new ArrayList<>();
    for (int at = 0; at < by.size(); at++) {
      String literal = column(by.get(at)).literal(cells.get(by.get(at)));
      if (literal == null) {
        return Optional.empty();
      }
      try {
        values.add(fields.get(at).canonical(literal));
      } catch (NumberFormatException hasMoreDigitsThanAnyGroup) {
        return Optional.empty();
      }
    }
    return Optional.of(values);
  }

  /** Where a row's periods begin, which is in UTC if it names no zone. Empty if that is illegal. */
  public Optional<ZoneId> zoneOf(List<String> cells) {
    try {
      return Optional.of(
          zone.map(cells::get).filter(id -> !id.isEmpty()).map(ZoneId::of).orElse(ZoneOffset.UTC));
    } catch (DateTimeException noSuchZone) {
      return Optional.empty();
    }
  }

  /** The same whichever rows the job lists for it. */
  public Budget withoutRows() {
    var empty = new Table(table.name, table.columns, List.of(), table.topic, table.encoding);
    return new Budget(name, query, measure, empty, by, limit, period, zone, since, notifyAt);
  }
}
