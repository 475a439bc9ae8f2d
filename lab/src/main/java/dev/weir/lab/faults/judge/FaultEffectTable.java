package dev.weir.lab.faults.judge;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What each kind of fault did to the windows that it touched, as a Markdown table. Where faults
 * overlap, a window counts for each of them.
 */
final class FaultEffectTable {

  private static final String ROW = "| %-36s | %6s | %7s | %4s | %8s | %7s | %-15s | %-12s |%n";

  private record Row(List<InjectedFault> strikes, List<WindowOutcome> windows) {}

  private FaultEffectTable() {}

  static void print(List<FaultRunObservations> runs, PrintWriter out) {
    Map<String, Row> rows = new TreeMap<>();
    for (FaultRunObservations run : runs) {
      for (InjectedFault injected : run.strikes()) {
        Row row =
            row(
                rows,
                InjectedFault.words(injected.fault())
                    + ": "
                    + InjectedFault.words(injected.target()));
        row.strikes().add(injected);
        row.windows().addAll(run.touchedBy(injected));
      }
      run.warmWindows().stream()
          .filter(window -> run.strikes().stream().noneMatch(injected -> injected.touches(window)))
          .forEach(row(rows, "(none)").windows()::add);
    }
    out.printf(
        ROW, "Fault", "Faults", "Windows", "Late", "Unmarked", "Missing", "Delay, s", "Back in, s");
    out.println("|---|--:|--:|--:|--:|--:|---|---|");
    rows.forEach(
        (name, row) ->
            out.printf(
                ROW,
                name,
                row.strikes().size(),
                row.windows().size(),
                row.windows().stream().filter(WindowOutcome::wasLate).count(),
                row.windows().stream().filter(WindowOutcome::wasLateUnmarked).count(),
                row.windows().stream().filter(WindowOutcome::missesInput).count(),
                medianAndWorst(row.windows().stream().mapToLong(WindowOutcome::delayMs)),
                medianAndWorst(
                    row.strikes().stream()
                        .filter(injected -> injected.backMs() != InjectedFault.NEVER)
                        .mapToLong(injected -> injected.backMs() - injected.undoneMs()))));
  }

  private static Row row(Map<String, Row> rows, String name) {
    return rows.computeIfAbsent(name, n -> new Row(new ArrayList<>(), new ArrayList<>()));
  }

  private static String medianAndWorst(LongStream millis) {
    long[] sorted = millis.sorted().toArray();
    return sorted.length == 0
        ? ""
        : "%.2f / %.2f".formatted(sorted[sorted.length / 2] / 1e3, sorted[sorted.length - 1] / 1e3);
  }
}
