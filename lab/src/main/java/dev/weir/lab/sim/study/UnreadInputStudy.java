package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.ExactWindowAnswers;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Whether bounds hold over input that was counted and not read, and how wide they are. */
@Command(name = "unread", description = "Check the bounds over input that was left unread.")
public final class UnreadInputStudy extends Study {

  private static final Job JOB = SimulatedJobs.pacing(95);
  private static final Query QUERY = JOB.queries().get(0);
  private static final int READERS = 4;
  private static final double STATED = 0.95;

  /** What the first of four readers leaves unread, or for the last, what all do. */
  enum Gap {
    LAST_200MS(200),
    LAST_1S(1000),
    /** All four also skip three quarters of the rest. */
    LAST_1S_SKIPPING(1000),
    LAST_4S(4000),
    WHOLE_READER(SimulatedJobs.WINDOW_MS),
    EVERYONES_LAST_1S(1000);

    private final long lengthMs;

    Gap(long lengthMs) {
      this.lengthMs = lengthMs;
    }

    boolean has(int partition, long timeMs) {
      return (this == EVERYONES_LAST_1S || partition % READERS == 0)
          && SimulatedJobs.WINDOW_MS - timeMs % SimulatedJobs.WINDOW_MS <= lengthMs;
    }

    ReadBudget budget(int partition, long timeMs) {
      double keep = this == LAST_1S_SKIPPING ? 0.25 : 1;
      return has(partition, timeMs) ? ReadBudget.STOPPED : new ReadBudget(keep, 1);
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** How many of some bounds held, for each measure. */
  private static final class Count {
    final long[] held = new long[QUERY.measures().size()];
    final long[] all = new long[held.length];

    void add(int measure, boolean holds) {
      held[measure] += holds ? 1 : 0;
      all[measure]++;
    }

    double worst() {
      double worst = 1;
      for (int m = 0; m < all.length; m++) {
        worst = Math.min(worst, all[m] == 0 ? 1 : (double) held[m] / (double) all[m]);
      }
      return worst;
    }
  }

  /** One kind of traffic with one gap in window after window. */
  private static final class Trial {
    final Gap gap;
    final SamplingPipeline pipeline;
    final Count rows = new Count();

    /** The rows of groups that did have unread events. With hashed keys most have none. */
    final Count touched = new Count();

    /** What was allowed for all the groups without a row, in the windows that had any. */
    final Count unlisted = new Count();

    final DoubleStream.Builder spendArms = DoubleStream.builder();

    Trial(Gap gap, SamplingPipeline pipeline) {
      this.gap = gap;
      this.pipeline = pipeline;
    }
  }

  @Option(names = "--windows", description = "Windows with each gap. Default: ${DEFAULT-VALUE}.")
  private int windows = 20;

  @Option(names = "--rate", description = "Events a second. Default: ${DEFAULT-VALUE}.")
  private int rate = 100_000;

  @Option(names = "--traffic", paramLabel = "REGEX", description = "Only traffic of such a name.")
  private String traffic = ".*";

  @Option(names = "--gap", split = ",", description = "Default: ${COMPLETION-CANDIDATES}.")
  private List<Gap> gaps = List.of(Gap.values());

  @Override
  void run() {
    List<CoverageTraffic> trafficKinds =
        UnreadInputStudyTraffic.all().stream()
            .filter(each -> each.name().matches(traffic))
            .toList();
    List<List<Trial>> trials = inParallel(trafficKinds, this::trials);
    print(
        "worst measure's coverage: all rows",
        trafficKinds,
        trials,
        t -> percent(t.rows.worst(), 1));
    print("rows with unread events", trafficKinds, trials, t -> percent(t.touched.worst(), 1));
    print("groups without a row, together", trafficKinds, trials, UnreadInputStudy::unlisted);
    print("median spend bound", trafficKinds, trials, UnreadInputStudy::medianArm);
    for (int i = 0; i < trafficKinds.size(); i++) {
      for (Trial trial : trials.get(i)) {
        String name = trafficKinds.get(i).name();
        double worst = Math.min(trial.rows.worst(), trial.touched.worst());
        demand(
            worst >= STATED,
            "coverage is %s in %s, %s".formatted(percent(worst, 1), name, trial.gap));
      }
    }
  }

  private List<Trial> trials(CoverageTraffic subject) {
    BaseLoad load = BaseLoad.reference(0.05).withRate(rate);
    long seed = seed() + subject.name().hashCode();
    var producers =
        new PackedBatchGenerator(
            new Traffic(load, BurstSchedule.NONE, subject.scenarios(), seed), subject.tweak());
    var shape = new SamplingPipeline.Shape(READERS, 50, 10);
    List<Trial> trials =
        gaps.stream()
            .map(g -> new Trial(g, new SamplingPipeline(JOB, load.partitions(), shape, seed)))
            .toList();
    WindowPopulation first = WindowPopulation.of(producers, 0, JOB);
    trials.forEach(trial -> trial.pipeline.run(first, ReadBudget.EXACT));
    for (int index = 1; index <= windows; index++) {
      WindowPopulation window = WindowPopulation.of(producers, index, JOB);
      trials.forEach(t -> judge(t, t.pipeline.run(window, t.gap::budget).result(), window));
    }
    return trials;
  }

  private void judge(Trial trial, Result result, WindowPopulation window) {
    Set<List<String>> touched = groupsIn(trial.gap, window);
    demand(
        result.eventsMissing().orElse(-1) == result.eventsUnread(), "unread input was not counted");
    Result.Answer answer = result.answers().get(0);
    Map<List<String>, ExactGroupTotals> truths = new HashMap<>(window.truth().groups(QUERY));
    for (Result.Row row : answer.rows()) {
      ExactGroupTotals truth = truths.getOrDefault(row.group(), ExactGroupTotals.zero(QUERY));
      truths.remove(row.group());
      demand(
          result.eventsUnread() == 0 || row.reasons().contains(Result.Reason.MISSING_INPUT),
          "a row is not flagged");
      for (int m = 0; m < row.measures().size(); m++) {
        Bound bound = row.measures().get(m);
        double exact = truth.value(QUERY, m);
        boolean holds = !(exact < bound.low() * (1 - 1e-12) || exact > bound.high() * (1 + 1e-12));
        trial.rows.add(m, holds);
        if (touched.contains(row.group())) {
          trial.touched.add(m, holds);
        }
      }
      Bound spend = row.measures().get(0);
      double arm = Math.max(spend.high() - spend.estimate(), spend.estimate() - spend.low());
      trial.spendArms.add(arm / truth.value(QUERY, 0));
    }
    if (!truths.isEmpty()) {
      double spend =
          truths.values().stream().mapToDouble(t -> t.value(QUERY, 0)).filter(v -> v > 0).sum();
      trial.unlisted.add(
          0, spend <= answer.unlisted().get(QUERY.measures().get(0).name()).likely());
    }
  }

  private static Set<List<String>> groupsIn(Gap gap, WindowPopulation window) {
    ExactWindowAnswers truth = new ExactWindowAnswers();
    for (int partition = 0; partition < window.partitions().size(); partition++) {
      for (PackedBatch batch : window.partitions().get(partition)) {
        if (gap.has(partition, batch.timestampMs())) {
          truth.add(batch);
        }
      }
    }
    return truth.answers(JOB).groups(QUERY).keySet();
  }

  private static String unlisted(Trial trial) {
    Count count = trial.unlisted;
    return count.all[0] == 0 ? "-" : count.held[0] + " of " + count.all[0];
  }

  private static String medianArm(Trial trial) {
    double[] arms = trial.spendArms.build().sorted().toArray();
    return percent(arms[arms.length / 2], 1);
  }

  private void print(
      String title,
      List<CoverageTraffic> trafficKinds,
      List<List<Trial>> trials,
      Function<Trial, String> cell) {
    List<String> header = new ArrayList<>(List.of(title));
    gaps.forEach(gap -> header.add(gap.toString()));
    MarkdownTable table = new MarkdownTable(header);
    for (int i = 0; i < trafficKinds.size(); i++) {
      List<String> row = new ArrayList<>(List.of(trafficKinds.get(i).name()));
      trials.get(i).forEach(trial -> row.add(cell.apply(trial)));
      table.add(row.toArray());
    }
    print(table);
  }
}
