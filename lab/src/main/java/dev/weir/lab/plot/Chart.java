package dev.weir.lab.plot;

import java.util.List;

/** One panel of a {@link Figure}. */
public record Chart(String title, Axis x, Axis y, List<Series> series) {

  public Chart {
    series = List.copyOf(series);
  }
}
