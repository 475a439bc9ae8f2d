package dev.weir.lab.common;

import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** A few values in ascending order. A quantile is always one of them, or NaN if there are none. */
public record Quantiles(List<Double> sorted) {

  public static <T> Quantiles of(Collection<T> items, ToDoubleFunction<T> value) {
    return new Quantiles(items.stream().mapToDouble(value).sorted().boxed().toList());
  }

  public double quantile(double share) {
    int rank = Math.max(1, (int) Math.ceil(share * sorted.size()));
    return sorted.isEmpty() ? Double.NaN : sorted.get(rank - 1);
  }

  public double median() {
    return quantile(0.5);
  }

  public double min() {
    return quantile(0);
  }

  public double max() {
    return quantile(1);
  }
}
