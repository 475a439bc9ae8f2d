package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.Confidence;
import dev.weir.core.estimate.RowTally;
import dev.weir.core.estimate.Unopened;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.merge.WindowSums.Group;
import dev.weir.core.sample.RowReservoir;
import dev.weir.core.sample.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns a window's sums into one query's rows, bounds and flags. */
public final class Answering {

  /** A row's bound on one of the query's sources, from sampling alone. */
  private interface Sampled {
    Bound bound(int source, Confidence confidence);
  }

  private final Layout layout;
  private final Layout.Output output;
  private final Query query;
  private final WindowSums sums;
  private final Unopened unopened;
  private final Confidence alone;
  private final Confidence paired;
  private final Set<Reason> ofWindow;
  private final List<Result.Row> rows = new ArrayList<>();

  /** For each source of a breakdown query, the most that events without a listed row add up to. */
  private final double[] unassigned;

  private Answering(Layout layout, Layout.Output output, WindowSums sums, Set<Reason> ofWindow) {
    this.layout = layout;
    this.output = output;
    this.sums = sums;
    this.ofWindow = ofWindow;
    query = output.query();
    unopened = sums.unopened();
    alone = Confidence.stated(query.confidence());
    paired = Confidence.statedForPair(query.confidence());
    unassigned = new double[output.sources().size()];
  }

  public static Result result(
      Layout layout, long windowMs, int shard, WindowSums sums, Doubts doubts) {
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    if (sums.missing().orElse(1) > 0) {
      reasons.add(Reason.MISSING_INPUT);
    }
    boolean sampled = sums.counts().decoded() < sums.counts().events();
    if (sums.counts().invalid() > 0 || (sampled && doubts.recentInvalid())) {
      reasons.add(Reason.INVALID_INPUT);
    }
    List<Result.Answer> answers = new ArrayList<>();
    for (Layout.Output output : layout.outputs()) {
      BitSet tooSmall = doubts.plannedTooSmall().get(answers.size());
      answers.add(new Answering(layout, output, sums, reasons).answer(tooSmall));
    }
    return new Result(
        windowMs,
        shard,
        sums.events(),
        sums.counts().decoded(),
        sums.unopened().events(),
        sums.missing(),
        sums.invalidHere(),
        answers);
  }

  private Result.Answer answer(BitSet plannedTooSmall) {
    List<Group> groups = sums.groups(output);
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      if (output.breakdown()) {
        breakDown(group);
      } else {
        Sampled sampled = (s, sure) -> group.tallies().get(s).bound(sure, unopened, cap(s));
        addRow(group.key(), sampled, plannedTooSmall.get(i));
      }
    }
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    reasons.addAll(ofWindow);
    rows.forEach(row -> reasons.addAll(row.reasons()));
    if (!output.breakdown() && unlisted(0) > 0) {
      reasons.add(Reason.ACCURACY);
    }
    Map<String, Double> unlisted = new LinkedHashMap<>();
    for (Measure measure : query.measures()) {
      if (measure.denominator().isEmpty()) {
        int source = output.sourceOf().get(measure.numerator());
        unlisted.put(measure.name(), measure.scale() * unlisted(source));
      }
    }
    return new Result.Answer(query, rows, unlisted, reasons);
  }

  /** A worst case, not an estimate, so it holds for all unlisted groups at once. */
  private double unlisted(int source) {
    return unassigned[source] + unopened.events() * cap(source) + worstCase(source);
  }

  private void addRow(List<String> key, Sampled sampled, boolean plannedTooSmall) {
    List<Bound> bounds = new ArrayList<>(query.measures().size());
    boolean onTarget = !plannedTooSmall;
    for (Measure measure : query.measures()) {
      Bound bound = bound(measure, sampled).times(measure.scale());
      onTarget &= bound.isWithin(query.target());
      bounds.add(bound);
    }
    Set<Reason> reasons = onTarget ? EnumSet.noneOf(Reason.class) : EnumSet.of(Reason.ACCURACY);
    reasons.addAll(ofWindow);
    rows.add(new Result.Row(key, bounds, reasons));
  }

  private Bound bound(Measure measure, Sampled sampled) {
    int top = output.sourceOf().get(measure.numerator());
    if (measure.denominator().isEmpty()) {
      return bound(top, sampled, alone);
    }
    int bottom = output.sourceOf().get(measure.denominator().get());
    boolean oneIsCertain =
        sampled.bound(top, alone).isExact() || sampled.bound(bottom, alone).isExact();
    Confidence each = oneIsCertain ? alone : paired;
    return bound(top, sampled, each).over(bound(bottom, sampled, each));
  }

  private Bound bound(int source, Sampled sampled, Confidence confidence) {
    return sampled.bound(source, confidence).allowingForRounding().plusAtMost(worstCase(source));
  }

  /** Divides a group by the labels of its strata's rows. */
  private void breakDown(Group group) {
    int sources = output.sources().size();
    Map<List<String>, RowTally[]> parts = new LinkedHashMap<>();
    double[] reach = new double[sources];
    double[] rowless = new double[sources];
    for (int s = 0; s < sources; s++) {
      Layout.Source source = output.sources().get(s);
      rowless[s] = group.tallies().get(s).most();
      // A shed event's own size is not its whole reach here, since nothing stands in for it.
      reach[s] = 2 * group.tallies().get(s).largestReach() / unopened.leastKeep();
      reach[s] = Math.max(reach[s], unopened.reach() * cap(s));
      for (StratumSums stratum : group.strata().get(s)) {
        RowReservoir reservoir = stratum.rows(source.channel());
        reach[s] = Math.max(reach[s], reservoir.threshold());
        for (RowReservoir.Row row : reservoir.rows()) {
          rowless[s] -= (double) row.value();
          if ((row.passes() >>> source.rowTest() & 1) == 1) {
            addToPart(parts, group, s, row, reservoir.threshold());
          }
        }
      }
      unassigned[s] += rowless[s];
    }
    parts.forEach(
        (key, tallies) ->
            addRow(
                key,
                (s, sure) ->
                    tallies[s].bound(sure, reach[s], rowless[s] + unopened.events() * cap(s)),
                false));
  }

  private void addToPart(
      Map<List<String>, RowTally[]> parts,
      Group group,
      int source,
      RowReservoir.Row row,
      double threshold) {
    List<String> key = new ArrayList<>(group.key());
    for (int i = 0; i < key.size(); i++) {
      int label = layout.rowFields().indexOf(query.groupBy().get(i));
      if (label >= 0) {
        key.set(i, row.labels().get(label));
      }
    }
    double value = (double) row.value();
    if (key.contains(RowReservoir.UNNAMED)) {
      unassigned[source] += value;
      return;
    }
    RowTally[] tallies = parts.computeIfAbsent(key, k -> emptyTallies());
    double keep = Stage.keep(value, row.weight(), threshold);
    tallies[source].add(value, keep, row.block(), row.blockKeep());
  }

  private RowTally[] emptyTallies() {
    RowTally[] tallies = new RowTally[output.sources().size()];
    Arrays.setAll(tallies, source -> new RowTally());
    return tallies;
  }

  private double cap(int source) {
    return layout.cap(output.sources().get(source).channel());
  }

  private double worstCase(int source) {
    return sums.worstCase(output.sources().get(source).channel());
  }
}
