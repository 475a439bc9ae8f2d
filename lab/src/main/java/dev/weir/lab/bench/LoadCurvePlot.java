package dev.weir.lab.bench;

import dev.weir.lab.plot.Axis;
import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.plot.Series;
import dev.weir.lab.plot.Series.Point;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.ToDoubleFunction;

/** Good share, bound width and delay against load. */
final class LoadCurvePlot {

  private static final double WIDEST_ARM_PERCENT = 100;
  private static final double NARROWEST_ARM_PERCENT = 0.1;

  private final NavigableMap<Double, List<ContenderMeasurement>> byFactor;

  LoadCurvePlot(NavigableMap<Double, List<ContenderMeasurement>> byFactor) {
    this.byFactor = byFactor;
  }

  Figure figure(String caption) {
    Axis good = Axis.linear("on time and within ±1%", "%", 0, 100);
    Axis arm =
        Axis.log("typical group, either way", "%", NARROWEST_ARM_PERCENT, WIDEST_ARM_PERCENT);
    Axis delay = Axis.log("close to client, worst window", " s", 0.03, 50);
    return new Figure(
        caption
            + "\nAn exact answer is drawn at the foot of the middle chart."
            + " A delay of 20 s or more is when the benchmark stopped waiting.",
        3,
        List.of(
            chart(
                "Good answers",
                good,
                m -> 100 * Math.min(m.goodByGroup(), m.goodBySpend()),
                List.of()),
            chart(
                "Bound width",
                arm,
                m -> Math.min(100 * m.medianArm(), WIDEST_ARM_PERCENT),
                level("target", 1)),
            chart("Delay", delay, m -> m.longestDelayMs() / 1000.0, level("deadline", 2))));
  }

  private Chart chart(
      String title, Axis y, ToDoubleFunction<ContenderMeasurement> value, List<Series> guides) {
    List<Series> series = new ArrayList<>();
    for (EngineKind engine : EngineKind.values()) {
      List<Point> points = new ArrayList<>();
      byFactor.forEach(
          (factor, measurements) ->
              measurements.stream()
                  .filter(m -> m.engine() == engine)
                  .forEach(m -> points.add(new Point(factor, value.applyAsDouble(m)))));
      if (!points.isEmpty()) {
        series.add(Series.lineWithDots(engine.title(), points));
      }
    }
    series.addAll(guides);
    double[] factors = byFactor.keySet().stream().mapToDouble(factor -> factor).toArray();
    Axis x =
        Axis.log(
            "burst, as a multiple of normal load", "x", byFactor.firstKey(), byFactor.lastKey());
    return new Chart(title, x.withTicks(factors), y, series);
  }

  private List<Series> level(String name, double y) {
    return List.of(
        Series.guide(name, new Point(byFactor.firstKey(), y), new Point(byFactor.lastKey(), y)));
  }
}
