package dev.weir.core.compose;

import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.TopN;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.math3.fraction.BigFraction;

/**
 * A place in the order of a {@link TopN}: one point for each sort key. A row whose values are
 * bounds lies between a first and a last position.
 */
record TopNSortPosition(List<Point> points) implements Comparable<TopNSortPosition> {

  /** Which of a row's positions is meant. */
  enum End {
    FIRST,
    ESTIMATED,
    LAST
  }

  /**
   * A value of one sort key.
   *
   * @param tier -1 or 1 if it comes before or after every value, as a null does; otherwise 0
   * @param exact the number itself, if {@code number} may have been rounded
   */
  record Point(int tier, double number, BigFraction exact, String text, boolean descending)
      implements Comparable<Point> {

    static Point outside(boolean first) {
      return new Point(first ? -1 : 1, 0, null, null, false);
    }

    @Override
    public int compareTo(Point other) {
      if (tier != 0 || other.tier != 0) {
        return Integer.compare(tier, other.tier);
      }
      int order = text != null ? text.compareTo(other.text) : compareNumbers(other);
      return descending ? -order : order;
    }

    private int compareNumbers(Point other) {
      int order = Double.compare(number + 0.0, other.number + 0.0);
      return order != 0 || Double.isInfinite(number)
          ? order
          : fraction().compareTo(other.fraction());
    }

    private BigFraction fraction() {
      return exact != null ? exact : new BigFraction(number);
    }
  }

  static TopNSortPosition of(PostAggregateEvaluator row, List<TopN.SortKey> keys, End end) {
    Point[] points = new Point[keys.size()];
    Arrays.setAll(points, i -> point(row, keys.get(i), end));
    return new TopNSortPosition(Arrays.asList(points));
  }

  private static Point point(PostAggregateEvaluator row, TopN.SortKey key, End end) {
    if (key.value() instanceof PostAggregateExpression.GroupValue field) {
      if (row.group() == null) {
        return Point.outside(end == End.FIRST);
      }
      String text = row.held(field.field());
      if (text != null && row.job().fields().get(field.field()).isText()) {
        return new Point(0, 0, null, text, key.descending());
      }
    }
    ExactOrIntervalNumber value = row.value(key.value(), ExactOrIntervalNumber.NULL);
    boolean isNull =
        end == End.ESTIMATED
            ? Double.isNaN(value.estimate())
            : value.isNull() || (value.mayBeNull() && key.nullsFirst() == (end == End.FIRST));
    if (isNull) {
      return Point.outside(key.nullsFirst());
    }
    double atEnd = key.descending() == (end == End.FIRST) ? value.high() : value.low();
    double number = end == End.ESTIMATED ? value.estimate() : atEnd;
    return new Point(0, number, value.exact(), null, key.descending());
  }

  @Override
  public int compareTo(TopNSortPosition other) {
    int order = 0;
    for (int i = 0; i < points.size() && order == 0; i++) {
      order = points.get(i).compareTo(other.points.get(i));
    }
    return order;
  }
}
