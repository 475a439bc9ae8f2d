package dev.weir.lab.plot;

import dev.weir.lab.plot.Series.Point;
import dev.weir.lab.plot.Series.Style;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Charts in a grid above one legend, as a self-contained SVG that reads on any background. */
public final class Figure {

  /** Okabe and Ito's colours, which stay distinct under colour blindness. */
  private static final List<String> COLOURS =
      List.of("#0072b2", "#56b4e9", "#e69f00", "#d55e00", "#009e73", "#cc79a7", "#000", "#999");

  private static final int PANEL_WIDTH = 360;
  private static final int PANEL_HEIGHT = 290;
  private static final int LEFT = 68;
  private static final int TOP = 36;
  private static final int PLOT_WIDTH = PANEL_WIDTH - LEFT - 20;
  private static final int PLOT_HEIGHT = PANEL_HEIGHT - TOP - 50;
  private static final int LINE_HEIGHT = 20;

  private final String caption;
  private final int columns;
  private final List<Chart> charts;
  private final List<String> names;

  public Figure(String caption, int columns, List<Chart> charts) {
    this.caption = caption;
    this.columns = columns;
    this.charts = List.copyOf(charts);
    this.names =
        charts.stream()
            .flatMap(chart -> chart.series().stream())
            .filter(series -> series.style() != Style.GUIDE)
            .map(Series::name)
            .distinct()
            .toList();
  }

  public void write(Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    Files.writeString(file, svg());
  }

  public String svg() {
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < charts.size(); i++) {
      body.append("<g transform='translate(" + i % columns * PANEL_WIDTH);
      body.append(" " + i / columns * PANEL_HEIGHT + ")'>\n");
      drawAxes(body, charts.get(i));
      // Last to first, so that the first series, the one that matters most, lies on top.
      List<Series> series = charts.get(i).series();
      for (int s = series.size() - 1; s >= 0; s--) {
        drawSeries(body, charts.get(i), series.get(s));
      }
      body.append("</g>\n");
    }
    int rows = (charts.size() + columns - 1) / columns;
    int bottom = drawLegend(body, rows * PANEL_HEIGHT + 10);
    for (String line : caption.lines().toList()) {
      bottom += LINE_HEIGHT;
      text(body, 20, bottom, "fill='#555'", line);
    }
    return "<svg xmlns='http://www.w3.org/2000/svg' font-family='sans-serif' font-size='12'"
        + (" width='" + columns * PANEL_WIDTH + "' height='" + (bottom + 14) + "'")
        + (" viewBox='0 0 " + columns * PANEL_WIDTH + " " + (bottom + 14) + "'>\n")
        + "<rect width='100%' height='100%' fill='#fff'/>\n"
        + body
        + "</svg>\n";
  }

  private static void drawAxes(StringBuilder svg, Chart chart) {
    int base = TOP + PLOT_HEIGHT;
    text(svg, LEFT, 22, "font-size='14' font-weight='bold'", chart.title());
    for (double tick : chart.x().ticks()) {
      double x = x(chart, tick);
      path(svg, "M" + x + " " + TOP + "V" + base, "stroke='#e6e6e6'");
      text(svg, x, base + 17, "text-anchor='middle'", chart.x().tickText(tick));
    }
    for (double tick : chart.y().ticks()) {
      double y = y(chart, tick);
      path(svg, "M" + LEFT + " " + y + "h" + PLOT_WIDTH, "stroke='#e6e6e6'");
      text(svg, LEFT - 7, y + 4, "text-anchor='end'", chart.y().tickText(tick));
    }
    path(svg, "M" + LEFT + " " + TOP + "V" + base + "h" + PLOT_WIDTH, "stroke='#888'");
    String centred = "text-anchor='middle' fill='#555'";
    text(svg, LEFT + PLOT_WIDTH / 2.0, base + 36, centred, chart.x().label());
    text(
        svg, -TOP - PLOT_HEIGHT / 2.0, 16, centred + " transform='rotate(-90)'", chart.y().label());
  }

  private void drawSeries(StringBuilder svg, Chart chart, Series series) {
    StringBuilder line = new StringBuilder();
    char pen = 'M';
    for (Point point : series.points()) {
      if (!Double.isFinite(point.y())) {
        pen = 'M';
        continue;
      }
      double x = x(chart, point.x());
      double y = y(chart, point.y());
      line.append(pen).append(x).append(' ').append(y);
      pen = 'L';
      if (series.style() == Style.DOTS || series.style() == Style.LINE_WITH_DOTS) {
        dot(svg, x, y, series.name());
      }
    }
    if (series.style() == Style.GUIDE) {
      Point end = series.points().get(series.points().size() - 1);
      path(svg, line.toString(), "stroke='#777' stroke-dasharray='4 3'");
      text(
          svg,
          x(chart, end.x()) - 3,
          y(chart, end.y()) - 4,
          "text-anchor='end' fill='#777'",
          series.name());
    } else if (series.style() != Style.DOTS) {
      path(svg, line.toString(), "stroke-width='2' stroke='" + colour(series.name()) + "'");
    }
  }

  /** Returns the baseline of the legend's last row. */
  private int drawLegend(StringBuilder svg, int top) {
    int x = 20;
    int y = top;
    for (String name : names) {
      int width = 34 + 7 * name.length();
      if (x > 20 && x + width > columns * PANEL_WIDTH) {
        x = 20;
        y += LINE_HEIGHT;
      }
      dot(svg, x + 4, y - 4, name);
      text(svg, x + 13, y, "", name);
      x += width;
    }
    return y;
  }

  private void dot(StringBuilder svg, double x, double y, String name) {
    svg.append("<circle cx='" + x + "' cy='" + y + "' r='3.5' fill='" + colour(name) + "'/>\n");
  }

  private String colour(String name) {
    return COLOURS.get(names.indexOf(name) % COLOURS.size());
  }

  private static void path(StringBuilder svg, String steps, String attributes) {
    svg.append("<path d='" + steps + "' fill='none' " + attributes + "/>\n");
  }

  private static void text(StringBuilder svg, double x, double y, String attributes, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;");
    svg.append(
        "<text x='" + x + "' y='" + tenths(y) + "' " + attributes + ">" + escaped + "</text>\n");
  }

  private static double x(Chart chart, double value) {
    return tenths(LEFT + PLOT_WIDTH * chart.x().position(value));
  }

  private static double y(Chart chart, double value) {
    return tenths(TOP + PLOT_HEIGHT * (1 - chart.y().position(value)));
  }

  private static double tenths(double pixels) {
    return Math.round(pixels * 10) / 10.0;
  }
}
