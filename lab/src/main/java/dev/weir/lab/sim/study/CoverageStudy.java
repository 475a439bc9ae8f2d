package dev.weir.lab.sim.study;

import dev.weir.lab.plot.Axis;
import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.plot.Series;
import dev.weir.lab.plot.Series.Point;
import dev.weir.lab.sim.study.CoverageSlices.Cut;
import dev.weir.lab.sim.study.CoverageSlices.Flag;
import dev.weir.lab.sim.study.CoverageSlices.Slice;
import dev.weir.tools.traffic.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Whether the truth is inside the bound as often as stated, however the answers are sliced. */
@Command(name = "coverage", description = "Check that bounds hold at their stated confidence.")
public final class CoverageStudy extends Study {

  private static final int MOST_ROUNDS = 12;
  private static final int MOST_REPEATS = 12;

  /** One more trial, of one way of shedding at one confidence. */
  private record Repeat(
      CoverageTraffic subject, SheddingScenario shedding, int confidence, int number) {}

  private static final Comparator<Slice> BY_COVERAGE = Comparator.comparingDouble(Slice::covered);

  @Option(names = "--windows", description = "Windows of each scenario. Default: ${DEFAULT-VALUE}.")
  private int windows = 24;

  @Option(
      names = "--scenario",
      split = ",",
      description = "Default: all and some combinations, repeated until every slice is full.")
  private List<Scenario> scenarios;

  @Option(names = "--stages", split = ",", description = "Default: ${COMPLETION-CANDIDATES}.")
  private List<SheddingScenario> sheddings = List.of(SheddingScenario.values());

  @Option(names = "--confidence", split = ",", description = "Default: 90, 95 and 99.")
  private List<Integer> confidences = List.of(90, 95, 99);

  @Override
  void run() {
    List<CoverageTrial> trials =
        inParallel(
            subjects(),
            each -> new CoverageTrial(each, sheddings, confidences, seed()).run(windows));
    CoverageSlices slices = new CoverageSlices();
    trials.forEach(trial -> take(trial, slices));
    if (scenarios == null) {
      fill(slices, trials);
    }

    for (Cut cut : Cut.values()) {
      if (cut != Cut.SCENARIO_AND_STAGES && cut != Cut.ALIKE) {
        printCut(slices, cut);
      }
    }
    printLowest(slices);
    printDrift(trials);
    for (Slice slice : slices.all()) {
      demand(slice.holds(), "coverage is %s in %s".formatted(cell(slice), slice.key()));
      demand(slice.key().cut() != Cut.UNLISTED || slice.misses() == 0, "unlisted was exceeded");
    }
    plot("coverage.svg", () -> figure(slices));
  }

  private List<CoverageTraffic> subjects() {
    return scenarios == null
        ? CoverageTraffic.all()
        : scenarios.stream().map(CoverageTraffic::of).toList();
  }

  /** Repeats, with new seeds, whichever trial gave most to each slice that is too small. */
  private void fill(CoverageSlices slices, List<CoverageTrial> trials) {
    for (long round = 1; round <= MOST_ROUNDS; round++) {
      long roundSeed = seed() + (round << 40);
      List<Repeat> repeats =
          slices.all().stream()
              .filter(Slice::wantsMore)
              .flatMap(slice -> repeatsFor(slice, trials))
              .distinct()
              .toList();
      inParallel(repeats, repeat -> run(repeat, roundSeed)).forEach(more -> take(more, slices));
    }
    for (Slice slice : slices.all()) {
      boolean small = slice.key().cut().mustBeFull() && slice.wantsMore();
      demand(!small, "only %d answers in %s".formatted(slice.answers(), slice.key()));
    }
  }

  private Stream<Repeat> repeatsFor(Slice slice, List<CoverageTrial> trials) {
    record Source(CoverageTraffic subject, SheddingScenario shedding, long answers) {}
    List<Source> sources = new ArrayList<>();
    for (CoverageTrial trial : trials) {
      trial
          .slices()
          .forEach(
              (way, its) ->
                  sources.add(new Source(trial.subject(), way, its.get(slice.key()).answers())));
    }
    Source best = Collections.max(sources, Comparator.comparingLong(Source::answers));
    long needed = 1 + (CoverageSlices.FULL - slice.answers()) / Math.max(1, best.answers());
    return IntStream.range(0, (int) Math.min(MOST_REPEATS, needed))
        .mapToObj(n -> new Repeat(best.subject(), best.shedding(), slice.key().confidence(), n));
  }

  private CoverageTrial run(Repeat repeat, long roundSeed) {
    long seed = roundSeed + ((long) repeat.number() << 32) + repeat.shedding().name().hashCode();
    return new CoverageTrial(
            repeat.subject(), List.of(repeat.shedding()), List.of(repeat.confidence()), seed)
        .run(windows);
  }

  private void take(CoverageTrial trial, CoverageSlices slices) {
    trial.slices().values().forEach(slices::add);
    demand(trial.wrongExact() == 0, "an exact answer is wrong in " + trial.name());
  }

  private void printCut(CoverageSlices slices, Cut cut) {
    List<String> header = new ArrayList<>(List.of(words(cut)));
    confidences.forEach(
        stated -> Stream.of(Flag.values()).forEach(f -> header.add(stated + "% " + words(f))));
    MarkdownTable table = new MarkdownTable(header);
    for (String name :
        slices.all().stream()
            .filter(slice -> slice.key().cut() == cut)
            .map(slice -> slice.key().name())
            .distinct()
            .toList()) {
      List<String> row = new ArrayList<>(List.of(name));
      for (int stated : confidences) {
        for (Flag flag : Flag.values()) {
          row.add(cell(slices.get(new CoverageSlices.Key(cut, name, stated, flag))));
        }
      }
      table.add(row.toArray());
    }
    print(table);
  }

  private void printLowest(CoverageSlices slices) {
    MarkdownTable table =
        new MarkdownTable(
            List.of(
                "stated",
                "answers",
                "full slices",
                "lowest",
                "where",
                "lowest from 100 answers",
                "where"));
    for (int stated : confidences) {
      for (Flag flag : Flag.values()) {
        List<Slice> full = having(CoverageSlices.FULL, slices, stated, flag);
        if (!full.isEmpty()) {
          Slice low = Collections.min(full, BY_COVERAGE);
          Slice small =
              Collections.min(having(CoverageSlices.TELLING, slices, stated, flag), BY_COVERAGE);
          table.add(
              stated + "%",
              words(flag),
              full.size(),
              cell(low),
              low.key().name(),
              cell(small),
              small.key().name());
        }
      }
    }
    print(table);
  }

  private void printDrift(List<CoverageTrial> trials) {
    MarkdownTable table =
        new MarkdownTable(
            List.of(
                "stages",
                "bias in total spend",
                "standard errors",
                "in the worst scenario",
                "standard errors",
                "where"));
    for (SheddingScenario shedding : sheddings) {
      CumulativeError all = new CumulativeError();
      trials.forEach(trial -> all.add(trial.drifts().get(shedding)));
      demandNoise(all, "all scenarios together, " + shedding);
      trials.forEach(t -> demandNoise(t.drifts().get(shedding), t.name() + ", " + shedding));
      CoverageTrial worst =
          trials.stream()
              .max(Comparator.comparingDouble(t -> Math.abs(t.drifts().get(shedding).sigmas())))
              .orElseThrow();
      CumulativeError drift = worst.drifts().get(shedding);
      table.add(
          shedding,
          percent(all.bias(), 4),
          "%.1f".formatted(all.sigmas()),
          percent(drift.bias(), 4),
          "%.1f".formatted(drift.sigmas()),
          worst.name());
    }
    print(table);
  }

  private void demandNoise(CumulativeError drift, String where) {
    demand(
        drift.isNoise(),
        "spend is biased by %s (%.1f standard errors) in %s"
            .formatted(percent(drift.bias(), 4), drift.sigmas(), where));
  }

  private static List<Slice> having(long answers, CoverageSlices slices, int stated, Flag flag) {
    return slices.all().stream()
        .filter(slice -> slice.key().confidence() == stated && slice.key().flag() == flag)
        .filter(slice -> slice.answers() >= answers)
        .toList();
  }

  private Figure figure(CoverageSlices slices) {
    List<Chart> charts = new ArrayList<>();
    for (int stated : confidences) {
      List<Series> series = new ArrayList<>();
      for (Flag flag : List.of(Flag.UNFLAGGED, Flag.FLAGGED)) {
        series.add(
            Series.dots(
                words(flag) + " answers",
                having(CoverageSlices.FULL, slices, stated, flag).stream()
                    .map(slice -> new Point(slice.answers() / 1e3, 100 * slice.covered()))
                    .toList()));
      }
      series.add(Series.guide("promised", new Point(10, stated), new Point(1e4, stated)));
      charts.add(
          new Chart(
              "Stated at " + stated + "%",
              Axis.log("thousands of answers in the slice", "", 10, 1e4),
              Axis.linear("truth inside the bound", "%", 100 - 1.4 * (100 - stated), 100),
              series));
    }
    String caption =
        "A dot is a slice of sampled answers: by scenario, measure, group size, the stages that"
            + " shed, or scenario and stages together.\n./weir simulate coverage --windows "
            + windows;
    return new Figure(caption, charts.size(), charts);
  }

  private static String cell(Slice slice) {
    return slice.answers() == 0
        ? "-"
        : "%.2f (%,d)".formatted(100 * slice.covered(), slice.answers());
  }

  private static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
