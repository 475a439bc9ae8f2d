package dev.weir.lab.plot;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A range of values and where to mark it. Values outside the range are drawn at its edge.
 *
 * @param unit follows each tick's number, as "%" or " s" would
 */
public record Axis(
    String label, String unit, double min, double max, boolean logarithmic, List<Double> ticks) {

  public Axis {
    if (!(min < max) || (logarithmic && min <= 0)) {
      throw new IllegalArgumentException("Cannot draw " + label + " from " + min + " to " + max);
    }
    ticks = List.copyOf(ticks);
  }

  /** Ticks at about five round numbers. */
  public static Axis linear(String label, String unit, double min, double max) {
    double rough = (max - min) / 6;
    double decade = Math.pow(10, Math.floor(Math.log10(rough)));
    double step =
        decade * (rough <= decade ? 1 : rough <= 2 * decade ? 2 : rough <= 5 * decade ? 5 : 10);
    List<Double> ticks = new ArrayList<>();
    for (long i = (long) Math.ceil(min / step - 1e-9); step > 0 && i <= max / step + 1e-9; i++) {
      ticks.add(i * step);
    }
    return new Axis(label, unit, min, max, false, ticks);
  }

  /** Ticks at the powers of ten. */
  public static Axis log(String label, String unit, double min, double max) {
    List<Double> ticks = new ArrayList<>();
    for (int i = (int) Math.ceil(Math.log10(min)); min > 0 && i <= Math.log10(max); i++) {
      ticks.add(Math.pow(10, i));
    }
    return new Axis(label, unit, min, max, true, ticks);
  }

  public Axis withTicks(double... at) {
    return new Axis(label, unit, min, max, logarithmic, Arrays.stream(at).boxed().toList());
  }

  /** Where a value lies, from 0 at {@code min} to 1 at {@code max}. */
  double position(double value) {
    double inside = Math.max(min, Math.min(max, value));
    return logarithmic
        ? Math.log(inside / min) / Math.log(max / min)
        : (inside - min) / (max - min);
  }

  String tickText(double value) {
    return new BigDecimal(value, new MathContext(6)).stripTrailingZeros().toPlainString() + unit;
  }
}
