package dev.weir.lab.plot;

import java.util.List;

/** Named points. Series of the same name have the same colour in every chart of a figure. */
public record Series(String name, Style style, List<Point> points) {

  /** A point whose y is not finite is left out, and breaks the line. */
  public record Point(double x, double y) {}

  /** How the points are drawn. */
  public enum Style {
    LINE,
    LINE_WITH_DOTS,
    DOTS,
    /** Dashed, grey and labelled in place, for a target or an ideal. */
    GUIDE
  }

  public Series {
    points = List.copyOf(points);
  }

  public static Series line(String name, List<Point> points) {
    return new Series(name, Style.LINE, points);
  }

  public static Series lineWithDots(String name, List<Point> points) {
    return new Series(name, Style.LINE_WITH_DOTS, points);
  }

  public static Series dots(String name, List<Point> points) {
    return new Series(name, Style.DOTS, points);
  }

  public static Series guide(String name, Point from, Point to) {
    return new Series(name, Style.GUIDE, List.of(from, to));
  }
}
