package dev.weir.lab.bench;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.weir.lab.common.Quantiles;
import dev.weir.lab.plot.Axis;
import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.plot.Series;
import dev.weir.lab.plot.Series.Point;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Bound width, spend on target and delay against CPU. The points are kept in a CSV file, since a
 * whole figure takes many trials.
 */
final class OverloadCurvePlot {

  private static final String HEADER =
      "series,cpu_percent,median_spend_bound_percent,spend_on_target_percent,delay_ms";

  /** One contender's worst window in one trial. Spend is not on target if it came late. */
  record Run(
      String series,
      double cpuPercent,
      double boundPercent,
      double onTargetPercent,
      double delayMs) {

    static Run of(String series, double cpuShare, ContenderMeasurement m) {
      boolean onTime = m.longestDelayMs() <= TrialSchedule.DEADLINE_MS;
      return new Run(
          series,
          100 * cpuShare,
          100 * Quantiles.of(m.windows(), ContenderMeasurement.Bounds::spend).max(),
          onTime
              ? 100
                  * Quantiles.of(m.windows(), ContenderMeasurement.Bounds::spendWithinTarget).min()
              : 0,
          (double) m.longestDelayMs());
    }

    static Run parse(String line) {
      String[] cells = line.split(",", -1);
      return new Run(
          cells[0],
          Double.parseDouble(cells[1]),
          Double.parseDouble(cells[2]),
          Double.parseDouble(cells[3]),
          Double.parseDouble(cells[4]));
    }

    String toCsv() {
      return String.format(
          Locale.ROOT,
          "%s,%.0f,%.2f,%.0f,%.0f",
          series,
          cpuPercent,
          boundPercent,
          onTargetPercent,
          delayMs);
    }
  }

  private final Path file;

  OverloadCurvePlot(Path file) {
    this.file = file;
  }

  void add(Run run) throws IOException {
    Files.write(
        file,
        Files.exists(file) ? List.of(run.toCsv()) : List.of(HEADER, run.toCsv()),
        CREATE,
        APPEND);
  }

  Figure figure() throws IOException {
    Map<String, List<Run>> bySeries =
        Files.readAllLines(file).stream()
            .skip(1)
            .map(Run::parse)
            .collect(groupingBy(Run::series, LinkedHashMap::new, toList()));
    return new Figure(
        "A fivefold burst, with CPU as a share of what Weir needs to answer it exactly. Nodes sized for normal load have 30%."
            + "\nEach point is the burst's worst window, in the median run.",
        3,
        List.of(
            chart(
                bySeries,
                "Median bound on spend, either way",
                Axis.log("", "%", 0.1, 100),
                Run::boundPercent,
                "target",
                1),
            chart(
                bySeries,
                "Spend on target",
                Axis.linear("on time and within ±1%", "%", 0, 100),
                Run::onTargetPercent,
                "",
                Double.NaN),
            chart(
                bySeries,
                "Delay",
                Axis.log("close to client", " s", 0.03, 50),
                run -> run.delayMs() / 1e3,
                "deadline",
                2)));
  }

  private static Chart chart(
      Map<String, List<Run>> bySeries,
      String title,
      Axis y,
      ToDoubleFunction<Run> value,
      String guide,
      double level) {
    List<Series> series = new ArrayList<>();
    bySeries.forEach(
        (name, runs) -> {
          List<Point> points = new ArrayList<>();
          runs.stream()
              .collect(groupingBy(Run::cpuPercent, TreeMap::new, toList()))
              .forEach(
                  (cpu, same) -> points.add(new Point(cpu, Quantiles.of(same, value).median())));
          series.add(Series.lineWithDots(name, points));
        });
    if (!Double.isNaN(level)) {
      series.add(Series.guide(guide, new Point(10, level), new Point(100, level)));
    }
    return new Chart(
        title, Axis.linear("CPU", "%", 10, 100).withTicks(15, 30, 45, 60, 80, 100), y, series);
  }
}
