package dev.weir.lab.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.weir.lab.common.Quantiles;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Measurements as text. */
final class MeasurementTables {

  private MeasurementTables() {}

  /** A line for each contender in one trial, and one for each kind of broken promise. */
  static void trial(List<ContenderMeasurement> measurements, PrintWriter out) {
    out.println(
        "                        --------- CPUs -----------    events/    ---- good -----                 -- delay, ms -");
    out.println(
        "                        given normal   burst   JIT      cpu-s    groups   spend decoded     arm    p50     max  verify");
    for (ContenderMeasurement m : measurements) {
      out.printf(
          Locale.ROOT,
          "%-22s %5.2f%s %6.2f %7.2f %4.0f%% %10.0f %8.2f%% %6.2f%% %6.1f%% %6.2f%% %6.0f %7s  %s%n",
          m.name(),
          m.cpus(),
          m.heldToBudget() ? " " : "*",
          m.normalCpus(),
          m.burstCpus(),
          100 * m.compilerShare(),
          m.eventsPerCpuSecond(),
          100 * m.goodByGroup(),
          100 * m.goodBySpend(),
          100 * m.decodedShare(),
          Math.min(999.99, 100 * m.medianArm()),
          Quantiles.of(m.delaysMs(), delay -> delay).median(),
          (m.absent() > 0 ? ">" : "") + m.longestDelayMs(),
          m.violations().isEmpty() ? "passes" : "FAILS");
      m.violations().forEach(violation -> out.println("    " + violation));
      if (m.rerun().records() > 0) {
        out.printf(
            "    replay of its %d records %s%n",
            m.rerun().records(), m.rerun().identical() ? "is identical" : "DIFFERS");
      }
    }
    if (!measurements.stream().allMatch(ContenderMeasurement::heldToBudget)) {
      out.println("* No CPU quota could be set here, so the kernel held it only to whole cores.");
    }
  }

  /** The bounds of each window of the burst, and what the broker served. */
  static void bounds(List<ContenderMeasurement> measurements, PrintWriter out) {
    out.println();
    out.println(
        "                        CPUs  bytes/event  max ms  missing | median spend bound, % | spend on target, % | median ctr bound, %");
    for (ContenderMeasurement m : measurements) {
      out.printf(
          Locale.ROOT,
          "%-22s %5.2f %12.0f %7d %8d | %s | %s | %s%n",
          m.name(),
          m.cpus(),
          m.burstBytes() / (double) m.burstEvents(),
          m.longestDelayMs(),
          m.windows().stream().filter(ContenderMeasurement.Bounds::missesInput).count(),
          byWindow(m, ContenderMeasurement.Bounds::spend, "%6.2f"),
          byWindow(m, ContenderMeasurement.Bounds::spendWithinTarget, "%4.0f"),
          byWindow(m, ContenderMeasurement.Bounds::clickRate, "%5.1f"));
    }
  }

  private static String byWindow(
      ContenderMeasurement m, ToDoubleFunction<ContenderMeasurement.Bounds> share, String format) {
    return m.windows().stream()
        .map(window -> 100 * share.applyAsDouble(window))
        .map(percent -> percent.isNaN() ? "-" : String.format(Locale.ROOT, format, percent))
        .collect(joining(" "));
  }

  /** Each budget over all runs, and then each engine's good capacity. */
  static void summary(List<ContenderMeasurement> measurements, PrintWriter out) {
    out.println();
    out.println("Over all runs           CPUs  good runs  least good  delay p50    p99");
    by(measurements, ContenderMeasurement::name).forEach((name, runs) -> budget(name, runs, out));
    out.println();
    out.println(
        "Good capacity, events/cpu-s    median      worst       best  x fastest  x Flink  fewest CPUs that held");
    Map<EngineKind, List<ContenderMeasurement>> engines =
        by(measurements, ContenderMeasurement::engine);
    double fastest =
        goodCapacity(engines.getOrDefault(EngineKind.FLINK_FASTEST, List.of())).median();
    double flink = goodCapacity(engines.getOrDefault(EngineKind.FLINK, List.of())).median();
    engines.forEach(
        (engine, runs) -> {
          Quantiles capacity = goodCapacity(runs);
          out.printf(
              Locale.ROOT,
              "%-26s %10.0f %10.0f %10.0f %10s %8s  %s%n",
              engine.title(),
              capacity.median(),
              capacity.min(),
              capacity.max(),
              ratio(capacity.median(), fastest),
              ratio(capacity.median(), flink),
              fewestCpus(runs));
        });
  }

  private static String ratio(double capacity, double rival) {
    return rival > 0 ? String.format(Locale.ROOT, "%.2f", capacity / rival) : "-";
  }

  /** One value for each run of an engine: its best budget that qualified, or 0 if none did. */
  static Quantiles goodCapacity(List<ContenderMeasurement> ofOneEngine) {
    return Quantiles.of(
        by(ofOneEngine, ContenderMeasurement::seed).values(),
        run ->
            run.stream()
                .filter(ContenderMeasurement::qualifies)
                .mapToDouble(ContenderMeasurement::eventsPerCpuSecond)
                .max()
                .orElse(0));
  }

  private static void budget(String name, List<ContenderMeasurement> runs, PrintWriter out) {
    var delays = Quantiles.of(runs.stream().flatMap(m -> m.delaysMs().stream()).toList(), ms -> ms);
    out.printf(
        Locale.ROOT,
        "%-22s %5.2f %5d of %d %10.2f%% %7.0f ms %6.0f%n",
        name,
        runs.get(0).cpus(),
        runs.stream().filter(ContenderMeasurement::qualifies).count(),
        runs.size(),
        100 * Quantiles.of(runs, m -> Math.min(m.goodByGroup(), m.goodBySpend())).min(),
        delays.median(),
        delays.quantile(0.99));
  }

  private static String fewestCpus(List<ContenderMeasurement> ofOneEngine) {
    return by(ofOneEngine, ContenderMeasurement::cpus).entrySet().stream()
        .filter(budget -> budget.getValue().stream().allMatch(ContenderMeasurement::qualifies))
        .map(Map.Entry::getKey)
        .min(Comparator.naturalOrder())
        .map(String::valueOf)
        .orElse("none");
  }

  private static <K> Map<K, List<ContenderMeasurement>> by(
      List<ContenderMeasurement> all, Function<ContenderMeasurement, K> key) {
    return all.stream().collect(groupingBy(key, LinkedHashMap::new, toList()));
  }
}
