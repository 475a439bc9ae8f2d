package dev.weir.query.table;

import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The two ways in which spreadsheets write numbers. A whole column has one of them. */
enum LocalNumbers {
  /** As in 1,234.5. */
  POINT('.', ','),
  /** As in 1.234,5. */
  COMMA(',', '.');

  private final char point;
  private final Pattern grouping;
  private final Pattern shape;

  LocalNumbers(char point, char between) {
    this.point = point;
    grouping = Pattern.compile("[" + between + "\\h'’]");
    shape =
        Pattern.compile(
            "[-+]?(\\d+|[1-9]\\d{0,2}(%s\\d{3})+)([%s]\\d+)?([eE][-+]?\\d{1,3})?"
                .formatted(grouping, point));
  }

  /**
   * Rewrites a column's numbers plainly, if they all fit one way. Otherwise it leaves them to be
   * judged as they are.
   *
   * @param suggestsPoints whether the rest of the file looks as if a point is a decimal point
   * @throws IllegalArgumentException if they fit both, with different values
   */
  static void respell(List<List<String>> rows, int index, Field column, boolean suggestsPoints) {
    List<String> cells =
        rows.stream().map(row -> row.get(index)).filter(cell -> !cell.isEmpty()).toList();
    boolean isPlain = suggestsPoints && cells.stream().noneMatch(cell -> cell.contains(","));
    List<LocalNumbers> ways =
        (isPlain ? Stream.of(POINT) : Stream.of(values()))
            .filter(way -> cells.stream().allMatch(cell -> way.fits(cell, column)))
            .toList();
    for (String cell : cells) {
      if (ways.size() > 1 && !POINT.plainly(cell).equals(COMMA.plainly(cell))) {
        throw new IllegalArgumentException(
            "in the column %s, '%s' may be %s or %s. Save the file with commas between cells, a decimal point, and no thousands separator."
                .formatted(column.name(), cell, POINT.plainly(cell), COMMA.plainly(cell)));
      }
    }
    if (!ways.isEmpty()) {
      rows.forEach(row -> row.set(index, ways.get(0).plainly(row.get(index))));
    }
  }

  /** Whether a cell is a number only where the comma is the decimal sign. */
  static boolean needsDecimalComma(String cell) {
    return cell.length() < 40
        && COMMA.shape.matcher(cell).matches()
        && !POINT.shape.matcher(cell).matches();
  }

  private boolean fits(String cell, Field column) {
    return shape.matcher(cell).matches()
        && (column.type() == Field.Type.DECIMAL
            || new BigDecimal(plainly(cell)).stripTrailingZeros().scale() <= 0);
  }

  private String plainly(String cell) {
    return grouping.matcher(cell).replaceAll("").replace(point, '.');
  }
}
